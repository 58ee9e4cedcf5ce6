//! Promise 3 when a full member must accept writes whose commit marks were lost.

use std::rc::Rc;
use std::time::Duration;

use futures::future::join_all;
use qblock_client::{ErrorKind, Volume};
use qblock_protocol::message::block::{Accept, AcceptMode, Commit, Prepare};
use qblock_protocol::message::change::OfferGroups;
use qblock_protocol::message::pending_limit::{SetPendingLimit, SuspendPendingLimit};
use qblock_protocol::{Content, GroupId, PageMask, Pages, Record, RecordKind, Version};
use qblock_sim::{Cluster, ClusterOptions, RuleAction};
use qblock_store::SpaceClass;
use tokio::time::{sleep, timeout};

use crate::support::{
    BLOCK, STRIPE, assert_content, create_config, create_options, create_volume, generate_data,
    get_entry, get_head_key, get_share_slots, measure_duration, open_as, release_retained_space,
    run_scenario, write_data,
};

const FAILING_NODE: &str = "node-0";
/// Shorter than the time after which the holders would resolve the writes themselves.
const BURST_DURATION: Duration = Duration::from_millis(500);

/// Longer than every timeout of a node.
const RESOLUTION_DELAY: Duration = Duration::from_secs(60);

fn list_members(cluster: &Cluster, volume: &Volume, offset: u64) -> [String; 3] {
    cluster.list_member_names(cluster.compute_group_id(get_head_key(cluster, volume, offset)))
}

/// Returns one offset in each stripe that `FAILING_NODE` shares with `full_node`.
fn iter_offsets(cluster: &Cluster, volume: &Volume, full_node: &str) -> impl Iterator<Item = u64> {
    iter_shared_offsets(cluster, volume, vec![FAILING_NODE.to_owned(), full_node.to_owned()])
}

/// Returns one offset in each stripe whose replica set includes all of `node_names`.
fn iter_shared_offsets(
    cluster: &Cluster,
    volume: &Volume,
    node_names: Vec<String>,
) -> impl Iterator<Item = u64> {
    (0..).map(|index| index * STRIPE).filter(move |&offset| {
        let members = list_members(cluster, volume, offset);
        node_names.iter().all(|name| members.contains(name))
    })
}

/// Creates the volume `name` and opens it through a new client of the same name.
async fn create_writer(cluster: &Cluster, name: &str) -> Volume {
    create_volume(cluster, name, false).await;
    open_as(cluster, name, name).await
}

/// Raises the number of credits that the client of `volume` requests.
pub async fn raise_credit_window(volume: &Volume) {
    for seed in 0..4 {
        write_data(volume, 0, STRIPE, seed).await;
        sleep(Duration::from_millis(100)).await;
    }
}

/// Writes all `blocks` at once, loses their commit marks, and cuts off the clients whose names start
/// with `client_prefix`. Returns the acknowledged blocks.
async fn write_without_marks(
    cluster: &Cluster,
    client_prefix: &'static str,
    blocks: Vec<(&Volume, u64)>,
) -> Vec<(String, u64)> {
    let network = cluster.network();
    network.add_rule(RuleAction::Hold, move |message| {
        message.sender.starts_with(client_prefix) && message.is_request::<Commit>()
    });
    let writes = blocks.into_iter().map(async |(volume, offset)| {
        let write = volume.write(offset, generate_data(offset, BLOCK));
        timeout(BURST_DURATION, write).await.ok()?.unwrap();
        Some((get_entry(cluster, volume).name, offset))
    });
    let acknowledged_blocks = join_all(writes).await.into_iter().flatten().collect();
    network.add_rule(RuleAction::Hold, move |message| message.sender.starts_with(client_prefix));
    acknowledged_blocks
}

/// Makes every write take two phases.
async fn suspend_all_limits(cluster: &Cluster) {
    cluster.network().add_rule(RuleAction::Drop, |message| message.is_request::<SetPendingLimit>());
    let nodes = cluster.list_running_nodes();
    for grantor in &nodes {
        let request = SuspendPendingLimit { grantor: grantor.get_member().unwrap() };
        for grantee in nodes.iter().filter(|grantee| grantee.name != grantor.name) {
            let node_id = grantee.get_member().unwrap().node_id;
            grantor.cluster().call_node(node_id, &request).await.unwrap().unwrap();
        }
    }
}

