//! A replica set change has one outcome, also if a member aborts it without witnesses and is restored (R20).

use std::cell::RefCell;
use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use qblock_client::admin::RebuildOptions;
use qblock_node::NodeConfig;
use qblock_protocol::message::block::Commit;
use qblock_protocol::message::change::{DecisionBallot, VoteOnChanges};
use qblock_protocol::message::control::{BeginChanges, NodeCommand};
use qblock_protocol::message::position::StorePositions;
use qblock_protocol::message::session::PushState;
use qblock_protocol::{ClusterVersion, GroupEntry, GroupId, StateUpdate};
use qblock_sim::{Cluster, Message, RuleAction, RuleId, wait_until};
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use tokio::time::{sleep, timeout};

use super::{Fixture, assert_pending, run_configured_fixture, run_fixture, run_fixture_at_version};
use crate::group_rebuild::{accept_losses, rebuild_groups};
use crate::losses::assert_doubtful;
use crate::support::{
    BLOCK, STRIPE, TIMEOUT, assert_content, assert_zeros, generate_data, open_as, write_data,
};

/// Longer than several attempts to end a change.
const OBSERVATION_PERIOD: Duration = Duration::from_secs(15);

impl Fixture<'_> {
    fn get_group(&self, name: &str) -> GroupEntry {
        *self.cluster.get_node(name).unwrap().cluster().state().get_group(GroupId::ZERO).unwrap()
    }

    async fn wait_for_group(
        &self,
        name: &str,
        condition: impl Fn(GroupEntry) -> bool,
    ) -> GroupEntry {
        wait_until(TIMEOUT, || {
            self.cluster.get_node(name).ok_or(format!("{name} is not running"))?;
            let group = self.get_group(name);
            condition(group).then_some(()).ok_or(format!("{name} has group={group:?}"))
        })
        .await;
        self.get_group(name)
    }

    fn get_joining_name(&self, changing: GroupEntry) -> String {
        let joining_id = changing.change.unwrap().joining.node_id;
        self.cluster.borrow_state().get_node(joining_id).unwrap().name.clone()
    }

    async fn wait_until_confirmed(&self, name: &str) {
        wait_until(TIMEOUT, || {
            let node = self.cluster.get_node(name).filter(|it| it.get_report().is_confirmed);
            node.map(drop).ok_or(format!("{name} is unconfirmed"))
        })
        .await;
    }

    /// Stops `stopped_names`, and reboots `name`, which only its witnesses can then confirm.
    async fn reboot_without(&self, name: &str, stopped_names: &[&str]) {
        stopped_names.iter().for_each(|name| self.cluster.kill_process(name));
        self.cluster.reboot_machine(name);
        self.cluster.start_process(name);
        self.wait_until_confirmed(name).await;
    }

    /// Returns the entry that `name` adopts after that of the change `changing`. The future must be
    /// created before that.
    fn wait_for_outcome(
        &self,
        name: &str,
        changing: GroupEntry,
    ) -> impl Future<Output = GroupEntry> + use<> {
        let outcome = Rc::new(RefCell::new(None));
        let observed = Rc::clone(&outcome);
        self.cluster.get_node(name).unwrap().cluster().add_state_observer(move |update| {
            if let Some(&(_, group)) =
                update.groups.iter().find(|(_, it)| it.epoch == changing.epoch.next())
            {
                observed.replace(Some(group));
            }
        });
        async move {
            wait_until(TIMEOUT, || outcome.borrow().map(drop).ok_or("no outcome".into())).await;
            outcome.take().unwrap()
        }
    }

    /// Drains the third member. Only the second voter receives the joining node's requests for which
    /// `is_limited` holds. Returns the change's entry once it has replied to the first of them.
    async fn begin_limited_change(&self, is_limited: fn(&Message) -> bool) -> (RuleId, GroupEntry) {
        let (network, name) = (self.cluster.network(), self.voters[1].clone());
        let members = self.cluster.list_member_names(GroupId::ZERO);
        let rule_id = network.add_rule(RuleAction::Drop, move |message| {
            is_limited(message)
                && !members.iter().any(|it| message.is_from(it))
                && !message.is_to(&name)
        });
        let request = network.wait_for_message(is_limited);
        self.cluster.administer_node(&self.third, NodeCommand::Drain).await.unwrap();
        request.await;
        network.wait_for_message(Message::is_reply::<VoteOnChanges>).await;
        (rule_id, self.get_group(&self.voters[1]))
    }
}

