//! The ways in which queues could break the protocol. Each connection has room for one request.

use std::cell::RefCell;
use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use futures::future::{Either, join_all, select};
use qblock_client::ClientConfig;
use qblock_protocol::message::block::{Accept, Commit, Read};
use qblock_protocol::message::control::VolumeCommand;
use qblock_protocol::{GroupId, PAGES_PER_BLOCK, RecordKind};
use qblock_sim::{Cluster, ClusterOptions, RuleAction, RuleId, wait_until};
use tokio::time::{sleep, timeout};

const WRITER: &str = "gateway-0";
const READER: &str = "gateway-1";
const VOLUME: &str = "disk";
const LAGGING_NODE: &str = "node-0";
const SECOND: Duration = Duration::from_secs(1);

fn get_pages(block_index: u64) -> Range<u64> {
    block_index * PAGES_PER_BLOCK as u64..(block_index + 1) * PAGES_PER_BLOCK as u64
}

/// Runs `scenario` on three nodes that hold the first eight blocks of [`VOLUME`].
fn run_scenario(scenario: impl AsyncFnOnce(&Rc<Cluster>)) {
    let options = ClusterOptions {
        node_slot_counts: vec![200; 3],
        max_window_bytes: 1,
        configure_node: |config, _| config.membership.purge_interval = SECOND / 2,
        ..ClusterOptions::default()
    };
    Cluster::run(options, async |cluster| {
        cluster.create_volume(VOLUME, false).await.unwrap();
        cluster.write(WRITER, VOLUME, 0..get_pages(7).end).await.unwrap();
        cluster.wait_until_healed().await;
        scenario(&cluster).await;
    });
}

/// Fills the writer's window for [`LAGGING_NODE`] until the returned rule is removed.
async fn fill_window(cluster: &Rc<Cluster>) -> RuleId {
    let rule_id = cluster.network().add_rule(RuleAction::Hold, |message| {
        message.is_from(LAGGING_NODE) && message.is_to(WRITER) && message.is_reply::<Accept>()
    });
    cluster.write(WRITER, VOLUME, get_pages(7)).await.unwrap();
    rule_id
}

/// Records the later accepts from the writer to [`LAGGING_NODE`].
fn record_accepts(cluster: &Cluster) -> Rc<RefCell<Vec<Accept>>> {
    let accepts = Rc::<RefCell<Vec<_>>>::default();
    let log = accepts.clone();
    cluster.network().add_observer(move |message| {
        let is_recorded = message.is_from(WRITER) && message.is_to(LAGGING_NODE);
        log.borrow_mut().extend(message.decode_request().filter(|_| is_recorded));
    });
    accepts
}

fn count_first_block_entries(cluster: &Cluster) -> usize {
    let nodes = cluster.list_running_nodes();
    let entries = nodes.iter().flat_map(|node| node.list_entries(GroupId::ZERO));
    entries.filter(|(key, _)| key.block_index.get() == 0).count()
}

#[test]
fn refuses_queued_third_copy_after_its_discard_was_purged() {
    run_scenario(async |cluster| {
        let get_epoch = || cluster.borrow_state().get_group(GroupId::ZERO).unwrap().epoch;
        let (rule_id, epoch) = (fill_window(cluster).await, get_epoch());
        let accepts = record_accepts(cluster);
        cluster.network().add_rule(RuleAction::Drop, |message| {
            let accept = message.decode_request::<Accept>().filter(|_| message.is_to(LAGGING_NODE));
            message.is_from(WRITER)
                && accept
                    .is_some_and(|accept| accept.proposals[0].record.kind != RecordKind::Payload)
        });
        cluster.write(WRITER, VOLUME, get_pages(0)).await.unwrap();
        cluster.discard(WRITER, VOLUME, get_pages(0)).await.unwrap();
        let check_purge = || match count_first_block_entries(cluster) {
            0 => Ok(()),
            entry_count => Err(format!("entry_count={entry_count}")),
        };
        wait_until(4 * SECOND, check_purge).await;
        assert!(accepts.borrow().is_empty());

        cluster.network().remove_rule(rule_id);
        sleep(SECOND / 10).await;

        assert_eq!(accepts.borrow()[0].header.group_epoch, epoch);
        assert_eq!(count_first_block_entries(cluster), 0);
        assert_eq!(cluster.read(READER, VOLUME, 0..1).await.unwrap(), [0]);
    });
}

