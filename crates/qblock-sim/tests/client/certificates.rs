//! Every decision needs three votes, or two whose positions are stored (R20).

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::pin::{Pin, pin};
use std::rc::Rc;
use std::time::Duration;

use futures::future::join;
use qblock_client::{Client, Volume};
use qblock_node::NodeConfig;
use qblock_protocol::message::block::{Accept, Commit, Prepare, RaiseFloor};
use qblock_protocol::message::change::VoteOnChanges;
use qblock_protocol::message::control::{NodeCommand, ReportResolved};
use qblock_protocol::message::position::StorePositions;
use qblock_protocol::message::repair::{CompareDigests, ReadEntries};
use qblock_protocol::timeouts::{PENDING_TIMEOUT, SILENT_MEMBER_TIMEOUT};
use qblock_protocol::{
    Ballot, BlockKey, BlockState, ClusterVersion, GroupId, Method, QUORUM_SIZE, VersionRange,
};
use qblock_sim::{
    Cluster, ClusterOptions, Message, NetworkConditions, RuleAction, RuleId, wait_until,
};
use rand::rngs::SmallRng;
use tokio::time::{Instant, sleep, timeout};

use crate::support::{
    BLOCK, PAGE, STRIPE, TIMEOUT, assert_content, assert_zeros, create_config, create_options,
    generate_data, get_head_key, measure_duration, open_as, record_requests, run_scenario,
    write_data,
};
use crate::write_back::raise_credit_window;

mod changes;
mod incomplete;
mod leader;
mod silent_voter;
mod slow_host;
mod unchanged_blocks;

/// Shorter than any timeout after which a client continues without a reply.
const HOLD_DURATION: Duration = Duration::from_millis(500);

/// One group on eight nodes, whose first block the client `first` has written with seed 1.
struct Fixture<'a> {
    cluster: &'a Rc<Cluster>,
    client: &'a Client,
    volume: Volume,
    key: BlockKey,
    voters: [String; 2],
    third: String,
}

fn run_fixture(scenario: impl AsyncFnOnce(&Fixture)) {
    run_configured_fixture(|_, _| {}, scenario);
}

fn run_configured_fixture(
    configure_node: fn(&mut NodeConfig, &mut SmallRng),
    scenario: impl AsyncFnOnce(&Fixture),
) {
    run_fixture_at_version(VersionRange::RELEASED.newest, configure_node, scenario);
}

fn run_fixture_at_version(
    cluster_version: ClusterVersion,
    configure_node: fn(&mut NodeConfig, &mut SmallRng),
    scenario: impl AsyncFnOnce(&Fixture),
) {
    let options = ClusterOptions {
        group_count: 1,
        cluster_version,
        configure_node,
        ..create_options(&[400; 8])
    };
    run_scenario(options, create_config("first"), async |cluster, client, volume| {
        write_data(&volume, 0, BLOCK, 1).await;
        let [first, second, third] = cluster.list_member_names(GroupId::ZERO);
        let key = get_head_key(cluster, &volume, 0);
        let fixture = Fixture { cluster, client, volume, key, voters: [first, second], third };
        wait_until(TIMEOUT, || {
            let counts = fixture.voters.each_ref().map(|name| fixture.list_witnesses(name).len());
            (counts == [3; 2]).then_some(()).ok_or(format!("witness_counts={counts:?}"))
        })
        .await;
        // The witnesses compare the voters' boots at the next heartbeat.
        sleep(PENDING_TIMEOUT).await;
        scenario(&fixture).await;
    });
}

