//! What a restarted, rebooted or restored node needs before it votes (R9).

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::ops::Range;
use std::rc::Rc;
use std::slice;
use std::time::Duration;

use futures::future::join;
use futures::{StreamExt, stream};
use qblock_client::ClientConfig;
use qblock_client::admin::{Health, NodeState};
use qblock_protocol::message::block::{Accept, Commit, Prepare};
use qblock_protocol::message::change::{ListDifferentEntries, VoteOnChanges};
use qblock_protocol::message::control::{BeginChanges, Heartbeat, RegisterNode, VolumeCommand};
use qblock_protocol::message::position::{
    ConfirmStart, ForwardPositions, ReportPosition, StorePositions,
};
use qblock_protocol::message::repair::{CompareDigests, ReadEntries, ReportMissed};
use qblock_protocol::message::session::{LogPosition, PushState, Witness};
use qblock_protocol::{
    BlockState, GroupId, Method, NodeId, PAGE_BYTES, PageMask, Pages, compute_legacy_checksum,
};
use qblock_quorum::WitnessPolicy;
use qblock_sim::{Cluster, ClusterOptions, MachineImage, Message, RuleAction, RuleId};
use qblock_store::{Reservation, SpaceClass};
use tokio::time::{Instant, sleep, timeout};

use crate::support::{
    GROUP_ID, OBSERVATION_PERIOD, READER, TWO_BLOCKS, VOLUME, WRITER,
    create_volume_and_assign_roles, damage_last_blocks, discard_block, drain_node, drop_requests,
    get_first_page, kill_controllers, list_states, read_block, sum_counters, wait_until_member,
    wait_until_true, write_block,
};

/// Longer than the interval of the background reports.
const REPORT_PERIOD: Duration = Duration::from_secs(3);

/// With three nodes there are no witnesses. With nine, none is a member and three nodes are spare.
fn create_options(node_count: usize) -> ClusterOptions {
    let node_slot_counts = vec![200; node_count];
    ClusterOptions { node_slot_counts, rack_count: node_count, ..ClusterOptions::default() }
}

/// Runs `scenario` with forwarded positions, and with the reports between the members that the product
/// uses at this size. Three nodes never forward.
fn run_with_each_report_path(node_count: usize, scenario: impl AsyncFn(Rc<Cluster>)) {
    let options = create_options(node_count);
    if node_count >= options.min_forwarding_node_count {
        Cluster::run(options.clone(), &scenario);
    }
    Cluster::run(options.with_product_forwarding(), &scenario);
}

/// The members of the only group, after a first write that all of them hold.
struct Members {
    /// The node that a test restarts, reboots or restores.
    subject: String,
    /// Shares a write with two votes with `subject`.
    holder: String,
    /// Misses that write.
    third: String,
    value: u64,
    /// The machine of `subject`.
    image: MachineImage,
}

async fn write_first_value(cluster: &Cluster) -> Members {
    cluster.create_volume(VOLUME, false).await.unwrap();
    let [subject, holder, third] = cluster.list_member_names(GROUP_ID);
    let value = write_block(cluster, 0).await;
    cluster.wait_until_healed().await;
    sleep(REPORT_PERIOD).await;
    Members { image: cluster.take_machine_image(&subject), subject, holder, third, value }
}

/// Returns a value whose certificate alone shows the vote of the subject.
async fn write_with_two_votes(cluster: &Cluster, members: &Members) -> u64 {
    drop_all_requests::<ReportPosition>(cluster);
    cluster.kill_process(&members.third);
    write_block(cluster, 0).await
}

fn drop_all_requests<M: Method>(cluster: &Cluster) -> RuleId {
    cluster.network().add_rule(RuleAction::Drop, Message::is_request::<M>)
}

fn cut_all_power(cluster: &Cluster) {
    cluster.list_process_names().iter().for_each(|name| cluster.cut_power(name));
    cluster.network().remove_faults();
}

fn start_processes_except(cluster: &Rc<Cluster>, excluded_names: &[&str]) {
    let names = cluster.list_process_names().into_iter();
    (names.filter(|name| !excluded_names.contains(&name.as_str())))
        .for_each(|name| cluster.start_process(&name));
}

fn get_node_id(cluster: &Cluster, name: &str) -> NodeId {
    cluster.borrow_state().find_node(name).unwrap().node_id
}

fn list_witnesses(cluster: &Cluster, name: &str) -> [String; 3] {
    let state = cluster.borrow_state();
    let node_ids: [_; 3] = state.find_node(name).unwrap().witness_ids[..].try_into().unwrap();
    node_ids.map(|node_id| state.get_node(node_id).unwrap().name.clone())
}

/// Kills `names`, and waits until the leader has replaced them as witnesses of `subject`.
async fn replace_witnesses(cluster: &Cluster, subject: &str, names: [&str; 2]) {
    names.iter().for_each(|name| cluster.kill_process(name));
    let is_replaced = || list_witnesses(cluster, subject).iter().all(|it| !names.contains(&&**it));
    wait_until_true(is_replaced).await;
    sleep(REPORT_PERIOD).await;
}

fn is_voting(cluster: &Cluster, name: &str) -> bool {
    cluster.get_node(name).is_some_and(|node| node.is_voting(GROUP_ID))
}

/// Asserts that the node neither votes nor finds the evidence against it.
async fn assert_node_waits(cluster: &Cluster, name: &str) {
    sleep(OBSERVATION_PERIOD).await;
    let node = cluster.get_node(name).unwrap();
    assert!(!node.is_voting(GROUP_ID), "{name} votes");
    assert_eq!(node.get_counters().detected_rollbacks, 0);
}

async fn wait_for_detection(cluster: &Cluster, name: &str) {
    let count_rollbacks = || Some(cluster.get_node(name)?.get_counters().detected_rollbacks);
    wait_until_true(|| count_rollbacks() == Some(1)).await;
}

/// Starts everything, and checks that the subject rejoins and that `value` has survived.
async fn assert_value_survives(cluster: &Rc<Cluster>, members: &Members, value: u64) {
    start_processes_except(cluster, &[]);
    wait_for_detection(cluster, &members.subject).await;
    sleep(OBSERVATION_PERIOD).await;
    // The subject's old incarnation no longer replies to its rebooted partners.
    for name in [&members.holder, &members.third] {
        if !is_voting(cluster, name) {
            cluster.connect_admin().confirm_nodes(slice::from_ref(name)).await.unwrap();
        }
    }
    cluster.wait_until_healed().await;
    cluster.kill_process(&members.holder);
    assert_eq!(read_block(cluster, READER, 0).await, value);
}

#[test]
fn votes_after_restarts_with_one_partner_and_nothing_else() {
    for node_count in [3, 9] {
        run_with_each_report_path(node_count, async |cluster| {
            let members = write_first_value(&cluster).await;
            for _ in 0..2 {
                cluster.list_process_names().iter().for_each(|name| cluster.kill_process(name));

                for name in [&members.subject, &members.third, READER] {
                    cluster.start_process(name);
                }

                assert_eq!(read_block(&cluster, READER, 0).await, members.value);
            }
        });
    }
}

#[test]
fn waits_after_restart_until_one_partner_returns() {
    run_with_each_report_path(4, async |cluster| {
        let roles = create_volume_and_assign_roles(&cluster).await;
        write_block(&cluster, 0).await;
        cluster.list_node_names().iter().for_each(|name| cluster.kill_process(name));

        cluster.start_process(&roles.first);

        assert_node_waits(&cluster, &roles.first).await;
        cluster.start_process(&roles.second);
        wait_until_true(|| is_voting(&cluster, &roles.first)).await;
    });
}

#[test]
fn waits_after_reboot_with_silent_partner_until_operator_confirms() {
    Cluster::run(create_options(3), async |cluster| {
        let Members { subject, holder, value, .. } = write_first_value(&cluster).await;
        cluster.kill_process(&holder);
        cluster.reboot_machine(&subject);
        cluster.start_process(&subject);
        assert_node_waits(&cluster, &subject).await;
        let boot_id = cluster.get_node(&subject).unwrap().get_boot_position().boot_id;
        cluster.kill_process(&subject);
        cluster.start_process(&subject);
        assert_node_waits(&cluster, &subject).await;

        let error = cluster.read(READER, VOLUME, get_first_page(0)).await.unwrap_err().to_string();
        let command = format!("`qblock node confirm {subject} --yes`");
        assert!(error.contains(&command) && error.contains(&holder), "error={error}");
        let status = cluster.fetch_status().await.unwrap();
        let node = status.nodes.iter().find(|node| node.name == subject).unwrap();
        assert_eq!((status.health, node.state), (Health::Unavailable, NodeState::Unconfirmed));
        assert_eq!(node.awaited_partners, [holder]);
        assert!(status.reasons[1].contains("qblock node confirm"), "reasons={:?}", status.reasons);

        kill_controllers(&cluster);
        let admin = cluster.connect_admin();
        admin.fetch_state().await.unwrap();
        let late_request = ConfirmStart { boot_id };
        assert!(!admin.cluster().call_node(node.node_id, &late_request).await.unwrap());
        admin.confirm_nodes(slice::from_ref(&subject)).await.unwrap();
        cluster.kill_process(&subject);
        cluster.start_process(&subject);
        assert_eq!(read_block(&cluster, READER, 0).await, value);
    });
}

