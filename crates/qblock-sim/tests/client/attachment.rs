//! Which client may write, hand-overs, seals, and outages of the controllers.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use futures::future::{join, join_all};
use qblock_client::{ClientConfig, ClientKind, ErrorKind, Volume};
use qblock_protocol::GroupId;
use qblock_protocol::message::block::Accept;
use qblock_protocol::message::control::{Detach, Heartbeat, ReportClaims, VolumeCommand};
use qblock_protocol::message::session::PushSignedState;
use qblock_sim::{Cluster, ClusterOptions, Message, RuleAction, wait_until};
use tokio::time::sleep;

use crate::support::{
    BLOCK, PAGE, STRIPE, TIMEOUT, VOLUME_BYTES, assert_content, create_config, create_options,
    create_snapshot, create_volume, generate_data, get_entry, get_error_kind, measure_duration,
    open_as, record_requests, run_on_three_nodes, run_scenario, write_data,
};

pub async fn assert_writes_not_permitted(volume: &Volume) {
    let expected = Some(ErrorKind::NotPermitted);
    assert_eq!(get_error_kind(volume.write(0, "x".into()).await), expected);
    assert_eq!(get_error_kind(volume.discard(STRIPE, VOLUME_BYTES / 2).await), expected);
}

pub fn forbid_unclean_detach(cluster: &Cluster) {
    cluster.controller_log().add_state_observer(|state| {
        assert!(state.iter_volumes().all(|volume| volume.unclean_epoch.is_none()));
    });
}

pub fn kill_controllers(cluster: &Cluster) {
    cluster.list_controller_names().iter().for_each(|name| cluster.kill_process(name));
}

#[test]
fn permits_second_writer_only_after_holder_drops_volume() {
    run_on_three_nodes(async |cluster, _, volume| {
        forbid_unclean_detach(cluster);
        let earlier = open_as(cluster, "third", "disk").await;
        earlier.read(0, 1).await.unwrap();
        let data = write_data(&volume, 0, PAGE, 1).await;
        let second = open_as(cluster, "second", "disk").await;

        assert_writes_not_permitted(&second).await;
        assert_content(&second, 0, &data).await;
        drop(volume);

        assert_writes_not_permitted(&earlier).await;
        assert_writes_not_permitted(&second).await;
        let later = open_as(cluster, "fourth", "disk").await;
        assert_content(&second, 0, &write_data(&later, 0, PAGE, 2).await).await;
    });
}

#[test]
fn detaches_dropped_volume_after_delay() {
    run_on_three_nodes(async |cluster, client, volume| {
        forbid_unclean_detach(cluster);
        write_data(&volume, 0, PAGE, 1).await;

        drop(volume);

        wait_until(TIMEOUT, || match client.get_counters().volumes {
            volumes if volumes.is_empty() => Ok(()),
            volumes => Err(format!("volumes={volumes:?}")),
        })
        .await;
        assert_eq!(cluster.borrow_state().find_volume("disk").unwrap().holder, None);
    });
}

#[test]
fn permits_one_hand_over_after_transfer() {
    run_on_three_nodes(async |cluster, _, volume| {
        forbid_unclean_detach(cluster);
        write_data(&volume, 0, PAGE, 1).await;
        let second = open_as(cluster, "second", "disk").await;
        let transfer = VolumeCommand::Transfer { gateway_name: "second".into(), source_name: None };
        cluster.administer_volume("disk", transfer).await.unwrap();

        let data = write_data(&second, 0, PAGE, 2).await;

        assert_writes_not_permitted(&volume).await;
        assert_content(&volume, 0, &data).await;
    });
}

#[test]
fn keeps_attachment_when_transfer_target_opens_and_reads_volume() {
    run_on_three_nodes(async |cluster, _, volume| {
        let data = write_data(&volume, 0, PAGE, 1).await;
        let transfer = VolumeCommand::Transfer { gateway_name: "second".into(), source_name: None };
        let second = cluster.connect_client("rack-1", create_config("second"));
        cluster.administer_volume("disk", transfer).await.unwrap();
        let previous = get_entry(cluster, &volume);
        let destination = second.open_volume("disk").await.unwrap();

        assert_content(&destination, 0, &data).await;

        let entry = get_entry(cluster, &volume);
        assert_eq!((entry.attach_epoch, &entry.holder), (previous.attach_epoch, &previous.holder));
        assert_eq!((&entry.transfer, &entry.claims[0]), (&previous.transfer, &previous.claims[0]));
    });
}

