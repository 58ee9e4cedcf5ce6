//! Writes while members fail, lag or have promised a higher ballot.

use std::time::Duration;

use futures::future::join;
use qblock_client::{Volume, VolumeError};
use qblock_protocol::Method;
use qblock_protocol::message::block::{Accept, BlockError, Prepare};
use qblock_protocol::message::control::NodeCommand;
use qblock_protocol::message::relay::DeliverPacket;
use qblock_protocol::timeouts::SILENT_MEMBER_TIMEOUT;
use qblock_protocol::{Ballot, Version};
use qblock_quorum::QuorumError;
use qblock_sim::{Cluster, ClusterOptions, RuleAction, RuleId, wait_until};
use tokio::time::sleep;

use crate::support::{
    BLOCK, PAGE, TIMEOUT, assert_content, create_clone, create_config, create_options,
    generate_data, get_entry, get_head_key, measure_duration, open_as, record_requests,
    run_on_three_nodes, run_scenario, write_data,
};

/// Stops repair and resolution by the nodes.
fn separate_nodes(cluster: &Cluster) -> RuleId {
    cluster.network().add_rule(RuleAction::Drop, |message| message.is_request::<DeliverPacket>());
    cluster.network().add_rule(RuleAction::Drop, |message| {
        message.sender.starts_with("node") && message.receiver.starts_with("node")
    })
}

/// Overwrites block 0 so that only `node-0` accepts the write, which then fails.
async fn leave_write_on_first_node(cluster: &Cluster, volume: &Volume) {
    separate_nodes(cluster);
    let rule = cluster.network().add_rule(RuleAction::Drop, |message| {
        message.is_request::<Accept>() && !message.is_to("node-0")
    });
    let error = volume.write(0, generate_data(99, BLOCK)).await.unwrap_err();
    assert!(error.is_indeterminate(), "error={error}");
    cluster.network().remove_rule(rule);
}

#[test]
fn acknowledges_without_waiting_for_paused_or_killed_member() {
    for inject_fault in [Cluster::pause_process, Cluster::kill_process] {
        run_on_three_nodes(async |cluster, client, volume| {
            write_data(&volume, 0, BLOCK, 0).await;
            inject_fault(cluster, "node-1");

            for index in (1..40).chain(1..40) {
                let duration =
                    measure_duration(write_data(&volume, index * BLOCK, BLOCK, index)).await;
                assert!(duration < create_config("").third_reservation_timeout, "{duration:?}");
            }

            assert!(client.get_counters().one_round_trip_write_count >= 70);
            cluster.restore_process("node-1");
            cluster.wait_until_healed().await;
        });
    }
}

#[test]
fn stops_sending_to_silent_member_at_configured_window() {
    let max_window_bytes = 4 * BLOCK as usize;
    let options = ClusterOptions { max_window_bytes, ..create_options(&[400; 3]) };
    run_scenario(options, create_config("first"), async |cluster, client, volume| {
        write_data(&volume, 0, BLOCK, 0).await;
        cluster.wait_until_healed().await;
        cluster.pause_process("node-1");
        let accepts = record_requests::<Accept>(cluster);

        for seed in 1..=20 {
            write_data(&volume, 0, BLOCK, seed).await;
        }
        // The next write after this timeout skips the queued third copies, but not its own.
        sleep(SILENT_MEMBER_TIMEOUT).await;
        write_data(&volume, 0, BLOCK, 21).await;
        sleep(Duration::from_millis(50)).await;

        let sent_count = accepts.borrow().iter().filter(|(name, _)| **name == *"node-1").count();
        assert!(sent_count <= 4, "sent_count={sent_count}");
        let missed_count = client.get_counters().missed_block_count;
        assert!(missed_count >= 16, "missed_count={missed_count}");
        cluster.resume_process("node-1");
        cluster.wait_until_healed().await;
    });
}

#[test]
fn sends_one_window_to_silent_member_and_skips_the_rest() {
    run_scenario(
        create_options(&[400; 3]),
        create_config("first"),
        async |cluster, client, volume| {
            write_data(&volume, 0, BLOCK, 0).await;
            cluster.wait_until_healed().await;
            cluster.pause_process("node-1");
            let accepts = record_requests::<Accept>(cluster);

            for seed in 1..=60 {
                write_data(&volume, 0, BLOCK, seed).await;
                sleep(Duration::from_millis(50)).await;
            }

            let accepts = accepts.take().into_iter().filter(|(name, _)| **name == *"node-1");
            let sent_bytes: usize =
                accepts.map(|(_, accept)| accept.get_demand().unwrap().compute_cost()).sum();
            assert!(sent_bytes < 20 * BLOCK as usize, "sent_bytes={sent_bytes}");
            assert!(client.get_counters().missed_block_count >= 16);
            cluster.resume_process("node-1");
            cluster.wait_until_healed().await;
        },
    );
}

