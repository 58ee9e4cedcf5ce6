//! Cycles that other cycles and commands overtake (M3, M5).

use std::time::Duration;

use futures::future::join;
use qblock_protocol::message::control::{
    AdminCommand, AdministerMirror, ProtectionCommand, ReportClaims,
};
use qblock_sim::{Message, RuleAction};
use tokio::time::sleep;

use super::site::{Site, assert_fails, run_sites};

const SLOW_NAME: &str = "slow-mirror";

/// Holds the matching requests of a cycle to `target` while `action` runs, and returns the cycle's error.
async fn overtake_cycle(
    [source, target]: &[Site; 2],
    matches: fn(&Message) -> bool,
    action: impl Future<Output = ()>,
) -> Result<(), String> {
    let network = target.cluster.network();
    let is_held = move |message: &Message| message.is_from(SLOW_NAME) && matches(message);
    let (rule_id, request) =
        (network.add_rule(RuleAction::Hold, is_held), network.wait_for_message(is_held));
    let run_action = async {
        request.await;
        action.await;
        network.remove_rule(rule_id);
    };
    join(target.run_cycle_as(source, SLOW_NAME, true), run_action).await.0.map(drop)
}

fn decode_command(message: &Message) -> Option<AdminCommand> {
    Some(message.decode_request::<AdministerMirror>()?.request.command)
}

pub fn is_start_of_receive(message: &Message) -> bool {
    matches!(
        decode_command(message),
        Some(AdminCommand::Protection { command: ProtectionCommand::BeginReceive { .. }, .. })
    )
}

#[test]
fn refuses_receive_that_was_planned_before_switch() {
    run_sites(async |sites @ [first, second]| {
        second.run_cycle(first).await.unwrap();
        first.write_value("disk", 2).await;
        first.demote_disk().await;
        let switch_and_write = async {
            second.switch_from(first).await;
            second.write_value("disk", 3).await;
            second.demote_disk().await;
            // Its name would refuse the slow cycle's copy of the same snapshot.
            let name = second.get_entry("disk").snapshots.last().unwrap().name.clone();
            second.delete_snapshot("disk", &name).await;
        };

        overtake_cycle(sites, is_start_of_receive, switch_and_write).await.unwrap();

        assert_eq!(second.read_value("disk").await, 3);
    });
}

#[test]
fn leaves_no_replica_that_was_created_after_deletion_of_successor() {
    run_sites(async |sites @ [first, second]| {
        first.demote_disk().await;
        let is_creation = |message: &Message| {
            matches!(decode_command(message), Some(AdminCommand::CreateReceivedVolume(_)))
        };
        let switch_and_delete = async {
            second.switch_from(first).await;
            second.delete_volume("disk").await;
        };

        overtake_cycle(sites, is_creation, switch_and_delete).await.unwrap();

        assert_eq!(second.find_entry("disk"), None);
    });
}

#[test]
fn writes_nothing_after_rollback_that_precedes_open() {
    run_sites(async |sites @ [first, second]| {
        second.run_cycle(first).await.unwrap();
        first.write_value("disk", 2).await;
        let promote_and_write = async {
            second.promote_disk(true).await.unwrap();
            second.write_value("disk", 3).await;
        };

        let result =
            overtake_cycle(sites, Message::is_request::<ReportClaims>, promote_and_write).await;

        assert_eq!(second.read_value("disk").await, 3);
        assert_fails(result, "writable at both sites");
    });
}

#[test]
fn completes_overlapping_cycles_at_any_offset() {
    run_sites(async |[first, second]| {
        for value in 2..40 {
            first.write_value("disk", value).await;
            let run_later_cycle = async {
                sleep(Duration::from_millis(4 * u64::from(value - 2))).await;
                second.run_cycle(first).await
            };

            let results = join(second.run_cycle_as(first, "service", false), run_later_cycle).await;

            assert!(results.0.is_ok() && results.1.is_ok(), "value={value} results={results:?}");
            assert_eq!(second.read_value("disk").await, value);
        }
    });
}