#[test]
fn keeps_outcome_of_change_after_restore_of_member_that_has_aborted_it() {
    run_fixture(async |fixture @ Fixture { cluster, voters, third, .. }| {
        let (rule_id, changing) =
            fixture.begin_limited_change(Message::is_request::<VoteOnChanges>).await;
        let [aborted, decided] =
            [third, &voters[1]].map(|name| fixture.wait_for_outcome(name, changing));
        let abort = async { assert_eq!(aborted.await.members, changing.members) };
        fixture.read_and_restore_voter(abort).await;

        cluster.network().remove_rule(rule_id);

        assert_eq!(decided.await.members, changing.members, "the change has two outcomes");
    });
}

/// The second voter and the joining node may be a majority of the new replica set already.
#[test]
fn keeps_outcome_of_change_after_restore_of_member_that_has_promised_activation() {
    run_fixture(async |fixture @ Fixture { cluster, voters, third, .. }| {
        let (rule_id, changing) = fixture.begin_limited_change(Message::is_activation).await;
        let decided = fixture.wait_for_outcome(&voters[1], changing);
        let attempt_abort = async {
            sleep(OBSERVATION_PERIOD).await;
            assert_eq!(
                fixture.get_group(third),
                changing,
                "the change has ended without witnesses"
            );
        };
        fixture.read_and_restore_voter(attempt_abort).await;

        cluster.network().remove_rule(rule_id);

        assert!(decided.await.members.contains(&changing.change.unwrap().joining));
    });
}

#[test]
fn refuses_to_promise_activation_after_restore_has_erased_abort() {
    run_configured_fixture(
        // The restored voter does not abort again before the prepare arrives.
        |config, _| config.membership.change_timeout = OBSERVATION_PERIOD,
        async |fixture @ Fixture { cluster, voters, third, .. }| {
            let network = cluster.network();
            let request = network.wait_for_message(Message::is_request::<BeginChanges>);
            cluster.administer_node(third, NodeCommand::Drain).await.unwrap();
            let joining_name = request.await.sender;
            // The second voter neither learns of the change nor votes on it.
            let rule_id = fixture.isolate_processes(&[&voters[1]]);
            network.wait_for_message(Message::is_reply::<BeginChanges>).await;
            cluster.pause_process(&joining_name);
            let changing = fixture.wait_for_group(&voters[0], |group| group.change.is_some()).await;
            let [aborted, decided] =
                [third, &voters[1]].map(|name| fixture.wait_for_outcome(name, changing));
            let abort = async { assert_eq!(aborted.await.members, changing.members) };
            fixture.read_and_restore_voter(abort).await;
            network.remove_rule(rule_id);
            wait_until(TIMEOUT, || {
                let node = cluster.get_node(&voters[0]).filter(|it| it.is_voting(GroupId::ZERO));
                node.map(drop).ok_or("the restored voter abstains".into())
            })
            .await;

            // The joining node's own attempt ends with its connection to the previous process.
            let prepare = VoteOnChanges {
                update: StateUpdate::default(),
                ballot: DecisionBallot::ACTIVATION,
                proposals: vec![((GroupId::ZERO, changing.epoch), None)],
            };
            let node_id = cluster.get_node(&voters[0]).unwrap().get_member().unwrap().node_id;
            let sender = Rc::clone(cluster.get_node(&voters[1]).unwrap().cluster());
            let votes = sender.call_node(node_id, &prepare).await.unwrap().unwrap();

            assert_eq!(fixture.get_group(&voters[0]), changing);
            assert_eq!(votes.registers, [None], "the restored voter has promised the activation");
            cluster.resume_process(&joining_name);
            assert_eq!(decided.await.members, changing.members, "the change has two outcomes");
        },
    );
}