#[test]
fn logs_backlog_of_patches_on_lagging_member_without_whole_blocks() {
    // Four times the pages that may be pending in the member's log.
    const BLOCK_COUNT: u64 = 32;
    run_on_three_nodes(async |cluster, client, volume| {
        write_data(&volume, 0, BLOCK_COUNT * BLOCK, 0).await;
        cluster.wait_until_healed().await;
        cluster.pause_process("node-1");

        for index in 0..BLOCK_COUNT {
            write_data(&volume, index * BLOCK, PAGE, index + 1).await;
        }
        cluster.resume_process("node-1");
        cluster.wait_until_healed().await;

        let counters = cluster.get_node("node-1").unwrap().get_counters();
        assert_eq!((counters.expanded_patch_count, counters.block_required_count), (0, 0));
        assert_eq!(client.get_counters().missed_block_count, 0);
    });
}

#[test]
fn admits_backlog_of_overwrites_that_exceeds_free_space_of_lagging_member() {
    const BLOCK_COUNT: u64 = 120;
    run_scenario(create_options(&[200; 3]), create_config("first"), async |cluster, _, volume| {
        write_data(&volume, 0, BLOCK_COUNT * BLOCK, 0).await;
        cluster.wait_until_healed().await;
        cluster.pause_process("node-1");

        for index in 0..BLOCK_COUNT {
            write_data(&volume, index * BLOCK, BLOCK, index + 1).await;
        }
        cluster.resume_process("node-1");
        cluster.wait_until_healed().await;

        assert_eq!(cluster.get_node("node-1").unwrap().get_counters().out_of_space_count, 0);
    });
}

#[test]
fn sends_whole_block_to_member_that_missed_base_of_patch() {
    run_on_three_nodes(async |cluster, client, volume| {
        write_data(&volume, 0, BLOCK, 1).await;
        separate_nodes(cluster);
        let rule = cluster.network().add_rule(RuleAction::Drop, |message| {
            message.is_request::<Accept>() && message.is_to("node-2")
        });
        let base = write_data(&volume, 0, BLOCK, 2).await;
        cluster.network().remove_rule(rule);
        cluster.kill_process("node-0");

        let patch = write_data(&volume, 0, PAGE, 3).await;

        assert_eq!(client.get_counters().resent_block_count, 1);
        cluster.network().remove_faults();
        cluster.start_process("node-0");
        cluster.kill_process("node-1");
        assert_content(&volume, 0, &[&patch, &base[PAGE as usize..]].concat()).await;
    });
}

#[test]
fn completes_write_through_brief_loss_of_quorum() {
    run_on_three_nodes(async |cluster, _, volume| {
        write_data(&volume, 0, BLOCK, 1).await;
        cluster.kill_process("node-0");
        cluster.kill_process("node-1");
        let restart_node = async {
            sleep(Duration::from_secs(2)).await;
            cluster.start_process("node-1");
        };

        let (data, ()) = join(write_data(&volume, PAGE, PAGE, 2), restart_node).await;

        assert_content(&volume, PAGE, &data).await;
    });
}

#[test]
fn repeats_write_that_was_sent_under_outdated_group_epoch() {
    run_scenario(
        create_options(&[400; 4]),
        create_config("first"),
        async |cluster, client, volume| {
            let base = write_data(&volume, 0, BLOCK, 1).await;
            let group_id = cluster.compute_group_id(get_head_key(cluster, &volume, 0));
            let [leaving_name, ..] = cluster.list_member_names(group_id);
            cluster
                .network()
                .add_partition(&["first"], &["controller-0", "controller-1", "controller-2"]);
            cluster.administer_node(&leaving_name, NodeCommand::Drain).await.unwrap();
            wait_until(TIMEOUT, || match cluster.list_member_names(group_id) {
                names if names.contains(&leaving_name) => Err(format!("names={names:?}")),
                _ => Ok(()),
            })
            .await;

            let patch = write_data(&volume, 0, PAGE, 2).await;

            assert!(client.get_counters().write_retry_count > 0);
            assert_content(&volume, 0, &[&patch, &base[PAGE as usize..]].concat()).await;
            cluster.wait_until_healed().await;
        },
    );
}

#[test]
fn completes_write_after_higher_promise_to_reader() {
    run_on_three_nodes(async |cluster, client, volume| {
        let base = write_data(&volume, 0, BLOCK, 1).await;
        let key = get_head_key(cluster, &volume, 0);
        let version =
            cluster.get_node("node-0").unwrap().store().get_state(key).unwrap().record.version;
        let next_ballot: Ballot = Version { sequence: version.sequence + 1, ..version }.to_ballot();
        client.cluster().resolve_block(key, next_ballot, None).await.unwrap();

        let patch = write_data(&volume, 0, PAGE, 2).await;

        assert_eq!(client.get_counters().write_retry_count, 1);
        let next_patch = write_data(&volume, PAGE, PAGE, 3).await;
        assert_content(&volume, 0, &[&patch, &next_patch, &base[2 * PAGE as usize..]].concat())
            .await;
        cluster.wait_until_healed().await;
    });
}

