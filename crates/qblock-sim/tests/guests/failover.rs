//! A guest is replaced on another gateway, and the old one returns.

use qblock_protocol::message::block::Accept;
use qblock_protocol::message::control::Heartbeat;
use qblock_protocol::message::session::PushSignedState;
use qblock_protocol::{BlockIndex, BlockKey, LayerId};
use qblock_sim::fleet::{
    ClientKind, Fleet, FleetOptions, GuestError, Naming, StreamEnd, VOLUME_NAME,
};
use qblock_sim::{Message, RuleAction};
use tokio::time::{sleep, timeout};

use crate::support::{
    LONG_DELAY, NAMINGS, SHORT_DELAY, assert_command_refused, assert_gateway_usable,
    assert_write_refused, is_by_id, recover, run_by_id, run_by_id_and_name, run_by_name,
    run_on_raft, run_replacement, start_bare_guest, start_multi_attach_guests,
};

#[test]
fn refuses_write_that_waited_in_paused_gateway() {
    run_by_id_and_name(async |fleet| {
        let guest = fleet.start_writer(0).await;
        fleet.pause_gateway(0);
        // The replacement neither reads nor writes this block, so only the pushed fence protects it.
        let write = guest.write(1);
        let export_name = fleet.issue_export_name(1).await;
        let replacement = fleet.create_client(1, &export_name, ClientKind::Qemu);
        replacement.write(0).await.unwrap();
        fleet.block_controllers(0, RuleAction::Drop);
        fleet.resume_gateway(0);

        write.await.unwrap_err();

        replacement.shut_down();
        recover(fleet).await;
        assert_write_refused(&guest).await;
        assert_gateway_usable(fleet, &guest).await;
    });
}

#[test]
fn refuses_write_that_waited_in_isolated_gateway() {
    for action in [RuleAction::Drop, RuleAction::Hold] {
        run_by_id_and_name(async |fleet| {
            let guest = fleet.start_writer(0).await;
            fleet.isolate_gateway(0, action);
            let write = guest.write(0);
            run_replacement(fleet, 1).await;

            recover(fleet).await;

            write.await.unwrap_err();
            assert_write_refused(&guest).await;
        });
    }
}

/// Returns two members of one group, without which block 0 of the volume and its parent have a majority.
fn find_unneeded_majority(fleet: &Fleet) -> [String; 2] {
    let (cluster, entry) = (fleet.cluster(), fleet.get_entry());
    let needed_names = [entry.volume_id, entry.parent.unwrap().volume_id].map(|volume_id| {
        let key = BlockKey { volume_id, block_index: BlockIndex::ZERO, layer_id: LayerId::ZERO };
        cluster.list_member_names(cluster.compute_group_id(key))
    });
    let group_ids =
        Vec::from_iter(cluster.borrow_state().iter_groups().map(|(group_id, _)| group_id));
    let mut pairs = group_ids
        .into_iter()
        .map(|group_id| cluster.list_member_names(group_id))
        .flat_map(|names| {
            [[0, 1], [0, 2], [1, 2]].map(|indexes| indexes.map(|index| names[index].clone()))
        });
    pairs
        .find(|pair| needed_names.iter().all(|names| !pair.iter().all(|name| names.contains(name))))
        .unwrap()
}

#[test]
fn takes_volume_over_while_one_group_misses_fence() {
    run_by_id_and_name(async |fleet| {
        let guest = fleet.start_writer(0).await;
        fleet.pause_gateway(0);
        let node_names = find_unneeded_majority(fleet);
        fleet.block_messages(1, RuleAction::Drop, move |message| {
            message.is_request::<PushSignedState>()
                && node_names.iter().any(|name| message.is_to(name))
        });
        let export_name = fleet.issue_export_name(1).await;
        let replacement = fleet.create_client(1, &export_name, ClientKind::Qemu);

        timeout(LONG_DELAY, replacement.write(0)).await.unwrap().unwrap();

        recover(fleet).await;
        assert_write_refused(&guest).await;
    });
}

#[test]
fn refuses_guest_that_reconnects_to_restarted_gateway() {
    for has_written in [false, true] {
        run_by_id_and_name(async |fleet| {
            let guest = fleet.start_guest(0).await.unwrap();
            if has_written {
                guest.write(0).await.unwrap();
            }
            fleet.cluster().cut_power("gateway-0");
            fleet.kill_gateway(0);
            run_replacement(fleet, 1).await;

            recover(fleet).await;

            assert_write_refused(&guest).await;
            fleet.restart_gateway(0);
            assert_write_refused(&guest).await;
            assert_gateway_usable(fleet, &guest).await;
        });
    }
}

