//! A request's progress and timeout depend only on its own groups.

use std::time::Duration;

use futures::future::{join, join_all};
use qblock_client::{ErrorKind, Volume};
use qblock_protocol::message::block::{Commit, Release};
use qblock_protocol::message::repair::ReadEntries;
use qblock_protocol::timeouts::MIN_SPACE_TIMEOUT;
use qblock_sim::{Cluster, ClusterOptions, Message, RuleAction};
use tokio::time::{sleep, timeout};

use crate::space::fill_volume;
use crate::support::{
    BLOCK, PAGE, STRIPE, TIMEOUT, assert_content, create_clone, create_config, create_options,
    create_snapshot, create_volume, generate_data, get_error_kind, get_head_key, get_share_slots,
    measure_duration, open_as, run_scenario, write_data,
};

pub const FAILED_NODES: [&str; 2] = ["node-0", "node-1"];
/// Requests of one stripe each, for several times the limit on started requests.
const REQUEST_COUNT: usize = 40;
/// With silent members, one call timeout each in the queue, the first attempt and the last one.
const TIMEOUT_MARGIN: Duration = Duration::from_secs(15);

fn create_outage_options() -> ClusterOptions {
    ClusterOptions { request_timeout: TIMEOUT, group_count: 64, ..create_options(&[1200; 5]) }
}

pub fn count_failed_members(cluster: &Cluster, volume: &Volume, offset: u64) -> usize {
    let group_id = cluster.compute_group_id(get_head_key(cluster, volume, offset));
    let members = cluster.list_member_names(group_id);
    members.iter().filter(|name| FAILED_NODES.contains(&name.as_str())).count()
}

/// Iterates over the offsets of the stripes with `failed_count` members in `FAILED_NODES`.
pub fn iter_offsets(
    cluster: &Cluster,
    volume: &Volume,
    failed_count: usize,
) -> impl Iterator<Item = u64> {
    let offsets = (0..).map(|index| index * STRIPE);
    offsets.filter(move |&offset| count_failed_members(cluster, volume, offset) == failed_count)
}

/// Asserts that each of `requests` fails about one timeout after it has started.
async fn assert_timeouts(requests: impl Iterator<Item = impl Future<Output = bool>>) {
    let durations = join_all(requests.enumerate().map(async |(index, request)| {
        sleep(Duration::from_millis(10) * index as u32).await;
        measure_duration(async { assert!(!request.await, "index={index} has succeeded") }).await
    }));
    let (durations, expected) = (durations.await, TIMEOUT..TIMEOUT + TIMEOUT_MARGIN);
    assert!(durations.iter().all(|item| expected.contains(item)), "durations={durations:?}");
}

async fn assert_prompt_completion(request: impl Future) {
    sleep(Duration::from_secs(1)).await;
    let duration = measure_duration(request).await;
    assert!(duration < Duration::from_secs(6), "duration={duration:?}");
}

#[test]
fn reads_available_group_while_reads_of_silent_groups_time_out() {
    run_scenario(create_outage_options(), create_config("first"), async |cluster, _, volume| {
        let available_offset = iter_offsets(cluster, &volume, 0).next().unwrap();
        let data = write_data(&volume, available_offset, BLOCK, 1).await;
        let offsets = iter_offsets(cluster, &volume, 2).take(REQUEST_COUNT);
        FAILED_NODES.iter().for_each(|name| cluster.pause_process(name));

        let reads = offsets.map(async |offset| volume.read(offset, STRIPE as usize).await.is_ok());
        let available_read = assert_content(&volume, available_offset, &data);
        join(assert_timeouts(reads), assert_prompt_completion(available_read)).await;
    });
}

#[test]
fn reads_clone_while_reads_that_fall_through_to_unavailable_groups_time_out() {
    run_scenario(create_outage_options(), create_config("first"), async |cluster, _, parent| {
        create_clone(cluster, "disk", "clone").await;
        let clone = open_as(cluster, "second", "clone").await;
        let iter_clone_offsets = |failed_count| {
            iter_offsets(cluster, &parent, failed_count)
                .filter(|&offset| count_failed_members(cluster, &clone, offset) < 2)
        };
        let available_offset = iter_clone_offsets(0).next().unwrap();
        let offsets = Vec::from_iter(iter_clone_offsets(2).take(REQUEST_COUNT));
        FAILED_NODES.iter().for_each(|name| cluster.kill_process(name));

        let reads = offsets.iter().map(async |&offset| clone.read(offset, 1 << 20).await.is_ok());
        let available_read = assert_content(&clone, available_offset, &[0; PAGE as usize]);
        join(assert_timeouts(reads), assert_prompt_completion(available_read)).await;
    });
}

