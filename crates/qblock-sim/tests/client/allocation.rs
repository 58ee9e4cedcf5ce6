//! Discard, tombstones and block status.

use futures::FutureExt;
use futures::future::join_all;
use qblock_client::Volume;
use qblock_protocol::RecordKind;
use qblock_protocol::message::block::{Accept, ListStripes, Read};
use qblock_protocol::message::control::VolumeCommand;
use qblock_sim::{RuleAction, wait_until};
use tokio::time::timeout;

use crate::support::{
    BLOCK, PAGE, STRIPE, TIMEOUT, VOLUME_BYTES, assert_content, assert_zeros, count_required_slots,
    create_clone, create_snapshot, generate_data, get_head_key, open_as, record_requests,
    run_on_three_nodes, write_data,
};

/// Returns the offset of each block that is not a hole.
async fn list_data_offsets(volume: &Volume) -> Vec<u64> {
    let (mut offsets, mut position) = (Vec::new(), 0);
    while position < VOLUME_BYTES {
        for extent in volume.list_extents(position, VOLUME_BYTES - position).await.unwrap() {
            let range = position..position + extent.length_bytes;
            position = range.end;
            if !extent.is_hole {
                offsets.extend(range.step_by(BLOCK as usize));
            }
        }
    }
    offsets
}

#[test]
fn discards_and_lists_empty_terabyte_with_at_most_four_requests_per_node() {
    run_on_three_nodes(async |cluster, _, volume| {
        volume.attach().await.unwrap();
        let (reads, accepts) =
            (record_requests::<Read>(cluster), record_requests::<Accept>(cluster));
        let listings = record_requests::<ListStripes>(cluster);

        volume.discard(0, VOLUME_BYTES).await.unwrap();

        assert!(list_data_offsets(&volume).await.is_empty());
        assert_eq!((reads.borrow().len(), accepts.borrow().len()), (0, 0));
        assert!(listings.borrow().len() <= 12);
    });
}

#[test]
fn frees_blocks_whose_last_nonzero_bytes_are_zeroed() {
    run_on_three_nodes(async |cluster, _, volume| {
        write_data(&volume, 0, 3 * BLOCK, 1).await;

        volume.write(0, vec![0; BLOCK as usize + 5000].into()).await.unwrap();
        volume.discard(BLOCK + 5000, BLOCK).await.unwrap();

        assert_eq!(list_data_offsets(&volume).await, [2 * BLOCK]);
        cluster.wait_until_healed().await;
        assert_eq!(count_required_slots(cluster), 3);
    });
}

#[test]
fn stores_nothing_for_discard_where_lower_layer_gives_zeros() {
    run_on_three_nodes(async |cluster, _, volume| {
        write_data(&volume, 0, 2 * BLOCK, 1).await;
        volume.discard(PAGE, STRIPE).await.unwrap();
        create_snapshot(cluster, "disk", "old").await;
        let accepts = record_requests::<Accept>(cluster);

        volume.discard(PAGE, 3 * STRIPE).await.unwrap();
        volume.discard(PAGE, VOLUME_BYTES - PAGE).await.unwrap();

        assert_eq!(accepts.borrow().len(), 0);
    });
}

#[test]
fn hides_exactly_stored_blocks_of_parent_in_large_discard() {
    run_on_three_nodes(async |cluster, client, volume| {
        let offsets = [0, 70 * STRIPE + BLOCK, VOLUME_BYTES - BLOCK];
        for offset in offsets {
            write_data(&volume, offset, BLOCK, 1).await;
        }
        create_clone(cluster, "disk", "clone").await;
        let clone = client.open_volume("clone").await.unwrap();
        assert_eq!(list_data_offsets(&clone).await, offsets);

        clone.discard(10, VOLUME_BYTES - 10).await.unwrap();

        assert_eq!(client.get_counters().tombstone_count, 2);
        assert_eq!(list_data_offsets(&clone).await, [0]);
        assert_content(&clone, 0, &[&generate_data(1, BLOCK)[..10], &[0; 9000]].concat()).await;
        assert_eq!(list_data_offsets(&volume).await, offsets);
    });
}

#[test]
fn never_shows_fenced_writes_after_large_discard_that_missed_their_member() {
    run_on_three_nodes(async |cluster, _, volume| {
        // The first block has a tombstone. The second has no record and is in another group.
        let offset = STRIPE - BLOCK;
        let keys = [offset, STRIPE].map(|offset| get_head_key(cluster, &volume, offset));
        assert_ne!(cluster.compute_group_id(keys[0]), cluster.compute_group_id(keys[1]));
        write_data(&volume, offset, BLOCK, 1).await;
        volume.discard(offset, BLOCK).await.unwrap();
        cluster.network().add_rule(RuleAction::Drop, |message| {
            message.is_from("first") && message.is_request::<Accept>() && !message.is_to("node-0")
        });
        volume.write(offset, generate_data(2, 2 * BLOCK)).now_or_never();
        wait_until(TIMEOUT, || {
            let node = cluster.get_node("node-0").unwrap();
            match keys.map(|key| node.store().get_state(key).map(|state| state.record.kind)) {
                [Some(RecordKind::Payload), Some(RecordKind::Payload)] => Ok(()),
                kinds => Err(format!("kinds={kinds:?}")),
            }
        })
        .await;
        cluster.kill_process("node-0");
        cluster.administer_volume("disk", VolumeCommand::FORCED_DETACH).await.unwrap();
        let second = open_as(cluster, "second", "disk").await;

        second.discard(0, VOLUME_BYTES).await.unwrap();

        cluster.kill_process("node-1");
        cluster.start_process("node-0");
        assert_zeros(&second, offset, 2 * BLOCK).await;
    });
}

#[test]
fn limits_record_reads_in_flight_for_concurrent_block_status_requests() {
    run_on_three_nodes(async |cluster, _, volume| {
        write_data(&volume, 0, PAGE, 1).await;
        let reads = record_requests::<Read>(cluster);
        cluster.network().add_rule(RuleAction::Hold, |message| message.is_reply::<Read>());
        let mut listings = join_all((0..200).map(|_| volume.list_extents(0, STRIPE)));

        assert!(timeout(TIMEOUT / 60, &mut listings).await.is_err());

        assert!(reads.borrow().len() <= 24, "read_count={}", reads.borrow().len());
        cluster.network().remove_faults();
        assert!(listings.await.iter().all(Result::is_ok));
    });
}
