//! Commands that refuse an open volume, and the temporary snapshots of a session.

use std::rc::Rc;
use std::time::Duration;

use futures::future::{join, join3};
use qblock_client::admin::AdminError;
use qblock_client::{ErrorKind, Volume, VolumeError};
use qblock_protocol::message::block::ListStripes;
use qblock_protocol::message::control::{
    AdminCommand, ControlError, PollSession, ProcessReport, ReportClaims, ReportProcess,
    VolumeCommand,
};
use qblock_protocol::message::session::AnnounceOpenVolumes;
use qblock_protocol::{AccessRefusal, ClaimState, Role};
use qblock_sim::{Cluster, ClusterOptions, RuleAction};
use tokio::time::sleep;

use crate::attachment::{assert_writes_not_permitted, kill_controllers};
use crate::fencing::create_revert;
use crate::support::{
    BLOCK, assert_content, create_config, create_snapshot, generate_data, get_entry, open_as,
    run_on_three_nodes, write_data,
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
        cluster
            .network()
            .add_rule(RuleAction::Drop, |message| message.is_request::<AnnounceOpenVolumes>());
        let _reader = open_as(cluster, "second", "disk").await;

        cluster.list_controller_names().iter().for_each(|name| cluster.start_process(name));

        assert_open_on(cluster, "second").await;
    });
}

