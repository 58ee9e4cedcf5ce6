//! The reader's decisions for given replies (R4, R5).

use qblock_protocol::message::block::BlockReport;
use qblock_protocol::proposer::{
    ReadDecision, ReadStep, decide_read_step, find_committed_successor,
};
use qblock_protocol::{AttachEpoch, BlockState, LayerId, Record, RecordKind, Version, VolumeEntry};

fn create_volume(attach_epoch: u32, unclean_epoch: Option<u32>) -> VolumeEntry {
    VolumeEntry {
        attach_epoch: AttachEpoch::new(attach_epoch),
        unclean_epoch: unclean_epoch.map(AttachEpoch::new),
        ..VolumeEntry::default()
    }
}

fn create_pending(attach_epoch: u32, sequence: u64) -> BlockState {
    let version = Version { attach_epoch: AttachEpoch::new(attach_epoch), sequence };
    BlockState {
        ballot: version.to_ballot(),
        record: Record { version, kind: RecordKind::Payload },
        ..BlockState::UNWRITTEN
    }
}

fn create_committed(attach_epoch: u32, sequence: u64) -> BlockState {
    BlockState { is_committed: true, ..create_pending(attach_epoch, sequence) }
}

fn decide_step(volume: &VolumeEntry, replies: &[(u32, Option<BlockState>)]) -> ReadStep {
    decide_read(volume, replies).step
}

/// Each reply is an absence floor and the member's entry in layer 0.
fn decide_read(volume: &VolumeEntry, replies: &[(u32, Option<BlockState>)]) -> ReadDecision {
    let reports: Vec<_> = (replies.iter())
        .map(|(_, state)| BlockReport {
            layers: state.iter().map(|&state| (LayerId::ZERO, state)).collect(),
            pages: None,
        })
        .collect();
    let floors = replies.iter().map(|&(floor, _)| AttachEpoch::new(floor));
    decide_read_step(volume, volume.head_layer_id, &floors.zip(&reports).collect::<Vec<_>>())
}

#[test]
fn returns_highest_record_with_three_holders_or_a_commit_mark() {
    let volume = create_volume(1, None);
    let (pending, committed) = (create_pending(1, 2), create_committed(1, 2));

    assert_eq!(
        decide_step(&volume, &[(0, Some(pending)); 3]),
        ReadStep::Return(LayerId::ZERO, pending)
    );
    assert_eq!(
        decide_step(&volume, &[(0, Some(create_committed(1, 1))), (0, Some(committed))]),
        ReadStep::Return(LayerId::ZERO, committed)
    );
}

#[test]
fn certifies_unmarked_record_of_two_members() {
    let (volume, pending) = (create_volume(1, None), create_pending(1, 2));
    let replies = [(0, Some(pending)), (0, Some(pending)), (0, Some(create_committed(1, 1)))];

    for reply_count in [2, 3] {
        let step = decide_step(&volume, &replies[..reply_count]);
        assert_eq!(step, ReadStep::Certify(LayerId::ZERO, pending), "reply_count={reply_count}");
    }
}

#[test]
fn certifies_absence_only_if_two_unmarked_votes_exclude_write() {
    let (clean, unclean) = (create_volume(2, None), create_volume(2, Some(1)));
    let get_mask = |volume, replies: &[_]| decide_read(volume, replies).absence_voter_mask;
    let absent = BlockState { record: Record::ABSENT, ..create_pending(2, 1) };
    let dead_write = (0, Some(create_pending(1, 1)));

    assert_eq!(get_mask(&clean, &[(0, None); 2]), 0);
    assert_eq!(get_mask(&unclean, &[(0, None); 3]), 0);
    assert_eq!(get_mask(&unclean, &[(2, None); 2]), 0b11);
    assert_eq!(get_mask(&unclean, &[(0, Some(absent)), dead_write, (0, Some(absent))]), 0b101);
    assert_eq!(get_mask(&unclean, &[(0, Some(BlockState { is_committed: true, ..absent })); 2]), 0);
}

#[test]
fn writes_back_pending_record_of_one_member() {
    let step = decide_step(&create_volume(1, None), &[(0, Some(create_pending(1, 1))), (0, None)]);

    assert!(matches!(step, ReadStep::WriteBack(..)), "step={step:?}");
}

#[test]
fn resolves_pending_record_below_the_fence() {
    let step = decide_step(&create_volume(2, None), &[(0, Some(create_pending(1, 1))), (0, None)]);

    assert!(matches!(step, ReadStep::Resolve(..)), "step={step:?}");
}

#[test]
fn resolves_record_of_unclean_epoch_unless_all_members_report_it() {
    let volume = create_volume(2, Some(1));
    let reply = (0, Some(create_committed(1, 1)));

    assert!(matches!(decide_step(&volume, &[reply; 2]), ReadStep::Resolve(..)));
    assert!(matches!(decide_step(&volume, &[reply; 3]), ReadStep::Return(..)));
}

#[test]
fn returns_absent_after_unclean_detach_only_with_two_floors_or_three_replies() {
    let volume = create_volume(2, Some(1));

    assert_eq!(decide_step(&volume, &[(2, None), (1, None)]), ReadStep::RaiseFloor);
    assert_eq!(decide_step(&volume, &[(2, None); 2]), ReadStep::ReturnAbsent);
    assert_eq!(decide_step(&volume, &[(0, None); 3]), ReadStep::ReturnAbsent);
}

#[test]
fn raises_floor_for_unwritten_layer_above_a_stable_record() {
    let volume = VolumeEntry { head_layer_id: LayerId::new(1), ..create_volume(3, Some(2)) };

    assert_eq!(decide_step(&volume, &[(0, Some(create_committed(3, 0))); 2]), ReadStep::RaiseFloor);
}

#[test]
fn prefers_absence_floor_to_pending_record_of_dead_writer() {
    let step =
        decide_step(&create_volume(2, Some(1)), &[(2, None), (0, Some(create_pending(1, 1)))]);

    assert!(
        matches!(step, ReadStep::WriteBack(_, tally) if tally.highest.record == Record::ABSENT),
        "step={step:?}"
    );
}

#[test]
fn takes_only_committed_stable_successor_at_or_above_highest_ballot() {
    let is_taken = |volume: &VolumeEntry, bound_layer_index, state| {
        let lower_bound = (LayerId::new(bound_layer_index), create_pending(1, 5).ballot);
        let report = BlockReport { layers: [(LayerId::new(1), state)].into(), pages: None };
        find_committed_successor(volume, LayerId::new(2), lower_bound, &report).is_some()
    };
    let (clean, unclean) = (create_volume(2, None), create_volume(2, Some(1)));

    assert!(is_taken(&clean, 1, create_committed(1, 5)));
    assert!(is_taken(&clean, 0, create_committed(1, 4)));
    assert!(is_taken(&unclean, 1, create_committed(2, 1)));
    assert!(!is_taken(&clean, 1, create_committed(1, 4)));
    assert!(!is_taken(&clean, 2, create_committed(1, 6)));
    assert!(!is_taken(&clean, 1, create_pending(1, 6)));
    assert!(!is_taken(&clean, 1, BlockState { record: Record::ABSENT, ..create_committed(1, 6) }));
    assert!(!is_taken(&unclean, 1, create_committed(1, 6)));
}
