//! Operations on one block.
//!
//! The caller checks epochs, fences and ballots, and verifies the checksums of `Pages`, first.
//! A mutation takes a slot from its `reservation` only if it stores a whole block. A new key
//! takes any free row, so the caller checks [`Store::count_spare_rows`] unless a partner holds it.

use qblock_protocol::message::change::{PartialCopy, RemainingPages};
use qblock_protocol::{
    AttachEpoch, Ballot, BlockKey, BlockState, Content, PAGES_PER_BLOCK, PageMask, Pages, Record,
    Version,
};

use crate::format::PendingPayload;
use crate::state::{ReadMode, ReadStep};
use crate::{LogSequence, ReadError, Reservation, Store, WriteError, WrittenBlocks};

/// What [`Store::accept_as`] records about a version.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum AcceptKind {
    Ordinary,
    /// The payload is durable on a majority.
    Replicated,
    /// The payload is stored and the ballot promised, but the key keeps reporting its record. A key
    /// without an entry gets the state of the node's absence floor.
    PersistOnly {
        floor: AttachEpoch,
    },
}

impl Store {
    /// Writes `blocks` to free slots, so that the frame of the mutations that store them, and all later
    /// frames, need not wait for that. The caller must have reserved a slot for each, and keep the
    /// result until those mutations. It changes no record, and suspends only if it writes.
    pub async fn write_blocks_ahead(&self, blocks: &[&Pages]) -> WrittenBlocks {
        if blocks.is_empty() {
            return WrittenBlocks::default();
        }
        self.engine.write_blocks_ahead(blocks).await
    }

    /// Returns whether a single block for which a client waits should skip [`Self::write_blocks_ahead`],
    /// because no other block is being written. Its frame then holds a copy of it, which saves a sync
    /// and doubles its bytes.
    pub fn should_copy_block(&self) -> bool {
        self.engine.state().should_copy_block()
    }

    /// Raises the key's prepared ballot to `ballot`. A key without an entry gets one with
    /// `initial_state`, which is `BlockState::from_floor` of the node's absence floor.
    pub fn prepare(
        &self,
        key: BlockKey,
        ballot: Ballot,
        initial_state: BlockState,
    ) -> Result<LogSequence, WriteError> {
        self.engine.update_block(key, |state| state.prepare(key, ballot, initial_state))
    }

    /// Accepts `record` under `ballot` as pending. Earlier versions stay until a commit (R11).
    ///
    /// `content` is ignored if the record has no payload or the store holds the version intact.
    /// Otherwise `Content::Omitted` gives `BlockRequired`. Repeating an accept changes nothing, but
    /// refills a missing or damaged payload. Only a whole block needs a slot, and a key that has an
    /// entry needs no other space (R14).
    pub fn accept(
        &self,
        key: BlockKey,
        ballot: Ballot,
        record: Record,
        content: &Content,
        reservation: &mut Reservation,
    ) -> Result<LogSequence, WriteError> {
        self.accept_as(AcceptKind::Ordinary, key, ballot, record, content, reservation)
    }

    /// Like [`Self::accept`], for either phase of a two-phase write too.
    pub fn accept_as(
        &self,
        kind: AcceptKind,
        key: BlockKey,
        ballot: Ballot,
        record: Record,
        content: &Content,
        reservation: &mut Reservation,
    ) -> Result<LogSequence, WriteError> {
        self.engine.update_block(key, |state| {
            state.accept(key, ballot, record, Some(content), kind, reservation)
        })
    }

    /// Returns the size of the pages that another accept of `version` writes to the log again.
    pub fn get_pending_patch_bytes(&self, key: BlockKey, version: Version) -> usize {
        let entry = self.engine.state().index.get_entry(key);
        match entry
            .as_ref()
            .and_then(|entry| entry.find_pending(version))
            .map(|pending| &pending.payload)
        {
            Some(PendingPayload::Patch { pages, .. }) => pages.data().len(),
            _ => 0,
        }
    }

    /// Returns whether patches of `data_bytes` fit the log's share for pending versions. If not,
    /// [`Self::accept`] requires whole blocks until commit marks arrive.
    pub fn can_hold_pending_patches(&self, data_bytes: usize) -> bool {
        self.engine.state().can_hold_pending_patches(data_bytes)
    }

    /// Like [`Self::can_hold_pending_patches`] for a patch of `patch_bytes` after `earlier_bytes` of
    /// others, but a large patch leaves part of the share to smaller ones unless the store is full.
    pub fn should_log_patch(&self, earlier_bytes: usize, patch_bytes: usize) -> bool {
        self.engine.state().should_log_patch(earlier_bytes, patch_bytes)
    }

    /// Accepts a version that is known replicated, under `ballot`. Unless the store holds that
    /// version, the entry then reports `PayloadStatus::Missing` (R1's exception).
    pub fn accept_without_payload(
        &self,
        key: BlockKey,
        ballot: Ballot,
        record: Record,
    ) -> Result<LogSequence, WriteError> {
        let reservation = &mut Reservation::default();
        self.engine.update_block(key, |state| {
            state.accept(key, ballot, record, None, AcceptKind::Replicated, reservation)
        })
    }

