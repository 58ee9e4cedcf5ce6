//! Promise 3 while members cannot reach each other or the controllers.

use std::cell::Cell;
use std::mem;
use std::rc::Rc;
use std::time::Duration;

use qblock_client::admin::AdminError;
use qblock_protocol::message::block::{Accept, Prepare, Read};
use qblock_protocol::message::change::VoteOnChanges;
use qblock_protocol::message::control::{Heartbeat, NodeCommand, VolumeCommand};
use qblock_protocol::message::session::{PushSignedState, PushState, StoreFence};
use qblock_sim::{Cluster, ClusterOptions, Message, RuleAction};
use tokio::time::sleep;

use crate::{READER, VOLUME, WRITER, create_options, wait_until_equal};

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
            cluster.confirm_node(name).await;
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
        cluster.administer_volume(VOLUME, VolumeCommand::FORCED_DETACH).await.unwrap();
        kill_controllers(&cluster);
        cluster.kill_process("node-2");

        let result = cluster.read(READER, VOLUME, 0..1).await;

        assert_eq!(result.unwrap(), [value]);
    });
}

/// Afterwards the nodes can learn of a command only through a gateway.
fn separate_nodes_from_controllers(cluster: &Cluster) {
    cluster.network().add_rule(RuleAction::Drop, |message| {
        message.receiver.starts_with("node")
            && (message.sender.starts_with("controller") || message.sender.starts_with("admin"))
    });
}

#[test]
fn reads_and_writes_after_snapshot_deletion_that_no_node_has_received() {
    Cluster::run(create_options(100, 2), async |cluster| {
        let value = create_written_volume(&cluster).await;
        create_snapshot(&cluster).await;
        sleep(Duration::from_secs(5)).await;
        separate_nodes_from_controllers(&cluster);
        let command = VolumeCommand::DeleteSnapshot { snapshot_name: "base".into() };
        let result = cluster.administer_volume(VOLUME, command).await;
        assert!(matches!(result, Err(AdminError::DeletionPending)), "result={result:?}");
        cluster.kill_process(WRITER);
        cluster.start_process(WRITER);

        let write_result = cluster.write(WRITER, VOLUME, 16..17).await;
        let read_result = cluster.read(WRITER, VOLUME, 0..1).await;

        assert_eq!(read_result.unwrap(), [value]);
        write_result.unwrap();
    });
}

fn is_block_request(message: &Message) -> bool {
    message.is_request::<Read>()
        || message.is_request::<Prepare>()
        || message.is_request::<Accept>()
}

/// The second revision of the deletion (R22) is the one that permits a drop.
#[test]
fn reads_and_writes_after_snapshot_deletion_of_which_nodes_have_only_the_intent() {
    Cluster::run(create_options(100, 2), async |cluster| {
        let value = create_written_volume(&cluster).await;
        create_snapshot(&cluster).await;
        sleep(Duration::from_secs(5)).await;
        let (observed, mut is_separated) = (Rc::downgrade(&cluster), false);
        cluster.controller_log().add_state_observer(move |state| {
            if state.find_volume(VOLUME).is_some_and(|volume| {
                volume.snapshots.is_empty() && volume.deletion_intents.is_empty()
            }) && !mem::replace(&mut is_separated, true)
                && let Some(cluster) = observed.upgrade()
            {
                separate_nodes_from_controllers(&cluster);
            }
        });
        let command = VolumeCommand::DeleteSnapshot { snapshot_name: "base".into() };
        cluster.administer_volume(VOLUME, command).await.unwrap();
        cluster.kill_process(WRITER);
        cluster.start_process(WRITER);
        // The pushes of the claim (W2) and of the takeover (W8) would carry the entry too.
        let has_sent_block_request = Cell::new(false);
        cluster.network().add_rule(RuleAction::Drop, move |message| {
            has_sent_block_request.update(|has_sent| {
                has_sent || (message.is_from(WRITER) && is_block_request(message))
            });
            message.is_request::<PushSignedState>() && !has_sent_block_request.get()
        });

        let write_result = cluster.write(WRITER, VOLUME, 16..17).await;
        let read_result = cluster.read(WRITER, VOLUME, 0..1).await;

        assert_eq!(read_result.unwrap(), [value]);
        write_result.unwrap();
    });
}

