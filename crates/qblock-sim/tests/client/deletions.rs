//! Deletions, reverts and removals that a rebuild of the controllers can miss (R22).

use std::rc::Rc;
use std::time::Duration;

use qblock_client::ErrorKind;
use qblock_client::admin::AdminError;
use qblock_protocol::message::control::{AdminCommand, VolumeCommand};
use qblock_protocol::message::session::PushState;
use qblock_sim::{Cluster, ClusterOptions, RuleAction};
use tokio::time::sleep;

use crate::support::{
    BLOCK, assert_content, create_config, create_options, create_snapshot, create_volume,
    get_error_kind, measure_duration, open_as, run_on_three_nodes, run_scenario, write_data,
};

fn create_raft_options() -> ClusterOptions {
    ClusterOptions { uses_raft: true, ..create_options(&[400; 3]) }
}

/// Separates `names` from every other process.
fn isolate_processes(cluster: &Cluster, names: &'static [&str]) {
    cluster.network().add_rule(RuleAction::Drop, move |message| {
        names.contains(&&*message.sender) || names.contains(&&*message.receiver)
    });
}

fn count_copies(cluster: &Cluster, node_name: &str) -> u32 {
    cluster.get_node(node_name).unwrap().store().get_usage().required_slots
}

fn list_destructive_commands() -> [VolumeCommand; 3] {
    [
        VolumeCommand::Delete { is_forced: false },
        VolumeCommand::DeleteSnapshot { snapshot_name: "base".into() },
        VolumeCommand::Revert { snapshot_name: "base".into(), is_forced: false },
    ]
}

/// Runs `command`, whose result reaches only `node-0`. A revert first needs its fence on every group.
async fn run_on_first_node(cluster: &Rc<Cluster>, command: VolumeCommand) {
    let (observed, mut is_isolated) = (Rc::downgrade(cluster), false);
    cluster.controller_log().add_state_observer(move |state| {
        let has_run = state.find_volume("disk").is_none_or(|volume| {
            !volume.deletion_intents.is_empty() || !volume.branches.is_empty()
        });
        if has_run
            && !is_isolated
            && let Some(cluster) = observed.upgrade()
        {
            is_isolated = true;
            isolate_processes(&cluster, &["node-1", "node-2"]);
        }
    });
    let result = cluster.administer_volume("disk", command).await;
    assert!(
        matches!(result, Err(AdminError::DeletionPending | AdminError::FenceFailed { .. })),
        "result={result:?}"
    );
    sleep(Duration::from_secs(60)).await;
}

/// Runs `scenario` with a closed volume whose head and snapshot `base` have one block each.
fn run_with_snapshot(scenario: impl AsyncFnOnce(&Rc<Cluster>, [&[u8]; 2])) {
    run_scenario(create_raft_options(), create_config("first"), async |cluster, _, volume| {
        let sealed = write_data(&volume, 0, BLOCK, 1).await;
        create_snapshot(cluster, "disk", "base").await;
        let current = write_data(&volume, 0, BLOCK, 2).await;
        volume.close().await;
        sleep(Duration::from_secs(10)).await;
        isolate_processes(cluster, &["first"]);
        scenario(cluster, [&sealed, &current]).await;
    });
}

#[test]
fn frees_no_block_that_rebuild_lists_again() {
    for command in list_destructive_commands() {
        run_with_snapshot(async |cluster, [sealed, current]| {
            run_on_first_node(cluster, command.clone()).await;
            assert_eq!(count_copies(cluster, "node-0"), 2, "command={command:?}");
            cluster.kill_process("node-0");
            cluster.list_controller_names().iter().for_each(|name| cluster.kill_process(name));
            cluster.network().remove_faults();
            isolate_processes(cluster, &["first"]);

            cluster.rebuild_controllers().await.unwrap();

            cluster.start_process("node-0");
            sleep(Duration::from_secs(30)).await;
            assert_eq!(count_copies(cluster, "node-0"), 2, "command={command:?}");
            assert_content(&open_as(cluster, "second", "disk@base").await, 0, sealed).await;
            assert_content(&open_as(cluster, "third", "disk").await, 0, current).await;
        });
    }
}

