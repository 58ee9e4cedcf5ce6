//! The durable marks and witnesses that precede the reply to a request with two votes (R9, R17).

use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use futures::future::join;
use qblock_client::{Client, Volume};
use qblock_protocol::message::block::{Accept, Commit, CommitDurably};
use qblock_protocol::message::change::VoteOnChanges;
use qblock_protocol::message::control::NodeCommand;
use qblock_protocol::message::session::StoreWitnesses;
use qblock_protocol::timeouts::SILENT_MEMBER_TIMEOUT;
use qblock_protocol::{Ballot, BlockKey, GroupId, QUORUM_SIZE};
use qblock_sim::{Cluster, ClusterOptions, Message, RuleAction, RuleId, wait_until};
use tokio::time::{Instant, sleep, timeout};

use crate::support::{
    BLOCK, TIMEOUT, assert_content, create_config, create_options, generate_data, get_head_key,
    open_as, record_requests, run_scenario, write_data,
};

/// Shorter than any timeout after which a client continues without a reply.
const HOLD_DURATION: Duration = Duration::from_millis(500);

fn run_with_witnesses(scenario: impl AsyncFnOnce(&Rc<Cluster>, &Client, Volume)) {
    let options = ClusterOptions { persists_witnesses: true, ..create_options(&[400; 3]) };
    run_scenario(options, create_config("first"), scenario);
}

/// Runs `scenario` on one group with two spare nodes, after a write of the first block.
fn run_with_spare_nodes(scenario: impl AsyncFnOnce(&Rc<Cluster>, &Volume)) {
    let options =
        ClusterOptions { persists_witnesses: true, group_count: 1, ..create_options(&[400; 5]) };
    run_scenario(options, create_config("first"), async |cluster, _, volume| {
        write_data(&volume, 0, BLOCK, 1).await;
        sleep(HOLD_DURATION).await;
        scenario(cluster, &volume).await;
    });
}

/// Counts the nodes that vote in the only group and have a committed record above `ballot`.
fn count_marked_voters(cluster: &Cluster, key: BlockKey, ballot: Ballot) -> usize {
    let nodes = cluster.list_running_nodes();
    let records = (nodes.iter().filter(|node| node.is_voting(GroupId::ZERO)))
        .filter_map(|node| node.store().get_committed_record(key));
    records.filter(|&(stored_ballot, _)| stored_ballot > ballot).count()
}

/// Writes the first block, stops `node-2`, and writes it again. Returns its key.
async fn stop_third_member(cluster: &Cluster, volume: &Volume) -> BlockKey {
    write_data(volume, 0, BLOCK, 1).await;
    cluster.kill_process("node-2");
    write_data(volume, 0, BLOCK, 2).await;
    sleep(HOLD_DURATION).await;
    get_head_key(cluster, volume, 0)
}

fn get_committed_ballot(cluster: &Cluster, name: &str, key: BlockKey) -> Ballot {
    cluster.get_node(name).unwrap().store().get_committed_record(key).unwrap().0
}

fn hold_witnesses(cluster: &Cluster) -> RuleId {
    cluster.network().add_rule(RuleAction::Hold, Message::is_request::<StoreWitnesses>)
}

/// An open bug; see `journal/bug-forced-removal-gives-up-acknowledged-write.md`.
#[test]
#[should_panic(expected = "more than one synced round trip")]
fn writes_in_one_synced_round_trip_while_member_is_down() {
    run_with_witnesses(async |cluster, _, volume| {
        stop_third_member(cluster, &volume).await;
        let marks = cluster.network().wait_for_message(Message::is_request::<CommitDurably>);

        tokio::select! {
            _ = marks => panic!("more than one synced round trip: the write awaits CommitDurably"),
            _ = write_data(&volume, 0, BLOCK, 3) => {}
        }
    });
}