impl Fixture<'_> {
    /// Lists the witnesses that the node's votes name.
    fn list_witnesses(&self, name: &str) -> Vec<String> {
        let node = self.cluster.get_node(name).unwrap();
        let state = node.cluster().state();
        let node_ids = state.find_node(name).unwrap().witness_ids;
        node_ids.iter().map(|&node_id| state.get_node(node_id).unwrap().name.clone()).collect()
    }

    fn get_state(&self, name: &str) -> BlockState {
        self.cluster.get_node(name).unwrap().store().get_state(self.key).unwrap()
    }

    async fn wait_for_state(&self, name: &str, condition: impl Fn(BlockState) -> bool) {
        wait_until(TIMEOUT, || {
            let state = self.get_state(name);
            condition(state).then_some(()).ok_or(format!("{name} has state={state:?}"))
        })
        .await;
    }

    /// Counts the voters that have a commit mark for a later write than the first.
    fn count_marked_voters(&self) -> usize {
        let states = self.voters.iter().map(|name| self.get_state(name));
        states.filter(|state| state.is_committed && state.record.version.sequence > 1).count()
    }

    fn stop_third_member(&self) {
        self.cluster.kill_process(&self.third);
    }

    /// Lists the processes other than the two voters.
    fn list_other_names(&self) -> Vec<String> {
        let mut names = self.cluster.list_process_names();
        names.retain(|name| !self.voters.contains(name));
        names
    }

    fn add_rule<M: Method>(&self, action: RuleAction) -> RuleId {
        self.cluster.network().add_rule(action, Message::is_request::<M>)
    }

    fn hold_positions(&self) -> RuleId {
        self.add_rule::<StorePositions>(RuleAction::Hold)
    }

    /// Keeps the nodes from marking or resolving their pending records.
    fn stop_background_resolution(&self) {
        self.add_rule::<ReadEntries>(RuleAction::Drop);
        self.add_rule::<CompareDigests>(RuleAction::Drop);
        self.add_rule::<ReportResolved>(RuleAction::Drop);
    }

    /// Leaves the write of seed 2 pending on `names`, and cuts its client off from everything.
    async fn abandon_write(&self, names: &[String]) {
        let (network, recipients) = (self.cluster.network(), names.to_vec());
        network.add_rule(RuleAction::Drop, move |message| {
            message.is_to("first") && message.is_reply::<Accept>()
                || message.is_from("first")
                    && message.is_request::<Accept>()
                    && !recipients.iter().any(|name| message.is_to(name))
        });
        let wait_for_votes = async {
            for name in names {
                self.wait_for_state(name, |state| !state.is_committed).await;
            }
        };
        tokio::select! {
            () = wait_for_votes => {}
            _ = write_data(&self.volume, 0, BLOCK, 2) => panic!("the write has ended"),
        }
        network.add_rule(RuleAction::Drop, |message| message.is_from("first"));
    }

    /// Checks that `operation` ends only after the held messages of `rule_id` have been delivered.
    async fn assert_awaits_rule<T>(
        &self,
        rule_id: RuleId,
        operation: impl Future<Output = T>,
    ) -> T {
        let mut operation = pin!(operation);
        assert_pending(operation.as_mut()).await;
        self.cluster.network().remove_rule(rule_id);
        operation.await
    }

    /// Counts the nodes that vote in the group and have a record above `ballot`.
    fn count_holders(&self, ballot: Ballot) -> usize {
        let nodes = self.cluster.list_running_nodes();
        let states = (nodes.iter().filter(|node| node.is_voting(GroupId::ZERO)))
            .filter_map(|node| node.store().get_state(self.key));
        states.filter(|state| state.ballot > ballot).count()
    }
}

async fn assert_pending(operation: Pin<&mut impl Future>) {
    let result = timeout(HOLD_DURATION, operation).await;
    assert!(result.is_err(), "the operation has ended without its certificate");
}

#[test]
fn names_nodes_in_error_of_write_without_certificate() {
    run_fixture(async |fixture| {
        fixture.stop_third_member();
        fixture
            .cluster
            .list_controller_names()
            .iter()
            .for_each(|it| fixture.cluster.kill_process(it));
        fixture.add_rule::<StorePositions>(RuleAction::Drop);

        let error = fixture.volume.write(0, generate_data(2, BLOCK)).await.unwrap_err().to_string();

        let names_voter = |name| error.contains(&format!("the position of the voter {name:?}"));
        assert!(fixture.voters.iter().any(names_voter), "error={error}");
        assert!(!error.contains("node_id"), "error={error}");
    });
}