#[test]
fn proposes_activation_only_after_certified_promises_of_both_voters() {
    for is_promise_lost in [true, false] {
        run_fixture(async |Fixture { cluster, voters, third, .. }| {
            let (network, name) = (cluster.network(), voters[0].clone());
            let request = network.wait_for_message(Message::is_request::<VoteOnChanges>);
            let mut activation = pin!(network.wait_for_message(Message::is_activation));
            let mut rule_id = network.add_rule(RuleAction::Drop, move |message| {
                is_promise_lost && message.is_request::<VoteOnChanges>() && message.is_to(&name)
            });
            cluster.administer_node(third, NodeCommand::Drain).await.unwrap();
            request.await;
            if !is_promise_lost {
                rule_id = network.add_rule(RuleAction::Drop, Message::is_request::<StorePositions>);
            }

            let result = timeout(OBSERVATION_PERIOD, activation.as_mut()).await;

            assert!(result.is_err(), "is_promise_lost={is_promise_lost}");
            network.remove_rule(rule_id);
            timeout(TIMEOUT, activation).await.expect("a later change is activated");
        });
    }
}

/// Promise 3 holds for one voter and the leaving member alone, although the other voter has promised the
/// activation. The leaving member lacks both written blocks.
#[test]
fn reads_from_one_voter_and_leaving_member_while_everything_else_is_down() {
    for (is_silent, is_restarted) in [(false, false), (false, true), (true, false), (true, true)] {
        run_fixture(async |fixture @ Fixture { cluster, volume, voters, third, .. }| {
            let reader = open_as(cluster, "second", "disk").await;
            let (_, changing) =
                fixture.begin_limited_change(Message::is_request::<VoteOnChanges>).await;
            fixture.stop_background_resolution();
            fixture.add_rule::<Commit>(RuleAction::Drop);
            let acknowledged = write_data(volume, STRIPE, BLOCK, 3).await;
            fixture.abandon_write(&voters[..1]).await;
            assert_eq!(fixture.get_group(&voters[0]), changing);
            let mut names = cluster.list_process_names();
            names.retain(|name| name != third && *name != voters[0]);
            for name in &names {
                if is_silent { cluster.pause_process(name) } else { cluster.kill_process(name) }
            }
            if is_restarted {
                cluster.kill_process(&voters[0]);
                cluster.start_process(&voters[0]);
            }

            let assert_blocks = async || {
                assert_content(&reader, STRIPE, &acknowledged).await;
                assert_content(&reader, 0, &generate_data(2, BLOCK)).await;
                assert_zeros(&reader, 2 * STRIPE, BLOCK).await;
            };
            assert_blocks().await;

            cluster.kill_process(&voters[0]);
            names.iter().for_each(|name| cluster.restore_process(name));
            assert_blocks().await;
        });
    }
}

#[test]
fn reads_after_promise_of_activation_once_witnesses_return() {
    run_fixture(async |fixture @ Fixture { cluster, voters, third, .. }| {
        let reader = open_as(cluster, "second", "disk").await;
        fixture.begin_limited_change(Message::is_activation).await;
        cluster.kill_process(&voters[1]);
        cluster.list_controller_names().iter().for_each(|name| cluster.kill_process(name));
        let rule_id = fixture.isolate_processes(&[&voters[0], third, "second"]);
        let data = generate_data(1, BLOCK);
        let mut read = pin!(assert_content(&reader, 0, &data));
        sleep(OBSERVATION_PERIOD).await;
        assert_pending(read.as_mut()).await;

        cluster.network().remove_rule(rule_id);

        read.await;
    });
}

/// Reads while only one voter, the leaving member and, optionally, the joining node run. The voter with
/// index 0 has promised the activation, and the other one has accepted it.
fn check_read_after_promise_of_activation(
    voter_index: usize,
    is_joining_node_running: bool,
    stop_process: fn(&Cluster, &str),
) {
    run_fixture(async |fixture @ Fixture { cluster, voters, third, .. }| {
        let reader = open_as(cluster, "second", "disk").await;
        let (rule_id, changing) = fixture.begin_limited_change(Message::is_activation).await;
        let joining_name = fixture.get_joining_name(changing);
        let mut names = cluster.list_process_names();
        names.retain(|name| ![&voters[voter_index], third].contains(&name));
        names.retain(|name| !(is_joining_node_running && *name == joining_name));
        names.iter().for_each(|name| stop_process(cluster, name));
        cluster.network().remove_rule(rule_id);

        let data = generate_data(1, BLOCK);
        let result = timeout(OBSERVATION_PERIOD, assert_content(&reader, 0, &data)).await;

        assert!(result.is_ok(), "the read waits for the witnesses");
        let is_activated = fixture.get_group(&voters[voter_index]).members != changing.members;
        assert_eq!(is_activated, voter_index == 1);
    });
}

