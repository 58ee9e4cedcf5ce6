//! Large discards do not wait for requests to a group without a majority.

use std::rc::Rc;
use std::time::Duration;

use futures::future::join;
use qblock_client::{Volume, VolumeError};
use qblock_sim::{Cluster, ClusterOptions};
use tokio::time::{sleep, timeout};

use crate::outages::{FAILED_NODES, count_failed_members, iter_offsets};
use crate::support::{
    BLOCK, PAGE, STRIPE, assert_zeros, create_config, create_options, generate_data, run_scenario,
    write_data,
};

const SECOND: Duration = Duration::from_secs(1);
/// Two call timeouts to find the outage, and the push of the fence.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(15);
const DISCARD_BYTES: u64 = 33 * STRIPE;

/// A way to make [`FAILED_NODES`] fail, and to undo that.
type Fault = (fn(&Cluster, &str), fn(&Rc<Cluster>, &str));
const FAULTS: [Fault; 2] = [
    (Cluster::kill_process, Cluster::start_process),
    (Cluster::pause_process, |cluster, name| cluster.resume_process(name)),
];

/// Completes `request` while `blocked_request` waits for the nodes, and then returns the latter's result.
async fn run_beside_outage(
    cluster: &Rc<Cluster>,
    (fail_node, restore_node): Fault,
    blocked_request: impl Future<Output = Result<(), VolumeError>>,
    request: impl Future,
) -> Result<(), VolumeError> {
    FAILED_NODES.iter().for_each(|name| fail_node(cluster, name));
    let complete_request = async {
        sleep(SECOND).await;
        timeout(REQUEST_TIMEOUT, request).await.expect("the request waits for the blocked one");
        FAILED_NODES.iter().for_each(|name| restore_node(cluster, name));
    };
    join(blocked_request, complete_request).await.0
}

/// Runs `scenario` with the offset of an unavailable stripe, and that of an available range.
fn run_discard_scenario(scenario: impl AsyncFnOnce(&Rc<Cluster>, &Volume, u64, u64)) {
    let options = ClusterOptions { group_count: 64, ..create_options(&[200; 9]) };
    run_scenario(options, create_config("first"), async |cluster, _, volume| {
        let is_available = |offset| count_failed_members(cluster, &volume, offset) < 2;
        let blocked_offset = iter_offsets(cluster, &volume, 2).next().unwrap();
        let offset = (blocked_offset + DISCARD_BYTES..).step_by(STRIPE as usize).find(|&start| {
            (start..start + DISCARD_BYTES).step_by(STRIPE as usize).all(is_available)
        });
        for offset in [blocked_offset, offset.unwrap()] {
            write_data(&volume, offset, BLOCK, 1).await;
        }
        scenario(cluster, &volume, blocked_offset, offset.unwrap()).await;
        assert_zeros(&volume, offset.unwrap(), BLOCK).await;
    });
}

#[test]
fn discards_large_range_while_write_to_other_range_waits() {
    for fault in FAULTS {
        run_discard_scenario(async |cluster, volume, blocked_offset, offset| {
            let write = volume.write(blocked_offset, generate_data(2, PAGE));
            let discard = async { volume.discard(offset, DISCARD_BYTES).await.unwrap() };

            run_beside_outage(cluster, fault, write, discard).await.unwrap();
        });
    }
}

#[test]
fn discards_large_range_while_large_discard_of_other_range_waits() {
    for fault in FAULTS {
        run_discard_scenario(async |cluster, volume, blocked_offset, offset| {
            let blocked_discard = volume.discard(blocked_offset, DISCARD_BYTES);
            let discard = async { volume.discard(offset, DISCARD_BYTES).await.unwrap() };

            run_beside_outage(cluster, fault, blocked_discard, discard).await.unwrap();
        });
    }
}
