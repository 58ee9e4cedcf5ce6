//! A read does not wait for a voter that falls silent between its vote and the certificate.

use std::time::Duration;

use futures::future::join;
use qblock_client::Volume;
use qblock_protocol::Ballot;
use qblock_protocol::message::block::{Accept, Commit, Read};
use qblock_protocol::message::position::StorePositions;
use qblock_sim::{Cluster, Message, RuleAction};
use tokio::time::timeout;

use crate::support::{
    BLOCK, assert_content, get_head_key, measure_duration, run_on_three_nodes, write_data,
};

/// Reads the first block from `node-0` and `node-1`, which then pauses while `node-2` answers again.
async fn check_read_with_pausing_voter(cluster: &Cluster, volume: &Volume, expected: &[u8]) {
    let network = cluster.network();
    let rule_id = network.add_rule(RuleAction::Hold, |message| {
        message.is_to("node-2") && message.is_request::<Read>()
    });
    let pause_voter = async {
        network
            .wait_for_message(|message| {
                message.is_from("first") && message.is_request::<StorePositions>()
            })
            .await;
        cluster.pause_process("node-1");
        network.remove_rule(rule_id);
    };

    let ((), duration) =
        join(pause_voter, measure_duration(assert_content(volume, 0, expected))).await;

    assert!(duration < Duration::from_millis(300), "duration={duration:?}");
}

#[test]
fn reads_unmarked_record_while_voter_pauses_before_certificate() {
    run_on_three_nodes(async |cluster, _, volume| {
        cluster.network().add_rule(RuleAction::Drop, Message::is_request::<Commit>);
        let data = write_data(&volume, 0, BLOCK, 1).await;

        check_read_with_pausing_voter(cluster, &volume, &data).await;
    });
}

#[test]
fn reads_promised_unwritten_block_while_voter_pauses_before_certificate() {
    run_on_three_nodes(async |cluster, client, volume| {
        write_data(&volume, BLOCK, BLOCK, 1).await;
        let rule_id = cluster.network().add_rule(RuleAction::Drop, Message::is_request::<Accept>);
        let key = get_head_key(cluster, &volume, 0);
        let resolution = client.cluster().resolve_block(key, Ballot::ZERO, None);
        timeout(Duration::from_millis(100), resolution).await.expect_err("its accepts are dropped");
        cluster.network().remove_rule(rule_id);

        check_read_with_pausing_voter(cluster, &volume, &[0; BLOCK as usize]).await;
    });
}
