//! Live migrations (W6).

use qblock_protocol::message::control::PollSession;
use qblock_sim::{Message, RuleAction};
use std::time::Duration;

use qblock_sim::fleet::{ClientKind, Fleet, GuestError, ListenerKind, StreamEnd, VOLUME_NAME};
use tokio::time::sleep;

use crate::support::{
    LONG_DELAY, NAMINGS, SHORT_DELAY, assert_command_refused, assert_write_refused, is_by_id,
    recover, run_by_id, run_by_id_and_name, run_by_name, run_on_raft, run_replacement, run_with,
    start_bare_guest,
};

#[test]
fn migrates_there_and_back_with_and_without_writes() {
    for write_mask in 0..8 {
        run_with(NAMINGS, &[ListenerKind::Unix], async |fleet| {
            let guest = fleet.start_guest(0).await.unwrap();
            for gateway_index in [1, 0, 2, 0] {
                let write_if = async |bit: u8| {
                    if write_mask & bit != 0 {
                        guest.write(0).await.unwrap();
                    }
                };
                write_if(1).await;
                fleet.start_migration(&guest, gateway_index).await.unwrap();
                write_if(2).await;
                guest.finish_migration();
                write_if(4).await;
            }

            guest.write(0).await.unwrap();
            assert_eq!(guest.count_connections(), 5);
        });
    }
}

#[test]
fn refuses_source_that_continues_after_hand_over() {
    run_by_id_and_name(async |fleet| {
        let source = fleet
            .start_client(0, &fleet.issue_export_name(0).await, ClientKind::Qemu)
            .await
            .unwrap();
        source.write(0).await.unwrap();
        fleet.transfer_volume(Some(0), 1).await.unwrap();
        let destination =
            fleet.start_client(1, source.export_name(), ClientKind::Qemu).await.unwrap();
        destination.write(0).await.unwrap();
        destination.shut_down();
        sleep(SHORT_DELAY).await;

        assert_write_refused(&source).await;
    });
}

#[test]
fn refuses_destination_after_withdrawal() {
    run_by_id_and_name(async |fleet| {
        let guest = fleet.start_writer(0).await;
        fleet.transfer_volume(Some(0), 1).await.unwrap();
        let destination =
            fleet.start_client(1, guest.export_name(), ClientKind::Qemu).await.unwrap();
        fleet.restart_gateway(0);
        fleet.transfer_volume(Some(0), 0).await.unwrap();
        guest.read(0).await.unwrap();

        assert_write_refused(&destination).await;

        guest.write(0).await.unwrap();
    });
}

#[test]
fn migrates_again_after_failed_migration() {
    run_by_id_and_name(async |fleet| {
        let guest = fleet.start_writer(0).await;
        fleet.start_migration(&guest, 1).await.unwrap();
        guest.abort_migration();
        fleet.transfer_volume(Some(0), 0).await.unwrap();
        guest.write(0).await.unwrap();

        fleet.migrate_guest(&guest, 1).await.unwrap();

        guest.write(0).await.unwrap();
    });
}

#[test]
fn cancels_only_transfer_of_bare_name_when_source_reconnects_and_writes() {
    for restarts_gateway in [false, true] {
        run_by_id_and_name(async |fleet| {
            let guest = fleet.start_writer(0).await;
            fleet.start_migration(&guest, 1).await.unwrap();
            match restarts_gateway {
                true => fleet.restart_gateway(0),
                false => guest.get_connection().close_at_proxy(StreamEnd::Reset),
            }
            guest.write(0).await.unwrap();

            guest.finish_migration();

            if is_by_id(fleet) {
                guest.write(0).await.unwrap();
            } else {
                assert_write_refused(&guest).await;
            }
        });
    }
}

#[test]
fn migrates_back_to_gateway_that_restarted_under_idle_guest() {
    run_by_id_and_name(async |fleet| {
        let guest = fleet.start_writer(0).await;
        fleet.stop_gateway(0).await;
        fleet.start_gateway(0);
        sleep(SHORT_DELAY).await;
        fleet.migrate_guest(&guest, 1).await.unwrap();
        guest.write(0).await.unwrap();

        fleet.migrate_guest(&guest, 0).await.unwrap();

        guest.write(0).await.unwrap();
    });
}

