//! Gateways that reach no leader (W5).

use std::time::Duration;

use qblock_protocol::message::control::{AttachWriter, VolumeCommand};
use qblock_sim::RuleAction;
use qblock_sim::fleet::{Fleet, StreamEnd};
use tokio::time::{sleep, timeout};

use crate::support::{
    LONG_DELAY, SHORT_DELAY, assert_command_refused, assert_write_refused, is_by_id, recover,
    run_by_id_and_name, run_by_name, run_replacement, start_bare_guest,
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
            assert_eq!(guest.read(1).await.is_ok(), is_revert);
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
