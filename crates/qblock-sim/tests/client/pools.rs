//! What a pool at its quota refuses, and what it still permits.

use std::rc::Rc;
use std::time::Duration;

use qblock_client::admin::AdminError;
use qblock_client::{ErrorKind, VolumeError};
use qblock_protocol::message::change::FetchCurrentBlock;
use qblock_protocol::message::control::{AdminCommand, NodeCommand, PoolCommand, VolumeCommand};
use qblock_sim::{Cluster, ClusterOptions, Message, RuleAction};
use tokio::time::sleep;

use crate::support::{
    BLOCK, PAGE, STRIPE, assert_content, create_clone, create_config, create_options,
    create_snapshot, create_volume, generate_data, get_error_kind, run_on_three_nodes,
    run_scenario, write_data,
};

/// Covers a heartbeat, the leader's tick and a poll.
const ENFORCEMENT_DELAY: Duration = Duration::from_secs(3);
const POOL_BYTES: u64 = 5 * STRIPE;

async fn change_pool(cluster: &Cluster, command: PoolCommand) {
    cluster.administer(AdminCommand::Pool { name: "pool".into(), command }).await.unwrap();
}

async fn move_to_new_pool(cluster: &Cluster, name: &str, quota_bytes: u64) {
    change_pool(cluster, PoolCommand::Create { quota_bytes }).await;
    let pool = Some(Some("pool".into()));
    let command = VolumeCommand::Set { max_iops: None, max_bandwidth: None, pool };
    cluster.administer_volume(name, command).await.unwrap();
    sleep(ENFORCEMENT_DELAY).await;
}

#[test]
fn refuses_only_writes_that_add_blocks_to_full_pool() {
    run_on_three_nodes(async |cluster, _, volume| {
        write_data(&volume, 0, STRIPE, 1).await;
        create_snapshot(cluster, "disk", "base").await;
        write_data(&volume, 0, BLOCK, 2).await;
        move_to_new_pool(cluster, "disk", STRIPE / 2).await;

        for offset in [BLOCK, STRIPE] {
            let result = volume.write(offset, generate_data(3, PAGE)).await;
            assert_eq!(get_error_kind(result), Some(ErrorKind::OutOfSpace), "offset={offset}");
        }
        write_data(&volume, 0, BLOCK, 4).await;
        volume.discard(2 * BLOCK, BLOCK).await.unwrap();
        volume.discard(0, PAGE).await.unwrap();
        let deletion = VolumeCommand::DeleteSnapshot { snapshot_name: "base".into() };
        cluster.administer_volume("disk", deletion).await.unwrap();
        sleep(ENFORCEMENT_DELAY).await;

        write_data(&volume, BLOCK, PAGE, 5).await;
        volume.discard(3 * BLOCK, PAGE).await.unwrap();
        volume.write(STRIPE, generate_data(6, PAGE)).await.unwrap_err();
    });
}

#[test]
fn refuses_zeros_in_part_of_shared_block_of_full_pool() {
    run_on_three_nodes(async |cluster, _, volume| {
        let data = write_data(&volume, 0, STRIPE, 1).await;
        create_snapshot(cluster, "disk", "base").await;
        move_to_new_pool(cluster, "disk", STRIPE).await;

        let results = [
            volume.discard(0, BLOCK + PAGE).await,
            volume.write(0, vec![0; PAGE as usize].into()).await,
            volume.discard(PAGE, 64 * STRIPE).await,
        ];

        assert_eq!(results.map(get_error_kind), [Some(ErrorKind::OutOfSpace); 3]);
        assert_content(&volume, 0, &data).await;
    });
}

#[test]
fn keeps_pool_full_while_node_is_down_and_leader_changes() {
    run_on_three_nodes(async |cluster, _, volume| {
        write_data(&volume, 0, STRIPE, 1).await;
        move_to_new_pool(cluster, "disk", STRIPE).await;

        cluster.kill_process("node-0");
        cluster.controller_log().rotate_leader();
        sleep(Duration::from_secs(10)).await;

        let result = volume.write(STRIPE, generate_data(2, PAGE)).await;
        assert!(
            matches!(result, Err(VolumeError::PoolFull { used_bytes: STRIPE, .. })),
            "result={result:?}"
        );
    });
}

