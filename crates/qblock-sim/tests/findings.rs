//! Scenarios that random schedules found, and proof that the checks detect violations.

use std::time::Duration;

use futures::future::{join, join_all};
use qblock_protocol::message::block::{Accept, Commit};
use qblock_protocol::message::change::VoteOnChanges;
use qblock_protocol::message::control::{
    BeginChanges, Heartbeat, NodeCommand, PollSession, VolumeCommand,
};
use qblock_protocol::message::repair::{CompareDigests, ReadEntries};
use qblock_protocol::message::session::PushState;
use qblock_protocol::timeouts::CALL_TIMEOUT;
use qblock_protocol::{GroupId, PayloadStatus};
use qblock_sim::{Cluster, ClusterOptions, Message, RuleAction, RuleId, wait_until};
use qblock_store::{DropEvidence, SpaceUsage};
use tokio::time::{Instant, sleep, timeout};

const GROUP_ID: GroupId = GroupId::ZERO;

fn create_options() -> ClusterOptions {
    ClusterOptions { node_slot_counts: vec![200; 3], ..ClusterOptions::default() }
}

fn drop_commit_marks(cluster: &Cluster) -> RuleId {
    cluster.network().add_rule(RuleAction::Drop, Message::is_request::<Commit>)
}

async fn fill_and_kill_first_node(cluster: &Cluster) {
    cluster.create_volume("disk", false).await.unwrap();
    cluster.write("gateway-0", "disk", 0..16).await.unwrap();
    cluster.write("gateway-0", "disk", 16..32).await.unwrap();
    assert!(cluster.get_node("node-0").unwrap().get_counters().out_of_space_count > 0);
    cluster.kill_process("node-0");
}

/// More than the rows that the full node has granted, so the last writes do not complete.
const NEW_BLOCK_COUNT: u64 = 20;
const MIN_MISSED_KEY_COUNT: u64 = 12;

/// Returns the value of each write that was acknowledged within `write_timeout`.
async fn write_new_blocks(cluster: &Cluster, write_timeout: Duration) -> Vec<Option<u64>> {
    let pages = (2..2 + NEW_BLOCK_COUNT).map(|index| index * 16..index * 16 + 16);
    let writes =
        pages.map(|pages| timeout(write_timeout, cluster.write("gateway-0", "disk", pages)));
    join_all(writes).await.into_iter().map(|result| result.ok()?.ok()).collect()
}

/// Returns the keys that node-2 has stored since the full node stopped.
fn count_missed_keys(cluster: &Cluster) -> u64 {
    cluster.get_node("node-2").unwrap().list_entries(GROUP_ID).len() as u64 - 2
}

