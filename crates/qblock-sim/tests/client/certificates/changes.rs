//! A replica set change has one outcome, also if a member aborts it without witnesses and is restored (R20).

use std::cell::RefCell;
use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use qblock_protocol::message::block::Commit;
use qblock_protocol::message::change::{DecisionBallot, VoteOnChanges};
use qblock_protocol::message::control::{BeginChanges, NodeCommand};
use qblock_protocol::message::position::StorePositions;
use qblock_protocol::{GroupEntry, GroupId, StateUpdate};
use qblock_sim::{Message, RuleAction, RuleId, wait_until};
use tokio::time::{sleep, timeout};

use super::{Fixture, assert_pending, run_configured_fixture, run_fixture};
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

/// Reads while only the first voter, the leaving member and, optionally, the joining node run.
fn check_read_after_promise_of_activation(is_joining_node_running: bool) {
    run_fixture(async |fixture @ Fixture { cluster, voters, third, .. }| {
        let reader = open_as(cluster, "second", "disk").await;
        let (_, changing) = fixture.begin_limited_change(Message::is_activation).await;
        let joining_id = changing.change.unwrap().joining.node_id;
        let joining_name = cluster.borrow_state().get_node(joining_id).unwrap().name.clone();
        let mut names = cluster.list_process_names();
        names.retain(|name| ![&voters[0], third].contains(&name));
        names.retain(|name| !(is_joining_node_running && *name == joining_name));
        names.iter().for_each(|name| cluster.kill_process(name));

        let data = generate_data(1, BLOCK);
        let result = timeout(OBSERVATION_PERIOD, assert_content(&reader, 0, &data)).await;

        assert!(result.is_ok(), "the read waits for the witnesses");
    });
}

/// An open issue: either outcome would have two running members. See `journal/outcome-of-a-change.md`.
#[test]
#[should_panic(expected = "the read waits for the witnesses")]
fn reads_from_voter_and_leaving_and_joining_nodes_without_witnesses() {
    check_read_after_promise_of_activation(true);
}

/// An open issue: writes could wait instead of reads. See `journal/outcome-of-a-change.md`.
#[test]
#[should_panic(expected = "the read waits for the witnesses")]
fn reads_from_voter_and_leaving_member_after_promise_of_activation() {
    check_read_after_promise_of_activation(false);
}