    /// Applies a commit mark, and drops the versions that it supersedes. Returns whether that
    /// left a record committed under exactly `ballot`. Starts no sync unless space is awaited.
    pub fn commit(&self, key: BlockKey, ballot: Ballot) -> Result<bool, WriteError> {
        if self.is_base_reused_above(key, ballot) {
            return Ok(false);
        }
        self.engine.update_state(|state| state.commit(key, ballot))
    }

    /// Installs a record that is committed under `ballot`, whatever the promise, which stays in
    /// force (R3's exception). A higher accepted ballot stays too.
    ///
    /// An intact payload of the same version is reused. Otherwise `block` is stored, which also
    /// refills a missing or damaged payload; without `block` the payload is missing.
    pub fn install_committed(
        &self,
        key: BlockKey,
        ballot: Ballot,
        record: Record,
        block: Option<&Pages>,
        reservation: &mut Reservation,
    ) -> Result<LogSequence, WriteError> {
        if self.is_base_reused_above(key, ballot) {
            return Ok(self.get_block_sequence(key));
        }
        self.engine.update_block(key, |state| {
            state.install_committed(key, ballot, record, block, reservation)
        })
    }

    /// Only a resolution can come between two ballots of one version, so a write needs no lookup.
    fn is_base_reused_above(&self, key: BlockKey, ballot: Ballot) -> bool {
        !ballot.is_write()
            && self
                .engine
                .state()
                .index
                .get_entry(key)
                .is_some_and(|entry| entry.is_base_reused_above(ballot))
    }

    /// Overwrites the key's entry with `new_state`, even with a lower ballot or a pending record,
    /// and drops its other versions. Only for a node that does not vote in the group (R8).
    ///
    /// Payload is handled as in [`Self::install_committed`]; `new_state.payload_status` is ignored.
    /// A new key needs a reservation or a spare row.
    pub fn replace_state(
        &self,
        key: BlockKey,
        new_state: BlockState,
        block: Option<&Pages>,
        reservation: &mut Reservation,
    ) -> Result<LogSequence, WriteError> {
        self.engine
            .update_block(key, |state| state.replace_state(key, new_state, block, reservation))
    }

    /// Removes the uncommitted version that the key reports under `ballot`, if that ballot is possibly
    /// torn, and keeps its promise. No member may have an intact copy of the version (R17).
    pub fn discard_torn_version(
        &self,
        key: BlockKey,
        ballot: Ballot,
    ) -> Result<LogSequence, WriteError> {
        self.engine.update_block(key, |state| state.discard_torn_version(key, ballot))
    }

    /// Stores or renews a cached copy of a committed version. A key has at most one; a higher
    /// version replaces a lower one. Returns whether the store now holds `version`. Starts no sync.
    pub fn insert_cached_copy(
        &self,
        key: BlockKey,
        version: Version,
        block: &Pages,
        reservation: &mut Reservation,
    ) -> Result<bool, WriteError> {
        self.engine.update_state(|state| state.insert_cached_copy(key, version, block, reservation))
    }

    /// Returns the verified, nonzero pages in `selection` of `version`, from a pending, required,
    /// surplus or cached copy, and renews that copy. It does not wait for durability. A copy that
    /// is flagged as damaged is read too, and keeps its flag.
    pub async fn read_pages(
        &self,
        key: BlockKey,
        version: Version,
        selection: PageMask,
    ) -> Result<Pages, ReadError> {
        self.engine.read_pages(key, version, selection, ReadMode::Foreground).await
    }

    /// Returns the intact pages of `version`, or `None` if it has no payload or its checksums are unreadable.
    pub async fn read_partial_copy(&self, key: BlockKey, version: Version) -> Option<PartialCopy> {
        let entry = self.engine.state().index.get_entry(key)?;
        let pending = entry.pending.iter().find(|pending| pending.record.version == version);
        if let Some(PendingPayload::Patch { base_version, changed, pages }) =
            pending.map(|pending| pending.payload.clone())
        {
            let remainder = RemainingPages::Base(base_version);
            return Some(PartialCopy { known: changed, pages, remainder });
        }
        let (mut known, mut pages, mut checksums) =
            (PageMask::EMPTY, Pages::default(), [0; PAGES_PER_BLOCK]);
        for (page_index, checksum) in checksums.iter_mut().enumerate() {
            let (mask, mode) = (PageMask::from_index(page_index), ReadMode::Background);
            if let Ok(page) = self.engine.read_pages(key, version, mask, mode).await {
                (known, pages) = (known | mask, pages.apply_patch(mask, &page));
                continue;
            }
            let step = self.engine.update_state(|state| state.plan_read(key, version, mask, mode));
            let Ok(ReadStep::ReadSlot(plan)) = step else { return None };
            *checksum = plan.checksums.values[page_index];
        }
        Some(PartialCopy { known, pages, remainder: RemainingPages::Checksums(checksums) })
    }

    /// Reads and verifies a whole block without using the payload cache or renewing the copy. For
    /// scrub, repair and relocation.
    pub async fn read_block_uncached(
        &self,
        key: BlockKey,
        version: Version,
    ) -> Result<Pages, ReadError> {
        self.engine.read_pages(key, version, PageMask::ALL, ReadMode::Background).await
    }
}
