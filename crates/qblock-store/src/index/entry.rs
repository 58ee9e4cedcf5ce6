//! All that the store holds for one key, in the form in which mutations edit it.

use std::rc::Rc;

use qblock_protocol::{
    Ballot, BlockState, PageMask, Pages, PayloadStatus, RecordKind, Version, guard,
};
use smallvec::SmallVec;

use crate::format::{PendingPayload, PendingVersion, RowIndex, SlotIndex};

/// Pending versions in ascending ballot order. Their versions are distinct.
pub(crate) type PendingChain = SmallVec<[Rc<PendingVersion>; 2]>;

#[derive(Clone, Debug)]
pub(crate) struct Entry {
    pub row_index: RowIndex,
    /// The oldest retained record, which the row holds, and the key's prepared ballot. Below a
    /// pending version, `is_committed` applies to the record and not necessarily to the ballot.
    pub base: BlockState,
    pub slot_index: Option<SlotIndex>,
    /// Records accepted or persisted after `base`, which only the log holds.
    pub pending: PendingChain,
}

impl Entry {
    pub fn new(row_index: RowIndex, base: BlockState) -> Self {
        Self { row_index, base, slot_index: None, pending: PendingChain::new() }
    }

    /// Returns the state that the key reports: that of its highest accepted ballot. A version that
    /// is only persisted counts as a promise.
    pub fn get_state(&self) -> BlockState {
        let mut state = self.base;
        for pending in &self.pending {
            if guard!("R15.persist-promises") {
                state.prepared = state.prepared.max(pending.ballot);
            }
            if pending.accepted_ballot > state.ballot {
                state.ballot = pending.accepted_ballot;
                state.record = pending.record;
                state.is_committed = false;
                state.is_replicated = pending.is_replicated;
                state.payload_status = self.get_payload_status(pending);
            }
        }
        if state.prepared <= state.ballot {
            state.prepared = Ballot::ZERO;
        }
        state
    }

    pub fn iter_slots(&self) -> impl Iterator<Item = SlotIndex> {
        let pending_slots = self.pending.iter().filter_map(|other| other.payload.get_slot_index());
        self.slot_index.into_iter().chain(pending_slots)
    }

    pub fn count_slots(&self) -> u32 {
        self.iter_slots().count() as u32
    }

    /// Returns the accepted versions with a payload that are not known to be replicated (R15).
    pub fn count_unreplicated(&self) -> u32 {
        let BlockState { record, is_committed, is_replicated, .. } = self.base;
        let is_counted = |pending: &&Rc<PendingVersion>| {
            pending.record.kind == RecordKind::Payload
                && pending.accepted_ballot > Ballot::ZERO
                && !pending.is_replicated
        };
        let is_base_counted = record.kind == RecordKind::Payload
            && !(is_committed || is_replicated)
            && (self.find_pending(record.version))
                .is_none_or(|pending| pending.accepted_ballot == Ballot::ZERO);
        self.pending.iter().filter(is_counted).count() as u32 + u32::from(is_base_counted)
    }

    /// Returns the payload of `version` if it has `status`. The base's is an empty patch.
    pub fn find_payload(&self, version: Version, status: PayloadStatus) -> Option<PendingPayload> {
        let pending = self.pending.iter().find(|pending| {
            pending.record.version == version
                && pending.record.kind == RecordKind::Payload
                && self.get_payload_status(pending) == status
        });
        if let Some(pending) = pending {
            return Some(pending.payload.clone());
        }
        let is_base = self.slot_index.is_some()
            && self.base.record.version == version
            && self.base.payload_status == status;
        is_base.then(|| PendingPayload::Patch {
            base_version: version,
            changed: PageMask::EMPTY,
            pages: Pages::default(),
        })
    }

    pub fn find_intact_payload(&self, version: Version) -> Option<PendingPayload> {
        self.find_payload(version, PayloadStatus::Present)
    }

    /// Returns the flagged payload of `version`, which may become readable again, or else none.
    pub fn find_damaged_payload(&self, version: Version) -> PendingPayload {
        self.find_payload(version, PayloadStatus::Damaged).unwrap_or(PendingPayload::None)
    }

    /// Returns the version whose content `slot_index` holds, with committed patches applied.
    pub fn find_slot_version(&self, slot_index: SlotIndex) -> Option<Version> {
        if self.slot_index == Some(slot_index) {
            return Some(self.base.record.version);
        }
        self.find_pending_by_slot(slot_index).map(|pending| pending.record.version)
    }

    pub fn find_pending_by_slot(&self, slot_index: SlotIndex) -> Option<&PendingVersion> {
        (self.pending.iter().map(Rc::as_ref))
            .find(|pending| pending.payload.get_slot_index() == Some(slot_index))
    }

    /// Returns whether a version above `ballot` repeats or patches the base's payload, which another
    /// record outranked under `ballot`. A writer causes that when it repeats a version after a
    /// resolution. Replacing the base with that other record would free a slot that is needed (R1).
    pub fn is_base_reused_above(&self, ballot: Ballot) -> bool {
        let is_reuse = |pending: &PendingVersion| {
            pending.record == self.base.record
                || (guard!("R15.commit-keeps-patch-base")
                    && matches!(pending.payload, PendingPayload::Patch { .. }))
        };
        self.slot_index.is_some()
            && self.base.ballot < ballot
            && self.pending.iter().any(|pending| pending.ballot > ballot && is_reuse(pending))
    }

    pub fn is_committed_base(&self, version: Version) -> bool {
        self.base.is_committed
            && self.base.record.version == version
            && self.find_pending(version).is_none()
    }

    pub fn find_pending(&self, version: Version) -> Option<&PendingVersion> {
        self.pending.iter().map(Rc::as_ref).find(|pending| pending.record.version == version)
    }

    /// Adds `pending` to the chain, replacing the element with the same version.
    pub fn put_pending(&mut self, pending: PendingVersion) {
        self.pending.retain(|other| other.record.version != pending.record.version);
        let index = self.pending.partition_point(|other| other.ballot < pending.ballot);
        self.pending.insert(index, Rc::new(pending));
    }

    /// Makes `successor` the base, and removes the pending versions up to its ballot.
    pub fn replace_base(&mut self, successor: &PendingVersion, is_committed: bool) {
        self.base = BlockState {
            prepared: self.base.prepared,
            ballot: successor.ballot,
            record: successor.record,
            is_committed,
            is_replicated: successor.is_replicated,
            payload_status: self.get_payload_status(successor),
        };
        if !matches!(successor.payload, PendingPayload::Patch { .. }) {
            self.slot_index = successor.payload.get_slot_index();
        }
        self.pending.retain(|pending| pending.ballot > successor.ballot);
        // A patch of the replaced version competed with `successor`, so it can no longer commit.
        for pending in &mut self.pending {
            if let PendingPayload::Patch { base_version, .. } = pending.payload
                && base_version != successor.record.version
            {
                *pending = Rc::new(PendingVersion { payload: PendingPayload::None, ..**pending });
            }
        }
    }

    fn get_payload_status(&self, pending: &PendingVersion) -> PayloadStatus {
        match pending.payload {
            PendingPayload::None if pending.record.kind == RecordKind::Payload => {
                PayloadStatus::Missing
            }
            PendingPayload::Slot { is_damaged: true, .. } => PayloadStatus::Damaged,
            PendingPayload::None | PendingPayload::Slot { .. } => PayloadStatus::Present,
            PendingPayload::Patch { .. } => self.base.payload_status,
        }
    }
}
