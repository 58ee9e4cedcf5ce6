//! Steps 1 to 4 of a replica set change (R6 to R8).

use std::time::Duration;

use qblock_protocol::message::block::{Accept, Prepare, Read, ReadCopy, Stage, VoteError};
use qblock_protocol::message::change::{FetchCurrentBlock, OfferGroups, VoteOnChanges};
use qblock_protocol::message::control::{
    BeginChanges, RecordOutcomes, ReportResolved, VolumeCommand,
};
use qblock_protocol::message::repair::{FindSettledGroups, ListEntries};
use qblock_protocol::{AttachEpoch, ClusterVersion, PayloadStatus};
use qblock_sim::{Cluster, ClusterOptions, Message, RuleAction};
use tokio::time::{sleep, timeout};

use crate::support::{
    GROUP_ID, OBSERVATION_PERIOD, READER, Roles, VOLUME, WRITER, create_volume_and_assign_roles,
    drain_node, drop_requests, get_first_page, get_group, get_usage, kill_controllers, list_states,
    read_block, set_slot_count, sum_counters, wait_for_reason, wait_until_member, wait_until_true,
    write_block,
};

const STEPS: [fn(&Message) -> bool; 8] = [
    Message::is_request::<OfferGroups>,
    Message::is_reply::<FetchCurrentBlock>,
    Message::is_request::<BeginChanges>,
    Message::is_reply::<BeginChanges>,
    Message::is_request::<VoteOnChanges>,
    Message::is_reply::<VoteOnChanges>,
    Message::is_activation,
    Message::is_request::<RecordOutcomes>,
];

#[test]
fn new_gateway_reads_when_controllers_and_any_node_fail_at_any_step_of_change() {
    for (step_index, node_index) in
        (0..STEPS.len()).flat_map(|step| (0..4).map(move |node_index| (step, node_index)))
    {
        println!("step_index={step_index} node_index={node_index}");
        Cluster::run(ClusterOptions::default(), async |cluster| {
            let Roles { first, second, leaving, joining } =
                create_volume_and_assign_roles(&cluster).await;
            let value = write_block(&cluster, 0).await;
            let step_reached = cluster.network().wait_for_message(STEPS[step_index]);
            drain_node(&cluster, &leaving).await;
            step_reached.await;

            kill_controllers(&cluster);
            cluster.cut_power([&first, &second, &leaving, &joining][node_index]);

            assert_eq!(read_block(&cluster, &cluster.add_gateway(), 0).await, value);
            write_block(&cluster, 1).await;
            cluster.list_process_names().iter().for_each(|name| cluster.start_process(name));
            wait_until_member(&cluster, &joining).await;
            cluster.wait_until_healed().await;
        });
    }
}

#[test]
fn learns_outcome_of_change_without_controllers_while_one_voter_refuses_connections() {
    for is_write in [false, true] {
        Cluster::run(ClusterOptions::default(), async |cluster| {
            let roles = create_volume_and_assign_roles(&cluster).await;
            let value = write_block(&cluster, 0).await;
            let network = cluster.network();
            let dropped_votes =
                network.add_rule(RuleAction::Drop, Message::is_request::<VoteOnChanges>);
            read_block(&cluster, READER, 0).await;
            drain_node(&cluster, &roles.leaving).await;
            wait_until_true(|| get_group(&cluster).change.is_some()).await;
            for gateway in [READER, WRITER] {
                read_block(&cluster, gateway, 0).await;
            }

            kill_controllers(&cluster);
            cluster.kill_process(&roles.first);
            network.remove_rule(dropped_votes);
            // These replies are as good as lost if each attempt has failed before they arrive.
            network.add_rule(RuleAction::Drop, |message| {
                let error = (message.decode_reply::<Read>().and_then(Result::err))
                    .or(message.decode_reply::<Stage>().and_then(Result::err))
                    .or(message.decode_reply::<Accept>().and_then(Result::err));
                matches!(error, Some(VoteError::SenderBehind(_)))
            });

            if is_write {
                write_block(&cluster, 0).await;
            } else {
                assert_eq!(read_block(&cluster, READER, 0).await, value);
            }
        });
    }
}

