//! Commands that refuse an open volume, and the temporary snapshots of a session.

use std::time::Duration;

use qblock_client::admin::AdminError;
use qblock_protocol::Role;
use qblock_protocol::message::control::{AdminCommand, ControlError, VolumeCommand};
use qblock_sim::{Cluster, ClusterOptions};
use tokio::time::sleep;

use crate::attachment::kill_controllers;
use crate::fencing::create_revert;
use crate::support::{
    BLOCK, assert_content, create_config, create_snapshot, get_entry, open_as, run_on_three_nodes,
    write_data,
};

const DELETE: VolumeCommand = VolumeCommand::Delete { is_forced: false };

async fn assert_open_on(cluster: &Cluster, expected_name: &str) {
    for command in [DELETE, create_revert(false), VolumeCommand::Rename { new_name: "new".into() }]
    {
        let result = cluster.administer_volume("disk", command.clone()).await;
        let Err(AdminError::Refused(ControlError::VolumeOpen { client_names, .. })) = result else {
            panic!("command={command:?} result={result:?}");
        };
        assert_eq!(client_names, [expected_name]);
    }
}

#[test]
fn refuses_deletion_revert_and_rename_until_reader_has_closed_volume() {
    run_on_three_nodes(async |cluster, _, volume| {
        create_snapshot(cluster, "disk", "base").await;
        assert_open_on(cluster, "first").await;
        cluster.controller_log().rotate_leader();
        assert_open_on(cluster, "first").await;

        drop(volume);

        cluster.administer_volume("disk", DELETE).await.unwrap();
    });
}

#[test]
fn refuses_deletion_of_volume_that_was_opened_without_controllers() {
    run_on_three_nodes(async |cluster, _, volume| {
        create_snapshot(cluster, "disk", "base").await;
        volume.close().await;
        kill_controllers(cluster);
        let _reader = open_as(cluster, "second", "disk").await;

        cluster.list_controller_names().iter().for_each(|name| cluster.start_process(name));

        assert_open_on(cluster, "second").await;
    });
}

#[test]
fn keeps_volume_open_across_gateway_restart_until_its_guest_reconnects_and_closes() {
    Cluster::run(ClusterOptions::default(), async |cluster| {
        cluster.create_volume("disk", false).await.unwrap();
        create_snapshot(&cluster, "disk", "base").await;
        cluster.read("gateway-0", "disk", 0..1).await.unwrap();

        cluster.kill_process("gateway-0");
        assert_open_on(&cluster, "gateway-0").await;
        cluster.start_process("gateway-0");
        assert_open_on(&cluster, "gateway-0").await;

        cluster.read("gateway-0", "disk", 0..1).await.unwrap();
        cluster.close_volume("gateway-0", "disk").await.unwrap();
        cluster.administer_volume("disk", DELETE).await.unwrap();
    });
}

#[test]
fn permits_deletion_after_guest_of_dead_gateway_has_run_on_another() {
    Cluster::run(ClusterOptions::default(), async |cluster| {
        cluster.create_volume("disk", false).await.unwrap();
        cluster.write("gateway-0", "disk", 0..1).await.unwrap();
        cluster.kill_process("gateway-0");

        cluster.write("gateway-1", "disk", 0..1).await.unwrap();
        cluster.close_volume("gateway-1", "disk").await.unwrap();

        cluster.administer_volume("disk", DELETE).await.unwrap();
    });
}

#[test]
fn permits_deletion_after_dead_gateway_was_removed() {
    Cluster::run(ClusterOptions::default(), async |cluster| {
        cluster.create_volume("disk", false).await.unwrap();
        cluster.write("gateway-0", "disk", 0..1).await.unwrap();
        cluster.kill_process("gateway-0");

        let revocation = AdminCommand::Revoke { role: Role::Gateway, name: "gateway-0".into() };
        cluster.administer(revocation).await.unwrap();

        cluster.administer_volume("disk", DELETE).await.unwrap();
    });
}

#[test]
fn serves_renamed_volume_and_its_snapshot_under_new_name_only() {
    run_on_three_nodes(async |cluster, client, volume| {
        let data = write_data(&volume, 0, BLOCK, 1).await;
        create_snapshot(cluster, "disk", "base").await;
        drop(volume);

        let rename = VolumeCommand::Rename { new_name: "new".into() };
        cluster.administer_volume("disk", rename).await.unwrap();

        assert_eq!(client.list_exports().await, ["new", "new@base"]);
        assert_content(&client.open_volume("new").await.unwrap(), 0, &data).await;
    });
}

#[test]
fn deletes_temporary_snapshot_only_after_its_session_has_ended() {
    run_on_three_nodes(async |cluster, _, volume| {
        let owner = cluster.connect_client("rack-1", create_config("export"));
        let (snapshot_name, holder) = ("temporary".into(), owner.holder().clone());
        let command = VolumeCommand::CreateTemporarySnapshot { snapshot_name, owner: holder };
        cluster.administer_volume("disk", command).await.unwrap();
        cluster.controller_log().rotate_leader();
        sleep(Duration::from_secs(30)).await;
        assert_eq!(get_entry(cluster, &volume).snapshots.len(), 1);

        drop(owner);

        sleep(Duration::from_secs(10)).await;
        assert_eq!(get_entry(cluster, &volume).snapshots, []);
    });
}