#[test]
fn acknowledges_healthy_write_after_one_round_trip_to_members() {
    run_fixture(async |Fixture { cluster, volume, .. }| {
        cluster.network().set_conditions(NetworkConditions {
            latency_milliseconds: 1..=1,
            ..Default::default()
        });
        let positions = record_requests::<StorePositions>(cluster);
        let accepts = record_requests::<Accept>(cluster);
        cluster.list_controller_names().iter().for_each(|name| cluster.pause_process(name));

        for seed in 0..20 {
            write_data(volume, 0, PAGE, seed).await;
        }

        assert_eq!((accepts.borrow().len(), positions.borrow().len()), (3 * 20, 0));
    });
}

#[test]
fn stores_position_of_each_vote_on_both_voters_and_two_witnesses() {
    run_fixture(async |fixture @ Fixture { cluster, volume, voters, .. }| {
        fixture.stop_third_member();
        let votes = Rc::new(RefCell::new(BTreeMap::new()));
        let observed_votes = Rc::clone(&votes);
        cluster.network().add_observer(move |message| {
            if let Some(Ok(vote)) = message.decode_reply::<Accept>() {
                observed_votes.borrow_mut().insert(message.sender.to_string(), vote.position);
            }
        });
        let requests = record_requests::<StorePositions>(cluster);

        write_data(volume, 0, BLOCK, 2).await;

        for name in voters {
            let (member, position) =
                (cluster.get_node(name).unwrap().get_member().unwrap(), votes.borrow()[name]);
            let holders: BTreeSet<_> = (requests.borrow().iter())
                .filter(|(_, request)| {
                    request
                        .positions
                        .iter()
                        .any(|it| it.member == member && it.position >= position)
                })
                .map(|(holder, _)| holder.to_string())
                .collect();
            let witnesses = fixture.list_witnesses(name);
            assert!(voters.iter().all(|voter| holders.contains(voter)), "holders={holders:?}");
            let witness_count = witnesses.iter().filter(|it| holders.contains(*it)).count();
            assert!(witness_count >= 2, "holders={holders:?} witnesses={witnesses:?}");
        }
    });
}

#[test]
fn uses_write_with_two_votes_only_after_its_certificate() {
    run_fixture(async |fixture @ Fixture { cluster, volume, .. }| {
        fixture.stop_third_member();
        let (rule_id, accepts) = (fixture.hold_positions(), record_requests::<Accept>(cluster));
        let mut first_write = pin!(write_data(volume, 0, BLOCK, 2));
        let mut second_write = pin!(write_data(volume, 0, PAGE, 3));

        assert_pending(first_write.as_mut()).await;
        assert_pending(second_write.as_mut()).await;

        assert_eq!(fixture.count_marked_voters(), 0);
        let ballots =
            BTreeSet::from_iter(accepts.borrow().iter().map(|(_, it)| it.proposals[0].ballot));
        assert_eq!(ballots.len(), 1, "the next version has started: ballots={ballots:?}");
        cluster.network().remove_rule(rule_id);
        join(first_write, second_write).await;
    });
}

#[test]
fn acknowledges_write_only_after_two_witnesses_of_each_voter() {
    for voter_index in 0..2 {
        run_fixture(async |fixture @ Fixture { cluster, volume, voters, .. }| {
            fixture.stop_third_member();
            let member = cluster.get_node(&voters[voter_index]).unwrap().get_member().unwrap();
            let mut witnesses = fixture.list_witnesses(&voters[voter_index]);
            witnesses.sort_by_key(|name| voters.contains(name));
            let rule_id = cluster.network().add_rule(RuleAction::Hold, move |message| {
                witnesses[..2].iter().any(|name| message.is_to(name))
                    && (message.decode_request::<StorePositions>()).is_some_and(|request| {
                        request.positions.iter().any(|it| it.member == member)
                    })
            });
            let mut write = pin!(write_data(volume, 0, BLOCK, 2));

            let result = timeout(3 * SILENT_MEMBER_TIMEOUT, &mut write).await;

            assert!(result.is_err(), "one witness has sufficed");
            cluster.network().remove_rule(rule_id);
            write.await;
        });
    }
}

