//! A request that lacks space for one block changes no other block (R2).

use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use futures::future::{join, join_all};
use futures::{FutureExt, StreamExt, stream};
use qblock_client::{Client, ClientConfig, ErrorKind, MAX_REQUEST_BYTES, Volume};
use qblock_protocol::MAX_WRITE_STRIPES;
use qblock_protocol::message::block::{Accept, Release, Stage};
use qblock_protocol::message::control::{
    AdminCommand, HoldScope, NodeCommand, Setting, VolumeCommand,
};
use qblock_sim::{Cluster, ClusterOptions, Message, RuleAction};
use qblock_store::SpaceClass;
use tokio::task::spawn_local;
use tokio::time::{sleep, timeout};

use crate::layer_space::set_slot_counts;
use crate::space::{delete_snapshot, fill_volume};
use crate::support::{
    BLOCK, PAGE, STRIPE, TIMEOUT, assert_content, assert_zeros, create_clone, create_config,
    create_options, create_snapshot, create_volume, generate_data, get_error_kind, get_head_key,
    get_share_slots, open_as, record_requests, run_on_three_nodes, run_scenario, write_data,
};
use crate::write_back::raise_credit_window;

const LARGE_BYTES: u64 = 2 * MAX_REQUEST_BYTES as u64;
const IMAGE_BYTES: u64 = 16 * STRIPE;

/// Stores the first 32 even blocks on all nodes, and block 1 on all but `node-2`, which is full.
pub async fn write_block_that_full_member_lacks(cluster: &Rc<Cluster>, volume: &Volume) {
    for index in 0..32 {
        write_data(volume, 2 * index * BLOCK, BLOCK, index).await;
    }
    cluster.wait_until_healed().await;
    let quota_bytes = cluster.compute_quota_bytes(40);
    cluster.administer_node("node-2", NodeCommand::SetQuota { quota_bytes }).await.unwrap();
    sleep(Duration::from_secs(5)).await;
    cluster.kill_process("node-2");
    write_data(volume, BLOCK, BLOCK, 1).await;
    cluster.start_process("node-2");
    sleep(Duration::from_secs(10)).await;
}

/// Patches two blocks while `node-0` is silent and the full `node-2` lacks the second one.
/// The earlier overwrites decide whether the client holds credits.
fn check_patches_without_majority(overwrite_count: u64, overwrite_bytes: u64) {
    run_scenario(create_options(&[100; 3]), create_config("first"), async |cluster, _, volume| {
        write_block_that_full_member_lacks(cluster, &volume).await;
        for index in 0..overwrite_count {
            write_data(&volume, 2 * index * BLOCK, overwrite_bytes, 2).await;
        }
        let old_data = volume.read_bytes(0, 2 * BLOCK as usize).await.unwrap();
        cluster.pause_process("node-0");

        let result = volume.write(BLOCK - PAGE, generate_data(3, 2 * PAGE)).await;

        assert_eq!(get_error_kind(result), Some(ErrorKind::OutOfSpace));
        assert_content(&volume, 0, &old_data).await;
    });
}

#[test]
fn refuses_patches_while_one_member_is_silent_and_full_member_lacks_one_base() {
    check_patches_without_majority(1, PAGE);
}

#[test]
fn refuses_patches_despite_credits_of_silent_member_while_third_member_is_full() {
    check_patches_without_majority(8, BLOCK);
}

/// Writes across blocks 0 and 1, and stops `node-0` when it is sent one request more than
/// `request_count`. Returns the kind of the error.
fn write_while_member_stops(
    inject_fault: fn(&Cluster, &str),
    request_count: usize,
    length: u64,
) -> Option<ErrorKind> {
    let mut error_kind = None;
    run_scenario(create_options(&[100; 3]), create_config("first"), async |cluster, _, volume| {
        write_block_that_full_member_lacks(cluster, &volume).await;
        let (offset, new_data) = (BLOCK - length / 2, generate_data(3, length));
        let old_data = volume.read_bytes(offset, length as usize).await.unwrap();
        let mut indexes = 0..;
        let request = cluster.network().wait_for_message(move |message| {
            message.is_to("node-0")
                && (message.is_request::<Stage>() || message.is_request::<Accept>())
                && indexes.next() == Some(request_count)
        });
        let fault = timeout(TIMEOUT, request).map(|_| inject_fault(cluster, "node-0"));

        let (result, ()) = join(volume.write(offset, new_data.clone()), fault).await;

        error_kind = get_error_kind(result);
        let expected_data = if error_kind.is_none() { new_data } else { old_data };
        assert_content(&volume, offset, &expected_data).await;
        cluster.restore_process("node-0");
        cluster.kill_process("node-1");
        assert_content(&open_as(cluster, "second", "disk").await, offset, &expected_data).await;
    });
    error_kind
}