#[test]
fn keeps_detected_rollback_despite_operator_confirmation() {
    Cluster::run(create_options(3), async |cluster| {
        let members = write_first_value(&cluster).await;
        let value = write_with_two_votes(&cluster, &members).await;
        cut_all_power(&cluster);
        cluster.roll_back_disk(&members.subject, &members.image.data);
        for name in [&members.subject, &members.third] {
            cluster.start_process(name);
        }
        wait_for_detection(&cluster, &members.subject).await;

        let result = cluster.connect_admin().confirm_nodes(slice::from_ref(&members.subject)).await;

        assert!(result.unwrap_err().to_string().contains("rejoining after a rollback"));
        assert!(!is_voting(&cluster, &members.subject));
        assert_value_survives(&cluster, &members, value).await;
    });
}

#[test]
fn waits_after_restore_without_witnesses_until_other_holder_returns() {
    Cluster::run(create_options(3), async |cluster| {
        let members = write_first_value(&cluster).await;
        kill_controllers(&cluster);
        let value = write_with_two_votes(&cluster, &members).await;
        cut_all_power(&cluster);
        cluster.restore_machine(&members.subject, &members.image);

        start_processes_except(&cluster, &[&members.holder]);

        assert_node_waits(&cluster, &members.subject).await;
        assert_value_survives(&cluster, &members, value).await;
    });
}

#[test]
fn waits_after_restore_and_removal_without_controllers() {
    run_with_each_report_path(4, async |cluster| {
        let members = write_first_value(&cluster).await;
        write_with_two_votes(&cluster, &members).await;
        cluster.remove_node(&members.subject).await.unwrap();
        cut_all_power(&cluster);
        cluster.restore_machine(&members.subject, &members.image);

        for name in [&members.subject, &members.third] {
            cluster.start_process(name);
        }

        assert_node_waits(&cluster, &members.subject).await;
    });
}

/// Removes a stopped member, and lets only the controllers and the writer learn of that.
async fn remove_stopped_member(cluster: &Cluster) -> String {
    let subject = write_first_value(cluster).await.subject;
    cluster.kill_process(&subject);
    cluster.network().add_rule(RuleAction::Drop, |message| {
        let is_from_operator = message.sender.starts_with("admin");
        message.is_request::<Heartbeat>()
            || (is_from_operator && message.receiver.starts_with("node"))
    });
    // No node stores the change.
    cluster.remove_node(&subject).await.unwrap_err();
    subject
}

async fn assert_restart_never_votes(cluster: &Rc<Cluster>, name: &str) {
    cluster.start_process(name);
    for _ in 0..2000 {
        assert!(!is_voting(cluster, name));
        sleep(Duration::from_millis(1)).await;
    }
}

#[test]
fn abstains_after_restart_if_controllers_refuse_it_as_removed() {
    run_with_each_report_path(4, async |cluster| {
        let name = remove_stopped_member(&cluster).await;
        drop_requests::<PushState>(&cluster, &name);

        assert_restart_never_votes(&cluster, &name).await;
    });
}

#[test]
fn abstains_after_restart_if_only_gateway_knows_of_its_removal() {
    for seed in 0..4 {
        Cluster::run(ClusterOptions { seed, ..create_options(4) }, async |cluster| {
            let name = remove_stopped_member(&cluster).await;
            kill_controllers(&cluster);
            sleep(Duration::from_millis(50 * seed)).await;

            assert_restart_never_votes(&cluster, &name).await;
        });
    }
}

#[test]
fn keeps_position_on_holder_that_loses_power_directly_after_certificate() {
    for seed in 0..8 {
        Cluster::run(ClusterOptions { seed, ..create_options(3) }, async |cluster| {
            let members = write_first_value(&cluster).await;
            let latency = Duration::from_millis(30);
            cluster.get_disk(&members.holder).set_latency(latency..=latency);
            let value = write_with_two_votes(&cluster, &members).await;
            cut_all_power(&cluster);

            cluster.restore_machine(&members.subject, &members.image);

            assert_value_survives(&cluster, &members, value).await;
        });
    }
}

#[test]
fn detects_restore_from_witnesses_while_other_holder_is_down() {
    for node_count in [4, 9] {
        run_with_each_report_path(node_count, async |cluster| {
            let members = write_first_value(&cluster).await;
            kill_controllers(&cluster);
            let value = write_with_two_votes(&cluster, &members).await;
            cut_all_power(&cluster);
            cluster.restore_machine(&members.subject, &members.image);

            start_processes_except(&cluster, &[&members.holder, WRITER]);

            wait_for_detection(&cluster, &members.subject).await;
            assert_value_survives(&cluster, &members, value).await;
        });
    }
}

#[test]
fn votes_after_power_loss_with_dead_member_and_no_operator() {
    for node_count in [4, 9] {
        run_with_each_report_path(node_count, async |cluster| {
            let members = write_first_value(&cluster).await;
            let value = write_with_two_votes(&cluster, &members).await;
            cut_all_power(&cluster);

            start_processes_except(&cluster, &[&members.holder]);

            assert_eq!(read_block(&cluster, READER, 0).await, value);
            assert_eq!(sum_counters(&cluster, "detected_rollbacks"), 0);
        });
    }
}

#[test]
fn votes_after_power_loss_directly_after_replacement_of_dead_witness() {
    run_with_each_report_path(5, async |cluster| {
        let Members { subject, holder, third, value, .. } = write_first_value(&cluster).await;
        let is_witness = |name: &String| list_witnesses(&cluster, &subject).contains(name);
        let dead_name = [holder, third].into_iter().find(is_witness).unwrap();
        drop_all_requests::<ReportPosition>(&cluster);
        cluster.kill_process(&dead_name);
        wait_until_true(|| !is_witness(&dead_name)).await;
        cut_all_power(&cluster);

        start_processes_except(&cluster, &[&dead_name]);

        assert_eq!(read_block(&cluster, READER, 0).await, value);
    });
}

/// An open issue: see `journal/confirming-a-start.md`.
#[test]
#[should_panic(expected = "Unconfirmed")]
fn votes_after_power_loss_in_two_stages_with_dead_member_and_no_operator() {
    run_with_each_report_path(4, async |cluster| {
        let Members { subject, holder, third, value, .. } = write_first_value(&cluster).await;
        let mut first_names = cluster.list_node_names();
        first_names.retain(|name| ![&subject, &third].contains(&name));
        first_names.iter().for_each(|name| cluster.cut_power(name));
        sleep(OBSERVATION_PERIOD).await;
        cut_all_power(&cluster);

        start_processes_except(&cluster, &[&holder]);

        assert_eq!(read_block(&cluster, READER, 0).await, value);
    });
}

#[test]
fn keeps_write_in_flight_during_resolution_without_witnesses_and_restore() {
    run_with_each_report_path(9, async |cluster| {
        let Members { subject, holder, third, image, .. } = write_first_value(&cluster).await;
        let config = ClientConfig { name: "resolver".into(), ..ClientConfig::default() };
        let (network, resolver) = (cluster.network(), cluster.connect_client("rack-0", config));
        resolver.open_volume(VOLUME).await.unwrap();
        let holder_name = holder.clone();
        let late_accepts = network.add_rule(RuleAction::Hold, move |message| {
            message.is_from(WRITER)
                && message.is_request::<Accept>()
                && !message.is_to(&holder_name)
        });
        network.add_rule(RuleAction::Drop, |message| {
            message.is_request::<Prepare>() && !message.is_from("resolver")
        });
        let resolve_and_restore = async {
            let get_entry = || cluster.get_node(&holder).unwrap().list_entries(GROUP_ID)[0];
            wait_until_true(|| !get_entry().1.is_committed).await;
            // A leader would store the positions, and expose the restore.
            let mut names = cluster.list_process_names();
            names.retain(|name| ![&subject, &third].contains(&name));
            let names = Vec::from_iter(names.iter().map(String::as_str));
            let partition = network.add_partition(&["resolver", &subject, &third], &names);
            let ((key, state), policy) = (get_entry(), WitnessPolicy::IfResponsive);
            resolver.cluster().resolve_with_policy(key, state.ballot, None, policy).await.unwrap();
            drop(resolver);
            network.add_partition(&["resolver"], &[&subject]);
            cluster.kill_process(&third);
            cluster.restore_machine(&subject, &image);
            network.remove_rule(partition);
            cluster.start_process(&subject);
            network.remove_rule(late_accepts);
        };
        let ((), value) = join(resolve_and_restore, write_block(&cluster, 0)).await;

        cluster.start_process(&third);
        network.remove_faults();
        sleep(OBSERVATION_PERIOD).await;

        assert_eq!(read_block(&cluster, READER, 0).await, value);
    });
}

