//! What a joining node takes from the members, and from its own earlier state (R8).

use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

use qblock_protocol::message::block::{Accept, Admission, Prepare, ReadCopy, Stage};
use qblock_protocol::message::change::{FetchCurrentBlock, VoteOnChanges};
use qblock_protocol::message::control::{BeginChanges, Heartbeat, NodeCommand, VolumeCommand};
use qblock_protocol::{BLOCK_BYTES, BlockState, PAGE_BYTES, PAGES_PER_BLOCK, PageMask, Pages};
use qblock_sim::{Cluster, ClusterOptions, Message, RuleAction};
use qblock_store::SpaceClass;
use tokio::time::{Instant, sleep};

use crate::support::{
    GROUP_ID, OBSERVATION_PERIOD, READER, VOLUME, WRITER, create_volume_and_assign_roles,
    drain_node, drop_requests, get_usage, list_states, read_block, wait_until_member,
    wait_until_true, write_block,
};

/// Has `gateway` overwrite block 0 on `holder` alone, and ends its attachment.
async fn abandon_write(cluster: &Cluster, gateway: &'static str, holder: &str) {
    let (old_ballot, receiver) = (list_states(cluster, holder)[0].ballot, holder.to_owned());
    cluster.network().add_rule(RuleAction::Drop, move |message| {
        message.is_request::<Accept>() && message.is_from(gateway) && !message.is_to(&receiver)
    });
    drop(cluster.write(gateway, VOLUME, 0..PAGES_PER_BLOCK as u64));
    wait_until_true(|| list_states(cluster, holder)[0].ballot > old_ballot).await;
    cluster.kill_process(gateway);
    cluster.administer_volume(VOLUME, VolumeCommand::FORCED_DETACH).await.unwrap();
}

/// A second vote for the lower record would make it look committed.
#[test]
fn takes_higher_of_two_pending_records_whichever_member_holds_it() {
    for higher_index in 0..2 {
        Cluster::run(ClusterOptions::default(), async |cluster| {
            let roles = create_volume_and_assign_roles(&cluster).await;
            write_block(&cluster, 0).await;
            cluster.wait_until_healed().await;
            cluster.network().add_rule(RuleAction::Drop, |message| {
                let admission = message.decode_request::<Accept>().map(|accept| accept.admission);
                message.is_request::<Prepare>()
                    || matches!(admission, Some(Admission::WriteBack(_) | Admission::Repair))
            });
            let members = [&roles.first, &roles.second];
            abandon_write(&cluster, WRITER, members[1 - higher_index]).await;
            abandon_write(&cluster, READER, members[higher_index]).await;

            drain_node(&cluster, &roles.leaving).await;
            wait_until_member(&cluster, &roles.joining).await;

            let get_ballot = |name| list_states(&cluster, name)[0].ballot;
            assert_eq!(get_ballot(&roles.joining), get_ballot(members[higher_index]));
        });
    }
}

#[test]
fn takes_fence_from_members_when_no_heartbeat_delivers_it() {
    Cluster::run(ClusterOptions::default(), async |cluster| {
        let roles = create_volume_and_assign_roles(&cluster).await;
        let joining = roles.joining.clone();
        cluster.network().add_rule(RuleAction::Drop, move |message| {
            message.is_reply::<Heartbeat>() && message.is_to(&joining)
        });
        cluster.administer_volume(VOLUME, VolumeCommand::FORCED_DETACH).await.unwrap();
        read_block(&cluster, READER, 0).await;

        drain_node(&cluster, &roles.leaving).await;
        wait_until_member(&cluster, &roles.joining).await;

        let joined = cluster.get_node(&roles.joining).unwrap();
        assert_eq!(
            joined.cluster().state().find_volume(VOLUME),
            cluster.borrow_state().find_volume(VOLUME)
        );
    });
}

#[test]
fn keeps_leaving_member_that_does_not_supply_the_last_intact_payload() {
    Cluster::run(ClusterOptions::default(), async |cluster| {
        let roles = create_volume_and_assign_roles(&cluster).await;
        drop_requests::<Stage>(&cluster, &roles.first);
        drop_requests::<Accept>(&cluster, &roles.first);
        drop_requests::<ReadCopy>(&cluster, &roles.leaving);
        write_block(&cluster, 0).await;
        cluster.flip_last_payload_bit(&roles.second);

        drain_node(&cluster, &roles.leaving).await;
        sleep(OBSERVATION_PERIOD).await;

        assert_eq!(get_usage(&cluster, &roles.leaving).required_slots, 1);
        cluster.network().remove_faults();
        wait_until_member(&cluster, &roles.joining).await;
        cluster.wait_until_healed().await;
    });
}