#[test]
fn does_not_wait_for_one_silent_witness() {
    for witness_index in 0..3 {
        run_fixture(async |fixture @ Fixture { cluster, volume, voters, .. }| {
            let witness = fixture.list_witnesses(&voters[0]).remove(witness_index);
            fixture.stop_third_member();
            cluster.pause_process(&witness);

            let duration = measure_duration(write_data(volume, 0, BLOCK, 2)).await;

            assert!(duration < Duration::from_millis(100), "duration={duration:?}");
        });
    }
}

#[test]
fn writes_through_voter_if_only_client_cannot_reach_witnesses() {
    run_fixture(async |fixture @ Fixture { cluster, volume, voters, .. }| {
        let mut names = cluster.list_node_names();
        names.retain(|name| !voters.contains(name));
        cluster
            .network()
            .add_partition(&["first"], &Vec::from_iter(names.iter().map(String::as_str)));
        let first_duration = measure_duration(write_data(volume, 0, BLOCK, 2)).await;

        let duration = measure_duration(write_data(volume, 0, BLOCK, 3)).await;

        assert!(first_duration < 2 * SILENT_MEMBER_TIMEOUT, "first_duration={first_duration:?}");
        assert!(duration < Duration::from_millis(100), "duration={duration:?}");
        let rule_id = cluster.network().add_rule(RuleAction::Hold, |message| {
            message.is_request::<StorePositions>() && !message.is_from("first")
        });
        fixture.assert_awaits_rule(rule_id, write_data(volume, 0, BLOCK, 4)).await;
    });
}

#[test]
fn completes_write_after_leader_has_replaced_witnesses() {
    run_fixture(async |fixture @ Fixture { cluster, volume, voters, .. }| {
        fixture.stop_third_member();
        fixture.list_witnesses(&voters[0])[..2].iter().for_each(|name| cluster.pause_process(name));

        let duration = measure_duration(write_data(volume, 0, BLOCK, 2)).await;

        assert!(duration < Duration::from_secs(12), "duration={duration:?}");
    });
}

#[test]
fn acknowledges_write_on_late_third_vote_while_positions_are_not_stored() {
    run_fixture(async |fixture @ Fixture { cluster, volume, third, .. }| {
        let third = third.clone();
        fixture.hold_positions();
        let rule_id = cluster.network().add_rule(RuleAction::Hold, move |message| {
            message.is_request::<Accept>() && message.is_to(&third)
        });
        let start_time = Instant::now();

        fixture.assert_awaits_rule(rule_id, write_data(volume, 0, BLOCK, 2)).await;

        let duration = start_time.elapsed() - HOLD_DURATION;
        assert!(duration < Duration::from_millis(50), "duration={duration:?}");
    });
}

#[test]
fn repeats_vote_of_member_that_restarts_before_its_position_is_stored() {
    run_fixture(async |fixture @ Fixture { cluster, volume, voters, .. }| {
        fixture.stop_third_member();
        let (rule_id, accepts) = (fixture.hold_positions(), record_requests::<Accept>(cluster));
        let positions = cluster.network().wait_for_message(Message::is_request::<StorePositions>);
        let restart_voter = async {
            positions.await;
            cluster.kill_process(&voters[0]);
            cluster.start_process(&voters[0]);
            cluster.network().remove_rule(rule_id);
        };

        let ((), data) = join(restart_voter, write_data(volume, 0, BLOCK, 2)).await;

        let count = accepts.borrow().iter().filter(|(name, _)| **name == voters[0]).count();
        assert!(count > 1, "accept_count={count}");
        assert_content(volume, 0, &data).await;
    });
}