#[test]
fn fails_coalesced_reads_of_snapshot_after_one_timeout() {
    run_scenario(create_outage_options(), create_config("first"), async |cluster, _, volume| {
        let offset = iter_offsets(cluster, &volume, 2).next().unwrap();
        write_data(&volume, offset, BLOCK, 1).await;
        create_snapshot(cluster, "disk", "base").await;
        let snapshot = open_as(cluster, "second", "disk@base").await;
        FAILED_NODES.iter().for_each(|name| cluster.kill_process(name));

        assert_timeouts((0..4).map(async |_| snapshot.read(offset, PAGE as usize).await.is_ok()))
            .await;
    });
}

#[test]
fn writes_available_group_while_overlapping_writes_time_out() {
    run_scenario(create_outage_options(), create_config("first"), async |cluster, _, volume| {
        let available_offset = iter_offsets(cluster, &volume, 0).next().unwrap();
        write_data(&volume, available_offset, BLOCK, 1).await;
        let offsets = Vec::from_iter(iter_offsets(cluster, &volume, 2).take(10));
        FAILED_NODES.iter().for_each(|name| cluster.kill_process(name));

        let writes = (offsets.iter().cycle().take(REQUEST_COUNT))
            .map(async |&offset| volume.write(offset, generate_data(2, STRIPE)).await.is_ok());
        let available_write = write_data(&volume, available_offset, BLOCK, 3);
        join(assert_timeouts(writes), assert_prompt_completion(available_write)).await;
    });
}

#[test]
fn applies_waiting_writes_in_order_when_quorum_returns() {
    run_scenario(create_outage_options(), create_config("first"), async |cluster, _, volume| {
        let offset = iter_offsets(cluster, &volume, 2).next().unwrap();
        write_data(&volume, offset, BLOCK, 0).await;
        FAILED_NODES.iter().for_each(|name| cluster.kill_process(name));
        let first_write = volume.write(offset, generate_data(1, STRIPE));
        let later_writes = async {
            sleep(TIMEOUT / 2).await;
            join_all((2..20).map(|seed| write_data(&volume, offset, STRIPE, seed))).await
        };
        let restart = async {
            first_write.await.expect_err("the group has no quorum");
            sleep(TIMEOUT / 4).await;
            FAILED_NODES.iter().for_each(|name| cluster.start_process(name));
        };

        let (data, ()) = join(later_writes, restart).await;

        assert_content(&volume, offset, data.last().unwrap()).await;
    });
}

#[test]
fn fails_writes_after_one_timeout_although_last_member_briefly_lacks_space() {
    run_scenario(create_options(&[1200; 3]), create_config("first"), async |cluster, _, volume| {
        write_data(&volume, 0, PAGE, 1).await;
        FAILED_NODES.iter().for_each(|name| cluster.kill_process(name));

        let write = async |index: u64| {
            let result = volume.write(index * 2 * STRIPE, generate_data(index, 2 * STRIPE)).await;
            assert_eq!(get_error_kind(result), Some(ErrorKind::Io), "index={index}");
            false
        };
        let delay_releases = async {
            sleep(TIMEOUT / 2).await;
            let rule = cluster.network().add_rule(RuleAction::Hold, Message::is_request::<Release>);
            sleep(TIMEOUT / 4).await;
            cluster.network().remove_rule(rule);
        };
        join(assert_timeouts((1..=16).map(write)), delay_releases).await;
    });
}

#[test]
fn fails_queued_first_writes_after_one_timeout_without_controllers() {
    run_scenario(create_outage_options(), create_config("first"), async |cluster, _, volume| {
        cluster.list_controller_names().iter().for_each(|name| cluster.kill_process(name));

        let offsets = (0..REQUEST_COUNT as u64).map(|index| index % 10 * STRIPE);
        let write = async |offset| volume.write(offset, generate_data(1, STRIPE)).await.is_ok();
        assert_timeouts(offsets.map(write)).await;
    });
}