#[test]
fn completes_change_when_all_nodes_lose_power_at_any_step() {
    for step in STEPS {
        Cluster::run(ClusterOptions::default(), async |cluster| {
            let roles = create_volume_and_assign_roles(&cluster).await;
            let value = write_block(&cluster, 0).await;
            let step_reached = cluster.network().wait_for_message(step);
            drain_node(&cluster, &roles.leaving).await;
            step_reached.await;

            cluster.list_node_names().iter().for_each(|name| cluster.cut_power(name));
            cluster.list_node_names().iter().for_each(|name| cluster.start_process(name));

            wait_until_member(&cluster, &roles.joining).await;
            cluster.wait_until_healed().await;
            assert_eq!(read_block(&cluster, READER, 0).await, value);
        });
    }
}

#[test]
fn keeps_write_that_commits_after_last_fetch_of_joining_node() {
    Cluster::run(ClusterOptions::default(), async |cluster| {
        let roles = create_volume_and_assign_roles(&cluster).await;
        write_block(&cluster, 0).await;
        let held_votes =
            cluster.network().add_rule(RuleAction::Hold, Message::is_request::<VoteOnChanges>);
        let activation_sent =
            cluster.network().wait_for_message(Message::is_request::<VoteOnChanges>);
        drain_node(&cluster, &roles.leaving).await;
        activation_sent.await;

        let value = write_block(&cluster, 0).await;
        let [first, leaving] =
            [&roles.first, &roles.leaving].map(|name| list_states(&cluster, name)[0]);
        assert!(leaving.ballot < first.ballot, "the leaving member voted during the change");
        cluster.network().remove_rule(held_votes);
        wait_until_member(&cluster, &roles.joining).await;
        cluster.cut_power(&roles.first);

        assert_eq!(sum_counters(&cluster, "aborted_changes"), 0);
        assert_eq!(read_block(&cluster, READER, 0).await, value);
    });
}

#[test]
fn aborts_change_when_one_remaining_member_lists_nothing_in_new_epoch() {
    for silent_index in 0..2 {
        Cluster::run(ClusterOptions::default(), async |cluster| {
            let roles = create_volume_and_assign_roles(&cluster).await;
            write_block(&cluster, 0).await;
            let members = get_group(&cluster).members;
            let change_begun =
                cluster.network().wait_for_message(Message::is_request::<BeginChanges>);
            drain_node(&cluster, &roles.leaving).await;
            change_begun.await;

            let silent_name = [&roles.first, &roles.second][silent_index];
            drop_requests::<FindSettledGroups>(&cluster, silent_name);
            drop_requests::<ListEntries>(&cluster, silent_name);

            wait_until_true(|| sum_counters(&cluster, "aborted_changes") > 0).await;
            sleep(OBSERVATION_PERIOD).await;
            assert_eq!(get_group(&cluster).members, members);
            assert_eq!(get_usage(&cluster, &roles.leaving).required_slots, 1);
        });
    }
}

#[test]
fn keeps_leaving_copy_while_no_holder_supplies_payload() {
    Cluster::run(ClusterOptions::default(), async |cluster| {
        let roles = create_volume_and_assign_roles(&cluster).await;
        drop_requests::<Stage>(&cluster, &roles.first);
        drop_requests::<Accept>(&cluster, &roles.first);
        cluster.network().add_rule(RuleAction::Drop, |message| {
            message.is_request::<ReadCopy>() || message.is_request::<FetchCurrentBlock>()
        });
        write_block(&cluster, 0).await;

        drain_node(&cluster, &roles.leaving).await;
        sleep(OBSERVATION_PERIOD).await;

        assert!(cluster.list_member_names(GROUP_ID).contains(&roles.leaving));
        assert_eq!(get_usage(&cluster, &roles.leaving).required_slots, 1);
        cluster.network().remove_faults();
        wait_until_member(&cluster, &roles.joining).await;
        assert_eq!(list_states(&cluster, &roles.joining)[0].payload_status, PayloadStatus::Present);
    });
}