#[test]
fn keeps_volume_open_across_gateway_restart_until_its_guest_writes_and_closes() {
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
        assert_open_on(&cluster, "gateway-0").await;

        cluster.write("gateway-0", "disk", 0..1).await.unwrap();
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

/// Runs `scenario` after `gateway-0` has written to `disk`, which has the snapshot `base`.
fn run_with_writer(is_multi_attach: bool, scenario: impl AsyncFnOnce(&Rc<Cluster>)) {
    Cluster::run(ClusterOptions::default(), async |cluster| {
        cluster.create_volume("disk", is_multi_attach).await.unwrap();
        create_snapshot(&cluster, "disk", "base").await;
        cluster.write("gateway-0", "disk", 0..1).await.unwrap();
        scenario(&cluster).await;
    });
}

fn restart_gateway(cluster: &Rc<Cluster>, name: &str) {
    cluster.kill_process(name);
    cluster.start_process(name);
}

async fn assert_write_refused(cluster: &Cluster, gateway_name: &str) {
    let error = cluster.write(gateway_name, "disk", 0..1).await.unwrap_err();
    assert_eq!(error.get_kind(), Some(ErrorKind::NotPermitted), "error={error:?}");
}

fn find_claim_state(cluster: &Cluster, gateway_name: &str) -> Option<ClaimState> {
    cluster.borrow_state().find_gateway_claim(gateway_name, "disk", None).map(|claim| claim.state)
}

fn create_transfer(gateway_name: &str) -> VolumeCommand {
    VolumeCommand::Transfer { gateway_name: gateway_name.into(), source_name: None }
}

/// Permits a transfer to the new client `second`, which then opens the volume.
async fn open_destination(cluster: &Cluster) -> Volume {
    let client = cluster.connect_client("rack-1", create_config("second"));
    sleep(Duration::from_secs(2)).await;
    cluster.administer_volume("disk", create_transfer("second")).await.unwrap();
    client.open_volume("disk").await.unwrap()
}

#[test]
fn completes_transfer_and_refuses_its_source_after_failure_of_either() {
    for (has_destination_failed, has_source_failed, is_source_fenced) in [
        (false, true, false),
        (false, true, true),
        (true, false, false),
        (true, true, false),
        (true, true, true),
    ] {
        run_with_writer(false, async |cluster| {
            let destination = open_destination(cluster).await;
            if has_destination_failed {
                cluster.network().add_rule(RuleAction::Drop, |message| message.is_from("second"));
                sleep(Duration::from_secs(10)).await;
            }
            if has_source_failed {
                cluster.kill_process("gateway-0");
            }
            if is_source_fenced {
                create_snapshot(cluster, "disk", "second").await;
            }
            cluster.network().remove_faults();

            destination.attach().await.unwrap();

            let expected =
                if has_source_failed { ClaimState::Displaced } else { ClaimState::Standby };
            assert_eq!(find_claim_state(cluster, "gateway-0"), Some(expected));
            if has_source_failed {
                cluster.start_process("gateway-0");
            }
            assert_write_refused(cluster, "gateway-0").await;
        });
    }
}

#[test]
fn cancels_transfer_only_for_writer_that_opened_volume_after_permission() {
    for is_opened_later in [false, true] {
        run_on_three_nodes(async |cluster, client, earlier| {
            write_data(&client.open_volume("disk").await.unwrap(), 0, BLOCK, 1).await;
            let destination = open_destination(cluster).await;
            let later = client.open_volume("disk").await.unwrap();

            write_data(if is_opened_later { &later } else { &earlier }, 0, BLOCK, 2).await;

            match is_opened_later {
                true => assert_writes_not_permitted(&destination).await,
                false => drop(write_data(&destination, 0, BLOCK, 3).await),
            }
        });
    }
}

#[test]
fn delays_new_writer_without_leader_only_while_another_client_has_volume_open() {
    for (is_transferred, is_closed) in [(true, false), (false, false), (false, true)] {
        run_on_three_nodes(async |cluster, client, volume| {
            let data = write_data(&volume, 0, BLOCK, 1).await;
            let other = match is_transferred {
                true => open_destination(cluster).await,
                false => open_as(cluster, "second", "disk").await,
            };
            let other = (!is_closed).then_some(other);
            drop(volume);
            sleep(Duration::from_secs(5)).await;
            kill_controllers(cluster);
            let replacement = client.open_volume("disk").await.unwrap();

            let result = replacement.write(0, generate_data(2, BLOCK)).await;

            let Some(other) = other else { return result.unwrap() };
            assert!(matches!(result, Err(VolumeError::AttachTimedOut { .. })), "result={result:?}");
            assert_content(&replacement, 0, &data).await;
            let start_controllers = async {
                sleep(Duration::from_secs(2)).await;
                cluster.list_controller_names().iter().for_each(|name| cluster.start_process(name));
            };
            join(write_data(&replacement, 0, BLOCK, 3), start_controllers).await;
            assert_writes_not_permitted(&other).await;
        });
    }
}

#[test]
fn completes_large_discard_that_waits_for_block_of_delayed_new_writer() {
    run_on_three_nodes(async |cluster, client, volume| {
        write_data(&volume, 0, BLOCK, 1).await;
        create_snapshot(cluster, "disk", "base").await;
        let _reader = open_as(cluster, "second", "disk").await;
        kill_controllers(cluster);
        let new_writer = client.open_volume("disk").await.unwrap();
        let rule = cluster
            .network()
            .add_rule(RuleAction::Hold, |message| message.is_reply::<ListStripes>());
        let write_during_listing = async {
            sleep(Duration::from_millis(100)).await;
            write_data(&new_writer, 0, BLOCK, 2).await;
        };
        let remove_faults = async {
            sleep(Duration::from_secs(2)).await;
            cluster.network().remove_rule(rule);
            cluster.list_controller_names().iter().for_each(|name| cluster.start_process(name));
        };

        let (result, ..) =
            join3(volume.discard(0, 1 << 30), write_during_listing, remove_faults).await;

        result.unwrap();
    });
}

#[test]
fn keeps_transfer_at_first_write_of_handle_that_was_opened_without_leader() {
    run_on_three_nodes(async |cluster, client, volume| {
        volume.close().await;
        kill_controllers(cluster);
        let source = client.open_volume("disk").await.unwrap();
        cluster.list_controller_names().iter().for_each(|name| cluster.start_process(name));
        sleep(Duration::from_secs(10)).await;
        let destination = open_destination(cluster).await;

        write_data(&source, 0, BLOCK, 1).await;

        write_data(&destination, 0, BLOCK, 2).await;
    });
}

#[test]
fn completes_transfer_to_client_that_was_fenced_before_it_opened_destination() {
    run_on_three_nodes(async |cluster, client, volume| {
        write_data(&volume, 0, BLOCK, 1).await;
        cluster.network().add_rule(RuleAction::Drop, |message| message.is_from("first"));
        create_snapshot(cluster, "disk", "base").await;
        cluster.network().remove_faults();
        sleep(Duration::from_secs(10)).await;
        drop(volume);
        let source = open_as(cluster, "second", "disk").await;
        cluster.administer_volume("disk", create_transfer("first")).await.unwrap();
        let destination = client.open_volume("disk").await.unwrap();

        write_data(&source, 0, BLOCK, 2).await;
        sleep(Duration::from_secs(2)).await;

        write_data(&destination, 0, BLOCK, 3).await;
    });
}

#[test]
fn admits_write_directly_after_forced_detach_of_another_client() {
    run_with_writer(false, async |cluster| {
        cluster.kill_process("gateway-0");
        let volume = open_as(cluster, "second", "disk").await;
        let rule = cluster.network().add_rule(RuleAction::Hold, |message| {
            message.is_to("second") && message.is_reply::<PollSession>()
        });
        let write_after_detach = async {
            cluster.administer_volume("disk", VolumeCommand::FORCED_DETACH).await.unwrap();
            write_data(&volume, 0, BLOCK, 1).await;
        };
        let deliver_replies = async {
            sleep(Duration::from_millis(1500)).await;
            cluster.network().remove_rule(rule);
        };

        join(write_after_detach, deliver_replies).await;
    });
}

#[test]
fn keeps_multi_attach_volume_open_on_silent_gateway_after_write_of_another() {
    run_with_writer(true, async |cluster| {
        cluster.pause_process("gateway-0");

        cluster.write("gateway-1", "disk", 1..2).await.unwrap();
        cluster.close_volume("gateway-1", "disk").await.unwrap();

        assert_open_on(cluster, "gateway-0").await;
    });
}

#[test]
fn refuses_other_gateway_while_fenced_writer_has_volume_open() {
    run_with_writer(false, async |cluster| {
        cluster.pause_process("gateway-0");
        create_snapshot(cluster, "disk", "second").await;
        cluster.resume_process("gateway-0");
        sleep(Duration::from_secs(2)).await;

        assert_write_refused(cluster, "gateway-1").await;

        cluster.close_volume("gateway-0", "disk").await.unwrap();
        cluster.write("gateway-1", "disk", 0..1).await.unwrap();
    });
}

#[test]
fn refuses_displaced_gateway_after_unforced_revert_unless_it_has_closed_volume() {
    for is_closed in [false, true] {
        run_with_writer(false, async |cluster| {
            cluster.pause_process("gateway-0");
            cluster.write("gateway-1", "disk", 0..1).await.unwrap();
            cluster.close_volume("gateway-1", "disk").await.unwrap();
            if is_closed {
                cluster.resume_process("gateway-0");
                sleep(Duration::from_secs(3)).await;
                cluster.close_volume("gateway-0", "disk").await.unwrap();
                sleep(Duration::from_secs(1)).await;
            }

            cluster.administer_volume("disk", create_revert(false)).await.unwrap();

            restart_gateway(cluster, "gateway-0");
            match is_closed {
                true => drop(cluster.write("gateway-0", "disk", 0..1).await.unwrap()),
                false => assert_write_refused(cluster, "gateway-0").await,
            }
        });
    }
}

#[test]
fn refuses_displaced_gateway_on_volume_that_reuses_name_until_unlock() {
    for command in [DELETE, VolumeCommand::Rename { new_name: "old".into() }] {
        run_with_writer(false, async |cluster| {
            cluster.kill_process("gateway-0");
            cluster.write("gateway-1", "disk", 0..1).await.unwrap();
            cluster.close_volume("gateway-1", "disk").await.unwrap();
            cluster.administer_volume("disk", command).await.unwrap();
            cluster.create_volume("disk", false).await.unwrap();
            cluster.start_process("gateway-0");

            assert_write_refused(cluster, "gateway-0").await;

            cluster.administer_volume("disk", VolumeCommand::Unlock).await.unwrap();
            cluster.write("gateway-0", "disk", 0..1).await.unwrap();
        });
    }
}

#[test]
fn permits_reuse_of_name_after_guest_of_deleted_volume_has_closed_it() {
    run_with_writer(false, async |cluster| {
        cluster.administer_volume("disk", VolumeCommand::Delete { is_forced: true }).await.unwrap();
        cluster.close_volume("gateway-0", "disk").await.unwrap();
        cluster.create_volume("disk", false).await.unwrap();
        restart_gateway(cluster, "gateway-0");

        cluster.write("gateway-0", "disk", 0..1).await.unwrap();
    });
}

#[test]
fn keeps_record_of_unlocked_gateway_when_lock_of_another_is_lifted() {
    run_with_writer(false, async |cluster| {
        cluster.read("gateway-1", "disk", 0..1).await.unwrap();
        cluster.administer_volume("disk", VolumeCommand::FORCED_DETACH).await.unwrap();
        cluster.close_volume("gateway-0", "disk").await.unwrap();
        restart_gateway(cluster, "gateway-1");
        sleep(Duration::from_secs(10)).await;

        cluster.administer_volume("disk", VolumeCommand::Unlock).await.unwrap();

        assert_open_on(cluster, "gateway-1").await;
        cluster.administer_volume("disk", VolumeCommand::Unlock).await.unwrap();
        cluster.administer_volume("disk", DELETE).await.unwrap();
    });
}

#[test]
fn refuses_transfer_to_locked_gateway() {
    run_with_writer(false, async |cluster| {
        cluster.administer_volume("disk", VolumeCommand::FORCED_DETACH).await.unwrap();
        cluster.write("gateway-1", "disk", 0..1).await.unwrap();

        let result = cluster.administer_volume("disk", create_transfer("gateway-0")).await;

        let is_locked = matches!(
            result,
            Err(AdminError::Refused(ControlError::AccessRefused(AccessRefusal::StaleClaim { .. })))
        );
        assert!(is_locked, "result={result:?}");
    });
}

#[test]
fn withdraws_transfer_at_forced_detach() {
    run_on_three_nodes(async |cluster, _, volume| {
        write_data(&volume, 0, BLOCK, 1).await;
        let destination = open_as(cluster, "second", "disk").await;
        cluster.administer_volume("disk", create_transfer("second")).await.unwrap();

        cluster.administer_volume("disk", VolumeCommand::FORCED_DETACH).await.unwrap();

        let third = open_as(cluster, "third", "disk").await;
        write_data(&third, 0, BLOCK, 2).await;
        assert_writes_not_permitted(&destination).await;
    });
}

#[test]
fn refuses_only_deletion_while_snapshot_is_open() {
    run_on_three_nodes(async |cluster, client, volume| {
        create_snapshot(cluster, "disk", "base").await;
        let snapshot = client.open_volume("disk@base").await.unwrap();
        drop(volume);

        let result = cluster.administer_volume("disk", DELETE).await;

        let is_open = matches!(result, Err(AdminError::Refused(ControlError::VolumeOpen { .. })));
        assert!(is_open, "result={result:?}");
        cluster.administer_volume("disk", create_revert(false)).await.unwrap();
        drop(snapshot);
        cluster.administer_volume("disk", DELETE).await.unwrap();
    });
}

#[test]
fn refuses_deletion_and_revert_while_gateway_cannot_report_its_open_volumes() {
    run_on_three_nodes(async |cluster, client, volume| {
        create_snapshot(cluster, "disk", "base").await;
        volume.close().await;
        let report = ReportProcess { report: Some(ProcessReport::default()) };
        client.cluster().call_controller(&report).await.unwrap().unwrap();
        cluster.administer_volume("disk", create_revert(false)).await.unwrap();
        cluster.network().add_rule(RuleAction::Drop, |message| {
            &*message.sender == "first"
                && (message.receiver.starts_with("controller")
                    || message.is_request::<AnnounceOpenVolumes>())
        });
        let _volume = client.open_volume("disk").await.unwrap();

        for command in
            [DELETE, create_revert(false), VolumeCommand::Rename { new_name: "new".into() }]
        {
            let result = cluster.administer_volume("disk", command).await;

            let Err(AdminError::Refused(ControlError::GatewaysSilent { gateway_names, .. })) =
                result
            else {
                panic!("result={result:?}");
            };
            assert_eq!(gateway_names, ["first"]);
        }
    });
}

#[test]
fn refuses_deletion_revert_and_rename_while_only_nodes_know_client() {
    run_on_three_nodes(async |cluster, _, volume| {
        create_snapshot(cluster, "disk", "base").await;
        volume.close().await;
        cluster.network().add_rule(RuleAction::Drop, |message| {
            &*message.sender == "second" && message.receiver.starts_with("controller")
        });
        let reader = open_as(cluster, "second", "disk").await;
        assert_open_on(cluster, "second").await;
        for name in ["node-0", "node-1", "node-2"] {
            cluster.kill_process(name);
            cluster.start_process(name);
        }
        sleep(Duration::from_secs(10)).await;
        cluster.kill_process("node-0");
        assert_open_on(cluster, "second").await;

        drop(reader);

        cluster.administer_volume("disk", DELETE).await.unwrap();
    });
}

#[test]
fn keeps_announcement_of_unknown_gateway_after_its_kill_until_unlock() {
    Cluster::run(ClusterOptions::default(), async |cluster| {
        cluster.create_volume("disk", false).await.unwrap();
        create_snapshot(&cluster, "disk", "base").await;
        cluster.network().add_rule(RuleAction::Drop, |message| {
            message.is_from("gateway-0") && message.receiver.starts_with("controller")
        });
        cluster.read("gateway-0", "disk", 0..1).await.unwrap();

        cluster.kill_process("gateway-0");
        sleep(Duration::from_secs(30)).await;

        assert_open_on(&cluster, "gateway-0").await;
        cluster.administer_volume("disk", VolumeCommand::Unlock).await.unwrap();
        cluster.administer_volume("disk", DELETE).await.unwrap();
    });
}

#[test]
fn repeats_lookup_of_open_whose_report_follows_rename_or_revert() {
    for is_renamed in [true, false] {
        run_on_three_nodes(async |cluster, client, volume| {
            create_snapshot(cluster, "disk", "base").await;
            volume.close().await;
            sleep(Duration::from_secs(5)).await;
            let rule = cluster
                .network()
                .add_rule(RuleAction::Hold, |message| message.is_request::<ReportClaims>());
            let change_volume = async {
                sleep(Duration::from_millis(100)).await;
                let rename = VolumeCommand::Rename { new_name: "new".into() };
                let command = if is_renamed { rename } else { create_revert(false) };
                cluster.administer_volume("disk", command).await.unwrap();
                cluster.network().remove_rule(rule);
            };

            let (result, ()) = join(client.open_volume("disk"), change_volume).await;

            if is_renamed {
                assert_eq!(result.unwrap_err().kind(), ErrorKind::NotFound);
            } else {
                write_data(&result.unwrap(), 0, BLOCK, 1).await;
            }
        });
    }
}
