//! Proxies that close or stall, half-open connections, and killed clients.

use std::time::Duration;

use qblock_protocol::ClaimState;
use qblock_sim::RuleAction;
use qblock_sim::fleet::{
    ClientKind, DEAD_CLIENT_TIMEOUT, ListenerKind, Naming, StreamEnd, VOLUME_NAME,
};
use tokio::time::sleep;

use crate::support::{
    LONG_DELAY, NAMINGS, SHORT_DELAY, assert_command_refused, assert_gateway_usable,
    assert_write_refused, close_volume, is_by_id, run_by_id_and_name, run_by_name, run_replacement,
    run_with,
};

#[test]
fn refuses_guest_whose_proxy_closed_before_failover() {
    for end in [StreamEnd::Close, StreamEnd::Reset, StreamEnd::Timeout] {
        run_by_id_and_name(async |fleet| {
            let guest = fleet.start_writer(0).await;
            guest.get_connection().close_at_proxy(end);
            sleep(LONG_DELAY * 2).await;
            assert_command_refused(fleet.replace_volume(false).await);

            run_replacement(fleet, 1).await;

            assert_write_refused(&guest).await;
            assert_gateway_usable(fleet, &guest).await;
        });
    }
}

#[test]
fn refuses_guest_that_reconnects_beside_or_after_half_open_connection() {
    for delay in [Duration::ZERO, DEAD_CLIENT_TIMEOUT] {
        run_with(NAMINGS, &[ListenerKind::Remote], async |fleet| {
            let guest = fleet.start_writer(0).await;
            guest.get_connection().make_half_open();
            fleet.isolate_gateway(0, RuleAction::Drop);
            run_replacement(fleet, 1).await;
            fleet.remove_faults();
            sleep(delay).await;

            assert_write_refused(&guest).await;
        });
    }
}

#[test]
fn keeps_lost_guest_after_another_client_has_read_and_left() {
    run_by_name(async |fleet| {
        let guest = fleet.start_writer(0).await;
        guest.get_connection().close_at_proxy(StreamEnd::Close);
        fleet.inspect_export(0).await.unwrap();
        sleep(SHORT_DELAY).await;

        run_replacement(fleet, 1).await;

        assert_write_refused(&guest).await;
    });
}

#[test]
fn closes_bare_name_of_reconnected_guest_only_by_unlock() {
    run_by_id_and_name(async |fleet| {
        let guest = fleet.start_writer(0).await;
        guest.get_connection().close_at_proxy(StreamEnd::Reset);
        guest.write(0).await.unwrap();
        guest.kill();
        let successor = fleet.restart_guest(&guest).await.unwrap();
        successor.write(0).await.unwrap();

        close_volume(fleet, &successor).await;

        if !is_by_id(fleet) {
            assert_command_refused(fleet.replace_volume(false).await);
            fleet.unlock_volume().await.unwrap();
        }
        fleet.replace_volume(false).await.unwrap();
        fleet.start_writer(0).await;
    });
}

#[test]
fn reuses_name_after_timeout_of_connection_that_guest_had_replaced() {
    run_with(NAMINGS, &[ListenerKind::Remote], async |fleet| {
        let guest = fleet.start_writer(0).await;
        guest.get_connection().make_half_open();
        guest.write(0).await.unwrap();
        guest.shut_down();
        sleep(DEAD_CLIENT_TIMEOUT + SHORT_DELAY).await;

        close_volume(fleet, &guest).await;

        if !is_by_id(fleet) {
            fleet.unlock_volume().await.unwrap();
        }
        fleet.replace_volume(false).await.unwrap();
        fleet.start_writer(0).await;
    });
}

#[test]
fn closes_volume_when_local_client_that_never_reconnects_exits() {
    for end in [StreamEnd::Close, StreamEnd::Reset] {
        run_with(
            &[Naming::BareName],
            &[ListenerKind::Unix, ListenerKind::Loopback],
            async |fleet| {
                let client = fleet.start_client(0, VOLUME_NAME, ClientKind::Libnbd).await.unwrap();
                client.write(0).await.unwrap();

                client.get_connection().close_at_proxy(end);

                fleet.replace_volume(false).await.unwrap();
            },
        );
    }
}

#[test]
fn keeps_volume_open_after_reset_or_timeout_of_any_remote_client() {
    for end in [StreamEnd::Reset, StreamEnd::Timeout] {
        run_with(&[Naming::BareName], &[ListenerKind::Remote], async |fleet| {
            let client = fleet.start_client(0, VOLUME_NAME, ClientKind::Libnbd).await.unwrap();

            client.get_connection().close_at_proxy(end);

            assert_command_refused(fleet.replace_volume(false).await);
            fleet.unlock_volume().await.unwrap();
            fleet.replace_volume(false).await.unwrap();
        });
    }
}

