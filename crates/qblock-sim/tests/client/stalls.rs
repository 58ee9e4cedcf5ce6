//! Write latency on nearly full nodes while one member is silent.

use std::pin::pin;
use std::time::Duration;

use futures::future::join;
use qblock_client::{ClientConfig, WritePath};
use qblock_protocol::message::block::{Accept, ReadCopy, Stage};
use qblock_protocol::message::pending_limit::SetPendingLimit;
use qblock_protocol::timeouts::MAX_RETRY_DELAY;
use qblock_sim::{Cluster, ClusterOptions, Message, NetworkConditions, RuleAction};
use qblock_store::{Reservation, SpaceClass};
use tokio::time::{sleep, timeout};

use crate::support::{
    BLOCK, PAGE, STRIPE, create_config, create_options, create_volume, generate_data,
    measure_duration, open_as, record_requests, run_on_three_nodes, run_scenario, write_data,
};
use crate::write_back::raise_credit_window;

fn is_write_to(message: &Message, node_name: &str) -> bool {
    message.is_to(node_name) && (message.is_request::<Stage>() || message.is_request::<Accept>())
}

/// Brings `node-0` to the limit of `class`.
async fn reserve_all_slots(cluster: &Cluster, class: SpaceClass) -> Reservation {
    let store = cluster.get_node("node-0").unwrap().store().clone();
    store.reserve(class, store.count_available_slots(class)).await.unwrap()
}

#[test]
fn recalls_credits_of_idle_client_without_closing_its_connection() {
    let options = create_options(&[150; 3]);
    run_scenario(options, create_config("idle"), async |cluster, _, idle_volume| {
        create_volume(cluster, "other", false).await;
        let volume = open_as(cluster, "other", "other").await;
        let node = cluster.get_node("node-0").unwrap();
        let slot_limit = node.store().get_slot_limit(SpaceClass::NewBlock);
        let end_offset = u64::from(slot_limit) * BLOCK - STRIPE;
        let last_offset = end_offset - 4 * STRIPE;
        write_data(&volume, 0, last_offset, 1).await;
        cluster.wait_until_healed().await;
        raise_credit_window(&idle_volume).await;
        assert!(node.count_credits() > 0);

        let duration = measure_duration(write_data(&volume, last_offset, 4 * STRIPE, 2)).await;

        assert!(duration < Duration::from_millis(500), "duration={duration:?}");
        assert_eq!(node.get_counters().credit_revocation_count, 0);
    });
}

#[test]
fn repeats_refused_overwrite_soon_after_space_returns_while_other_member_is_silent() {
    const REFUSAL_DURATION: Duration = Duration::from_millis(1700);
    run_on_three_nodes(async |cluster, _, volume| {
        write_data(&volume, 0, BLOCK, 1).await;
        cluster.wait_until_healed().await;
        // Lower pending limits would free slots.
        cluster.network().add_rule(RuleAction::Drop, Message::is_request::<SetPendingLimit>);
        let reservation = reserve_all_slots(cluster, SpaceClass::Overwrite).await;
        cluster.network().add_rule(RuleAction::Hold, |message| is_write_to(message, "node-1"));
        let write = async { volume.write(0, generate_data(2, BLOCK)).await.unwrap() };
        let release = async {
            sleep(REFUSAL_DURATION).await;
            drop(reservation);
        };

        let (duration, ()) = join(measure_duration(write), release).await;

        let expected = REFUSAL_DURATION..REFUSAL_DURATION + Duration::from_millis(400);
        assert!(expected.contains(&duration), "duration={duration:?}");
    });
}

#[test]
fn overwrites_block_that_full_member_missed_while_other_member_is_silent() {
    // Full nodes grant no credits.
    let config = ClientConfig { write_path: WritePath::Staged, ..create_config("first") };
    run_scenario(create_options(&[400; 3]), config, async |cluster, _, volume| {
        let network = cluster.network();
        network.add_rule(RuleAction::Drop, |message| {
            message.is_from("node-0") && message.is_request::<ReadCopy>()
        });
        let rule_id = network.add_rule(RuleAction::Drop, |message| is_write_to(message, "node-0"));
        write_data(&volume, 0, BLOCK, 1).await;
        network.remove_rule(rule_id);
        let _reservation = reserve_all_slots(cluster, SpaceClass::NewBlock).await;
        network.add_rule(RuleAction::Hold, |message| is_write_to(message, "node-1"));

        let duration = measure_duration(write_data(&volume, 0, PAGE, 2)).await;

        assert!(duration < Duration::from_millis(200), "duration={duration:?}");
    });
}

#[test]
fn backs_off_while_members_refuse_accept_one_after_another() {
    let options = ClusterOptions {
        configure_node: |config, _| config.store.max_pending_versions = 0,
        ..create_options(&[400; 3])
    };
    run_scenario(options, create_config("first"), async |cluster, _, volume| {
        write_data(&volume, 0, BLOCK, 1).await;
        cluster.wait_until_healed().await;
        let conditions = NetworkConditions { latency_milliseconds: 1..=5, ..Default::default() };
        cluster.network().set_conditions(conditions);
        let mut write = pin!(volume.write(0, generate_data(2, PAGE)));
        timeout(8 * MAX_RETRY_DELAY, &mut write).await.expect_err("every member is busy");
        let accepts = record_requests::<Accept>(cluster);

        timeout(20 * MAX_RETRY_DELAY, &mut write).await.expect_err("every member is busy");

        // The jitter halves a delay at most.
        let round_count = accepts.borrow().len() / 3;
        assert!((10..=41).contains(&round_count), "round_count={round_count}");
    });
}
