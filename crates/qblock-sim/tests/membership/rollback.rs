//! A rollback whose only witness is a gateway, and the limit of its detection (R9).

use std::rc::Rc;
use std::time::Duration;

use qblock_client::ClientConfig;
use qblock_protocol::BLOCK_BYTES;
use qblock_protocol::message::block::{Commit, Prepare, Read};
use qblock_protocol::message::change::{CompareWitnesses, ListRecentEntries, OfferGroups};
use qblock_protocol::message::control::{FetchWitnesses, Heartbeat, NodeCommand, RegisterNode};
use qblock_protocol::message::repair::CompareDigests;
use qblock_protocol::message::session::PushState;
use qblock_protocol::message::session::{Hello, ReportWitnesses};
use qblock_protocol::timeouts::WITNESS_TIMEOUT;
use qblock_sim::{Cluster, ClusterOptions, Message, RollbackKind, RuleAction};
use tokio::time::sleep;

use crate::support::{
    GROUP_ID, OBSERVATION_PERIOD, READER, Roles, VOLUME, WRITER, create_volume_and_assign_roles,
    drain_node, kill_controllers, list_states, read_block, sum_counters, wait_until_true,
    write_block,
};

/// Receives the name of the rolled-back node.
type Fault = fn(&Cluster, &str);

/// Fails the run only if the checker finds that the witness was reachable.
fn create_options(seed: u64) -> ClusterOptions {
    ClusterOptions { seed, are_witnesses_reachable: false, ..ClusterOptions::default() }
}

/// Rolls a member back over a write that one other member has, and only the writer has witnessed.
/// Returns the stopped member's name and the written value.
async fn lose_write(cluster: &Rc<Cluster>, stop: Fault) -> (String, u64) {
    let roles = create_volume_and_assign_roles(cluster).await;
    write_block(cluster, 0).await;
    cluster.wait_until_healed().await;
    sleep(Duration::from_secs(3)).await;
    let snapshot = cluster.get_disk(&roles.first).take_snapshot();
    kill_controllers(cluster);
    cluster.network().add_rule(RuleAction::Drop, Message::is_request::<Commit>);
    cluster.network().add_partition(&[WRITER], &[&roles.leaving]);
    let value = write_block(cluster, 0).await;
    stop(cluster, &roles.first);
    cluster.roll_back_disk(&roles.first, &snapshot);
    (roles.first, value)
}

async fn wait_for_detection(cluster: &Cluster) {
    wait_until_true(|| sum_counters(cluster, "detected_rollbacks") == 1).await;
}

#[test]
fn detects_rollback_whose_only_witness_is_idle_gateway() {
    // Each seed draws another time in which the gateway notices a power loss.
    let power_losses = (1..20).map(|seed| (seed, Cluster::cut_power as Fault));
    for (seed, stop) in power_losses.chain([(0, Cluster::kill_process as _)]) {
        let report = Cluster::run(create_options(seed), async |cluster| {
            let (name, value) = lose_write(&cluster, stop).await;

            cluster.start_process(&name);

            wait_for_detection(&cluster).await;
            assert_eq!(read_block(&cluster, READER, 0).await, value);
        });
        assert_eq!(report.undetected_rollback, None, "seed={seed}");
    }
}

#[test]
fn waits_for_witnesses_after_its_own_pause() {
    let report = Cluster::run(create_options(0), async |cluster| {
        let (name, _) = lose_write(&cluster, Cluster::kill_process).await;
        cluster.pause_process(WRITER);
        cluster.start_process(&name);
        wait_until_true(|| cluster.get_node(&name).is_some()).await;

        cluster.pause_process(&name);
        sleep(Duration::from_secs(1)).await;
        cluster.resume_process(&name);
        sleep(Duration::from_millis(100)).await;
        cluster.resume_process(WRITER);

        wait_for_detection(&cluster).await;
    });
    assert_eq!(report.undetected_rollback, None);
}

#[test]
fn detects_rollback_of_removed_node_that_hears_nothing_from_controllers() {
    let report = Cluster::run(create_options(0), async |cluster| {
        let (name, _) = lose_write(&cluster, Cluster::kill_process).await;
        let controller_names = cluster.list_controller_names();
        controller_names.iter().for_each(|name| cluster.start_process(name));
        let node_name = name.clone();
        cluster.network().add_rule(RuleAction::Drop, move |message| {
            message.is_request::<OfferGroups>()
                || message.is_request::<ReportWitnesses>()
                || (message.is_from(&node_name) && message.receiver.starts_with("controller"))
        });
        cluster.remove_node(&name).await.unwrap();
        sleep(Duration::from_secs(2)).await;

        cluster.start_process(&name);
        sleep(WITNESS_TIMEOUT).await;

        assert_eq!(sum_counters(&cluster, "detected_rollbacks"), 1);
    });
    assert_eq!(report.undetected_rollback, None);
}