/// The first witness has a report from before its replacement, but none of the write.
#[test]
fn waits_after_restore_while_witness_replies_that_was_listed_again() {
    run_with_each_report_path(5, async |cluster| {
        let members = write_first_value(&cluster).await;
        let subject = members.subject.as_str();
        let is_witness = |name: &String| list_witnesses(&cluster, subject).contains(name);
        let mut spare_names = cluster.list_node_names();
        spare_names.retain(|name| !cluster.list_member_names(GROUP_ID).contains(name));
        let [relisted, stopped] = spare_names.try_into().unwrap();
        cluster.kill_process(&relisted);
        wait_until_true(|| !is_witness(&relisted)).await;
        sleep(REPORT_PERIOD).await;
        let image = cluster.take_machine_image(subject);
        let value = write_with_two_votes(&cluster, &members).await;
        let informed_names = [subject, &members.holder, WRITER, READER];
        cluster.network().add_partition(&[&relisted, &members.third], &informed_names);
        [&relisted, &members.third].iter().for_each(|name| cluster.start_process(name));
        cluster.kill_process(&stopped);
        wait_until_true(|| is_witness(&relisted) && is_witness(&members.third)).await;
        cut_all_power(&cluster);
        cluster.restore_machine(subject, &image);

        start_processes_except(&cluster, &[&members.holder, &stopped]);

        assert_node_waits(&cluster, subject).await;
        assert_value_survives(&cluster, &members, value).await;
    });
}

#[test]
fn writes_without_controllers_and_one_of_three_racks_after_outage_of_another() {
    let options = ClusterOptions { rack_count: 3, ..create_options(6) };
    Cluster::run(options, async |cluster| {
        write_first_value(&cluster).await;
        let [first_rack, second_rack] = [["node-0", "node-3"], ["node-1", "node-4"]];
        replace_witnesses(&cluster, "node-2", first_rack).await;
        start_processes_except(&cluster, &[]);
        sleep(OBSERVATION_PERIOD).await;

        kill_controllers(&cluster);
        second_rack.iter().for_each(|name| cluster.kill_process(name));

        let value = write_block(&cluster, 0).await;
        assert_eq!(read_block(&cluster, READER, 0).await, value);
    });
}

#[test]
fn waits_after_restore_while_only_one_witness_replies() {
    run_with_each_report_path(9, async |cluster| {
        let members = write_first_value(&cluster).await;
        let [first, second, uninformed] = list_witnesses(&cluster, &members.subject);
        drop_requests::<StorePositions>(&cluster, &uninformed);
        let value = write_with_two_votes(&cluster, &members).await;
        cut_all_power(&cluster);
        cluster.restore_machine(&members.subject, &members.image);

        start_processes_except(&cluster, &[&members.holder, &first, &second]);

        assert_node_waits(&cluster, &members.subject).await;
        assert_value_survives(&cluster, &members, value).await;
    });
}

#[test]
fn waits_after_restore_while_only_witnesses_of_its_outdated_list_reply() {
    run_with_each_report_path(9, async |cluster| {
        let members = write_first_value(&cluster).await;
        let [first, second, _] = list_witnesses(&cluster, &members.subject);
        cluster.kill_process(&members.third);
        replace_witnesses(&cluster, &members.subject, [&first, &second]).await;
        let value = write_with_two_votes(&cluster, &members).await;
        cut_all_power(&cluster);
        cluster.restore_machine(&members.subject, &members.image);

        for name in [&first, &second, &members.third, &members.subject] {
            cluster.start_process(name);
        }

        assert_node_waits(&cluster, &members.subject).await;
        assert_value_survives(&cluster, &members, value).await;
    });
}

#[test]
fn waits_after_restore_while_only_witnesses_without_its_report_reply() {
    run_with_each_report_path(9, async |cluster| {
        let members = write_first_value(&cluster).await;
        let [first, second, uninformed] = list_witnesses(&cluster, &members.subject);
        drop_requests::<StorePositions>(&cluster, &uninformed);
        let value = write_with_two_votes(&cluster, &members).await;
        replace_witnesses(&cluster, &members.subject, [&first, &second]).await;
        cut_all_power(&cluster);
        cluster.restore_machine(&members.subject, &members.image);

        start_processes_except(&cluster, &[&members.holder, &first, &second]);

        assert_node_waits(&cluster, &members.subject).await;
        assert_value_survives(&cluster, &members, value).await;
    });
}

#[test]
fn waits_after_restore_while_witness_that_was_rolled_back_replies() {
    run_with_each_report_path(9, async |cluster| {
        let members = write_first_value(&cluster).await;
        let [restored, stopped, uninformed] = list_witnesses(&cluster, &members.subject);
        let snapshot = cluster.get_disk(&restored).take_snapshot();
        drop_requests::<StorePositions>(&cluster, &uninformed);
        let value = write_with_two_votes(&cluster, &members).await;
        cluster.restore_machine(&members.subject, &members.image);
        cluster.roll_back_disk(&restored, &snapshot);
        cluster.list_process_names().iter().for_each(|name| cluster.kill_process(name));
        cluster.network().remove_faults();

        start_processes_except(&cluster, &[&members.holder, &stopped]);

        wait_for_detection(&cluster, &restored).await;
        assert_node_waits(&cluster, &members.subject).await;
        assert_value_survives(&cluster, &members, value).await;
    });
}

#[test]
fn waits_after_reboot_while_leader_has_no_majority() {
    Cluster::run(ClusterOptions { uses_raft: true, ..create_options(9) }, async |cluster| {
        let members = write_first_value(&cluster).await;
        let leader_name = cluster.get_leader_name().unwrap();
        let followers = cluster.list_controller_names().into_iter().filter(|it| *it != leader_name);
        followers.for_each(|name| cluster.kill_process(&name));
        cluster.kill_process(&members.holder);

        cluster.reboot_machine(&members.subject);
        cluster.start_process(&members.subject);

        assert_node_waits(&cluster, &members.subject).await;
        start_processes_except(&cluster, &[&members.holder]);
        assert_eq!(read_block(&cluster, READER, 0).await, members.value);
    });
}

#[test]
fn detects_restored_data_directory_from_runtime_position_alone() {
    Cluster::run(create_options(3), async |cluster| {
        let members = write_first_value(&cluster).await;
        write_block(&cluster, 0).await;
        cluster.list_process_names().iter().for_each(|name| cluster.kill_process(name));

        cluster.roll_back_disk(&members.subject, &members.image.data);
        cluster.start_process(&members.subject);

        wait_for_detection(&cluster, &members.subject).await;
    });
}

#[test]
fn detects_restored_data_directory_after_reboot_from_witness_file_alone() {
    for has_two_votes in [true, false] {
        Cluster::run(create_options(3), async |cluster| {
            let members = write_first_value(&cluster).await;
            if has_two_votes {
                write_with_two_votes(&cluster, &members).await;
            } else {
                write_block(&cluster, 0).await;
                sleep(REPORT_PERIOD).await;
            }
            cut_all_power(&cluster);

            cluster.roll_back_disk(&members.subject, &members.image.data);
            cluster.start_process(&members.subject);

            wait_for_detection(&cluster, &members.subject).await;
        });
    }
}

#[test]
fn detects_restore_over_write_with_three_votes_from_background_report() {
    run_with_each_report_path(9, async |cluster| {
        let members = write_first_value(&cluster).await;
        let [witness, ..] = list_witnesses(&cluster, &members.subject);
        write_block(&cluster, 0).await;
        sleep(REPORT_PERIOD).await;
        cut_all_power(&cluster);

        cluster.restore_machine(&members.subject, &members.image);
        [&members.subject, &witness].iter().for_each(|name| cluster.start_process(name));

        wait_for_detection(&cluster, &members.subject).await;
    });
}