#[test]
fn loses_no_patch_of_concurrent_multi_attach_writers() {
    run_on_three_nodes(async |cluster, _, _| {
        forbid_unclean_detach(cluster);
        create_volume(cluster, "shared", true).await;

        join_all((0..3).map(async |index| {
            let volume = open_as(cluster, &format!("writer-{index}"), "shared").await;
            for round in 0..10 {
                let data = write_data(&volume, index * 100, 100, index * 10 + round).await;
                sleep(Duration::from_millis(round * 20)).await;
                assert_content(&volume, index * 100, &data).await;
            }
        }))
        .await;
    });
}

#[test]
fn seals_between_whole_requests_under_load() {
    run_on_three_nodes(async |cluster, client, volume| {
        forbid_unclean_detach(cluster);
        let (offset, length) = (STRIPE - PAGE, 2 * PAGE);
        let (acknowledged_seed, is_done) = (Cell::new(0), Cell::new(false));
        write_data(&volume, offset, length, 0).await;
        let write_continuously = async {
            while !is_done.get() {
                write_data(&volume, offset, length, acknowledged_seed.get() + 1).await;
                acknowledged_seed.update(|seed| seed + 1);
            }
        };
        let check_snapshots = async {
            for name in ["a", "b", "c", "d"] {
                let first_seed = acknowledged_seed.get();
                create_snapshot(cluster, "disk", name).await;
                let mut seeds = first_seed..=acknowledged_seed.get();
                let snapshot = client.open_volume(&format!("disk@{name}")).await.unwrap();
                let content = snapshot.read_bytes(offset, length as usize).await.unwrap();
                assert!(seeds.any(|seed| generate_data(seed, length) == content));
            }
            is_done.set(true);
        };

        join(write_continuously, check_snapshots).await;
    });
}

pub fn partition_first_client_from_controllers(cluster: &Cluster) {
    cluster.network().add_rule(RuleAction::Drop, |message| {
        let names = [&message.sender, &message.receiver];
        names.iter().all(|name| ***name == *"first" || name.starts_with("controller"))
    });
}

/// Cuts the client `first` off from the controllers, and overwrites block 0 through another client.
async fn take_over_volume(cluster: &Rc<Cluster>) -> (Volume, bytes::Bytes) {
    partition_first_client_from_controllers(cluster);
    let second = open_as(cluster, "second", "disk").await;
    let data = write_data(&second, 0, BLOCK, 50).await;
    (second, data)
}

#[test]
fn does_not_retry_sent_write_after_takeover() {
    run_on_three_nodes(async |cluster, client, volume| {
        write_data(&volume, 0, BLOCK, 1).await;
        cluster.network().add_rule(RuleAction::Hold, |message| {
            message.is_from("first") && message.is_request::<Accept>()
        });
        let take_over_and_release = async {
            let (second, data) = take_over_volume(cluster).await;
            second.close().await;
            cluster.network().remove_faults();
            data
        };

        let (result, data) =
            join(volume.write(0, generate_data(2, BLOCK)), take_over_and_release).await;

        assert!(result.unwrap_err().is_indeterminate());
        assert_content(&volume, 0, &data).await;
        assert_writes_not_permitted(&volume).await;
        let reopened = client.open_volume("disk").await.unwrap();
        assert_content(&volume, 0, &write_data(&reopened, 0, PAGE, 3).await).await;
    });
}

#[test]
fn does_not_acknowledge_discard_from_cached_zeros_after_takeover() {
    run_on_three_nodes(async |cluster, _, volume| {
        volume.discard(0, BLOCK).await.unwrap();
        let (_second, data) = take_over_volume(cluster).await;

        let error = volume.discard(0, BLOCK).await.unwrap_err();

        assert!(!error.is_indeterminate(), "error={error}");
        assert_content(&volume, 0, &data).await;
    });
}

