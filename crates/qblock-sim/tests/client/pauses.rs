//! A pause of the gateway does not use up a request's timeout, or hide a takeover.

use std::rc::Rc;
use std::time::Duration;

use futures::future::{join, join_all};
use qblock_protocol::message::block::Accept;
use qblock_protocol::message::control::{AttachWriter, FenceSilentHolder};
use qblock_protocol::message::session::PushSignedState;
use qblock_protocol::{BlockIndex, BlockKey, LayerId};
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

/// Keeps the nodes from passing entries to each other.
fn separate_nodes(cluster: &Cluster) {
    cluster.network().add_rule(RuleAction::Drop, |message| {
        message.sender.starts_with("node") && message.receiver.starts_with("node")
    });
}

/// Asserts that two members of every group refuse the attach epoch that has ended uncleanly.
fn assert_majorities_fenced(cluster: &Cluster) {
    let state = cluster.borrow_state();
    let old_epoch = state.find_volume(VOLUME).unwrap().unclean_epoch.unwrap();
    let is_fenced = |name: &&String| {
        let node = cluster.get_node(name).unwrap();
        node.cluster().state().find_volume(VOLUME).unwrap().attach_epoch > old_epoch
    };
    for (group_id, _) in state.iter_groups() {
        let fenced_count = cluster.list_member_names(group_id).iter().filter(is_fenced).count();
        assert!(fenced_count >= 2, "group_id={group_id} fenced_count={fenced_count}");
    }
}

/// Resumes the gateway directly after a takeover that most nodes have missed. `inject_fault` runs during
/// the takeover.
fn check_waiting_writes_after_takeover(
    is_leader_reachable: bool,
    inject_fault: impl AsyncFnOnce(&Rc<Cluster>),
) {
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
        let resume_after_takeover = async {
            cluster.write("gateway-1", VOLUME, 0..1).await.unwrap();
            assert_majorities_fenced(&cluster);
            separate_nodes(&cluster);
            cluster.resume_process(GATEWAY);
            join_all(writes).await
        };

        let ((), results) = join(inject_fault(&cluster), resume_after_takeover).await;

        let applied_count = results.into_iter().flatten().count();
        assert!(applied_count == 0, "waiting writes followed the takeover: {applied_count}");
        cluster.network().remove_faults();
    });
}

#[test]
fn refuses_writes_that_have_waited_through_pause_and_takeover() {
    check_waiting_writes_after_takeover(true, async |_| {});
}

#[test]
fn refuses_writes_that_have_waited_through_takeover_without_reaching_leader() {
    check_waiting_writes_after_takeover(false, async |_| {});
}

#[test]
fn refuses_waiting_writes_after_takeover_whose_fence_is_delayed() {
    check_waiting_writes_after_takeover(false, async |cluster| {
        let volume_id = cluster.borrow_state().find_volume(VOLUME).unwrap().volume_id;
        let key = BlockKey { volume_id, block_index: BlockIndex::ZERO, layer_id: LayerId::ZERO };
        // The new writer's own request needs these nodes to have the fence.
        let member_names = cluster.list_member_names(cluster.compute_group_id(key));
        let network = cluster.network();
        separate_nodes(cluster);
        let rule_id = network.add_rule(RuleAction::Hold, move |message| {
            message.is_request::<PushSignedState>()
                && !member_names.iter().any(|name| message.is_to(name))
        });
        network.wait_for_message(Message::is_reply::<AttachWriter>).await;
        // This outlasts the timeouts of the open's push and of the attachment's, which follows it.
        sleep(Duration::from_millis(4500)).await;
        network.remove_rule(rule_id);
    });
}

#[test]
fn refuses_waiting_writes_after_takeover_during_restart_of_nodes() {
    check_waiting_writes_after_takeover(false, async |cluster| {
        cluster.network().wait_for_message(Message::is_reply::<FenceSilentHolder>).await;
        let node_names = cluster.list_node_names();
        node_names.iter().for_each(|name| cluster.kill_process(name));
        sleep(Duration::from_secs(1)).await;
        node_names.iter().for_each(|name| cluster.start_process(name));
    });
}