#[test]
fn sends_required_write_before_third_copies_except_those_of_its_block() {
    run_scenario(async |cluster| {
        let rule_id = fill_window(cluster).await;
        let accepts = record_accepts(cluster);
        for block_index in [0, 1, 2, 3, 4, 5, 6, 6] {
            let page_index = get_pages(block_index).start;
            cluster.write(WRITER, VOLUME, page_index..page_index + 1).await.unwrap();
        }
        cluster.pause_process("node-1");
        let write = cluster.write(WRITER, VOLUME, get_pages(6).start..get_pages(6).start + 1);
        sleep(SECOND / 10).await;

        cluster.network().remove_rule(rule_id);
        write.await.unwrap();

        let proposals = accepts.take().into_iter().flat_map(|accept| accept.proposals);
        let sent: Vec<_> =
            proposals.map(|item| (item.key.block_index.get(), item.ballot)).collect();
        let ballots = sent.iter().filter(|(block_index, _)| *block_index == 6).map(|item| item.1);
        assert!(ballots.is_sorted(), "sent={sent:?}");
        // Third copies continue while the write stores its positions.
        let required_index = sent.iter().rposition(|(block_index, _)| *block_index == 6).unwrap();
        let awaited = &sent[..sent.len().min(required_index + 2)];
        assert!(awaited.iter().all(|(block_index, _)| *block_index != 5), "sent={sent:?}");
        assert_eq!(cluster.get_node(LAGGING_NODE).unwrap().get_counters().block_required_count, 0);
    });
}

#[test]
fn sends_commit_marks_and_fences_while_window_is_full() {
    run_scenario(async |cluster| {
        let mark = cluster.network().wait_for_message(|message| {
            let commit = message.decode_request::<Commit>().filter(|_| message.is_to(LAGGING_NODE));
            commit.is_some_and(|commit| {
                commit.marks.iter().any(|mark| mark.key.block_index.get() == 7)
            })
        });
        cluster.write(WRITER, VOLUME, get_pages(7)).await.unwrap();
        // A third member's mark is queued only after its reply, which can follow the quorum.
        sleep(SECOND / 100).await;
        cluster.network().add_rule(RuleAction::Hold, |message| {
            message.is_from(LAGGING_NODE) && message.is_reply::<Accept>()
        });
        cluster.write(WRITER, VOLUME, get_pages(0)).await.unwrap();
        timeout(SECOND / 10, mark).await.expect("a mark needs no window");
        cluster.pause_process("node-1");

        let command = VolumeCommand::CreateSnapshot { snapshot_name: "base".into() };
        let result = timeout(4 * SECOND, cluster.administer_volume(VOLUME, command)).await;

        assert!(matches!(result, Ok(Ok(_))), "result={result:?}");
    });
}

#[test]
fn frees_window_of_read_whose_caller_has_left() {
    run_scenario(async |cluster| {
        let client = cluster.connect_client("rack-0", ClientConfig::default());
        let volume = client.open_volume(VOLUME).await.unwrap();
        for _ in 0..8 {
            volume.read(0, 1).await.unwrap();
        }
        let request = cluster.network().wait_for_message(|message| message.is_request::<Read>());
        assert!(matches!(
            select(Box::pin(request), Box::pin(volume.read(0, 1))).await,
            Either::Left(_)
        ));

        timeout(SECOND / 10, volume.read(0, 1)).await.expect("the windows are free").unwrap();
    });
}

#[test]
fn completes_overlapping_writes_that_wait_for_limit_locks_and_windows() {
    run_scenario(async |cluster| {
        let command = VolumeCommand::Set { max_iops: Some(40), max_bandwidth: None, pool: None };
        cluster.administer_volume(VOLUME, command).await.unwrap();
        sleep(SECOND / 10).await;
        // Each write spans two stripes, and overlaps its neighbors.
        let writes = (0..40).map(|index| {
            let start = get_pages(14).start + index * 7 % 32;
            cluster.write(WRITER, VOLUME, start..start + 40)
        });

        let results = timeout(3 * SECOND, join_all(writes)).await.expect("no write is blocked");

        assert!(results.iter().all(Result::is_ok), "results={results:?}");
        cluster.read(READER, VOLUME, get_pages(14).start..get_pages(19).end).await.unwrap();
        cluster.wait_until_healed().await;
    });
}
