//! Gateways that reach no leader (W5).

use qblock_protocol::GroupId;
use qblock_protocol::message::control::{
    AttachWriter, FenceSilentHolder, Heartbeat, ReportClaims, VolumeCommand,
};
use qblock_protocol::message::session::{
    AnnounceOpenVolumes, FetchEntries, FetchState, PushSignedState,
};
use qblock_sim::{Message, RuleAction, wait_until};
use std::cell::Cell;
use std::io;
use std::rc::Rc;
use std::time::Duration;

use futures::future::LocalBoxFuture;
use qblock_client::{ClaimStore, ClientConfig, StoredClaim};
use qblock_sim::fleet::{
    ClientKind, Fleet, FleetOptions, ListenerKind, Naming, StreamEnd, VOLUME_NAME,
};
use tokio::time::{sleep, timeout};

use crate::support::{
    LONG_DELAY, SHORT_DELAY, assert_command_refused, assert_gateway_usable, assert_write_refused,
    is_by_id, recover, run_by_id_and_name, run_by_name, run_replacement, run_with,
    start_bare_guest,
};

#[test]
fn refuses_guest_that_opened_without_leader_beside_holder() {
    run_by_name(async |fleet| {
        let guest = fleet.start_writer(0).await;
        fleet.stop_controllers();
        let second_guest = start_bare_guest(fleet, 1).await;
        guest.write(0).await.unwrap();
        guest.shut_down();

        recover(fleet).await;

        assert_write_refused(&second_guest).await;
    });
}

#[test]
fn refuses_guest_that_opened_without_leader_before_another_writer() {
    for restarts_gateway in [false, true] {
        run_by_name(async |fleet| {
            fleet.block_controllers(0, RuleAction::Drop);
            let guest = start_bare_guest(fleet, 0).await;
            if restarts_gateway {
                fleet.cluster().cut_power("gateway-0");
                fleet.restart_gateway(0);
            }
            run_replacement(fleet, 1).await;

            recover(fleet).await;

            assert_write_refused(&guest).await;
        });
    }
}

/// Fails over from a guest that only the claim file of gateway 0 knows, and rebuilds the controllers once
/// that gateway has reported it. No node hears from either until then.
fn check_report_before_rebuild(are_controllers_empty: bool) {
    let options = FleetOptions { uses_raft: true, ..FleetOptions::new(Naming::BareName) };
    Fleet::run(options, async |fleet| {
        let (cluster, network) = (fleet.cluster(), fleet.cluster().network());
        let wipe_controllers = || {
            cluster.list_controller_names().iter().for_each(|name| cluster.wipe_controller(name))
        };
        fleet.block_controllers(0, RuleAction::Drop);
        let guest = start_bare_guest(fleet, 0).await;
        fleet.kill_gateway(0);
        run_replacement(fleet, 1).await;
        sleep(SHORT_DELAY).await;
        if are_controllers_empty {
            wipe_controllers();
            cluster.list_controller_names().iter().for_each(|name| cluster.start_process(name));
        }
        fleet.remove_faults();
        let rule_id = network.add_rule(RuleAction::Drop, |message| {
            message.sender.starts_with("node") != message.receiver.starts_with("node")
        });
        let reply = network.wait_for_message(|message| {
            message.is_to("gateway-0")
                && matches!(message.decode_reply::<ReportClaims>(), Some(Ok(Ok(_))))
        });
        timeout(4 * LONG_DELAY, reply).await.expect("the gateway reports its claim file");
        sleep(LONG_DELAY / 4).await;

        fleet.kill_gateway(0);
        wipe_controllers();
        network.remove_rule(rule_id);
        fleet.rebuild_controllers().await;

        recover(fleet).await;
        assert_write_refused(&guest).await;
    });
}

#[test]
fn refuses_guest_whose_claim_was_reported_to_empty_controllers() {
    check_report_before_rebuild(true);
}

#[test]
fn refuses_guest_whose_reported_claim_no_node_has_stored_before_rebuild() {
    check_report_before_rebuild(false);
}

