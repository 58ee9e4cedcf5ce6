//! Restarts of a gateway under a running guest.

use qblock_sim::RuleAction;
use qblock_sim::fleet::{ClientKind, Fleet, Guest, VOLUME_NAME};
use tokio::time::sleep;

use crate::support::{
    LONG_DELAY, SHORT_DELAY, assert_command_refused, assert_write_refused, close_volume, is_by_id,
    recover, run_by_id_and_name, run_by_name, run_on_raft, run_replacement, start_bare_guest,
};

#[test]
fn continues_guest_after_kill_and_after_clean_restart_of_its_gateway() {
    run_by_id_and_name(async |fleet| {
        fleet.start_client(1, VOLUME_NAME, ClientKind::Libnbd).await.unwrap();
        let guest = fleet.start_writer(0).await;
        fleet.migrate_guest(&guest, 1).await.unwrap();
        guest.write(0).await.unwrap();

        fleet.restart_gateway(1);
        guest.write(0).await.unwrap();
        fleet.stop_gateway(1).await;
        let write = guest.write(0);
        sleep(SHORT_DELAY).await;
        fleet.start_gateway(1);

        write.await.unwrap();
    });
}

#[test]
fn admits_one_writer_if_second_guest_starts_while_first_has_not_reconnected() {
    for has_transfer in [false, true] {
        run_by_id_and_name(async |fleet| {
            let guest = fleet.start_writer(0).await;
            fleet.stop_gateway(0).await;
            fleet.start_gateway(0);
            if has_transfer {
                fleet.transfer_volume(Some(0), 1).await.unwrap();
            }
            let second_guest = start_bare_guest(fleet, 2).await;

            let (writer, loser) =
                if is_by_id(fleet) { (guest, second_guest) } else { (second_guest, guest) };
            writer.write(0).await.unwrap();

            writer.shut_down();
            assert_write_refused(&loser).await;
        });
    }
}

#[test]
fn refuses_second_guest_once_first_has_reconnected_also_after_unlock() {
    run_by_id_and_name(async |fleet| {
        let guest = fleet.start_writer(0).await;
        fleet.restart_gateway(0);
        guest.read(0).await.unwrap();
        fleet.unlock_volume().await.unwrap();

        assert_write_refused(&start_bare_guest(fleet, 1).await).await;

        guest.write(0).await.unwrap();
    });
}

#[test]
fn keeps_volume_open_for_guest_that_has_not_reconnected() {
    run_by_id_and_name(async |fleet| {
        let guest = fleet.start_guest(0).await.unwrap();
        fleet.stop_gateway(0).await;
        assert_command_refused(fleet.replace_volume(false).await);
        fleet.start_gateway(0);
        fleet.inspect_export(0).await.unwrap();
        sleep(LONG_DELAY * 2).await;

        assert_command_refused(fleet.replace_volume(false).await);
        assert_command_refused(fleet.revert_volume(false).await);

        guest.write(0).await.unwrap();
    });
}

#[test]
fn admits_new_guest_on_gateway_that_crashed_after_clean_close() {
    for is_replaced in [false, true] {
        run_by_id_and_name(async |fleet| {
            let guest = fleet.start_writer(0).await;
            close_volume(fleet, &guest).await;
            sleep(SHORT_DELAY).await;
            fleet.cut_host_power(0);
            recover(fleet).await;
            fleet.inspect_export(1).await.unwrap();

            match is_replaced {
                true => fleet.replace_volume(false).await.unwrap(),
                false => run_replacement(fleet, 1).await,
            }

            fleet.start_writer(0).await;
        });
    }
}

#[test]
fn starts_guest_again_after_reboot_of_its_host() {
    run_by_id_and_name(async |fleet| {
        let guest = fleet.start_writer(0).await;
        fleet.cut_host_power(0);
        guest.kill();
        fleet.start_gateway(0);

        fleet.restart_guest(&guest).await.unwrap().write(0).await.unwrap();
    });
}

#[test]
fn continues_guest_after_rebuild_of_controllers() {
    run_on_raft(async |fleet| {
        let guest = fleet.start_writer(0).await;

        fleet.rebuild_controllers().await;

        sleep(LONG_DELAY).await;
        assert_write_refused(&start_bare_guest(fleet, 1).await).await;
        guest.write(0).await.unwrap();
    });
}

