//! Seals, reverts and forced detaches in a partition, locks, and the writes of a dead holder.

use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use futures::future::{join, join_all};
use qblock_client::VolumeError;
use qblock_client::admin::AdminError;
use qblock_protocol::message::block::{Accept, Prepare, Read};
use qblock_protocol::message::control::{
    ControlError, Heartbeat, PollSession, RenewAttachment, VolumeCommand,
};
use qblock_protocol::{ClaimState, GroupId, RecordKind};
use qblock_sim::{Cluster, ClusterOptions, Message, RuleAction, RuleId};
use tokio::task::spawn_local;
use tokio::time::{sleep, timeout};

use crate::attachment::{assert_writes_not_permitted, forbid_unclean_detach, kill_controllers};
use crate::support::{
    BLOCK, STRIPE, VOLUME_BYTES, assert_content, assert_zeros, create_config, create_options,
    create_snapshot, create_volume, generate_data, get_entry, measure_duration, open_as,
    run_on_three_nodes, write_data,
};

pub fn create_revert(is_forced: bool) -> VolumeCommand {
    VolumeCommand::Revert { snapshot_name: "base".into(), is_forced }
}

fn isolate_with_two_nodes(cluster: &Cluster, client_name: &'static str) {
    let is_inside = move |name: &str| [client_name, "node-0", "node-1"].contains(&name);
    cluster.network().add_rule(RuleAction::Drop, move |message| {
        is_inside(&message.sender) != is_inside(&message.receiver)
    });
}

async fn assert_fence_fails(cluster: &Cluster, command: VolumeCommand, expects_commit: bool) {
    let result = cluster.administer_volume("disk", command).await;
    let Err(AdminError::FenceFailed { mut node_names, is_committed, .. }) = result else {
        panic!("result={result:?}");
    };
    node_names.sort();
    assert_eq!(node_names, ["node-0", "node-1"]);
    assert_eq!(is_committed, expects_commit);
}

/// The holder and the two nodes cannot tell this partition from an outage of the controllers (W8).
#[test]
fn keeps_write_of_cut_off_holder_after_takeover_until_new_holder_reads_its_group() {
    run_on_three_nodes(async |cluster, _, volume| {
        write_data(&volume, 0, BLOCK, 1).await;
        let is_inside = |name: &str| ["first", "node-0", "node-1"].contains(&name);
        let add_partition = |exempt_name: &'static str| {
            cluster.network().add_rule(RuleAction::Drop, move |message| {
                is_inside(&message.sender) != is_inside(&message.receiver)
                    && !(message.is_from(exempt_name) || message.is_to(exempt_name))
            })
        };
        let rule_id = add_partition("");
        let second = open_as(cluster, "second", "disk").await;
        second.attach().await.unwrap();
        let data = write_data(&volume, 0, BLOCK, 2).await;
        cluster.network().remove_rule(rule_id);
        add_partition("second");

        assert_content(&second, 0, &data).await;

        volume.write(0, generate_data(3, BLOCK)).await.unwrap_err();
        assert_content(&second, 0, &data).await;
        cluster.network().remove_faults();
    });
}

#[test]
fn creates_no_snapshot_while_holder_is_cut_off_with_majority() {
    run_on_three_nodes(async |cluster, _, volume| {
        write_data(&volume, 0, BLOCK, 1).await;
        isolate_with_two_nodes(cluster, "first");
        let command = VolumeCommand::CreateSnapshot { snapshot_name: "base".into() };

        assert_fence_fails(cluster, command, false).await;

        assert_eq!(get_entry(cluster, &volume).snapshots, []);
        let data = write_data(&volume, 0, BLOCK, 2).await;
        cluster.network().remove_faults();
        create_snapshot(cluster, "disk", "base").await;
        assert_content(&open_as(cluster, "second", "disk@base").await, 0, &data).await;
    });
}

