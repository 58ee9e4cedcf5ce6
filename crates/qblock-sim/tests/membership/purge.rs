//! Purge of tombstones (R10).

use std::time::Duration;

use qblock_protocol::message::block::{Accept, Commit, Read, ReadCommitted, ReadCopy};
use qblock_protocol::message::change::ConfirmPurge;
use qblock_protocol::message::control::{NodeCommand, VolumeCommand};
use qblock_protocol::message::inspect::FindDiscardedBlocks;
use qblock_protocol::message::pending_limit::SetPendingLimit;
use qblock_protocol::message::position::{ForwardPositions, ReportPosition};
use qblock_protocol::message::repair::{ListEntries, ReadEntries};
use qblock_protocol::message::session::PushState;
use qblock_protocol::{Method, PAGES_PER_BLOCK, RecordKind};
use qblock_sim::{Cluster, ClusterOptions, Message, RuleAction};
use tokio::time::sleep;

use crate::support::{
    GROUP_ID, OBSERVATION_PERIOD, READER, VOLUME, WRITER, create_volume_and_assign_roles,
    discard_block, drain_node, drop_requests, get_first_page, get_group, get_usage, list_states,
    read_block, sum_counters, wait_until_member, wait_until_true, write_block,
};

fn create_options() -> ClusterOptions {
    ClusterOptions {
        configure_node: |config, _| config.membership.purge_interval = Duration::from_millis(500),
        ..ClusterOptions::default()
    }
}

fn create_options_with_late_syncs() -> ClusterOptions {
    ClusterOptions {
        configure_node: |config, _| {
            config.membership.purge_interval = Duration::from_millis(500);
            config.store.lazy_sync_delay = Duration::from_secs(5);
        },
        ..ClusterOptions::default()
    }
}

fn count_tombstones(cluster: &Cluster) -> usize {
    let names = cluster.list_member_names(GROUP_ID);
    let states = names.iter().flat_map(|name| list_states(cluster, name));
    states.filter(|state| state.record.kind == RecordKind::Tombstone).count()
}

#[test]
fn refuses_delayed_write_after_its_tombstone_was_purged() {
    Cluster::run(create_options(), async |cluster| {
        let roles = create_volume_and_assign_roles(&cluster).await;
        write_block(&cluster, 0).await;
        let (first, epoch) = (roles.first.clone(), get_group(&cluster).epoch);
        let held_write = cluster.network().add_rule(RuleAction::Hold, move |message| {
            let accept = message.decode_request::<Accept>().filter(|_| message.is_to(&first));
            accept.is_some_and(|accept| accept.proposals[0].record.kind == RecordKind::Payload)
        });
        cluster.write(WRITER, VOLUME, 0..PAGES_PER_BLOCK as u64).await.unwrap();

        discard_block(&cluster, VOLUME, 0).await;
        wait_until_true(|| count_tombstones(&cluster) == 0).await;
        cluster.network().remove_rule(held_write);
        sleep(OBSERVATION_PERIOD).await;

        assert!(get_group(&cluster).epoch > epoch);
        assert_eq!(list_states(&cluster, &roles.first), []);
        assert_eq!(read_block(&cluster, READER, 0).await, 0);
    });
}

#[test]
fn keeps_tombstone_until_all_three_members_hold_it() {
    Cluster::run(create_options(), async |cluster| {
        let roles = create_volume_and_assign_roles(&cluster).await;
        write_block(&cluster, 0).await;
        cluster.wait_until_healed().await;
        drop_requests::<Accept>(&cluster, &roles.leaving);
        cluster.network().add_rule(RuleAction::Drop, |message| {
            message.is_request::<ListEntries>() || message.is_request::<ReadEntries>()
        });

        discard_block(&cluster, VOLUME, 0).await;
        sleep(OBSERVATION_PERIOD).await;

        assert_eq!(count_tombstones(&cluster), 2);
        cluster.network().remove_faults();
        wait_until_true(|| count_tombstones(&cluster) == 0).await;
        assert_eq!(read_block(&cluster, READER, 0).await, 0);
    });
}