#[test]
fn keeps_source_copies_when_drain_target_fills_midway() {
    Cluster::run(ClusterOptions::default(), async |cluster| {
        let roles = create_volume_and_assign_roles(&cluster).await;
        set_slot_count(&cluster, &roles.joining, 20).await;
        write_block(&cluster, 0).await;
        let held_changes =
            cluster.network().add_rule(RuleAction::Hold, Message::is_request::<BeginChanges>);
        let copied = cluster.network().wait_for_message(Message::is_request::<BeginChanges>);
        drain_node(&cluster, &roles.leaving).await;
        copied.await;

        for block_index in 1..30 {
            write_block(&cluster, block_index).await;
        }
        cluster.network().remove_rule(held_changes);

        wait_for_reason(&cluster, "cannot finish its drain").await;
        cluster.wait_until_healed().await;
        assert_eq!(get_usage(&cluster, &roles.leaving).required_slots, 30);
        assert_eq!(get_usage(&cluster, &roles.joining).required_slots, 0);
    });
}

#[test]
fn joining_node_takes_pending_record_and_promise_from_different_members() {
    Cluster::run(ClusterOptions::default(), async |cluster| {
        let roles = create_volume_and_assign_roles(&cluster).await;
        write_block(&cluster, 0).await;
        cluster.wait_until_healed().await;
        // The write reaches only `first`, whose resolution is then prepared only by `second`.
        let first = roles.first.clone();
        cluster.network().add_rule(RuleAction::Drop, move |message| {
            message.is_request::<Accept>() && !(message.is_from(WRITER) && message.is_to(&first))
        });
        drop_requests::<Prepare>(&cluster, &roles.first);
        drop_requests::<Prepare>(&cluster, &roles.leaving);
        drop(cluster.write(WRITER, VOLUME, get_first_page(0)));
        let get_state = |name| list_states(&cluster, name)[0];
        wait_until_true(|| get_state(&roles.second).prepared > get_state(&roles.first).ballot)
            .await;
        drop_requests::<Prepare>(&cluster, &roles.second);
        let (ballot, promise) = (get_state(&roles.first).ballot, get_state(&roles.second).prepared);
        assert!(ballot > get_state(&roles.second).ballot);

        drain_node(&cluster, &roles.leaving).await;
        wait_until_member(&cluster, &roles.joining).await;

        let joined = get_state(&roles.joining);
        assert_eq!(joined.ballot, ballot);
        assert!(joined.prepared >= promise, "joined={joined:?} promise={promise:?}");
    });
}

#[test]
fn joining_node_takes_fence_and_absence_floor() {
    join_group_with_floor(ClusterVersion::V4, true);
}

#[test]
fn joining_node_takes_only_fence_if_both_members_report_it() {
    join_group_with_floor(ClusterVersion::V5, false);
}

fn join_group_with_floor(cluster_version: ClusterVersion, expects_floor: bool) {
    Cluster::run(ClusterOptions { cluster_version, ..Default::default() }, async |cluster| {
        let roles = create_volume_and_assign_roles(&cluster).await;
        write_block(&cluster, 0).await;
        cluster.network().add_rule(RuleAction::Drop, Message::is_request::<ReportResolved>);
        drop_requests::<Read>(&cluster, &roles.leaving);
        cluster.kill_process(WRITER);
        cluster.administer_volume(VOLUME, VolumeCommand::FORCED_DETACH).await.unwrap();
        cluster.write(READER, VOLUME, get_first_page(1)).await.unwrap();
        assert_eq!(read_block(&cluster, READER, 2).await, 0);
        let volume = cluster.borrow_state().find_volume(VOLUME).unwrap().clone();
        let get_floor =
            |name| cluster.get_node(name).unwrap().get_floor(volume.volume_id, GROUP_ID);
        assert_eq!(get_floor(&roles.joining), AttachEpoch::ZERO);

        drain_node(&cluster, &roles.leaving).await;
        wait_until_member(&cluster, &roles.joining).await;

        let expected = if expects_floor { volume.attach_epoch } else { AttachEpoch::ZERO };
        assert_eq!(get_floor(&roles.joining), expected);
        let joined = cluster.get_node(&roles.joining).unwrap();
        let fence = joined.cluster().state().get_volume(volume.volume_id).unwrap().attach_epoch;
        assert_eq!(fence, volume.attach_epoch);
    });
}

