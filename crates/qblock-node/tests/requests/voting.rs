use qblock_protocol::message::block::{
    Accept, AcceptMode, Admission, BlockError, Prepare, VoteError,
};
use qblock_protocol::message::session::{FencePredecessor, PushSignedState};
use qblock_protocol::{
    AttachEpoch, BlockIndex, Content, GroupEpoch, GroupId, Holder, LayerId, PageMask,
    PayloadStatus, RecordKind, Version, VolumeEntry, VolumeId,
};

use crate::harness::{ALL_NODES, RESERVE_SLOTS, VOLUME_ID, create_key, create_pages, run_test};

#[test]
fn refuses_malformed_accepts_and_stores_nothing() {
    fn create_patch(base_version: Version, changed: PageMask) -> Content {
        Content::Patch { base_version, changed, pages: create_pages(create_key(1, 0)) }
    }
    let defects: [fn(&mut Accept); 12] = [
        |accept| accept.header.group_id = GroupId::MAX,
        |accept| accept.proposals.clear(),
        |accept| accept.proposals = vec![accept.proposals[0].clone(); 17],
        |accept| accept.proposals[1].key.block_index = BlockIndex::new(16),
        |accept| accept.proposals[0].key.block_index = BlockIndex::MAX,
        |accept| accept.proposals[1].key.volume_id = VolumeId::MAX,
        |accept| accept.proposals[1].key.layer_id = LayerId::new(1),
        |accept| accept.proposals[1].ballot.attach_epoch = AttachEpoch::MAX,
        |accept| accept.proposals[1].record.version.sequence += 1,
        |accept| accept.proposals[1].record.kind = RecordKind::Absent,
        |accept| accept.proposals[1].content = create_patch(Version::ZERO, PageMask::EMPTY),
        |accept| {
            let proposal = &mut accept.proposals[1];
            proposal.content = create_patch(proposal.record.version, PageMask::ALL);
        },
    ];
    run_test(64, async |cluster| {
        for (defect_index, add_defect) in defects.into_iter().enumerate() {
            let proposals = vec![cluster.create_proposal(0, 1), cluster.create_proposal(1, 1)];
            let mut accept = cluster.create_accept(Admission::Unreserved, proposals);
            add_defect(&mut accept);

            let reply = cluster.connection(0).call(&accept).await.unwrap();

            assert!(matches!(reply, Err(VoteError::Invalid(_))), "{defect_index}: {reply:?}");
        }
        assert_eq!(cluster.get_usage(0).row_count, 0);
    });
}

#[test]
fn requests_whole_block_when_pages_belong_to_another_key() {
    run_test(64, async |cluster| {
        let mut proposal = cluster.create_proposal(0, 1);
        proposal.content = Content::Block(create_pages(create_key(1, 0)));

        let result = cluster.send_accept(0, Admission::Unreserved, &proposal).await;

        assert_eq!(result, Err(BlockError::BlockRequired));
        assert_eq!(cluster.node(0).store().get_state(proposal.key), None);
    });
}

#[test]
fn refuses_other_attach_epoch_and_names_the_side_that_is_behind() {
    run_test(64, async |cluster| {
        let create_accept =
            || cluster.create_accept(Admission::Unreserved, vec![cluster.create_proposal(0, 1)]);
        let old_accept = create_accept();
        cluster.change_volume(&[0], |volume| volume.attach_epoch = AttachEpoch::new(2)).await;

        let old_reply = cluster.connection(0).call(&old_accept).await.unwrap();
        let new_reply = cluster.connection(1).call(&create_accept()).await.unwrap();

        let Err(VoteError::SenderBehind(update)) = old_reply else { panic!("{old_reply:?}") };
        assert_eq!(update.decode().volumes[0].attach_epoch, AttachEpoch::new(2));
        assert!(matches!(new_reply, Err(VoteError::NodeBehind)), "{new_reply:?}");
    });
}

#[test]
fn recovers_latest_fence_after_power_loss_across_journal_snapshots() {
    run_test(64, async |cluster| {
        // Together these records exceed the journal's share of the log several times.
        for attach_epoch in (2..=400).map(AttachEpoch::new) {
            let change = |volume: &mut VolumeEntry| {
                (volume.attach_epoch, volume.name) = (attach_epoch, "n".repeat(200));
            };
            cluster.change_volume(&[0], change).await;
        }

        let node = cluster.recover_node(0).await;

        let state = node.cluster().state();
        assert_eq!(state.get_volume(VOLUME_ID).unwrap().attach_epoch, AttachEpoch::new(400));
        assert_eq!(state.group_count(), 1);
    });
}

#[test]
fn accepts_without_payload_on_full_node_only_if_version_is_replicated() {
    run_test(32, async |cluster| {
        cluster.write_blocks(&ALL_NODES, 0..32 - RESERVE_SLOTS, 1).await;
        let write_back = async |block_index, admission, mode| {
            cluster
                .send_accept_in_mode(0, admission, mode, &cluster.create_proposal(block_index, 1))
                .await
        };
        let mut block_index = 100;
        let admission = Admission::WriteBack(cluster.suspend_limit(1, 0).await);
        while write_back(block_index, admission, AcceptMode::Unconditional).await.is_ok() {
            block_index += 1;
        }
        write_back(block_index, Admission::Repair, AcceptMode::Unconditional).await.unwrap_err();
        assert_eq!(cluster.node(0).store().get_state(create_key(block_index, 0)), None);

        assert_eq!(
            write_back(block_index, Admission::Repair, AcceptMode::Replicated).await,
            Ok(())
        );

        let state = cluster.node(0).store().get_state(create_key(block_index, 0)).unwrap();
        assert_eq!(state.payload_status, PayloadStatus::Missing);
        let overwrite = cluster.create_proposal(0, 2);
        assert_eq!(cluster.send_accept(0, Admission::Unreserved, &overwrite).await, Ok(()));
    });
}