#[test]
fn detects_two_restores_over_write_with_three_votes_from_third_member_alone() {
    for third_index in 0..3 {
        run_with_each_report_path(9, async |cluster| {
            write_first_value(&cluster).await;
            let mut names = cluster.list_member_names(GROUP_ID);
            names.rotate_left(third_index);
            let [third, restored_names @ ..] = &names;
            let images = restored_names.each_ref().map(|name| cluster.take_machine_image(name));
            write_block(&cluster, 0).await;
            sleep(REPORT_PERIOD).await;
            cut_all_power(&cluster);

            cluster.start_process(third);
            for (name, image) in restored_names.iter().zip(&images) {
                cluster.restore_machine(name, image);
                cluster.start_process(name);
            }

            for name in restored_names {
                wait_for_detection(&cluster, name).await;
            }
        });
    }
}

#[test]
fn stores_positions_of_three_votes_on_all_members_within_a_second_if_writer_reaches_only_some() {
    for (dropped_mask, delay_ms) in (0..8).flat_map(|mask| [0, 300, 700].map(|delay| (mask, delay)))
    {
        run_with_each_report_path(9, async |cluster| {
            write_first_value(&cluster).await;
            let names = cluster.list_member_names(GROUP_ID);
            for (index, name) in names.clone().into_iter().enumerate() {
                cluster.network().add_rule(RuleAction::Drop, move |message| {
                    dropped_mask & (1 << index) != 0
                        && message.is_request::<ForwardPositions>()
                        && message.is_to(&name)
                });
            }
            let get_stored_position = |holder: &str, name: &str| {
                let stored = cluster.get_node(holder).unwrap();
                stored.get_stored_position(get_node_id(&cluster, name)).unwrap().witness.position
            };
            let positions = Rc::new(RefCell::new(Vec::new()));
            let observed_positions = Rc::clone(&positions);
            cluster.network().add_observer(move |message| {
                if let Some(Ok(vote)) = message.decode_reply::<Accept>() {
                    observed_positions.borrow_mut().push((message.sender.clone(), vote.position));
                }
            });
            sleep(Duration::from_millis(delay_ms)).await;

            write_block(&cluster, 0).await;
            sleep(Duration::from_millis(1050)).await;

            assert!(positions.borrow().len() >= names.len());
            for (name, position) in positions.borrow().iter() {
                for holder in names.iter().filter(|holder| ***holder != **name) {
                    assert!(
                        get_stored_position(holder, name) >= *position,
                        "dropped_mask={dropped_mask} delay_ms={delay_ms} {holder} lacks {name}"
                    );
                }
            }
        });
    }
}

#[test]
fn sends_no_position_reports_between_members_for_writes_with_three_votes() {
    assert_eq!(count_reports_between_members(create_options(9)), 0);
}

#[test]
fn replaces_position_reports_between_members_from_16_nodes_on() {
    let [smaller_count, larger_count] = [15, 16].map(|node_count| {
        count_reports_between_members(create_options(node_count).with_product_forwarding())
    });

    assert!(smaller_count > 0);
    assert_eq!(larger_count, 0);
}

/// Counts the reports during ten writes with three votes.
fn count_reports_between_members(options: ClusterOptions) -> usize {
    let report_count = Rc::new(Cell::new(0));
    Cluster::run(options, async |cluster| {
        write_first_value(&cluster).await;
        let names = cluster.list_member_names(GROUP_ID);
        let observed_count = Rc::clone(&report_count);
        cluster.network().add_observer(move |message| {
            if message.is_request::<ReportPosition>()
                && names.iter().any(|name| message.is_from(name))
                && names.iter().any(|name| message.is_to(name))
            {
                observed_count.update(|count| count + 1);
            }
        });

        for _ in 0..10 {
            write_block(&cluster, 0).await;
            sleep(Duration::from_millis(730)).await;
        }
    });
    report_count.get()
}

/// Restores two members to before a write with three votes, which no report has followed. Returns
/// the members with that write's value.
async fn restore_two_members(cluster: &Cluster, has_commit_marks: bool) -> Members {
    restore_two_members_after(cluster, has_commit_marks, async |_| {}).await
}

/// Like [`restore_two_members`], with `run_steps` between the write and the restores.
async fn restore_two_members_after(
    cluster: &Cluster,
    has_commit_marks: bool,
    run_steps: impl AsyncFnOnce(&Members),
) -> Members {
    let members = write_first_value(cluster).await;
    let holder_image = cluster.take_machine_image(&members.holder);
    drop_all_requests::<ReportPosition>(cluster);
    drop_all_requests::<ForwardPositions>(cluster);
    if !has_commit_marks {
        drop_all_requests::<Commit>(cluster);
    }
    let value = write_block(cluster, 0).await;
    wait_until_true(|| list_states(cluster, &members.third)[0].is_committed == has_commit_marks)
        .await;
    run_steps(&members).await;
    // The writer has the positions of the votes.
    [WRITER, READER].iter().for_each(|name| cluster.kill_process(name));
    cluster.restore_machine(&members.subject, &members.image);
    cluster.restore_machine(&members.holder, &holder_image);
    cluster.network().remove_faults();
    prevent_repair_and_resolution(cluster);
    Members { value, ..members }
}

/// Leaves the adoption as the only way in which a node receives a partner's record.
fn prevent_repair_and_resolution(cluster: &Cluster) {
    cluster.network().add_rule(RuleAction::Drop, |message| {
        message.is_request::<CompareDigests>()
            || message.is_request::<ReportMissed>()
            || (message.is_request::<Prepare>() && message.sender.starts_with("node"))
    });
}

async fn assert_restored_members_return_value(cluster: &Rc<Cluster>, members: &Members) {
    start_processes_except(cluster, &[WRITER, READER]);
    let names = [&members.subject, &members.holder];
    wait_until_true(|| names.iter().all(|name| is_voting(cluster, name))).await;
    cluster.network().add_partition(&[READER], &[&members.third]);
    cluster.start_process(READER);
    let value = read_block(cluster, READER, 0).await;
    assert_eq!(value, members.value, "the restored members lack the write");
    assert_eq!(sum_counters(cluster, "detected_rollbacks"), 0);
}

#[test]
fn keeps_write_of_last_second_after_two_restores_while_third_member_answers() {
    for (node_count, reboots_third) in [(3, false), (3, true), (9, false), (9, true)] {
        for has_commit_marks in [true, false] {
            run_with_each_report_path(node_count, async |cluster| {
                let members = restore_two_members(&cluster, has_commit_marks).await;
                if reboots_third {
                    cluster.reboot_machine(&members.third);
                }

                assert_restored_members_return_value(&cluster, &members).await;
            });
        }
    }
}

#[test]
fn adopts_with_one_request_per_partner_if_groups_have_few_entries() {
    Cluster::run(ClusterOptions { group_count: 4096, ..create_options(3) }, async |cluster| {
        let value = write_first_value(&cluster).await.value;
        let request_count = Rc::new(Cell::new(0));
        let observed_count = request_count.clone();
        cluster.network().add_observer(move |message| {
            let is_listing = message.is_request::<ListDifferentEntries>();
            observed_count.update(|count| count + usize::from(is_listing));
        });

        cluster.list_node_names().iter().for_each(|name| cluster.reboot_machine(name));
        start_processes_except(&cluster, &[]);

        assert_eq!(read_block(&cluster, READER, 0).await, value);
        sleep(REPORT_PERIOD).await;
        assert!(request_count.get() <= 6, "request_count={request_count:?}");
    });
}

/// Reboots all members, of which the third has missed a write in each bucket. It therefore lists
/// `page_count` pages, each after `delay`. Returns the time until the subject votes.
fn measure_start_beside_outdated_member(page_count: u64, delay: Duration) -> Duration {
    let block_count = page_count << 10;
    let options = ClusterOptions {
        node_slot_counts: vec![2 * block_count as u32; 9],
        check_interval: Duration::from_hours(1),
        ..create_options(9)
    };
    let duration = Cell::new(Duration::ZERO);
    Cluster::run(options, async |cluster| {
        let Members { subject, holder, third, .. } = write_first_value(&cluster).await;
        let write = async |index| _ = write_block(&cluster, index).await;
        stream::iter(0..block_count).for_each_concurrent(64, write).await;
        sleep(REPORT_PERIOD).await;
        cluster.kill_process(&third);
        stream::iter((0..block_count).step_by(16)).for_each_concurrent(64, write).await;
        [&subject, &holder, &third].iter().for_each(|name| cluster.reboot_machine(name));
        prevent_repair_and_resolution(&cluster);
        let (sender, receiver) = (third.clone(), subject.clone());
        let is_delayed = move |message: &Message| {
            message.is_reply::<ListDifferentEntries>()
                && message.is_from(&sender)
                && message.is_to(&receiver)
        };
        // The third member stays outdated.
        cluster.network().add_rule(RuleAction::Drop, move |message| {
            message.is_request::<ListDifferentEntries>() && message.is_from(&third)
        });
        let delay_replies = async {
            loop {
                let rule_id = cluster.network().add_rule(RuleAction::Hold, is_delayed.clone());
                sleep(delay).await;
                cluster.network().remove_rule(rule_id);
            }
        };

        start_processes_except(&cluster, &[]);

        let start_time = Instant::now();
        tokio::select! {
            biased;
            () = delay_replies => {}
            () = wait_until_true(|| is_voting(&cluster, &subject)) => duration.set(start_time.elapsed()),
        }
    });
    duration.get()
}