#[test]
fn applies_all_or_none_of_write_if_member_stops_at_any_step_and_full_member_lacks_one_block() {
    for inject_fault in [Cluster::kill_process, Cluster::pause_process] {
        for length in [2 * PAGE, 2 * BLOCK] {
            let kinds =
                [0, 1, 2].map(|count| write_while_member_stops(inject_fault, count, length));

            assert_eq!(kinds, [Some(ErrorKind::OutOfSpace), Some(ErrorKind::OutOfSpace), None]);
        }
    }
}

/// An open bug; see `journal/bugs/small-write-half-applied.md`.
#[test]
#[should_panic(expected = "OutOfSpace")]
fn overwrites_block_that_full_member_lacks_while_another_member_is_down() {
    run_scenario(create_options(&[100; 3]), create_config("first"), async |cluster, _, volume| {
        write_block_that_full_member_lacks(cluster, &volume).await;
        cluster.kill_process("node-0");

        write_data(&volume, BLOCK, BLOCK, 2).await;
    });
}

/// An open bug; see `journal/bugs/small-write-half-applied.md`.
#[test]
#[should_panic(expected = "more than one synced round trip: modes=[PersistOnly, Replicated]")]
fn writes_block_that_full_member_refuses_in_one_synced_round_trip() {
    run_scenario(create_options(&[100; 3]), create_config("first"), async |cluster, _, volume| {
        write_block_that_full_member_lacks(cluster, &volume).await;
        let accepts = record_requests::<Accept>(cluster);

        write_data(&volume, 0, 2 * BLOCK, 2).await;

        let accepts = accepts.borrow();
        let accepts = accepts.iter().filter(|(receiver, _)| &**receiver == "node-0");
        let modes = Vec::from_iter(accepts.map(|(_, accept)| accept.mode));
        assert!(modes.len() == 1, "more than one synced round trip: modes={modes:?}");
    });
}

/// Cuts off a client with an admitted write for `duration`, in which another one fills the cluster.
fn check_write_of_silent_client(duration: Duration) {
    // The client continues to retry, as it does after a pause of its process.
    let options = ClusterOptions { request_timeout: 4 * TIMEOUT, ..create_options(&[200; 3]) };
    run_scenario(options, create_config("first"), async |cluster, _, volume| {
        create_volume(cluster, "other", false).await;
        let other_volume = open_as(cluster, "second", "other").await;
        raise_credit_window(&volume).await;
        cluster.network().add_rule(RuleAction::Drop, |message| message.is_from("first"));
        let partition = async {
            let fill = async {
                for offset in (0..).step_by(BLOCK as usize) {
                    other_volume.write(offset, generate_data(2, BLOCK)).await.ok();
                }
            };
            timeout(duration, fill).await.ok();
            cluster.network().remove_faults();
        };

        let (result, ()) = join(volume.write(STRIPE, generate_data(1, STRIPE)), partition).await;

        let data = volume.read_bytes(STRIPE, STRIPE as usize).await.unwrap();
        let is_complete = result.is_ok() && data == generate_data(1, STRIPE);
        let is_refused = get_error_kind(result.clone()) == Some(ErrorKind::OutOfSpace)
            && data.iter().all(|&byte| byte == 0);
        assert!(is_complete || is_refused, "neither applied nor refused: result={result:?}");
    });
}

#[test]
fn completes_admitted_write_after_partition_in_which_cluster_fills() {
    check_write_of_silent_client(TIMEOUT);
}

#[test]
fn completes_admitted_write_after_silence_beyond_quorum_timeout_in_which_cluster_fills() {
    assert!(!write_while_other_volume_fills(false, async |_| sleep(2 * TIMEOUT).await));
}