#[test]
fn reads_from_voter_and_leaving_and_joining_nodes_without_witnesses() {
    for voter_index in 0..2 {
        check_read_after_promise_of_activation(voter_index, true, Cluster::kill_process);
        check_read_after_promise_of_activation(voter_index, true, Cluster::pause_process);
    }
}

/// An open issue: writes could wait instead of reads. See `journal/outcome-of-a-change.md`.
#[test]
#[should_panic(expected = "the read waits for the witnesses")]
fn reads_from_voter_and_leaving_member_after_promise_of_activation() {
    check_read_after_promise_of_activation(0, false, Cluster::kill_process);
}

/// The joining node certifies the abort of the first voter and the leaving member. One of those is then
/// restored, and reaches only the second voter, which has accepted the activation.
fn check_outcome_after_restore_without_joining_node(is_voter_restored: bool) {
    run_fixture(async |fixture @ Fixture { cluster, voters, third, .. }| {
        let (_, changing) = fixture.begin_limited_change(Message::is_activation).await;
        let joining_name = &fixture.get_joining_name(changing);
        let (restored_name, other_name) =
            if is_voter_restored { (&voters[0], third) } else { (third, &voters[0]) };
        let [aborted, decided] =
            [joining_name, &voters[1]].map(|name| fixture.wait_for_outcome(name, changing));
        let image = cluster.take_machine_image(restored_name);
        let rule_id = fixture.isolate_processes(&[&voters[0], third, joining_name]);
        assert_eq!(aborted.await.members, changing.members);
        [other_name, joining_name].iter().for_each(|name| cluster.kill_process(name));

        cluster.restore_machine(restored_name, &image);
        cluster.network().remove_rule(rule_id);
        cluster.start_process(restored_name);

        fixture.wait_until_confirmed(restored_name).await;
        sleep(OBSERVATION_PERIOD).await;
        assert_eq!(fixture.get_group(&voters[1]), changing, "the restored member has voted");
        cluster.start_process(other_name);
        assert_eq!(decided.await.members, changing.members, "the change has two outcomes");
    });
}

#[test]
fn keeps_outcome_that_joining_node_has_certified_after_restore_of_voter() {
    check_outcome_after_restore_without_joining_node(true);
}

#[test]
fn keeps_outcome_that_joining_node_has_certified_after_restore_of_leaving_member() {
    check_outcome_after_restore_without_joining_node(false);
}

/// The second voter and the joining node may have acknowledged writes since.
#[test]
fn keeps_activation_after_restore_of_leaving_member_and_removal_of_other_holders() {
    run_fixture(async |fixture @ Fixture { cluster, voters, third, .. }| {
        let (limit_id, changing) = fixture.begin_limited_change(Message::is_activation).await;
        let (joining_name, image) =
            (&fixture.get_joining_name(changing), cluster.take_machine_image(third));
        let activated = fixture.wait_for_outcome(joining_name, changing);
        let rule_id = fixture.isolate_processes(&[&voters[1], third, joining_name]);
        cluster.network().remove_rule(limit_id);
        assert_ne!(activated.await.members, changing.members);
        [&voters[1], joining_name].iter().for_each(|name| cluster.kill_process(name));
        cluster.restore_machine(third, &image);
        cluster.network().remove_rule(rule_id);
        cluster.start_process(third);
        fixture.wait_until_confirmed(third).await;

        for name in [&voters[1], joining_name] {
            cluster.remove_node(name).await.unwrap();
        }

        sleep(OBSERVATION_PERIOD).await;
        assert_eq!(fixture.get_group(&voters[0]), changing);
    });
}

