//! Mutations of a block. Each one makes all its checks before it changes anything.

use qblock_protocol::{
    BLOCK_BYTES, Ballot, BlockKey, BlockState, Content, PageMask, Pages, PayloadStatus, Record,
    RecordKind, Version, guard,
};

use super::edit::Edit;
use super::{State, estimate_log_bytes};
use crate::format::{PendingPayload, PendingVersion, SlotIndex};
use crate::index::{CopyKey, Entry};
use crate::{AcceptKind, Reservation, SpaceClass, WriteError};

/// Shares of the log, in 32nds, up to which pending versions admit another patch, another write and
/// another resolution. With the journal's sixteenth, resident entries fill at most a quarter of the
/// log, so compaction can always append them again.
const PENDING_PATCH_SHARE: u64 = 4;
const PENDING_WRITE_SHARE: u64 = 5;
const PENDING_RESOLUTION_SHARE: u64 = 6;

impl State {
    pub fn prepare(
        &mut self,
        key: BlockKey,
        ballot: Ballot,
        initial_state: BlockState,
    ) -> Result<(), WriteError> {
        let mut edit = self.start_edit(CopyKey::for_entry(key))?;
        if edit.old.is_none() {
            assert_eq!(initial_state.record, Record::ABSENT, "{key}");
            edit.new.base = initial_state;
        }
        edit.new.base.prepared = edit.new.base.prepared.max(ballot);
        self.apply_reportable_edit(edit);
        Ok(())
    }

    /// A `content` of `None` permits a missing payload.
    pub fn accept(
        &mut self,
        key: BlockKey,
        ballot: Ballot,
        record: Record,
        content: Option<&Content>,
        kind: AcceptKind,
        reservation: &mut Reservation,
    ) -> Result<(), WriteError> {
        let mut edit = self.start_edit(CopyKey::for_entry(key))?;
        if let (None, AcceptKind::PersistOnly { floor }) = (&edit.old, kind)
            && guard!("R15.persist-keeps-floor")
        {
            edit.new.base = BlockState::from_floor(floor);
        }
        let accepted = edit.new.get_state();
        if ballot < accepted.ballot || (ballot == accepted.ballot && record != accepted.record) {
            return Err(WriteError::BallotConflict { key, ballot });
        }
        let is_repeated = ballot == accepted.ballot;
        let is_vote = is_repeated || !matches!(kind, AcceptKind::PersistOnly { .. });
        let previous = edit.new.find_pending(record.version).cloned();
        // A base stays until a commit if it has a slot (R11), or is committed and hides lower layers.
        let is_base_retained = edit.new.slot_index.is_some() || edit.new.base.is_committed;
        let replaces_base = (is_vote
            && edit.new.pending.is_empty()
            && (!guard!("R11.accept-keeps-predecessor") || !is_base_retained))
            || (ballot == edit.new.base.ballot && previous.is_none());
        if !replaces_base {
            // A write-back can have the writer's ballot. No writer proposes an absent record.
            let is_resolution = ballot.round > 0
                || (guard!("R4.write-back-is-exempt-from-chain-limit")
                    && kind == AcceptKind::Replicated)
                || record.kind == RecordKind::Absent;
            self.check_pending_limits(&edit.new, is_resolution, record.version)?;
        }

        let block_required = WriteError::BlockRequired { key, version: record.version };
        let payload = match (edit.new.find_intact_payload(record.version), content) {
            _ if record.kind != RecordKind::Payload => PendingPayload::None,
            (Some(payload), _) => payload,
            (None, None) if is_repeated => return Ok(()),
            (None, None) => edit.new.find_damaged_payload(record.version),
            (None, Some(Content::Omitted)) => return Err(block_required),
            (None, Some(Content::Block(block))) => self.store_block(key, block, reservation)?,
            // A patch marks its base committed, which only a vote above that base keeps unreported.
            (None, Some(&Content::Patch { base_version, .. }))
                if !is_vote
                    && guard!("R15.persisted-patch-commits-no-base")
                    && !edit.new.is_committed_base(base_version) =>
            {
                return Err(block_required);
            }
            (None, Some(&Content::Patch { base_version, changed, ref pages })) => {
                self.create_patch(&mut edit, base_version, changed, pages).ok_or(block_required)?
            }
        };
        let is_replicated =
            kind == AcceptKind::Replicated || (is_repeated && accepted.is_replicated);
        let mut pending = PendingVersion::new(ballot, record, is_replicated, payload);
        if !is_vote {
            (pending.accepted_ballot, pending.is_replicated) = (previous.as_ref())
                .filter(|_| guard!("R15.persist-keeps-vote"))
                .map(|previous| (previous.accepted_ballot, previous.is_replicated))
                .unwrap_or_default();
        }
        pending.ballot = previous.map_or(ballot, |previous| previous.ballot.max(ballot));
        if replaces_base {
            edit.replace_base(pending, accepted.is_committed && is_repeated);
        } else {
            edit.new.put_pending(pending);
        }
        self.apply_reportable_edit(edit);
        Ok(())
    }