#[test]
fn takes_vote_of_returning_member_while_voter_is_paused() {
    run_fixture(async |fixture @ Fixture { cluster, volume, voters, third, .. }| {
        let earlier_ballot = fixture.get_state(third).ballot;
        fixture.stop_third_member();
        let positions = cluster.network().wait_for_message(Message::is_request::<StorePositions>);
        let replace_voter = async {
            positions.await;
            cluster.pause_process(&voters[0]);
            cluster.start_process(third);
            wait_until(TIMEOUT, || {
                let node = cluster.get_node(third).filter(|node| node.is_voting(GroupId::ZERO));
                node.map(drop).ok_or(format!("{third} abstains"))
            })
            .await;
            Instant::now()
        };

        let (quorum_time, _) = join(replace_voter, write_data(volume, 0, BLOCK, 3)).await;

        let duration = quorum_time.elapsed();
        assert!(duration < Duration::from_secs(1), "duration={duration:?}");
        assert!(fixture.get_state(third).ballot > earlier_ballot);
    });
}

#[test]
fn completes_write_on_later_voters_if_voter_pauses_during_change() {
    for has_controllers in [true, false] {
        run_fixture(async |fixture @ Fixture { cluster, volume, voters, third, .. }| {
            let (network, earlier_ballot) = (cluster.network(), fixture.get_state(third).ballot);
            let rule_id = fixture.add_rule::<VoteOnChanges>(RuleAction::Drop);
            let vote = network.wait_for_message(Message::is_request::<VoteOnChanges>);
            cluster.administer_node(third, NodeCommand::Drain).await.unwrap();
            vote.await;
            let positions = network.wait_for_message(|message| {
                message.is_request::<StorePositions>() && message.is_from("first")
            });
            let end_change = async {
                positions.await;
                cluster.pause_process(&voters[1]);
                if !has_controllers {
                    cluster.list_controller_names().iter().for_each(|it| cluster.kill_process(it));
                }
                sleep(2 * SILENT_MEMBER_TIMEOUT).await;
                network.remove_rule(rule_id);
            };

            join(end_change, write_data(volume, 0, BLOCK, 2)).await;

            let holder_count = fixture.count_holders(earlier_ballot);
            assert!(holder_count >= QUORUM_SIZE, "holder_count={holder_count}");
        });
    }
}

#[test]
fn completes_write_on_current_members_if_both_voters_leave() {
    run_fixture(async |fixture @ Fixture { cluster, volume, voters, third, .. }| {
        let (network, earlier_ballot) = (cluster.network(), fixture.get_state(third).ballot);
        let members =
            voters.each_ref().map(|it| cluster.get_node(it).unwrap().get_member().unwrap());
        let third = third.clone();
        network.add_rule(RuleAction::Drop, move |message| {
            let is_third_vote = message.is_to(&third) && message.is_request::<Accept>();
            let is_position = message.decode_request::<StorePositions>().is_some_and(|request| {
                request.positions.iter().any(|position| members.contains(&position.member))
            });
            message.is_from("first") && (is_third_vote || is_position)
        });
        let positions = network.wait_for_message(Message::is_request::<StorePositions>);
        let drain_voters = async {
            positions.await;
            for name in voters {
                cluster.administer_node(name, NodeCommand::Drain).await.unwrap();
            }
        };

        join(drain_voters, write_data(volume, 0, BLOCK, 2)).await;

        let holder_count = fixture.count_holders(earlier_ballot);
        assert!(holder_count >= QUORUM_SIZE, "holder_count={holder_count}");
    });
}