#[test]
fn keeps_tombstone_until_all_three_members_confirm_raised_epoch() {
    Cluster::run(create_options(), async |cluster| {
        let roles = create_volume_and_assign_roles(&cluster).await;
        write_block(&cluster, 0).await;
        cluster.wait_until_healed().await;
        let epoch = get_group(&cluster).epoch;
        drop_requests::<PushState>(&cluster, &roles.leaving);

        discard_block(&cluster, VOLUME, 0).await;
        sleep(OBSERVATION_PERIOD).await;

        assert!(get_group(&cluster).epoch > epoch);
        assert_eq!(count_tombstones(&cluster), 3);
        assert_eq!(sum_counters(&cluster, "drops_purged"), 0);
    });
}

#[test]
fn keeps_tombstones_that_hide_snapshot_or_parent() {
    Cluster::run(create_options(), async |cluster| {
        create_volume_and_assign_roles(&cluster).await;
        write_block(&cluster, 0).await;
        let snapshot_name = || "base".to_owned();
        let clone_name = "clone".to_owned();
        for command in [
            VolumeCommand::CreateSnapshot { snapshot_name: snapshot_name() },
            VolumeCommand::Clone {
                snapshot_name: snapshot_name(),
                clone_name,
                is_multi_attach: false,
            },
        ] {
            cluster.administer_volume(VOLUME, command).await.unwrap();
        }

        discard_block(&cluster, VOLUME, 0).await;
        discard_block(&cluster, "clone", 0).await;
        sleep(OBSERVATION_PERIOD).await;

        assert_eq!(count_tombstones(&cluster), 6);
        assert_eq!(cluster.read(READER, "clone", 0..1).await.unwrap(), [0]);
        cluster
            .administer_volume("clone", VolumeCommand::Delete { is_forced: true })
            .await
            .unwrap();
        let command = VolumeCommand::DeleteSnapshot { snapshot_name: snapshot_name() };
        cluster.administer_volume(VOLUME, command).await.unwrap();
        wait_until_true(|| count_tombstones(&cluster) == 0).await;
        assert_eq!(read_block(&cluster, READER, 0).await, 0);
    });
}

#[test]
fn former_member_drops_only_copy_of_block_that_was_purged_while_it_was_down() {
    Cluster::run(create_options(), async |cluster| {
        let roles = create_volume_and_assign_roles(&cluster).await;
        write_block(&cluster, 0).await;
        write_block(&cluster, 1).await;
        drain_node(&cluster, &roles.leaving).await;
        wait_until_true(|| get_usage(&cluster, &roles.leaving).surplus_slots == 2).await;
        sleep(OBSERVATION_PERIOD).await;
        cluster.cut_power(&roles.leaving);
        discard_block(&cluster, VOLUME, 0).await;
        wait_until_true(|| count_tombstones(&cluster) == 0).await;

        cluster.start_process(&roles.leaving);
        sleep(OBSERVATION_PERIOD).await;

        assert_eq!(get_usage(&cluster, &roles.leaving).surplus_slots, 1);
    });
}

#[test]
fn returning_node_discards_surplus_copy_of_purged_block() {
    Cluster::run(create_options(), async |cluster| {
        cluster
            .network()
            .add_rule(RuleAction::Drop, |message| message.is_request::<FindDiscardedBlocks>());
        let roles = create_volume_and_assign_roles(&cluster).await;
        write_block(&cluster, 0).await;
        drain_node(&cluster, &roles.leaving).await;
        wait_until_member(&cluster, &roles.joining).await;
        discard_block(&cluster, VOLUME, 0).await;
        wait_until_true(|| count_tombstones(&cluster) == 0).await;
        assert_eq!(get_usage(&cluster, &roles.leaving).surplus_slots, 1);

        cluster.administer_node(&roles.leaving, NodeCommand::CancelDrain).await.unwrap();
        drain_node(&cluster, &roles.joining).await;
        wait_until_member(&cluster, &roles.leaving).await;

        assert_eq!(list_states(&cluster, &roles.leaving), []);
        cluster.cut_power(&roles.first);
        assert_eq!(read_block(&cluster, READER, 0).await, 0);
    });
}

