//! Names that a client resolves from an outdated catalog.

use std::time::Duration;

use qblock_client::ErrorKind;
use qblock_client::admin::AdminError;
use qblock_protocol::message::control::{AdminCommand, ControlError, VolumeCommand};
use qblock_sim::{Cluster, ClusterOptions, RuleAction};
use tokio::time::sleep;

use crate::attachment::partition_first_client_from_controllers;
use crate::support::{
    BLOCK, VOLUME_BYTES, assert_content, assert_zeros, create_config, create_options,
    create_snapshot, create_volume, get_error_kind, open_as, run_on_three_nodes, run_scenario,
    write_data,
};

fn create_rename(new_name: &str) -> VolumeCommand {
    VolumeCommand::Rename { new_name: new_name.into() }
}

/// Separates the client `first` and `node_names` from all other processes.
fn isolate_first_client(cluster: &Cluster, node_names: &'static [&str]) {
    let is_inside = move |name: &str| name == "first" || node_names.contains(&name);
    cluster.network().add_rule(RuleAction::Drop, move |message| {
        is_inside(&message.sender) != is_inside(&message.receiver)
    });
}

#[test]
fn neither_reads_nor_writes_volume_whose_cached_name_was_given_to_another() {
    for node_names in [&[][..], &["node-0"]] {
        run_on_three_nodes(async |cluster, client, volume| {
            let data = write_data(&volume, 0, BLOCK, 1).await;
            create_snapshot(cluster, "disk", "base").await;
            volume.close().await;
            create_volume(cluster, "restored", false).await;
            isolate_first_client(cluster, node_names);
            cluster.administer_volume("disk", create_rename("archive")).await.unwrap();
            cluster.administer_volume("restored", create_rename("disk")).await.unwrap();
            for export in ["disk", "disk@base"] {
                assert_eq!(get_error_kind(client.open_volume(export).await), Some(ErrorKind::Io));
            }

            cluster.network().remove_faults();
            partition_first_client_from_controllers(cluster);

            assert_zeros(&client.open_volume("disk").await.unwrap(), 0, BLOCK).await;
            assert_eq!(get_error_kind(client.open_volume("disk@base").await), Some(ErrorKind::Io));
            assert_content(&open_as(cluster, "second", "archive").await, 0, &data).await;
        });
    }
}

#[test]
fn reads_no_other_volume_after_learning_only_second_of_two_renames() {
    run_on_three_nodes(async |cluster, client, volume| {
        let (data, volume_id) = (write_data(&volume, 0, BLOCK, 1).await, volume.volume_id());
        volume.close().await;
        create_volume(cluster, "target", false).await;
        client.fetch_leader_state().await;
        isolate_first_client(cluster, &[]);
        cluster.administer_volume("target", create_rename("archive")).await.unwrap();
        cluster.administer_volume("disk", create_rename("target")).await.unwrap();
        client.cluster().merge_state(cluster.borrow_state().select_entries([], [volume_id]));
        assert_eq!(get_error_kind(client.open_volume("target").await), Some(ErrorKind::Io));

        cluster.network().remove_faults();
        partition_first_client_from_controllers(cluster);

        assert_content(&client.open_volume("target").await.unwrap(), 0, &data).await;
    });
}

#[test]
fn reuses_no_name_while_client_is_cut_off_with_majority() {
    let (name, size_bytes) = ("disk".to_owned(), VOLUME_BYTES);
    let create_volume = AdminCommand::CreateVolume {
        name: name.clone(),
        size_bytes,
        is_multi_attach: false,
        is_incomplete: false,
    };
    let command = VolumeCommand::CreateSnapshot { snapshot_name: "base".into() };
    for (release, reuse) in [
        (VolumeCommand::Delete { is_forced: false }, create_volume.clone()),
        (create_rename("archive"), create_volume),
        (
            VolumeCommand::DeleteSnapshot { snapshot_name: "base".into() },
            AdminCommand::Volume { name, command },
        ),
    ] {
        run_on_three_nodes(async |cluster, _, volume| {
            create_snapshot(cluster, "disk", "base").await;
            volume.close().await;
            isolate_first_client(cluster, &["node-0", "node-1"]);
            let is_rename = matches!(release, VolumeCommand::Rename { .. });
            match cluster.administer_volume("disk", release).await {
                Err(AdminError::ChangeNotStored { .. }) if is_rename => {}
                Err(AdminError::DeletionPending) if !is_rename => {}
                result => panic!("result={result:?}"),
            }

            let result = cluster.administer(reuse.clone()).await;

            let is_refused = match result {
                Err(AdminError::FenceFailed { is_committed: false, .. }) => is_rename,
                Err(AdminError::Refused(ControlError::BeingDeleted { .. })) => !is_rename,
                _ => false,
            };
            assert!(is_refused, "result={result:?}");
            cluster.network().remove_faults();
            sleep(Duration::from_secs(10)).await;
            // The history's checker identifies a snapshot by its name.
            if matches!(reuse, AdminCommand::CreateVolume { .. }) {
                cluster.administer(reuse).await.unwrap();
            }
        });
    }
}