#[test]
fn awaits_slow_listings_no_longer_than_those_of_silent_partner() {
    let duration = measure_start_beside_outdated_member(8, Duration::from_secs(4));

    assert!((15..18).contains(&duration.as_secs()), "duration={duration:?}");
}

#[test]
fn keeps_write_of_last_second_after_two_restores_and_kills_during_adoption() {
    Cluster::run(create_options(3), async |cluster| {
        let members = restore_two_members(&cluster, true).await;
        let (subject, holder, third) = (&members.subject, &members.holder, members.third.clone());
        let rule_id = cluster.network().add_rule(RuleAction::Drop, move |message| {
            message.is_request::<ListDifferentEntries>() && message.is_to(&third)
        });
        start_processes_except(&cluster, &[WRITER, READER]);
        sleep(REPORT_PERIOD).await;

        // The subject has now stored the boot of the holder, which lacks the write too.
        cluster.kill_process(subject);
        cluster.network().remove_rule(rule_id);
        let holder_name = holder.clone();
        cluster.network().add_rule(RuleAction::Drop, move |message| {
            message.is_request::<ListDifferentEntries>() && message.is_from(&holder_name)
        });
        cluster.start_process(subject);

        wait_until_true(|| is_voting(&cluster, subject)).await;
        let get_version = |name| list_states(&cluster, name)[0].record.version;
        assert_eq!(get_version(subject), get_version(&members.third));
    });
}

/// Also fences the dead writer, while the returned rule delays the adoption of its unmarked write.
async fn restore_two_members_and_store_fence(cluster: &Rc<Cluster>) -> (Members, RuleId) {
    let members = restore_two_members(cluster, false).await;
    let rule_id = drop_all_requests::<ListDifferentEntries>(cluster);
    start_processes_except(cluster, &[WRITER, READER]);
    let command = VolumeCommand::Detach { gateway_name: None, is_forced: true };
    cluster.administer_volume(VOLUME, command).await.unwrap();
    (members, rule_id)
}

#[test]
fn keeps_unmarked_write_of_last_second_after_two_restores_and_later_fence() {
    Cluster::run(create_options(3), async |cluster| {
        let (members, rule_id) = restore_two_members_and_store_fence(&cluster).await;

        cluster.network().remove_rule(rule_id);

        assert_restored_members_return_value(&cluster, &members).await;
    });
}

#[test]
fn keeps_unmarked_write_of_last_second_after_two_restores_later_fence_and_restarts() {
    Cluster::run(create_options(3), async |cluster| {
        let (members, rule_id) = restore_two_members_and_store_fence(&cluster).await;

        [&members.subject, &members.holder].iter().for_each(|name| cluster.kill_process(name));
        cluster.network().remove_rule(rule_id);

        assert_restored_members_return_value(&cluster, &members).await;
    });
}

#[test]
fn obeys_later_fence_after_restart_for_partner_that_it_has_counted() {
    Cluster::run(create_options(3), async |cluster| {
        let Members { subject, holder, third, .. } = write_first_value(&cluster).await;
        let get_version = |name| list_states(&cluster, name)[0].record.version;
        let first_version = get_version(&third);
        prevent_repair_and_resolution(&cluster);
        drop_requests::<Accept>(&cluster, &subject);
        drop_requests::<Accept>(&cluster, &holder);
        let rule_id = cluster.network().add_rule(RuleAction::Hold, Message::is_request::<Accept>);
        timeout(Duration::from_millis(100), write_block(&cluster, 0)).await.unwrap_err();
        // The subject counts the third member, and stays unconfirmed without the holder.
        cluster.kill_process(&holder);
        cluster.reboot_machine(&subject);
        cluster.start_process(&subject);
        sleep(Duration::from_millis(500)).await;
        cluster.network().remove_rule(rule_id);
        wait_until_true(|| get_version(&third) > first_version).await;
        cluster.kill_process(WRITER);
        let command = VolumeCommand::Detach { gateway_name: None, is_forced: true };
        cluster.administer_volume(VOLUME, command).await.unwrap();
        sleep(REPORT_PERIOD).await;

        cluster.kill_process(&subject);
        cluster.start_process(&subject);

        assert_node_waits(&cluster, &subject).await;
        assert_eq!(get_version(&subject), first_version);
    });
}

/// Starts the restored members, and reserves all their slots of `classes` before they adopt the
/// unmarked write.
async fn start_members_without_space(
    cluster: &Rc<Cluster>,
    members: &Members,
    classes: &[SpaceClass],
) -> Vec<Reservation> {
    let rule_id = drop_all_requests::<ListDifferentEntries>(cluster);
    start_processes_except(cluster, &[WRITER, READER]);
    let mut reservations = Vec::new();
    for name in [&members.subject, &members.holder] {
        wait_until_true(|| cluster.get_node(name).is_some()).await;
        let store = cluster.get_node(name).unwrap().store().clone();
        for &class in classes {
            let slot_count = store.count_available_slots(class);
            reservations.push(store.reserve(class, slot_count).await.unwrap());
        }
    }
    cluster.network().remove_rule(rule_id);
    reservations
}

#[test]
fn keeps_unmarked_write_of_last_second_after_two_restores_with_only_write_back_slots() {
    for node_count in [3, 9] {
        run_with_each_report_path(node_count, async |cluster| {
            let members = restore_two_members(&cluster, false).await;

            let _reservations =
                start_members_without_space(&cluster, &members, &[SpaceClass::Overwrite]).await;

            assert_restored_members_return_value(&cluster, &members).await;
        });
    }
}

#[test]
fn waits_after_two_restores_until_it_has_slot_for_unmarked_write() {
    for node_count in [3, 9] {
        run_with_each_report_path(node_count, async |cluster| {
            let classes = [SpaceClass::Overwrite, SpaceClass::WriteBack];
            let members = restore_two_members(&cluster, false).await;
            let reservations = start_members_without_space(&cluster, &members, &classes).await;
            assert_node_waits(&cluster, &members.subject).await;

            drop(reservations);

            assert_restored_members_return_value(&cluster, &members).await;
        });
    }
}

#[test]
fn adopts_replicated_write_without_slot_after_two_restores() {
    Cluster::run(create_options(3), async |cluster| {
        let classes = [SpaceClass::Overwrite, SpaceClass::WriteBack];
        let members = restore_two_members(&cluster, false).await;
        // Otherwise the holder would adopt only from the third member.
        cluster.reboot_machine(&members.third);
        let mut reservations = start_members_without_space(&cluster, &members, &classes).await;
        let holder = members.holder.clone();
        let rule_id = cluster.network().add_rule(RuleAction::Drop, move |message| {
            message.is_request::<ListDifferentEntries>() && message.is_from(&holder)
        });
        // The subject's copy makes the version replicated. A recovered commit mark would need no slot either.
        drop_all_requests::<ReadEntries>(&cluster);
        reservations.drain(..classes.len());
        wait_until_true(|| list_states(&cluster, &members.subject)[0].is_replicated).await;

        cluster.network().remove_rule(rule_id);

        assert_restored_members_return_value(&cluster, &members).await;
    });
}

/// Leaves an unacknowledged write of `gateway` on the third member alone, and damages its payload.
async fn leave_damaged_version(cluster: &Cluster, members: &Members, gateway: &str) {
    let get_state = || list_states(cluster, &members.third)[0];
    let previous_version = get_state().record.version;
    drop_requests::<Accept>(cluster, &members.subject);
    drop_requests::<Accept>(cluster, &members.holder);
    tokio::select! {
        biased;
        result = cluster.write(gateway, VOLUME, TWO_BLOCKS) => panic!("result={result:?}"),
        () = wait_until_true(|| get_state().record.version > previous_version) => {}
    }
    sleep(Duration::from_millis(20)).await;
    damage_last_blocks(cluster, &members.third);
}