/// Runs `scenario` once the pool is full. Most groups are empty, so no node's size is in proportion to
/// its number of groups.
fn run_with_full_pool(unpooled_stripe_count: u64, scenario: impl AsyncFnOnce(&Rc<Cluster>)) {
    let options = ClusterOptions { group_count: 64, ..create_options(&[400; 6]) };
    run_scenario(options, create_config("first"), async |cluster, client, volume| {
        create_volume(cluster, "unpooled", false).await;
        let unpooled = client.open_volume("unpooled").await.unwrap();
        for index in 0..unpooled_stripe_count {
            write_data(&unpooled, index * STRIPE, STRIPE, 2).await;
        }
        write_data(&volume, 0, POOL_BYTES, 1).await;
        move_to_new_pool(cluster, "disk", POOL_BYTES).await;
        scenario(cluster).await;
    });
}

async fn check_usage(cluster: &Cluster) {
    for _ in 0..40 {
        sleep(Duration::from_millis(250)).await;
        let exceeded_bytes = cluster.borrow_state().pools()["pool"].exceeded_bytes;
        assert_eq!(exceeded_bytes, Some(POOL_BYTES), "the pool's usage has changed");
    }
}

fn check_usage_during_restarts(unpooled_stripe_count: u64, is_restart_delayed: bool) {
    run_with_full_pool(unpooled_stripe_count, async |cluster| {
        for name in cluster.list_node_names() {
            cluster.kill_process(&name);
            if is_restart_delayed {
                check_usage(cluster).await;
            }
            cluster.start_process(&name);
            check_usage(cluster).await;
            cluster.controller_log().rotate_leader();
            check_usage(cluster).await;
        }
    });
}

#[test]
fn measures_exact_usage_while_nodes_restart_and_leader_changes() {
    check_usage_during_restarts(0, true);
}

#[test]
fn measures_exact_usage_beside_other_data_during_rolling_restart() {
    check_usage_during_restarts(10, false);
}

#[test]
fn measures_exact_usage_beside_other_data_while_node_is_down() {
    check_usage_during_restarts(10, true);
}

#[test]
fn measures_exact_usage_beside_other_data_while_node_is_refilled_or_drained() {
    run_with_full_pool(10, async |cluster| {
        for name in &cluster.list_node_names()[..2] {
            // The node stays incomplete while its fetches are held.
            let is_fetch = Message::is_request::<FetchCurrentBlock>;
            let rule_id = cluster.network().add_rule(RuleAction::Hold, is_fetch);
            cluster.wipe_disk(name);
            cluster.start_process(name);
            check_usage(cluster).await;
            cluster.network().remove_rule(rule_id);
            check_usage(cluster).await;
            cluster.wait_until_healed().await;
        }

        cluster.administer_node("node-2", NodeCommand::Drain).await.unwrap();

        check_usage(cluster).await;
    });
}

#[test]
fn resumes_flatten_after_quota_is_raised() {
    run_on_three_nodes(async |cluster, client, volume| {
        let mut data = write_data(&volume, 0, STRIPE, 1).await.to_vec();
        create_clone(cluster, "disk", "clone").await;
        let clone = client.open_volume("clone").await.unwrap();
        data[..BLOCK as usize].copy_from_slice(&write_data(&clone, 0, BLOCK, 2).await);
        move_to_new_pool(cluster, "clone", BLOCK).await;
        let result = cluster.flatten_volume("flatten-0", "clone").await;
        assert!(
            matches!(result, Err(AdminError::Volume(VolumeError::PoolFull { .. }))),
            "result={result:?}"
        );

        change_pool(cluster, PoolCommand::SetQuota { quota_bytes: 0 }).await;

        assert_eq!(
            cluster.flatten_volume("flatten-1", "clone").await.unwrap(),
            Some(STRIPE - BLOCK)
        );
        assert_content(&clone, 0, &data).await;
    });
}