#[test]
fn reuses_no_deleted_name_while_client_is_cut_off_with_majority_of_another_group() {
    let command = VolumeCommand::CreateSnapshot { snapshot_name: "base".into() };
    for release in [
        VolumeCommand::Delete { is_forced: false },
        VolumeCommand::DeleteSnapshot { snapshot_name: "base".into() },
    ] {
        run_scenario(
            create_options(&[400; 4]),
            create_config("first"),
            async |cluster, _, volume| {
                create_snapshot(cluster, "disk", "base").await;
                volume.close().await;
                isolate_first_client(cluster, &["node-0", "node-1"]);
                cluster.administer_volume("disk", release.clone()).await.unwrap();

                let result = match release {
                    VolumeCommand::Delete { .. } => cluster.create_volume("disk", false).await,
                    _ => cluster.administer_volume("disk", command.clone()).await,
                };

                let is_refused =
                    matches!(result, Err(AdminError::FenceFailed { is_committed: false, .. }));
                assert!(is_refused, "result={result:?}");
            },
        );
    }
}

#[test]
fn reuses_name_without_majority_once_every_member_has_stored_its_release() {
    run_on_three_nodes(async |cluster, _, volume| {
        volume.close().await;
        cluster
            .administer_volume("disk", VolumeCommand::Delete { is_forced: false })
            .await
            .unwrap();
        sleep(Duration::from_secs(10)).await;
        isolate_first_client(cluster, &["node-0", "node-1"]);

        let result = cluster.create_volume("disk", false).await;

        assert!(matches!(result, Err(AdminError::ChangeNotStored { .. })), "result={result:?}");
    });
}

/// Writes a volume of which `node-0` learns nothing, kills the controllers and pauses the other nodes.
/// Returns the written value.
async fn hide_volume_from_first_node(cluster: &Cluster) -> u64 {
    cluster.network().add_rule(RuleAction::Drop, |message| {
        message.is_to("node-0") && !message.is_from("gateway-2")
    });
    cluster.create_volume("disk", false).await.unwrap();
    let value = cluster.write("gateway-0", "disk", 0..1).await.unwrap();
    cluster.list_controller_names().iter().for_each(|name| cluster.kill_process(name));
    ["node-1", "node-2"].iter().for_each(|name| cluster.pause_process(name));
    value
}

fn create_three_node_options() -> ClusterOptions {
    ClusterOptions { node_slot_counts: vec![200; 3], ..ClusterOptions::default() }
}

#[test]
fn opens_volume_that_only_slow_nodes_know() {
    Cluster::run(create_three_node_options(), async |cluster| {
        let value = hide_volume_from_first_node(&cluster).await;

        let read = cluster.read(&cluster.add_gateway(), "disk", 0..1);
        sleep(Duration::from_secs(4)).await;
        ["node-1", "node-2"].iter().for_each(|name| cluster.resume_process(name));

        assert_eq!(read.await.unwrap(), [value]);
    });
}

#[test]
fn reports_no_volume_as_missing_without_leader() {
    Cluster::run(create_three_node_options(), async |cluster| {
        hide_volume_from_first_node(&cluster).await;

        let error = cluster.read(&cluster.add_gateway(), "disk", 0..1).await.unwrap_err();

        assert_eq!(error.get_kind(), Some(ErrorKind::Io), "{error}");
    });
}
