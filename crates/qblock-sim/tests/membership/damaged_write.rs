//! Damage to the last write before a crash, and versions without an intact copy (R17).

use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use qblock_client::ClientConfig;
use qblock_protocol::BLOCK_BYTES;
use qblock_protocol::message::block::{Accept, Commit};
use qblock_protocol::message::control::{AddBlockLoss, VolumeCommand};
use qblock_sim::{Cluster, ClusterOptions, Message, RuleAction};
use qblock_store::{DATA_FILE_NAME, SUPERBLOCK_AREA_BYTES};
use tokio::time::{sleep, timeout};

use crate::support::{
    GROUP_ID, OBSERVATION_PERIOD, READER, Roles, TWO_BLOCKS, VOLUME, WRITER,
    create_volume_and_assign_roles, damage_last_blocks, list_states, read_block,
    shorten_grace_period, wait_until_true,
};

async fn write_previous_version(cluster: &Cluster) -> (Roles, u64) {
    let roles = create_volume_and_assign_roles(cluster).await;
    let value = cluster.write(WRITER, VOLUME, TWO_BLOCKS).await.unwrap();
    cluster.wait_until_healed().await;
    sleep(Duration::from_secs(3)).await;
    (roles, value)
}

fn damage_last_frame(cluster: &Cluster, name: &str) {
    let mut writes = cluster.get_disk(name).list_last_writes().into_iter();
    let (_, frame) = writes.rfind(|(_, range)| range.start >= SUPERBLOCK_AREA_BYTES).unwrap();
    cluster.flip_bit(name, DATA_FILE_NAME, frame.start + 45, 0);
}

/// Two members acknowledge a write, all processes crash, and the intact member starts last.
fn check_acknowledged_write_survives(damage_disk: fn(&Cluster, &str)) {
    Cluster::run(ClusterOptions::default(), async |cluster| {
        let (roles, _) = write_previous_version(&cluster).await;
        cluster.network().add_rule(RuleAction::Drop, Message::is_request::<Commit>);
        let missing_name = roles.leaving.clone();
        cluster.network().add_rule(RuleAction::Drop, move |message| {
            message.is_request::<Accept>() && message.is_to(&missing_name)
        });
        let value = cluster.write(WRITER, VOLUME, TWO_BLOCKS).await.unwrap();
        let names = cluster.list_process_names();
        names.iter().for_each(|name| cluster.kill_process(name));
        cluster.network().remove_faults();

        damage_disk(&cluster, &roles.first);

        names
            .iter()
            .filter(|&name| *name != roles.second)
            .for_each(|name| cluster.start_process(name));
        let result = cluster.read(READER, VOLUME, 0..1).await;
        assert!(result.as_ref().is_err() || result.as_ref().unwrap() == &[value], "{result:?}");
        cluster.start_process(&roles.second);
        cluster.wait_until_healed().await;
        assert_eq!(read_block(&cluster, READER, 0).await, value);
    });
}

#[test]
fn keeps_acknowledged_write_whose_payload_is_damaged_on_one_member_before_crash() {
    check_acknowledged_write_survives(damage_last_blocks);
}

#[test]
fn keeps_acknowledged_write_whose_frame_is_damaged_on_one_member_before_crash() {
    check_acknowledged_write_survives(damage_last_frame);
}

/// Two members acknowledge a write. One loses its disk while the other cannot read for a time.
fn check_write_survives_read_errors(has_commit_mark: bool) {
    Cluster::run(ClusterOptions::default(), async |cluster| {
        let (roles, _) = write_previous_version(&cluster).await;
        cluster.kill_process(&roles.leaving);
        if !has_commit_mark {
            cluster.network().add_rule(RuleAction::Drop, Message::is_request::<Commit>);
        }
        let value = cluster.write(WRITER, VOLUME, TWO_BLOCKS).await.unwrap();
        if has_commit_mark {
            sleep(Duration::from_secs(1)).await;
        }
        cluster.kill_process(WRITER);
        cluster.wipe_disk(&roles.second);
        cluster.network().remove_faults();

        cluster.set_reads_failing(&roles.first, true);
        [&roles.second, &roles.leaving].iter().for_each(|name| cluster.start_process(name));
        sleep(OBSERVATION_PERIOD).await;
        cluster.set_reads_failing(&roles.first, false);

        cluster.wait_until_healed().await;
        assert_eq!(read_block(&cluster, READER, 0).await, value);
    });
}

#[test]
fn keeps_committed_write_whose_last_copy_is_temporarily_unreadable() {
    check_write_survives_read_errors(true);
}

#[test]
fn keeps_acknowledged_write_without_commit_mark_whose_last_copy_is_temporarily_unreadable() {
    check_write_survives_read_errors(false);
}

/// With credits, a write is accepted in one round trip, whichever member replies last.
fn create_options_with_lasting_credits() -> ClusterOptions {
    let mut options = ClusterOptions::default();
    options.client_config.credit_return_interval = Duration::from_hours(1);
    options
}