#[test]
fn admits_one_writer_if_old_guest_returns_before_first_write_of_replacement() {
    run_by_id_and_name(async |fleet| {
        let guest = fleet.start_writer(0).await;
        fleet.pause_gateway(0);
        let replacement = fleet.start_guest(1).await.unwrap();
        recover(fleet).await;

        let (writer, loser) =
            if is_by_id(fleet) { (replacement, guest) } else { (guest, replacement) };
        writer.write(0).await.unwrap();

        writer.shut_down();
        assert_write_refused(&loser).await;
    });
}

#[test]
fn refuses_migrated_guest_after_failover_to_its_source() {
    for has_reader in [false, true] {
        run_by_id_and_name(async |fleet| {
            let guest = fleet.start_writer(0).await;
            if has_reader {
                fleet.start_client(0, VOLUME_NAME, ClientKind::Libnbd).await.unwrap();
            }
            fleet.migrate_guest(&guest, 1).await.unwrap();
            fleet.kill_gateway(1);
            let replacement = fleet.start_guest(0).await.unwrap();
            fleet.restart_leader();
            replacement.write(0).await.unwrap();
            replacement.shut_down();

            recover(fleet).await;

            assert_write_refused(&guest).await;
        });
    }
}

#[test]
fn refuses_migrated_guest_after_failover_to_third_gateway() {
    run_by_id_and_name(async |fleet| {
        let guest = fleet.start_writer(0).await;
        fleet.restart_gateway(0);
        fleet.migrate_guest(&guest, 1).await.unwrap();
        fleet.kill_gateway(1);
        fleet.restart_leader();
        run_replacement(fleet, 2).await;

        recover(fleet).await;

        assert_write_refused(&guest).await;
    });
}

#[test]
fn refuses_guest_after_failover_to_destination_of_its_transfer() {
    run_by_id_and_name(async |fleet| {
        let guest = fleet.start_writer(0).await;
        fleet.transfer_volume(Some(0), 1).await.unwrap();
        fleet.restart_gateway(0);
        run_replacement(fleet, 1).await;

        assert_write_refused(&guest).await;
    });
}

#[test]
fn keeps_refusing_stale_guest_during_and_after_transfer_to_its_gateway() {
    run_by_id_and_name(async |fleet| {
        let guest = fleet.start_writer(0).await;
        guest.get_connection().close_at_proxy(StreamEnd::Close);
        let replacement = fleet.start_writer(1).await;

        let result = fleet.transfer_volume(Some(1), 0).await;

        if is_by_id(fleet) {
            result.unwrap()
        } else {
            assert_command_refused(result)
        }
        assert_write_refused(&guest).await;
        fleet.transfer_volume(Some(1), 1).await.unwrap();
        replacement.write(0).await.unwrap();
        replacement.shut_down();
        assert_write_refused(&guest).await;
    });
}

#[test]
fn admits_one_guest_if_transfer_is_repeated_after_failure_of_source() {
    run_by_id_and_name(async |fleet| {
        let guest = fleet.start_writer(0).await;
        fleet.start_migration(&guest, 1).await.unwrap();
        fleet.kill_gateway(0);
        guest.finish_migration();
        let replacement = fleet.start_guest(2).await.unwrap();
        let _ = fleet.transfer_volume(None, 1).await;

        replacement.write(0).await.unwrap();

        assert_write_refused(&guest).await;
    });
}

#[test]
fn migrates_replacement_after_failover() {
    run_by_id_and_name(async |fleet| {
        let guest = fleet.start_writer(0).await;
        fleet.kill_gateway(0);
        guest.kill();
        let replacement = fleet.start_writer(2).await;
        fleet.migrate_guest(&replacement, 1).await.unwrap();
        replacement.write(0).await.unwrap();
        recover(fleet).await;
        if !is_by_id(fleet) {
            fleet.unlock_volume().await.unwrap();
        }

        fleet.migrate_guest(&replacement, 0).await.unwrap();

        replacement.write(0).await.unwrap();
        fleet.restart_gateway(0);
        replacement.write(0).await.unwrap();
    });
}

#[test]
fn migrates_back_by_id_beside_connected_stale_guest() {
    run_by_id(async |fleet| {
        let guest = fleet.start_writer(0).await;
        fleet.pause_gateway(0);
        let replacement = fleet.start_writer(1).await;
        recover(fleet).await;

        fleet.migrate_guest(&replacement, 0).await.unwrap();

        replacement.write(0).await.unwrap();
        fleet.restart_gateway(0);
        replacement.write(0).await.unwrap();
        assert_write_refused(&guest).await;
    });
}