fn kill_node_and_controllers(cluster: &Cluster, node_name: &str) {
    cluster.kill_process(node_name);
    cluster.list_controller_names().iter().for_each(|name| cluster.kill_process(name));
}

/// Like [`write_without_marks`], and then kills `FAILING_NODE` and the controllers.
async fn crash_during_burst(cluster: &Cluster, blocks: Vec<(&Volume, u64)>) -> Vec<(String, u64)> {
    let acknowledged_blocks = write_without_marks(cluster, "writer", blocks).await;
    assert!(!acknowledged_blocks.is_empty());
    kill_node_and_controllers(cluster, FAILING_NODE);
    acknowledged_blocks
}

async fn assert_readable(cluster: &Cluster, blocks: Vec<(String, u64)>) {
    for (volume_name, offset) in blocks {
        let volume = open_as(cluster, "reader", &volume_name).await;
        assert_content(&volume, offset, &generate_data(offset, BLOCK)).await;
    }
}

/// Runs `scenario` with an unwritten offset of a group whose member `node-3` is full.
fn run_with_full_member(scenario: impl AsyncFnOnce(&Rc<Cluster>, &Volume, u64)) {
    run_with_slot_counts(&[400, 400, 400, 48], scenario);
}

fn run_with_slot_counts(
    slot_counts: &[u32],
    scenario: impl AsyncFnOnce(&Rc<Cluster>, &Volume, u64),
) {
    let options = ClusterOptions { group_count: 256, ..create_options(slot_counts) };
    run_scenario(options, create_config("first"), async |cluster, client, volume| {
        cluster.network().add_rule(RuleAction::Hold, |message| message.is_request::<OfferGroups>());
        let mut offsets = iter_offsets(cluster, &volume, "node-3");
        while client.get_counters().missed_block_count < 4 {
            write_data(&volume, offsets.next().unwrap(), BLOCK, 1).await;
        }
        scenario(cluster, &volume, offsets.next().unwrap()).await;
    });
}

#[test]
fn reads_blocks_of_several_failed_clients_that_full_member_missed() {
    // New blocks bypass node-3 only while it expects relocation to cover the blocks that it misses.
    // It subtracts its recent growth, at most 38 of 48 slots, from the receivers' fill limit. With
    // 4000 slots each, the remainder exceeds all of its groups, however fast it has filled.
    // With 400, it can refuse the last blocks, and those that it has permitted must be readable too.
    for slot_count in [4000, 400] {
        run_with_slot_counts(&[slot_count, slot_count, slot_count, 48], async |cluster, _, _| {
            let mut volumes = Vec::new();
            for name in (0..6).map(|index| format!("writer-{index}")) {
                volumes.push(create_writer(cluster, &name).await);
            }
            let blocks = volumes.iter().flat_map(|volume| {
                iter_offsets(cluster, volume, "node-3").take(4).map(move |offset| (volume, offset))
            });

            let acknowledged_blocks = crash_during_burst(cluster, blocks.collect()).await;

            if slot_count == 4000 {
                assert_eq!(acknowledged_blocks.len(), 24);
            }
            assert_readable(cluster, acknowledged_blocks).await;
        });
    }
}

#[test]
fn reads_blocks_whose_third_copies_were_skipped_on_full_member() {
    run_with_full_member(async |cluster, _, _| {
        create_volume(cluster, "writer", false).await;
        let client = cluster.connect_client("rack-1", create_config("writer"));
        let volume = client.open_volume("writer").await.unwrap();
        let node_id = cluster.borrow_state().find_node("node-3").unwrap().node_id;
        let connection = client.cluster().connect_node(node_id).unwrap();
        sleep(Duration::from_millis(100)).await;
        connection.rpc().set_suspended(true);
        let blocks =
            iter_offsets(cluster, &volume, "node-3").take(24).map(|offset| (&volume, offset));
        let acknowledged_blocks = write_without_marks(cluster, "writer", blocks.collect()).await;

        connection.rpc().skip_third_copies(volume.volume_id(), &(0..u32::MAX));
        kill_node_and_controllers(cluster, FAILING_NODE);

        assert_eq!(acknowledged_blocks.len(), 24);
        assert!(client.get_counters().skipped_message_count >= 24);
        assert_readable(cluster, acknowledged_blocks).await;
    });
}