#[test]
fn keeps_write_that_holder_makes_with_majority_after_failed_revert() {
    run_on_three_nodes(async |cluster, _, volume| {
        create_snapshot(cluster, "disk", "base").await;
        write_data(&volume, 0, BLOCK, 1).await;
        isolate_with_two_nodes(cluster, "first");

        assert_fence_fails(cluster, create_revert(true), false).await;

        let data = write_data(&volume, 0, BLOCK, 2).await;
        cluster.network().remove_faults();
        assert_content(&open_as(cluster, "second", "disk").await, 0, &data).await;
    });
}

#[test]
fn fails_forced_detach_while_holder_is_cut_off_with_majority() {
    run_on_three_nodes(async |cluster, _, volume| {
        write_data(&volume, 0, BLOCK, 1).await;
        isolate_with_two_nodes(cluster, "first");

        assert_fence_fails(cluster, VolumeCommand::FORCED_DETACH, true).await;
    });
}

#[test]
fn serves_no_discarded_content_after_revert_to_reader_that_hears_no_controller() {
    run_on_three_nodes(async |cluster, _, volume| {
        let data = write_data(&volume, 0, BLOCK, 1).await;
        create_snapshot(cluster, "disk", "base").await;
        write_data(&volume, 0, BLOCK, 2).await;
        volume.close().await;
        let client = cluster.connect_client("rack-1", create_config("reader"));
        let reader = client.open_volume("disk").await.unwrap();
        cluster.network().add_rule(RuleAction::Drop, |message| {
            message.is_reply::<Heartbeat>()
                || (message.is_to("reader") && message.sender.starts_with("controller"))
        });

        cluster.administer_volume("disk", create_revert(true)).await.unwrap();

        let result = reader.read(0, BLOCK as usize).await;
        assert!(matches!(result, Err(VolumeError::Reverted { .. })), "result={result:?}");
        assert_content(&client.open_volume("disk").await.unwrap(), 0, &data).await;
    });
}

#[test]
fn refuses_writes_of_restarted_gateway_until_unlock() {
    for command in [create_revert(true), VolumeCommand::FORCED_DETACH] {
        for has_written in [true, false] {
            run_on_three_nodes(async |cluster, _, volume| {
                create_snapshot(cluster, "disk", "base").await;
                if has_written {
                    write_data(&volume, 0, BLOCK, 1).await;
                }
                cluster.administer_volume("disk", command.clone()).await.unwrap();

                let reconnected = open_as(cluster, "first", "disk").await;

                assert_writes_not_permitted(&reconnected).await;
                cluster.administer_volume("disk", VolumeCommand::Unlock).await.unwrap();
                write_data(&open_as(cluster, "first", "disk").await, 0, BLOCK, 2).await;
            });
        }
    }
}

#[test]
fn locks_no_gateway_that_has_closed_volume() {
    for command in [create_revert(true), VolumeCommand::FORCED_DETACH] {
        run_on_three_nodes(async |cluster, client, volume| {
            create_snapshot(cluster, "disk", "base").await;
            write_data(&volume, 0, BLOCK, 1).await;
            drop(volume);

            cluster.administer_volume("disk", command).await.unwrap();

            write_data(&client.open_volume("disk").await.unwrap(), 0, BLOCK, 2).await;
        });
    }
}

#[test]
fn locks_silent_gateway_but_not_its_successor_after_open_has_fenced_it() {
    Cluster::run(ClusterOptions::default(), async |cluster| {
        cluster.create_volume("disk", false).await.unwrap();
        cluster.write("gateway-0", "disk", 0..1).await.unwrap();
        cluster.pause_process("gateway-0");
        cluster.read("gateway-1", "disk", 0..1).await.unwrap();

        cluster.administer_volume("disk", VolumeCommand::FORCED_DETACH).await.unwrap();

        let volume = cluster.borrow_state().find_volume("disk").unwrap().clone();
        let claims = Vec::from_iter(volume.claims.iter().map(|it| (&*it.owner.name, it.state)));
        assert_eq!(claims, [("gateway-0", ClaimState::Locked), ("gateway-1", ClaimState::Reader)]);
        cluster.write("gateway-1", "disk", 0..1).await.unwrap();
    });
}

