use std::path::Path;
use std::rc::Rc;
use std::slice;

use bytes::Bytes;
use qblock_disk::MemoryDisk;
use qblock_encoding::schema::Schema;
use qblock_protocol::message::block::ReservationOwner;
use qblock_protocol::message::pending_limit::PendingLimit;
use qblock_protocol::message::rows::{RowAccount, RowGrant};
use qblock_protocol::message::session::LogPosition;
use qblock_protocol::{
    AttachEpoch, ClusterId, ClusterState, ClusterVersion, GroupId, Incarnation, LayerId, Member,
    NodeId, Revision, Snapshot, StateUpdate, VolumeEntry, VolumeId,
};
use qblock_store::RecoveryOutcome::{Damaged, Empty, Intact};
use qblock_store::{LogSequence, Recovery, RecoveryOutcome, Store, StoreConfig};
use tokio::task::LocalSet;

use super::{Change, Item, Journal};
use crate::NodeError;
use crate::membership::{AdoptionProgress, MetadataChange};
use crate::pending_limits::{HeldLimit, IssuedLimit, LimitChange};
use crate::position_files::RuntimePosition;
use crate::rows::{HeldGrant, LedgerChange};
use crate::service::ExpiredSpace;

const VOLUME_ID: VolumeId = VolumeId::new(7);
const GROUP_ID: GroupId = GroupId::new(8);
const FLOOR: AttachEpoch = AttachEpoch::new(9);
#[rustfmt::skip]
const FORMAT_3_RECORD: &[u8] = &[
    3,                         // format version
    0, 0, 5, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, // state update to revision 5
    2, 1, 7, 8, 9,             // floor
    2, 2, 7, 3,                // swept layers
    2, 0, 1, 4, 5, 6,          // boot
    2, 3, 40,                  // inherited slots
    2, 7, 0, 2, 3, 2, 3, 11, 16, 5, 1, // held limit
    2, 7, 1, 2, 3, 2, 3, 11, 5, 17, // issued limit
    2, 7, 2, 9,                // removal of an issued limit
    2, 8, 7, 10, 1, 8, 9,      // merged floor with one exception
    18, 58, 48, 0, 0, 1, 0, 0, 0, 0, 0, 0, 0, 16, 0, 0, 0, 3, 0, // its excluded group
    2, 5, 0, 2, 3, 2, 3, 12, 13, 14, // issued rows
    2, 5, 2, 2, 3, 2, 3, 12, 13, 14, 5, // held rows
    2, 5, 1, 2,                // removal of the issued rows
    2, 5, 3, 1, 2, 15,         // unconfirmed rows
];
/// The items of a snapshot after that record.
#[rustfmt::skip]
const FORMAT_3_SNAPSHOT: &[u8] = &[
    3,                         // format version
    1, 1, 7, 1, 8, 9,          // floors
    1, 7, 3,                   // swept layers
    0, 1, 4, 5, 6, 0, 0,       // membership
    1, 2, 2, 3, 2, 3, 11, 16, 5, 1, // held limits
    1, 2, 2, 3, 2, 3, 11, 5, 17, 40, // issued limits and inherited slots
    2, 9, 1, 7, 1, 10, 0,      // default floors
    1, 0, 18, 58, 48, 0, 0, 1, 0, 0, 0, 0, 0, 0, 0, 16, 0, 0, 0, 3, 0, // excluded sets
    2, 5, 2, 2, 3, 2, 3, 12, 13, 14, 5, // held rows
    2, 5, 3, 1, 2, 15,         // unconfirmed rows
];

fn recover_state(recovery: &Recovery) -> Result<(Journal, ClusterState), NodeError> {
    let mut state = ClusterState::default();
    let journal = Journal::recover(recovery, |mut update| {
        let is_complete = state.expand_deltas(&mut update);
        state.merge(update);
        is_complete
    })?;
    Ok((journal, state))
}

fn create_recovery(outcome: RecoveryOutcome, records: &[Bytes]) -> Recovery {
    let (sequence, journal_records) = (LogSequence::default(), records.into());
    Recovery { outcome, sequence, journal_snapshot: None, journal_records }
}

fn recover_journal(record: &[u8]) -> Result<Journal, NodeError> {
    Ok(recover_state(&create_recovery(Intact, &[Bytes::copy_from_slice(record)]))?.0)
}

