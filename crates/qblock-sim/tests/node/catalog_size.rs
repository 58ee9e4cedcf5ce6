//! The space that nodes allocate for the catalog, and the size of its changes.

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use qblock_protocol::message::control::{Heartbeat, PollSession, VolumeCommand};
use qblock_protocol::message::repair::CompareDigests;
use qblock_protocol::message::session::{PushSignedState, PushState};
use qblock_protocol::{ClusterState, Revision, SignedUpdate, VolumeEntry};
use qblock_sim::{Cluster, ClusterOptions, Message, RuleAction};
use tokio::time::sleep;

use crate::{READER, VOLUME, WRITER, create_options, write_blocks};

#[test]
fn accepts_volumes_until_catalog_reaches_sixteenth_of_quota() {
    /// Above the estimate for a volume with a short name.
    const VOLUME_BYTES: u64 = 256;
    let options = ClusterOptions { node_slot_counts: vec![100; 3], ..Default::default() };
    Cluster::run(options, async |cluster| {
        let mut volume_count = 0;
        let get_warning = async || {
            let status = cluster.fetch_status().await.unwrap();
            let warning = status.activities.into_iter().find(|it| it.contains("the catalog is at"));
            (100 * status.catalog.catalog_bytes / status.catalog.catalog_limit_bytes, warning)
        };

        let error = loop {
            if volume_count % 50 == 0 {
                let (percent, warning) = get_warning().await;
                assert_eq!(
                    warning.is_some(),
                    percent >= 80,
                    "percent={percent} warning={warning:?}"
                );
            }
            match cluster.create_volume(&format!("disk-{volume_count}"), false).await {
                Ok(()) => volume_count += 1,
                Err(error) => break error,
            }
        };

        assert!(error.to_string().contains("catalog have reached"), "error={error}");
        let (percent, warning) = get_warning().await;
        assert_eq!(percent, 100);
        assert!(warning.unwrap().contains("give node \"node-0\" more space"));
        // Nodes report 15/16 of their space, and allocate none for less than a page.
        let expected_count = cluster.compute_quota_bytes(100) / 16 * 7 / 8 / VOLUME_BYTES;
        assert!(volume_count >= expected_count, "{volume_count} < {expected_count}: {error}");
    });
}

async fn create_snapshot(cluster: &Cluster, index: usize) {
    let snapshot_name = format!("hourly-20270109T{index:06}Z");
    cluster
        .administer_volume(VOLUME, VolumeCommand::CreateSnapshot { snapshot_name })
        .await
        .unwrap();
}

fn get_entry(state: &ClusterState) -> Option<Arc<VolumeEntry>> {
    state.find_volume(VOLUME).cloned()
}

/// Returns the size of the largest volume update in any later reply to a heartbeat or poll.
fn observe_largest_update(cluster: &Cluster) -> Rc<Cell<usize>> {
    let largest_bytes = Rc::new(Cell::new(0));
    let observed = largest_bytes.clone();
    cluster.network().add_observer(move |message| {
        let heartbeat = message.decode_reply::<Heartbeat>().and_then(|it| it.ok()?.ok());
        let poll = message.decode_reply::<PollSession>().and_then(|it| it.ok()?.ok());
        let update = heartbeat.map(|it| it.update).or(poll.map(|it| it.update.decode()));
        if let Some(update) = update.filter(|it| it.iter_changed_volumes().next().is_some()) {
            observed.update(|bytes| bytes.max(SignedUpdate::new(&update, |_| None).count_bytes()));
        }
    });
    largest_bytes
}

#[test]
fn distributes_changes_in_300_bytes_and_rebuilds_all_snapshots_from_them() {
    Cluster::run(ClusterOptions { uses_raft: true, ..create_options(100, 2) }, async |cluster| {
        cluster.create_volume(VOLUME, false).await.unwrap();
        cluster.read(READER, VOLUME, 0..1).await.unwrap();
        cluster.close_volume(READER, VOLUME).await.unwrap();
        for index in 0..42 {
            create_snapshot(&cluster, index).await;
        }
        sleep(Duration::from_secs(5)).await;
        let largest_bytes = observe_largest_update(&cluster);
        // The nodes would otherwise get the whole entry from the command's sender.
        let rule_id = cluster.network().add_rule(RuleAction::Drop, |message| {
            message.is_request::<PushState>() && !message.sender.starts_with("controller")
        });

        cluster.write(WRITER, VOLUME, 0..1).await.unwrap();
        sleep(Duration::from_secs(5)).await;
        let snapshot_name = "hourly-20270109T000042Z".into();
        let command = VolumeCommand::CreateSnapshot { snapshot_name };
        cluster.administer_volume(VOLUME, command).await.ok();
        sleep(Duration::from_secs(5)).await;
        let snapshot_name = "hourly-20270109T000007Z".into();
        let command = VolumeCommand::DeleteSnapshot { snapshot_name };
        cluster.administer_volume(VOLUME, command).await.unwrap();
        sleep(Duration::from_secs(5)).await;

        assert!((1..=300).contains(&largest_bytes.get()), "largest_bytes={largest_bytes:?}");
        let expected = get_entry(&cluster.borrow_state()).unwrap().snapshots.clone();
        assert_eq!((expected.len(), expected[41].layer_id.get()), (42, 42));
        cluster.network().remove_rule(rule_id);
        cluster.list_controller_names().iter().for_each(|name| cluster.kill_process(name));
        for name in ["node-0", "node-1", "node-2"] {
            cluster.kill_process(name);
            cluster.start_process(name);
        }
        cluster.rebuild_controllers().await.unwrap();
        assert_eq!(get_entry(&cluster.borrow_state()).unwrap().snapshots, expected);
    });
}

