//! Background work with the default group count, at which most groups hold one stripe or none.

use std::time::Duration;

use futures::future::join_all;
use qblock_protocol::BLOCKS_PER_STRIPE;
use qblock_protocol::message::change::ConfirmPurge;
use qblock_protocol::message::repair::{ListEntries, ReportMissed};
use qblock_sim::{Cluster, ClusterOptions, Message, NetworkConditions, RuleAction};
use tokio::time::Instant;

use crate::{
    NODES, VOLUME, WRITER, convert_to_pages, count_required_slots, create_options, get_counters,
    wait_until_equal, write_blocks,
};

const STRIPE_COUNT: u32 = 300;
const ROUND_TRIP: Duration = Duration::from_millis(60);

fn create_options_with_default_groups() -> ClusterOptions {
    ClusterOptions { check_interval: Duration::from_secs(5), ..create_options(500, 1 << 16) }
}

fn delay_network(cluster: &Cluster) {
    let latency = ROUND_TRIP.as_millis() as u64 / 2;
    let conditions =
        NetworkConditions { latency_milliseconds: latency..=latency, ..Default::default() };
    cluster.network().set_conditions(conditions);
}

fn list_stripe_starts() -> impl Iterator<Item = u64> {
    (0..u64::from(STRIPE_COUNT)).map(|stripe_index| stripe_index * BLOCKS_PER_STRIPE as u64)
}

async fn discard_stripe_starts(cluster: &Cluster) {
    let discards = list_stripe_starts()
        .map(|index| cluster.discard(WRITER, VOLUME, convert_to_pages(index..index + 1)));
    join_all(discards).await.into_iter().for_each(Result::unwrap);
}

/// Writes and discards one block in each stripe, and returns once the purge starts on a slow network.
async fn start_purge(cluster: &Cluster) {
    cluster.create_volume(VOLUME, false).await.unwrap();
    write_blocks(cluster, list_stripe_starts()).await;
    let network = cluster.network();
    let rule_id = network.add_rule(RuleAction::Hold, Message::is_request::<ConfirmPurge>);
    let request = network.wait_for_message(Message::is_request::<ConfirmPurge>);
    discard_stripe_starts(cluster).await;
    request.await;
    delay_network(cluster);
    network.remove_rule(rule_id);
}

fn count_round_trips(start_time: Instant) -> u32 {
    start_time.elapsed().div_duration_f64(ROUND_TRIP) as u32
}

#[test]
fn purges_tombstones_of_many_groups_in_few_round_trips() {
    Cluster::run(create_options_with_default_groups(), async |cluster| {
        start_purge(&cluster).await;
        let start_time = Instant::now();

        let has_purged =
            |name| cluster.get_node(name).unwrap().store().get_usage().row_count < STRIPE_COUNT / 3;
        wait_until_equal(|| NODES.map(has_purged), [true; 3]).await;

        let round_trip_count = count_round_trips(start_time);
        assert!(round_trip_count < STRIPE_COUNT / 6, "round_trip_count={round_trip_count}");
    });
}

#[test]
fn confirms_purged_rows_although_comparison_of_all_groups_exceeds_call_timeout() {
    Cluster::run(create_options_with_default_groups(), async |cluster| {
        start_purge(&cluster).await;

        let has_confirmed = |name| get_counters(&cluster, name).row_confirmation_count > 0;
        assert_eq!(NODES.map(has_confirmed), [false; 3]);
        wait_until_equal(|| NODES.map(has_confirmed), [true; 3]).await;
    });
}

#[test]
fn repairs_discards_of_many_groups_in_few_round_trips() {
    let mut options = create_options_with_default_groups();
    // No purge is due.
    options.node_slot_counts.fill(4 * STRIPE_COUNT);
    Cluster::run(options, async |cluster| {
        let network = cluster.network();
        network.add_rule(RuleAction::Drop, Message::is_request::<ReportMissed>);
        cluster.create_volume(VOLUME, false).await.unwrap();
        write_blocks(&cluster, list_stripe_starts()).await;
        cluster.wait_until_healed().await;
        cluster.kill_process("node-2");
        discard_stripe_starts(&cluster).await;

        delay_network(&cluster);
        cluster.start_process("node-2");
        network.wait_for_message(|it| it.is_request::<ListEntries>() && it.is_from("node-2")).await;
        let start_time = Instant::now();
        wait_until_equal(|| count_required_slots(&cluster, "node-2"), Some(0)).await;

        let round_trip_count = count_round_trips(start_time);
        assert!(round_trip_count < STRIPE_COUNT / 6, "round_trip_count={round_trip_count}");
    });
}
