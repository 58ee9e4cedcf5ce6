//! Large discards and multi-attach writes do not wait for requests to a group without a majority.

use std::rc::Rc;
use std::time::Duration;

use futures::future::join;
use qblock_client::{Volume, VolumeError};
use qblock_protocol::message::block::Accept;
use qblock_sim::{Cluster, ClusterOptions, Message, RuleAction};
use qblock_store::SpaceClass;
use tokio::time::{sleep, timeout};

use crate::outages::{FAILED_NODES, count_failed_members, create_outage_options, iter_offsets};
use crate::support::{
    BLOCK, PAGE, STRIPE, assert_content, assert_zeros, create_config, create_options,
    create_volume, generate_data, open_as, run_scenario, write_data,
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

/// Runs `scenario` with the holder of a multi-attach volume and another writer. The offsets are those of
/// a written block in an unavailable group, and of an available stripe.
fn run_hand_over_scenario(scenario: impl AsyncFnOnce(&Rc<Cluster>, [&Volume; 2], u64, u64)) {
    Cluster::run(create_outage_options(), async |cluster| {
        create_volume(&cluster, "shared", true).await;
        let holder = open_as(&cluster, "first", "shared").await;
        let other = open_as(&cluster, "second", "shared").await;
        let [blocked_offset, offset] =
            [2, 0].map(|count| iter_offsets(&cluster, &holder, count).next().unwrap());
        write_data(&holder, blocked_offset, BLOCK, 1).await;
        sleep(SECOND).await;
        scenario(&cluster, [&holder, &other], blocked_offset, offset).await;
    });
}

#[test]
fn hands_over_volume_while_write_waits_and_completes_that_write_later() {
    // These are a patch, a write that reads its base, a staged write, and one to several groups.
    let ranges = [(0, PAGE), (2 * BLOCK, PAGE), (0, STRIPE), (0, 4 * STRIPE)];
    for (fault, (start, length)) in
        FAULTS.into_iter().flat_map(|it| ranges.map(|range| (it, range)))
    {
        run_hand_over_scenario(async |cluster, [holder, other], blocked_offset, _| {
            let mut offsets = iter_offsets(cluster, holder, 0);
            let offset = offsets.find(|&offset| offset > blocked_offset + length).unwrap();
            let data = generate_data(2, length);
            let blocked_write = holder.write(blocked_offset + start, data.clone());
            let take_turns = async {
                for volume in [other, holder, other] {
                    write_data(volume, offset, PAGE, 3).await;
                }
            };

            run_beside_outage(cluster, fault, blocked_write, take_turns).await.unwrap();

            assert_content(other, blocked_offset + start, &data).await;
        });
    }
}

#[test]
fn hands_over_volume_while_large_discard_waits() {
    for fault in FAULTS {
        run_hand_over_scenario(async |cluster, [holder, other], blocked_offset, offset| {
            let discard = holder.discard(blocked_offset, DISCARD_BYTES);
            let write = write_data(other, offset, PAGE, 3);

            run_beside_outage(cluster, fault, discard, write).await.unwrap();

            assert_zeros(other, blocked_offset, BLOCK).await;
        });
    }
}

/// Has the other client write the page at `start` after the outage, before the holder repeats its write
/// of the first page. Returns the result of that write.
fn write_block_before_repetition(start: u64) -> Result<(), VolumeError> {
    let mut result = Ok(());
    run_hand_over_scenario(async |cluster, [holder, other], blocked_offset, offset| {
        let blocked_write = holder.write(blocked_offset, generate_data(2, PAGE));
        let write_block = async {
            sleep(SECOND).await;
            write_data(other, offset, PAGE, 3).await;
            let rule_id = cluster.network().add_rule(RuleAction::Hold, |message| {
                message.is_from("first") && message.is_to("node-0")
            });
            cluster.start_process("node-0");
            assert_content(other, blocked_offset, &generate_data(2, PAGE)).await;
            let data = write_data(other, blocked_offset + start, PAGE, 4).await;
            cluster.network().remove_rule(rule_id);
            data
        };
        FAILED_NODES.iter().for_each(|name| cluster.kill_process(name));

        let data;
        (result, data) = join(blocked_write, write_block).await;

        assert_content(other, blocked_offset + start, &data).await;
        cluster.start_process("node-1");
    });
    result
}

#[test]
fn does_not_repeat_interrupted_write_over_later_write() {
    assert!(write_block_before_repetition(0).unwrap_err().is_indeterminate());
}

#[test]
fn completes_interrupted_write_after_later_write_to_other_page_of_its_block() {
    write_block_before_repetition(PAGE).unwrap();
}

#[test]
fn completes_interrupted_write_whose_space_is_taken_before_its_repetition() {
    run_hand_over_scenario(async |cluster, [holder, other], blocked_offset, offset| {
        write_data(holder, offset, BLOCK, 1).await;
        let network = cluster.network();
        let is_accept = |it: &Message| it.is_from("first") && it.is_request::<Accept>();
        let rule = network.add_rule(RuleAction::Drop, is_accept);
        let accept = network.wait_for_message(is_accept);
        let take_space = async {
            accept.await;
            let mut reservations = Vec::new();
            for node in cluster.list_running_nodes() {
                let class = SpaceClass::AdmittedWrite;
                let slot_count = node.store().count_available_slots(class);
                reservations.push(node.store().reserve(class, slot_count).await.unwrap());
            }
            FAILED_NODES.iter().for_each(|name| cluster.pause_process(name));
            sleep(SECOND).await;
            write_data(other, offset, PAGE, 3).await;
            network.remove_rule(rule);
            FAILED_NODES.iter().for_each(|name| cluster.resume_process(name));
            sleep(100 * SECOND).await;
        };

        let (data, ()) =
            join(write_data(holder, blocked_offset + BLOCK, BLOCK, 2), take_space).await;

        assert_content(other, blocked_offset + BLOCK, &data).await;
    });
}