#[test]
fn purges_before_interval_when_tombstones_fill_record_table() {
    let options = ClusterOptions { node_slot_counts: vec![32; 4], ..ClusterOptions::default() };
    Cluster::run(options, async |cluster| {
        let roles = create_volume_and_assign_roles(&cluster).await;
        let max_row_count = u64::from(get_usage(&cluster, &roles.first).max_row_count);

        for block_index in 0..max_row_count * 2 {
            write_block(&cluster, block_index).await;
            discard_block(&cluster, VOLUME, block_index).await;
        }

        assert!(sum_counters(&cluster, "drops_purged") >= max_row_count * 3);
    });
}

#[test]
fn keeps_commit_mark_of_tombstone_across_crash_after_confirming_its_purge() {
    Cluster::run(create_options_with_late_syncs(), async |cluster| {
        create_volume_and_assign_roles(&cluster).await;
        write_block(&cluster, 0).await;
        cluster.wait_until_healed().await;
        let (network, [_, name, _]) = (cluster.network(), cluster.list_member_names(GROUP_ID));
        // The mark arrives just before the request, so that no other sync covers it.
        let receiver = name.clone();
        let held_mark = network.add_rule(RuleAction::Hold, move |message| {
            message.is_request::<Commit>() && message.is_to(&receiver)
        });
        let held_request = network.add_rule(RuleAction::Hold, Message::is_request::<ConfirmPurge>);
        discard_block(&cluster, VOLUME, 0).await;
        network.wait_for_message(Message::is_request::<ConfirmPurge>).await;
        network.remove_rule(held_mark);
        sleep(Duration::from_millis(10)).await;
        network.remove_rule(held_request);
        let reply = network.wait_for_message(Message::is_reply::<ConfirmPurge>).await;
        assert_eq!(reply.decode_reply::<ConfirmPurge>().flatten().unwrap().1, [true]);

        let sender = name.clone();
        let rule_id = network.add_rule(RuleAction::Drop, move |message| message.is_from(&sender));
        cluster.kill_process(&name);
        cluster.start_process(&name);
        wait_until_true(|| cluster.get_node(&name).is_some()).await;

        let states = list_states(&cluster, &name);
        assert!(states.len() == 1 && states[0].is_committed, "states={states:?}");
        network.remove_rule(rule_id);
        assert_eq!(read_block(&cluster, READER, 0).await, 0);
    });
}

#[test]
fn detects_rollback_of_commit_mark_that_only_its_purge_has_seen() {
    for (member_index, silent_index) in [(0, 1), (0, 2), (1, 0), (1, 2), (2, 0), (2, 1)] {
        Cluster::run(create_options_with_late_syncs(), async |cluster| {
            create_volume_and_assign_roles(&cluster).await;
            write_block(&cluster, 0).await;
            cluster.wait_until_healed().await;
            // Until the setup's last log entries are durable, heartbeats reveal any rollback.
            sleep(OBSERVATION_PERIOD).await;
            let network = cluster.network();
            let name = cluster.list_member_names(GROUP_ID)[member_index].clone();
            let member = get_group(&cluster).members[member_index];
            let held_marks = network.add_rule(RuleAction::Hold, Message::is_request::<Commit>);
            discard_block(&cluster, VOLUME, 0).await;
            sleep(Duration::from_millis(50)).await;
            let image = cluster.take_machine_image(&name);
            // These exchanges carry positions too.
            network.add_rule(RuleAction::Drop, Message::is_request::<ReportPosition>);
            network.add_rule(RuleAction::Drop, Message::is_request::<ForwardPositions>);
            network.add_rule(RuleAction::Drop, Message::is_request::<SetPendingLimit>);
            network.remove_rule(held_marks);
            wait_until_true(|| count_tombstones(&cluster) == 0).await;

            let silent_name = cluster.list_member_names(GROUP_ID)[silent_index].clone();
            cluster.kill_process(&silent_name);
            cluster.restore_machine(&name, &image);
            network.remove_faults();
            cluster.start_process(&name);
            wait_until_true(|| sum_counters(&cluster, "detected_rollbacks") == 1).await;
            cluster.start_process(&silent_name);

            wait_until_true(|| !get_group(&cluster).members.contains(&member)).await;
            assert_eq!(read_block(&cluster, READER, 0).await, 0);
        });
    }
}

