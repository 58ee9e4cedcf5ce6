//! Reverts, detaches and unlocks under guests (W1, W3, W9).

use qblock_protocol::message::block::Read;
use qblock_protocol::message::control::{ReportClaims, VolumeCommand};
use qblock_sim::{Message, RuleAction};
use std::time::Duration;

use qblock_protocol::{BlockIndex, BlockKey, ClaimState, GroupId};
use qblock_sim::fleet::{
    ClientKind, Fleet, FleetOptions, GATEWAY_COUNT, ListenerKind, NODE_COUNT, Naming, StreamEnd,
    VOLUME_NAME,
};
use tokio::time::{Instant, sleep};

use crate::support::{
    LONG_DELAY, SHORT_DELAY, assert_command_refused, assert_gateway_usable, assert_write_refused,
    close_volume, recover, run_by_id, run_by_id_and_name, run_by_name, run_replacement, run_with,
    start_bare_guest,
};

#[test]
fn refuses_guest_after_forced_revert() {
    for restarts_gateway in [false, true] {
        run_by_id_and_name(async |fleet| {
            let guest = fleet.start_guest(0).await.unwrap();
            let initial_value = guest.read(0).await.unwrap();
            guest.write(0).await.unwrap();
            assert_command_refused(fleet.revert_volume(false).await);
            if restarts_gateway {
                fleet.kill_gateway(0);
            }

            fleet.revert_volume(true).await.unwrap();

            recover(fleet).await;
            guest.read(0).await.unwrap_err();
            assert_write_refused(&guest).await;
            assert_eq!(fleet.inspect_export(1).await, Ok(initial_value));
            assert_gateway_usable(fleet, &guest).await;
        });
    }
}

#[test]
fn refuses_read_of_displaced_guest_only_after_revert() {
    run_by_name(async |fleet| {
        let guest = start_bare_guest(fleet, 0).await;
        run_replacement(fleet, 1).await;
        guest.read(0).await.unwrap();

        fleet.revert_volume(false).await.unwrap();

        guest.read(0).await.unwrap_err();
    });
}

#[test]
fn ends_overlapping_claim_of_killed_guest_only_with_unlock_that_lifts_no_restriction() {
    run_by_name(async |fleet| {
        let displaced = start_bare_guest(fleet, 2).await;
        let writer = fleet.start_writer(1).await;
        let overlapping = start_bare_guest(fleet, 0).await;
        displaced.kill();
        overlapping.kill();
        writer.shut_down();
        sleep(SHORT_DELAY).await;

        fleet.unlock_volume().await.unwrap();

        assert_command_refused(fleet.revert_volume(false).await);
        fleet.unlock_volume().await.unwrap();
        fleet.start_writer(0).await;
    });
}

#[test]
fn keeps_refusing_connected_guest_after_unlock() {
    for is_revert in [false, true] {
        run_by_name(async |fleet| {
            let guest = fleet.start_writer(0).await;
            if is_revert {
                fleet.revert_volume(true).await.unwrap();
            } else {
                fleet.detach_volume(None, true).await.unwrap();
                run_replacement(fleet, 1).await;
            }
            assert_write_refused(&guest).await;

            fleet.unlock_volume().await.unwrap();

            assert_write_refused(&guest).await;
            fleet.restart_gateway(0);
            assert_write_refused(&guest).await;
            assert_gateway_usable(fleet, &guest).await;
        });
    }
}

#[test]
fn drops_write_of_dead_guest_that_arrives_after_revert_and_unlock() {
    for waits_in_proxy in [false, true] {
        run_by_id_and_name(async |fleet| {
            let guest = fleet.start_guest(0).await.unwrap();
            let (initial_value, connection) =
                (guest.read(0).await.unwrap(), guest.get_connection());
            guest.write(0).await.unwrap();
            if waits_in_proxy {
                connection.stall()
            } else {
                fleet.pause_gateway(0)
            }
            drop(guest.write(0));
            sleep(SHORT_DELAY).await;
            connection.hide_client_close();
            guest.kill();
            fleet.revert_volume(true).await.unwrap();
            fleet.unlock_volume().await.unwrap();

            connection.resume();
            recover(fleet).await;

            assert_eq!(fleet.inspect_export(1).await, Ok(initial_value));
        });
    }
}

#[test]
fn refuses_guest_after_forced_detach() {
    for has_written in [false, true] {
        run_by_id_and_name(async |fleet| {
            let guest = fleet.start_guest(0).await.unwrap();
            if has_written {
                guest.write(0).await.unwrap();
            }
            start_bare_guest(fleet, 1).await;
            fleet.restart_gateway(0);

            fleet.detach_volume(None, true).await.unwrap();

            assert_write_refused(&guest).await;
        });
    }
}

