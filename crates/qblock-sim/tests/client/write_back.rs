//! Promise 3 when a full member must store writes whose commit marks were lost.

use std::time::Duration;

use futures::future::join_all;
use qblock_client::Volume;
use qblock_protocol::message::block::{Accept, Commit, Prepare, SyncCommit};
use qblock_protocol::message::change::OfferGroups;
use qblock_sim::{Cluster, ClusterOptions, RuleAction};
use qblock_store::SpaceClass;
use tokio::time::{sleep, timeout};

use crate::support::{
    BLOCK, STRIPE, assert_content, create_config, create_options, create_volume, generate_data,
    get_entry, get_head_key, open_as, run_scenario, write_data,
};

const FAILING_NODE: &str = "node-0";
/// Shorter than the time after which the holders would resolve the writes themselves.
const BURST_DURATION: Duration = Duration::from_millis(500);

/// Returns one offset in each stripe that `FAILING_NODE` shares with `full_node`.
fn iter_offsets(cluster: &Cluster, volume: &Volume, full_node: &str) -> impl Iterator<Item = u64> {
    (0..).map(|index| index * STRIPE).filter(move |&offset| {
        let group_id = cluster.compute_group_id(get_head_key(cluster, volume, offset));
        let names = cluster.list_member_names(group_id);
        [FAILING_NODE, full_node].iter().all(|&name| names.contains(&name.to_owned()))
    })
}

/// Writes all `blocks` at once, and loses their commit marks. Then cuts off the writers, and kills
/// `FAILING_NODE` and the controllers. Returns the acknowledged blocks.
async fn crash_during_burst(cluster: &Cluster, blocks: Vec<(&Volume, u64)>) -> Vec<(String, u64)> {
    cluster.network().add_rule(RuleAction::Hold, |message| {
        message.sender.starts_with("writer")
            && (message.is_request::<Commit>() || message.is_request::<SyncCommit>())
    });
    let writes = blocks.into_iter().map(async |(volume, offset)| {
        let write = volume.write(offset, generate_data(offset, BLOCK));
        timeout(BURST_DURATION, write).await.ok()?.unwrap();
        Some((get_entry(cluster, volume).name, offset))
    });
    let acknowledged_blocks: Vec<_> = join_all(writes).await.into_iter().flatten().collect();
    assert!(!acknowledged_blocks.is_empty());
    cluster.network().add_rule(RuleAction::Hold, |message| message.sender.starts_with("writer"));
    cluster.kill_process(FAILING_NODE);
    cluster.list_controller_names().iter().for_each(|name| cluster.kill_process(name));
    acknowledged_blocks
}

async fn assert_readable(cluster: &Cluster, blocks: Vec<(String, u64)>) {
    for (volume_name, offset) in blocks {
        let volume = open_as(cluster, "reader", &volume_name).await;
        assert_content(&volume, offset, &generate_data(offset, BLOCK)).await;
    }
}

/// Runs `scenario` with an unwritten offset of a group whose member `node-3` is full.
fn run_with_full_member(scenario: impl AsyncFnOnce(&Cluster, &Volume, u64)) {
    let options = ClusterOptions { group_count: 256, ..create_options(&[400, 400, 400, 48]) };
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
    run_with_full_member(async |cluster, _, _| {
        let mut volumes = Vec::new();
        for name in (0..6).map(|index| format!("writer-{index}")) {
            create_volume(cluster, &name, false).await;
            volumes.push(open_as(cluster, &name, &name).await);
        }
        let blocks = volumes.iter().flat_map(|volume| {
            iter_offsets(cluster, volume, "node-3").take(4).map(move |offset| (volume, offset))
        });

        let acknowledged_blocks = crash_during_burst(cluster, blocks.collect()).await;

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
        cluster.network().add_rule(RuleAction::Drop, |message| {
            message.is_from("first")
                && message.is_request::<Accept>()
                && !message.is_to(FAILING_NODE)
        });

        let data = generate_data(2, BLOCK);
        timeout(Duration::from_secs(20), volume.write(offset, data.clone())).await.unwrap_err();

        assert_content(&open_as(cluster, "reader", "disk").await, offset, &data).await;
        let free_slots = node.store().count_available_slots(SpaceClass::WriteBack);
        assert!(free_slots >= create_config("").reserve_share_blocks, "free_slots={free_slots}");
    });
}