#[test]
fn completes_migration_whose_destination_restarts_before_first_write_on_source() {
    run_by_id_and_name(async |fleet| {
        let guest = fleet.start_guest(0).await.unwrap();
        fleet.start_migration(&guest, 1).await.unwrap();
        fleet.restart_gateway(1);
        guest.write(0).await.unwrap();

        guest.finish_migration();

        guest.write(0).await.unwrap();
    });
}

#[test]
fn completes_migration_across_rebuild_of_controllers() {
    run_on_raft(async |fleet| {
        let guest = fleet.start_writer(0).await;
        fleet.start_migration(&guest, 1).await.unwrap();
        fleet.rebuild_controllers().await;
        sleep(LONG_DELAY).await;
        guest.write(0).await.unwrap();

        guest.finish_migration();

        guest.write(0).await.unwrap();
    });
}

#[test]
fn keeps_admitting_migrated_guest_after_second_transfer_beside_reader() {
    for gateway_index in [0, 2] {
        run_by_id_and_name(async |fleet| {
            let guest = fleet.start_writer(0).await;
            fleet.start_client(0, VOLUME_NAME, ClientKind::Libnbd).await.unwrap();
            fleet.migrate_guest(&guest, 1).await.unwrap();

            fleet.start_migration(&guest, gateway_index).await.unwrap();

            guest.write(0).await.unwrap();
            guest.finish_migration();
            guest.write(0).await.unwrap();
        });
    }
}

#[test]
fn completes_migration_whose_destination_missed_attach_of_source() {
    run_by_id_and_name(async |fleet| {
        let guest = fleet.start_guest(0).await.unwrap();
        fleet.start_migration(&guest, 1).await.unwrap();
        fleet.block_controllers(1, RuleAction::Drop);
        guest.write(0).await.unwrap();
        guest.finish_migration();
        let write = guest.write(0);
        sleep(Duration::from_millis(2400)).await;

        fleet.remove_faults();

        write.await.unwrap();
    });
}

#[test]
fn completes_migration_beside_paused_reader_on_third_gateway() {
    run_by_id_and_name(async |fleet| {
        start_bare_guest(fleet, 2).await;
        let guest = fleet.start_guest(0).await.unwrap();
        fleet.pause_gateway(2);
        fleet.start_migration(&guest, 1).await.unwrap();
        guest.write(0).await.unwrap();

        guest.finish_migration();

        guest.write(0).await.unwrap();
    });
}

#[test]
fn refuses_transfer_instead_of_guest_if_destination_has_lost_reader() {
    run_with(NAMINGS, &[ListenerKind::Remote], async |fleet| {
        let reader = fleet.start_client(1, VOLUME_NAME, ClientKind::Libnbd).await.unwrap();
        reader.get_connection().close_at_proxy(StreamEnd::Reset);
        let guest = fleet.start_writer(0).await;
        if !is_by_id(fleet) {
            assert_command_refused(fleet.transfer_volume(Some(0), 1).await);
            guest.write(0).await.unwrap();
            fleet.unlock_volume().await.unwrap();
        }

        fleet.migrate_guest(&guest, 1).await.unwrap();

        guest.write(0).await.unwrap();
    });
}

#[test]
fn closes_connection_that_predates_transfer_once() {
    run_by_name(async |fleet| {
        let source = fleet.start_writer(0).await;
        let destination = start_bare_guest(fleet, 1).await;
        fleet.transfer_volume(Some(0), 1).await.unwrap();
        source.shut_down();

        destination.write(0).await.unwrap();

        assert_eq!(destination.count_connections(), 2);
    });
}