#[test]
fn deletes_volume_while_another_gateway_is_cleanly_stopped() {
    run_by_id_and_name(async |fleet| {
        let guest = fleet.start_writer(0).await;
        fleet.inspect_export(1).await.unwrap();
        close_volume(fleet, &guest).await;
        sleep(SHORT_DELAY).await;

        fleet.stop_gateway(1).await;

        fleet.replace_volume(false).await.unwrap();
    });
}

#[test]
fn deletes_volume_only_by_id_while_another_gateway_is_silent() {
    run_by_id_and_name(async |fleet| {
        let guest = fleet.start_writer(0).await;
        close_volume(fleet, &guest).await;
        fleet.pause_gateway(1);

        let result = fleet.replace_volume(false).await;

        if is_by_id(fleet) { result.unwrap() } else { assert_command_refused(result) }
    });
}

#[test]
fn ends_loss_of_client_that_does_not_reconnect_only_by_later_write() {
    run_by_name(async |fleet| {
        let start_client = async || fleet.start_client(0, VOLUME_NAME, ClientKind::Libnbd).await;
        start_client().await.unwrap().write(0).await.unwrap();
        fleet.restart_gateway(0);

        start_client().await.unwrap().shut_down();
        sleep(SHORT_DELAY).await;
        assert_command_refused(fleet.replace_volume(false).await);

        let successor = start_client().await.unwrap();
        successor.write(0).await.unwrap();
        successor.shut_down();
        sleep(SHORT_DELAY).await;
        fleet.replace_volume(false).await.unwrap();
    });
}

/// Returns a guest that has been idle since its gateway's restart, and a tool that has written there since.
async fn write_beside_idle_guest(fleet: &Fleet, tool_kind: ClientKind) -> (Guest, Guest) {
    // The guest joins a claim that the catalog already has.
    fleet.start_client(0, VOLUME_NAME, ClientKind::Libnbd).await.unwrap();
    let guest = fleet.start_writer(0).await;
    fleet.restart_gateway(0);
    let tool = fleet.start_client(0, VOLUME_NAME, tool_kind).await.unwrap();
    tool.write(1).await.unwrap();
    (guest, tool)
}

#[test]
fn keeps_idle_guest_after_write_of_tool() {
    for tool_kind in [ClientKind::Libnbd, ClientKind::Qemu] {
        run_by_name(async |fleet| {
            let (guest, tool) = write_beside_idle_guest(fleet, tool_kind).await;
            tool.shut_down();
            sleep(SHORT_DELAY).await;

            assert_command_refused(fleet.replace_volume(false).await);
            assert_command_refused(fleet.revert_volume(false).await);
            run_replacement(fleet, 1).await;

            assert_write_refused(&guest).await;
        });
    }
}

/// The gateway must not depend on the leader to know that the guest can return.
#[test]
fn keeps_idle_guest_from_reused_name_after_write_of_qemu_tool_without_leader() {
    run_by_name(async |fleet| {
        let (guest, tool) = write_beside_idle_guest(fleet, ClientKind::Qemu).await;
        fleet.block_controllers(0, RuleAction::Drop);
        tool.shut_down();

        fleet.replace_volume(true).await.unwrap();

        guest.read(0).await.unwrap_err();
    });
}

#[test]
fn refuses_idle_guest_after_write_of_qemu_tool_and_failover() {
    for is_tool_connected in [false, true] {
        run_by_name(async |fleet| {
            let (guest, tool) = write_beside_idle_guest(fleet, ClientKind::Qemu).await;
            if !is_tool_connected {
                tool.shut_down();
                sleep(SHORT_DELAY).await;
            }

            fleet.pause_gateway(0);
            run_replacement(fleet, 1).await;
            recover(fleet).await;
            tool.shut_down();
            sleep(SHORT_DELAY).await;

            assert_write_refused(&guest).await;
        });
    }
}

#[test]
fn moves_guest_away_and_back_with_one_unlock_after_restart_of_its_gateway() {
    run_by_name(async |fleet| {
        let guest = fleet.start_writer(0).await;
        fleet.restart_gateway(0);
        guest.write(0).await.unwrap();
        guest.shut_down();
        sleep(SHORT_DELAY).await;
        fleet.restart_gateway(0);
        sleep(LONG_DELAY).await;

        run_replacement(fleet, 1).await;

        fleet.unlock_volume().await.unwrap();
        fleet.start_writer(0).await;
    });
}