#[test]
fn attaches_under_new_epoch_after_lost_detach() {
    run_on_three_nodes(async |cluster, client, volume| {
        forbid_unclean_detach(cluster);
        write_data(&volume, 0, PAGE, 1).await;
        let attach_epoch = get_entry(cluster, &volume).attach_epoch;
        cluster.network().add_rule(RuleAction::Drop, |message| message.is_request::<Detach>());
        client.detach_volumes().await;
        cluster.network().remove_faults();

        let data = write_data(&volume, 0, PAGE, 2).await;

        assert!(get_entry(cluster, &volume).attach_epoch > attach_epoch);
        assert_content(&volume, 0, &data).await;
    });
}

#[test]
fn serves_attached_writer_and_new_reader_without_controllers() {
    run_on_three_nodes(async |cluster, client, volume| {
        write_data(&volume, 0, PAGE, 1).await;
        kill_controllers(cluster);
        cluster.kill_process("node-0");
        drop(volume);
        sleep(2 * TIMEOUT).await;

        let data = write_data(&client.open_volume("disk").await.unwrap(), 100, 2 * STRIPE, 2).await;

        assert_content(&open_as(cluster, "second", "disk").await, 100, &data).await;
        assert_eq!(client.list_exports().await, ["disk"]);
    });
}

/// With nine nodes, most groups have no majority among the three that store every command.
#[test]
fn excludes_later_write_of_partitioned_holder_from_snapshot() {
    run_scenario(create_options(&[400; 9]), create_config("first"), async |cluster, _, volume| {
        let offsets = (0..16).map(|stripe_index| stripe_index * STRIPE);
        let write_stripes = |seed| {
            join_all(offsets.clone().map(|offset| volume.write(offset, generate_data(seed, BLOCK))))
        };
        volume.attach().await.unwrap();
        partition_first_client_from_controllers(cluster);
        sleep(Duration::from_secs(5)).await;
        assert!(write_stripes(1).await.iter().all(Result::is_ok));
        cluster.network().add_rule(RuleAction::Drop, |message| message.is_request::<Heartbeat>());
        create_snapshot(cluster, "disk", "base").await;

        let results = write_stripes(2).await;

        cluster.network().remove_faults();
        let snapshot = open_as(cluster, "second", "disk@base").await;
        for offset in offsets {
            assert_content(&snapshot, offset, &generate_data(1, BLOCK)).await;
        }
        assert!(results.iter().all(Result::is_err), "results={results:?}");
    });
}

#[test]
fn applies_no_queued_or_later_write_of_old_handle_after_forced_revert() {
    run_on_three_nodes(async |cluster, client, volume| {
        let data = write_data(&volume, 0, BLOCK, 1).await;
        create_snapshot(cluster, "disk", "base").await;
        write_data(&volume, 0, BLOCK, 2).await;
        cluster.network().add_rule(RuleAction::Hold, |message| message.is_request::<Accept>());
        let writes = join_all([3, 4].map(|seed| volume.write(0, generate_data(seed, BLOCK))));
        let revert_and_release = async {
            let revert = VolumeCommand::Revert { snapshot_name: "base".into(), is_forced: true };
            cluster.administer_volume("disk", revert).await.unwrap();
            cluster.network().remove_faults();
        };

        let (results, ()) = join(writes, revert_and_release).await;

        assert!(results.iter().all(Result::is_err), "results={results:?}");
        assert_writes_not_permitted(&volume).await;
        let reopened = client.open_volume("disk").await.unwrap();
        assert_writes_not_permitted(&reopened).await;
        assert_content(&reopened, 0, &data).await;
        cluster.administer_volume("disk", VolumeCommand::Unlock).await.unwrap();
        assert_writes_not_permitted(&reopened).await;
        assert_eq!(get_error_kind(volume.read(0, 1).await), Some(ErrorKind::NotPermitted));
        let successor = client.open_volume("disk").await.unwrap();
        assert_content(&reopened, 0, &write_data(&successor, 0, PAGE, 5).await).await;
    });
}

#[test]
fn permits_later_writer_and_refuses_previous_holder_after_forced_detach() {
    run_on_three_nodes(async |cluster, _, volume| {
        write_data(&volume, 0, PAGE, 1).await;
        let overlapping = open_as(cluster, "third", "disk").await;

        cluster.administer_volume("disk", VolumeCommand::FORCED_DETACH).await.unwrap();

        volume.write(0, generate_data(2, PAGE)).await.unwrap_err();
        assert_writes_not_permitted(&volume).await;
        assert_writes_not_permitted(&overlapping).await;
        let second = open_as(cluster, "second", "disk").await;
        assert_content(&volume, 0, &write_data(&second, 0, PAGE, 3).await).await;
    });
}

