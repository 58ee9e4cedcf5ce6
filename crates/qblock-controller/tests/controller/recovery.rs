//! Loss of all controllers, backups and rebuilds.

use std::sync::Arc;
use std::time::Duration;

use qblock_controller::{
    Backup, DecodeError, RebuildOptions, RebuildReport, RecoveryError, rebuild_controllers,
};
use qblock_protocol::message::control::{
    AdminCommand, BeginRebuild, ControlError, Heartbeat, NodeCommand, PoolCommand, RestoreState,
    Setting, VolumeCommand,
};
use qblock_protocol::message::session::LogPosition;
use qblock_protocol::{
    ChangeOutcome, ClusterId, ClusterState, GroupEntry, GroupId, Member, NodeId, NodeMode,
    ReplicaSetChange, Revision, Role, StateUpdate, VolumeEntry, VolumeId,
};
use tokio::time::sleep;

use crate::harness::{TestCluster, TestNode, build_creation, describe_node, run_test, wait_until};

const CLUSTER_ID: ClusterId = ClusterId::new(1);

async fn run_rebuild(
    cluster: &TestCluster,
    options: RebuildOptions,
) -> Result<RebuildReport, RecoveryError> {
    rebuild_controllers(&cluster.0.cluster, &cluster.0.network, options).await
}

fn abandon_nodes(names: &[&str]) -> RebuildOptions {
    RebuildOptions {
        backup: None,
        abandoned_names: names.iter().map(|&name| name.into()).collect(),
    }
}

/// Returns the entry with which the controllers would start a change of group 0.
fn create_change_entry(cluster: &TestCluster) -> GroupEntry {
    let group = cluster.get_group(GroupId::ZERO);
    let leaving = group.members[0];
    let change =
        ReplicaSetChange { leaving, joining: Member { node_id: NodeId::new(9), ..leaving } };
    GroupEntry {
        revision: group.revision.next(),
        epoch: group.epoch.next(),
        change: Some(change),
        ..group
    }
}

fn get_group(node: &TestNode) -> GroupEntry {
    *node.peer.cluster.state().get_group(GroupId::ZERO).unwrap()
}

fn merge_group(node: &TestNode, group: GroupEntry) -> bool {
    node.peer
        .cluster
        .merge_state(StateUpdate { groups: vec![(GroupId::ZERO, group)], ..StateUpdate::default() })
}

/// Waits until the rebuild has given `node` the change in `lost_entry`, and then decides it.
async fn activate_change(node: &TestNode, lost_entry: GroupEntry) -> GroupEntry {
    wait_until("the member knows the change", async || get_group(node).change.is_some()).await;
    let later_lost_entry = GroupEntry { epoch: lost_entry.epoch.next().next(), ..lost_entry };
    assert!(!merge_group(node, later_lost_entry));
    let activated = get_group(node).apply_outcome(ChangeOutcome::Activate).unwrap();
    assert!(merge_group(node, activated));
    activated
}

#[tokio::test(start_paused = true)]
async fn refuses_all_commands_when_empty_controllers_meet_nodes_with_state() {
    run_test(async {
        let mut cluster = TestCluster::start(3, 4).await;
        let state = cluster.fetch_state().await;

        cluster.replace_with_empty_controllers().await;

        let TestNode { peer, member, .. } = &cluster.nodes[0];
        let result = peer.register_node(2, Some(*member), describe_node(0)).await;
        assert!(matches!(result, Err(ControlError::StateLost { .. })), "result={result:?}");
        let result = cluster.run_command(build_creation("disk", false)).await;
        assert!(matches!(result, Err(ControlError::StateLost { .. })), "result={result:?}");
        sleep(Duration::from_secs(60)).await;
        assert_eq!(cluster.log.borrow_state().group_count(), 0);
        assert_eq!(*cluster.nodes[0].peer.cluster.state(), state);
    })
    .await;
}

