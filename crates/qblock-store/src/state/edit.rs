//! Edits of one entry. A mutation changes a copy of the entry, and [`State::apply_edit`] derives
//! the log entries, the index update and the dropped payload from the difference.

use std::rc::Rc;

use qblock_protocol::{Ballot, BlockKey, BlockState, PAGE_BYTES, PageMask, Pages, guard};
use smallvec::SmallVec;

use super::State;
use super::drop::DropReason;
use crate::format::{Checksums, LogEntry, PendingPayload, PendingVersion, RowIndex, SlotIndex};
use crate::index::{CopyKey, Entry};
use crate::{Reservation, WriteError};

pub(super) struct Edit {
    copy_key: CopyKey,
    pub old: Option<Entry>,
    pub new: Entry,
    /// The version that became the base.
    successor: Option<PendingVersion>,
}

impl Edit {
    pub fn from_entry(copy_key: CopyKey, entry: Entry) -> Self {
        Self { copy_key, new: entry.clone(), old: Some(entry), successor: None }
    }

    /// See [`Entry::replace_base`]. A non-empty patch must be pending in `self.old`.
    pub fn replace_base(&mut self, successor: PendingVersion, is_committed: bool) {
        self.new.replace_base(&successor, is_committed);
        assert!(self.successor.replace(successor).is_none(), "{}", self.copy_key.key);
    }

    /// Gives the base a payload of the same version, and changes nothing else.
    pub fn replace_base_payload(&mut self, payload: PendingPayload) {
        let BlockState { ballot, record, is_committed, is_replicated, .. } = self.new.base;
        self.replace_base(
            PendingVersion::new(ballot, record, is_replicated, payload),
            is_committed,
        );
    }
}

impl State {
    /// Checks the log and table space for a mutation.
    pub(super) fn start_edit(&self, copy_key: CopyKey) -> Result<Edit, WriteError> {
        self.log.check_space(0)?;
        if let Some(entry) = self.index.get_copy(copy_key) {
            return Ok(Edit::from_entry(copy_key, entry));
        }
        let row_index = (self.rows.find_lowest_free())
            .ok_or(WriteError::TableFull { row_count: self.rows.used_count() })?;
        let new = Entry::new(RowIndex(row_index), BlockState::UNWRITTEN);
        Ok(Edit { copy_key, old: None, new, successor: None })
    }

    /// Queues the writes of `blocks`, for each of which the caller has reserved a slot, and returns
    /// their slots.
    pub fn start_block_writes(&mut self, blocks: &[&Pages]) -> SmallVec<[SlotIndex; 4]> {
        let max_distance = (!self.is_above_quota()).then(|| self.get_max_run_distance());
        self.slots.queue_block_writes(blocks, max_distance)
    }

    pub fn should_copy_block(&self) -> bool {
        self.log.should_copy_block() && !self.slots.has_block_writes()
    }

    /// Has `block` written to a reserved slot before the open frame, unless it is durable in one. The
    /// caller must then apply an edit that refers to the result.
    pub(super) fn store_block(
        &mut self,
        key: BlockKey,
        block: &Pages,
        reservation: &mut Reservation,
    ) -> Result<PendingPayload, WriteError> {
        if reservation.slot_count() == 0 {
            return Err(WriteError::NotReserved { key });
        }
        let slot_index = self.slots.take_written_slot(block).or_else(|| {
            self.slots
                .allocate_slot()
                .inspect(|&slot_index| self.log.attach_block(slot_index, block))
        });
        // The log has borrowed the reserved slot, or an abandoned write to it has not ended.
        let slot_index = slot_index.ok_or(WriteError::Busy { resource: "free slots" })?;
        if reservation.split_off(1).is_layer_overwrite()
            && guard!("space.layer-overwrite-spares-write-back-share")
        {
            self.index.mark_layer_overwrite(key);
        }
        let checksums = Checksums::from_pages(PageMask::ALL, block);
        Ok(PendingPayload::Slot { slot_index, checksums, is_damaged: false })
    }