#[test]
fn refuses_migrated_guest_that_has_not_written_after_forced_detach() {
    run_by_id_and_name(async |fleet| {
        let guest = fleet.start_writer(0).await;
        fleet.start_client(0, VOLUME_NAME, ClientKind::Libnbd).await.unwrap();
        fleet.migrate_guest(&guest, 1).await.unwrap();

        fleet.detach_volume(None, true).await.unwrap();

        assert_write_refused(&guest).await;
    });
}

#[test]
fn admits_write_of_other_gateway_directly_after_forced_detach() {
    run_by_name(async |fleet| {
        fleet.start_writer(0).await.kill();
        sleep(SHORT_DELAY).await;
        let second_guest = start_bare_guest(fleet, 1).await;
        fleet.pause_gateway(1);
        fleet.detach_volume(None, true).await.unwrap();
        let write = second_guest.write(0);
        sleep(Duration::from_secs(2)).await;

        fleet.remove_faults();

        write.await.unwrap();
    });
}

#[test]
fn keeps_lock_of_forced_revert_after_its_guest_has_quit() {
    run_by_name(async |fleet| {
        let guest = fleet.start_writer(0).await;
        fleet.revert_volume(true).await.unwrap();

        guest.shut_down();

        sleep(LONG_DELAY).await;
        assert_eq!(fleet.get_claim_state(0), Some(ClaimState::Locked));
        let successor = fleet.create_client(0, VOLUME_NAME, ClientKind::Qemu);
        assert_write_refused(&successor).await;
        assert_gateway_usable(fleet, &successor).await;
    });
}

#[test]
fn detaches_id_without_force_only_while_it_has_no_connection() {
    run_by_id(async |fleet| {
        let guest = fleet.start_writer(0).await;
        assert_command_refused(fleet.detach_volume(None, false).await);
        assert_command_refused(fleet.attach_volume(1, false).await);
        assert_eq!(fleet.attach_volume(0, false).await.unwrap(), guest.export_name());
        guest.get_connection().close_at_proxy(StreamEnd::Close);

        fleet.detach_volume(None, false).await.unwrap();

        assert_write_refused(&guest).await;
    });
}

#[test]
fn refuses_guest_of_bare_name_after_attachment_has_come_and_gone() {
    run_by_id(async |fleet| {
        let guest = start_bare_guest(fleet, 0).await;
        assert_command_refused(fleet.attach_volume(1, false).await);
        let replacement = fleet.start_writer(1).await;

        close_volume(fleet, &replacement).await;

        assert_write_refused(&guest).await;
    });
}

#[test]
fn fails_either_open_or_unforced_command_that_overlap() {
    for delay in (0..40).step_by(3).map(Duration::from_millis) {
        run_with(&[Naming::BareName], &[ListenerKind::Unix], async |fleet| {
            let volume_id = fleet.get_entry().volume_id;
            let open = async {
                sleep(delay).await;
                fleet.start_guest(0).await
            };

            let (result, guest) = tokio::join!(biased; fleet.run_command(VolumeCommand::Rename { new_name: "other".into() }), open);

            assert_ne!(result.is_ok(), guest.is_ok(), "result={result:?}, delay={delay:?}");
            if let Ok(guest) = guest {
                assert_eq!(fleet.get_entry().volume_id, volume_id);
                guest.write(0).await.unwrap();
            }
        });
    }
}

#[test]
fn continues_guest_across_snapshots() {
    run_by_id_and_name(async |fleet| {
        let guest = fleet.start_guest(0).await.unwrap();

        for snapshot_name in ["first", "second"] {
            let write = guest.write(0);
            fleet.create_snapshot(snapshot_name).await.unwrap();
            write.await.unwrap();
        }
        fleet.pause_gateway(0);
        fleet.create_snapshot("third").await.unwrap();
        recover(fleet).await;

        guest.write(0).await.unwrap();
    });
}

#[test]
fn keeps_refusing_write_that_was_queued_before_revert_and_unlock() {
    run_by_name(async |fleet| {
        let start_client = async || fleet.start_client(0, VOLUME_NAME, ClientKind::Libnbd).await;
        let (guest, other_client) = (start_client().await.unwrap(), start_client().await.unwrap());
        guest.write(0).await.unwrap();
        let initial_value = guest.read(1).await.unwrap();
        let network = fleet.cluster().network();
        let rule_id = network.add_rule(RuleAction::Hold, |message| {
            let is_in_block_1 = |read: Read| read.blocks[0].block_index != BlockIndex::ZERO;
            message.is_from("gateway-0") && message.decode_request().is_some_and(is_in_block_1)
        });
        let write = guest.write(1);
        fleet.block_controllers(0, RuleAction::Hold);
        fleet.revert_volume(true).await.unwrap();
        fleet.remove_faults();
        sleep(SHORT_DELAY).await;
        other_client.write(0).await.unwrap_err();
        fleet.unlock_volume().await.unwrap();
        let successor = fleet.create_client(0, VOLUME_NAME, ClientKind::Qemu);
        successor.write(0).await.unwrap();

        network.remove_rule(rule_id);

        write.await.unwrap_err();
        assert_write_refused(&other_client).await;
        assert_eq!(successor.read(1).await, Ok(initial_value));
    });
}

