//! Reloads of a gateway under a running guest.

use std::time::Duration;

use qblock_gateway::ReloadError;
use qblock_protocol::message::block::{Accept, Read};
use qblock_protocol::message::control::{PollSession, RenewAttachment, RenewSession};
use qblock_sim::fleet::{
    ClientKind, Fleet, FleetOptions, Naming, VOLUME_NAME, format_gateway_name,
};
use qblock_sim::{Message, RuleAction};
use tokio::time::{Instant, sleep, timeout};

use crate::support::{
    LONG_DELAY, NAMINGS, SHORT_DELAY, assert_command_refused, assert_write_refused, close_volume,
    recover, run_by_id_and_name, run_by_name, run_replacement, start_bare_guest,
    start_multi_attach_guests,
};

async fn request_reload(fleet: &Fleet, gateway_index: usize) -> Result<(), ReloadError> {
    let name = format_gateway_name(gateway_index);
    fleet.cluster().reload_nbd_gateway(&name).await.expect("the gateway is running")
}

/// Returns before the next executable has run.
async fn reload_gateway(fleet: &Fleet, gateway_index: usize) {
    request_reload(fleet, gateway_index).await.unwrap();
}

#[test]
fn keeps_connection_takes_new_epoch_and_loses_no_client() {
    run_by_id_and_name(async |fleet| {
        let guest = fleet.start_writer(0).await;

        for _ in 0..3 {
            let (old_epoch, write) = (fleet.get_entry().attach_epoch, guest.write(0));
            reload_gateway(fleet, 0).await;
            write.await.unwrap();
            let value = guest.write(0).await.unwrap();

            assert_eq!(guest.read(0).await, Ok(value));
            let entry = fleet.get_entry();
            assert!(entry.attach_epoch > old_epoch && entry.unclean_epoch.is_none(), "{entry:?}");
        }

        assert_eq!(guest.count_connections(), 1);
        close_volume(fleet, &guest).await;
        fleet.replace_volume(false).await.unwrap();
    });
}

#[test]
fn refuses_second_guest_during_and_after_reload() {
    run_by_id_and_name(async |fleet| {
        let guest = fleet.start_writer(0).await;
        let second_guest = start_bare_guest(fleet, 1).await;

        reload_gateway(fleet, 0).await;

        assert_write_refused(&second_guest).await;
        guest.write(0).await.unwrap();
    });
}

#[test]
fn fences_old_guest_after_takeover_during_reload() {
    run_by_id_and_name(async |fleet| {
        let guest = fleet.start_writer(0).await;
        reload_gateway(fleet, 0).await;
        fleet.pause_gateway(0);
        let write = guest.write(0);

        run_replacement(fleet, 1).await;
        recover(fleet).await;

        write.await.unwrap_err();
        assert_write_refused(&guest).await;
        reload_gateway(fleet, 0).await;
        assert_write_refused(&guest).await;
    });
}

#[test]
fn fails_write_that_waited_through_takeover_of_multi_attach_volume() {
    for &naming in NAMINGS {
        Fleet::run(
            FleetOptions { is_multi_attach: true, ..FleetOptions::new(naming) },
            async |fleet| {
                let (guest, other_guest) = start_multi_attach_guests(fleet).await;
                reload_gateway(fleet, 0).await;
                fleet.isolate_gateway(0, RuleAction::Drop);
                let write = guest.write(0);

                let value = other_guest.write(0).await.unwrap();
                recover(fleet).await;

                write.await.unwrap_err();
                assert_eq!(other_guest.read(0).await, Ok(value));
                guest.write(0).await.unwrap();
            },
        );
    }
}

#[test]
fn fails_write_that_waited_in_paused_connection_through_takeover() {
    let options = FleetOptions { is_multi_attach: true, ..FleetOptions::new(Naming::BareName) };
    Fleet::run(options, async |fleet| {
        let (other_guest, guest) =
            (fleet.start_guest(1).await.unwrap(), fleet.start_writer(0).await);
        // The read keeps the connection pausing, while the leader takes its gateway for silent.
        fleet.block_messages(0, RuleAction::Hold, Message::is_request::<Read>);
        let read = guest.read(1);
        fleet.block_messages(0, RuleAction::Hold, Message::is_request::<PollSession>);
        fleet.block_messages(0, RuleAction::Hold, Message::is_request::<RenewSession>);
        sleep(SHORT_DELAY * 3).await;
        let take_over = async {
            sleep(SHORT_DELAY).await;
            let write = guest.write(0);
            let value = other_guest.write(0).await.unwrap();
            fleet.remove_faults();
            (write, value)
        };

        let ((), (write, value)) = tokio::join!(reload_gateway(fleet, 0), take_over);

        read.await.unwrap();
        write.await.unwrap_err();
        assert_eq!(other_guest.read(0).await, Ok(value));
    });
}