    /// Applies an edit whose result must be durable before the node reports it (R1).
    pub(super) fn apply_reportable_edit(&mut self, edit: Edit) {
        let (key, previous_sequence) = (edit.copy_key.key, self.log.get_last_sequence());
        self.apply_edit(edit);
        if self.log.get_last_sequence() != previous_sequence {
            self.log.mark_reportable(Some(key));
        }
    }

    pub(super) fn apply_edit(&mut self, mut edit: Edit) {
        if edit.new.base.prepared <= edit.new.base.ballot {
            edit.new.base.prepared = Ballot::ZERO;
        }
        edit.new.base.is_replicated &= !edit.new.base.is_committed;
        self.log_row_change(&edit);
        self.log_pending_changes(&edit);
        let Edit { copy_key, old, new, .. } = edit;
        self.index.replace_copy(copy_key, old.as_ref(), Some(&new));
        match &old {
            Some(old) => self.free_payload(old, Some(&new), DropReason::Superseded),
            None => self.allocate_row(new.row_index),
        }
    }

    /// Moves a copy to the lowest free row, if it still equals `expected` and has no pending version.
    ///
    /// `block` is the content of its slot. It is stored again, because the log refers to the
    /// checksums and the unwritten patches of a slot by its row.
    pub fn move_row(
        &mut self,
        copy_key: CopyKey,
        expected: &Entry,
        block: Option<&Pages>,
        reservation: &mut Reservation,
    ) -> Result<(), WriteError> {
        let mut edit = self.start_edit(copy_key)?;
        let Entry { row_index: old_row, base, slot_index, .. } = edit.new;
        let is_unchanged = edit.old.is_some()
            && edit.new.pending.is_empty()
            && (base, slot_index) == (expected.base, expected.slot_index);
        let new_row = self.rows.find_lowest_free().map(RowIndex);
        let Some(new_row) = new_row.filter(|&row| is_unchanged && row < old_row) else {
            return Ok(());
        };
        if let Some(block) = block {
            let payload = self.store_block(copy_key.key, block, reservation)?;
            edit.replace_base_payload(payload);
        }
        edit.new.row_index = new_row;
        self.apply_edit(edit);
        self.allocate_row(new_row);
        self.log.append(LogEntry::ClearRow { row_index: old_row });
        self.free_row(old_row);
        Ok(())
    }

    /// Logs the header of `entry`'s row, and `checksums` as a change to its checksums.
    pub fn log_row(&mut self, copy_key: CopyKey, entry: &Entry, checksums: Checksums) {
        let header = copy_key.to_row_header(entry);
        self.log.append(LogEntry::PutRow { row_index: entry.row_index, header, checksums });
    }

    fn log_row_change(&mut self, edit: &Edit) {
        let key = edit.copy_key.key;
        let Entry { row_index, base: state, slot_index, .. } = edit.new;
        let old = edit.old.as_ref().map(|old| (old.row_index, old.base, old.slot_index));
        if old == Some((row_index, state, slot_index)) {
            return;
        }
        let payload = edit.successor.as_ref().map(|successor| &successor.payload);
        let checksums = payload.map(PendingPayload::to_checksums).unwrap_or_default();
        self.log_row(edit.copy_key, &edit.new, checksums);
        if let Some(&PendingPayload::Patch { changed, .. }) = payload
            && !changed.is_empty()
        {
            let slot_index = slot_index.expect("the base of a patch has a slot");
            let version = state.record.version;
            self.log.append(LogEntry::ApplyPatch { key, version, row_index, slot_index });
            self.payload_cache.invalidate_pages(slot_index, changed);
            self.loan.patch_bytes += (changed.iter().count() * PAGE_BYTES) as u64;
        }
    }

    fn log_pending_changes(&mut self, edit: &Edit) {
        let key = edit.copy_key.key;
        let old_chain = edit.old.as_ref().map_or(&[][..], |old| &old.pending);
        for version in old_chain.iter().map(|old| old.record.version) {
            if edit.new.pending.iter().all(|new| new.record.version != version) {
                self.log.append(LogEntry::RemovePending { key, version });
            }
        }
        for pending in edit.new.pending.iter().filter(|new| !old_chain.contains(new)) {
            self.log.append(LogEntry::PutPending { key, pending: Rc::clone(pending) });
        }
    }
}