#[test]
fn refuses_other_group_epoch_and_names_the_side_that_is_behind() {
    run_test(64, async |cluster| {
        let mut accept =
            cluster.create_accept(Admission::Unreserved, vec![cluster.create_proposal(0, 1)]);

        accept.header.group_epoch = accept.header.group_epoch.next();
        let new_reply = cluster.connection(0).call(&accept).await.unwrap();
        accept.header.group_epoch = GroupEpoch::ZERO;
        let old_reply = cluster.connection(0).call(&accept).await.unwrap();

        assert!(matches!(new_reply, Err(VoteError::NodeBehind)), "{new_reply:?}");
        assert!(matches!(old_reply, Err(VoteError::SenderBehind(_))), "{old_reply:?}");
    });
}

#[test]
fn rejects_accept_below_prepared_ballot() {
    run_test(64, async |cluster| {
        cluster.write_blocks(&ALL_NODES, 0..1, 1).await;
        let (header, proposal) = (cluster.create_header(), cluster.create_proposal(0, 2));
        let prepare = Prepare {
            header,
            key: proposal.key,
            ballot: proposal.ballot.to_next_round(1),
            stored_epoch: None,
        };
        cluster.connection(0).call(&prepare).await.unwrap().unwrap().value.unwrap();

        let result = cluster.send_accept(0, Admission::Unreserved, &proposal).await;

        assert!(matches!(result, Err(BlockError::Rejected(_))), "result={result:?}");
    });
}

#[test]
fn rejects_prepare_below_accepted_ballot() {
    run_test(64, async |cluster| {
        cluster.write_blocks(&ALL_NODES, 0..1, 1).await;

        let result = cluster.send_prepare(0, create_key(0, 0)).await;

        assert!(matches!(result, Err(BlockError::Rejected(_))), "result={result:?}");
    });
}

#[test]
fn rejects_write_back_below_fence() {
    run_test(64, async |cluster| {
        let proposal = cluster.create_proposal(0, 1);
        cluster.change_volume(&[0], |volume| volume.attach_epoch = AttachEpoch::new(2)).await;

        let admission = Admission::Repair;
        let result = cluster.send_accept(0, admission, &proposal).await;

        assert!(matches!(result, Err(BlockError::Rejected(_))), "result={result:?}");
    });
}

#[test]
fn refuses_new_tombstone_when_all_free_rows_are_promised() {
    run_test(32, async |cluster| {
        [1, 2].into_iter().for_each(|index| cluster.stop_node(index));
        // The table would otherwise take the space of free slots.
        let store = cluster.nodes[0].store();
        let _slots = store.reserve(qblock_store::SpaceClass::NewBlock, 20).await.unwrap();
        let spare_count = store.count_spare_rows();
        let send_tombstone = async |block_index, stored_epoch| {
            let mut proposal = cluster.create_proposal(block_index, 1);
            proposal.record.kind = RecordKind::Tombstone;
            (proposal.content, proposal.stored_epoch) = (Content::Omitted, stored_epoch);
            cluster.send_accept(0, Admission::Unreserved, &proposal).await
        };
        let current_epoch = Some(cluster.create_header().group_epoch);
        for block_index in 0..spare_count {
            send_tombstone(block_index, current_epoch).await.unwrap();
        }

        let result = send_tombstone(spare_count, None).await;

        assert!(matches!(result, Err(BlockError::OutOfSpace { .. })), "result={result:?}");
        assert_eq!(send_tombstone(spare_count, current_epoch).await, Ok(()));
    });
}

#[test]
fn starts_reserved_epoch_only_for_gateway_of_issued_holder() {
    run_test(32, async |cluster| {
        let request_fence = async |epoch| {
            let (attach_epoch, proofs) =
                (AttachEpoch::new(epoch), PushSignedState { updates: Vec::new() });
            let request = FencePredecessor { volume_id: VOLUME_ID, attach_epoch, proofs };
            let update = cluster.connection(0).call(&request).await.unwrap().decode();
            update.volumes[0].attach_epoch.get()
        };
        let set_holder = async |name: &str, has_reserved_epoch| {
            let holder = Some(Holder { name: name.into(), session_id: 1 });
            cluster
                .change_volume(&[0], |volume| {
                    (volume.holder, volume.has_reserved_epoch) = (holder, has_reserved_epoch)
                })
                .await;
        };
        assert_eq!(request_fence(1).await, 1);
        set_holder("other", true).await;
        assert_eq!(request_fence(1).await, 1);
        set_holder("client", false).await;
        assert_eq!(request_fence(1).await, 1, "an earlier build can have issued epoch 2");
        set_holder("client", true).await;

        for (requested_epoch, expected_epoch) in [(0, 1), (1, 2), (1, 2), (2, 2)] {
            assert_eq!(request_fence(requested_epoch).await, expected_epoch);
        }
    });
}