/// The second voter's image has the undecided change, and it then acknowledges a write with the joining node.
/// Neither other member of the old replica set has a later position than the image (R9).
#[test]
fn keeps_write_of_voter_and_joining_node_after_restore_of_voter_to_undecided_change() {
    // The members' proposals are dropped, so the joining node must propose before their timers expire.
    let configure_node = |config: &mut NodeConfig, _: &mut SmallRng| {
        config.membership.change_timeout = 2 * config.membership.reply_timeout;
    };
    run_configured_fixture(
        configure_node,
        async |fixture @ Fixture { cluster, volume, voters, third, .. }| {
            let (network, reader) = (cluster.network(), open_as(cluster, "second", "disk").await);
            let (limit_id, changing) = fixture.begin_limited_change(Message::is_activation).await;
            let (restored_name, joining_name) = (&voters[1], fixture.get_joining_name(changing));
            let activated = fixture.wait_for_outcome(&joining_name, changing);
            cluster.list_controller_names().iter().for_each(|name| cluster.kill_process(name));
            let proposals_id = network.add_rule(RuleAction::Drop, move |message| {
                message.is_request::<VoteOnChanges>() && !message.is_from(&joining_name)
            });
            let push_id = fixture.add_rule::<PushState>(RuleAction::Hold);
            let voter_partition_id = fixture.isolate_processes(&[&voters[0]]);
            network.remove_rule(limit_id);
            assert_ne!(activated.await.members, changing.members);
            assert_eq!(fixture.get_group(restored_name), changing);
            let image = cluster.take_machine_image(restored_name);
            let leaving_partition_id = fixture.isolate_processes(&[third]);
            network.remove_rule(push_id);
            let data = write_data(volume, 0, BLOCK, 2).await;

            cluster.restore_machine(restored_name, &image);
            let partition_id =
                fixture.isolate_processes(&[&voters[0], restored_name, third, "second"]);
            network.remove_rule(voter_partition_id);
            network.remove_rule(leaving_partition_id);
            cluster.start_process(restored_name);

            let mut read = pin!(assert_content(&reader, 0, &data));
            assert!(timeout(OBSERVATION_PERIOD, read.as_mut()).await.is_err());
            assert_eq!(fixture.get_group(restored_name), changing);
            network.remove_rule(proposals_id);
            assert!(timeout(OBSERVATION_PERIOD, read.as_mut()).await.is_err());
            assert_ne!(fixture.get_group(restored_name).members, changing.members);
            network.remove_rule(partition_id);
            read.await;
        },
    );
}

/// After the promises, random subsets of the four nodes are cut off from everything else, and one member is
/// restored. The simulator's check of the group entries fails on a second outcome.
#[test]
fn keeps_one_outcome_through_random_partitions_and_restore_after_promise_of_activation() {
    for seed in 0..20 {
        eprintln!("seed={seed}");
        run_fixture(async |fixture @ Fixture { cluster, voters, third, .. }| {
            let (network, rng) = (cluster.network(), &mut SmallRng::seed_from_u64(seed));
            let (rule_id, changing) = fixture.begin_limited_change(Message::is_activation).await;
            let joining_name = &fixture.get_joining_name(changing);
            let names = [&voters[0], &voters[1], third, joining_name].map(String::as_str);
            let restored_name = names[rng.random_range(0..3)];
            let image = cluster.take_machine_image(restored_name);
            let restore_index = rng.random_range(1..3);
            network.remove_rule(rule_id);

            for step_index in 0..4 {
                if step_index == restore_index {
                    cluster.restore_machine(restored_name, &image);
                    cluster.start_process(restored_name);
                }
                // The first partition has no witnesses on the side of its three nodes.
                let count = if step_index == 0 { 3 } else { rng.random_range(1..=3) };
                let side = Vec::from_iter(names.choose_multiple(rng, count).copied());
                let rule_id = fixture.isolate_processes(&side);
                sleep(Duration::from_millis(rng.random_range(0..8_000))).await;
                network.remove_rule(rule_id);
            }

            for name in names {
                fixture.wait_for_group(name, |group| group.epoch > changing.epoch).await;
            }
        });
    }
}

/// A restored voter would need only the leaving member, which has no position of these votes.
#[test]
fn ends_no_change_with_votes_of_both_voters_without_witnesses() {
    run_fixture(async |fixture @ Fixture { cluster, voters, .. }| {
        let (rule_id, changing) = fixture.begin_limited_change(Message::is_activation).await;
        let joining_name = &fixture.get_joining_name(changing);
        fixture.isolate_processes(&[&voters[0], &voters[1], joining_name]);
        cluster.network().remove_rule(rule_id);

        sleep(OBSERVATION_PERIOD).await;

        assert_eq!(fixture.get_group(joining_name), changing);
    });
}