#[test]
fn reads_block_after_revert_that_only_gateway_knows() {
    Cluster::run(create_options(100, 2), async |cluster| {
        let value = create_written_volume(&cluster).await;
        create_snapshot(&cluster).await;
        cluster.write(WRITER, VOLUME, 0..1).await.unwrap();
        cluster.close_volume(WRITER, VOLUME).await.unwrap();
        cluster.network().add_rule(RuleAction::Drop, Message::is_reply::<Heartbeat>);
        // The fence that precedes the revert is delivered.
        cluster.network().add_rule(RuleAction::Drop, |message| {
            let fence = message.decode_request::<StoreFence>().map(|fence| fence.0);
            let push = message
                .decode_request::<PushState>()
                .or(fence)
                .filter(|_| !message.is_from(READER));
            push.is_some_and(|push| push.update.volumes.iter().any(|it| !it.branches.is_empty()))
        });
        let command = VolumeCommand::Revert { snapshot_name: "base".into(), is_forced: false };
        let result = cluster.administer_volume(VOLUME, command).await;
        assert!(matches!(result, Err(AdminError::FenceFailed { is_committed: true, .. })));
        kill_controllers(&cluster);
        cluster.kill_process("node-2");

        let result = cluster.read(READER, VOLUME, 0..1).await;

        assert_eq!(result.unwrap(), [value]);
    });
}

#[test]
fn reads_block_from_members_whose_new_addresses_only_gateway_knows() {
    Cluster::run(create_options(100, 2), async |cluster| {
        let value = create_written_volume(&cluster).await;
        cluster.kill_process("node-2");
        separate_nodes(&cluster);
        cluster.network().add_rule(RuleAction::Drop, Message::is_reply::<Heartbeat>);
        cluster.change_node_address("node-0");
        cluster.change_node_address("node-1");
        sleep(Duration::from_secs(30)).await;

        let result = cluster.read(READER, VOLUME, 0..1).await;

        assert_eq!(result.unwrap(), [value]);
    });
}

/// Drains a member, and lets only it and one other member learn that the change was activated.
/// Returns these two, and then the two members of the new replica set that do not know.
async fn activate_change_without_two_members(cluster: &Cluster) -> ([String; 2], [String; 2]) {
    let [leaving, informed, uninformed] = cluster.list_member_names(Default::default());
    let joining = (cluster.list_node_names().into_iter())
        .find(|name| ![&leaving, &informed, &uninformed].contains(&name))
        .unwrap();
    let vote = cluster.network().wait_for_message(|message| message.is_activation());
    let uninformed_names = [uninformed, joining];
    let (names, has_voting_begun) = (uninformed_names.clone(), Cell::new(false));
    cluster.network().add_rule(RuleAction::Drop, move |message| {
        has_voting_begun.set(has_voting_begun.get() || message.is_activation());
        has_voting_begun.get()
            && !message.sender.starts_with("gateway")
            && names.iter().any(|name| message.is_to(name))
    });
    cluster.administer_node(&leaving, NodeCommand::Drain).await.unwrap();
    vote.await;
    ([leaving, informed], uninformed_names)
}

#[test]
fn reads_block_after_activation_that_only_gateway_knows() {
    let options = ClusterOptions { node_slot_counts: vec![100; 4], ..create_options(100, 1) };
    Cluster::run(options, async |cluster| {
        let value = create_written_volume(&cluster).await;
        let (informed_names, [_, joining_name]) =
            activate_change_without_two_members(&cluster).await;
        let is_activated = || cluster.list_member_names(Default::default()).contains(&joining_name);
        wait_until_equal(is_activated, true).await;
        sleep(Duration::from_secs(1)).await;
        kill_controllers(&cluster);
        informed_names.iter().for_each(|name| cluster.kill_process(name));

        let result = cluster.read(WRITER, VOLUME, 0..1).await;

        assert_eq!(result.unwrap(), [value]);
    });
}