/// Delays the reply to `Delayed` that tells a member of a missed write until the block is purged.
fn check_delayed_repair<Delayed: Method, Unused: Method>() {
    Cluster::run(create_options(), async |cluster| {
        let (roles, network) = (create_volume_and_assign_roles(&cluster).await, cluster.network());
        let first = roles.first.clone();
        network.add_rule(RuleAction::Drop, move |message| {
            message.is_request::<Unused>() && message.is_from(&first)
        });
        let first = roles.first.clone();
        let is_delayed =
            move |message: &Message| message.is_reply::<Delayed>() && message.is_to(&first);
        let held_replies = network.add_rule(RuleAction::Hold, is_delayed.clone());
        let replied = network.wait_for_message(is_delayed);
        cluster.kill_process(&roles.first);
        write_block(&cluster, 0).await;
        cluster.start_process(&roles.first);
        replied.await;

        discard_block(&cluster, VOLUME, 0).await;
        wait_until_true(|| sum_counters(&cluster, "drops_purged") == 3).await;
        network.remove_rule(held_replies);
        sleep(OBSERVATION_PERIOD).await;

        assert_eq!(list_states(&cluster, &roles.first), []);
    });
}

#[test]
fn ignores_listing_from_epoch_before_purge() {
    check_delayed_repair::<ListEntries, ReadEntries>();
}

#[test]
fn ignores_hinted_entry_from_epoch_before_purge() {
    check_delayed_repair::<ReadEntries, ListEntries>();
}

#[test]
fn does_not_write_back_record_that_was_read_in_epoch_before_purge() {
    Cluster::run(create_options(), async |cluster| {
        let (roles, network) = (create_volume_and_assign_roles(&cluster).await, cluster.network());
        let first = roles.first.clone();
        let held_write = network.add_rule(RuleAction::Hold, move |message| {
            message.is_request::<Accept>() && !message.is_to(&first)
        });
        let write = cluster.write(WRITER, VOLUME, get_first_page(0));
        wait_until_true(|| !list_states(&cluster, &roles.first).is_empty()).await;
        let lost_reads = drop_requests::<Read>(&cluster, &roles.leaving);
        // A committed successor would end the read before its write-back.
        network.add_rule(RuleAction::Drop, Message::is_request::<ReadCommitted>);
        let held_payload = network.add_rule(RuleAction::Hold, Message::is_reply::<ReadCopy>);
        let payload_sent = network.wait_for_message(Message::is_reply::<ReadCopy>);
        let read = cluster.read(READER, VOLUME, get_first_page(0));
        payload_sent.await;
        [lost_reads, held_write].into_iter().for_each(|rule_id| network.remove_rule(rule_id));
        write.await.unwrap();

        discard_block(&cluster, VOLUME, 0).await;
        wait_until_true(|| sum_counters(&cluster, "drops_purged") == 3).await;
        network.remove_rule(held_payload);
        read.await.unwrap();

        assert_eq!(read_block(&cluster, READER, 0).await, 0);
    });
}