/// A rebooted member of release 0.3.0 would not await the joining node.
#[test]
fn ends_no_change_without_witnesses_at_cluster_version_4() {
    run_fixture_at_version(
        ClusterVersion::V4,
        |_, _| {},
        async |fixture| {
            let Fixture { cluster, voters, third, .. } = fixture;
            let (_, changing) = fixture.begin_limited_change(Message::is_activation).await;
            let joining_name = &fixture.get_joining_name(changing);
            let decided = fixture.wait_for_outcome(joining_name, changing);
            let rule_id = fixture.isolate_processes(&[&voters[0], third, joining_name]);

            sleep(OBSERVATION_PERIOD).await;

            assert_eq!(fixture.get_group(joining_name), changing);
            cluster.network().remove_rule(rule_id);
            decided.await;
        },
    );
}

/// Reboots the first voter or the leaving member, and stops the other one for good.
fn check_change_ends_after_reboot(is_voter_rebooted: bool) {
    run_fixture(async |fixture @ Fixture { cluster, voters, third, .. }| {
        let (_, changing) = fixture.begin_limited_change(Message::is_activation).await;
        let joining_name = &fixture.get_joining_name(changing);
        let (rebooted_name, other_name) =
            if is_voter_rebooted { (&voters[0], third) } else { (third, &voters[0]) };
        let decided = fixture.wait_for_outcome(&voters[1], changing);
        fixture.reboot_without(rebooted_name, &[other_name, joining_name]).await;
        // A witness would compare the log in any case.
        wait_until(TIMEOUT, || {
            match fixture.list_witnesses(rebooted_name).contains(joining_name) {
                true => Err(format!("{joining_name} is a witness")),
                false => Ok(()),
            }
        })
        .await;

        cluster.start_process(joining_name);

        assert!(decided.await.members.contains(&changing.change.unwrap().joining));
    });
}

#[test]
fn ends_change_after_reboot_of_voter_while_leaving_member_is_down() {
    check_change_ends_after_reboot(true);
}

#[test]
fn ends_change_after_reboot_of_leaving_member_while_voter_is_down() {
    check_change_ends_after_reboot(false);
}

#[test]
fn rebuilds_group_of_rebooted_leaving_member_after_removal_of_voter_and_joining_node() {
    run_fixture(async |fixture @ Fixture { cluster, voters, third, .. }| {
        let (_, changing) = fixture.begin_limited_change(Message::is_activation).await;
        let joining_name = &fixture.get_joining_name(changing);
        fixture.reboot_without(third, &[&voters[1], joining_name]).await;
        for name in [&voters[1], joining_name, third] {
            cluster.remove_node(name).await.unwrap();
        }

        rebuild_groups(cluster, RebuildOptions::default()).await.unwrap();

        let reader = open_as(cluster, "second", "disk").await;
        assert_doubtful(&reader, 0).await;
        accept_losses(cluster, "disk").await.unwrap();
        assert_content(&reader, 0, &generate_data(1, BLOCK)).await;
    });
}

#[test]
fn ends_change_after_reboot_of_voter_once_leaving_and_joining_nodes_are_removed() {
    run_fixture(async |fixture @ Fixture { cluster, volume, voters, third, .. }| {
        let (_, changing) = fixture.begin_limited_change(Message::is_activation).await;
        let joining_name = &fixture.get_joining_name(changing);
        let decided = fixture.wait_for_outcome(&voters[1], changing);
        fixture.reboot_without(&voters[0], &[third, joining_name]).await;
        sleep(OBSERVATION_PERIOD).await;
        let data = write_data(volume, 0, BLOCK, 2).await;
        assert_content(volume, 0, &data).await;
        assert_eq!(fixture.get_group(&voters[1]), changing);
        let reasons = cluster.get_node(&voters[0]).unwrap().get_report().wait_reasons;
        let remedy = format!("until {third} or {joining_name} returns");
        assert!(reasons.iter().any(|reason| reason.contains(&remedy)), "reasons={reasons:?}");

        for name in [third, joining_name] {
            cluster.remove_node(name).await.unwrap();
        }

        decided.await;
    });
}

#[test]
fn reads_from_rebooted_leaving_member_and_voter_that_has_not_promised_activation() {
    run_fixture(async |fixture @ Fixture { volume, voters, third, .. }| {
        let (_, changing) =
            fixture.begin_limited_change(Message::is_request::<VoteOnChanges>).await;
        let joining_name = &fixture.get_joining_name(changing);

        fixture.reboot_without(third, &[&voters[1], joining_name]).await;

        assert_content(volume, 0, &generate_data(1, BLOCK)).await;
    });
}