/// Cuts off a client with an admitted write, whose first block is an overwrite. After `inject_fault`,
/// another one takes all free space, and frees it after the write's quorum timeout.
/// Returns whether the write, which must succeed, has waited for that.
fn write_while_other_volume_fills(
    is_member_down: bool,
    inject_fault: impl AsyncFnOnce(&Rc<Cluster>),
) -> bool {
    let mut has_waited = false;
    let slot_counts = if is_member_down { [800, 800, 200] } else { [200; 3] };
    run_scenario(
        // The client continues to retry, as it does after a pause of its process.
        ClusterOptions { request_timeout: 4 * TIMEOUT, ..create_options(&slot_counts) },
        create_config("first"),
        async |cluster, _, volume| {
            create_volume(cluster, "other", false).await;
            let other_volume = open_as(cluster, "second", "other").await;
            write_data(&other_volume, 0, BLOCK, 2).await;
            cluster.wait_until_healed().await;
            if is_member_down {
                cluster.kill_process("node-2");
            }
            raise_credit_window(&volume).await;
            cluster.network().add_rule(RuleAction::Drop, |message| message.is_from("first"));
            let accepts = record_requests::<Accept>(cluster);
            let mut write = pin!(write_data(&volume, STRIPE - BLOCK, STRIPE, 9));
            timeout(TIMEOUT / 600, &mut write).await.expect_err("the client is cut off");
            assert!(!accepts.borrow().is_empty(), "the write is not admitted");
            inject_fault(cluster).await;
            // The nodes revoke the idle credits meanwhile.
            sleep(TIMEOUT / 3).await;
            let mut end = 0;
            while other_volume.write(end, generate_data(2, 4 * BLOCK)).await.is_ok() {
                end += 4 * BLOCK;
            }
            cluster.network().remove_faults();

            has_waited = timeout(5 * TIMEOUT, &mut write).await.is_err();

            if has_waited {
                other_volume.discard(0, end).await.unwrap();
                write.await;
            }
            assert_content(&volume, STRIPE - BLOCK, &generate_data(9, STRIPE)).await;
        },
    );
    has_waited
}

#[test]
fn completes_admitted_write_after_partition_in_which_grants_of_absent_member_are_spent() {
    assert!(!write_while_other_volume_fills(true, async |_| {}));
}

fn restart_nodes(cluster: &Rc<Cluster>, stop_node: fn(&Cluster, &str)) {
    for name in cluster.list_node_names() {
        stop_node(cluster, &name);
        cluster.start_process(&name);
    }
}

#[test]
fn completes_admitted_write_after_all_nodes_have_restarted_and_filled() {
    for stop_node in [Cluster::kill_process, Cluster::cut_power] {
        assert!(!write_while_other_volume_fills(false, async |cluster| {
            restart_nodes(cluster, stop_node);
        }));
    }
}

#[test]
fn completes_admitted_write_after_nodes_have_restarted_repeatedly_since_its_expiry() {
    assert!(!write_while_other_volume_fills(false, async |cluster| {
        for _ in 0..2 {
            sleep(TIMEOUT / 2).await;
            restart_nodes(cluster, Cluster::cut_power);
        }
    }));
}

/// An open bug; see `journal/lasting-reservations.md`.
#[test]
#[should_panic(expected = "the admitted write has waited for space")]
fn completes_admitted_write_after_quotas_were_lowered() {
    let has_waited = write_while_other_volume_fills(false, async |cluster| {
        set_slot_counts(cluster, 24).await;
        let cluster = Rc::clone(cluster);
        spawn_local(sleep(10 * TIMEOUT).then(async move |()| set_slot_counts(&cluster, 200).await));
    });

    assert!(!has_waited, "the admitted write has waited for space");
}

/// Returns the slots that are kept from new blocks, other than for write-backs (R15).
fn count_expired_slots(cluster: &Cluster) -> u32 {
    let nodes = cluster.list_running_nodes();
    let slot_counts = nodes.iter().map(|node| {
        let retained_slots = node.store().get_usage().retained_slots;
        let write_back_slots = (retained_slots + 1).saturating_sub(2 * get_share_slots());
        node.store().count_withheld_slots(SpaceClass::NewBlock) - write_back_slots
    });
    slot_counts.sum()
}