#[test]
fn completes_write_whose_ballot_reader_raises_before_its_certificate() {
    run_fixture(async |fixture @ Fixture { cluster, volume, voters, key, .. }| {
        fixture.stop_third_member();
        let reader = cluster.connect_client("rack-1", create_config("second"));
        let read_volume = reader.open_volume("disk").await.unwrap();
        let rule_id = cluster.network().add_rule(RuleAction::Hold, |message| {
            message.is_request::<StorePositions>() && message.is_from("first")
        });
        let positions = cluster.network().wait_for_message(Message::is_request::<StorePositions>);
        let resolve_block = async {
            positions.await;
            let ballot = fixture.get_state(&voters[0]).ballot;
            reader.cluster().resolve_block(*key, ballot, None).await.unwrap();
            cluster.network().remove_rule(rule_id);
        };

        let ((), data) = join(resolve_block, write_data(volume, 0, BLOCK, 3)).await;

        assert_content(&read_volume, 0, &data).await;
    });
}

#[test]
fn marks_no_block_of_retried_write_before_its_certificate() {
    run_fixture(async |fixture @ Fixture { cluster, client, volume, voters, key, .. }| {
        fixture.stop_third_member();
        // With credits, the next write sends its accepts at once.
        raise_credit_window(volume).await;
        let ballot = fixture.get_state(&voters[0]).ballot;
        let next_ballot = Ballot { sequence: ballot.sequence + 1, ..ballot };
        client.cluster().resolve_block(*key, next_ballot, None).await.unwrap();
        client.cluster().flush_commit_marks().await;
        let (rule_id, marks) = (fixture.hold_positions(), record_requests::<Commit>(cluster));
        let mut write = pin!(write_data(volume, 0, 2 * BLOCK, 3));

        assert_pending(write.as_mut()).await;

        assert_eq!(fixture.get_state(&voters[0]).ballot.get_rejection_count(), 1);
        assert!(marks.borrow().is_empty(), "marks={marks:?}");
        cluster.network().remove_rule(rule_id);
        assert_content(volume, 0, &write.await).await;
    });
}

#[test]
fn acknowledges_unchanged_discard_only_after_certificate_of_earlier_one() {
    run_fixture(async |fixture @ Fixture { cluster, volume, .. }| {
        fixture.stop_third_member();
        let rule_id = fixture.hold_positions();
        let positions = cluster.network().wait_for_message(Message::is_request::<StorePositions>);
        let repeat_discard = async {
            positions.await;
            fixture.assert_awaits_rule(rule_id, volume.discard(0, BLOCK)).await
        };

        let results = join(repeat_discard, volume.discard(0, BLOCK)).await;

        assert!(matches!(results, (Ok(()), Ok(()))), "results={results:?}");
    });
}

/// Checks a read of a write that is pending on the first `holder_count` voters.
fn check_read_awaits_certificate(holder_count: usize) {
    run_fixture(async |fixture @ Fixture { cluster, voters, .. }| {
        let reader = open_as(cluster, "second", "disk").await;
        assert_content(&reader, 0, &generate_data(1, BLOCK)).await;
        fixture.stop_third_member();
        fixture.stop_background_resolution();
        fixture.abandon_write(&voters[..holder_count]).await;
        // The reader cannot have the silent writer fenced, which would make it resolve the block.
        cluster.list_controller_names().iter().for_each(|name| cluster.kill_process(name));
        let (rule_id, data) = (fixture.hold_positions(), generate_data(2, BLOCK));
        let positions = cluster.network().wait_for_message(|message| {
            message.is_request::<StorePositions>() && message.is_from("second")
        });
        // With a prepare, the test would observe that phase's certificate instead.
        cluster.network().add_observer(|message| assert!(!message.is_request::<Prepare>()));
        let mut read = pin!(assert_content(&reader, 0, &data));

        tokio::select! {
            biased;
            () = &mut read => panic!("the read has stored no position"),
            _ = positions => assert_pending(read.as_mut()).await,
        }

        assert_eq!(fixture.count_marked_voters(), 0);
        cluster.network().remove_rule(rule_id);
        read.await;
    });
}

#[test]
fn returns_unmarked_record_of_two_members_only_after_its_certificate() {
    check_read_awaits_certificate(2);
}

#[test]
fn returns_written_back_record_only_after_its_certificate() {
    check_read_awaits_certificate(1);
}

