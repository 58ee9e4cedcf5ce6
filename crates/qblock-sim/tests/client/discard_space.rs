//! A write on a full cluster waits for the space of a discard that a member has yet to apply.

use std::time::Duration;

use futures::future::join;
use qblock_client::Volume;
use qblock_protocol::message::block::{Accept, Commit};
use qblock_protocol::message::repair::{ListEntries, ReportMissed};
use qblock_protocol::timeouts::MIN_SPACE_TIMEOUT;
use qblock_sim::{Cluster, RuleAction};
use tokio::time::sleep;

use crate::space::run_on_full_cluster;
use crate::support::{BLOCK, PAGE, assert_content, create_volume, open_as, write_data};

const DISCARDED_BYTES: u64 = 8 * BLOCK;

/// Writes new blocks at `offset`, and removes the network faults while that write waits.
async fn write_during_fault(cluster: &Cluster, volume: &Volume, offset: u64) {
    let (data, ()) = join(write_data(volume, offset, 2 * BLOCK, 1), async {
        sleep(MIN_SPACE_TIMEOUT + Duration::from_millis(500)).await;
        cluster.network().remove_faults();
    })
    .await;
    assert_content(volume, offset, &data).await;
}

#[test]
fn completes_write_after_discard_whose_commit_marks_are_late() {
    run_on_full_cluster(async |cluster, _, volume, end| {
        cluster.network().add_rule(RuleAction::Hold, |message| message.is_request::<Commit>());
        volume.discard(0, DISCARDED_BYTES).await.unwrap();

        write_during_fault(cluster, volume, end).await;
    });
}

#[test]
fn completes_write_after_discard_that_waits_for_log_space_on_third_member() {
    // Only some of these counts leave the log full when the discard arrives.
    for patch_count in 8..28 {
        run_on_full_cluster(async |cluster, _, volume, end| {
            let latency = Duration::from_millis(100);
            cluster.get_disk("node-2").set_latency(latency..=latency);
            for index in 0..patch_count {
                write_data(volume, DISCARDED_BYTES + index * BLOCK, BLOCK - PAGE, index).await;
            }
            volume.discard(0, DISCARDED_BYTES).await.unwrap();

            assert_content(volume, end, &write_data(volume, end, 2 * BLOCK, 1).await).await;
        });
    }
}

#[test]
fn completes_write_after_discard_that_was_lost_with_connection_to_third_member() {
    run_on_full_cluster(async |cluster, client, volume, end| {
        let node_id = cluster.borrow_state().find_node("node-2").unwrap().node_id;
        let rule_id = cluster.network().add_rule(RuleAction::Drop, |message| {
            message.is_to("node-2") && message.is_request::<Accept>()
        });
        volume.discard(0, DISCARDED_BYTES).await.unwrap();
        client.cluster().connect_node(node_id).unwrap().rpc().close();
        cluster.network().remove_rule(rule_id);
        client.cluster().connect_node(node_id).unwrap();
        sleep(Duration::from_millis(20)).await;

        assert_content(volume, end, &write_data(volume, end, 2 * BLOCK, 1).await).await;
    });
}

#[test]
fn completes_write_of_another_client_after_return_of_member_that_missed_discard() {
    run_on_full_cluster(async |cluster, _, volume, _| {
        create_volume(cluster, "other", false).await;
        cluster.kill_process("node-2");
        volume.discard(0, DISCARDED_BYTES).await.unwrap();
        sleep(Duration::from_secs(5)).await;
        let network = cluster.network();
        network.add_rule(RuleAction::Hold, |message| {
            message.is_request::<ReportMissed>() || message.is_request::<ListEntries>()
        });
        cluster.start_process("node-2");
        sleep(Duration::from_millis(500)).await;

        write_during_fault(cluster, &open_as(cluster, "second", "other").await, 0).await;
    });
}