/// Cuts off an idle client that holds credits, and expects `end_retention` to free their slots.
fn check_release_of_expired_slots(
    duration: Duration,
    end_retention: impl AsyncFnOnce(&Rc<Cluster>),
) {
    run_scenario(create_options(&[200; 3]), create_config("first"), async |cluster, _, volume| {
        raise_credit_window(&volume).await;
        cluster.network().add_rule(RuleAction::Drop, |message| message.is_from("first"));
        sleep(duration).await;
        assert!(count_expired_slots(cluster) > 0);

        end_retention(cluster).await;

        sleep(TIMEOUT / 4).await;
        assert_eq!(count_expired_slots(cluster), 0);
    });
}

#[test]
fn frees_expired_slots_when_their_client_returns() {
    check_release_of_expired_slots(TIMEOUT / 2, async |cluster| cluster.network().remove_faults());
}

#[test]
fn frees_expired_slots_of_restarted_nodes_when_their_client_returns() {
    check_release_of_expired_slots(TIMEOUT / 2, async |cluster| {
        restart_nodes(cluster, Cluster::cut_power);
        sleep(TIMEOUT / 4).await;
        assert!(count_expired_slots(cluster) > 0);
        cluster.network().remove_faults();
        sleep(TIMEOUT / 4).await;
        restart_nodes(cluster, Cluster::cut_power);
    });
}