#[test]
fn refuses_guest_that_restarted_without_leader_before_failover() {
    run_by_id_and_name(async |fleet| {
        let first_guest = fleet.start_writer(0).await;
        fleet.block_controllers(0, RuleAction::Drop);
        first_guest.shut_down();
        let guest = fleet.restart_guest(&first_guest).await.unwrap();
        guest.write(0).await.unwrap();
        fleet.kill_gateway(0);
        run_replacement(fleet, 1).await;

        recover(fleet).await;

        assert_write_refused(&guest).await;
    });
}

#[test]
fn admits_guest_that_opened_closed_volume_without_leader() {
    run_by_name(async |fleet| {
        fleet.block_controllers(0, RuleAction::Drop);
        let guest = start_bare_guest(fleet, 0).await;
        assert_command_refused(fleet.transfer_volume(Some(0), 1).await);
        recover(fleet).await;

        fleet.start_migration(&guest, 1).await.unwrap();
        guest.write(0).await.unwrap();
        guest.finish_migration();

        guest.write(0).await.unwrap();
    });
}

#[test]
fn admits_guest_that_opened_without_leader_under_claim_whose_end_no_node_knew() {
    run_by_name(async |fleet| {
        let (network, first_guest) = (fleet.cluster().network(), fleet.start_writer(0).await);
        sleep(LONG_DELAY).await;
        let heartbeat_rule_id = network.add_rule(RuleAction::Drop, Message::is_reply::<Heartbeat>);
        first_guest.shut_down();
        let check_end = || fleet.get_claim_state(0).map_or(Ok(()), |it| Err(format!("{it:?}")));
        wait_until(LONG_DELAY, check_end).await;
        fleet.kill_gateway(0);
        fleet.block_controllers(0, RuleAction::Drop);
        fleet.restart_gateway(0);
        let guest = start_bare_guest(fleet, 0).await;

        // The gateway learns of the end before the leader learns of the open.
        network.remove_rule(heartbeat_rule_id);
        fleet.remove_faults();
        let rule_id = network.add_rule(RuleAction::Drop, Message::is_request::<ReportClaims>);
        sleep(LONG_DELAY).await;
        network.remove_rule(rule_id);

        guest.write(0).await.unwrap();
    });
}

#[test]
fn lets_restarted_guest_write_without_controllers() {
    run_by_id_and_name(async |fleet| {
        let guest = fleet.start_writer(0).await;
        guest.shut_down();
        let successor = fleet.restart_guest(&guest).await.unwrap();
        fleet.stop_controllers();

        timeout(LONG_DELAY, successor.write(0)).await.unwrap().unwrap();
    });
}

#[test]
fn makes_only_bare_name_wait_for_leader_beside_reader_elsewhere() {
    run_by_id_and_name(async |fleet| {
        let guest = fleet.start_writer(0).await;
        start_bare_guest(fleet, 1).await;
        fleet.stop_controllers();
        guest.write(0).await.unwrap();
        guest.get_connection().close_at_proxy(StreamEnd::Close);

        let mut write = Box::pin(guest.write(0));

        if !is_by_id(fleet) {
            timeout(LONG_DELAY, &mut write).await.unwrap_err();
            fleet.remove_faults();
        }
        timeout(LONG_DELAY, write).await.unwrap().unwrap();
    });
}

#[test]
fn keeps_unreported_guest_from_reverted_or_replaced_volume() {
    for is_revert in [false, true] {
        run_by_name(async |fleet| {
            run_replacement(fleet, 1).await;
            fleet.inspect_export(0).await.unwrap();
            sleep(SHORT_DELAY).await;
            fleet.block_controllers(0, RuleAction::Drop);
            let guest = start_bare_guest(fleet, 0).await;
            let run_command = async |is_forced| match is_revert {
                true => fleet.revert_volume(is_forced).await,
                false => fleet.replace_volume(is_forced).await,
            };
            assert_command_refused(run_command(false).await);
            run_command(true).await.unwrap();

            fleet.restart_gateway(0);
            recover(fleet).await;

            assert_write_refused(&guest).await;
            guest.read(1).await.unwrap_err();
        });
    }
}