#[test]
fn does_not_repeat_resolution_above_retry_of_writer() {
    run_on_three_nodes(async |cluster, client, volume| {
        write_data(&volume, 0, BLOCK, 1).await;
        let key = get_head_key(cluster, &volume, 0);
        let version =
            cluster.get_node("node-0").unwrap().store().get_state(key).unwrap().record.version;
        let next_ballot = Version { sequence: version.sequence + 1, ..version }.to_ballot();
        client.cluster().resolve_block(key, next_ballot, None).await.unwrap();
        write_data(&volume, 0, PAGE, 2).await;

        let result = client.cluster().resolve_block(key, next_ballot, None).await;

        let Err(QuorumError::Refused { source: BlockError::Rejected(rejected), .. }) = result
        else {
            panic!("result={result:?}");
        };
        assert_eq!(rejected.promise.get_rejection_count(), 1);
    });
}

#[test]
fn never_shows_indeterminate_write_after_own_read_missed_it() {
    run_on_three_nodes(async |cluster, _, volume| {
        let old_data = write_data(&volume, 0, BLOCK, 1).await;
        leave_write_on_first_node(cluster, &volume).await;
        let prepares = record_requests::<Prepare>(cluster);
        let partition = cluster.network().add_partition(&["first"], &["node-0"]);

        assert_content(&volume, 0, &old_data).await;

        assert!(!prepares.borrow().is_empty());
        cluster.network().remove_rule(partition);
        cluster.kill_process("node-1");
        assert_content(&volume, 0, &old_data).await;
    });
}

#[test]
fn patches_indeterminate_write_that_another_client_has_read() {
    run_on_three_nodes(async |cluster, _, volume| {
        let old_data = write_data(&volume, 0, BLOCK, 1).await;
        leave_write_on_first_node(cluster, &volume).await;
        cluster.network().add_partition(&["second"], &["node-2"]);
        let reader = open_as(cluster, "second", "disk").await;
        let seen_data = reader.read_bytes(0, BLOCK as usize).await.unwrap();
        assert!(seen_data != old_data);

        let patch = write_data(&volume, 0, PAGE, 2).await;

        assert_content(&reader, 0, &[&patch, &seen_data[PAGE as usize..]].concat()).await;
    });
}

#[test]
fn detaches_uncleanly_with_unresolved_write() {
    run_on_three_nodes(async |cluster, client, volume| {
        write_data(&volume, 0, BLOCK, 1).await;
        leave_write_on_first_node(cluster, &volume).await;
        let attach_epoch = get_entry(cluster, &volume).attach_epoch;

        client.detach_volumes().await;

        assert_eq!(get_entry(cluster, &volume).unclean_epoch, Some(attach_epoch));
    });
}

#[test]
fn never_returns_older_version_after_read_of_pending_write() {
    run_on_three_nodes(async |cluster, _, volume| {
        let old_data = write_data(&volume, 0, BLOCK, 1).await;
        leave_write_on_first_node(cluster, &volume).await;
        let partition = cluster.network().add_partition(&["second"], &["node-2"]);
        let reader = open_as(cluster, "second", "disk").await;
        let lost_write_backs = cluster.network().add_rule(RuleAction::Drop, |message| {
            message.is_request::<Accept>() && message.is_to("node-1")
        });
        let error = reader.read_bytes(0, BLOCK as usize).await.unwrap_err();
        assert!(
            matches!(error, VolumeError::Quorum(QuorumError::NoQuorum { .. })),
            "error={error:?}"
        );
        cluster.network().remove_rule(lost_write_backs);

        let seen_data = reader.read_bytes(0, BLOCK as usize).await.unwrap();

        assert!(seen_data != old_data);
        cluster.network().remove_rule(partition);
        cluster.kill_process("node-0");
        assert_content(&reader, 0, &seen_data).await;
    });
}

#[test]
fn reads_parent_after_resolution_of_unwritten_block_of_clone() {
    run_on_three_nodes(async |cluster, client, volume| {
        let data = write_data(&volume, 0, BLOCK, 1).await;
        create_clone(cluster, "disk", "clone").await;
        let clone = client.open_volume("clone").await.unwrap();
        clone.attach().await.unwrap();

        client
            .cluster()
            .resolve_block(get_head_key(cluster, &clone, 0), Ballot::ZERO, None)
            .await
            .unwrap();

        assert_content(&clone, 0, &data).await;
    });
}