    pub fn commit(&mut self, key: BlockKey, ballot: Ballot) -> Result<bool, WriteError> {
        let Some(entry) = self.index.get_entry(key) else { return Ok(false) };
        let pending = entry.pending.iter().find(|pending| pending.ballot == ballot).cloned();
        let is_new_vote = pending.as_ref().is_some_and(|pending| pending.accepted_ballot < ballot);
        let mut edit = Edit::from_entry(CopyKey::for_entry(key), entry);
        match pending {
            Some(pending) => edit.replace_base(PendingVersion::clone(&pending), true),
            None if edit.new.base.ballot != ballot => return Ok(false),
            None if edit.new.base.is_committed => return Ok(true),
            None => edit.new.base.is_committed = true,
        }
        self.log.check_space(0)?;
        if is_new_vote {
            self.apply_reportable_edit(edit);
        } else {
            self.apply_edit(edit);
        }
        Ok(true)
    }

    pub fn install_committed(
        &mut self,
        key: BlockKey,
        ballot: Ballot,
        record: Record,
        block: Option<&Pages>,
        reservation: &mut Reservation,
    ) -> Result<(), WriteError> {
        let mut edit = self.start_edit(CopyKey::for_entry(key))?;
        let base = edit.new.base;
        let later = (edit.new.pending.iter())
            .find(|pending| pending.record == record && pending.ballot > ballot)
            .cloned();
        if ballot < base.ballot && record != base.record && later.is_none() {
            return Ok(());
        }
        let payload = self.reuse_or_store_payload(key, &edit.new, record, block, reservation)?;
        let mut later_payload = payload.clone();
        if ballot >= base.ballot || record == base.record {
            let is_committed = ballot >= base.ballot || base.is_committed;
            let ballot = ballot.max(base.ballot);
            edit.new.pending.retain(|pending| pending.record != record);
            edit.replace_base(PendingVersion::new(ballot, record, true, payload), is_committed);
            later_payload = (edit.new.find_payload(record.version, edit.new.base.payload_status))
                .unwrap_or(PendingPayload::None);
        }
        if let Some(later) = later {
            let pending = PendingVersion { is_replicated: true, payload: later_payload, ..*later };
            edit.new.put_pending(pending);
        }
        self.apply_reportable_edit(edit);
        Ok(())
    }

    pub fn replace_state(
        &mut self,
        key: BlockKey,
        new_state: BlockState,
        block: Option<&Pages>,
        reservation: &mut Reservation,
    ) -> Result<(), WriteError> {
        let BlockState { prepared, ballot, record, is_committed, is_replicated, .. } = new_state;
        let mut edit = self.start_edit(CopyKey::for_entry(key))?;
        if edit.old.is_none() && reservation.slot_count() == 0 && self.count_spare_rows() == 0 {
            return Err(WriteError::TableFull { row_count: self.rows.used_count() });
        }
        let payload = self.reuse_or_store_payload(key, &edit.new, record, block, reservation)?;
        edit.new.pending.clear();
        edit.new.base.prepared = prepared;
        edit.replace_base(
            PendingVersion::new(ballot, record, is_replicated, payload),
            is_committed,
        );
        self.apply_reportable_edit(edit);
        Ok(())
    }

    pub fn insert_cached_copy(
        &mut self,
        key: BlockKey,
        version: Version,
        block: &Pages,
        reservation: &mut Reservation,
    ) -> Result<bool, WriteError> {
        let mut edit = self.start_edit(CopyKey::for_cached_copy(key))?;
        if edit.new.base.record.version > version {
            return Ok(false);
        }
        let record = Record { version, kind: RecordKind::Payload };
        let payload =
            self.reuse_or_store_payload(key, &edit.new, record, Some(block), reservation)?;
        edit.replace_base(PendingVersion::new(version.to_ballot(), record, true, payload), true);
        self.apply_edit(edit);
        Ok(true)
    }

    /// Stores `block`, the content of `version`, in a lower slot if `slot_index` still holds it.
    pub fn move_block(
        &mut self,
        copy_key: CopyKey,
        slot_index: SlotIndex,
        version: Version,
        block: &Pages,
        reservation: &mut Reservation,
    ) -> Result<(), WriteError> {
        let mut edit = self.start_edit(copy_key)?;
        if edit.new.find_slot_version(slot_index) != Some(version)
            || self.slots.allocator.find_lowest_free() > Some(slot_index.0)
        {
            return Ok(());
        }
        let payload = self.store_block(copy_key.key, block, reservation)?;
        match edit.new.find_pending_by_slot(slot_index) {
            Some(pending) => edit.new.put_pending(PendingVersion { payload, ..*pending }),
            None => edit.replace_base_payload(payload),
        }
        self.apply_edit(edit);
        Ok(())
    }

