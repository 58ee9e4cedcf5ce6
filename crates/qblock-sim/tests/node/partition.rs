//! Promise 3 while one member is down and the other two cannot reach each other.

use std::time::Duration;

use qblock_protocol::message::change::VoteOnChanges;
use qblock_protocol::message::control::{NodeCommand, VolumeCommand};
use qblock_sim::{Cluster, ClusterOptions, RuleAction};
use tokio::time::sleep;

use crate::{READER, VOLUME, WRITER, create_options};

/// Returns the value of the first page, which all three members hold.
async fn create_written_volume(cluster: &Cluster) -> u64 {
    cluster.create_volume(VOLUME, false).await.unwrap();
    let value = cluster.write(WRITER, VOLUME, 0..1).await.unwrap();
    sleep(Duration::from_secs(5)).await;
    value
}

async fn create_snapshot(cluster: &Cluster) {
    let command = VolumeCommand::CreateSnapshot { snapshot_name: "base".into() };
    cluster.administer_volume(VOLUME, command).await.unwrap();
}

fn kill_controllers(cluster: &Cluster) {
    cluster.list_controller_names().iter().for_each(|name| cluster.kill_process(name));
}

fn separate_nodes(cluster: &Cluster) {
    cluster.network().add_rule(RuleAction::Drop, |message| {
        message.sender.starts_with("node") && message.receiver.starts_with("node")
    });
}

#[test]
fn reads_block_below_snapshot_of_unclean_volume() {
    Cluster::run(create_options(100, 2), async |cluster| {
        let value = create_written_volume(&cluster).await;
        create_snapshot(&cluster).await;
        cluster.write(WRITER, VOLUME, 16..17).await.unwrap();
        cluster.kill_process("node-2");
        cluster.kill_process(WRITER);
        separate_nodes(&cluster);
        sleep(Duration::from_secs(10)).await;

        let result = cluster.read(READER, VOLUME, 0..1).await;

        assert_eq!(result.unwrap(), [value]);
        assert!(cluster.borrow_state().find_volume(VOLUME).unwrap().unclean_epoch.is_some());
    });
}

#[test]
fn reads_block_after_restart_of_both_members() {
    Cluster::run(create_options(100, 2), async |cluster| {
        let value = create_written_volume(&cluster).await;
        cluster.kill_process("node-2");
        separate_nodes(&cluster);
        for name in ["node-0", "node-1"] {
            cluster.cut_power(name);
            cluster.start_process(name);
        }
        sleep(Duration::from_secs(30)).await;

        let result = cluster.read(WRITER, VOLUME, 0..1).await;

        assert_eq!(result.unwrap(), [value]);
    });
}

#[test]
fn reads_block_whose_change_only_the_two_members_can_abort() {
    let options = ClusterOptions { node_slot_counts: vec![100; 4], ..create_options(100, 1) };
    Cluster::run(options, async |cluster| {
        let value = create_written_volume(&cluster).await;
        let names = cluster.list_member_names(Default::default());
        let vote =
            cluster.network().wait_for_message(|message| message.is_request::<VoteOnChanges>());
        cluster
            .network()
            .add_rule(RuleAction::Drop, |message| message.is_request::<VoteOnChanges>());
        cluster.administer_node(&names[0], NodeCommand::Drain).await.unwrap();
        let joining_name = vote.await.sender;
        separate_nodes(&cluster);
        kill_controllers(&cluster);
        cluster.kill_process(&joining_name);
        cluster.kill_process(&names[1]);

        let result = cluster.read(WRITER, VOLUME, 0..1).await;

        assert_eq!(result.unwrap(), [value]);
    });
}

#[test]
fn reads_block_after_snapshot_deletion_that_only_one_member_has_received() {
    Cluster::run(create_options(100, 2), async |cluster| {
        let value = create_written_volume(&cluster).await;
        create_snapshot(&cluster).await;
        sleep(Duration::from_secs(5)).await;
        cluster.network().add_rule(RuleAction::Drop, |message| {
            message.is_to("node-1") && !message.sender.starts_with("gateway-")
        });
        let command = VolumeCommand::DeleteSnapshot { snapshot_name: "base".into() };
        cluster.administer_volume(VOLUME, command).await.unwrap();
        cluster.administer_volume(VOLUME, VolumeCommand::ForceDetach).await.unwrap();
        kill_controllers(&cluster);
        cluster.kill_process("node-2");

        let result = cluster.read(READER, VOLUME, 0..1).await;

        assert_eq!(result.unwrap(), [value]);
    });
}