#[test]
fn keeps_unmarked_write_below_damaged_version_after_two_restores() {
    Cluster::run(create_options(3), async |cluster| {
        let members = restore_two_members_after(&cluster, false, async |members| {
            prevent_repair_and_resolution(&cluster);
            drop_all_requests::<ReadEntries>(&cluster);
            // The next proposal of the same writer would contain the commit mark.
            cluster.kill_process(WRITER);
            let command = VolumeCommand::Detach { gateway_name: None, is_forced: true };
            cluster.administer_volume(VOLUME, command).await.unwrap();
            leave_damaged_version(&cluster, members, READER).await;
        })
        .await;

        assert_restored_members_return_value(&cluster, &members).await;
    });
}

/// Where the block's previous content is.
#[derive(Clone, Copy, PartialEq)]
enum BaseLocation {
    Head,
    Snapshot,
    Parent,
}

/// The third member has the unmarked write of `pages`. If `is_base_damaged`, its page 0 is damaged, of which
/// both restored members have an intact copy.
fn check_unmarked_patch_after_two_restores(
    pages: Range<u64>,
    is_base_damaged: bool,
    base_location: BaseLocation,
) {
    Cluster::run(create_options(3), async |cluster| {
        let base_name = if base_location == BaseLocation::Parent { "parent" } else { VOLUME };
        cluster.create_volume(base_name, false).await.unwrap();
        let [subject, holder, third] = cluster.list_member_names(GROUP_ID);
        let base_value = cluster.write(WRITER, base_name, TWO_BLOCKS).await.unwrap();
        if base_location != BaseLocation::Head {
            let command = VolumeCommand::CreateSnapshot { snapshot_name: "base".into() };
            cluster.administer_volume(base_name, command).await.unwrap();
        }
        if base_location == BaseLocation::Parent {
            let (snapshot_name, clone_name) = ("base".into(), VOLUME.into());
            let command =
                VolumeCommand::Clone { snapshot_name, clone_name, is_multi_attach: false };
            cluster.administer_volume(base_name, command).await.unwrap();
        }
        cluster.wait_until_healed().await;
        sleep(REPORT_PERIOD).await;
        let images = [&subject, &holder].map(|name| (name, cluster.take_machine_image(name)));
        drop_all_requests::<ReportPosition>(&cluster);
        drop_all_requests::<ForwardPositions>(&cluster);
        drop_all_requests::<Commit>(&cluster);
        let expected = cluster.write(WRITER, VOLUME, pages).await.unwrap();
        [WRITER, READER].iter().for_each(|name| cluster.kill_process(name));
        if is_base_damaged {
            damage_last_blocks(&cluster, &third);
        }

        images.iter().for_each(|(name, image)| cluster.restore_machine(name, image));
        cluster.network().remove_faults();
        prevent_repair_and_resolution(&cluster);
        start_processes_except(&cluster, &[WRITER, READER]);

        wait_until_true(|| images.iter().all(|(name, _)| is_voting(&cluster, name))).await;
        cluster.network().add_partition(&[READER], &[&third]);
        cluster.start_process(READER);
        let values = cluster.read(READER, VOLUME, 0..2).await.unwrap();
        assert_eq!(values, [base_value, expected], "the restored members lack the write");
    });
}

#[test]
fn keeps_unmarked_patch_after_two_restores() {
    check_unmarked_patch_after_two_restores(1..2, false, BaseLocation::Head);
}

#[test]
fn keeps_unmarked_patch_of_damaged_base_after_two_restores() {
    check_unmarked_patch_after_two_restores(1..2, true, BaseLocation::Head);
}

#[test]
fn keeps_unmarked_write_whose_slot_has_damaged_unchanged_page_after_two_restores() {
    check_unmarked_patch_after_two_restores(1..16, true, BaseLocation::Head);
    check_unmarked_patch_after_two_restores(1..2, true, BaseLocation::Snapshot);
}

/// An open bug: see `journal/bugs/adoption-skips-damaged-write.md`.
#[test]
#[should_panic(expected = "the restored members lack the write")]
fn keeps_unmarked_write_to_clone_with_damaged_unchanged_page_after_two_restores() {
    check_unmarked_patch_after_two_restores(1..2, true, BaseLocation::Parent);
}

/// Two restores to before an acknowledged write leave the same bytes, which is a known issue.
#[test]
fn reads_previous_version_after_two_reboots_if_only_copy_of_pending_version_is_damaged() {
    Cluster::run(create_options(3), async |cluster| {
        let members = write_first_value(&cluster).await;
        leave_damaged_version(&cluster, &members, WRITER).await;
        [WRITER, READER].iter().for_each(|name| cluster.kill_process(name));
        cluster.network().remove_faults();

        [&members.subject, &members.holder].iter().for_each(|name| cluster.reboot_machine(name));

        assert_restored_members_return_value(&cluster, &members).await;
        let values = cluster.read(READER, VOLUME, 1..2).await.unwrap();
        assert_eq!(values, [0], "the block has pages of two versions");
    });
}

#[test]
fn votes_after_reboot_without_adopting_missed_writes_while_partners_keep_running() {
    Cluster::run(create_options(3), async |cluster| {
        let Members { subject, .. } = write_first_value(&cluster).await;
        cluster.reboot_machine(&subject);
        write_block(&cluster, 1).await;
        prevent_repair_and_resolution(&cluster);
        // Both partners then reply to the report before either lists its entries.
        let is_listing = Message::is_request::<ListDifferentEntries>;
        let rule_id = cluster.network().add_rule(RuleAction::Hold, is_listing);

        cluster.start_process(&subject);
        sleep(Duration::from_secs(1)).await;
        cluster.network().remove_rule(rule_id);

        wait_until_true(|| is_voting(&cluster, &subject)).await;
        assert_eq!(list_states(&cluster, &subject).len(), 1);
    });
}

#[test]
fn adopts_several_pages_of_several_groups_after_power_loss() {
    const BLOCK_COUNT: u64 = 2500;
    let options =
        ClusterOptions { group_count: 3, node_slot_counts: vec![4000; 3], ..create_options(3) };
    Cluster::run(options, async |cluster| {
        let Members { subject, holder, .. } = write_first_value(&cluster).await;
        cluster.kill_process(&subject);
        for block_index in 1..BLOCK_COUNT {
            write_block(&cluster, block_index).await;
        }
        cut_all_power(&cluster);
        prevent_repair_and_resolution(&cluster);

        start_processes_except(&cluster, &[]);

        wait_until_true(|| is_voting(&cluster, &subject)).await;
        let collect_ballots = |name| {
            let node = cluster.get_node(name).unwrap();
            let entries = (0..3).flat_map(|index| node.list_entries(GroupId::new(index)));
            BTreeSet::from_iter(entries.map(|(key, state)| (key, state.ballot)))
        };
        let (expected, actual) = (collect_ballots(&holder), collect_ballots(&subject));
        assert_eq!(expected.len() as u64, BLOCK_COUNT);
        assert!(actual == expected, "difference={:?}", &expected ^ &actual);
    });
}

#[test]
fn adopts_no_purged_block_from_restored_partner() {
    let options = ClusterOptions {
        configure_node: |config, _| config.membership.purge_interval = Duration::from_secs(1),
        ..create_options(3)
    };
    Cluster::run(options, async |cluster| {
        let Members { subject, holder, third, image, .. } = write_first_value(&cluster).await;
        discard_block(&cluster, VOLUME, 0).await;
        let names = [&subject, &holder, &third];
        wait_until_true(|| names.iter().all(|name| list_states(&cluster, name).is_empty())).await;
        cut_all_power(&cluster);
        cluster.restore_machine(&subject, &image);
        // The subject then learns the group's epoch, but not of its rollback.
        let subject_name = subject.clone();
        cluster.network().add_rule(RuleAction::Drop, move |message| {
            message.is_request::<ReportPosition>() && message.is_from(&subject_name)
        });
        start_processes_except(&cluster, &[&holder, &third]);
        sleep(REPORT_PERIOD).await;

        start_processes_except(&cluster, &[]);
        sleep(OBSERVATION_PERIOD).await;

        assert_eq!(list_states(&cluster, &holder), []);
    });
}