#[test]
fn detects_rollback_to_replaced_incarnation_without_heartbeats() {
    Cluster::run(ClusterOptions::default(), async |cluster| {
        let name = create_volume_and_assign_roles(&cluster).await.first;
        let snapshot = cluster.get_disk(&name).take_snapshot();
        cluster.kill_process(&name);
        cluster.network().add_rule(RuleAction::Drop, |message| {
            message.is_request::<Heartbeat>() || message.is_request::<Hello>()
        });
        // Only the controllers learn of the second incarnation, and they get no position of it.
        cluster.wipe_disk(&name);
        cluster.start_process(&name);
        wait_until_true(|| cluster.get_node(&name).is_some_and(|node| node.get_member().is_some()))
            .await;

        cluster.roll_back_disk(&name, &snapshot);
        cluster.start_process(&name);

        wait_for_detection(&cluster).await;
    });
}

#[test]
fn abstains_after_restart_if_controllers_refuse_it_as_removed() {
    Cluster::run(ClusterOptions::default(), async |cluster| {
        let name = create_volume_and_assign_roles(&cluster).await.first;
        cluster.kill_process(&name);
        // No node learns of the removal.
        cluster.network().add_rule(RuleAction::Drop, |message| {
            message.is_request::<Heartbeat>()
                || message.is_request::<PushState>()
                || (message.receiver.starts_with("node") && message.sender.starts_with("admin"))
        });
        cluster.remove_node(&name).await.unwrap();

        cluster.start_process(&name);
        sleep(2 * WITNESS_TIMEOUT).await;

        assert!(!cluster.get_node(&name).unwrap().is_voting(GROUP_ID));
    });
}

#[test]
fn detects_rollback_to_before_grant_from_hello_that_precedes_same_grant() {
    Cluster::run(ClusterOptions::default(), async |cluster| {
        let name = create_volume_and_assign_roles(&cluster).await.first;
        let (network, node_name) = (cluster.network(), name.clone());
        network.add_rule(RuleAction::Drop, move |message| {
            message.is_from(&node_name) && message.is_request::<Heartbeat>()
        });
        cluster.wipe_disk(&name);
        cluster.start_process(&name);
        let is_granted = |message: &Message| {
            message.decode_request::<RegisterNode>().is_some_and(|it| it.replaces.is_some())
        };
        network.wait_for_message(is_granted).await;
        let snapshot = cluster.get_disk(&name).take_snapshot();
        wait_until_true(|| cluster.get_node(&name).unwrap().is_voting(GROUP_ID)).await;
        write_block(&cluster, 0).await;

        cluster.roll_back_disk(&name, &snapshot);
        network.add_rule(RuleAction::Drop, |message| {
            message.is_request::<FetchWitnesses>() || message.is_request::<CompareWitnesses>()
        });
        let rule_id = network.add_rule(RuleAction::Hold, Message::is_request::<RegisterNode>);
        cluster.start_process(&name);
        sleep(Duration::from_millis(400)).await;
        network.remove_rule(rule_id);
        sleep(Duration::from_millis(50)).await;

        assert_eq!(sum_counters(&cluster, "detected_rollbacks"), 1);
    });
}

/// Rolls back a member whose only witness is the returned partner, and stops all other processes.
async fn leave_partner_as_witness(cluster: &Rc<Cluster>) -> (String, String) {
    let roles = create_volume_and_assign_roles(cluster).await;
    let snapshot = cluster.get_disk(&roles.first).take_snapshot();
    write_block(cluster, 0).await;
    sleep(Duration::from_secs(3)).await;
    cluster.list_process_names().iter().for_each(|name| cluster.kill_process(name));
    cluster.roll_back_disk(&roles.first, &snapshot);
    cluster.start_process(&roles.second);
    sleep(Duration::from_secs(3)).await;
    (roles.first, roles.second)
}