/// Returns the records of a volume with 42 snapshots and of one further snapshot, and the final state.
fn create_snapshot_records() -> ([Bytes; 2], ClusterState) {
    let (journal, mut state) = (Journal::default(), ClusterState::default());
    let records = [42, 43].map(|count: u32| {
        let snapshots = (0..count).map(|index| Snapshot {
            name: format!("hourly-{index}"),
            layer_id: LayerId::new(index),
            size_bytes: 1 << 30,
            created_unix_seconds: 1 << 30,
            ..Snapshot::default()
        });
        let (revision, snapshots) = (Revision::new(count.into()), snapshots.collect());
        let volumes = vec![VolumeEntry { revision, snapshots, ..Default::default() }.into()];
        journal.append_state(&state.merge(StateUpdate { volumes, ..Default::default() }));
        journal.queue.take().into()
    });
    (records, state)
}

#[test]
fn recovers_further_snapshot_from_record_without_the_earlier_ones() {
    let (records, expected) = create_snapshot_records();

    let (_, state) = recover_state(&create_recovery(Intact, &records)).unwrap();

    assert_eq!(state, expected);
    assert!(records[1].len() < 150, "record_bytes={}", records[1].len());
}

#[test]
fn refuses_delta_without_base_unless_store_is_damaged() {
    let ([_, record], _) = create_snapshot_records();
    let recover = |outcome| recover_state(&create_recovery(outcome, slice::from_ref(&record)));

    assert!(matches!(recover(Intact), Err(NodeError::MissingDeltaBase)));
    assert!(!recover(Damaged).unwrap().1.has_volumes());
}

/// Returns a journal at `cluster_version` with each kind of change that needs version 5.
fn create_journal_with_version_5_changes(cluster_version: ClusterVersion) -> Journal {
    let journal = Journal::default();
    journal.append_state(&StateUpdate { cluster_version, ..Default::default() });
    let release = ReservationOwner { session_id: 1, connection_id: 2 }.to_final_release();
    journal.append(Change::Reservation {
        release,
        space: ExpiredSpace { slot_count: 3, row_count: 4 },
    });
    let progress =
        AdoptionProgress { fences: [(VOLUME_ID, FLOOR)].into(), counted_partners: [].into() };
    journal.append_metadata(MetadataChange::SetAdoption(Some(progress)));
    let partner = Member { node_id: NodeId::new(2), incarnation: Incarnation::new(3) };
    journal.append_metadata(MetadataChange::AddCountedPartner(partner));
    journal
}

#[test]
fn logs_changes_of_version_5_only_once_that_version_is_active() {
    let (journal, mut state) =
        (create_journal_with_version_5_changes(ClusterVersion::V4), ClusterState::default());
    let unchanged = Journal::default();
    unchanged.append_state(&StateUpdate::default());
    assert_eq!(*journal.queue.borrow(), *unchanged.queue.borrow());
    assert_eq!(journal.encode_snapshot(&state), unchanged.encode_snapshot(&state));

    let update = StateUpdate { cluster_version: ClusterVersion::V5, ..Default::default() };
    journal.append_state(&state.merge(update));

    let expected = create_journal_with_version_5_changes(ClusterVersion::V5);
    let recovered = recover_journal(&journal.queue.take()).unwrap();
    assert_eq!(recovered.encode_snapshot(&state), expected.encode_snapshot(&state));
    assert_ne!(recovered.encode_snapshot(&state), unchanged.encode_snapshot(&state));
}

#[test]
fn replaces_changes_of_version_5_that_were_logged_at_version_4() {
    let journal = Journal { cluster_version: ClusterVersion::V5.into(), ..Journal::default() };
    let progress = AdoptionProgress { fences: [].into(), counted_partners: [].into() };
    journal.append_metadata(MetadataChange::SetAdoption(Some(progress)));

    let recovered = recover_journal(&journal.queue.take()).unwrap();

    assert!(recovered.metadata().adoption.is_none() && recovered.needs_snapshot.get());
}