#[test]
fn reads_from_nodes_that_lack_the_base_of_a_relayed_delta() {
    Cluster::run(create_options(100, 2), async |cluster| {
        cluster.create_volume(VOLUME, false).await.unwrap();
        let value = cluster.write(WRITER, VOLUME, 0..1).await.unwrap();
        cluster.close_volume(WRITER, VOLUME).await.unwrap();
        cluster.read(READER, VOLUME, 0..1).await.unwrap();
        sleep(Duration::from_secs(5)).await;
        cluster.network().add_rule(RuleAction::Drop, |message| {
            message.is_reply::<Heartbeat>()
                || (message.is_request::<PushState>() && !message.is_from(READER))
        });
        for index in 0..2 {
            let command = VolumeCommand::CreateSnapshot { snapshot_name: index.to_string() };
            cluster.administer_volume(VOLUME, command).await.ok();
            sleep(Duration::from_secs(1)).await;
        }
        assert_eq!(get_entry(&cluster.borrow_state()).unwrap().snapshots.len(), 2);
        cluster.list_controller_names().iter().for_each(|name| cluster.kill_process(name));

        let result = cluster.read(READER, VOLUME, 0..1).await;

        assert_eq!(result.unwrap(), [value]);
    });
}

#[test]
fn offers_new_claim_to_few_further_nodes_if_first_group_is_late() {
    let options = ClusterOptions { node_slot_counts: vec![100; 40], ..create_options(100, 64) };
    Cluster::run(options, async |cluster| {
        cluster.create_volume(VOLUME, false).await.unwrap();
        let receivers = Rc::new(RefCell::new(BTreeSet::new()));
        let observed = receivers.clone();
        cluster.network().add_observer(move |message| {
            if message.is_request::<PushSignedState>() {
                observed.borrow_mut().insert(message.receiver.clone());
            }
        });
        let is_reply = |message: &Message| message.is_reply::<PushSignedState>();
        let first_reply = cluster.network().wait_for_message(is_reply);
        let rule_id = cluster.network().add_rule(RuleAction::Hold, is_reply);
        let release_replies = async {
            first_reply.await;
            sleep(Duration::from_millis(700)).await;
            cluster.network().remove_rule(rule_id);
        };

        let (result, ()) = tokio::join!(cluster.read(READER, VOLUME, 0..1), release_replies);

        result.unwrap();
        let node_count = receivers.borrow().len();
        assert!((4..=21).contains(&node_count), "node_count={node_count}");
    });
}

#[test]
fn asks_partners_for_state_only_without_heartbeat_replies() {
    let options = ClusterOptions { node_slot_counts: vec![100; 9], ..create_options(100, 3) };
    Cluster::run(options, async |cluster| {
        cluster.create_volume(VOLUME, false).await.unwrap();
        sleep(Duration::from_secs(20)).await;
        let requests = Rc::new(RefCell::new(BTreeSet::new()));
        let observed = requests.clone();
        cluster.network().add_observer(move |message| {
            let request = message.decode_request::<CompareDigests>();
            observed.borrow_mut().extend(request.map(|it| it.known_revision < Revision::MAX));
        });
        let list_state_requests = async |block_index| {
            requests.take();
            write_blocks(&cluster, [block_index]).await;
            sleep(Duration::from_secs(20)).await;
            Vec::from_iter(requests.take())
        };

        assert_eq!(list_state_requests(0).await, [false]);
        cluster.network().add_rule(RuleAction::Drop, Message::is_reply::<Heartbeat>);
        sleep(Duration::from_secs(5)).await;
        assert_eq!(list_state_requests(1).await, [true]);
    });
}