#[test]
fn hides_dead_holders_write_from_connection_that_was_opened_before_it_died() {
    check_dead_holders_write(async |_| {});
}

#[test]
fn hides_dead_holders_write_from_reader_that_was_paused() {
    check_dead_holders_write(async |cluster| {
        cluster.pause_process("gateway-1");
        sleep(Duration::from_secs(4)).await;
    });
}

#[test]
fn hides_dead_holders_write_from_reader_that_learns_of_holder_from_nodes() {
    check_dead_holders_write(async |cluster| {
        let rule_id = cluster.network().add_rule(RuleAction::Hold, |message| {
            message.is_to("gateway-1") && message.is_reply::<PollSession>()
        });
        let cluster = Rc::clone(cluster);
        spawn_local(async move {
            sleep(Duration::from_millis(1500)).await;
            cluster.network().remove_rule(rule_id);
        });
    });
}

#[test]
fn hides_dead_holders_write_from_reader_of_unconfirmed_leader() {
    check_last_write_of_dead_holder(async |cluster| {
        obtain_credits(cluster, "disk").await;
        restart_controllers_without_heartbeats(cluster).await;
        obtain_credits(cluster, "disk").await;
    });
}

#[test]
fn hides_dead_holders_first_write_from_reader_that_lacks_its_attachment() {
    check_last_write_of_dead_holder(async |cluster| {
        cluster.create_volume("other", false).await.unwrap();
        obtain_credits(cluster, "other").await;
        let rule_id = cluster.network().add_rule(RuleAction::Hold, |message| {
            message.is_reply::<Heartbeat>()
                || (message.is_to("gateway-1") && message.is_reply::<PollSession>())
        });
        let cluster = Rc::clone(cluster);
        spawn_local(async move {
            sleep(Duration::from_millis(1500)).await;
            cluster.network().remove_rule(rule_id);
        });
    });
}

#[test]
fn fences_only_silent_holder_and_issues_no_revision_before_confirmation() {
    run_on_three_nodes(async |cluster, _, volume| {
        write_data(&volume, 0, BLOCK, 1).await;
        let rule_id = restart_controllers_without_heartbeats(cluster).await;
        let revision = cluster.borrow_state().revision();
        let reader = open_as(cluster, "second", "disk").await;
        let data = write_data(&volume, 0, BLOCK, 2).await;
        assert_content(&reader, 0, &data).await;
        assert!(get_entry(cluster, &volume).holder.is_some());

        isolate_first_client(cluster);
        assert_content(&reader, 0, &data).await;

        assert_eq!(get_entry(cluster, &volume).holder, None);
        assert_eq!(cluster.borrow_state().revision(), revision);
        cluster.network().remove_rule(rule_id);
        sleep(Duration::from_secs(10)).await;
        let entry = get_entry(cluster, &volume);
        assert_eq!(entry.unclean_epoch, None);
        for node in cluster.list_running_nodes() {
            assert_eq!(**node.cluster().state().get_volume(entry.volume_id).unwrap(), entry);
        }
    });
}

/// Returns the rule that keeps the leader unconfirmed.
async fn restart_controllers_without_heartbeats(cluster: &Rc<Cluster>) -> RuleId {
    let rule_id = cluster.network().add_rule(RuleAction::Drop, Message::is_request::<Heartbeat>);
    kill_controllers(cluster);
    cluster.list_controller_names().iter().for_each(|name| cluster.start_process(name));
    sleep(Duration::from_secs(12)).await;
    rule_id
}

/// Obtains the credits with which the next write is accepted in one round trip.
async fn obtain_credits(cluster: &Cluster, volume_name: &str) {
    for _ in 0..3 {
        cluster.write("gateway-0", volume_name, 0..16).await.unwrap();
        sleep(Duration::from_millis(100)).await;
    }
}