#[test]
fn recovers_same_contents_from_changes_and_snapshots_of_formats_3_and_4() {
    let journal = Journal::default();

    journal.append_state(&StateUpdate { revision: Revision::new(5), ..Default::default() });
    journal.append(Change::Floor { volume_id: VOLUME_ID, group_id: GROUP_ID, floor: FLOOR });
    journal.append(Change::SweptLayers { volume_id: VOLUME_ID, merged_layer_count: 3 });
    let boot = LogPosition { boot_count: 4, sequence: 5, boot_id: 6 };
    journal.append(Change::Membership(MetadataChange::AddBoot(boot)));
    journal.append(Change::InheritedSlots(40));
    let member = Member { node_id: NodeId::new(2), incarnation: Incarnation::new(3) };
    let (grantor, grantee, revision) = (member, member, Revision::new(5));
    let limit = PendingLimit { version_count: 16, revision };
    let held = HeldLimit { grantor, grantee, sequence: 11, limit, is_suspended: true };
    journal.append(Change::Limits(LimitChange::SetHeld(held)));
    let issued =
        IssuedLimit { grantor, grantee, expected_sequence: 11, revision, retained_slots: 17 };
    journal.append(Change::Limits(LimitChange::SetIssued(issued)));
    journal.append(Change::Limits(LimitChange::RemoveIssued(NodeId::new(9))));
    let (floor, exceptions) = (FLOOR.next(), [(GROUP_ID, FLOOR)].into());
    let (volume_id, excluded_ids) = (VOLUME_ID, [3].into());
    journal.append(Change::MergedFloor { volume_id, floor, exceptions, excluded_ids });
    let account = RowAccount { grantor: member, grantee: member, account_id: 12 };
    let grant = RowGrant { account, spent_total: 13, limit: 14 };
    journal.append(Change::Rows(LedgerChange::SetIssued(grant)));
    journal.append(Change::Rows(LedgerChange::SetHeld(HeldGrant { grant, final_total: 5 })));
    journal.append(Change::Rows(LedgerChange::RemoveIssued(member.node_id)));
    journal.append(Change::Rows(LedgerChange::SetUnconfirmed(Some(member.node_id), 15)));

    journal.append_metadata(MetadataChange::SetUncertifiedVotes(true));
    let (record, snapshot) =
        (journal.queue.take(), journal.encode_snapshot(&ClusterState::default()));

    for bytes in [&record, &snapshot[..], FORMAT_3_RECORD, FORMAT_3_SNAPSHOT] {
        let recovered = recover_journal(bytes).unwrap();
        assert_eq!(
            recovered.encode_snapshot(&ClusterState::default()),
            snapshot,
            "bytes={bytes:?}"
        );
        let floors = [8, 3, 0].map(|index| recovered.get_floor(VOLUME_ID, GroupId::new(index)));
        assert_eq!(floors, [FLOOR, AttachEpoch::ZERO, FLOOR.next()]);
    }
}

#[test]
fn stores_journal_and_positions_as_in_golden_schemas() {
    let (mut journal, mut positions) = (Schema::new(&["StateUpdate"]), Schema::default());
    journal.add_stored_type::<Item>("item");
    positions.add_message::<RuntimePosition>("runtime position");

    let directory = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests");
    journal.assert_golden_file(&directory.join("journal.schema"));
    positions.assert_golden_file(&directory.join("positions.schema"));
}

#[test]
fn recovers_record_of_format_version_1() {
    #[rustfmt::skip]
    let record = [
        1,                             // format version
        0, 0, 5, 0, 0, 0, 0, 0, 0, 0,  // state update to revision 5
        1, 1, 7, 1, 8, 9, 1, 7, 3,     // contents: floors and swept layers
        0, 1, 4, 5, 6, 0, 0,           // contents: membership
        40, 1, 2, 2, 3, 11,            // contents: reservation bound and fences
        2, 3, 40,                      // reservation bound
        2, 4, 2, 3, 11,                // reservation fence
        2, 5, 0, 2, 3, 2, 3, 12, 13, 14, // issued rows
        2, 5, 2, 2, 3, 2, 3, 12, 13, 14, 5, // held rows
        2, 5, 1, 2,                    // removal of the issued rows
        2, 5, 3, 1, 2, 15,             // unconfirmed rows
        2, 6, 7, 10, 1, 1, 8, 9,       // default floor with one exception
    ];

    let journal = recover_journal(&record).unwrap();

    assert_eq!(journal.get_floor(VOLUME_ID, GROUP_ID), FLOOR);
    assert_eq!(journal.get_floor(VOLUME_ID, GroupId::ZERO), FLOOR.next());
    assert_eq!(journal.get_swept_layer_count(VOLUME_ID), 3);
    assert_eq!(journal.limit_ledger().inherited_slots, 40);
}

#[tokio::test(start_paused = true)]
async fn recovers_no_complete_revision_after_damage_also_in_later_starts() {
    let disk = MemoryDisk::new(1);
    let open_store = async || {
        let config = StoreConfig::with_slot_count(ClusterId::new(1), 1, 20, 1);
        Store::open(Rc::new(disk.clone()), config).await.unwrap()
    };
    let start_node = async |outcome| {
        let (store, recovery) = open_store().await;
        let (journal, state) = recover_state(&Recovery { outcome, ..recovery }).unwrap();
        match outcome {
            Empty => journal
                .append_state(&StateUpdate { revision: Revision::new(5), ..Default::default() }),
            _ => journal.append(Change::InheritedSlots(0)),
        }
        journal.write_queue(&store, &state).unwrap();
        store.flush().await.unwrap();
        state.revision().get()
    };

    let mut revisions = Vec::new();
    for outcome in [Empty, Intact, Damaged, Intact] {
        revisions.push(LocalSet::new().run_until(start_node(outcome)).await);
        disk.close_files();
    }

    assert_eq!(revisions, [0, 5, 0, 0]);
}