#[test]
fn completes_intent_that_rebuild_finds_on_one_node() {
    for (command, expected_count) in list_destructive_commands().into_iter().zip([0, 1, 1]) {
        run_with_snapshot(async |cluster, _| {
            run_on_first_node(cluster, command.clone()).await;
            cluster.list_controller_names().iter().for_each(|name| cluster.kill_process(name));
            cluster.network().remove_faults();

            cluster.rebuild_controllers().await.unwrap();

            let state = cluster.borrow_state().clone();
            assert!(state.iter_volumes().all(|volume| volume.deletion_intents.is_empty()));
            sleep(Duration::from_secs(30)).await;
            for name in cluster.list_node_names() {
                assert_eq!(count_copies(cluster, &name), expected_count, "command={command:?}");
            }
        });
    }
}

#[test]
fn refuses_opens_until_second_member_completes_deletion() {
    let [volume_deletion, snapshot_deletion, _] = list_destructive_commands();
    for (command, export, expected_count) in
        [(volume_deletion, "disk", 0), (snapshot_deletion, "disk@base", 1)]
    {
        run_with_snapshot(async |cluster, _| {
            run_on_first_node(cluster, command).await;
            let client = cluster.connect_client("rack-0", create_config("second"));
            assert_eq!(get_error_kind(client.open_volume(export).await), Some(ErrorKind::NotFound));
            assert!(!client.list_exports().await.contains(&export.into()));

            cluster.network().remove_faults();
            cluster.kill_process("node-2");

            sleep(Duration::from_secs(30)).await;
            assert_eq!(count_copies(cluster, "node-0"), expected_count, "export={export}");
        });
    }
}

#[test]
fn completes_deletion_without_waiting_for_heartbeats() {
    run_on_three_nodes(async |cluster, _, volume| {
        volume.close().await;
        cluster.kill_process("node-0");
        for index in 0..8 {
            let snapshot_name = format!("snapshot-{index}");
            create_snapshot(cluster, "disk", &snapshot_name).await;
            let command = VolumeCommand::DeleteSnapshot { snapshot_name };

            let duration = measure_duration(async {
                cluster.administer_volume("disk", command).await.unwrap()
            })
            .await;

            assert!(duration < Duration::from_millis(250), "duration={duration:?}");
            assert!(cluster.borrow_state().find_volume("disk").unwrap().snapshots.is_empty());
        }
    });
}

#[test]
fn completes_deletion_through_heartbeats_if_leader_cannot_call_nodes() {
    run_on_three_nodes(async |cluster, _, volume| {
        volume.close().await;
        cluster.network().add_rule(RuleAction::Drop, |message| message.is_request::<PushState>());

        cluster
            .administer_volume("disk", VolumeCommand::Delete { is_forced: false })
            .await
            .unwrap();

        assert!(cluster.borrow_state().find_volume("disk").is_none());
    });
}

#[test]
fn reports_removal_only_once_every_rebuild_would_find_it() {
    Cluster::run(create_raft_options(), async |cluster| {
        let remove_nodes = async |names: &[&str]| {
            let names = names.iter().map(|&name| name.into()).collect();
            cluster.administer(AdminCommand::RemoveNodes { names }).await
        };
        ["node-0", "node-1"].iter().for_each(|name| cluster.kill_process(name));

        let result = remove_nodes(&["node-0"]).await;
        assert!(matches!(result, Err(AdminError::ChangeNotStored { .. })), "result={result:?}");

        remove_nodes(&["node-0", "node-1"]).await.unwrap();
        cluster.rebuild_controllers().await.unwrap();
        let state = cluster.borrow_state();
        assert_eq!(state.revocations().iter().count(), 2);
    });
}

#[test]
fn deletes_no_volume_that_only_restored_and_silent_members_have_stored() {
    Cluster::run(create_raft_options(), async |cluster| {
        create_volume(&cluster, "earlier", false).await;
        sleep(Duration::from_secs(10)).await;
        cluster.kill_process("node-2");
        let image = cluster.take_machine_image("node-0");
        create_volume(&cluster, "disk", false).await;
        let volume = open_as(&cluster, "first", "disk").await;
        let data = write_data(&volume, 0, BLOCK, 1).await;
        volume.close().await;
        isolate_processes(&cluster, &["first"]);
        cluster.list_controller_names().iter().for_each(|name| cluster.wipe_controller(name));
        cluster.kill_process("node-1");
        cluster.restore_machine("node-0", &image);
        ["node-0", "node-2"].iter().for_each(|name| cluster.start_process(name));

        let error = cluster.rebuild_controllers().await.unwrap_err();

        assert!(error.to_string().contains("node confirm node-0 --yes"), "error={error}");
        cluster.start_process("node-1");
        sleep(Duration::from_secs(10)).await;
        cluster.rebuild_controllers().await.unwrap();
        assert_content(&open_as(&cluster, "second", "disk").await, 0, &data).await;
    });
}