#[test]
fn leaving_and_joining_members_keep_required_copies_but_do_not_vote_during_change() {
    Cluster::run(ClusterOptions::default(), async |cluster| {
        let roles = create_volume_and_assign_roles(&cluster).await;
        write_block(&cluster, 0).await;
        // The leaving member learns of the change from the request, and its vote decides nothing.
        let (network, leaving) = (cluster.network(), roles.leaving.clone());
        let voted = network.wait_for_message({
            let leaving = leaving.clone();
            move |message| message.is_reply::<VoteOnChanges>() && message.is_from(&leaving)
        });
        network.add_rule(RuleAction::Drop, move |message| {
            message.is_activation() && !message.is_to(&leaving)
        });

        drain_node(&cluster, &roles.leaving).await;
        voted.await;

        for name in [&roles.leaving, &roles.joining] {
            assert!(!cluster.get_node(name).unwrap().is_voting(GROUP_ID), "{name} votes");
            assert_eq!(get_usage(&cluster, name).required_slots, 1, "name={name}");
        }
    });
}

#[test]
fn completes_activation_that_only_isolated_joining_node_knows_to_be_decided() {
    Cluster::run(ClusterOptions::default(), async |cluster| {
        let roles = create_volume_and_assign_roles(&cluster).await;
        write_block(&cluster, 0).await;
        let activation = cluster.network().wait_for_message(Message::is_activation);
        drain_node(&cluster, &roles.leaving).await;
        activation.await;
        cluster.network().wait_for_message(Message::is_reply::<VoteOnChanges>).await;

        let joining = roles.joining.clone();
        cluster.network().add_rule(RuleAction::Drop, move |message| message.is_from(&joining));

        wait_until_member(&cluster, &roles.joining).await;
        assert_eq!(sum_counters(&cluster, "aborted_changes"), 0);
    });
}

#[test]
fn confirms_restarted_controllers_while_members_report_outcome_of_change() {
    Cluster::run(ClusterOptions::default(), async |cluster| {
        let roles = create_volume_and_assign_roles(&cluster).await;
        let network = cluster.network();
        let rule_id = network.add_rule(RuleAction::Drop, Message::is_request::<RecordOutcomes>);
        let outcome_reported = network.wait_for_message(Message::is_request::<RecordOutcomes>);
        drain_node(&cluster, &roles.leaving).await;
        outcome_reported.await;
        // Each member reports the outcome after its next heartbeat.
        sleep(Duration::from_secs(2)).await;

        kill_controllers(&cluster);
        network.remove_rule(rule_id);
        cluster.list_controller_names().iter().for_each(|name| cluster.start_process(name));

        let creation = timeout(Duration::from_secs(5), cluster.create_volume("other", false));
        creation.await.expect("the nodes confirm the leader").unwrap();
    });
}

#[test]
fn replaces_member_although_each_vote_exceeds_reply_timeout() {
    let options = ClusterOptions {
        configure_node: |config, _| {
            config.membership.reply_timeout = Duration::from_millis(100);
            config.membership.change_timeout = Duration::from_millis(100);
        },
        ..ClusterOptions::default()
    };
    Cluster::run(options, async |cluster| {
        let roles = create_volume_and_assign_roles(&cluster).await;
        let value = write_block(&cluster, 0).await;
        let latency = Duration::from_millis(110);
        for name in [&roles.first, &roles.second, &roles.leaving] {
            cluster.get_disk(name).set_latency(latency..=latency);
        }

        drain_node(&cluster, &roles.leaving).await;

        wait_until_member(&cluster, &roles.joining).await;
        assert_eq!(read_block(&cluster, READER, 0).await, value);
    });
}