#[tokio::test(start_paused = true)]
async fn recovers_snapshot_that_exceeds_allocated_space() {
    let disk = MemoryDisk::new(1);
    let open_store = async || {
        let config = StoreConfig::with_slot_count(ClusterId::new(1), 1, 200, 1);
        Store::open(Rc::new(disk.clone()), config).await.unwrap()
    };
    let (journal, state) = (Journal::default(), ClusterState::default());
    let write_journal = async {
        let (store, _) = open_store().await;
        for index in 0..store.get_max_state_bytes() as u32 {
            let (volume_id, group_id) = (VolumeId::new(index / 100), GroupId::new(index % 100));
            journal.append(Change::Floor { volume_id, group_id, floor: FLOOR });
        }
        assert!(journal.encode_snapshot(&state).len() as u64 > store.get_max_state_bytes());
        journal.write_queue(&store, &state).unwrap();
        store.flush().await.unwrap();
    };

    LocalSet::new().run_until(write_journal).await;

    disk.crash();
    let (_, recovery) = LocalSet::new().run_until(open_store()).await;
    let (recovered, _) = recover_state(&recovery).unwrap();
    assert_eq!(recovered.encode_snapshot(&state), journal.encode_snapshot(&state));
}

#[tokio::test(start_paused = true)]
async fn stores_set_of_groups_for_each_volume_of_version_4_within_sixteenth_of_quota() {
    use qblock_protocol::{Loss, LossScope, VolumeEntry, compute_state_space_bytes};
    let group_ids = (0..1u32 << 16).filter(|index| index.wrapping_pow(3) % 251 < 100);
    let group_ids = group_ids.map(GroupId::new).collect();
    let scope = LossScope::Groups { group_ids, group_count: 1 << 16, size_bytes: 1 << 30 };
    let losses = vec![Loss { scope, attach_epoch: FLOOR }];
    let volumes = (1..=400).map(|index| VolumeEntry {
        volume_id: VolumeId::new(index),
        losses: losses.clone(),
        ..Default::default()
    });
    let volumes = volumes.map(Into::into).collect();
    let state = ClusterState::from(StateUpdate { volumes, ..Default::default() });
    let (disk, journal) = (MemoryDisk::new(1), Journal::default());
    let open_store = async || {
        let config = StoreConfig::with_slot_count(ClusterId::new(1), 1, 200, 1);
        Store::open(Rc::new(disk.clone()), config).await.unwrap()
    };
    let write_journal = async {
        let (store, _) = open_store().await;
        let quota_bytes = store.get_usage().quota_bytes;
        assert!(journal.encode_snapshot(&state).len() as u64 > quota_bytes / 4);
        store.reserve_state_space(quota_bytes);
        store.wait_for_state_space().await.unwrap();

        journal.write_snapshot(&store, &state).unwrap();

        store.flush().await.unwrap();
        store.wait_for_state_space().await.unwrap();
        assert!(store.get_max_state_bytes() <= compute_state_space_bytes(quota_bytes));
    };
    LocalSet::new().run_until(write_journal).await;
    disk.crash();
    let (_, recovery) = LocalSet::new().run_until(open_store()).await;
    assert!(recover_state(&recovery).unwrap().1 == state);
}

/// An open bug; see `journal/bugs/rebuild-hangs-upgraded-full-nodes.md`.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "SnapshotSpaceRequired")]
async fn stores_incompressible_snapshot_that_exceeds_allocated_space_on_full_filesystem() {
    let (disk, journal, state) = (MemoryDisk::new(1), Journal::default(), ClusterState::default());
    let write_journal = async {
        let config = StoreConfig::with_slot_count(ClusterId::new(1), 1, 2000, 1);
        let (store, _) = Store::open(Rc::new(disk.clone()), config).await.unwrap();
        disk.set_capacity(disk.get_allocated_bytes());
        for index in 0..store.get_max_state_bytes() as u32 / 3 {
            // Multiplication by an odd constant scatters the values, so they do not compress.
            let merged_layer_count = index.wrapping_mul(0x9e37_79b9);
            journal.append(Change::SweptLayers {
                volume_id: VolumeId::new(index),
                merged_layer_count,
            });
        }
        journal.write_queue(&store, &state).ok();
        store.wait_for_state_space().await.unwrap();

        journal.write_queue(&store, &state).unwrap();
    };

    LocalSet::new().run_until(write_journal).await;
}

#[test]
fn refuses_journal_of_another_format_version() {
    let result = recover_journal(&[5]);

    assert!(matches!(result, Err(NodeError::UnsupportedJournalVersion { stored_version: 5, .. })));
}