#[test]
fn refuses_only_old_handle_when_detached_client_opens_volume_again() {
    run_on_three_nodes(async |cluster, client, volume| {
        let data = write_data(&volume, 0, PAGE, 1).await;
        cluster.end_attachment("disk").await;
        let reopened = client.open_volume("disk").await.unwrap();

        // The last two writes queue behind the first, and are merged.
        let writes = [(&reopened, PAGE), (&volume, 0), (&reopened, 2 * PAGE)]
            .map(async |(handle, offset)| get_error_kind(handle.write(offset, "x".into()).await));

        assert_eq!(join_all(writes).await, [None, Some(ErrorKind::NotPermitted), None]);
        assert_content(&reopened, 0, &data).await;
    });
}

#[test]
fn fences_silent_holder_when_volume_is_opened_during_election() {
    run_on_three_nodes(async |cluster, _, volume| {
        write_data(&volume, 0, PAGE, 1).await;
        partition_first_client_from_controllers(cluster);
        let majority = &cluster.list_controller_names()[..2];
        majority.iter().for_each(|name| cluster.kill_process(name));
        let elect_leader = async {
            sleep(Duration::from_millis(2400)).await;
            majority.iter().for_each(|name| cluster.start_process(name));
        };

        let (second, ()) = join(open_as(cluster, "second", "disk"), elect_leader).await;

        assert_eq!(get_entry(cluster, &second).holder, None);
    });
}

/// A gateway's next worker would take the claim for lost.
#[test]
fn uses_volume_name_until_end_of_its_claim_is_committed() {
    run_on_three_nodes(async |cluster, client, volume| {
        cluster.network().add_rule(RuleAction::Drop, Message::is_request::<ReportClaims>);
        drop(volume);
        sleep(TIMEOUT).await;
        assert!(client.is_using_volume("disk", None));

        cluster.network().remove_faults();
        client.report_closed_volumes().await;

        assert!(!client.is_using_volume("disk", None));
        assert_eq!(cluster.borrow_state().find_volume("disk").unwrap().claims, []);
    });
}

#[test]
fn refuses_writes_of_read_only_client() {
    let config = ClientConfig { kind: ClientKind::ReadOnly, ..create_config("first") };
    run_scenario(create_options(&[400; 3]), config, async |_, _, volume| {
        assert_writes_not_permitted(&volume).await;
    });
}

#[test]
fn shares_fence_pushes_of_concurrent_takeovers_while_one_group_is_unavailable() {
    const NODE_COUNT: usize = 48;
    let options =
        ClusterOptions { group_count: NODE_COUNT as u32, ..create_options(&[100; NODE_COUNT]) };
    Cluster::run(options, async |cluster| {
        let names = Vec::from_iter((0..20).map(|index| format!("disk-{index}")));
        let mut old_volumes = Vec::new();
        for name in &names {
            create_volume(&cluster, name, false).await;
            old_volumes.push(open_as(&cluster, "old", name).await);
            old_volumes.last().unwrap().attach().await.unwrap();
        }
        let [first, second, _] = cluster.list_member_names(GroupId::ZERO);
        cluster.network().add_rule(RuleAction::Drop, move |message| {
            ["old", &first, &second].iter().any(|name| message.is_from(name) || message.is_to(name))
        });
        sleep(Duration::from_secs(5)).await;
        let client = cluster.connect_client("rack-0", create_config("first"));
        let pushes = record_requests::<PushSignedState>(&cluster);

        let take_over =
            async |name| client.open_volume(name).await.unwrap().attach().await.unwrap();
        let duration = measure_duration(join_all(names.iter().map(|name| take_over(name)))).await;

        let push_count = pushes.borrow().len();
        println!("duration={duration:?} push_count={push_count}");
        assert!(duration < Duration::from_secs(5), "duration={duration:?}");
        assert!((NODE_COUNT - 2..5 * NODE_COUNT).contains(&push_count), "push_count={push_count}");
        cluster.network().remove_faults();
    });
}