/// `delay_reader` runs before the holder attaches.
fn check_dead_holders_write(delay_reader: impl AsyncFnOnce(&Rc<Cluster>)) {
    check_last_write_of_dead_holder(async |cluster| {
        delay_reader(cluster).await;
        obtain_credits(cluster, "disk").await;
    });
}

fn check_last_write_of_dead_holder(prepare_write: impl AsyncFnOnce(&Rc<Cluster>)) {
    read_around_dead_write("gateway-1", prepare_write, async |_, value| assert_eq!(value, 0));
}

/// Leaves a write of the killed `gateway-0` on `node-2`, and reads its page through `reader_name` while
/// that node is down. `check_value` gets the result of another read, after the node's return.
fn read_around_dead_write(
    reader_name: &str,
    prepare_write: impl AsyncFnOnce(&Rc<Cluster>),
    check_value: impl AsyncFnOnce(&Rc<Cluster>, u64),
) {
    let options = ClusterOptions {
        node_slot_counts: vec![100; 3],
        group_count: 1,
        ..ClusterOptions::default()
    };
    Cluster::run(options, async |cluster| {
        let network = cluster.network();
        cluster.create_volume("disk", false).await.unwrap();
        cluster.read("gateway-1", "disk", 0..1).await.unwrap();
        prepare_write(&cluster).await;
        let rule_id = network.add_rule(RuleAction::Drop, |message| {
            message.is_from("gateway-0")
                && message.is_request::<Accept>()
                && !message.is_to("node-2")
        });
        timeout(Duration::from_millis(100), cluster.write("gateway-0", "disk", 16..32))
            .await
            .unwrap_err();
        let entries = cluster.get_node("node-2").unwrap().list_entries(GroupId::ZERO);
        assert_eq!(entries[1].1.record.kind, RecordKind::Payload, "entries={entries:?}");
        cluster.kill_process("gateway-0");
        cluster.kill_process("node-2");
        network.remove_rule(rule_id);
        if reader_name == "gateway-0" {
            cluster.start_process(reader_name);
        }
        let read = cluster.read(reader_name, "disk", 16..17);
        cluster.resume_process("gateway-1");
        assert_eq!(read.await.unwrap(), [0]);

        cluster.start_process("node-2");
        network.add_rule(RuleAction::Drop, |message: &Message| {
            // Every majority that reads or resolves the block now includes node-2.
            (message.is_request::<Read>() || message.is_request::<Prepare>())
                && message.is_to("node-0")
        });
        sleep(Duration::from_secs(10)).await;

        check_value(&cluster, cluster.read(reader_name, "disk", 16..17).await.unwrap()[0]).await;
    });
}

async fn stop_controllers_under_holder(cluster: &Rc<Cluster>) {
    obtain_credits(cluster, "disk").await;
    kill_controllers(cluster);
}

#[test]
fn keeps_dead_holders_write_once_reader_without_leader_has_seen_it() {
    read_around_dead_write("gateway-1", stop_controllers_under_holder, async |cluster, value| {
        assert_ne!(value, 0);
        cluster.network().remove_faults();
        cluster.kill_process("node-2");
        assert_eq!(cluster.read("gateway-1", "disk", 16..17).await.unwrap(), [value]);

        cluster.list_controller_names().iter().for_each(|name| cluster.start_process(name));
        cluster.start_process("gateway-0");

        assert_eq!(cluster.read("gateway-0", "disk", 16..17).await.unwrap(), [value]);
    });
}

#[test]
fn hides_dead_holders_write_from_its_gateway_after_restart_without_leader() {
    read_around_dead_write("gateway-0", stop_controllers_under_holder, async |cluster, value| {
        assert_eq!(value, 0);
        cluster.network().remove_faults();
        cluster.list_controller_names().iter().for_each(|name| cluster.start_process(name));

        assert_eq!(cluster.read("gateway-1", "disk", 16..17).await.unwrap(), [0]);
        let value = cluster.write("gateway-0", "disk", 16..32).await.unwrap();
        assert_eq!(cluster.read("gateway-1", "disk", 16..17).await.unwrap(), [value]);
    });
}