#[test]
fn overwrites_block_on_full_cluster_while_queued_writes_are_refused() {
    run_scenario(create_options(&[200; 3]), create_config("first"), async |_, _, volume| {
        let mut offset = 0;
        while volume.write(offset, generate_data(offset, BLOCK)).await.is_ok() {
            offset += BLOCK;
        }
        let refusals = join_all((100..164).map(async |index| {
            let result = volume.write(index * STRIPE, generate_data(index, STRIPE)).await;
            assert_eq!(get_error_kind(result), Some(ErrorKind::OutOfSpace));
        }));
        let overwrite = async {
            sleep(Duration::from_millis(10)).await;
            measure_duration(write_data(&volume, 0, BLOCK, 1)).await
        };

        let durations = join(measure_duration(refusals), overwrite).await;

        let (refusal_duration, overwrite_duration) = durations;
        assert!(refusal_duration < 2 * MIN_SPACE_TIMEOUT, "durations={durations:?}");
        assert!(overwrite_duration < Duration::from_secs(1), "durations={durations:?}");
    });
}

#[test]
fn overwrites_block_on_full_cluster_while_queued_writes_expect_space() {
    let options = ClusterOptions {
        configure_node: |config, _| config.pending_timeout = Duration::from_hours(1),
        ..create_options(&[200; 3])
    };
    run_scenario(options, create_config("first"), async |cluster, _, volume| {
        let mut offset = 0;
        while volume.write(offset, generate_data(offset, BLOCK)).await.is_ok() {
            offset += BLOCK;
        }
        // The nodes expect the space of a discard whose commit they do not learn.
        cluster.network().add_rule(RuleAction::Drop, |message| {
            message.is_request::<Commit>() || message.is_request::<ReadEntries>()
        });
        volume.discard(STRIPE, 2 * STRIPE).await.unwrap();
        let refusals = join_all(
            (100..112).map(|index| volume.write(index * STRIPE, generate_data(index, STRIPE))),
        );
        let overwrite = async {
            sleep(Duration::from_millis(10)).await;
            let result = timeout(Duration::from_secs(1), write_data(&volume, 0, BLOCK, 1)).await;
            result.expect("the overwrite waits for the refused writes");
        };

        join(refusals, overwrite).await;
    });
}

#[test]
fn fails_queued_large_discards_after_one_timeout() {
    run_scenario(create_outage_options(), create_config("first"), async |cluster, _, volume| {
        write_data(&volume, 0, PAGE, 1).await;
        FAILED_NODES.iter().for_each(|name| cluster.kill_process(name));

        let discard =
            async |index: u64| volume.discard(index * 64 * STRIPE, 64 * STRIPE).await.is_ok();
        assert_timeouts((0..4).map(discard)).await;
    });
}

#[test]
fn overwrites_block_on_full_cluster_while_partly_new_write_of_other_volume_is_refused() {
    run_scenario(create_options(&[48; 3]), create_config("first"), async |cluster, _, volume| {
        create_volume(cluster, "other", false).await;
        let other_volume = open_as(cluster, "second", "other").await;
        let share_bytes = u64::from(get_share_slots()) * BLOCK;
        let offsets = [1, 2, 3].map(|index| index * STRIPE - share_bytes);
        for offset in offsets {
            write_data(&other_volume, offset, share_bytes, 1).await;
        }
        fill_volume(cluster, &volume).await;
        let refused_writes =
            offsets.map(|offset| other_volume.write(offset, generate_data(2, 2 * share_bytes)));
        let overwrite = async {
            sleep(MIN_SPACE_TIMEOUT / 3).await;
            measure_duration(write_data(&volume, 0, share_bytes, 3)).await
        };

        let (results, duration) = join(join_all(refused_writes), overwrite).await;

        assert!(
            results.into_iter().all(|result| get_error_kind(result) == Some(ErrorKind::OutOfSpace))
        );
        assert!(duration < MIN_SPACE_TIMEOUT / 6, "duration={duration:?}");
    });
}
