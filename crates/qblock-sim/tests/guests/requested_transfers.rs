//! Migrations under the libvirt hook, which names no source (W6).

use std::time::Duration;

use qblock_sim::RuleAction;
use qblock_sim::fleet::{ClientKind, Fleet, StreamEnd, format_gateway_name};
use tokio::time::sleep;

use crate::support::{
    SHORT_DELAY, assert_command_refused, run_by_id, run_by_id_and_name, run_by_name,
    start_bare_guest,
};

/// Longer than the time in which a destination must connect.
const EXPIRY_DELAY: Duration = Duration::from_secs(10);

#[test]
fn refuses_guest_that_controllers_do_not_know() {
    run_by_name(async |fleet| {
        let writer = fleet.start_writer(0).await;
        fleet.block_controllers(2, RuleAction::Drop);
        let stale_guest = start_bare_guest(fleet, 2).await;
        writer.write(0).await.unwrap();

        assert_command_refused(fleet.request_transfer(&stale_guest, 1).await);

        fleet.transfer_volume(Some(0), 1).await.unwrap();
        fleet.request_transfer(&writer, 1).await.unwrap();
    });
}

#[test]
fn refuses_source_that_continues_after_hand_over_also_without_connection() {
    run_by_id_and_name(async |fleet| {
        let source = fleet.start_writer(0).await;
        fleet.request_transfer(&source, 1).await.unwrap();
        let destination =
            fleet.start_client(1, source.export_name(), ClientKind::Qemu).await.unwrap();
        destination.write(0).await.unwrap();

        assert_command_refused(fleet.request_transfer(&source, 2).await);
        fleet.restart_gateway(0);
        sleep(EXPIRY_DELAY).await;
        assert_command_refused(fleet.request_transfer(&source, 2).await);

        source.kill();
        fleet.decline_transfer(&source, 0).await.unwrap();
        fleet.request_transfer(&destination, 2).await.unwrap();
    });
}

async fn check_source_with_lost_connection(fleet: &Fleet, is_reloaded: bool) {
    let source = fleet.start_writer(0).await;
    fleet.request_transfer(&source, 1).await.unwrap();
    let destination = fleet.start_client(1, source.export_name(), ClientKind::Qemu).await.unwrap();
    destination.write(0).await.unwrap();
    // The leader then learns of the connection's end only from the next executable.
    fleet.block_controllers(0, RuleAction::Drop);
    source.get_connection().close_at_proxy(StreamEnd::Close);
    sleep(SHORT_DELAY).await;
    fleet.remove_faults();
    if is_reloaded {
        fleet.cluster().reload_nbd_gateway(&format_gateway_name(0)).await.unwrap().unwrap();
    }
    sleep(EXPIRY_DELAY).await;

    assert_command_refused(fleet.request_transfer(&source, 2).await);

    source.kill();
    fleet.decline_transfer(&source, 0).await.unwrap();
    fleet.request_transfer(&destination, 2).await.unwrap();
}

#[test]
fn refuses_source_that_has_lost_its_connection() {
    run_by_id_and_name(async |fleet| check_source_with_lost_connection(fleet, false).await);
}

#[test]
fn refuses_source_that_has_lost_its_connection_before_reload() {
    run_by_id(async |fleet| check_source_with_lost_connection(fleet, true).await);
}

#[test]
fn admits_guest_of_id_that_has_reconnected_and_then_left_its_source_in_order() {
    run_by_id(async |fleet| {
        let guest = fleet.start_writer(0).await;
        guest.get_connection().close_at_proxy(StreamEnd::Close);
        guest.write(0).await.unwrap();
        fleet.migrate_guest(&guest, 1).await.unwrap();
        guest.write(0).await.unwrap();

        fleet.request_transfer(&guest, 2).await.unwrap();
    });
}

#[test]
fn migrates_back_to_restarted_gateway_that_has_seen_guest_leave() {
    run_by_id_and_name(async |fleet| {
        let guest = fleet.start_writer(0).await;
        for (source_index, destination_index) in [(0, 1), (1, 0), (0, 2)] {
            fleet.request_transfer(&guest, destination_index).await.unwrap();
            guest.connect_destination(destination_index).await.unwrap();
            guest.finish_migration();
            guest.write(0).await.unwrap();
            sleep(SHORT_DELAY * 2).await;
            fleet.restart_gateway(source_index);
            sleep(EXPIRY_DELAY).await;
        }
    });
}

#[test]
fn refuses_second_guest_after_abandoned_migration() {
    run_by_id(async |fleet| {
        let guest = fleet.start_writer(0).await;
        fleet.request_transfer(&guest, 1).await.unwrap();

        sleep(EXPIRY_DELAY).await;

        assert!(fleet.start_client(1, guest.export_name(), ClientKind::Qemu).await.is_err());
        guest.write(0).await.unwrap();
    });
}

#[test]
fn completes_long_migration_whose_destination_restarts() {
    run_by_id_and_name(async |fleet| {
        let guest = fleet.start_writer(0).await;
        fleet.request_transfer(&guest, 1).await.unwrap();
        guest.connect_destination(1).await.unwrap();
        sleep(SHORT_DELAY * 2).await;
        fleet.restart_gateway(1);
        sleep(EXPIRY_DELAY * 3).await;

        guest.finish_migration();

        guest.write(0).await.unwrap();
    });
}