#[test]
fn refuses_delayed_overwrite_of_predecessor_after_later_revision_of_its_epoch() {
    let options = ClusterOptions { gateway_count: 1, ..create_options(&[100; 3]) };
    Cluster::run(options, async |cluster| {
        let network = cluster.network();
        cluster.create_volume("disk", false).await.unwrap();
        obtain_credits(&cluster, "disk").await;
        let values = cluster.read("gateway-0", "disk", 0..1).await.unwrap();
        let rule_id = network.add_rule(RuleAction::Hold, Message::is_request::<Accept>);
        let write = cluster.write("gateway-0", "disk", 0..16);
        timeout(Duration::from_millis(100), write).await.unwrap_err();
        network.add_rule(RuleAction::Drop, |message| {
            message.is_from("gateway-0") && message.receiver.starts_with("controller")
        });
        cluster.kill_process("gateway-0");
        cluster.start_process("gateway-0");
        assert_eq!(cluster.read("gateway-0", "disk", 0..1).await.unwrap(), values);

        let command = VolumeCommand::Resize { size_bytes: 2 * VOLUME_BYTES };
        cluster.administer_volume("disk", command).await.unwrap();
        network.remove_rule(rule_id);

        sleep(Duration::from_secs(5)).await;
        let issued = Arc::clone(cluster.borrow_state().find_volume("disk").unwrap());
        for node in cluster.list_running_nodes() {
            let state = node.cluster().state();
            assert_eq!(**state.find_volume("disk").unwrap(), issued.start_reserved_epoch());
        }
        assert_eq!(cluster.read("gateway-0", "disk", 0..1).await.unwrap(), values);
        network.remove_faults();
        cluster.write("gateway-0", "disk", 0..16).await.unwrap();
    });
}

#[test]
fn reads_new_layer_through_gateway_that_has_started_reserved_epoch() {
    read_around_dead_write("gateway-0", stop_controllers_under_holder, async |cluster, _| {
        let network = cluster.network();
        network.remove_faults();
        network.add_rule(RuleAction::Drop, |message| {
            message.is_from("gateway-0") && message.receiver.starts_with("controller")
        });
        cluster.list_controller_names().iter().for_each(|name| cluster.start_process(name));
        create_snapshot(cluster, "disk", "base").await;

        let value = cluster.write("gateway-1", "disk", 16..32).await.unwrap();

        assert_eq!(cluster.read("gateway-0", "disk", 16..17).await.unwrap(), [value]);
        assert_eq!(cluster.read("gateway-1", "disk@base", 16..17).await.unwrap(), [0]);
        network.remove_faults();
    });
}

#[test]
fn seals_cleanly_after_replies_of_previous_leader_are_lost() {
    run_on_three_nodes(async |cluster, _, volume| {
        forbid_unclean_detach(cluster);
        write_data(&volume, 0, BLOCK, 1).await;
        let address = cluster.controller_log().get_leader_address().unwrap();
        cluster.network().add_rule(RuleAction::Drop, move |message| {
            address.starts_with(&*message.sender) && message.is_to("first")
        });
        sleep(Duration::from_secs(1)).await;
        cluster.controller_log().rotate_leader();

        create_snapshot(cluster, "disk", "base").await;

        volume.write(0, generate_data(2, BLOCK)).await.unwrap();
    });
}

#[test]
fn refuses_writes_that_were_queued_before_unlock() {
    for command in [create_revert(true), VolumeCommand::FORCED_DETACH] {
        run_on_three_nodes(async |cluster, client, volume| {
            create_snapshot(cluster, "disk", "base").await;
            let limit = VolumeCommand::Set { max_iops: Some(1), max_bandwidth: None, pool: None };
            cluster.administer_volume("disk", limit).await.unwrap();
            write_data(&volume, 0, BLOCK, 1).await;
            let write_block = |index| volume.write(index * BLOCK, generate_data(index, BLOCK));
            let unlock_volume = async {
                sleep(Duration::from_secs(3)).await;
                cluster.administer_volume("disk", VolumeCommand::Unlock).await.unwrap();
            };
            let write_during_lock = async {
                cluster.administer_volume("disk", command).await.unwrap();
                sleep(Duration::from_secs(2)).await;
                join(write_block(16), unlock_volume).await.0
            };

            let (_, result) = join(join_all((0..16).map(write_block)), write_during_lock).await;

            let volume = client.open_volume("disk").await.unwrap();
            assert_content(&volume, 4 * BLOCK, &vec![0; 13 * BLOCK as usize]).await;
            result.unwrap_err();
            write_data(&volume, 0, BLOCK, 2).await;
        });
    }
}

