//! In each state in which space is known to be handled imperfectly, an error that is not
//! indeterminate still means that nothing has changed (R2).

use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::join;
use qblock_client::{ErrorKind, MAX_REQUEST_BYTES, Volume};
use qblock_protocol::message::block::{Accept, AcceptMode, Stage};
use qblock_protocol::message::control::{AdminCommand, PoolCommand, VolumeCommand};
use qblock_sim::{Cluster, ClusterOptions, Message, RuleAction};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use tokio::time::{Instant, sleep, timeout};

use crate::partial_writes::write_block_that_full_member_lacks;
use crate::space::{delete_snapshot, fill_volume};
use crate::support::{
    BLOCK, PAGE, STRIPE, TIMEOUT, assert_content, create_config, create_options, create_snapshot,
    create_volume, generate_data, get_error_kind, open_as, record_requests, release_retained_space,
    run_scenario, write_data,
};
use crate::write_back::raise_credit_window;

const LARGE_BYTES: u64 = 2 * MAX_REQUEST_BYTES as u64;
const CHECKED_BYTES: u64 = 16 * STRIPE;

/// Restarts all nodes, has them resolve what `first` has left, and reads without each node in turn.
async fn assert_content_on_every_majority(cluster: &Rc<Cluster>, expected: &[u8]) {
    for name in cluster.list_node_names() {
        cluster.kill_process(&name);
        cluster.start_process(&name);
    }
    sleep(TIMEOUT / 4).await;
    cluster.network().add_rule(RuleAction::Drop, |message| message.is_from("first"));
    cluster.administer_volume("disk", VolumeCommand::FORCED_DETACH).await.unwrap();
    for name in cluster.list_node_names() {
        cluster.kill_process(&name);
        assert_content(&open_as(cluster, &format!("without-{name}"), "disk").await, 0, expected)
            .await;
        cluster.start_process(&name);
        sleep(TIMEOUT / 4).await;
    }
}

/// Sends writes and discards of all sizes after `prepare`. Each must succeed or get `ENOSPC`, and only
/// the former may ever be read.
fn check_requests_after(slot_counts: &[u32], prepare: impl AsyncFn(&Rc<Cluster>, &Volume)) {
    let mut refused_count = 0;
    for seed in 0..2 {
        let options =
            ClusterOptions { seed, check_interval: TIMEOUT, ..create_options(slot_counts) };
        run_scenario(options, create_config("first"), async |cluster, _, volume| {
            prepare(cluster, &volume).await;
            let mut model = volume.read_bytes(0, CHECKED_BYTES as usize).await.unwrap().to_vec();
            let mut rng = SmallRng::seed_from_u64(seed);
            for index in 0..16 {
                let length = [2 * PAGE, 3 * BLOCK, 3 * STRIPE, 8 * STRIPE][index % 4];
                let boundary = rng.random_range(1..(CHECKED_BYTES - length) / BLOCK) * BLOCK;
                let offset = boundary - PAGE;
                let (data, result) = if index < 10 {
                    let data = generate_data(rng.random(), length);
                    (data.clone(), volume.write(offset, data).await)
                } else {
                    let length = if index % 2 == 0 { length } else { LARGE_BYTES };
                    let zeros = vec![0; length.min(CHECKED_BYTES - offset) as usize];
                    (zeros.into(), volume.discard(offset, length).await)
                };
                match result {
                    Ok(()) => model[offset as usize..][..data.len()].copy_from_slice(&data),
                    Err(error) => {
                        assert_eq!(error.kind(), ErrorKind::OutOfSpace, "error={error}");
                        refused_count += 1;
                        assert_content(&volume, 0, &model).await;
                    }
                }
            }
            assert_content_on_every_majority(cluster, &model).await;
        });
    }
    assert!(refused_count > 0, "no request was refused");
}

#[test]
fn hides_refused_requests_after_snapshot_deletion_while_member_of_full_cluster_is_down() {
    check_requests_after(&[200; 3], async |cluster, volume| {
        fill_volume(cluster, volume).await;
        create_snapshot(cluster, "disk", "old").await;
        delete_snapshot(cluster, "old").await;
        cluster.kill_process("node-2");
    });
}