/// The open is displaced at once if another gateway holds the volume.
#[test]
fn gives_only_errors_to_unknown_guest_after_unforced_revert_or_deletion() {
    for (is_revert, has_holder) in [(false, false), (true, false), (true, true)] {
        run_by_name(async |fleet| {
            if has_holder {
                run_replacement(fleet, 1).await;
            }
            fleet.stop_gateway(0).await;
            fleet.block_controllers(0, RuleAction::Drop);
            fleet.block_messages(0, RuleAction::Drop, Message::is_request::<AnnounceOpenVolumes>);
            fleet.start_gateway(0);
            let guest = start_bare_guest(fleet, 0).await;

            match is_revert {
                true => fleet.revert_volume(false).await.unwrap(),
                false => fleet.replace_volume(false).await.unwrap(),
            }

            guest.read(1).await.unwrap_err();
            for _ in 0..2 {
                fleet.restart_gateway(0);
                recover(fleet).await;
                guest.read(1).await.unwrap_err();
            }
            assert_write_refused(&guest).await;
        });
    }
}

#[test]
fn refuses_guest_that_opened_beside_writer_after_rebuild_has_lost_its_mark() {
    let options = FleetOptions { uses_raft: true, ..FleetOptions::new(Naming::BareName) };
    Fleet::run(options, async |fleet| {
        let (cluster, writer) = (fleet.cluster(), fleet.start_writer(0).await);
        // The gateway has the nodes store its claim, and only a heartbeat would add the mark.
        let rule_id = cluster.network().add_rule(RuleAction::Drop, Message::is_reply::<Heartbeat>);
        let guest = start_bare_guest(fleet, 1).await;
        writer.write(0).await.unwrap();
        cluster.list_controller_names().iter().for_each(|name| cluster.wipe_controller(name));
        cluster.network().remove_rule(rule_id);
        writer.shut_down();

        fleet.rebuild_controllers().await;

        sleep(LONG_DELAY).await;
        assert_write_refused(&guest).await;
        assert_gateway_usable(fleet, &guest).await;
    });
}

#[test]
fn refuses_guest_that_opened_beside_writer_after_that_has_closed() {
    for loses_leader in [false, true] {
        run_by_name(async |fleet| {
            let writer = fleet.start_writer(0).await;
            if loses_leader {
                let is_check = Message::is_request::<FenceSilentHolder>;
                fleet.block_messages(1, RuleAction::Drop, is_check);
            }
            let guest = start_bare_guest(fleet, 1).await;
            writer.write(0).await.unwrap();
            writer.shut_down();

            recover(fleet).await;

            assert_write_refused(&guest).await;
            guest.shut_down();
            sleep(SHORT_DELAY).await;
            fleet.start_writer(1).await;
        });
    }
}

#[test]
fn gives_errors_to_guest_of_gateway_that_controllers_take_for_stopped() {
    run_by_name(async |fleet| {
        fleet.stop_gateway(0).await;
        fleet.block_controllers(0, RuleAction::Drop);
        fleet.start_gateway(0);
        let guest = start_bare_guest(fleet, 0).await;
        assert_command_refused(fleet.replace_volume(false).await);
        fleet.kill_gateway(0);

        fleet.replace_volume(true).await.unwrap();

        recover(fleet).await;
        guest.read(0).await.unwrap_err();
        assert_write_refused(&guest).await;
    });
}

#[test]
fn exports_current_size_without_leader() {
    run_by_id_and_name(async |fleet| {
        let guest = fleet.start_writer(0).await;
        guest.shut_down();
        fleet.isolate_gateway(0, RuleAction::Drop);
        let size_bytes = fleet.get_entry().size_bytes * 2;
        fleet.run_command(VolumeCommand::Resize { size_bytes }).await.unwrap();
        fleet.stop_controllers();
        fleet.restore_gateway(0);

        let successor = fleet.restart_guest(&guest).await.unwrap();

        assert_eq!(successor.size_bytes(), size_bytes);
        fleet.restart_gateway(0);
        recover(fleet).await;
        successor.write(0).await.unwrap();
    });
}

