//! An admitted write fails only for lack of a quorum, however long its accepts take (R2).

use std::time::Duration;

use futures::future::join;
use qblock_protocol::GroupId;
use qblock_protocol::message::block::{Accept, PollCreditRecall};
use qblock_protocol::message::control::NodeCommand;
use qblock_protocol::timeouts::PENDING_TIMEOUT;
use qblock_sim::{ClusterOptions, Message, RuleAction};
use tokio::time::sleep;

use crate::support::{
    BLOCK, PAGE, STRIPE, assert_content, create_config, create_options, create_volume,
    generate_data, measure_duration, open_as, run_on_three_nodes, run_scenario, write_data,
};

const REQUEST_TIMEOUT: Duration = Duration::from_millis(200);

fn create_short_timeout_options() -> ClusterOptions {
    ClusterOptions { request_timeout: REQUEST_TIMEOUT, group_count: 1, ..create_options(&[100; 3]) }
}

#[test]
fn completes_write_whose_majority_replies_after_deadline() {
    run_scenario(
        create_short_timeout_options(),
        create_config("first"),
        async |cluster, _, volume| {
            write_data(&volume, 0, BLOCK, 1).await;
            cluster.kill_process("node-2");
            let network = cluster.network();
            network.add_rule(RuleAction::Hold, |message| message.is_request::<Accept>());

            let (data, ()) = join(write_data(&volume, BLOCK, BLOCK, 2), async {
                sleep(10 * REQUEST_TIMEOUT).await;
                network.remove_faults();
            })
            .await;

            assert_content(&volume, BLOCK, &data).await;
        },
    );
}

#[test]
fn completes_write_whose_group_epoch_changes_after_deadline() {
    run_scenario(
        create_short_timeout_options(),
        create_config("first"),
        async |cluster, _, volume| {
            cluster.add_node(100);
            sleep(Duration::from_secs(2)).await;
            write_data(&volume, 0, BLOCK, 1).await;
            cluster.kill_process("node-2");
            let network = cluster.network();
            let rule_id =
                network.add_rule(RuleAction::Hold, |message| message.is_request::<Accept>());
            let get_epoch = || cluster.borrow_state().get_group(GroupId::ZERO).unwrap().epoch;
            let old_epoch = get_epoch();

            let (data, ()) = join(write_data(&volume, BLOCK, BLOCK, 2), async {
                sleep(2 * REQUEST_TIMEOUT).await;
                let command = NodeCommand::Remove { is_forced: true };
                cluster.administer_node("node-2", command).await.unwrap();
                while get_epoch() == old_epoch {
                    sleep(Duration::from_millis(10)).await;
                }
                sleep(REQUEST_TIMEOUT).await;
                network.remove_rule(rule_id);
            })
            .await;

            assert_content(&volume, BLOCK, &data).await;
        },
    );
}

#[test]
fn fails_write_whose_outstanding_calls_time_out_after_deadline() {
    run_scenario(
        create_short_timeout_options(),
        create_config("first"),
        async |cluster, client, volume| {
            write_data(&volume, 0, BLOCK, 1).await;
            cluster.kill_process("node-2");
            cluster.network().add_rule(RuleAction::Drop, |message| message.is_request::<Accept>());

            let duration = measure_duration(async {
                let error = volume.write(BLOCK, generate_data(2, BLOCK)).await.unwrap_err();
                assert!(error.is_indeterminate(), "error={error}");
            })
            .await;

            assert!(duration < 2 * client.cluster().config().call_timeout, "duration={duration:?}");
        },
    );
}

#[test]
fn completes_write_whose_late_accept_is_rejected_after_deadline() {
    run_scenario(
        create_short_timeout_options(),
        create_config("first"),
        async |cluster, _, volume| {
            write_data(&volume, 0, BLOCK, 1).await;
            cluster.kill_process("node-2");
            let network = cluster.network();
            network.add_rule(RuleAction::Hold, |message| {
                message.is_from("first")
                    && message.is_to("node-1")
                    && message.is_request::<Accept>()
            });

            let (data, ()) = join(write_data(&volume, BLOCK, BLOCK, 2), async {
                sleep(PENDING_TIMEOUT * 12 / 5).await;
                network.remove_faults();
            })
            .await;

            assert!(cluster.get_node("node-1").unwrap().get_counters().rejected_ballot_count > 0);
            assert_content(&volume, BLOCK, &data).await;
        },
    );
}

#[test]
fn keeps_connection_of_writing_client_whose_credit_recall_is_late() {
    run_on_three_nodes(async |cluster, _, volume| {
        create_volume(cluster, "other", false).await;
        let other_volume = open_as(cluster, "second", "other").await;
        other_volume.attach().await.unwrap();
        cluster.network().add_rule(RuleAction::Drop, Message::is_reply::<PollCreditRecall>);
        for seed in 0..3 {
            write_data(&volume, 0, BLOCK, seed).await;
        }
        let patches = async {
            for seed in 0..40 {
                write_data(&volume, 0, PAGE, seed).await;
                sleep(Duration::from_millis(100)).await;
            }
        };

        let (result, ()) =
            join(other_volume.write(0, generate_data(1, 30 * STRIPE)), patches).await;

        result.expect_err("the write exceeds the capacity");
        for node in cluster.list_running_nodes() {
            assert_eq!(node.get_counters().credit_revocation_count, 0);
        }
    });
}