#[test]
fn stores_no_position_for_marked_or_unwritten_block() {
    run_fixture(async |fixture @ Fixture { cluster, volume, .. }| {
        fixture.stop_third_member();
        let requests = record_requests::<StorePositions>(cluster);

        assert_content(volume, 0, &generate_data(1, BLOCK)).await;
        assert_zeros(volume, STRIPE, BLOCK).await;

        assert_eq!(requests.borrow().len(), 0);
    });
}

#[test]
fn starts_second_phase_only_after_certificate_of_prepare() {
    run_fixture(async |fixture @ Fixture { cluster, client, key, .. }| {
        fixture.stop_third_member();
        let (rule_id, accepts) = (fixture.hold_positions(), record_requests::<Accept>(cluster));
        let ballot = fixture.get_state(&fixture.voters[0]).ballot;
        let mut resolution = pin!(client.cluster().resolve_block(*key, ballot, None));

        assert_pending(resolution.as_mut()).await;

        assert_eq!(accepts.borrow().len(), 0);
        cluster.network().remove_rule(rule_id);
        resolution.await.unwrap();
    });
}

/// After a rollback of a voter, the third member can be the only one to report a decided record.
#[test]
fn evaluates_third_reply_that_certifies_prepare() {
    run_fixture(async |fixture @ Fixture { cluster, third, key, .. }| {
        let reader = cluster.connect_client("rack-1", create_config("second"));
        reader.open_volume("disk").await.unwrap();
        fixture.stop_background_resolution();
        fixture.abandon_write(std::slice::from_ref(third)).await;
        let (pending, third) = (fixture.get_state(third), third.clone());
        fixture.hold_positions();
        let rule_id = cluster.network().add_rule(RuleAction::Hold, move |message| {
            message.is_request::<Prepare>() && message.is_to(&third)
        });
        let resolution = reader.cluster().resolve_block(*key, pending.ballot, None);

        let resolution = fixture.assert_awaits_rule(rule_id, resolution).await.unwrap();

        assert_eq!(resolution.record, pending.record);
    });
}

/// Runs `scenario` with a reader after an unclean detach, while the third member is down and the
/// reader's positions are held.
fn run_after_unclean_detach(scenario: impl AsyncFnOnce(&Fixture, &Volume, RuleId)) {
    run_fixture(async |fixture @ Fixture { cluster, voters, .. }| {
        fixture.stop_third_member();
        fixture.stop_background_resolution();
        fixture.abandon_write(&voters[..1]).await;
        cluster.end_attachment("disk").await;
        let reader = open_as(cluster, "second", "disk").await;
        scenario(fixture, &reader, fixture.hold_positions()).await;
    });
}

#[test]
fn relies_on_floors_only_after_their_certificate() {
    run_after_unclean_detach(async |fixture, reader, rule_id| {
        let floor = fixture.cluster.network().wait_for_message(Message::is_reply::<RaiseFloor>);
        let mut first_read = pin!(assert_zeros(reader, STRIPE, BLOCK));
        assert_pending(first_read.as_mut()).await;
        timeout(Duration::ZERO, floor).await.expect("the first read has raised the floors");

        fixture.assert_awaits_rule(rule_id, assert_zeros(reader, 2 * STRIPE, BLOCK)).await;

        first_read.await;
    });
}

#[test]
fn lists_holes_only_after_certificate_of_floors() {
    run_after_unclean_detach(async |fixture, reader, rule_id| {
        let listing = reader.list_extents(STRIPE, 1000 * STRIPE);

        fixture.assert_awaits_rule(rule_id, listing).await.unwrap();
    });
}