fn isolate_first_client(cluster: &Cluster) {
    let is_affected = |message: &Message| message.is_from("first") || message.is_to("first");
    cluster.network().add_rule(RuleAction::Drop, is_affected);
}

#[test]
fn refuses_write_during_whose_wait_another_client_has_written_and_closed() {
    for (is_multi_attach, has_written) in [(false, false), (false, true), (true, true)] {
        run_on_three_nodes(async |cluster, client, _| {
            create_volume(cluster, "other", is_multi_attach).await;
            let volume = client.open_volume("other").await.unwrap();
            if has_written {
                write_data(&volume, 0, BLOCK, 1).await;
            }
            isolate_first_client(cluster);
            // The second write waits for the block of the first.
            let writes = join_all([2, 3].map(|seed| volume.write(0, generate_data(seed, BLOCK))));
            let fail_over = async {
                let second = open_as(cluster, "second", "other").await;
                let data = write_data(&second, 0, BLOCK, 4).await;
                second.close().await;
                cluster.network().remove_faults();
                data
            };

            let (results, data) = join(writes, fail_over).await;

            assert_content(&volume, 0, &data).await;
            assert!(results.iter().all(Result::is_err), "results={results:?}");
            assert_eq!(volume.is_stale(), !is_multi_attach);
            write_data(&client.open_volume("other").await.unwrap(), 0, BLOCK, 5).await;
        });
    }
}

#[test]
fn refuses_write_that_arrives_during_lock_and_starts_after_unlock() {
    run_on_three_nodes(async |cluster, client, volume| {
        write_data(&volume, 0, BLOCK, 1).await;
        cluster.administer_volume("disk", VolumeCommand::FORCED_DETACH).await.unwrap();
        assert_writes_not_permitted(&volume).await;
        let stamp = volume.create_stamp();
        sleep(Duration::from_secs(1)).await;
        cluster.administer_volume("disk", VolumeCommand::Unlock).await.unwrap();
        write_data(&client.open_volume("disk").await.unwrap(), 0, BLOCK, 2).await;

        volume.write_stamped(stamp, BLOCK, generate_data(3, BLOCK)).await.unwrap_err();

        assert_zeros(&volume, BLOCK, BLOCK).await;
    });
}

#[test]
fn refuses_write_that_arrived_before_displacement_within_same_epoch() {
    run_on_three_nodes(async |_, client, volume| {
        write_data(&volume, 0, BLOCK, 1).await;
        let stamp = volume.create_stamp();
        // Like the report of a late claim, this displaces the claim and raises no epoch.
        let mut update = client.cluster().state().select_entries([], [volume.volume_id()]);
        let entry = Arc::make_mut(&mut update.volumes[0]);
        entry.claims[0].state = ClaimState::Displaced;
        entry.revision = entry.revision.next();
        assert!(client.cluster().merge_state(update));

        volume.write_stamped(stamp, BLOCK, generate_data(2, BLOCK)).await.unwrap_err();

        assert_zeros(&volume, BLOCK, BLOCK).await;
    });
}

#[test]
fn refuses_waiting_write_of_abandoned_handle() {
    run_on_three_nodes(async |cluster, _, volume| {
        isolate_first_client(cluster);
        let abandon_writes = async {
            sleep(Duration::from_secs(1)).await;
            volume.abandon_writes();
            cluster.network().remove_faults();
        };

        let (result, ()) = join(volume.write(0, generate_data(1, BLOCK)), abandon_writes).await;

        assert!(!result.unwrap_err().is_indeterminate());
        assert_zeros(&volume, 0, BLOCK).await;
    });
}