#[test]
fn completes_migration_across_reloads_of_both_gateways() {
    run_by_id_and_name(async |fleet| {
        let guest = fleet.start_writer(0).await;
        fleet.start_migration(&guest, 1).await.unwrap();

        reload_gateway(fleet, 0).await;
        reload_gateway(fleet, 1).await;

        guest.write(0).await.unwrap();
        guest.finish_migration();
        guest.write(0).await.unwrap();
    });
}

#[test]
fn keeps_lost_client_from_before_reload() {
    run_by_name(async |fleet| {
        let guest = fleet.start_guest(0).await.unwrap();
        let reader = fleet.start_client(0, VOLUME_NAME, ClientKind::Libnbd).await.unwrap();
        guest.kill();
        sleep(SHORT_DELAY).await;

        reload_gateway(fleet, 0).await;
        reader.shut_down();

        sleep(LONG_DELAY).await;
        assert_command_refused(fleet.replace_volume(false).await);
    });
}

#[test]
fn drops_write_of_dead_guest_whose_successor_has_written_before_reload() {
    run_by_id_and_name(async |fleet| {
        let guest = fleet.start_writer(0).await;
        let (connection, _write) = (guest.get_connection(), guest.write(0));
        connection.stall();
        connection.hide_client_close();
        sleep(SHORT_DELAY).await;
        guest.kill();
        let successor = fleet.restart_guest(&guest).await.unwrap();
        let value = successor.write(0).await.unwrap();

        reload_gateway(fleet, 0).await;
        connection.resume();

        sleep(SHORT_DELAY).await;
        assert!(!connection.is_open_at_gateway());
        assert_eq!(successor.read(0).await, Ok(value));
    });
}

#[test]
fn refuses_reload_without_leader_and_keeps_writing() {
    run_by_id_and_name(async |fleet| {
        let guest = fleet.start_writer(0).await;
        fleet.stop_controllers();

        let result = request_reload(fleet, 0).await;

        assert!(matches!(result, Err(ReloadError::NoLeader)), "result={result:?}");
        guest.write(0).await.unwrap();
    });
}

#[test]
fn reads_at_once_and_writes_later_if_leader_fails_during_reload() {
    run_by_id_and_name(async |fleet| {
        let guest = fleet.start_writer(0).await;
        reload_gateway(fleet, 0).await;
        fleet.stop_controllers();

        guest.read(0).await.unwrap();
        let write = guest.write(0);
        sleep(SHORT_DELAY * 4).await;

        assert!(guest.is_waiting());
        fleet.restore_cluster();
        write.await.unwrap();
    });
}

#[test]
fn continues_after_reload_whose_predecessor_has_not_renewed_its_attachment() {
    run_by_id_and_name(async |fleet| {
        let guest = fleet.start_writer(0).await;
        fleet.block_messages(0, RuleAction::Drop, Message::is_reply::<RenewAttachment>);
        reload_gateway(fleet, 0).await;

        reload_gateway(fleet, 0).await;

        fleet.remove_faults();
        let value = guest.write(0).await.unwrap();
        assert_eq!(guest.read(0).await, Ok(value));
    });
}

#[test]
fn serves_other_connections_while_slow_one_drains_and_cancels_if_that_takes_too_long() {
    for (outage, is_reloaded) in [(SHORT_DELAY * 2, true), (SHORT_DELAY * 12, false)] {
        Fleet::run(FleetOptions::new(Naming::BareName), async |fleet| {
            let guest = fleet.start_writer(0).await;
            let reader = fleet.start_client(0, VOLUME_NAME, ClientKind::Libnbd).await.unwrap();
            fleet.block_messages(0, RuleAction::Hold, Message::is_request::<Accept>);
            let write = guest.write(1);
            sleep(SHORT_DELAY).await;
            let read_during_outage = async {
                let end_time = Instant::now() + outage;
                while Instant::now() < end_time {
                    timeout(Duration::from_millis(250), reader.read(0)).await.unwrap().unwrap();
                    sleep(Duration::from_millis(50)).await;
                }
                fleet.remove_faults();
            };

            let (result, ()) = tokio::join!(request_reload(fleet, 0), read_during_outage);

            assert_eq!(result.is_ok(), is_reloaded, "result={result:?}");
            write.await.unwrap();
            guest.write(0).await.unwrap();
        });
    }
}
