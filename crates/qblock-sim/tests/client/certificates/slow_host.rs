//! A certificate depends on a host with a high mean latency only if it must.

use std::time::Duration;

use futures::future::join;
use qblock_protocol::message::position::StorePositions;
use qblock_sim::{Message, NetworkConditions, RuleAction};
use tokio::time::sleep;

use super::{Fixture, HOLD_DURATION, run_fixture};
use crate::support::{BLOCK, measure_duration, record_requests, write_data};

/// The shortest wait for a third vote.
const MIN_THIRD_VOTE_DELAY: Duration = Duration::from_millis(6);

impl Fixture<'_> {
    /// No node owes a reply when one of the writes starts.
    async fn write_with_pauses(&self, write_count: u64) {
        for seed in 0..write_count {
            sleep(HOLD_DURATION).await;
            write_data(&self.volume, 0, BLOCK, seed).await;
        }
    }
}

#[test]
fn stores_positions_at_once_only_while_host_of_third_member_is_slow() {
    run_fixture(async |fixture @ Fixture { cluster, volume, voters, third, .. }| {
        for name in voters.iter().chain([third]) {
            cluster.get_disk(name).set_latency(Duration::ZERO..=Duration::ZERO);
        }
        let network = cluster.network();
        network.set_conditions(NetworkConditions {
            latency_milliseconds: 1..=1,
            ..Default::default()
        });
        fixture.write_with_pauses(20).await;

        network.set_bandwidth(third, Some(10 * BLOCK));
        fixture.write_with_pauses(9).await;
        sleep(HOLD_DURATION).await;
        let request = network.wait_for_message(Message::is_request::<StorePositions>);
        let (delay, _) = join(measure_duration(request), write_data(volume, 0, BLOCK, 9)).await;
        assert!(delay < MIN_THIRD_VOTE_DELAY, "delay={delay:?}");

        network.set_bandwidth(third, None);
        fixture.write_with_pauses(20).await;
        let positions = record_requests::<StorePositions>(cluster);
        fixture.write_with_pauses(10).await;
        assert_eq!(positions.borrow().len(), 0);
    });
}

#[test]
fn asks_witness_on_slow_host_only_if_another_is_late() {
    run_fixture(async |fixture @ Fixture { cluster, voters, .. }| {
        fixture.stop_third_member();
        let slow_name = fixture.list_witnesses(&voters[0]).remove(0);
        let positions = record_requests::<StorePositions>(cluster);
        let take_request_count =
            || positions.take().iter().filter(|(name, _)| **name == *slow_name).count();
        let held_name = slow_name.clone();
        let rule_id = cluster.network().add_rule(RuleAction::Hold, move |message| {
            message.is_request::<StorePositions>() && message.is_to(&held_name)
        });
        fixture.write_with_pauses(4).await;
        cluster.network().remove_rule(rule_id);
        fixture.write_with_pauses(10).await;
        assert_ne!(take_request_count(), 0);

        fixture.write_with_pauses(20).await;

        let request_count = take_request_count();
        assert!(request_count < 5, "request_count={request_count}");
    });
}