#[test]
fn keeps_writing_when_controllers_fail_after_requesting_seal() {
    run_on_three_nodes(async |cluster, _, volume| {
        write_data(&volume, 0, BLOCK, 1).await;
        let is_accept = |message: &Message| message.is_request::<Accept>();
        let rule_id = cluster.network().add_rule(RuleAction::Hold, is_accept);
        let command = VolumeCommand::CreateSnapshot { snapshot_name: "base".into() };
        let fail_controllers = async {
            let snapshot = cluster.administer_volume("disk", command);
            timeout(Duration::from_millis(500), snapshot).await.unwrap_err();
            kill_controllers(cluster);
            cluster.network().remove_rule(rule_id);
        };
        join(write_data(&volume, 0, BLOCK, 2), fail_controllers).await;

        write_data(&volume, 0, BLOCK, 3).await;
    });
}

#[test]
fn fails_seal_of_stalled_holder_and_lets_its_other_writes_continue() {
    run_on_three_nodes(async |cluster, _, volume| {
        write_data(&volume, 0, BLOCK, 1).await;
        cluster.network().add_rule(RuleAction::Drop, |message| {
            let request = message.decode_request::<Accept>();
            request.is_some_and(|request| request.proposals[0].key.block_index.get() == 0)
        });
        let command = VolumeCommand::CreateSnapshot { snapshot_name: "base".into() };
        let create_snapshot_and_write = async {
            let result = cluster.administer_volume("disk", command).await;
            let is_stalled =
                matches!(result, Err(AdminError::Refused(ControlError::WritesStalled { .. })));
            assert!(is_stalled, "result={result:?}");
            let duration = measure_duration(write_data(&volume, STRIPE, BLOCK, 3)).await;
            assert!(duration < Duration::from_secs(1), "duration={duration:?}");
            cluster.network().remove_faults();
        };

        join(write_data(&volume, 0, BLOCK, 2), create_snapshot_and_write).await;
    });
}

/// An open bug: see `journal/bugs/snapshot-during-controller-outage.md`.
#[test]
#[should_panic(expected = "AttachTimedOut")]
fn keeps_writing_when_controllers_fail_during_renewal() {
    run_on_three_nodes(async |cluster, _, volume| {
        write_data(&volume, 0, BLOCK, 1).await;
        cluster
            .network()
            .add_rule(RuleAction::Drop, |message| message.is_request::<RenewAttachment>());
        let command = VolumeCommand::CreateSnapshot { snapshot_name: "base".into() };
        timeout(Duration::from_millis(500), cluster.administer_volume("disk", command))
            .await
            .unwrap_err();
        kill_controllers(cluster);

        write_data(&volume, 0, BLOCK, 2).await;
    });
}

#[test]
fn hands_over_to_write_that_arrived_before_snapshot_of_source() {
    run_on_three_nodes(async |cluster, _, source| {
        write_data(&source, 0, BLOCK, 1).await;
        let destination = open_as(cluster, "second", "disk").await;
        let transfer = VolumeCommand::Transfer { gateway_name: "second".into(), source_name: None };
        cluster.administer_volume("disk", transfer).await.unwrap();
        let (stamp, data) = (destination.create_stamp(), generate_data(2, BLOCK));
        create_snapshot(cluster, "disk", "base").await;

        destination.write_stamped(stamp, 0, data.clone()).await.unwrap();

        assert_content(&source, 0, &data).await;
    });
}

#[test]
fn keeps_writing_after_read_of_client_that_reaches_no_controller() {
    run_on_three_nodes(async |cluster, _, volume| {
        let data = write_data(&volume, 0, BLOCK, 1).await;
        kill_controllers(cluster);

        assert_content(&open_as(cluster, "second", "disk").await, 0, &data).await;

        write_data(&volume, 0, BLOCK, 2).await;
    });
}
