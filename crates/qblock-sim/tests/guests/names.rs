//! A name is given to another volume or snapshot (W4).

use qblock_protocol::message::control::VolumeCommand;
use qblock_sim::RuleAction;
use qblock_sim::fleet::{ClientKind, GuestError, StreamEnd};
use tokio::time::sleep;

use crate::support::{
    SHORT_DELAY, assert_command_refused, assert_gateway_usable, assert_write_refused, close_volume,
    is_by_id, recover, run_by_id_and_name, run_by_name, run_on_raft, run_replacement,
};

#[test]
fn gives_errors_to_guest_of_replaced_volume() {
    for restarts_gateway in [false, true] {
        run_by_id_and_name(async |fleet| {
            let guest = fleet.start_writer(0).await;
            guest.get_connection().close_at_proxy(StreamEnd::Reset);
            fleet.inspect_export(0).await.unwrap();
            fleet.replace_volume(true).await.unwrap();
            run_replacement(fleet, 1).await;
            if restarts_gateway {
                fleet.restart_gateway(0);
            }

            guest.read(0).await.unwrap_err();

            assert_write_refused(&guest).await;
            fleet.restart_leader();
            assert_gateway_usable(fleet, &guest).await;
        });
    }
}

#[test]
fn gives_errors_to_guest_of_replaced_volume_after_rebuild() {
    for creates_after_rebuild in [false, true] {
        run_on_raft(async |fleet| {
            let guest = fleet.start_writer(0).await;
            fleet.kill_gateway(0);
            fleet.run_command(VolumeCommand::Delete { is_forced: true }).await.unwrap();
            if !creates_after_rebuild {
                fleet.create_volume().await.unwrap();
            }
            fleet.rebuild_controllers().await;
            if creates_after_rebuild {
                fleet.create_volume().await.unwrap();
            }

            recover(fleet).await;

            guest.read(0).await.unwrap_err();
            assert_write_refused(&guest).await;
        });
    }
}

#[test]
fn opens_current_volume_on_gateway_that_was_cut_off_during_reuse_of_name() {
    run_by_name(async |fleet| {
        let old_value = fleet.inspect_export(0).await.unwrap();
        sleep(SHORT_DELAY).await;
        fleet.isolate_gateway(0, RuleAction::Drop);
        fleet.run_command(VolumeCommand::ForceRename { new_name: "former".into() }).await.unwrap();
        fleet.create_volume().await.unwrap();
        let new_value = fleet.inspect_export(1).await.unwrap();
        fleet.stop_controllers();
        fleet.restore_gateway(0);

        assert_eq!(fleet.inspect_export(0).await, Ok(new_value));

        assert_ne!(new_value, old_value);
    });
}

#[test]
fn gives_errors_to_reader_of_replaced_snapshot_until_unlock() {
    run_by_id_and_name(async |fleet| {
        let guest = fleet.start_writer(0).await;
        fleet.create_snapshot("daily").await.unwrap();
        let reader = fleet.start_client(1, "disk@daily", ClientKind::Qemu).await.unwrap();
        fleet.restart_gateway(1);
        let value = guest.write(0).await.unwrap();
        fleet.delete_snapshot("daily").await.unwrap();
        fleet.create_snapshot("daily").await.unwrap();

        reader.read(0).await.unwrap_err();

        reader.kill();
        fleet.unlock_volume().await.unwrap();
        let next_reader = fleet.start_client(1, "disk@daily", ClientKind::Qemu).await.unwrap();
        assert_eq!(next_reader.read(0).await, Ok(value));
        guest.write(0).await.unwrap();
        close_volume(fleet, &guest).await;
        assert_command_refused(fleet.replace_volume(false).await);
    });
}

#[test]
fn reuses_name_by_id_on_gateway_that_restarted_under_migrated_guest() {
    run_by_id_and_name(async |fleet| {
        let guest = fleet.start_writer(0).await;
        fleet.restart_gateway(0);
        sleep(SHORT_DELAY).await;
        fleet.migrate_guest(&guest, 1).await.unwrap();
        guest.write(0).await.unwrap();
        close_volume(fleet, &guest).await;

        fleet.replace_volume(false).await.unwrap();

        if !is_by_id(fleet) {
            assert!(matches!(fleet.inspect_export(0).await, Err(GuestError::HandshakeRefused(_))));
            fleet.unlock_volume().await.unwrap();
        }
        fleet.start_writer(0).await;
    });
}

#[test]
fn reuses_name_after_unlock_of_killed_guest() {
    run_by_name(async |fleet| {
        let guest = fleet.start_writer(0).await;
        fleet.restart_gateway(0);
        guest.kill();
        fleet.unlock_volume().await.unwrap();

        fleet.replace_volume(false).await.unwrap();

        fleet.restart_gateway(0);
        fleet.start_writer(0).await;
    });
}