#[test]
fn names_dead_client_in_status_until_forced_detach_frees_its_expired_slots() {
    check_release_of_expired_slots(3 * TIMEOUT, async |cluster| {
        let activities = cluster.fetch_status().await.unwrap().activities.join("\n");
        assert!(activities.contains(r#"writes of "first" to volume "disk""#), "{activities}");
        cluster.administer_volume("disk", VolumeCommand::FORCED_DETACH).await.unwrap();
    });
}

#[test]
fn frees_expired_slots_when_their_client_is_fenced() {
    check_release_of_expired_slots(TIMEOUT / 2, async |cluster| {
        open_as(cluster, "second", "disk").await;
    });
}

#[test]
fn frees_expired_slots_of_idle_client_whose_release_was_lost() {
    let config = ClientConfig { space_timeout: Duration::ZERO, ..create_config("first") };
    run_scenario(create_options(&[48; 3]), config, async |cluster, _, volume| {
        cluster.network().add_rule(RuleAction::Drop, Message::is_request::<Release>);
        volume.write(0, generate_data(1, 3 * STRIPE)).await.unwrap_err();
        sleep(TIMEOUT / 2).await;
        assert!(count_expired_slots(cluster) > 0);

        sleep(TIMEOUT).await;

        assert_eq!(count_expired_slots(cluster), 0);
    });
}

#[test]
fn patches_base_of_all_members_without_reservation() {
    run_on_three_nodes(async |cluster, _, volume| {
        write_data(&volume, 0, BLOCK, 1).await;
        cluster.wait_until_healed().await;
        let (stages, accepts) =
            (record_requests::<Stage>(cluster), record_requests::<Accept>(cluster));

        write_data(&volume, 0, PAGE, 2).await;

        assert_eq!(stages.borrow().len(), 0);
        assert_eq!(accepts.borrow()[0].1.credits.unwrap().attached_count, 0);
    });
}

#[test]
fn refuses_large_discard_whose_first_or_last_block_needs_slot() {
    for (start, end) in [(PAGE, LARGE_BYTES + BLOCK), (0, LARGE_BYTES + PAGE)] {
        let options = create_options(&[48; 3]);
        run_scenario(options, create_config("first"), async |cluster, _, volume| {
            let last_data = write_data(&volume, LARGE_BYTES, BLOCK, 1).await;
            let stored_bytes = fill_volume(cluster, &volume).await;
            let first_data = volume.read_bytes(0, stored_bytes as usize).await.unwrap();
            create_snapshot(cluster, "disk", "old").await;

            let result = volume.discard(start, end - start).await;

            assert_eq!(get_error_kind(result), Some(ErrorKind::OutOfSpace));
            assert_content(&volume, 0, &first_data).await;
            assert_content(&volume, LARGE_BYTES, &last_data).await;
        });
    }
}

#[test]
fn refuses_large_discard_if_only_one_of_its_two_partial_blocks_fits() {
    run_scenario(create_options(&[48; 3]), create_config("first"), async |cluster, _, volume| {
        let last_data = write_data(&volume, LARGE_BYTES, BLOCK, 1).await;
        let stored_bytes = fill_volume(cluster, &volume).await;
        volume.discard(stored_bytes - BLOCK, BLOCK).await.unwrap();
        cluster.wait_until_healed().await;
        create_snapshot(cluster, "disk", "old").await;

        let result = volume.discard(PAGE, LARGE_BYTES).await;

        assert_eq!(get_error_kind(result), Some(ErrorKind::OutOfSpace));
        assert_content(&volume, 0, &generate_data(0, BLOCK)).await;
        assert_content(&volume, LARGE_BYTES, &last_data).await;
    });
}

#[test]
fn refuses_large_discard_whose_tombstones_do_not_all_fit() {
    const STRIPE_COUNT: u64 = 40;
    run_scenario(
        create_options(&[64; 3]),
        create_config("first"),
        async |cluster, client, volume| {
            create_volume(cluster, "golden", false).await;
            let golden = client.open_volume("golden").await.unwrap();
            for index in 0..STRIPE_COUNT {
                write_data(&golden, index * STRIPE, PAGE, index).await;
            }
            fill_volume(cluster, &volume).await;
            for name in (0..).map(|index| format!("clone-{index}")) {
                create_clone(cluster, "golden", &name).await;
                let clone = client.open_volume(&name).await.unwrap();

                let Some(kind) = get_error_kind(clone.discard(0, LARGE_BYTES).await) else {
                    continue;
                };

                assert_eq!(kind, ErrorKind::OutOfSpace);
                for index in 0..STRIPE_COUNT {
                    assert_content(&clone, index * STRIPE, &generate_data(index, PAGE)).await;
                }
                break;
            }
        },
    );
}

/// Runs `scenario` on the clone `image`, which inherits a block in each of [`MAX_WRITE_STRIPES`]
/// stripes, and the `IMAGE_BYTES` that follow, at the offset that `scenario` receives. All but the
/// first of those blocks are discarded, and are still listed because the parent holds them.
fn run_beyond_largest_write(scenario: impl AsyncFnOnce(&Rc<Cluster>, &Client, &Volume, u64)) {
    let options = ClusterOptions { check_interval: TIMEOUT, ..create_options(&[4700; 3]) };
    let config =
        ClientConfig { space_timeout: Duration::from_millis(500), ..create_config("first") };
    run_scenario(options, config, async |cluster, client, volume| {
        let offset = MAX_WRITE_STRIPES as u64 * STRIPE;
        write_data(&volume, offset, IMAGE_BYTES, 1).await;
        stream::iter((0..offset).step_by(STRIPE as usize))
            .for_each_concurrent(64, async |start| _ = write_data(&volume, start, PAGE, 2).await)
            .await;
        create_clone(cluster, "disk", "image").await;
        let clone = client.open_volume("image").await.unwrap();
        // Each stripe of a refused attempt would cause a check of all copies.
        for start in (STRIPE..offset).step_by(LARGE_BYTES as usize) {
            clone.discard(start, LARGE_BYTES).await.unwrap();
        }
        scenario(cluster, client, &clone, offset).await;
    });
}

#[test]
fn discards_more_stripes_than_largest_write() {
    run_beyond_largest_write(async |_, _, volume, offset| {
        volume.discard(0, offset + IMAGE_BYTES).await.unwrap();

        assert_zeros(volume, 0, STRIPE).await;
        assert_zeros(volume, offset - STRIPE, STRIPE + IMAGE_BYTES).await;
    });
}

#[test]
fn discards_more_shared_stripes_than_largest_write() {
    run_beyond_largest_write(async |_, client, _, offset| {
        let volume = client.open_volume("disk").await.unwrap();

        volume.discard(0, offset + IMAGE_BYTES).await.unwrap();

        assert_zeros(&volume, 0, STRIPE).await;
        assert_zeros(&volume, offset - STRIPE, STRIPE + IMAGE_BYTES).await;
    });
}

#[test]
fn refuses_discard_whose_stripes_after_largest_write_lack_rows() {
    run_beyond_largest_write(async |cluster, client, volume, offset| {
        write_data(volume, 0, PAGE, 2).await;
        cluster.administer(AdminCommand::ChangeSetting(Setting::WriteLimit(0.5))).await.unwrap();
        for name in (0..).map(|index| format!("clone-{index}")) {
            let (snapshot_name, clone_name) = ("image".into(), name.clone());
            let command =
                VolumeCommand::Clone { snapshot_name, clone_name, is_multi_attach: false };
            cluster.administer_volume("disk", command).await.unwrap();
            let clone = client.open_volume(&name).await.unwrap();
            let discards = (offset..offset + IMAGE_BYTES).step_by(STRIPE as usize);
            let results = join_all(discards.map(|start| clone.discard(start, STRIPE))).await;
            // After a first refusal, the partners can still return granted rows.
            if results.iter().all(Result::is_err) {
                break;
            }
        }

        // All stripes of `disk` are shared, so that no write can hold them.
        for volume in [volume, &client.open_volume("disk").await.unwrap()] {
            let error = volume.discard(0, offset + IMAGE_BYTES).await.unwrap_err();

            let data = volume.read_bytes(0, PAGE as usize).await.unwrap();
            assert!(data == generate_data(2, PAGE), "the discard is half applied: error={error}");
            assert_eq!(error.kind(), ErrorKind::OutOfSpace);
        }
    });
}

#[test]
fn completes_discard_of_full_cluster_after_snapshot_deletion_while_member_is_absent() {
    for inject_fault in [Cluster::kill_process, Cluster::pause_process] {
        for length in [MAX_REQUEST_BYTES as u64, LARGE_BYTES] {
            let options = create_options(&[200; 3]);
            run_scenario(options, create_config("first"), async |cluster, _, volume| {
                let end = fill_volume(cluster, &volume).await;
                create_snapshot(cluster, "disk", "old").await;
                delete_snapshot(cluster, "old").await;
                inject_fault(cluster, "node-2");

                volume.discard(0, length).await.unwrap();

                assert_zeros(&volume, 0, end).await;
            });
        }
    }
}

#[test]
fn refuses_divided_discard_whose_last_block_needs_spent_grant_of_absent_member() {
    let options = create_options(&[800, 800, 800, 60]);
    run_scenario(options, create_config("first"), async |cluster, _, volume| {
        let has_member = |&offset: &u64| {
            let group_id = cluster.compute_group_id(get_head_key(cluster, &volume, offset));
            cluster.list_member_names(group_id).contains(&"node-3".into())
        };
        let list_offsets = |start| (start..).step_by(BLOCK as usize);
        let scope = HoldScope::Host("node-3".into());
        cluster
            .administer(AdminCommand::CreateHold { scope, duration: 100 * TIMEOUT })
            .await
            .unwrap();
        let start = list_offsets(0).find(|offset| !has_member(offset)).unwrap();
        let data = write_data(&volume, start, BLOCK, 1).await;
        cluster.kill_process("node-3");
        let mut end = start;
        for offset in list_offsets(start).filter(has_member) {
            if volume.write(offset, data.clone()).await.is_err() {
                break;
            }
            end = offset + BLOCK;
        }
        create_snapshot(cluster, "disk", "old").await;
        delete_snapshot(cluster, "old").await;

        let result = timeout(2 * TIMEOUT, volume.discard(start, end - start)).await;

        assert_eq!(result.map(get_error_kind), Ok(Some(ErrorKind::OutOfSpace)));
        assert_content(&volume, start, &data).await;
    });
}

#[test]
fn completes_divided_discard_if_member_stops_after_first_part() {
    for inject_fault in [Cluster::kill_process, Cluster::pause_process] {
        let options = create_options(&[200; 3]);
        run_scenario(options, create_config("first"), async |cluster, client, volume| {
            let end = fill_volume(cluster, &volume).await;
            create_snapshot(cluster, "disk", "old").await;
            delete_snapshot(cluster, "old").await;
            let fault = cluster.network().wait_for_message(Message::is_reply::<Accept>);
            let fault = fault.map(|_| inject_fault(cluster, "node-2"));
            let write_count = client.get_counters().staged_write_count;

            join(volume.discard(0, end), fault).await.0.unwrap();

            assert!(client.get_counters().staged_write_count > write_count + 1);
            assert_zeros(&volume, 0, end).await;
        });
    }
}

#[test]
fn completes_large_discard_among_writes_that_connect_its_partial_blocks() {
    run_on_three_nodes(async |_, _, volume| {
        let (length, zeros) = (LARGE_BYTES / 4 + BLOCK, vec![0; (LARGE_BYTES / 4) as usize]);
        let first_data = write_data(&volume, 0, BLOCK, 1).await;
        write_data(&volume, LARGE_BYTES, BLOCK, 2).await;
        let discards = (0..4).map(async |index| {
            volume.discard(PAGE + index * LARGE_BYTES / 4, length).await.unwrap();
        });

        let (result, _) = join(volume.discard(PAGE, LARGE_BYTES), join_all(discards)).await;

        result.unwrap();
        assert_content(&volume, 0, &[&first_data[..PAGE as usize], &zeros].concat()).await;
        assert_zeros(&volume, LARGE_BYTES, BLOCK).await;
    });
}

#[test]
fn drains_large_discard() {
    run_on_three_nodes(async |_, _, volume| {
        for index in 0..LARGE_BYTES / STRIPE {
            write_data(&volume, index * STRIPE, PAGE, index).await;
        }
        let last_offset = LARGE_BYTES - STRIPE;

        let (result, data) = join(volume.discard(0, LARGE_BYTES), async {
            volume.drain().await;
            write_data(&volume, last_offset, PAGE, 99).await
        })
        .await;

        result.unwrap();
        assert_content(&volume, last_offset, &data).await;
    });
}

#[test]
fn drains_after_large_discard_was_dropped() {
    run_on_three_nodes(async |_, _, volume| {
        write_data(&volume, 0, BLOCK, 1).await;
        assert!(volume.discard(PAGE, LARGE_BYTES).now_or_never().is_none());

        volume.drain().await;

        let data = write_data(&volume, 0, BLOCK, 2).await;
        sleep(Duration::from_secs(5)).await;
        assert_content(&volume, 0, &data).await;
    });
}

#[test]
fn creates_snapshot_during_large_discard_that_outlasts_drain_timeout() {
    const STRIPE_COUNT: u64 = 320;
    run_on_three_nodes(async |cluster, _, volume| {
        for index in 0..STRIPE_COUNT {
            write_data(&volume, index * STRIPE, PAGE, index).await;
        }
        let latency = Duration::from_millis(1500);
        for name in cluster.list_node_names() {
            cluster.get_disk(&name).set_latency(latency..=latency);
        }
        let snapshot = sleep(latency).then(|()| create_snapshot(cluster, "disk", "new"));

        join(volume.discard(0, STRIPE_COUNT * STRIPE), snapshot).await.0.unwrap();

        assert_zeros(&volume, (STRIPE_COUNT - 1) * STRIPE, PAGE).await;
    });
}

#[test]
fn completes_large_discard_over_indeterminate_write_that_lacks_rows_of_absent_member() {
    run_scenario(create_options(&[200; 3]), create_config("first"), async |cluster, _, volume| {
        create_volume(cluster, "other", false).await;
        let other_volume = open_as(cluster, "second", "other").await;
        raise_credit_window(&volume).await;
        cluster.network().add_rule(RuleAction::Drop, |message| {
            message.is_from("first") && message.is_request::<Accept>()
        });
        assert!(
            volume.write(STRIPE, generate_data(1, BLOCK)).await.unwrap_err().is_indeterminate()
        );
        cluster.kill_process("node-2");
        for offset in (0..).step_by(BLOCK as usize) {
            if other_volume.write(offset, generate_data(2, PAGE)).await.is_err() {
                break;
            }
            other_volume.discard(offset, BLOCK).await.unwrap();
        }
        cluster.network().remove_faults();

        volume.discard(0, LARGE_BYTES).await.unwrap();

        assert_zeros(&volume, 0, 2 * STRIPE).await;
    });
}
