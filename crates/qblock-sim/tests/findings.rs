//! Scenarios that random schedules found, and proof that the checks detect violations.

use std::time::Duration;

use futures::future::join_all;
use qblock_protocol::GroupId;
use qblock_protocol::message::block::{Commit, SyncCommit};
use qblock_sim::{Cluster, ClusterOptions, RuleAction, RuleId};
use qblock_store::DropEvidence;
use tokio::time::{sleep, timeout};

const GROUP_ID: GroupId = GroupId::ZERO;

fn create_options() -> ClusterOptions {
    ClusterOptions { node_slot_counts: vec![200; 3], ..ClusterOptions::default() }
}

fn drop_commit_marks(cluster: &Cluster) -> RuleId {
    cluster.network().add_rule(RuleAction::Drop, |message| {
        message.is_request::<Commit>() || message.is_request::<SyncCommit>()
    })
}

#[test]
fn revokes_credits_that_client_never_returns() {
    Cluster::run(create_options(), async |cluster| {
        cluster.create_volume("disk", false).await.unwrap();
        for _ in 0..10 {
            cluster.write("gateway-0", "disk", 0..16).await.unwrap();
        }
        cluster.pause_process("gateway-0");
        assert!(cluster.list_running_nodes().iter().any(|node| node.count_credits() > 0));

        cluster.wait_until_healed().await;
    });
}

#[test]
fn writes_back_to_member_whose_filesystem_filled_before_its_first_write() {
    Cluster::run(create_options(), async |cluster| {
        cluster.create_volume("disk", false).await.unwrap();
        cluster.fill_filesystem("node-0", 0);
        cluster.kill_process("node-0");
        drop_commit_marks(&cluster);
        let value = cluster.write("gateway-0", "disk", 0..1).await.unwrap();
        cluster.kill_process("gateway-0");
        cluster.kill_process("node-1");
        cluster.start_process("node-0");

        assert_eq!(cluster.read("gateway-1", "disk", 0..1).await.unwrap(), [value]);
    });
}

#[test]
fn reads_all_blocks_that_full_member_missed_while_down() {
    let options = ClusterOptions { node_slot_counts: vec![13, 200, 200], ..create_options() };
    Cluster::run(options, async |cluster| {
        cluster.create_volume("disk", false).await.unwrap();
        cluster.write("gateway-0", "disk", 0..16).await.unwrap();
        let _ = cluster.write("gateway-0", "disk", 16..32).await;
        assert!(cluster.get_node("node-0").unwrap().get_counters().out_of_space_count > 0);
        cluster.kill_process("node-0");
        let rule_id = drop_commit_marks(&cluster);
        let writes = (2..22).map(|block_index| {
            cluster.write("gateway-0", "disk", block_index * 16..block_index * 16 + 16)
        });
        let _ = timeout(Duration::from_millis(200), join_all(writes)).await;
        cluster.kill_process("gateway-0");
        cluster.kill_process("node-1");
        cluster.network().remove_rule(rule_id);
        cluster.start_process("node-0");

        cluster.read("gateway-1", "disk", 0..22 * 16).await.unwrap();
    });
}

/// Returns the failure that `violate` causes after one block has reached all three nodes.
fn get_failure_message(violate: impl FnOnce(&Cluster)) -> String {
    let result = Cluster::try_run(create_options(), async |cluster| {
        cluster.create_volume("disk", false).await.unwrap();
        cluster.write("gateway-0", "disk", 0..1).await.unwrap();
        cluster.wait_until_healed().await;
        violate(&cluster);
        sleep(Duration::from_secs(5)).await;
    });
    result.unwrap_err().message
}

#[test]
fn reports_drop_of_required_copy() {
    let message = get_failure_message(|cluster| {
        let node = cluster.get_node("node-0").unwrap();
        let (key, _) = node.list_entries(GROUP_ID)[0];
        let candidate = node.store().select_entry(key).unwrap();
        node.store().drop_copy(candidate, DropEvidence::DeletedVolume(key.volume_id)).unwrap();
    });

    assert!(message.starts_with("promise 1 or 5: node-0 lost"), "message={message}");
}