    /// Flags the version in `slot_index`, which belongs to `key`'s entry, as damaged.
    pub(super) fn flag_damage(
        &mut self,
        key: BlockKey,
        slot_index: SlotIndex,
    ) -> Result<(), WriteError> {
        let mut edit = self.start_edit(CopyKey::for_entry(key))?;
        if let Some(mut pending) = edit.new.find_pending_by_slot(slot_index).cloned()
            && let PendingPayload::Slot { is_damaged, .. } = &mut pending.payload
        {
            *is_damaged = true;
            edit.new.put_pending(pending);
        } else {
            edit.new.base.payload_status = PayloadStatus::Damaged;
        }
        self.apply_edit(edit);
        Ok(())
    }

    fn reuse_or_store_payload(
        &mut self,
        key: BlockKey,
        entry: &Entry,
        record: Record,
        block: Option<&Pages>,
        reservation: &mut Reservation,
    ) -> Result<PendingPayload, WriteError> {
        match (entry.find_intact_payload(record.version), block) {
            _ if record.kind != RecordKind::Payload => Ok(PendingPayload::None),
            (Some(payload), _) => Ok(payload),
            (None, Some(block)) => self.store_block(key, block, reservation),
            (None, None) => Ok(entry.find_damaged_payload(record.version)),
        }
    }

    /// Returns `None` if the base is not intact here, or the log has no space for the pages.
    fn create_patch(
        &self,
        edit: &mut Edit,
        base_version: Version,
        changed: PageMask,
        pages: &Pages,
    ) -> Option<PendingPayload> {
        let data_bytes = pages.data().len();
        if !self.can_hold_pending_patches(data_bytes)
            || !self.log.has_space(estimate_log_bytes(1, data_bytes))
        {
            return None;
        }
        let base_payload = edit.new.find_intact_payload(base_version)?;
        // The patch proves that its base is committed, though not under which ballot.
        if let Some(base) = (edit.new.pending.iter())
            .find(|other| other.record.version == base_version && other.payload == base_payload)
        {
            edit.replace_base(PendingVersion::clone(base), true);
        }
        edit.new.base.is_committed = true;
        Some(PendingPayload::Patch { base_version, changed, pages: pages.select_pages(changed) })
    }

    /// Resolution has higher limits than a write, because only a commit shortens a chain.
    fn check_pending_limits(
        &self,
        entry: &Entry,
        is_resolution: bool,
        version: Version,
    ) -> Result<(), WriteError> {
        let is_admitted = if entry.find_pending(version).is_some() {
            true
        } else if is_resolution {
            self.is_within_pending_share(0, PENDING_RESOLUTION_SHARE)
        } else {
            entry.pending.len() < self.config.max_pending_versions
                && self.is_within_pending_share(0, PENDING_WRITE_SHARE)
        };
        if is_admitted { Ok(()) } else { Err(WriteError::Busy { resource: "pending versions" }) }
    }

    pub fn can_hold_pending_patches(&self, data_bytes: usize) -> bool {
        self.is_within_pending_share(data_bytes, PENDING_PATCH_SHARE)
    }

    /// An expansion reads and writes a whole block, whatever the size of its patch. The largest patches
    /// are therefore expanded first, and leave up to half of the share free. With more, they would be
    /// expanded at ordinary load too. See `journal/expansion-order.md`.
    pub fn should_log_patch(&self, earlier_bytes: usize, patch_bytes: usize) -> bool {
        let data_bytes = earlier_bytes + patch_bytes;
        let max_margin_bytes = self.compute_share_bytes(PENDING_PATCH_SHARE) as usize / 2;
        self.can_hold_pending_patches(data_bytes + max_margin_bytes * patch_bytes / BLOCK_BYTES)
            // An expansion takes a slot, which a full store keeps for the overwrites of whole blocks.
            || (self.can_hold_pending_patches(data_bytes)
                && self.count_available_slots(SpaceClass::NewBlock) == 0)
    }

    fn is_within_pending_share(&self, data_bytes: usize, share: u64) -> bool {
        self.log.overlay.pending_bytes + data_bytes as u64 <= self.compute_share_bytes(share)
    }

    fn compute_share_bytes(&self, share: u64) -> u64 {
        self.log.log_bytes() / 32 * share
    }
}