#[test]
fn hides_refused_requests_for_shared_blocks_while_member_of_full_cluster_is_down() {
    check_requests_after(&[200; 3], async |cluster, volume| {
        fill_volume(cluster, volume).await;
        create_snapshot(cluster, "disk", "old").await;
        cluster.kill_process("node-2");
    });
}

#[test]
fn hides_refused_requests_while_full_member_lacks_copies_and_another_is_down() {
    check_requests_after(&[100; 3], async |cluster, volume| {
        write_block_that_full_member_lacks(cluster, volume).await;
        cluster.kill_process("node-0");
    });
}

#[test]
fn hides_refused_requests_while_full_member_without_replacement_is_down() {
    check_requests_after(&[400, 400, 100], async |cluster, volume| {
        fill_volume(cluster, volume).await;
        cluster.kill_process("node-2");
    });
}

#[test]
fn hides_refused_requests_while_one_member_has_all_free_space_of_filesystem() {
    check_requests_after(&[400; 3], async |cluster, volume| {
        write_data(volume, 0, 4 * STRIPE, 1).await;
        ["node-1", "node-2"].into_iter().for_each(|name| cluster.fill_filesystem(name, 0));
    });
}

#[test]
fn hides_refused_requests_while_copies_of_stopped_node_fit_nowhere() {
    check_requests_after(&[100; 5], async |cluster, volume| {
        write_data(volume, 0, 6 * STRIPE, 1).await;
        cluster.kill_process("node-4");
    });
}

#[test]
fn hides_refused_requests_while_pool_is_measured_inexactly() {
    check_requests_after(&[400; 5], async |cluster, volume| {
        create_volume(cluster, "other", false).await;
        write_data(&open_as(cluster, "second", "other").await, 0, 4 * STRIPE, 1).await;
        write_data(volume, 0, 4 * STRIPE, 2).await;
        let command = PoolCommand::Create { quota_bytes: 3 * STRIPE };
        cluster.administer(AdminCommand::Pool { name: "pool".into(), command }).await.unwrap();
        let pool = Some(Some("pool".into()));
        let command = VolumeCommand::Set { max_iops: None, max_bandwidth: None, pool };
        cluster.administer_volume("disk", command).await.unwrap();
        cluster.kill_process("node-4");
        sleep(TIMEOUT / 10).await;
    });
}

#[test]
fn hides_refused_write_whose_payload_a_member_has_persisted() {
    run_scenario(create_options(&[100; 3]), create_config("first"), async |cluster, _, volume| {
        write_block_that_full_member_lacks(cluster, &volume).await;
        let old_data = volume.read_bytes(0, 2 * BLOCK as usize).await.unwrap();
        let accepts = record_requests::<Accept>(cluster);
        let reply = cluster.network().wait_for_message(Message::is_reply::<Accept>);
        let fault = reply.map(|_| cluster.kill_process("node-0"));
        cluster.network().add_rule(RuleAction::Drop, |message| {
            message.is_from("node-0") && message.is_reply::<Accept>()
        });

        let (result, ()) = join(volume.write(0, generate_data(3, 2 * BLOCK)), fault).await;

        assert_eq!(get_error_kind(result), Some(ErrorKind::OutOfSpace));
        assert!(accepts.borrow().iter().any(|(_, accept)| accept.mode == AcceptMode::PersistOnly));
        cluster.network().remove_faults();
        assert_content_on_every_majority(cluster, &old_data).await;
    });
}

#[derive(Clone, Copy, Debug)]
enum Interruption {
    ConnectionClose,
    ForcedDetach,
}

impl Interruption {
    const ALL: [Self; 2] = [Self::ConnectionClose, Self::ForcedDetach];

    async fn interrupt_writes(self, cluster: &Cluster, volume: &Volume) {
        match self {
            Self::ConnectionClose => volume.abandon_writes(),
            Self::ForcedDetach => {
                cluster.administer_volume("disk", VolumeCommand::FORCED_DETACH).await.unwrap();
            }
        }
    }
}