#[test]
fn refuses_idle_guest_after_kill_of_its_gateway_inspection_and_replacement() {
    run_by_name(async |fleet| {
        let guest = fleet.start_writer(0).await;
        fleet.restart_gateway(0);
        fleet.inspect_export(0).await.unwrap();
        sleep(SHORT_DELAY).await;

        run_replacement(fleet, 1).await;

        assert_write_refused(&guest).await;
    });
}

#[test]
fn keeps_refusing_stale_guest_after_inspections_and_clean_restarts() {
    run_by_id_and_name(async |fleet| {
        let guest = fleet.start_writer(0).await;
        fleet.restart_gateway(0);
        fleet.inspect_export(0).await.unwrap();
        let replacement = fleet.start_writer(1).await;
        fleet.inspect_export(0).await.unwrap();
        fleet.start_client(0, "disk@base", ClientKind::Qemu).await.unwrap().shut_down();

        for gateway_index in [0, 1] {
            fleet.stop_gateway(gateway_index).await;
            fleet.start_gateway(gateway_index);
            assert_write_refused(&guest).await;
        }

        replacement.write(0).await.unwrap();
    });
}

#[test]
fn refuses_guest_that_only_read_before_rebuild_and_failover() {
    run_on_raft(async |fleet| {
        let guest = fleet.start_guest(1).await.unwrap();
        fleet.kill_gateway(1);
        fleet.rebuild_controllers().await;
        assert_command_refused(fleet.revert_volume(false).await);
        assert_command_refused(fleet.replace_volume(false).await);
        run_replacement(fleet, 0).await;

        recover(fleet).await;

        assert_write_refused(&guest).await;
    });
}

#[test]
fn refuses_stale_guest_after_failover_and_rebuild() {
    run_on_raft(async |fleet| {
        let guest = fleet.start_writer(1).await;
        fleet.kill_gateway(1);
        run_replacement(fleet, 0).await;
        fleet.rebuild_controllers().await;

        recover(fleet).await;

        assert_write_refused(&guest).await;
    });
}

#[test]
fn refuses_second_writer_beside_connected_one() {
    run_by_id_and_name(async |fleet| {
        let guest = fleet.start_writer(0).await;

        assert_write_refused(&start_bare_guest(fleet, 1).await).await;

        guest.write(0).await.unwrap();
    });
}

#[test]
fn refuses_id_on_another_gateway() {
    run_by_id(async |fleet| {
        let guest = fleet.start_guest(0).await.unwrap();

        let result = fleet.start_client(1, guest.export_name(), ClientKind::Qemu).await;

        assert!(matches!(result, Err(GuestError::HandshakeRefused(_))));
        guest.write(0).await.unwrap();
    });
}

#[test]
fn lets_bare_name_only_read_attached_volume() {
    run_by_id(async |fleet| {
        let guest = fleet.start_writer(0).await;
        guest.shut_down();

        for gateway_index in [0, 1] {
            assert_write_refused(&start_bare_guest(fleet, gateway_index).await).await;
        }

        fleet.restart_guest(&guest).await.unwrap().write(0).await.unwrap();
    });
}

#[test]
fn refuses_old_id_after_new_one_on_same_gateway() {
    run_by_id(async |fleet| {
        let guest = fleet.start_writer(0).await;

        let replacement = fleet.start_writer(0).await;

        assert!(!guest.get_connection().is_open_at_client());
        assert_write_refused(&guest).await;
        replacement.write(0).await.unwrap();
    });
}

/// The holder needs no new attach epoch for such a guest, and must still displace the other claim.
#[test]
fn refuses_migration_destination_after_new_guest_has_written_on_source() {
    run_by_name(async |fleet| {
        let first_guest = fleet.start_writer(0).await;
        fleet.transfer_volume(Some(0), 1).await.unwrap();
        let destination = start_bare_guest(fleet, 1).await;
        let second_guest = start_bare_guest(fleet, 0).await;
        first_guest.shut_down();
        second_guest.write(0).await.unwrap();

        assert_write_refused(&destination).await;
    });
}

#[test]
fn refuses_reader_of_other_gateway_after_new_guest_has_written_on_holder() {
    run_by_name(async |fleet| {
        let first_guest = fleet.start_writer(0).await;
        let reader = start_bare_guest(fleet, 1).await;
        let second_guest = start_bare_guest(fleet, 0).await;
        first_guest.shut_down();
        second_guest.write(0).await.unwrap();
        second_guest.shut_down();
        sleep(SHORT_DELAY).await;

        assert_write_refused(&reader).await;
    });
}

