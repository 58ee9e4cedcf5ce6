//! The size of the messages that carry a write of a whole stripe.

use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

use futures::future::join;
use qblock_protocol::message::block::Accept;
use qblock_protocol::{BLOCK_BYTES, PAGE_BYTES};
use tokio::time::sleep;

use crate::load::{LIGHT_WRITES, MIB, Testbed, create_writes, run_testbed};

const SECOND: Duration = Duration::from_secs(1);

/// Writes and verifies one stripe of the third volume, and returns the number of blocks in each
/// `Accept` that node-0 received for it.
async fn write_stripe(testbed: &Testbed, first_value: u8) -> Vec<usize> {
    let volume = &testbed.volumes[2];
    let block_counts = Rc::new(RefCell::new(Vec::new()));
    let (volume_id, observed_counts) = (volume.volume_id(), Rc::clone(&block_counts));
    testbed.cluster.network().add_observer(move |message| {
        let accept = (message.decode_request::<Accept>())
            .filter(|accept| accept.header.volume_id == volume_id && message.is_to("node-0"));
        observed_counts.borrow_mut().extend(accept.map(|accept| accept.proposals.len()));
    });
    let data =
        Vec::from_iter((0..MIB).map(|index| first_value.wrapping_add((index / PAGE_BYTES) as u8)));

    volume.write(0, data.clone().into()).await.unwrap();
    sleep(SECOND).await;

    let actual_data = volume.read_bytes(0, MIB).await.unwrap();
    assert!(actual_data == data, "the stripe differs for first_value={first_value}");
    block_counts.take()
}

#[test]
fn splits_stripe_write_only_while_light_volume_limits_window() {
    run_testbed(3, 1, 3, async |testbed| {
        let whole_stripe = [MIB / BLOCK_BYTES];
        assert_eq!(write_stripe(testbed, 10).await, whole_stripe);

        let loads = [LIGHT_WRITES, create_writes(MIB, 64)];
        let write = async {
            sleep(SECOND).await;
            write_stripe(testbed, 20).await
        };
        let (_, block_counts) = join(testbed.run_loads(&loads, 3 * SECOND), write).await;
        assert_eq!(block_counts, [4; 4]);

        testbed.run_loads(&[create_writes(MIB, 4)], 5 * SECOND).await;
        assert_eq!(write_stripe(testbed, 30).await, whole_stripe);
    });
}
