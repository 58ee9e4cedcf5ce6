//! A pause of the gateway does not use up a request's timeout, or hide a takeover.

use std::rc::Rc;
use std::time::Duration;

use futures::future::join_all;
use qblock_protocol::message::block::Accept;
use qblock_protocol::message::control::AttachWriter;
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
        cluster.network().add_rule(RuleAction::Drop, Message::is_request::<AttachWriter>);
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

/// Resumes the gateway directly after a takeover that most nodes have missed.
fn check_waiting_writes_after_takeover(is_leader_reachable: bool) {
    let options = ClusterOptions { gateway_count: 2, ..create_options(&[200; 6]) };
    Cluster::run(options, async |cluster| {
        cluster.create_volume(VOLUME, false).await.unwrap();
        let list_pages = || (1..12).map(|stripe_index| stripe_index * 256..stripe_index * 256 + 1);
        for pages in list_pages().chain(list_pages()) {
            cluster.write(GATEWAY, VOLUME, pages).await.unwrap();
        }
        cluster.pause_process(GATEWAY);
        let writes =
            Vec::from_iter(list_pages().map(|pages| cluster.write(GATEWAY, VOLUME, pages)));
        sleep(Duration::from_secs(2)).await;
        cluster.network().add_rule(RuleAction::Drop, move |message| {
            let is_cut_off = message.receiver.starts_with("node")
                || (message.is_to(GATEWAY) && !is_leader_reachable);
            is_cut_off && message.sender.starts_with("controller")
        });
        cluster.write("gateway-1", VOLUME, 0..1).await.unwrap();
        cluster.network().add_rule(RuleAction::Drop, |message| {
            message.sender.starts_with("node") && message.receiver.starts_with("node")
        });

        cluster.resume_process(GATEWAY);

        let applied_count = join_all(writes).await.into_iter().flatten().count();
        assert!(applied_count == 0, "waiting writes followed the takeover: {applied_count}");
        cluster.network().remove_faults();
    });
}

#[test]
fn refuses_writes_that_have_waited_through_pause_and_takeover() {
    check_waiting_writes_after_takeover(true);
}

#[test]
fn refuses_writes_that_have_waited_through_takeover_without_reaching_leader() {
    check_waiting_writes_after_takeover(false);
}
