//! An admitted write fails only for lack of a quorum, however long its accepts take (R2).

use std::time::Duration;

use futures::future::join;
use qblock_protocol::GroupId;
use qblock_protocol::message::block::Accept;
use qblock_protocol::message::control::NodeCommand;
use qblock_sim::{ClusterOptions, RuleAction};
use tokio::time::sleep;

use crate::support::{
    BLOCK, assert_content, create_config, create_options, generate_data, measure_duration,
    run_scenario, write_data,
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