#[test]
fn serves_reads_while_disk_of_gateway_hangs() {
    run_by_name(async |fleet| {
        let latency = Duration::from_secs(600);
        fleet.cluster().get_disk("gateway-0").set_latency(latency..=latency);
        timeout(SHORT_DELAY, run_writer(fleet)).await.unwrap();
        sleep(SHORT_DELAY).await;
        fleet.stop_controllers();

        let guest = timeout(LONG_DELAY, start_bare_guest(fleet, 0)).await.unwrap();

        recover(fleet).await;
        assert_write_refused(&guest).await;
    });
}

async fn run_writer(fleet: &Fleet) {
    fleet.start_writer(0).await.shut_down();
}

#[test]
fn keeps_unlock_after_restart_of_gateway_that_once_had_no_leader() {
    run_by_name(async |fleet| {
        fleet.block_controllers(0, RuleAction::Drop);
        let guest = start_bare_guest(fleet, 0).await;
        fleet.remove_faults();
        guest.write(0).await.unwrap();
        sleep(SHORT_DELAY).await;
        fleet.kill_gateway(0);
        guest.kill();
        let replacement = fleet.start_writer(1).await;
        fleet.unlock_volume().await.unwrap();
        recover(fleet).await;

        fleet.migrate_guest(&replacement, 0).await.unwrap();

        replacement.write(0).await.unwrap();
    });
}

#[test]
fn admits_guest_whose_gateway_loses_replies_of_leader() {
    run_by_id_and_name(async |fleet| {
        let guest = fleet.start_guest(0).await.unwrap();
        fleet.block_messages(0, RuleAction::Drop, |message| message.is_reply::<AttachWriter>());
        let write = guest.write(0);
        sleep(LONG_DELAY).await;

        fleet.remove_faults();

        write.await.unwrap();
    });
}

#[test]
fn ignores_report_of_claim_that_arrives_after_its_end() {
    run_by_name(async |fleet| {
        let network = fleet.cluster().network();
        let report = network.wait_for_message(Message::is_request::<ReportClaims>);
        let first_rule_id = network.add_rule(RuleAction::Hold, Message::is_request::<ReportClaims>);
        let reader = fleet.create_client(0, VOLUME_NAME, ClientKind::Qemu);
        let read = reader.read(0);
        let report = report.await;
        // The held report arrives only if the end of its connection is held too.
        let rule_id = network.add_rule(RuleAction::Hold, move |message| {
            message.connection_id == report.connection_id
                && (message.frame.is_none() || message.get_call_id() == report.get_call_id())
        });
        network.remove_rule(first_rule_id);
        read.await.unwrap();
        sleep(LONG_DELAY).await;
        reader.shut_down();
        sleep(LONG_DELAY).await;
        assert_eq!(fleet.get_claim_state(0), None);

        network.remove_rule(rule_id);

        sleep(SHORT_DELAY).await;
        assert_eq!(fleet.get_claim_state(0), None);
    });
}

#[test]
fn gives_errors_to_guest_of_replaced_volume_whose_claim_only_two_nodes_have() {
    run_by_name(async |fleet| {
        fleet.block_controllers(0, RuleAction::Drop);
        let guest = start_bare_guest(fleet, 0).await;
        fleet.replace_volume(true).await.unwrap();
        sleep(LONG_DELAY).await;
        let [first_name, second_name, _] = fleet.cluster().list_member_names(GroupId::ZERO);
        fleet.cluster().network().add_rule(RuleAction::Hold, move |message| {
            let is_state_request = match message.is_to(&first_name) || message.is_to(&second_name) {
                true => message.is_request::<FetchState>() || message.is_request::<FetchEntries>(),
                false => message.is_request::<PushSignedState>(),
            };
            is_state_request
                || message.is_reply::<Heartbeat>()
                || (message.sender.starts_with("node") && message.receiver.starts_with("node"))
        });
        fleet.remove_faults();
        let is_reported = || fleet.get_claim_state(0).ok_or("the claim is not reported".into());
        wait_until(LONG_DELAY, is_reported).await;
        sleep(LONG_DELAY).await;
        fleet.stop_controllers();

        fleet.restart_gateway(0);

        guest.read(0).await.unwrap_err();
    });
}