#[test]
fn reads_blocks_missed_by_member_that_repair_fills_after_its_return() {
    let options = create_options(&[400, 400, 100]);
    run_scenario(options, create_config("writer"), async |cluster, _, volume| {
        let mut offsets = iter_offsets(cluster, &volume, "node-2");
        write_data(&volume, offsets.next().unwrap(), BLOCK, 1).await;
        cluster.wait_until_healed().await;
        cluster.kill_process("node-2");
        for offset in offsets.by_ref().take(100) {
            write_data(&volume, offset, BLOCK, 1).await;
        }
        let blocks = offsets.take(24).map(|offset| (&volume, offset));
        let acknowledged_blocks = crash_during_burst(cluster, blocks.collect()).await;

        // Repair wins its race with the resolution of the pending blocks.
        let network = cluster.network();
        let rule_id = network.add_rule(RuleAction::Hold, |message| message.is_request::<Prepare>());
        cluster.start_process("node-2");
        sleep(Duration::from_secs(30)).await;
        network.remove_rule(rule_id);

        assert_readable(cluster, acknowledged_blocks).await;
    });
}

#[test]
fn leaves_share_of_full_member_free_while_other_two_can_commit() {
    run_with_full_member(async |cluster, volume, offset| {
        let node = cluster.get_node("node-3").unwrap();
        let (key, data) = (get_head_key(cluster, volume, offset), generate_data(2, BLOCK));
        let version =
            Version { attach_epoch: get_entry(cluster, volume).attach_epoch, sequence: 1 };
        let record = Record { version, kind: RecordKind::Payload };
        let content = Content::Block(Pages::new(key, PageMask::ALL, data.clone()));
        let store = cluster.get_node(FAILING_NODE).unwrap().store().clone();
        let mut reservation = store.reserve(SpaceClass::NewBlock, 1).await.unwrap();

        // A one-phase write has reached only this member, which is in the majority that resolves it.
        cluster.network().add_rule(RuleAction::Drop, |message| {
            message.is_request::<Prepare>() && message.is_to("node-3")
        });
        store.accept(key, version.to_ballot(), record, &content, &mut reservation).unwrap();
        sleep(Duration::from_secs(20)).await;

        assert_content(&open_as(cluster, "reader", "disk").await, offset, &data).await;
        let free_slots = node.store().count_available_slots(SpaceClass::WriteBack);
        assert!(free_slots >= get_share_slots(), "free_slots={free_slots}");
    });
}

#[test]
fn reads_blocks_missed_by_member_that_fills_after_revoking_their_credits() {
    let options = create_options(&[400, 400, 150]);
    run_scenario(options, create_config("writer"), async |cluster, client, volume| {
        let other_volume = create_writer(cluster, "other").await;
        write_data(&other_volume, 0, BLOCK, 1).await;
        raise_credit_window(&volume).await;
        let network = cluster.network();
        network.add_rule(RuleAction::Hold, |message| {
            message.is_from("writer") && message.is_to("node-2")
        });
        let two_phase_stripe_count = client.get_counters().two_phase_stripe_count;
        // The largest burst that takes one phase. The recovery reserve alone does not cover it.
        let grantor = cluster.get_node("node-2").unwrap().get_member().unwrap();
        let group = *cluster.borrow_state().get_group(GroupId::ZERO).unwrap();
        let get_limit = |name| cluster.get_node(name).unwrap().get_pending_limit(grantor, &group);
        let block_count = u64::from(get_limit("node-0").min(get_limit("node-1")));
        assert!(block_count > 12, "block_count={block_count}");
        let blocks = (1..=block_count).map(|index| (&volume, index * STRIPE));
        let acknowledged_blocks = crash_during_burst(cluster, blocks.collect()).await;
        assert_eq!(acknowledged_blocks.len() as u64, block_count);
        assert_eq!(client.get_counters().two_phase_stripe_count, two_phase_stripe_count);

        // New blocks win their race with the resolution of the pending ones.
        let rule_id = network.add_rule(RuleAction::Hold, |message| message.is_request::<Prepare>());
        let fill = async {
            let mut offset = BLOCK;
            loop {
                other_volume.write(offset, generate_data(1, BLOCK)).await.ok();
                offset += BLOCK;
                sleep(Duration::from_millis(10)).await;
            }
        };
        timeout(RESOLUTION_DELAY, fill).await.ok();
        assert!(cluster.get_node("node-2").unwrap().get_counters().credit_revocation_count > 0);
        network.remove_rule(rule_id);

        assert_readable(cluster, acknowledged_blocks).await;
    });
}