#[test]
fn reports_write_only_to_witnesses_and_members_of_its_group() {
    Cluster::run(ClusterOptions { group_count: 256, ..create_options(12) }, async |cluster| {
        cluster.create_volume(VOLUME, false).await.unwrap();
        write_block(&cluster, 0).await;
        sleep(OBSERVATION_PERIOD * 2).await;
        let [voters, reports] = [(); 2].map(|()| Rc::new(RefCell::new(BTreeSet::new())));
        let observed = (voters.clone(), reports.clone());
        cluster.network().add_observer(move |message| {
            let link = (message.sender.to_string(), message.receiver.to_string());
            if message.is_request::<Accept>() {
                observed.0.borrow_mut().insert(link);
            } else if message.is_request::<ReportPosition>() {
                observed.1.borrow_mut().insert(link);
            }
        });

        write_block(&cluster, 0).await;
        sleep(REPORT_PERIOD).await;

        let members = Vec::from_iter(voters.take().into_iter().map(|(_, receiver)| receiver));
        let mut reports = reports.take();
        assert_eq!(members.len(), 3);
        for member in &members {
            for witness in list_witnesses(&cluster, member) {
                assert!(reports.remove(&(member.clone(), witness)), "member={member}");
            }
        }
        let is_between_members =
            |(sender, receiver): &(_, _)| members.contains(sender) && members.contains(receiver);
        assert!(reports.iter().all(is_between_members), "reports={reports:?}");
    });
}

#[test]
fn sends_no_report_while_idle_or_only_reading() {
    run_with_each_report_path(9, async |cluster| {
        write_first_value(&cluster).await;
        read_block(&cluster, READER, 0).await;
        sleep(OBSERVATION_PERIOD * 2).await;
        read_block(&cluster, READER, 0).await;
        sleep(REPORT_PERIOD).await;
        let report_count = Rc::new(Cell::new(0));
        let count = report_count.clone();
        cluster.network().add_observer(move |message| {
            count.update(|count| count + u32::from(message.is_request::<ReportPosition>()));
        });

        for _ in 0..20 {
            read_block(&cluster, READER, 0).await;
            sleep(Duration::from_secs(1)).await;
        }

        assert_eq!(report_count.get(), 0);
    });
}

#[test]
fn stores_only_positions_of_boot_that_holder_has_compared() {
    Cluster::run(create_options(3), async |cluster| {
        let Members { subject, holder, .. } = write_first_value(&cluster).await;
        let admin = cluster.connect_admin();
        let history_id = admin.fetch_state().await.unwrap().history_id();
        let get_witness = || {
            let node = cluster.get_node(&subject)?;
            let sequence = node.store().get_durable_sequence().get();
            let position = LogPosition { sequence, ..node.get_boot_position() };
            Some(Witness { member: node.get_member()?, position })
        };
        let store_positions = async |name: &str, positions: [Witness; 2]| {
            let request = StorePositions { history_id, positions: positions.into() };
            admin.cluster().call_node(get_node_id(&cluster, name), &request).await.unwrap()
        };
        let earlier = get_witness().unwrap();
        let rule_id = drop_all_requests::<ReportPosition>(&cluster);
        cluster.kill_process(&subject);
        cluster.start_process(&subject);
        sleep(REPORT_PERIOD).await;
        let positions = [earlier, get_witness().unwrap()];

        assert_eq!(store_positions(&holder, positions).await, [true, false]);
        assert_eq!(store_positions(&subject, positions).await, [false, true]);
        cluster.network().remove_rule(rule_id);
        sleep(OBSERVATION_PERIOD).await;
        assert_eq!(store_positions(&holder, positions).await, [false, true]);
    });
}

#[test]
fn reads_from_two_members_that_can_compare_their_boots_only_through_reader() {
    Cluster::run(create_options(3), async |cluster| {
        let Members { subject, holder, third, .. } = write_first_value(&cluster).await;
        cluster.network().add_partition(&[&subject], &[&holder]);
        cluster.kill_process(&subject);
        cluster.start_process(&subject);
        wait_until_true(|| is_voting(&cluster, &subject)).await;
        drop_all_requests::<Commit>(&cluster);
        let value = write_block(&cluster, 0).await;
        [WRITER, &third].iter().for_each(|name| cluster.kill_process(name));
        kill_controllers(&cluster);

        assert_eq!(read_block(&cluster, READER, 0).await, value);
    });
}

#[test]
fn stays_unconfirmed_after_reboot_until_it_has_map() {
    Cluster::run(create_options(3), async |cluster| {
        let rule_id = drop_all_requests::<Heartbeat>(&cluster);
        let name = cluster.add_node(200);
        wait_until_true(|| cluster.get_node(&name).is_some_and(|it| it.get_member().is_some()))
            .await;
        cluster.reboot_machine(&name);
        cluster.start_process(&name);
        sleep(REPORT_PERIOD).await;
        let node = || cluster.get_node(&name).unwrap();
        assert_eq!((node().cluster().state().group_count(), node().is_confirmed()), (0, false));

        cluster.network().remove_rule(rule_id);

        wait_until_true(|| node().is_confirmed()).await;
    });
}

#[test]
fn waits_for_partner_in_group_that_it_joined_after_its_image() {
    run_with_each_report_path(4, async |cluster| {
        let roles = create_volume_and_assign_roles(&cluster).await;
        write_block(&cluster, 0).await;
        let image = cluster.take_machine_image(&roles.joining);
        drain_node(&cluster, &roles.leaving).await;
        wait_until_member(&cluster, &roles.joining).await;
        cluster.list_node_names().iter().for_each(|name| cluster.kill_process(name));

        cluster.restore_machine(&roles.joining, &image);
        cluster.start_process(&roles.joining);

        assert_node_waits(&cluster, &roles.joining).await;
        cluster.start_process(&roles.first);
        wait_for_detection(&cluster, &roles.joining).await;
    });
}

/// Asserts that a joining node proposes its activation only after its requests of type `M` succeed.
fn assert_activation_awaits<M: Method>() {
    run_with_each_report_path(4, async |cluster| {
        let (roles, network) = (create_volume_and_assign_roles(&cluster).await, cluster.network());
        write_block(&cluster, 0).await;
        let begin = network.wait_for_message(Message::is_request::<BeginChanges>);
        drain_node(&cluster, &roles.leaving).await;
        begin.await;
        let (sender, receiver) = (roles.joining.clone(), roles.second.clone());
        let rule_id = network.add_rule(RuleAction::Hold, move |message| {
            message.is_request::<M>() && message.is_from(&sender) && message.is_to(&receiver)
        });

        let proposal = network.wait_for_message(Message::is_request::<VoteOnChanges>);
        assert!(timeout(Duration::from_millis(500), proposal).await.is_err());
        network.remove_rule(rule_id);

        wait_until_member(&cluster, &roles.joining).await;
    });
}

#[test]
fn activates_only_after_remaining_members_have_stored_each_other() {
    assert_activation_awaits::<StorePositions>();
}

#[test]
fn activates_only_after_remaining_members_have_stored_joining_node() {
    assert_activation_awaits::<ReportPosition>();
}

#[test]
fn detects_restore_to_replaced_incarnation_without_controllers() {
    Cluster::run(create_options(3), async |cluster| {
        let members = write_first_value(&cluster).await;
        cluster.wipe_disk(&members.subject);
        cluster.start_process(&members.subject);
        cluster.wait_until_healed().await;
        cut_all_power(&cluster);

        cluster.restore_machine(&members.subject, &members.image);
        [&members.subject, &members.third].iter().for_each(|name| cluster.start_process(name));

        wait_for_detection(&cluster, &members.subject).await;
    });
}

#[test]
fn detects_rollback_to_before_grant_from_evidence_that_precedes_same_grant() {
    Cluster::run(create_options(3), async |cluster| {
        let name = write_first_value(&cluster).await.subject;
        cluster.wipe_disk(&name);
        cluster.start_process(&name);
        let is_granted = |message: &Message| {
            message.decode_request::<RegisterNode>().is_some_and(|it| it.replaces.is_some())
        };
        cluster.network().wait_for_message(is_granted).await;
        let snapshot = cluster.get_disk(&name).take_snapshot();
        cluster.wait_until_healed().await;
        write_block(&cluster, 0).await;
        let names = cluster.list_process_names().into_iter();
        names.filter(|it| !it.starts_with("controller")).for_each(|it| cluster.kill_process(&it));

        cluster.roll_back_disk(&name, &snapshot);
        cluster.start_process(&name);

        wait_for_detection(&cluster, &name).await;
    });
}

/// Leaves the subject as after an upgrade, without a record that it and the holder have accepted, and
/// that no position shows.
async fn lose_uncertified_vote(cluster: &Cluster, members: &Members) {
    cluster.get_node(&members.subject).unwrap().record_uncertified_votes().await;
    let image = cluster.take_machine_image(&members.subject);
    drop_all_requests::<StorePositions>(cluster);
    timeout(Duration::from_millis(100), write_with_two_votes(cluster, members)).await.unwrap_err();
    cut_all_power(cluster);
    cluster.restore_machine(&members.subject, &image);
    prevent_repair_and_resolution(cluster);
}