#[test]
fn replaces_damaged_surplus_copy_before_activation() {
    Cluster::run(ClusterOptions::default(), async |cluster| {
        let roles = create_volume_and_assign_roles(&cluster).await;
        write_block(&cluster, 0).await;
        drain_node(&cluster, &roles.leaving).await;
        wait_until_member(&cluster, &roles.joining).await;
        cluster.flip_last_payload_bit(&roles.leaving);

        cluster.administer_node(&roles.leaving, NodeCommand::CancelDrain).await.unwrap();
        drain_node(&cluster, &roles.joining).await;
        wait_until_member(&cluster, &roles.leaving).await;

        let node = cluster.get_node(&roles.leaving).unwrap();
        let (key, state) = node.list_entries(GROUP_ID)[0];
        node.store().read_block_uncached(key, state.record.version).await.unwrap();
    });
}

#[test]
fn replaces_surplus_copy_with_valid_checksums_and_other_content_before_activation() {
    Cluster::run(ClusterOptions::default(), async |cluster| {
        let roles = create_volume_and_assign_roles(&cluster).await;
        write_block(&cluster, 0).await;
        drain_node(&cluster, &roles.leaving).await;
        wait_until_member(&cluster, &roles.joining).await;
        let node = cluster.get_node(&roles.leaving).unwrap();
        let ((key, state), store) = (node.list_entries(GROUP_ID)[0], node.store());
        let expected = store.read_block_uncached(key, state.record.version).await.unwrap();
        let other = Pages::new(key, PageMask::from_index(0), vec![7; PAGE_BYTES].into());
        let reservation = &mut store.reserve(SpaceClass::Overwrite, 1).await.unwrap();
        store.replace_state(key, BlockState::UNWRITTEN, None, reservation).unwrap();
        store.replace_state(key, state, Some(&other), reservation).unwrap();

        cluster.administer_node(&roles.leaving, NodeCommand::CancelDrain).await.unwrap();
        drain_node(&cluster, &roles.joining).await;
        wait_until_member(&cluster, &roles.leaving).await;

        assert_eq!(store.read_block_uncached(key, state.record.version).await.unwrap(), expected);
    });
}

/// A power loss keeps a random subset of the writes in flight, so one seed can hide a missing sync.
#[test]
fn syncs_last_pass_before_proposing_activation() {
    for seed in 0..16 {
        Cluster::run(ClusterOptions { seed, ..ClusterOptions::default() }, async |cluster| {
            let (roles, network) =
                (create_volume_and_assign_roles(&cluster).await, cluster.network());
            write_block(&cluster, 0).await;
            let held_change =
                network.add_rule(RuleAction::Hold, Message::is_request::<BeginChanges>);
            let copied = network.wait_for_message(Message::is_request::<BeginChanges>);
            drain_node(&cluster, &roles.leaving).await;
            copied.await;
            write_block(&cluster, 1).await;
            let latency = Duration::from_millis(50);
            cluster.get_disk(&roles.joining).set_latency(latency..=latency);
            network.remove_rule(held_change);

            network.wait_for_message(Message::is_request::<VoteOnChanges>).await;
            cluster.cut_power(&roles.joining);

            cluster.start_process(&roles.joining);
            wait_until_true(|| cluster.get_node(&roles.joining).is_some()).await;
            assert_eq!(list_states(&cluster, &roles.joining).len(), 2);
        });
    }
}

/// Blocks that wait for the receiver's disk would delay all writes to that node.
#[test]
fn fetches_blocks_no_faster_than_disk_of_joining_node_stores_them() {
    const BLOCKS_PER_SECOND: u64 = 32;
    Cluster::run(ClusterOptions::default(), async |cluster| {
        let roles = create_volume_and_assign_roles(&cluster).await;
        for block_index in 0..4 * BLOCKS_PER_SECOND {
            let page_index = block_index * PAGES_PER_BLOCK as u64;
            cluster
                .write(WRITER, VOLUME, page_index..page_index + PAGES_PER_BLOCK as u64)
                .await
                .unwrap();
        }
        cluster
            .get_disk(&roles.joining)
            .set_bandwidth(Some(BLOCKS_PER_SECOND * BLOCK_BYTES as u64));
        let fetch_times = Rc::new(RefCell::new(Vec::new()));
        let shared_times = Rc::clone(&fetch_times);
        cluster.network().add_observer(move |message| {
            let is_fetch = message.is_request::<FetchCurrentBlock>();
            shared_times.borrow_mut().extend(is_fetch.then(Instant::now));
        });

        drain_node(&cluster, &roles.leaving).await;
        wait_until_member(&cluster, &roles.joining).await;

        let fetch_times = fetch_times.borrow();
        let max_lead_count = (fetch_times.iter().enumerate())
            .map(|(index, &time)| {
                index as f64 - (time - fetch_times[0]).as_secs_f64() * BLOCKS_PER_SECOND as f64
            })
            .fold(0.0, f64::max);
        assert!(max_lead_count <= 16.0, "max_lead_count={max_lead_count}");
    });
}
