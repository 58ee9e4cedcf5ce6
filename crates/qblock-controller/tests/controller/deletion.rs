//! The two revisions of a deletion (R22).

use std::time::Duration;

use qblock_controller::{RebuildOptions, rebuild_controllers};
use qblock_protocol::message::control::{ControlError, VolumeCommand};
use tokio::time::sleep;

use crate::harness::{TestCluster, TestNode, build_creation, run_test, wait_until};

const DELETION: VolumeCommand = VolumeCommand::Delete { is_forced: false };

fn build_snapshot_deletion() -> VolumeCommand {
    VolumeCommand::DeleteSnapshot { snapshot_name: "base".into() }
}

fn build_clone() -> VolumeCommand {
    let (snapshot_name, clone_name) = ("base".into(), "clone".into());
    VolumeCommand::Clone { snapshot_name, clone_name, is_multi_attach: false }
}

/// Starts three nodes that know the volume `disk` with its snapshot `base`.
async fn start_with_snapshot() -> TestCluster {
    let cluster = TestCluster::start(3, 4).await;
    cluster.create_volume("disk").await;
    cluster.create_snapshot("disk", "base").await;
    cluster.wait_for_distribution().await;
    cluster
}

#[tokio::test(start_paused = true)]
async fn keeps_entry_and_name_until_second_member_has_stored_intent() {
    for (deletion, reuse) in [
        (DELETION, None),
        (
            build_snapshot_deletion(),
            Some(VolumeCommand::CreateSnapshot { snapshot_name: "base".into() }),
        ),
    ] {
        run_test(async {
            let mut cluster = start_with_snapshot().await;
            for node in &mut cluster.nodes[1..] {
                node.stop_tasks().await;
            }

            cluster.change_volume("disk", deletion.clone()).await.unwrap();

            sleep(Duration::from_secs(60)).await;
            cluster.log.rotate_leader();
            let volume = cluster.fetch_volume("disk").await;
            assert_eq!((volume.snapshots.len(), volume.deletion_intents.len()), (1, 1));
            let results = [
                cluster.change_volume("disk", deletion).await,
                cluster.change_volume("disk", build_clone()).await,
                match reuse {
                    Some(command) => cluster.change_volume("disk", command).await,
                    None => cluster.run_command(build_creation("disk", false)).await.map(drop),
                },
            ];
            for result in results {
                assert!(
                    matches!(result, Err(ControlError::BeingDeleted { .. })),
                    "result={result:?}"
                );
            }
            cluster.nodes[1].start_tasks();
            wait_until("the deletion is complete", async || {
                cluster.fetch_state().await.iter_volumes().all(|volume| volume.snapshots.is_empty())
            })
            .await;
        })
        .await;
    }
}

#[tokio::test(start_paused = true)]
async fn completes_only_intents_up_to_stored_revision() {
    run_test(async {
        let mut cluster = start_with_snapshot().await;
        cluster.create_volume("later").await;
        for node in &mut cluster.nodes {
            node.stop_tasks().await;
        }
        cluster.change_volume("disk", DELETION).await.unwrap();
        let stored_revision = cluster.log.borrow_state().revision();
        cluster.change_volume("later", DELETION).await.unwrap();

        for node in &cluster.nodes[..2] {
            let mut heartbeat = node.create_heartbeat(Default::default());
            heartbeat.stored_revision = stored_revision;
            node.peer.call_leader(&heartbeat).await.unwrap();
        }

        sleep(Duration::from_secs(10)).await;
        let state = cluster.fetch_state().await;
        assert_eq!(Vec::from_iter(state.iter_volumes().map(|volume| &volume.name)), ["later"]);
    })
    .await;
}

#[tokio::test(start_paused = true)]
async fn keeps_parent_whose_intent_rebuild_finds_without_flatten_of_its_clone() {
    for deletion in [DELETION, build_snapshot_deletion()] {
        run_test(async {
            let mut cluster = start_with_snapshot().await;
            cluster.change_volume("disk", build_clone()).await.unwrap();
            cluster.wait_for_distribution().await;
            for node in &mut cluster.nodes {
                node.stop_tasks().await;
            }
            let volume_id = cluster.fetch_volume("clone").await.volume_id;
            for command in [VolumeCommand::BeginFlatten, VolumeCommand::FinishFlatten { volume_id }]
            {
                cluster.change_volume("clone", command).await.unwrap();
            }
            cluster.change_volume("disk", deletion).await.unwrap();
            let parent_id = cluster.fetch_volume("disk").await.volume_id;
            let intent = cluster.log.borrow_state().select_entries([], [parent_id]);
            cluster.nodes.iter().for_each(|node| _ = node.peer.cluster.merge_state(intent.clone()));
            cluster.replace_with_empty_controllers().await;
            cluster.nodes.iter_mut().for_each(TestNode::start_tasks);

            let (view, network) = (&cluster.0.cluster, &cluster.0.network);
            rebuild_controllers(view, network, RebuildOptions::default()).await.unwrap();

            let parent = cluster.fetch_volume("disk").await;
            assert!(parent.find_snapshot("base").is_some() && !parent.is_deleting());
            assert!(cluster.fetch_volume("clone").await.parent.is_some());
        })
        .await;
    }
}
