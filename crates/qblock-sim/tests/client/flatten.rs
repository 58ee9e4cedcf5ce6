//! Flattening a clone while it is read, written and snapshotted.

use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::join;
use qblock_client::{Client, Volume};
use qblock_protocol::message::block::{Accept, Read, Stage};
use qblock_protocol::message::control::VolumeCommand;
use qblock_sim::{Cluster, ClusterOptions, Message, RuleAction};
use tokio::time::{sleep, timeout};

use crate::support::{
    BLOCK, PAGE, STRIPE, assert_content, assert_zeros, count_required_slots, create_clone,
    create_config, create_options, create_snapshot, run_on_three_nodes, run_scenario, write_data,
};

/// Runs `scenario` with the open volume `clone` of `disk`, and the two stripes that it inherits.
fn run_with_clone(scenario: impl AsyncFnOnce(&Rc<Cluster>, &Client, Volume, Bytes)) {
    run_on_three_nodes(async |cluster, client, parent| {
        let data = write_data(&parent, 0, 2 * STRIPE, 1).await;
        parent.close().await;
        create_clone(cluster, "disk", "clone").await;
        scenario(cluster, client, client.open_volume("clone").await.unwrap(), data).await;
    });
}

async fn flatten_clone(cluster: &Cluster) -> Option<u64> {
    cluster.flatten_volume("flatten", "clone").await.unwrap()
}

async fn delete_parent(cluster: &Cluster) {
    cluster.administer_volume("disk", VolumeCommand::Delete { is_forced: false }).await.unwrap();
    sleep(Duration::from_secs(3)).await;
}

fn is_copy(message: &Message, sender: &str) -> bool {
    message.is_from(sender) && (message.is_request::<Stage>() || message.is_request::<Accept>())
}

#[test]
fn keeps_write_and_discard_that_overtake_copy_of_their_blocks() {
    run_with_clone(async |cluster, _, clone, data| {
        let mut expected = data.to_vec();
        expected[..PAGE as usize].copy_from_slice(&write_data(&clone, 0, PAGE, 2).await);
        let rule_id =
            cluster.network().add_rule(RuleAction::Hold, |message| is_copy(message, "flatten"));
        let overtake = async {
            cluster.network().wait_for_message(|message| is_copy(message, "flatten")).await;
            let data = write_data(&clone, BLOCK, PAGE, 3).await;
            expected[BLOCK as usize..][..PAGE as usize].copy_from_slice(&data);
            clone.discard(2 * BLOCK, BLOCK).await.unwrap();
            expected[2 * BLOCK as usize..][..BLOCK as usize].fill(0);
            sleep(Duration::from_millis(200)).await;
            cluster.network().remove_rule(rule_id);
        };

        timeout(Duration::from_secs(5), join(flatten_clone(cluster), overtake)).await.unwrap();

        delete_parent(cluster).await;
        assert_content(&clone, 0, &expected).await;
        assert_eq!(count_required_slots(cluster), 3 * 31);
    });
}

#[test]
fn fails_snapshot_read_with_cached_absence_that_waits_while_flattened_clone_is_deleted() {
    run_with_clone(async |cluster, client, _clone, data| {
        create_snapshot(cluster, "clone", "early").await;
        let snapshot = client.open_volume("clone@early").await.unwrap();
        assert_content(&snapshot, 0, &data).await;
        flatten_clone(cluster).await;
        sleep(Duration::from_secs(1)).await;
        let rule_id = cluster.network().add_rule(RuleAction::Hold, Message::is_request::<Read>);
        let deletion = async {
            let command = VolumeCommand::Delete { is_forced: true };
            cluster.administer_volume("clone", command).await.unwrap();
            sleep(Duration::from_secs(1)).await;
            cluster.network().remove_rule(rule_id);
        };

        // The second read waits for the first.
        let reads = join(snapshot.read(0, BLOCK as _), snapshot.read(0, BLOCK as _));
        let ((first, second), ()) = join(reads, deletion).await;

        assert_eq!([first.is_ok(), second.is_ok()], [false, false]);
    });
}