#[test]
fn recovers_lost_marks_only_after_certificate() {
    run_fixture(async |fixture @ Fixture { cluster, voters, .. }| {
        fixture.stop_third_member();
        fixture.abandon_write(voters).await;
        let (rule_id, ballot) = (fixture.hold_positions(), fixture.get_state(&voters[0]).ballot);

        cluster.network().wait_for_message(Message::is_reply::<ReadEntries>).await;
        sleep(HOLD_DURATION).await;

        assert_eq!(fixture.count_marked_voters(), 0);
        cluster.network().remove_rule(rule_id);
        for name in voters {
            fixture.wait_for_state(name, |state| state.is_committed).await;
            assert_eq!(fixture.get_state(name).ballot, ballot, "the mark needs no resolution");
        }
    });
}

#[test]
fn decides_change_with_two_votes_only_after_certificate() {
    run_fixture(async |fixture @ Fixture { cluster, third, .. }| {
        let network = cluster.network();
        let vote = network.wait_for_message(Message::is_request::<VoteOnChanges>);
        fixture.stop_third_member();
        let hold_positions = async {
            vote.await;
            fixture.hold_positions()
        };
        let (rule_id, result) = join(hold_positions, cluster.remove_node(third)).await;
        result.unwrap();
        let is_changing = || {
            let nodes = cluster.list_running_nodes();
            let get_group =
                |index: usize| *nodes[index].cluster().state().get_group(GroupId::ZERO).unwrap();
            let latest = (0..nodes.len()).map(get_group).max_by_key(|group| group.epoch);
            latest.unwrap().change.is_some()
        };

        sleep(HOLD_DURATION).await;

        assert!(is_changing(), "the change has ended without a certificate");
        network.remove_rule(rule_id);
        wait_until(TIMEOUT, || (!is_changing()).then_some(()).ok_or("no decision".into())).await;
    });
}

#[test]
fn stores_fence_with_two_votes_only_after_certificate() {
    run_fixture(async |fixture @ Fixture { cluster, .. }| {
        fixture.stop_third_member();
        let rule_id = fixture.hold_positions();

        fixture.assert_awaits_rule(rule_id, cluster.end_attachment("disk")).await;
    });
}

/// Promise 3 holds for two members alone. The other processes refuse connections or are silent.
#[test]
fn reads_with_only_two_members_after_writer_has_died() {
    for (holder_count, is_silent) in [(1, false), (1, true), (2, false), (2, true)] {
        run_fixture(async |fixture @ Fixture { cluster, volume, voters, .. }| {
            let reader = open_as(cluster, "second", "disk").await;
            fixture.stop_third_member();
            let rule_id = fixture.add_rule::<Commit>(RuleAction::Drop);
            let acknowledged = write_data(volume, STRIPE, BLOCK, 3).await;
            for name in fixture.list_other_names() {
                if is_silent { cluster.pause_process(&name) } else { cluster.kill_process(&name) }
            }
            fixture.abandon_write(&voters[..holder_count]).await;
            cluster.network().remove_rule(rule_id);

            for _ in 0..3 {
                assert_content(&reader, STRIPE, &acknowledged).await;
                assert_content(&reader, 0, &generate_data(2, BLOCK)).await;
                sleep(PENDING_TIMEOUT).await;
            }

            assert_eq!(fixture.count_marked_voters(), 0, "a mark needs the witnesses");
        });
    }
}

/// Zeros over zeros send no accept, so the read of their base is their only certificate.
#[test]
fn acknowledges_no_write_without_witnesses_and_leader() {
    run_fixture(async |fixture @ Fixture { cluster, volume, .. }| {
        fixture.stop_third_member();
        fixture.add_rule::<Commit>(RuleAction::Drop);
        volume.discard(0, BLOCK).await.unwrap();
        let names = fixture.list_other_names();
        names.iter().for_each(|name| cluster.kill_process(name));
        let mut discard = pin!(volume.discard(0, BLOCK));
        let mut write = pin!(write_data(volume, STRIPE, BLOCK, 2));

        assert_zeros(volume, 0, BLOCK).await;
        assert_pending(discard.as_mut()).await;
        assert_pending(write.as_mut()).await;

        names.iter().for_each(|name| cluster.start_process(name));
        join(discard, write).await.0.unwrap();
    });
}