#[test]
fn acknowledges_write_only_with_marks_if_reader_has_raised_its_ballot() {
    run_with_witnesses(async |cluster, _, volume| {
        let (key, network) = (stop_third_member(cluster, &volume).await, cluster.network());
        let earlier_ballot = get_committed_ballot(cluster, "node-0", key);
        let reader = cluster.connect_client("rack-1", create_config("second"));
        reader.open_volume("disk").await.unwrap();
        network.add_rule(RuleAction::Drop, |message| {
            message.decode_request::<Commit>().is_some_and(|commit| {
                message.is_from("second") || commit.marks.iter().all(|mark| mark.ballot.round == 0)
            })
        });
        let rule_id = network.add_rule(RuleAction::Hold, Message::is_request::<CommitDurably>);
        let marks = network.wait_for_message(Message::is_request::<CommitDurably>);
        let resolve_block = async {
            let ballot = marks.await.decode_request::<CommitDurably>().unwrap().0.marks[0].ballot;
            reader.cluster().resolve_block(key, ballot, None).await.unwrap();
            network.remove_rule(rule_id);
        };

        join(resolve_block, write_data(&volume, 0, BLOCK, 3)).await;

        for name in ["node-0", "node-1"] {
            let ballot = get_committed_ballot(cluster, name, key);
            assert!(ballot > earlier_ballot, "{name} has no mark: ballot={ballot:?}");
        }
    });
}

#[test]
fn stores_mark_on_returning_member_while_voter_is_paused() {
    run_with_witnesses(async |cluster, _, volume| {
        let (key, network) = (stop_third_member(cluster, &volume).await, cluster.network());
        let earlier_ballot = get_committed_ballot(cluster, "node-0", key);
        let marks = network.wait_for_message(Message::is_request::<CommitDurably>);
        let replace_voter = async {
            marks.await;
            cluster.pause_process("node-0");
            cluster.start_process("node-2");
            wait_until(TIMEOUT, || {
                let group_id = key.compute_group_id(cluster.borrow_state().group_count());
                let is_voting = cluster.get_node("node-2").is_some_and(|it| it.is_voting(group_id));
                is_voting.then_some(()).ok_or("node-2 abstains".into())
            })
            .await;
            Instant::now()
        };

        let (quorum_time, _) = join(replace_voter, write_data(&volume, 0, BLOCK, 3)).await;

        let duration = quorum_time.elapsed();
        assert!(duration < Duration::from_secs(1), "duration={duration:?}");
        assert!(get_committed_ballot(cluster, "node-2", key) > earlier_ballot);
    });
}

#[test]
fn stores_mark_on_later_voter_if_voter_pauses_during_change() {
    for has_controllers in [true, false] {
        run_with_spare_nodes(async |cluster, volume| {
            let (key, network) = (get_head_key(cluster, volume, 0), cluster.network());
            let [first, second, leaving] = cluster.list_member_names(GroupId::ZERO);
            let earlier_ballot = get_committed_ballot(cluster, &first, key);
            let rule_id = network.add_rule(RuleAction::Drop, Message::is_request::<VoteOnChanges>);
            let vote = network.wait_for_message(Message::is_request::<VoteOnChanges>);
            cluster.administer_node(&leaving, NodeCommand::Drain).await.unwrap();
            vote.await;
            let marks = network.wait_for_message(Message::is_request::<CommitDurably>);
            let end_change = async {
                marks.await;
                cluster.pause_process(&second);
                if !has_controllers {
                    cluster.list_controller_names().iter().for_each(|it| cluster.kill_process(it));
                }
                sleep(2 * SILENT_MEMBER_TIMEOUT).await;
                network.remove_rule(rule_id);
            };

            join(end_change, write_data(volume, 0, BLOCK, 2)).await;

            let marked_count = count_marked_voters(cluster, key, earlier_ballot);
            assert!(marked_count >= QUORUM_SIZE, "marked_count={marked_count}");
        });
    }
}