/// Leaves a version that only the first member has accepted, with a damaged payload, while the third
/// member is down. Returns the previous value.
async fn leave_damaged_version(cluster: &Rc<Cluster>) -> (Roles, u64) {
    let (roles, previous_value) = write_previous_version(cluster).await;
    let holder_name = roles.first.clone();
    cluster.network().add_rule(RuleAction::Drop, move |message| {
        message.is_request::<Accept>() && !message.is_to(&holder_name)
    });
    timeout(Duration::from_millis(20), cluster.write(WRITER, VOLUME, TWO_BLOCKS))
        .await
        .unwrap_err();
    [WRITER, &roles.leaving].iter().for_each(|name| cluster.kill_process(name));
    assert!(list_states(cluster, &roles.first).iter().all(|state| !state.is_committed));
    damage_last_blocks(cluster, &roles.first);
    cluster.network().remove_faults();
    (roles, previous_value)
}

#[test]
fn gives_up_damaged_uncommitted_version_only_after_silent_member_has_answered() {
    Cluster::run(create_options_with_lasting_credits(), async |cluster| {
        shorten_grace_period(&cluster).await;
        let (roles, previous_value) = leave_damaged_version(&cluster).await;

        sleep(OBSERVATION_PERIOD).await;

        let result = cluster.read(READER, VOLUME, 0..1).await;
        assert!(result.is_err(), "result={result:?}");
        cluster.start_process(&roles.leaving);
        wait_until_true(|| list_states(&cluster, &roles.first)[0].is_committed).await;
        assert_eq!(read_block(&cluster, READER, 0).await, previous_value);
        assert_eq!(count_losses(&cluster), 0);
    });
}

#[test]
fn adds_loss_for_damaged_uncommitted_version_after_third_member_has_lost_its_disk() {
    Cluster::run(create_options_with_lasting_credits(), async |cluster| {
        let (roles, previous_value) = leave_damaged_version(&cluster).await;

        cluster.wipe_disk(&roles.leaving);
        cluster.start_process(&roles.leaving);

        cluster.wait_until_healed().await;
        let result = cluster.read(READER, VOLUME, 0..1).await;
        assert!(format!("{result:?}").contains("BlockLost"), "result={result:?}");
        assert_eq!((count_losses(&cluster), read_block(&cluster, READER, 2).await), (2, 0));
        let admin = cluster.connect_admin();
        admin.accept_losses(&admin.fetch_volume(VOLUME).await.unwrap(), true).await.unwrap();
        assert_eq!(read_block(&cluster, READER, 0).await, previous_value);
    });
}

#[test]
fn keeps_damaged_uncommitted_version_while_no_leader_adds_its_loss() {
    Cluster::run(create_options_with_lasting_credits(), async |cluster| {
        let (roles, _) = leave_damaged_version(&cluster).await;
        let rule_id =
            cluster.network().add_rule(RuleAction::Drop, Message::is_request::<AddBlockLoss>);

        cluster.wipe_disk(&roles.leaving);
        cluster.start_process(&roles.leaving);
        sleep(OBSERVATION_PERIOD).await;

        assert!(list_states(&cluster, &roles.first).iter().all(|state| !state.is_committed));
        cluster.network().remove_rule(rule_id);
        cluster.wait_until_healed().await;
        assert_eq!(count_losses(&cluster), 2);
    });
}

/// No node replaces the removed one, so the group keeps its epoch.
#[test]
fn fails_read_of_cached_snapshot_block_whose_version_was_given_up() {
    let options =
        ClusterOptions { node_slot_counts: vec![200; 3], ..create_options_with_lasting_credits() };
    Cluster::run(options, async |cluster| {
        cluster.create_volume(VOLUME, false).await.unwrap();
        let [holder_name, lost_name, missing_name] = cluster.list_member_names(GROUP_ID);
        let client = cluster.connect_client(
            "rack-0",
            ClientConfig {
                name: "client".into(),
                ..create_options_with_lasting_credits().client_config
            },
        );
        let volume = client.open_volume(VOLUME).await.unwrap();
        volume.write(0, Bytes::from(vec![2; 2 * BLOCK_BYTES])).await.unwrap();
        cluster.wait_until_healed().await;
        sleep(Duration::from_secs(3)).await;
        cluster.kill_process(&missing_name);
        let network = cluster.network();
        network.add_rule(RuleAction::Drop, Message::is_request::<Commit>);
        network.add_partition(&[&holder_name], &[&lost_name]);
        let data = Bytes::from(vec![1; 2 * BLOCK_BYTES]);
        volume.write(0, data.clone()).await.unwrap();
        damage_last_blocks(&cluster, &holder_name);
        let command = VolumeCommand::CreateSnapshot { snapshot_name: "image".into() };
        cluster.administer_volume(VOLUME, command).await.unwrap();
        let snapshot = client.open_volume("disk@image").await.unwrap();
        for _ in 0..20 {
            assert_eq!(snapshot.read_bytes(0, BLOCK_BYTES).await.unwrap(), data[..BLOCK_BYTES]);
        }

        cluster.kill_process(&lost_name);
        network.remove_faults();
        cluster.start_process(&missing_name);
        cluster.remove_node(&lost_name).await.unwrap();
        wait_until_true(|| count_losses(&cluster) == 2).await;
        sleep(OBSERVATION_PERIOD).await;

        let result = snapshot.read_bytes(0, BLOCK_BYTES).await.map(drop);
        assert!(format!("{result:?}").contains("BlockLost"), "result={result:?}");
    });
}

fn count_losses(cluster: &Cluster) -> usize {
    cluster.borrow_state().iter_volumes().map(|volume| volume.losses.len()).sum()
}
