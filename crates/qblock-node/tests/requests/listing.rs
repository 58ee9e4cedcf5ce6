use qblock_protocol::message::block::{Admission, ListStripes};
use qblock_protocol::message::inspect::{CopyCursor, ListCopies};
use qblock_protocol::{GroupId, RecordKind, Role, StripeIndex};

use crate::harness::{VOLUME_ID, run_test};

#[test]
fn lists_payloads_and_pending_tombstones_in_stripe_range() {
    run_test(64, async |cluster| {
        cluster.write_blocks(&[0], 14..18, 1).await;
        cluster.write_blocks(&[0], 48..49, 1).await;
        let mut tombstone = cluster.create_proposal(35, 1);
        tombstone.record.kind = RecordKind::Tombstone;
        cluster.send_accept(0, Admission::Unreserved, &tombstone).await.unwrap();
        let header = cluster.create_header();
        let [first, second, end] = [1, 2, 3].map(StripeIndex::new);
        let request = ListStripes {
            base_layer_id: None,
            volume_id: VOLUME_ID,
            attach_epoch: header.attach_epoch,
            top_layer_id: Default::default(),
            groups: vec![(header.group_id, header.group_epoch)],
            stripe_indexes: first..end,
        };

        let list = cluster.connection(0).call(&request).await.unwrap().unwrap();

        assert_eq!(
            (list.block_masks, list.end_index),
            (vec![(first, 0b11), (second, 0b1000)], end)
        );
    });
}

#[test]
fn lists_each_copy_once_across_verified_pages() {
    run_test(700, async |cluster| {
        cluster.write_blocks(&[0], 0..600, 1).await;
        let connection = cluster.open_connection_as(Role::Admin, 0);
        let (mut next, mut block_indexes) = (Some(CopyCursor::default()), Vec::new());

        while let Some(start) = next {
            let request = ListCopies { start, end_group_id: GroupId::MAX, is_verified: true };
            let page = connection.call(&request).await.unwrap();
            block_indexes.extend(page.copies.iter().map(|copy| copy.key.block_index.get()));
            next = page.next;
        }

        assert_eq!(block_indexes, Vec::from_iter(0..600));
    });
}