#[test]
fn stores_marks_on_current_members_if_both_voters_leave() {
    run_with_spare_nodes(async |cluster, volume| {
        let (key, network) = (get_head_key(cluster, volume, 0), cluster.network());
        let [first, second, third] = cluster.list_member_names(GroupId::ZERO);
        let earlier_ballot = get_committed_ballot(cluster, &first, key);
        let voter_names = [first, second];
        let names = voter_names.clone();
        network.add_rule(RuleAction::Drop, move |message| {
            let is_third_vote = message.is_to(&third)
                && (message.decode_request::<Accept>())
                    .is_some_and(|accept| accept.proposals[0].ballot.round == 0);
            let is_mark = message.is_request::<CommitDurably>()
                && names.iter().any(|name| message.is_to(name));
            message.is_from("first") && (is_third_vote || is_mark)
        });
        let marks = network.wait_for_message(Message::is_request::<CommitDurably>);
        let drain_voters = async {
            marks.await;
            for name in &voter_names {
                cluster.administer_node(name, NodeCommand::Drain).await.unwrap();
            }
        };

        join(drain_voters, write_data(volume, 0, BLOCK, 2)).await;

        let marked_count = count_marked_voters(cluster, key, earlier_ballot);
        assert!(marked_count >= QUORUM_SIZE, "marked_count={marked_count}");
    });
}

#[test]
fn acknowledges_unchanged_discard_only_after_witnesses_of_earlier_one() {
    run_with_witnesses(async |cluster, _, volume| {
        stop_third_member(cluster, &volume).await;
        let rule_id = hold_witnesses(cluster);
        let witnesses = cluster.network().wait_for_message(Message::is_request::<StoreWitnesses>);
        let repeat_discard = async {
            witnesses.await;
            let mut discard = pin!(volume.discard(0, BLOCK));
            let result = timeout(HOLD_DURATION, &mut discard).await;
            assert!(result.is_err(), "the second discard has preceded the witnesses");
            cluster.network().remove_rule(rule_id);
            discard.await
        };

        let results = join(repeat_discard, volume.discard(0, BLOCK)).await;

        assert!(matches!(results, (Ok(()), Ok(()))), "results={results:?}");
    });
}

#[test]
fn returns_written_back_version_only_after_its_witnesses() {
    run_with_witnesses(async |cluster, _, volume| {
        let (key, network) = (stop_third_member(cluster, &volume).await, cluster.network());
        let reader = open_as(cluster, "second", "disk").await;
        network.add_rule(RuleAction::Hold, |message| {
            message.is_request::<Accept>() && message.is_from("first") && message.is_to("node-1")
        });
        let (rule_id, data) = (hold_witnesses(cluster), generate_data(3, BLOCK));
        let read_block = async {
            wait_until(TIMEOUT, || {
                let state = cluster.get_node("node-0").unwrap().store().get_state(key).unwrap();
                (!state.is_committed).then_some(()).ok_or(format!("state={state:?}"))
            })
            .await;
            let mut read = pin!(assert_content(&reader, 0, &data));
            let result = timeout(HOLD_DURATION, &mut read).await;
            assert!(result.is_err(), "the read has preceded the witnesses");
            network.remove_rule(rule_id);
            read.await;
        };

        tokio::select! {
            () = read_block => {}
            result = volume.write(0, data.clone()) => panic!("the write has ended: result={result:?}"),
        }
    });
}

#[test]
fn syncs_marks_of_blocks_that_retry_omits() {
    run_with_witnesses(async |cluster, client, volume| {
        let key = stop_third_member(cluster, &volume).await;
        let ballot = get_committed_ballot(cluster, "node-0", key);
        let next_ballot = Ballot { sequence: ballot.sequence + 1, ..ballot };
        client.cluster().resolve_block(key, next_ballot, None).await.unwrap();
        let requests = record_requests::<CommitDurably>(cluster);

        write_data(&volume, 0, 2 * BLOCK, 3).await;

        let marks = requests.borrow()[0].1.0.marks.clone();
        let rejection_counts = marks.iter().map(|mark| mark.ballot.get_rejection_count());
        assert_eq!(Vec::from_iter(rejection_counts), [1, 0], "marks={marks:?}");
    });
}