#[test]
fn completes_open_that_began_while_cluster_was_unreachable() {
    run_by_id_and_name(async |fleet| {
        let export_name = fleet.issue_export_name(0).await;
        fleet.isolate_gateway(0, RuleAction::Drop);
        fleet.restart_gateway(0);
        let guest = fleet.create_client(0, &export_name, ClientKind::Qemu);
        let read = guest.read(0);
        sleep(LONG_DELAY * 5).await;

        fleet.remove_faults();

        read.await.unwrap();
    });
}

#[test]
fn refuses_deletion_while_only_claim_file_knows_guest() {
    run_by_name(async |fleet| {
        fleet.block_controllers(0, RuleAction::Drop);
        start_bare_guest(fleet, 0).await;
        fleet.cluster().network().add_rule(RuleAction::Drop, |message| {
            message.is_from("gateway-0")
                && message.frame.is_some()
                && (message.receiver.starts_with("node") || message.is_request::<ReportClaims>())
        });
        fleet.restart_gateway(0);
        recover(fleet).await;

        assert_command_refused(fleet.replace_volume(false).await);
    });
}

/// The claim file of a gateway with several workers, of which another one has opened an export.
struct SharedClaimFile {
    has_unreported_claims: Rc<Cell<bool>>,
}

impl ClaimStore for SharedClaimFile {
    fn store_claims(&self, _: Vec<StoredClaim>) -> LocalBoxFuture<'static, io::Result<()>> {
        Box::pin(async { Ok(()) })
    }

    fn has_unreported_claims(&self) -> bool {
        self.has_unreported_claims.get()
    }
}

#[test]
fn refuses_deletion_while_another_worker_of_gateway_has_unreported_claim() {
    run_with(&[Naming::BareName], &[ListenerKind::Unix], async |fleet| {
        fleet.kill_gateway(0);
        let config = ClientConfig { name: "gateway-0".into(), ..ClientConfig::default() };
        let (worker, has_unreported_claims) =
            (fleet.cluster().connect_client("rack-0", config), Rc::new(Cell::new(true)));
        let claim_file = SharedClaimFile { has_unreported_claims: has_unreported_claims.clone() };
        worker.set_claim_store(Box::new(claim_file), Vec::new());

        assert_command_refused(fleet.replace_volume(false).await);

        has_unreported_claims.set(false);
        fleet.replace_volume(false).await.unwrap();
    });
}

/// Empty controllers learn only from a node that they have lost a catalog.
#[test]
fn keeps_claim_that_empty_controllers_have_received() {
    Fleet::run(
        FleetOptions { uses_raft: true, ..FleetOptions::new(Naming::BareName) },
        async |fleet| {
            let cluster = fleet.cluster();
            cluster.list_controller_names().iter().for_each(|name| cluster.wipe_controller(name));
            let guest = start_bare_guest(fleet, 0).await;
            let rule_id = cluster.network().add_rule(RuleAction::Drop, |message| {
                [&message.sender, &message.receiver].iter().any(|name| name.starts_with("node"))
                    && [&message.sender, &message.receiver]
                        .iter()
                        .any(|name| name.starts_with("controller"))
            });
            cluster.list_controller_names().iter().for_each(|name| cluster.start_process(name));
            sleep(SHORT_DELAY).await;
            // This open makes the gateway report at once.
            fleet.inspect_export(0).await.unwrap();
            sleep(LONG_DELAY).await;
            cluster.network().remove_rule(rule_id);
            fleet.rebuild_controllers().await;
            run_replacement(fleet, 1).await;

            guest.get_connection().close_at_proxy(StreamEnd::Close);

            assert_write_refused(&guest).await;
        },
    );
}