#[test]
fn refuses_resent_write_of_revoked_id_on_multi_attach_volume() {
    Fleet::run(
        FleetOptions { is_multi_attach: true, ..FleetOptions::new(Naming::Id) },
        async |fleet| {
            let other_guest = fleet.start_writer(1).await;
            let guest = fleet.start_writer(0).await;
            fleet.kill_gateway(0);
            let write = guest.write(0);
            fleet.detach_volume(Some(0), true).await.unwrap();
            let value = other_guest.write(0).await.unwrap();

            recover(fleet).await;

            write.await.unwrap_err();
            assert_write_refused(&guest).await;
            assert_eq!(other_guest.read(0).await, Ok(value));
        },
    );
}

/// A resent write is a second write, whether or not its original has taken effect.
#[test]
fn applies_resent_write_for_all_guests_of_multi_attach_volume() {
    for &naming in NAMINGS {
        Fleet::run(
            FleetOptions { is_multi_attach: true, ..FleetOptions::new(naming) },
            async |fleet| {
                let other_guest = fleet.start_writer(1).await;
                let guest = fleet.start_writer(0).await;
                fleet.block_messages(0, RuleAction::Drop, Message::is_reply::<Accept>);
                let write = guest.write(0);
                sleep(SHORT_DELAY).await;
                fleet.kill_gateway(0);
                let original_value = other_guest.read(0).await.unwrap();
                other_guest.write(0).await.unwrap();

                recover(fleet).await;

                assert_eq!(write.await, Ok(original_value));
                for guest in [guest, other_guest] {
                    assert_eq!(guest.read(0).await, Ok(original_value));
                }
            },
        );
    }
}

#[test]
fn lets_guests_of_multi_attach_volume_alternate() {
    for &naming in NAMINGS {
        Fleet::run(
            FleetOptions {
                is_multi_attach: true,
                is_fault_free: true,
                ..FleetOptions::new(naming)
            },
            async |fleet| {
                let guests = [fleet.start_writer(0).await, fleet.start_writer(1).await];

                for index in [0, 1, 0, 1] {
                    let value = guests[index].write(0).await.unwrap();
                    assert_eq!(guests[1 - index].read(0).await, Ok(value));
                }
            },
        );
    }
}

#[test]
fn stores_fence_on_majority_of_every_group_before_first_write() {
    run_by_name(async |fleet| {
        let cluster = fleet.cluster();
        fleet.start_writer(0).await;
        fleet.pause_gateway(0);
        let old_epoch = fleet.get_entry().attach_epoch;
        // Otherwise the heartbeats would spread the entry. The nodes stay up in the leader's view.
        cluster.network().add_rule(RuleAction::Hold, Message::is_reply::<Heartbeat>);
        let replacement = fleet.create_client(1, VOLUME_NAME, ClientKind::Qemu);

        replacement.write(0).await.unwrap();

        let is_fenced = |name: &&String| {
            let node = cluster.get_node(name).unwrap();
            node.cluster().state().find_volume(VOLUME_NAME).unwrap().attach_epoch > old_epoch
        };
        for (group_id, _) in cluster.borrow_state().iter_groups() {
            assert!(
                cluster.list_member_names(group_id).iter().filter(is_fenced).count() >= 2,
                "group_id={group_id}"
            );
        }
    });
}

#[test]
fn returns_no_data_to_revoked_id_whose_gateway_learns_of_it_from_nodes() {
    run_by_id(async |fleet| {
        let guest = fleet.start_writer(0).await;
        fleet.block_controllers(0, RuleAction::Drop);
        fleet.start_writer(1).await;

        guest.read(0).await.unwrap_err();
    });
}

#[test]
fn fails_write_that_waited_in_fenced_gateway_of_multi_attach_volume() {
    for &naming in NAMINGS {
        Fleet::run(
            FleetOptions { is_multi_attach: true, ..FleetOptions::new(naming) },
            async |fleet| {
                let (guest, other_guest) = start_multi_attach_guests(fleet).await;
                fleet.isolate_gateway(0, RuleAction::Drop);
                // The write must first read the rest of its block, and so has sent no accept.
                let write = guest.write(1);
                let value = other_guest.write(1).await.unwrap();

                recover(fleet).await;

                write.await.unwrap_err();
                assert_eq!(other_guest.read(1).await, Ok(value));
                guest.write(1).await.unwrap();
            },
        );
    }
}