#[test]
fn sends_no_position_to_partner_before_comparing_its_witness() {
    Cluster::run(ClusterOptions::default(), async |cluster| {
        let (name, partner_name) = leave_partner_as_witness(&cluster).await;
        let rule_id = cluster.network().add_rule(RuleAction::Drop, move |message| {
            message.is_request::<CompareWitnesses>()
                || (message.is_from(&partner_name) && message.is_request::<Hello>())
        });
        cluster.start_process(&name);
        sleep(OBSERVATION_PERIOD).await;

        cluster.network().remove_rule(rule_id);

        wait_for_detection(&cluster).await;
    });
}

#[test]
fn presents_stored_witness_to_node_with_which_it_shares_no_group() {
    Cluster::run(ClusterOptions::default(), async |cluster| {
        let roles = create_volume_and_assign_roles(&cluster).await;
        let snapshot = cluster.get_disk(&roles.joining).take_snapshot();
        write_block(&cluster, 0).await;
        for name in [&roles.leaving, &roles.joining] {
            drain_node(&cluster, name).await;
            wait_until_true(|| !cluster.list_member_names(GROUP_ID).contains(name)).await;
            cluster.administer_node(name, NodeCommand::CancelDrain).await.unwrap();
            sleep(Duration::from_secs(3)).await;
        }
        cluster.list_process_names().iter().for_each(|name| cluster.kill_process(name));
        cluster.roll_back_disk(&roles.joining, &snapshot);

        [&roles.first, &roles.joining].iter().for_each(|name| cluster.start_process(name));

        wait_for_detection(&cluster).await;
    });
}

#[test]
fn ends_at_limit_if_only_witness_is_stopped_paused_or_partitioned() {
    let cases: [(Fault, _); 3] = [
        (|cluster, _| cluster.kill_process(WRITER), RollbackKind::WitnessesStopped),
        (|cluster, _| cluster.pause_process(WRITER), RollbackKind::WitnessesCutOff),
        (
            |cluster, name| _ = cluster.network().add_partition(&[WRITER], &[name]),
            RollbackKind::WitnessesCutOff,
        ),
    ];
    for (hide_witness, expected_kind) in cases {
        let report = Cluster::run(create_options(0), async |cluster| {
            let (name, _) = lose_write(&cluster, Cluster::kill_process).await;

            hide_witness(&cluster, &name);
            cluster.start_process(&name);

            sleep(OBSERVATION_PERIOD).await;
        });
        assert_eq!(report.undetected_rollback, Some(expected_kind));
    }
}

/// Stops all processes directly after a write with two copies, and rolls the first member back over it.
/// No stored witness shows that. Returns the written value.
async fn lose_unwitnessed_write(cluster: &Rc<Cluster>, is_marked: bool) -> (Roles, u64) {
    lose_unwitnessed_block(cluster, is_marked, 0).await
}

/// Like [`lose_unwitnessed_write`]. Only `block_index` 0 has earlier content.
async fn lose_unwitnessed_block(
    cluster: &Rc<Cluster>,
    is_marked: bool,
    block_index: u64,
) -> (Roles, u64) {
    let roles = create_volume_and_assign_roles(cluster).await;
    write_block(cluster, 0).await;
    cluster.wait_until_healed().await;
    kill_controllers(cluster);
    cluster.kill_process(&roles.leaving);
    write_block(cluster, 0).await;
    sleep(Duration::from_millis(3500)).await;
    let snapshot = cluster.get_disk(&roles.first).take_snapshot();
    if !is_marked {
        cluster.network().add_rule(RuleAction::Drop, Message::is_request::<Commit>);
    }
    let value = write_block(cluster, block_index).await;
    let get_state = || list_states(cluster, &roles.second)[block_index as usize];
    wait_until_true(|| get_state().is_committed == is_marked).await;
    cluster.get_node(&roles.second).unwrap().store().flush().await.unwrap();
    cluster.list_process_names().iter().for_each(|name| cluster.kill_process(name));
    cluster.network().remove_faults();
    cluster.roll_back_disk(&roles.first, &snapshot);
    (roles, value)
}

fn drop_vote_requests(cluster: &Cluster, holder_name: String) {
    cluster.network().add_rule(RuleAction::Drop, move |message| {
        message.is_request::<CompareDigests>()
            || (message.is_to(&holder_name) && message.is_request::<Read>())
            || ((message.is_to(&holder_name) || message.is_from(&holder_name))
                && message.is_request::<Prepare>())
    });
}