#[tokio::test(start_paused = true)]
async fn reuses_no_volume_id_that_only_two_late_nodes_know_after_rollback() {
    run_test(async {
        let mut cluster = TestCluster::start(6, 4).await;
        let revision = cluster.fetch_state().await.revision().next();
        let volume = VolumeEntry { revision, volume_id: VolumeId::new(1), ..Default::default() };
        let pushed = StateUpdate { volumes: vec![volume.into()], ..StateUpdate::default() };
        for node in &mut cluster.nodes[..2] {
            node.stop_tasks().await;
            node.peer.cluster.merge_state(pushed.clone());
        }
        cluster.log.rotate_leader();
        let start_nodes = async {
            sleep(Duration::from_secs(2)).await;
            cluster.nodes[..2].iter_mut().for_each(TestNode::start_tasks);
        };

        let (result, ()) =
            tokio::join!(cluster.admin.run_command(build_creation("disk", false)), start_nodes);

        assert!(matches!(result, Err(ControlError::StateLost { .. })), "result={result:?}");
    })
    .await;
}

#[tokio::test(start_paused = true)]
async fn issues_no_revision_after_restart_while_two_members_of_group_are_silent() {
    run_test(async {
        let mut cluster = TestCluster::start(3, 4).await;
        let revision = cluster.fetch_state().await.revision();
        let volume = VolumeEntry {
            revision: revision.next(),
            volume_id: VolumeId::new(1),
            ..Default::default()
        };
        let pushed = StateUpdate { volumes: vec![volume.into()], ..StateUpdate::default() };
        for node in &mut cluster.nodes[..2] {
            node.stop_tasks().await;
            node.peer.cluster.merge_state(pushed.clone());
        }
        cluster.restart_controllers().await;
        sleep(Duration::from_secs(600)).await;
        cluster.log.rotate_leader();

        let error = cluster.run_command(build_creation("disk", false)).await.unwrap_err();

        assert!(error.to_string().contains(r#"["node-0", "node-1"]"#), "error={error}");
        assert_eq!(cluster.log.borrow_state().revision(), revision);
        cluster.nodes[0].start_tasks();
        wait_until("the controllers report the loss", async || {
            matches!(cluster.fetch_status().await, Err(ControlError::StateLost { .. }))
        })
        .await;
    })
    .await;
}

#[tokio::test(start_paused = true)]
async fn serves_after_restart_with_one_node_down_and_after_leader_change_with_all_down() {
    run_test(async {
        let mut cluster = TestCluster::start(3, 4).await;
        cluster.nodes[0].stop_tasks().await;
        cluster.restart_controllers().await;
        cluster.create_volume("first").await;

        for node in &mut cluster.nodes {
            node.stop_tasks().await;
        }
        cluster.log.rotate_leader();

        cluster.create_volume("second").await;
    })
    .await;
}

#[tokio::test(start_paused = true)]
async fn serves_after_restart_only_once_one_command_removes_all_awaited_nodes() {
    run_test(async {
        let mut cluster = TestCluster::start(3, 4).await;
        for node in &mut cluster.nodes {
            node.stop_tasks().await;
        }
        cluster.restart_controllers().await;
        let remove_nodes = async |names: &[&str]| {
            let names = names.iter().map(|&name| name.into()).collect();
            cluster.run_command(AdminCommand::RemoveNodes { names }).await
        };
        let state = cluster.log.borrow_state().clone();

        for names in [&["node-0"][..], &["node-1", "node-2"]] {
            let result = remove_nodes(names).await;
            assert!(matches!(result, Err(ControlError::NotReady { .. })), "result={result:?}");
        }
        let result = remove_nodes(&["node-0", "node-1", "node-2", "node-9"]).await;
        assert!(matches!(result, Err(ControlError::NodeNotFound { .. })), "result={result:?}");
        assert_eq!(*cluster.log.borrow_state(), state);
        remove_nodes(&["node-0", "node-1", "node-2"]).await.unwrap();

        let state = cluster.fetch_state().await;
        for node in state.iter_nodes() {
            assert_eq!(node.mode, NodeMode::Removed);
            assert!(state.revocations().contains(Role::Node, &node.name));
        }
        remove_nodes(&["node-0"]).await.unwrap();
        cluster.create_volume("disk").await;
    })
    .await;
}

#[tokio::test(start_paused = true)]
async fn refuses_rebuild_of_intact_controllers() {
    run_test(async {
        let cluster = TestCluster::start(3, 4).await;
        let state = cluster.fetch_state().await;

        let result = run_rebuild(&cluster, RebuildOptions::default()).await;

        assert!(matches!(result, Err(RecoveryError::Refused(_))), "result={result:?}");
        assert_eq!(*cluster.nodes[0].peer.cluster.state(), state);
    })
    .await;
}

#[tokio::test(start_paused = true)]
async fn reuses_nothing_that_no_node_has_seen_in_successive_rebuilds() {
    run_test(async {
        let mut cluster = TestCluster::start(3, 4).await;
        let volume_id = cluster.create_volume("disk").await;
        let mut issued_ids = Vec::new();
        for round in 0..3 {
            cluster.wait_for_distribution().await;
            for node in &mut cluster.nodes {
                node.stop_tasks().await;
            }
            cluster.create_snapshot("disk", "unseen").await;
            cluster.create_session("gateway-0", round).attach_volume(volume_id).await.unwrap();
            let member = TestNode::register(&cluster.network, describe_node(3)).await.member;
            issued_ids.push([
                cluster.create_volume("unseen").await.get(),
                member.node_id.get(),
                member.incarnation.get(),
            ]);
            let (lost, lost_group) =
                (cluster.fetch_volume("disk").await, create_change_entry(&cluster));
            cluster.replace_with_empty_controllers().await;
            cluster.nodes.iter_mut().for_each(TestNode::start_tasks);

            run_rebuild(&cluster, RebuildOptions::default()).await.unwrap();

            let volume = cluster.fetch_volume("disk").await;
            assert!(
                volume.revision > lost.revision && volume.unclean_epoch >= Some(lost.attach_epoch)
            );
            assert!(volume.head_layer_id > lost.head_layer_id && volume.holder.is_none());
            assert!(volume.is_in_chain(lost.head_layer_id, volume.head_layer_id));
            assert!(cluster.get_group(GroupId::ZERO).epoch > lost_group.epoch.next());
        }
        assert!(
            issued_ids.is_sorted_by(|old, new| (0..3).all(|index| old[index] < new[index])),
            "{issued_ids:?}"
        );
    })
    .await;
}

#[tokio::test(start_paused = true)]
async fn reuses_no_volume_id_after_more_creations_than_rebuild_skips() {
    run_test(async {
        let mut cluster = TestCluster::start(3, 4).await;
        for node in &mut cluster.nodes {
            node.stop_tasks().await;
        }
        let mut last_id = None;
        for index in 0..70_000 {
            match cluster.run_command(build_creation(&format!("unseen-{index}"), false)).await {
                Ok(volume_id) => last_id = volume_id,
                Err(ControlError::NotReady { .. }) => break,
                Err(error) => panic!("error={error}"),
            }
        }
        cluster.replace_with_empty_controllers().await;
        cluster.nodes.iter_mut().for_each(TestNode::start_tasks);

        run_rebuild(&cluster, RebuildOptions::default()).await.unwrap();

        assert!(cluster.create_volume("first").await > last_id.unwrap());
        // Running nodes lift the limit.
        for index in 0..20_000 {
            cluster.create_volume(&format!("seen-{index}")).await;
        }
    })
    .await;
}

#[tokio::test(start_paused = true)]
async fn refuses_rebuild_without_majority_of_group_until_all_absent_nodes_are_abandoned() {
    run_test(async {
        let mut cluster = TestCluster::start(4, 1).await;
        let members = cluster.get_group(GroupId::ZERO).members;
        let [first, second, survivor] = members.map(|member| cluster.find_node_index(member));
        let spare = (0..4).find(|index| ![first, second, survivor].contains(index)).unwrap();
        for index in [first, second, spare] {
            cluster.nodes[index].stop_tasks().await;
        }
        cluster.replace_with_empty_controllers().await;
        let names = [first, second, spare, survivor, 9].map(|index| format!("node-{index}"));
        let names = names.each_ref().map(String::as_str);

        for count in [0, 1, 2] {
            let error = run_rebuild(&cluster, abandon_nodes(&names[..count])).await.unwrap_err();
            let RecoveryError::NoMajority { node_names, .. } = &error else { panic!("{error}") };
            assert_eq!(node_names.len(), 3, "error={error}");
        }
        let result = run_rebuild(&cluster, abandon_nodes(&names[..4])).await;
        assert!(matches!(result, Err(RecoveryError::NodeIntact { .. })), "result={result:?}");
        let result = run_rebuild(&cluster, abandon_nodes(&names[4..])).await;
        assert!(matches!(result, Err(RecoveryError::UnknownNode { .. })), "result={result:?}");
        let report = run_rebuild(&cluster, abandon_nodes(&names[..3])).await.unwrap();

        assert_eq!((report.unconfirmed_group_count, report.removed_node_names.len()), (1, 3));
        let state = cluster.nodes[survivor].peer.cluster.state();
        for name in &names[..3] {
            assert_eq!(state.find_node(name).unwrap().mode, NodeMode::Removed);
            assert!(state.revocations().contains(Role::Node, name));
        }
    })
    .await;
}

#[tokio::test(start_paused = true)]
async fn waits_for_decision_of_change_and_refuses_lost_epoch_during_rebuild() {
    run_test(async {
        let mut cluster = TestCluster::start(3, 4).await;
        let changing = create_change_entry(&cluster);
        cluster.replace_with_empty_controllers().await;
        merge_group(&cluster.nodes[0], changing);
        let decision = activate_change(&cluster.nodes[1], changing);

        let (report, activated) =
            tokio::join!(run_rebuild(&cluster, RebuildOptions::default()), decision);

        report.unwrap();
        let group = cluster.get_group(GroupId::ZERO);
        assert_eq!((group.members, group.change), (activated.members, None));
    })
    .await;
}

#[tokio::test(start_paused = true)]
async fn restores_newest_entries_from_backup_and_nodes_with_one_node_down() {
    run_test(async {
        let mut cluster = TestCluster::start(3, 4).await;
        cluster.create_volume("deleted-after-backup").await;
        cluster.create_volume("kept").await;
        let bytes = Backup::fetch_latest(&cluster.0.cluster, CLUSTER_ID).await.unwrap().to_bytes();
        cluster.nodes[0].stop_tasks().await;
        cluster
            .change_volume("deleted-after-backup", VolumeCommand::Delete { is_forced: false })
            .await
            .unwrap();
        cluster.create_volume("created-after-backup").await;
        cluster.wait_for_distribution().await;
        cluster.replace_with_empty_controllers().await;

        let backup = Some(Backup::from_bytes(&bytes, CLUSTER_ID).unwrap());
        run_rebuild(&cluster, RebuildOptions { backup, ..Default::default() }).await.unwrap();

        cluster.nodes[0].start_tasks();
        cluster.wait_for_distribution().await;
        let state = cluster.nodes[0].peer.cluster.state();
        let names: Vec<_> = state.iter_volumes().map(|volume| &volume.name).collect();
        assert_eq!(names, ["kept", "created-after-backup"]);
        assert_eq!(*state, *cluster.log.borrow_state());
    })
    .await;
}

/// Returns options with a backup of `state` whose revisions are higher by 1,000, as if other changes had
/// followed it before a rollback of the whole cluster.
fn create_divergent_backup(state: ClusterState) -> RebuildOptions {
    let revision = Revision::new(state.revision().get() + 1000);
    let mut update = StateUpdate { revision, ..state.into() };
    update.volumes.iter_mut().for_each(|volume| Arc::make_mut(volume).revision = revision);
    update.nodes.iter_mut().for_each(|node| node.revision = revision);
    update.pools.iter_mut().for_each(|pools| pools.revision = revision);
    update.settings.iter_mut().for_each(|settings| settings.revision = revision);
    let backup = Backup { cluster_id: CLUSTER_ID, state: update.into() };
    RebuildOptions { backup: Some(backup), ..Default::default() }
}

#[tokio::test(start_paused = true)]
async fn refuses_backup_that_would_undo_command() {
    let change_volume = |command| AdminCommand::Volume { name: "disk".into(), command };
    let change_node = |command| AdminCommand::Node { name: "node-0".into(), command };
    for command in [
        change_volume(VolumeCommand::FORCED_DETACH),
        change_volume(VolumeCommand::Set { max_iops: Some(5), max_bandwidth: None, pool: None }),
        change_node(NodeCommand::Drain),
        change_node(NodeCommand::SetQuota { quota_bytes: 3 << 30 }),
        AdminCommand::Pool {
            name: "pool".into(),
            command: PoolCommand::Create { quota_bytes: 1 << 30 },
        },
        AdminCommand::ChangeSetting(Setting::LowWater(0.5)),
    ] {
        run_test(async {
            let mut cluster = TestCluster::start(4, 4).await;
            let volume_id = cluster.create_volume("disk").await;
            cluster.create_session("gateway-0", 1).attach_volume(volume_id).await.unwrap();
            let options = create_divergent_backup(cluster.fetch_state().await);
            cluster.run_command(command.clone()).await.unwrap();
            cluster.wait_for_distribution().await;
            cluster.replace_with_empty_controllers().await;

            let result = run_rebuild(&cluster, options).await;

            assert!(
                matches!(result, Err(RecoveryError::BackupAheadOfNodes { .. })),
                "command={command:?} result={result:?}"
            );
        })
        .await;
    }
}

#[tokio::test(start_paused = true)]
async fn keeps_writer_that_backup_lacks() {
    run_test(async {
        let mut cluster = TestCluster::start(3, 4).await;
        let volume_id = cluster.create_volume("disk").await;
        let options = create_divergent_backup(cluster.fetch_state().await);
        cluster.create_session("gateway-0", 1).attach_volume(volume_id).await.unwrap();
        cluster.wait_for_distribution().await;
        cluster.replace_with_empty_controllers().await;

        run_rebuild(&cluster, options).await.unwrap();

        let result =
            cluster.change_volume("disk", VolumeCommand::Delete { is_forced: false }).await;
        assert!(matches!(result, Err(ControlError::VolumeOpen { .. })), "result={result:?}");
    })
    .await;
}

#[tokio::test(start_paused = true)]
async fn deletes_volume_that_only_abandoned_nodes_know_and_refuses_them() {
    run_test(async {
        let mut cluster = TestCluster::start(3, 4).await;
        let listed_id = cluster.create_volume("disk").await;
        cluster.wait_for_distribution().await;
        cluster.nodes[2].stop_tasks().await;
        let unknown_id = cluster.create_volume("unknown").await;
        cluster.wait_for_distribution().await;
        for node in &mut cluster.nodes[..2] {
            node.stop_tasks().await;
        }
        cluster.replace_with_empty_controllers().await;
        cluster.nodes[2].start_tasks();

        run_rebuild(&cluster, abandon_nodes(&["node-0", "node-1"])).await.unwrap();

        let state = cluster.fetch_state().await;
        assert!(state.get_volume(listed_id).is_some() && state.is_volume_deleted(unknown_id));
        let node = &cluster.nodes[0];
        let heartbeat = node.create_heartbeat(LogPosition::default());
        let error = node.peer.cluster.call_controller(&heartbeat).await.unwrap_err();
        assert!(error.refusal.is_some(), "error={error}");
    })
    .await;
}

/// A rebuild that finds no volume records no deleted identifiers, like a forced one of format 3.
#[tokio::test(start_paused = true)]
async fn adopts_latest_entry_of_omitted_volume_once_two_members_have_reported() {
    run_test(async {
        let mut cluster = TestCluster::start(3, 4).await;
        for node in &mut cluster.nodes {
            node.stop_tasks().await;
        }
        let volume_id = cluster.create_volume("disk").await;
        let first = VolumeEntry::clone(&*cluster.fetch_volume("disk").await);
        let second =
            VolumeEntry { revision: first.revision.next(), size_bytes: 512, ..first.clone() };
        cluster.replace_with_empty_controllers().await;
        cluster.nodes.iter_mut().for_each(TestNode::start_tasks);
        run_rebuild(&cluster, RebuildOptions::default()).await.unwrap();
        let listed_id = cluster.create_volume("disk").await;
        for node in &mut cluster.nodes {
            node.stop_tasks().await;
        }
        cluster.log.rotate_leader();
        let mut adopted_volumes = Vec::new();

        for (node, volume) in cluster.nodes.iter().zip([&first, &second]) {
            let heartbeat = Heartbeat {
                known_revision: cluster.log.borrow_state().revision(),
                omitted_volumes: vec![volume.clone()],
                ..node.create_heartbeat(LogPosition::default())
            };
            node.peer.call_leader(&heartbeat).await.unwrap();
            sleep(Duration::from_secs(10)).await;
            adopted_volumes.push(cluster.log.borrow_state().get_volume(volume_id).cloned());
        }

        let [None, Some(volume)] = &adopted_volumes[..] else { panic!("{adopted_volumes:?}") };
        assert_eq!((&*volume.name, volume.size_bytes), ("disk.1", 512));
        assert!(volume.unclean_epoch > Some(second.attach_epoch), "volume={volume:?}");
        assert_eq!(cluster.fetch_volume("disk").await.volume_id, listed_id);
    })
    .await;
}

#[test]
fn refuses_backup_that_is_damaged_or_of_another_cluster() {
    let bytes = Backup { cluster_id: CLUSTER_ID, state: Default::default() }.to_bytes();

    let result = Backup::from_bytes(&bytes, ClusterId::new(2));
    assert!(matches!(result, Err(RecoveryError::OtherCluster { .. })), "result={result:?}");
    for index in 0..bytes.len() {
        let mut flipped = bytes.clone();
        flipped[index] ^= 1;
        for result in [&flipped, &bytes[..index]].map(|bytes| Backup::from_bytes(bytes, CLUSTER_ID))
        {
            assert!(
                matches!(result, Err(RecoveryError::InvalidBackup(DecodeError::Damaged))),
                "result={result:?}"
            );
        }
    }
}

#[tokio::test(start_paused = true)]
async fn refuses_rebuilt_state_whose_next_identifier_would_overflow() {
    run_test(async {
        let mut cluster = TestCluster::start(3, 1).await;
        let mut update = StateUpdate::from(cluster.fetch_state().await);
        update.nodes[0].node_id = NodeId::MAX;
        cluster.replace_with_empty_controllers().await;
        let request = BeginRebuild { request_id: 1, highest_revision: update.revision };
        update.revision = cluster.0.call_leader(&request).await.unwrap().next();

        let result = cluster.0.call_leader(&RestoreState { state: update.into() }).await;

        assert!(result.unwrap_err().to_string().contains("upper half of its range"));
    })
    .await;
}