#[test]
fn reads_blocks_missed_by_member_that_lost_their_credits_in_restart() {
    let options = create_options(&[400, 400, 150]);
    run_scenario(options, create_config("writer"), async |cluster, _, volume| {
        let other_volume = create_writer(cluster, "other").await;
        raise_credit_window(&volume).await;
        let network = cluster.network();
        network.add_rule(RuleAction::Hold, |message| {
            message.is_from("writer") && message.is_to("node-2")
        });
        let rule_id = network.add_rule(RuleAction::Hold, |message| message.is_request::<Prepare>());
        let blocks = (1..=14).map(|index| (&volume, index * STRIPE));
        let acknowledged_blocks = write_without_marks(cluster, "writer", blocks.collect()).await;
        assert_eq!(acknowledged_blocks.len(), 14);
        cluster.kill_process("node-2");
        // The repair of these blocks could fill node-2.
        for index in 0..130 {
            // The last rows of node-2 are kept for the silent writer until their retention ends.
            if let Err(error) = other_volume.write(index * BLOCK, generate_data(1, BLOCK)).await {
                assert_eq!(error.kind(), ErrorKind::OutOfSpace, "error={error}");
                release_retained_space(cluster, &volume).await;
                write_data(&other_volume, index * BLOCK, BLOCK, 1).await;
            }
        }

        kill_node_and_controllers(cluster, FAILING_NODE);
        cluster.start_process("node-2");
        sleep(RESOLUTION_DELAY).await;
        network.remove_rule(rule_id);

        assert_readable(cluster, acknowledged_blocks).await;
    });
}

#[test]
fn reads_blocks_when_earlier_failures_have_used_the_share() {
    run_with_full_member(async |cluster, volume, offset| {
        let start_processes =
            || cluster.list_process_names().iter().for_each(|name| cluster.start_process(name));
        let mut acknowledged_blocks = Vec::new();
        for name in ["writer-0", "writer-1", "writer-2", "writer-3"] {
            let writer = create_writer(cluster, name).await;
            let offsets = iter_offsets(cluster, &writer, "node-3").take(4);
            let blocks = offsets.map(|offset| (&writer, offset)).collect();
            acknowledged_blocks.extend(write_without_marks(cluster, name, blocks).await);
            kill_node_and_controllers(cluster, FAILING_NODE);

            assert!(!acknowledged_blocks.is_empty());
            assert_readable(cluster, acknowledged_blocks.clone()).await;
            start_processes();
            sleep(Duration::from_secs(10)).await;
        }

        cluster.network().remove_faults();
        write_data(volume, offset, BLOCK, 2).await;
    });
}

#[test]
fn reads_blocks_that_full_member_missed_when_nodes_of_two_groups_are_down() {
    run_with_slot_counts(&[400, 400, 400, 48, 400], async |cluster, volume, _| {
        let offsets = iter_shared_offsets(cluster, volume, vec!["node-3".to_owned()]).take(100);
        let partner_pairs = Vec::from_iter(offsets.map(|offset| {
            let members = list_members(cluster, volume, offset);
            Vec::from_iter(members.into_iter().filter(|name| name != "node-3"))
        }));
        let disjoint_pairs = (partner_pairs.iter())
            .flat_map(|first| partner_pairs.iter().map(move |second| [first, second]))
            .find(|[first, second]| first.iter().all(|name| !second.contains(name)))
            .unwrap();
        let mut writers = Vec::new();
        for (index, &pair) in disjoint_pairs.iter().cycle().take(8).enumerate() {
            let writer = create_writer(cluster, &format!("writer-{index}")).await;
            let node_names = [&pair[..], &["node-3".to_owned()]].concat();
            let offset = iter_shared_offsets(cluster, &writer, node_names).next().unwrap();
            writers.push((writer, offset));
        }
        let blocks = writers.iter().map(|(writer, offset)| (writer, *offset)).collect();

        let acknowledged_blocks = write_without_marks(cluster, "writer", blocks).await;
        kill_node_and_controllers(cluster, &disjoint_pairs[0][0]);
        cluster.kill_process(&disjoint_pairs[1][0]);

        assert!(acknowledged_blocks.len() >= 4, "acknowledged_blocks={acknowledged_blocks:?}");
        assert_readable(cluster, acknowledged_blocks).await;
    });
}