#[test]
fn keeps_lock_whose_gateway_reports_end_of_claim_late() {
    run_by_name(async |fleet| {
        let guest = fleet.start_guest(0).await.unwrap();
        fleet.block_messages(0, RuleAction::Hold, Message::is_request::<ReportClaims>);
        guest.shut_down();
        fleet.revert_volume(true).await.unwrap();

        recover(fleet).await;

        assert_eq!(fleet.get_claim_state(0), Some(ClaimState::Locked));
    });
}

#[test]
fn keeps_unlock_of_all_volumes_across_rebuild_before_next_heartbeat() {
    let options = FleetOptions { uses_raft: true, ..FleetOptions::new(Naming::BareName) };
    Fleet::run(options, async |fleet| {
        let (cluster, guest) = (fleet.cluster(), fleet.start_writer(0).await);
        fleet.revert_volume(true).await.unwrap();
        guest.shut_down();
        sleep(SHORT_DELAY).await;
        let rule_id = cluster.network().add_rule(RuleAction::Drop, |message| {
            message.sender.starts_with("controller")
                && ["node", "gateway"].iter().any(|role| message.receiver.starts_with(role))
        });

        cluster.connect_admin().unlock_volumes(true).await.unwrap();

        cluster.list_controller_names().iter().for_each(|name| cluster.wipe_controller(name));
        cluster.network().remove_rule(rule_id);
        fleet.rebuild_controllers().await;
        assert_eq!(fleet.get_claim_state(0), None);
    });
}

/// Stops two members of some group, but at most one of the group of block 0.
fn stop_majority_of_other_group(fleet: &Fleet) {
    let (cluster, entry) = (fleet.cluster(), fleet.get_entry());
    let list_members = |group_id| cluster.list_member_names(group_id);
    let key = BlockKey {
        volume_id: entry.volume_id,
        block_index: BlockIndex::ZERO,
        layer_id: entry.head_layer_id,
    };
    let used_names = list_members(cluster.compute_group_id(key));
    let group_ids = (0..cluster.borrow_state().group_count()).map(GroupId::new);
    let mut names = (group_ids.map(list_members))
        .find(|names| names.iter().any(|name| !used_names.contains(name)))
        .expect("the groups have different members");
    names.sort_by_key(|name| used_names.contains(name));
    for name in &names[..2] {
        fleet.stop_node(name.strip_prefix("node-").unwrap().parse().unwrap());
    }
}

#[test]
fn admits_new_guest_directly_after_unlock_that_follows_stop_of_all_processes_and_lost_majority() {
    for (delay, restarts_old_gateway) in
        [(SHORT_DELAY, true), (SHORT_DELAY, false), (LONG_DELAY, true), (LONG_DELAY, false)]
    {
        run_by_name(async |fleet| {
            let guest = fleet.start_writer(0).await;
            (0..GATEWAY_COUNT).for_each(|index| fleet.kill_gateway(index));
            guest.kill();
            fleet.stop_controllers();
            (0..NODE_COUNT).for_each(|index| fleet.stop_node(index));
            fleet.remove_faults();
            if !restarts_old_gateway {
                fleet.kill_gateway(0);
            }
            // The controllers accept commands once every group has confirmed their state.
            sleep(LONG_DELAY / 4).await;
            stop_majority_of_other_group(fleet);
            sleep(delay).await;

            fleet.unlock_volume().await.unwrap();

            start_bare_guest(fleet, 1).await.write(0).await.unwrap();
        });
    }
}

#[test]
fn attaches_by_force_without_awaiting_group_whose_majority_is_down() {
    run_by_id(async |fleet| {
        fleet.start_writer(0).await;
        stop_majority_of_other_group(fleet);
        sleep(LONG_DELAY).await;
        fleet.pause_gateway(0);
        let (admin, start_time) = (fleet.cluster().connect_admin(), Instant::now());

        admin.attach_volume(VOLUME_NAME, "gateway-1", true).await.unwrap();

        // The wait for the paused gateway remains. The timeout of the fence would add 10 s.
        let duration = start_time.elapsed();
        assert!(duration < Duration::from_secs(6), "duration={duration:?}");
        let attach_epoch = fleet.get_entry().attach_epoch;
        for node in fleet.cluster().list_running_nodes() {
            let state = node.cluster().state();
            assert_eq!(state.find_volume(VOLUME_NAME).unwrap().attach_epoch, attach_epoch);
        }
    });
}