async fn read_new_blocks(cluster: &Cluster) -> Vec<Option<u64>> {
    let values = cluster.read("gateway-1", "disk", 2 * 16..(2 + NEW_BLOCK_COUNT) * 16).await;
    values.unwrap().into_iter().step_by(16).map(Some).collect()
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
fn restores_capacity_of_idle_node_when_filesystem_space_returns() {
    Cluster::run(create_options(), async |cluster| {
        cluster.wait_until_healed().await;
        let node = cluster.get_node("node-0").unwrap();
        let initial_slots = node.store().get_usage().capacity_slots;

        for (free_bytes, is_full) in [(0, true), (1 << 40, false)] {
            cluster.fill_filesystem("node-0", free_bytes);
            sleep(Duration::from_secs(3)).await;

            let usage = node.store().get_usage();
            assert_eq!(usage.capacity_slots < initial_slots, is_full, "usage={usage:?}");
        }
    });
}

#[test]
fn reads_all_blocks_that_full_member_missed_while_down() {
    let options = ClusterOptions { node_slot_counts: vec![13, 200, 200], ..create_options() };
    Cluster::run(options, async |cluster| {
        fill_and_kill_first_node(&cluster).await;
        let rule_id = drop_commit_marks(&cluster);
        let values = write_new_blocks(&cluster, Duration::from_millis(200)).await;
        let acknowledged_count = values.iter().flatten().count() as u64;
        assert!(acknowledged_count >= MIN_MISSED_KEY_COUNT, "values={values:?}");
        assert_eq!(count_missed_keys(&cluster), acknowledged_count);
        cluster.kill_process("gateway-0");
        cluster.kill_process("node-1");
        cluster.network().remove_rule(rule_id);
        cluster.start_process("node-0");

        let expected_values = Vec::from_iter(values.iter().map(|value| value.or(Some(0))));
        assert_eq!(read_new_blocks(&cluster).await, expected_values);
    });
}

#[test]
fn reads_all_blocks_after_writes_that_full_member_missed_have_failed() {
    let request_timeout = Duration::from_secs(2);
    let options = ClusterOptions {
        node_slot_counts: vec![13, 200, 200],
        request_timeout,
        ..create_options()
    };
    Cluster::run(options, async |cluster| {
        fill_and_kill_first_node(&cluster).await;
        cluster.network().add_rule(RuleAction::Drop, |message| {
            message.is_to("node-1") && message.is_request::<Accept>()
        });
        assert!(write_new_blocks(&cluster, Duration::MAX).await.iter().all(Option::is_none));
        let missed_count = count_missed_keys(&cluster);
        assert!(missed_count >= MIN_MISSED_KEY_COUNT, "missed_count={missed_count}");
        cluster.kill_process("node-1");
        cluster.start_process("node-0");

        let values = read_new_blocks(&cluster).await;

        cluster.network().remove_faults();
        cluster.start_process("node-1");
        cluster.kill_process("node-2");
        assert_eq!(read_new_blocks(&cluster).await, values);
    });
}

#[test]
fn joins_with_payload_that_member_holds_below_pending_record() {
    let options = ClusterOptions {
        configure_node: |config, _| config.pending_timeout = Duration::from_secs(3600),
        ..create_options()
    };
    Cluster::run(options, async |cluster| {
        cluster.create_volume("disk", false).await.unwrap();
        cluster.fill_filesystem("node-2", 0);
        cluster.kill_process("node-2");
        let value = cluster.write("gateway-0", "disk", 0..16).await.unwrap();
        // The next version reaches only node-0.
        cluster.network().add_rule(RuleAction::Drop, |message| {
            message.is_from("gateway-0")
                && message.is_to("node-1")
                && message.is_request::<Accept>()
        });
        let _ = timeout(Duration::from_millis(50), cluster.write("gateway-0", "disk", 0..16)).await;
        cluster.kill_process("gateway-0");
        cluster.kill_process("node-0");
        // A reader commits the first version above it. node-2 has no space for the payload.
        cluster.start_process("node-2");
        cluster.administer_volume("disk", VolumeCommand::FORCED_DETACH).await.unwrap();
        assert_eq!(cluster.read("gateway-1", "disk", 0..1).await.unwrap(), [value]);
        cluster.network().add_rule(RuleAction::Drop, |message| {
            message.is_from("node-0")
                && (message.is_request::<ReadEntries>() || message.is_request::<CompareDigests>())
        });

        cluster.wipe_disk("node-1");
        cluster.start_process("node-0");
        cluster.start_process("node-1");

        let find_voter = || {
            cluster
                .get_node("node-1")
                .filter(|node| node.is_voting(GROUP_ID))
                .ok_or("node-1 abstains".to_owned())
        };
        let entries = wait_until(Duration::from_secs(60), find_voter).await.list_entries(GROUP_ID);
        assert_eq!(entries[0].1.payload_status, PayloadStatus::Present);
    });
}

#[test]
fn scrubs_damaged_payload_after_heartbeat_was_lost() {
    let options = ClusterOptions { silence_timeout: Duration::from_secs(60), ..create_options() };
    Cluster::run(options, async |cluster| {
        cluster.create_volume("disk", false).await.unwrap();
        cluster.write("gateway-0", "disk", 0..16).await.unwrap();
        cluster.wait_until_healed().await;
        let is_heartbeat =
            |message: &Message| message.is_from("node-0") && message.is_request::<Heartbeat>();
        let rule_id = cluster.network().add_rule(RuleAction::Drop, is_heartbeat);
        cluster.network().wait_for_message(is_heartbeat).await;
        cluster.network().remove_rule(rule_id);
        cluster.network().add_rule(RuleAction::Drop, |message| {
            message.is_to("node-0") && message.is_request::<PushState>()
        });

        cluster.flip_last_payload_bit("node-0");

        cluster.wait_until_healed().await;
    });
}

/// Returns the usage of a joining node that restarts when `is_trigger` matches, while its change
/// stays undecided.
fn get_usage_after_interrupted_join(is_trigger: fn(&Message) -> bool) -> SpaceUsage {
    let mut usage = SpaceUsage::default();
    Cluster::run(ClusterOptions::default(), async |cluster| {
        cluster.create_volume("disk", false).await.unwrap();
        cluster.write("gateway-0", "disk", 0..4 * 16).await.unwrap();
        let members = cluster.list_member_names(GROUP_ID);
        let name =
            cluster.list_node_names().into_iter().find(|name| !members.contains(name)).unwrap();
        cluster.network().add_rule(RuleAction::Drop, Message::is_request::<VoteOnChanges>);
        let trigger = cluster.network().wait_for_message(is_trigger);
        let crash = async {
            trigger.await;
            cluster.cut_power(&name);
        };
        join(crash, cluster.administer_node(&members[0], NodeCommand::Drain)).await.1.unwrap();

        cluster.start_process(&name);
        sleep(Duration::from_secs(3)).await;

        let node = cluster.get_node(&name).unwrap();
        assert!(node.cluster().state().get_group(GROUP_ID).unwrap().change.is_some());
        usage = node.store().get_usage();
    });
    usage
}

#[test]
fn keeps_copies_surplus_if_change_begins_after_joining_node_has_crashed() {
    let usage = get_usage_after_interrupted_join(Message::is_request::<BeginChanges>);

    assert_eq!((usage.required_slots, usage.surplus_slots), (0, 4));
}

#[test]
fn keeps_copies_required_if_joining_node_crashes_after_proposing_activation() {
    let usage = get_usage_after_interrupted_join(Message::is_request::<VoteOnChanges>);

    assert_eq!((usage.required_slots, usage.surplus_slots), (4, 0));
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

#[test]
fn reports_no_hole_for_dropped_block_of_snapshot_whose_deletion_gateway_missed() {
    Cluster::run(create_options(), async |cluster| {
        cluster.create_volume("disk", false).await.unwrap();
        cluster.write("gateway-0", "disk", 0..16).await.unwrap();
        let creation = VolumeCommand::CreateSnapshot { snapshot_name: "first".into() };
        cluster.administer_volume("disk", creation).await.unwrap();
        cluster.discard("gateway-0", "disk", 0..16).await.unwrap();
        assert!(!cluster.is_hole("gateway-1", "disk@first", 0).await.unwrap());
        cluster.network().add_rule(RuleAction::Hold, |message| {
            message.is_to("gateway-1") && message.sender.starts_with("controller")
        });

        let deletion = VolumeCommand::DeleteSnapshot { snapshot_name: "first".into() };
        cluster.administer_volume("disk", deletion).await.unwrap();
        cluster.wait_until_healed().await;

        cluster.is_hole("gateway-1", "disk@first", 0).await.unwrap_err();
    });
}

/// Returns the time that a discard takes after the loss of two of its accepts. Each purge of the
/// resent tombstone raises the group epoch, which cancels the writer's calls.
fn measure_discard_after_lost_requests() -> Duration {
    let mut duration = Duration::ZERO;
    let options = ClusterOptions {
        max_window_bytes: 1,
        configure_node: |config, _| {
            config.pending_timeout = Duration::from_millis(200);
            config.membership.purge_interval = Duration::from_millis(500);
        },
        ..create_options()
    };
    Cluster::run(options, async |cluster| {
        cluster.create_volume("disk", false).await.unwrap();
        cluster.write("gateway-0", "disk", 0..16).await.unwrap();
        cluster.wait_until_healed().await;
        let rule_id = cluster.network().add_rule(RuleAction::Drop, |message| {
            message.is_request::<Accept>() && !message.is_to("node-2")
        });
        let discard = cluster.discard("gateway-0", "disk", 0..16);
        cluster.network().wait_for_message(Message::is_reply::<Accept>).await;

        cluster.network().remove_rule(rule_id);

        let start_time = Instant::now();
        discard.await.expect("the discard completes after the message loss has ended");
        duration = start_time.elapsed();
    });
    duration
}

#[test]
fn repeats_lost_requests_after_call_timeout_while_epoch_changes_cancel_calls() {
    let duration = measure_discard_after_lost_requests();

    assert!(duration < 2 * CALL_TIMEOUT, "the lost requests have kept their windows: {duration:?}");
}

#[test]
fn keeps_attachment_of_holder_that_misses_one_poll_reply() {
    Cluster::run(create_options(), async |cluster| {
        cluster.create_volume("disk", false).await.unwrap();
        cluster.write("gateway-0", "disk", 0..16).await.unwrap();
        let get_epoch = || cluster.borrow_state().find_volume("disk").unwrap().attach_epoch;
        let attach_epoch = get_epoch();
        let rule_id = cluster.network().add_rule(RuleAction::Drop, |message| {
            message.is_to("gateway-0") && message.is_reply::<PollSession>()
        });
        sleep(Duration::from_millis(1100)).await;
        cluster.network().remove_rule(rule_id);

        cluster.read("gateway-1", "disk", 0..16).await.unwrap();

        assert_eq!(get_epoch(), attach_epoch, "the reachable holder was fenced");
    });
}