#[test]
fn refuses_id_on_destination_that_has_missed_withdrawal() {
    run_by_id(async |fleet| {
        let guest = fleet.start_writer(0).await;
        fleet.transfer_volume(Some(0), 1).await.unwrap();
        let destination =
            fleet.start_client(1, guest.export_name(), ClientKind::Qemu).await.unwrap();
        fleet.block_messages(1, RuleAction::Hold, Message::is_reply::<PollSession>);
        fleet.transfer_volume(Some(0), 0).await.unwrap();

        assert_write_refused(&destination).await;

        guest.write(0).await.unwrap();
    });
}

#[test]
fn refuses_transfer_from_reader_beside_writer() {
    run_by_id_and_name(async |fleet| {
        let guest = fleet.start_writer(0).await;
        start_bare_guest(fleet, 1).await;

        assert_command_refused(fleet.transfer_volume(Some(1), 2).await);

        guest.write(0).await.unwrap();
    });
}

/// The destination's guest can be a replacement, and the source's can still run.
#[test]
fn refuses_transfer_back_to_source_that_was_silent_at_hand_over() {
    for has_written in [false, true] {
        run_by_name(async |fleet| {
            let guest = fleet.start_guest(0).await.unwrap();
            if has_written {
                guest.write(0).await.unwrap();
            }
            fleet.transfer_volume(Some(0), 1).await.unwrap();
            fleet.pause_gateway(0);
            fleet.start_writer(1).await;
            recover(fleet).await;

            assert_command_refused(fleet.transfer_volume(Some(1), 0).await);

            assert_write_refused(&guest).await;
        });
    }
}

/// The source is responsive again at the destination's first write, so only the fence shows the failover.
#[test]
fn refuses_transfer_back_to_source_that_was_fenced_during_transfer() {
    run_by_name(async |fleet| {
        let guest = fleet.start_writer(0).await;
        fleet.transfer_volume(Some(0), 1).await.unwrap();
        fleet.pause_gateway(0);
        let replacement = start_bare_guest(fleet, 1).await;
        guest.get_connection().close_at_proxy(StreamEnd::Close);
        recover(fleet).await;
        replacement.write(0).await.unwrap();

        assert_command_refused(fleet.transfer_volume(Some(1), 0).await);

        assert_write_refused(&guest).await;
    });
}

#[test]
fn refuses_older_guest_on_destination_after_source_has_written() {
    run_by_name(async |fleet| {
        let older_guest = start_bare_guest(fleet, 1).await;
        let guest = start_bare_guest(fleet, 0).await;
        fleet.transfer_volume(Some(0), 1).await.unwrap();

        guest.write(0).await.unwrap();

        assert_write_refused(&older_guest).await;
    });
}

/// The migration is under way, but the incoming QEMU opens the export only after the transfer has ended.
async fn assert_late_destination_refused(fleet: &Fleet, end_transfer: impl AsyncFnOnce()) {
    let guest = fleet.start_writer(0).await;
    fleet.transfer_volume(Some(0), 1).await.unwrap();
    end_transfer().await;
    recover(fleet).await;

    match guest.connect_destination(1).await {
        Ok(()) => {
            guest.finish_migration();
            assert_write_refused(&guest).await;
        }
        // The guest stays on the source, where a deleted volume gives `EIO`.
        Err(error) => {
            assert!(
                matches!(error, GuestError::HandshakeRefused(_) | GuestError::NotPermitted(_)),
                "error={error:?}"
            );
            guest.write(0).await.unwrap_err();
        }
    }
}

#[test]
fn refuses_guest_whose_destination_opens_after_forced_revert() {
    run_by_id_and_name(async |fleet| {
        assert_late_destination_refused(fleet, async || fleet.revert_volume(true).await.unwrap())
            .await;
    });
}

#[test]
fn refuses_guest_whose_destination_opens_after_reuse_of_name() {
    run_by_id_and_name(async |fleet| {
        assert_late_destination_refused(fleet, async || fleet.replace_volume(true).await.unwrap())
            .await;
    });
}

#[test]
fn refuses_guest_whose_destination_opens_after_failover() {
    run_by_id_and_name(async |fleet| {
        let fail_over = async || {
            fleet.pause_gateway(0);
            run_replacement(fleet, 2).await;
        };
        assert_late_destination_refused(fleet, fail_over).await;
    });
}