/// An admitted write loses its reservations, another volume takes the space, and `interruption` ends
/// the write's wait.
fn check_interrupted_wait(are_nodes_restarted: bool, interruption: Interruption) {
    let options = ClusterOptions { request_timeout: 4 * TIMEOUT, ..create_options(&[200; 3]) };
    run_scenario(options, create_config("first"), async |cluster, _, volume| {
        create_volume(cluster, "other", false).await;
        let other_volume = open_as(cluster, "second", "other").await;
        raise_credit_window(&volume).await;
        cluster.network().add_rule(RuleAction::Drop, |message| message.is_from("first"));
        let mut write = pin!(volume.write(STRIPE - BLOCK, generate_data(9, STRIPE)));
        timeout(TIMEOUT / 600, &mut write).await.expect_err("the client is cut off");
        for name in cluster.list_node_names().iter().filter(|_| are_nodes_restarted) {
            cluster.kill_process(name);
            cluster.start_process(name);
        }
        sleep(if are_nodes_restarted { TIMEOUT / 3 } else { 7 * TIMEOUT / 3 }).await;
        release_retained_space(cluster, &volume).await;
        let mut end = 0;
        while other_volume.write(end, generate_data(2, 4 * BLOCK)).await.is_ok() {
            end += 4 * BLOCK;
        }
        cluster.network().remove_faults();
        timeout(5 * TIMEOUT, &mut write).await.expect_err("the write lacks space");

        let (result, ()) = join(write, interruption.interrupt_writes(cluster, &volume)).await;

        let error = result.unwrap_err();
        assert!(error.is_indeterminate(), "interruption={interruption:?} error={error}");
        assert_eq!(error.kind(), ErrorKind::Io);
    });
}

#[test]
fn reports_interrupted_write_that_has_lost_its_reservations_as_indeterminate() {
    for are_nodes_restarted in [false, true] {
        for interruption in Interruption::ALL {
            check_interrupted_wait(are_nodes_restarted, interruption);
        }
    }
}

/// The only stripe of a large discard lacks the rows of an absent member, so it is discarded in
/// parts.
#[test]
fn reports_large_discard_as_indeterminate_if_forced_detach_follows_first_part_of_stripe() {
    run_scenario(create_options(&[200; 3]), create_config("first"), async |cluster, _, volume| {
        create_volume(cluster, "other", false).await;
        let other_volume = open_as(cluster, "second", "other").await;
        let old_data = write_data(&volume, 0, STRIPE, 1).await;
        cluster.wait_until_healed().await;
        // Only the discard's own listing waits, so its row forecast lets the snapshot pass.
        let (network, end_time) = (cluster.network(), Instant::now() + Duration::from_millis(500));
        network.add_rule(RuleAction::Hold, move |message| {
            message.is_from("first")
                && message.receiver.starts_with("node-")
                && Instant::now() < end_time
        });
        let faults = async {
            create_snapshot(cluster, "disk", "old").await;
            let rule_id = network.add_rule(RuleAction::Drop, |message| {
                message.is_from("first") && message.is_request::<Stage>()
            });
            delete_snapshot(cluster, "old").await;
            cluster.kill_process("node-2");
            let mut offset = 0;
            while other_volume.write(offset, generate_data(2, PAGE)).await.is_ok() {
                other_volume.discard(offset, BLOCK).await.unwrap();
                offset += BLOCK;
            }
            network.remove_rule(rule_id);
            network.add_rule(RuleAction::Drop, |message| {
                let request = message.decode_request::<Stage>();
                request.is_some_and(|stage| stage.proposals[0].key.block_index.get() > 0)
            });
            let get_start_bytes = |message: &Message| {
                let key = message.decode_request::<Stage>()?.proposals[0].key;
                Some(key.block_index.get() as usize * BLOCK as usize)
            };
            let is_later_part = move |message: &Message| get_start_bytes(message) > Some(0);
            let second_part = network.wait_for_message(is_later_part).await;
            Interruption::ForcedDetach.interrupt_writes(cluster, &volume).await;
            get_start_bytes(&second_part).unwrap()
        };

        let (result, zero_bytes) = join(volume.discard(0, LARGE_BYTES), faults).await;

        let reader = open_as(cluster, "third", "disk").await;
        let expected = [&vec![0; zero_bytes], &old_data[zero_bytes..]].concat();
        assert_content(&reader, 0, &expected).await;
        let error = result.unwrap_err();
        assert!(error.is_indeterminate(), "kind={:?} error={error}", error.kind());
    });
}