#[test]
fn keeps_inherited_blocks_of_snapshots_that_were_read_before_flatten() {
    run_with_clone(async |cluster, client, clone, data| {
        create_snapshot(cluster, "clone", "early").await;
        let snapshot = client.open_volume("clone@early").await.unwrap();
        assert_content(&snapshot, 0, &data).await;
        let new_data = write_data(&clone, 0, STRIPE, 2).await;

        assert_eq!(flatten_clone(cluster).await, Some(2 * STRIPE));

        delete_parent(cluster).await;
        assert_content(&snapshot, 0, &data).await;
        assert_content(&clone, 0, &new_data).await;
    });
}

#[test]
fn copies_block_for_snapshot_that_is_taken_during_read_of_head() {
    run_with_clone(async |cluster, client, clone, data| {
        let is_read =
            |message: &Message| message.is_from("flatten") && message.is_request::<Read>();
        let rule_id = cluster.network().add_rule(RuleAction::Hold, is_read);
        let overwrite = async {
            cluster.network().wait_for_message(is_read).await;
            create_snapshot(cluster, "clone", "late").await;
            write_data(&clone, 0, 2 * STRIPE, 2).await;
            cluster.network().remove_rule(rule_id);
        };

        join(flatten_clone(cluster), overwrite).await;

        delete_parent(cluster).await;
        assert_content(&client.open_volume("clone@late").await.unwrap(), 0, &data).await;
    });
}

#[test]
fn completes_read_whose_parent_is_deleted_after_clone_had_no_record() {
    run_with_clone(async |cluster, _, clone, data| {
        let clone_id = clone.volume_id();
        let is_parent_read = move |message: &Message| {
            let request = message.decode_request::<Read>().filter(|_| message.is_from("first"));
            request.is_some_and(|request| request.header.volume_id != clone_id)
        };
        let rule_id = cluster.network().add_rule(RuleAction::Hold, is_parent_read);
        let remove_parent = async {
            cluster.network().wait_for_message(is_parent_read).await;
            flatten_clone(cluster).await;
            delete_parent(cluster).await;
            cluster.network().remove_rule(rule_id);
        };

        join(assert_content(&clone, 0, &data[..2 * BLOCK as usize]), remove_parent).await;
    });
}

#[test]
fn stores_nothing_of_slower_flatten_under_discarded_blocks() {
    run_with_clone(async |cluster, _, clone, _| {
        let slow_flatten = cluster.flatten_volume("slow", "clone");
        let overtake = async {
            cluster.network().wait_for_message(|message| is_copy(message, "slow")).await;
            flatten_clone(cluster).await;
            let entry = cluster.borrow_state().find_volume("clone").unwrap().clone();
            assert_eq!(entry.parent, None);
            clone.discard(0, 2 * STRIPE).await.unwrap();
            cluster.network().remove_faults();
        };
        cluster.network().add_rule(RuleAction::Hold, |message| is_copy(message, "slow"));

        join(slow_flatten, overtake).await.0.unwrap();

        cluster.wait_until_healed().await;
        assert_zeros(&clone, 0, 2 * STRIPE).await;
        assert_eq!(count_required_slots(cluster), 3 * 32);
    });
}

#[test]
fn reads_zeros_if_flatten_ends_and_tombstone_is_purged_during_read() {
    let options = ClusterOptions {
        configure_node: |config, _| config.membership.purge_interval = Duration::from_millis(500),
        ..create_options(&[400; 3])
    };
    run_scenario(options, create_config("first"), async |cluster, client, parent| {
        write_data(&parent, 0, 2 * BLOCK, 1).await;
        parent.close().await;
        create_clone(cluster, "disk", "clone").await;
        let clone = client.open_volume("clone").await.unwrap();
        clone.discard(0, 2 * BLOCK).await.unwrap();
        let is_read = |message: &Message| message.is_from("first") && message.is_request::<Read>();
        let rule_id = cluster.network().add_rule(RuleAction::Hold, is_read);
        let purge_tombstones = async {
            cluster.network().wait_for_message(is_read).await;
            flatten_clone(cluster).await;
            sleep(Duration::from_secs(4)).await;
            cluster.network().remove_rule(rule_id);
        };

        join(assert_zeros(&clone, 0, 2 * BLOCK), purge_tombstones).await;
    });
}