#[test]
fn drops_original_of_resent_write_that_arrives_after_next_write() {
    run_by_id_and_name(async |fleet| {
        let guest = fleet.start_writer(0).await;
        let connection = guest.get_connection();
        connection.stall();
        let write = guest.write(0);
        sleep(SHORT_DELAY).await;
        connection.close_client_side();
        write.await.unwrap();
        let value = guest.write(0).await.unwrap();

        connection.resume();

        sleep(LONG_DELAY).await;
        assert_eq!(guest.read(0).await, Ok(value));
    });
}

#[test]
fn drops_write_of_dead_guest_that_proxy_forwards_without_its_close() {
    run_by_id_and_name(async |fleet| {
        let guest = fleet.start_writer(0).await;
        let connection = guest.get_connection();
        connection.stall();
        drop(guest.write(0));
        sleep(SHORT_DELAY).await;
        connection.hide_client_close();
        guest.kill();
        let successor = fleet.restart_guest(&guest).await.unwrap();
        let value = successor.write(0).await.unwrap();

        connection.resume();

        sleep(LONG_DELAY).await;
        assert_eq!(successor.read(0).await, Ok(value));
        assert!(!connection.is_open_at_gateway());
    });
}

#[test]
fn drops_write_of_dead_guest_after_successor_has_migrated_away_and_back() {
    run_by_id_and_name(async |fleet| {
        let guest = fleet.start_writer(0).await;
        let connection = guest.get_connection();
        connection.stall();
        drop(guest.write(0));
        sleep(SHORT_DELAY).await;
        connection.hide_client_close();
        guest.kill();
        let successor = fleet.restart_guest(&guest).await.unwrap();
        fleet.migrate_guest(&successor, 1).await.unwrap();
        let value = successor.write(0).await.unwrap();
        fleet.migrate_guest(&successor, 0).await.unwrap();

        connection.resume();

        sleep(LONG_DELAY).await;
        assert_eq!(successor.read(0).await, Ok(value));
        successor.write(0).await.unwrap();
    });
}

#[test]
fn drops_write_that_dead_client_left_in_paused_gateway() {
    run_by_name(async |fleet| {
        let client = fleet.start_client(0, VOLUME_NAME, ClientKind::Libnbd).await.unwrap();
        fleet.pause_gateway(0);
        drop(client.write(0));
        sleep(SHORT_DELAY).await;
        client.kill();
        let successor = fleet.create_client(0, VOLUME_NAME, ClientKind::Libnbd);
        let write = successor.write(0);
        sleep(SHORT_DELAY).await;

        fleet.remove_faults();

        let value = write.await.unwrap();
        sleep(LONG_DELAY).await;
        assert_eq!(successor.read(0).await, Ok(value));
    });
}

#[test]
fn keeps_connection_of_guest_beside_newer_writer_of_another_range() {
    run_by_name(async |fleet| {
        let guest = fleet.start_writer(0).await;
        let other_client = fleet.start_client(0, VOLUME_NAME, ClientKind::Libnbd).await.unwrap();
        other_client.write(1).await.unwrap();

        guest.write(0).await.unwrap();

        assert_eq!(guest.count_connections(), 1);
    });
}

#[test]
fn keeps_admitting_new_guest_when_connection_of_old_one_times_out() {
    run_with(NAMINGS, &[ListenerKind::Remote], async |fleet| {
        // An unlock keeps the claim of a QEMU until its connection has timed out.
        let guest = match is_by_id(fleet) {
            true => fleet.start_guest(0).await,
            false => fleet.start_client(0, VOLUME_NAME, ClientKind::Libnbd).await,
        };
        let guest = guest.unwrap();
        guest.write(0).await.unwrap();
        guest.get_connection().make_half_open();
        guest.kill();
        fleet.revert_volume(true).await.unwrap();
        fleet.unlock_volume().await.unwrap();
        let successor = fleet.start_writer(0).await;

        sleep(DEAD_CLIENT_TIMEOUT + SHORT_DELAY).await;

        successor.write(0).await.unwrap();
        successor.get_connection().close_at_proxy(StreamEnd::Reset);
        successor.write(0).await.unwrap();
    });
}

#[test]
fn admits_new_guest_by_unlock_once_connection_of_locked_qemu_has_timed_out() {
    run_with(&[Naming::BareName], &[ListenerKind::Remote], async |fleet| {
        let guest = fleet.start_writer(0).await;
        guest.get_connection().make_half_open();
        guest.kill();
        fleet.revert_volume(true).await.unwrap();
        fleet.unlock_volume().await.unwrap();
        assert_eq!(fleet.get_claim_state(0), Some(ClaimState::Locked));

        sleep(DEAD_CLIENT_TIMEOUT + SHORT_DELAY).await;
        fleet.unlock_volume().await.unwrap();

        let successor = fleet.start_writer(0).await;
        successor.get_connection().close_at_proxy(StreamEnd::Reset);
        successor.write(0).await.unwrap();
    });
}