#[test]
fn reads_overwrites_of_blocks_that_full_member_lacks_after_repeated_failures() {
    run_scenario(create_options(&[400, 400, 56]), create_config("first"), async |cluster, _, _| {
        let mut acknowledged_blocks = Vec::new();
        for name in ["writer-0", "writer-1", "writer-2"] {
            let writer = create_writer(cluster, name).await;
            cluster.kill_process("node-2");
            let blocks = Vec::from_iter((0..30).map(|index| (&writer, index * STRIPE)));
            for &(_, offset) in &blocks {
                write_data(&writer, offset, BLOCK, 1).await;
            }
            acknowledged_blocks.extend(write_without_marks(cluster, name, blocks).await);
            kill_node_and_controllers(cluster, FAILING_NODE);
            cluster.start_process("node-2");

            assert_readable(cluster, acknowledged_blocks.clone()).await;
            cluster.list_process_names().iter().for_each(|name| cluster.start_process(name));
            sleep(Duration::from_secs(10)).await;
            release_retained_space(cluster, &writer).await;
        }
        assert_eq!(acknowledged_blocks.len(), 90);
    });
}

async fn check_read_from_persisted_copy(cluster: &Rc<Cluster>, volume: &Volume, offset: u64) {
    suspend_all_limits(cluster).await;
    let network = cluster.network();
    network.add_rule(RuleAction::Drop, |message| {
        let mode = message.decode_request::<Accept>().map(|accept| accept.mode);
        message.is_from("first")
            && !message.is_to(FAILING_NODE)
            && mode == Some(AcceptMode::Replicated)
    });
    let data = generate_data(offset, BLOCK);
    timeout(BURST_DURATION, volume.write(offset, data)).await.unwrap_err();
    network.add_rule(RuleAction::Hold, |message| message.is_from("first"));
    let members = list_members(cluster, volume, offset);
    let holder =
        members.iter().find(|name| ![FAILING_NODE, "node-3"].contains(&name.as_str())).unwrap();
    let blocks = vec![("disk".to_owned(), offset)];
    kill_node_and_controllers(cluster, holder);
    let full_node = cluster.get_node("node-3").unwrap();
    let slot_count = full_node.store().count_available_slots(SpaceClass::WriteBack);
    let _reservation = full_node.store().reserve(SpaceClass::WriteBack, slot_count).await.unwrap();
    assert_readable(cluster, blocks.clone()).await;

    cluster.kill_process(FAILING_NODE);
    cluster.start_process(holder);

    assert_readable(cluster, blocks).await;
}

#[test]
fn reads_returned_version_from_member_that_only_persisted_it() {
    run_with_full_member(check_read_from_persisted_copy);
}

#[test]
fn reads_returned_version_from_persisted_copy_if_third_member_fills_after_write() {
    let options = ClusterOptions { group_count: 256, ..create_options(&[400, 400, 400, 48]) };
    run_scenario(options, create_config("first"), async |cluster, _, volume| {
        let mut offsets = iter_offsets(cluster, &volume, "node-3");
        write_data(&volume, offsets.next().unwrap(), BLOCK, 1).await;
        cluster.wait_until_healed().await;
        cluster.network().add_rule(RuleAction::Drop, |message| {
            message.is_from("first") && message.is_to("node-3") && message.is_request::<Accept>()
        });
        check_read_from_persisted_copy(cluster, &volume, offsets.next().unwrap()).await;
    });
}

#[test]
fn delays_no_overwrite_while_one_nearly_full_member_is_paused() {
    for paused_name in ["node-0", "node-1", "node-2"] {
        run_scenario(
            create_options(&[300; 3]),
            create_config("first"),
            async |cluster, _, volume| {
                for index in 0..272 {
                    write_data(&volume, index * BLOCK, BLOCK, 1).await;
                }
                cluster.pause_process(paused_name);

                let writers = (0..4).map(async |index| {
                    let mut durations = Vec::new();
                    for seed in 0..200 {
                        durations.push(
                            measure_duration(write_data(&volume, index * BLOCK, BLOCK, seed)).await,
                        );
                    }
                    durations
                });
                let max_duration = join_all(writers).await.into_iter().flatten().max().unwrap();

                assert!(max_duration < Duration::from_millis(50), "max_duration={max_duration:?}");
            },
        );
    }
}