fn start_processes_except(cluster: &Rc<Cluster>, excluded_name: &str) {
    let names = cluster.list_process_names().into_iter();
    names.filter(|name| name != excluded_name).for_each(|name| cluster.start_process(&name));
}

#[test]
fn keeps_unwitnessed_write_whose_other_holder_is_reachable_but_casts_no_vote() {
    for is_marked in [false, true] {
        Cluster::run(ClusterOptions::default(), async |cluster| {
            let (roles, value) = lose_unwitnessed_write(&cluster, is_marked).await;
            drop_vote_requests(&cluster, roles.second.clone());

            cluster.start_process(&roles.second);
            start_processes_except(&cluster, &roles.second);

            assert_eq!(read_block(&cluster, READER, 0).await, value);
            assert_eq!(sum_counters(&cluster, "detected_rollbacks"), 0);
        });
    }
}

#[test]
fn adopts_unwitnessed_write_from_holder_whose_listing_exceeds_reply_timeout() {
    Cluster::run(ClusterOptions::default(), async |cluster| {
        let (roles, value) = lose_unwitnessed_write(&cluster, false).await;
        drop_vote_requests(&cluster, roles.second.clone());
        let is_listing = Message::is_request::<ListRecentEntries>;
        let rule_id = cluster.network().add_rule(RuleAction::Hold, is_listing);

        cluster.start_process(&roles.second);
        start_processes_except(&cluster, &roles.second);
        sleep(Duration::from_secs(5)).await;
        cluster.network().remove_rule(rule_id);

        assert_eq!(read_block(&cluster, READER, 0).await, value);
        assert_eq!(sum_counters(&cluster, "detected_rollbacks"), 0);
    });
}

#[test]
fn keeps_unread_unwitnessed_write_whose_other_holder_returns_with_slowest_disk() {
    Cluster::run(ClusterOptions::default(), async |cluster| {
        let (roles, value) = lose_unwitnessed_write(&cluster, false).await;
        start_processes_except(&cluster, &roles.second);
        sleep(OBSERVATION_PERIOD).await;
        let latency = Duration::from_millis(50);
        cluster.get_disk(&roles.second).set_latency(latency..=latency);

        cluster.start_process(&roles.second);
        sleep(OBSERVATION_PERIOD).await;

        assert_eq!(read_block(&cluster, READER, 0).await, value);
        assert_eq!(sum_counters(&cluster, "detected_rollbacks"), 0);
    });
}

/// Lets the rolled-back member and the third one commit the content that precedes the lost write.
/// Returns the written value, which only the stopped second member holds.
async fn outvote_unwitnessed_write(cluster: &Rc<Cluster>, block_index: u64) -> (Roles, u64) {
    let (roles, value) = lose_unwitnessed_block(cluster, true, block_index).await;
    start_processes_except(cluster, &roles.second);
    // The history's checker would reject this read, which no process can prevent.
    let config = ClientConfig { name: "early-reader".into(), ..ClientConfig::default() };
    let volume = cluster.connect_client("rack-0", config).open_volume(VOLUME).await.unwrap();
    wait_until_true(|| {
        cluster.borrow_state().get_volume(volume.volume_id()).unwrap().unclean_epoch.is_some()
    })
    .await;
    sleep(OBSERVATION_PERIOD).await;
    let data = volume.read_bytes(block_index * BLOCK_BYTES as u64, 8).await.unwrap();
    assert_ne!(data[..], value.to_le_bytes());
    (roles, value)
}

#[test]
fn restores_outvoted_write_when_its_holder_returns() {
    // Block 1 is unwritten before, so absence floors outvote its write.
    for block_index in 0..2 {
        Cluster::run(ClusterOptions::default(), async |cluster| {
            let (roles, value) = outvote_unwitnessed_write(&cluster, block_index).await;

            cluster.start_process(&roles.second);
            sleep(OBSERVATION_PERIOD).await;

            cluster.kill_process(&roles.second);
            assert_eq!(read_block(&cluster, READER, block_index).await, value);
        });
    }
}

#[test]
fn refuses_write_back_of_record_that_precedes_its_committed_write() {
    Cluster::run(ClusterOptions::default(), async |cluster| {
        let (roles, value) = outvote_unwitnessed_write(&cluster, 1).await;
        cluster.network().add_rule(RuleAction::Drop, Message::is_request::<CompareDigests>);

        cluster.kill_process(&roles.first);
        cluster.start_process(&roles.second);

        assert_eq!(read_block(&cluster, READER, 1).await, value);
    });
}
