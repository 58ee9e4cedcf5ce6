//! A pause of the gateway does not use up a request's timeout.

use std::rc::Rc;
use std::time::Duration;

use qblock_protocol::message::block::Accept;
use qblock_protocol::message::control::Attach;
use qblock_sim::{Cluster, ClusterOptions, Message, RuleAction};
use tokio::time::sleep;

use crate::support::{TIMEOUT, create_options};

const GATEWAY: &str = "gateway-0";
const VOLUME: &str = "disk";

fn run_with_gateway(scenario: impl AsyncFnOnce(Rc<Cluster>)) {
    let options =
        ClusterOptions { request_timeout: TIMEOUT, gateway_count: 1, ..create_options(&[100; 3]) };
    Cluster::run(options, async |cluster| {
        cluster.create_volume(VOLUME, false).await.unwrap();
        scenario(cluster).await;
    });
}

/// Pauses the gateway for longer than `TIMEOUT`, and calls `end_fault` at the start of the pause.
async fn pause_gateway(cluster: &Cluster, end_fault: impl FnOnce()) {
    sleep(Duration::from_secs(1)).await;
    cluster.pause_process(GATEWAY);
    end_fault();
    sleep(2 * TIMEOUT).await;
    cluster.resume_process(GATEWAY);
}

#[test]
fn repeats_write_whose_calls_time_out_during_pause() {
    run_with_gateway(async |cluster| {
        cluster.write(GATEWAY, VOLUME, 0..16).await.unwrap();
        cluster.kill_process("node-2");
        cluster.network().add_rule(RuleAction::Drop, Message::is_request::<Accept>);
        let write = cluster.write(GATEWAY, VOLUME, 0..16);

        pause_gateway(&cluster, || cluster.network().remove_faults()).await;

        write.await.unwrap();
    });
}

#[test]
fn repeats_first_write_whose_attachment_times_out_during_pause() {
    run_with_gateway(async |cluster| {
        cluster.read(GATEWAY, VOLUME, 0..1).await.unwrap();
        cluster.network().add_rule(RuleAction::Drop, Message::is_request::<Attach>);
        let write = cluster.write(GATEWAY, VOLUME, 0..16);

        pause_gateway(&cluster, || cluster.network().remove_faults()).await;

        write.await.unwrap();
    });
}

#[test]
fn repeats_read_and_block_status_whose_quorum_returns_during_pause() {
    run_with_gateway(async |cluster| {
        let value = cluster.write(GATEWAY, VOLUME, 0..1).await.unwrap();
        let node_names = ["node-1", "node-2"];
        node_names.iter().for_each(|name| cluster.kill_process(name));
        let read = cluster.read(GATEWAY, VOLUME, 0..1);
        let is_hole = cluster.is_hole(GATEWAY, VOLUME, 0);

        pause_gateway(&cluster, || node_names.iter().for_each(|name| cluster.start_process(name)))
            .await;

        assert_eq!((read.await.unwrap(), is_hole.await.unwrap()), (vec![value], false));
    });
}