#[test]
fn votes_after_uncertified_votes_only_once_it_has_adopted_from_both_partners() {
    Cluster::run(create_options(3), async |cluster| {
        let members = write_first_value(&cluster).await;
        let get_version = |name| list_states(&cluster, name)[0].record.version;
        let first_version = get_version(&members.third);
        lose_uncertified_vote(&cluster, &members).await;
        start_processes_except(&cluster, &[&members.holder]);
        assert_node_waits(&cluster, &members.subject).await;
        let is_listing = Message::is_request::<ListDifferentEntries>;
        let rule_id = cluster.network().add_rule(RuleAction::Hold, is_listing);
        cluster.start_process(&members.holder);
        sleep(Duration::from_secs(4)).await;
        assert!(!is_voting(&cluster, &members.subject));

        cluster.network().remove_rule(rule_id);

        wait_until_true(|| is_voting(&cluster, &members.subject)).await;
        assert_eq!(get_version(&members.subject), get_version(&members.holder));
        assert!(get_version(&members.subject) > first_version);
        // The next start needs no adoption.
        sleep(REPORT_PERIOD).await;
        cluster.network().add_rule(RuleAction::Drop, is_listing);
        cluster.reboot_machine(&members.subject);
        cluster.start_process(&members.subject);
        wait_until_true(|| is_voting(&cluster, &members.subject)).await;
    });
}

/// Starts the subject more often than its journal lists, without any contact.
async fn restart_until_first_boot_is_forgotten(cluster: &Rc<Cluster>, name: &str) {
    let rule_id = cluster.network().add_rule(RuleAction::Drop, {
        let name = name.to_owned();
        move |message| message.is_from(&name) || message.is_to(&name)
    });
    for _ in 0..300 {
        cluster.start_process(name);
        wait_until_true(|| cluster.get_node(name).is_some()).await;
        cluster.kill_process(name);
    }
    cluster.network().remove_rule(rule_id);
}

#[test]
fn waits_after_restore_and_more_restarts_than_it_lists() {
    Cluster::run(create_options(4), async |cluster| {
        let members = write_first_value(&cluster).await;
        write_with_two_votes(&cluster, &members).await;
        cut_all_power(&cluster);
        cluster.restore_machine(&members.subject, &members.image);
        restart_until_first_boot_is_forgotten(&cluster, &members.subject).await;

        start_processes_except(&cluster, &[&members.holder, WRITER]);

        assert_node_waits(&cluster, &members.subject).await;
        cluster.wipe_disk(&members.subject);
        start_processes_except(&cluster, &[]);
        cluster.wait_until_healed().await;
    });
}

#[test]
fn votes_after_more_restarts_than_it_lists_once_its_start_is_confirmed() {
    for is_rebooted in [false, true] {
        Cluster::run(create_options(3), async |cluster| {
            let Members { subject, holder, value, .. } = write_first_value(&cluster).await;
            cluster.kill_process(&subject);
            if is_rebooted {
                cluster.reboot_machine(&subject);
            }
            restart_until_first_boot_is_forgotten(&cluster, &subject).await;

            cluster.start_process(&subject);
            if is_rebooted {
                assert_node_waits(&cluster, &subject).await;
                cluster.connect_admin().confirm_nodes(slice::from_ref(&subject)).await.unwrap();
            }

            wait_until_true(|| is_voting(&cluster, &subject)).await;
            cluster.kill_process(&holder);
            assert_eq!(read_block(&cluster, READER, 0).await, value);
        });
    }
}

/// Starts all but `stopped_names`, and reads from the subject and the member that has missed `value`.
async fn assert_subject_waits_or_returns_value(
    cluster: &Rc<Cluster>,
    members: &Members,
    stopped_names: &[&str],
    value: u64,
) {
    start_processes_except(cluster, stopped_names);
    sleep(OBSERVATION_PERIOD).await;
    if let Ok(values) = cluster.read(READER, VOLUME, get_first_page(0)).await {
        assert_eq!(values, [value], "{} has lost the write", members.subject);
    }
}

/// An open bug: see `journal/rank-1-review.md`.
#[test]
#[should_panic(expected = "has lost the write")]
fn keeps_write_after_restore_of_member_and_witness() {
    Cluster::run(create_options(9), async |cluster| {
        let members = write_first_value(&cluster).await;
        let [restored, stopped, uninformed] = list_witnesses(&cluster, &members.subject);
        let image = cluster.take_machine_image(&restored);
        drop_requests::<StorePositions>(&cluster, &uninformed);
        let value = write_with_two_votes(&cluster, &members).await;
        cut_all_power(&cluster);
        cluster.restore_machine(&members.subject, &members.image);
        cluster.restore_machine(&restored, &image);

        let stopped_names = [&*members.holder, &stopped, WRITER];
        assert_subject_waits_or_returns_value(&cluster, &members, &stopped_names, value).await;
    });
}

/// An open bug: see `journal/rank-1-review.md`.
#[test]
#[should_panic(expected = "has lost the write")]
fn keeps_write_after_operator_has_confirmed_restored_member() {
    Cluster::run(create_options(3), async |cluster| {
        let members = write_first_value(&cluster).await;
        let value = write_with_two_votes(&cluster, &members).await;
        [&*members.holder, WRITER].iter().for_each(|name| cluster.kill_process(name));
        cluster.network().remove_faults();
        cluster.restore_machine(&members.subject, &members.image);
        let stopped_names = [&*members.holder, WRITER];
        start_processes_except(&cluster, &stopped_names);
        assert_node_waits(&cluster, &members.subject).await;

        cluster.connect_admin().confirm_nodes(slice::from_ref(&members.subject)).await.unwrap();

        assert_subject_waits_or_returns_value(&cluster, &members, &stopped_names, value).await;
    });
}

/// An open bug: see `journal/confirming-a-start.md`.
#[test]
#[should_panic(expected = "promise 1 or 5")]
fn keeps_write_of_last_second_after_two_restores_while_third_member_is_silent() {
    Cluster::run(create_options(9), async |cluster| {
        let members = restore_two_members(&cluster, true).await;
        cluster.kill_process(&members.third);

        let stopped_names = [&*members.third, WRITER];
        assert_subject_waits_or_returns_value(&cluster, &members, &stopped_names, members.value)
            .await;
    });
}

/// Gives the restored subject another page under valid checksums of 0.2.0, while the other copies are unreadable.
fn check_join_beside_outdated_legacy_copy(node_count: usize) {
    Cluster::run(create_options(node_count), async |cluster| {
        let Members { subject, holder, third, .. } = write_first_value(&cluster).await;
        let node = cluster.get_node(&subject).unwrap();
        let ((key, state), store) = (node.list_entries(GROUP_ID)[0], node.store());
        let data = vec![7; PAGE_BYTES];
        let checksums = [compute_legacy_checksum(key, 0, &data)][..].into();
        let outdated = Pages::from_parts(PageMask::from_index(0), checksums, data.into()).unwrap();
        let reservation = &mut store.reserve(SpaceClass::Overwrite, 1).await.unwrap();
        store.replace_state(key, BlockState::UNWRITTEN, None, reservation).unwrap();
        store.replace_state(key, state, Some(&outdated), reservation).unwrap();
        write_block(&cluster, 1).await;
        sleep(REPORT_PERIOD).await;
        let image = cluster.take_machine_image(&subject);
        write_block(&cluster, 1).await;
        sleep(REPORT_PERIOD).await;
        let set_reads_failing = |is_failing| {
            [&holder, &third].iter().for_each(|name| cluster.set_reads_failing(name, is_failing));
        };
        set_reads_failing(true);

        cluster.restore_machine(&subject, &image);
        cluster.start_process(&subject);
        wait_for_detection(&cluster, &subject).await;
        if node_count > 3 {
            drain_node(&cluster, &subject).await;
        }
        sleep(OBSERVATION_PERIOD * 6).await;
        set_reads_failing(false);

        cluster.wait_until_healed().await;
        for name in cluster.list_member_names(GROUP_ID) {
            let node = cluster.get_node(&name).unwrap();
            let block = node.store().read_block_uncached(key, state.record.version).await.unwrap();
            assert_ne!(block, outdated, "name={name}");
        }
    });
}

#[test]
fn delays_rejoin_with_legacy_copy_that_no_member_can_verify() {
    check_join_beside_outdated_legacy_copy(3);
}

#[test]
fn delays_replacement_from_legacy_copy_that_no_member_can_verify() {
    check_join_beside_outdated_legacy_copy(9);
}
