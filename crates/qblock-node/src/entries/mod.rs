//! Operations on one key that combine the store with the floors, the catalog and the repair queue.
//!
//! Each mutation here must follow `DurableLog::wait_for_space` for `MUTATIONS_PER_COMMIT` mutations.

mod reachability;
mod sweep_bases;
mod water_marks;

use std::cell::RefCell;
use std::rc::Rc;

use qblock_protocol::message::repair::Entry;
use qblock_protocol::{Ballot, BlockKey, BlockState, GroupId, PageMask, Pages, Version, guard};
use qblock_quorum::Cluster;
use qblock_store::{ReadError, Reservation, Scope, Store, WriteError};
use tokio::task::yield_now;

pub(crate) use self::reachability::count_merged_layers;
use self::sweep_bases::SweepBases;
pub(crate) use self::water_marks::count_excess_copies;
use crate::NodeCounters;
use crate::events::Events;
use crate::journal::Journal;

/// Log space for one commit and for dropping the layer that it hides.
pub(crate) const MUTATIONS_PER_COMMIT: usize = 2;
/// Number of keys that background work changes between two yields.
pub(crate) const MUTATION_BATCH_SIZE: usize = 32;
/// Number of entries that are read from the index between two yields.
pub(crate) const LISTING_PAGE_SIZE: usize = 1024;

/// Returns whether `ballot` is one under which absence floors accept the absent record.
///
/// A majority for such a ballot can include floors, which are dropped later. A node therefore never
/// marks it committed: the entry stays pending until a resolution has stored entries on a majority.
pub(crate) fn is_floor_ballot(ballot: Ballot) -> bool {
    ballot == Ballot::from_fence(ballot.attach_epoch)
}

pub(crate) struct Entries {
    pub(crate) group_count: u32,
    pub(crate) store: Store,
    pub(crate) cluster: Rc<Cluster>,
    pub(crate) journal: Rc<Journal>,
    pub(crate) counters: Rc<RefCell<NodeCounters>>,
    pub(crate) events: Rc<Events>,
    pub(crate) sweep_bases: RefCell<SweepBases>,
}

impl Entries {
    fn compute_group_id(&self, key: BlockKey) -> GroupId {
        key.compute_group_id(self.group_count)
    }

    /// Returns the key's entry, or the state that its absence floor implies.
    pub fn get_block_state(&self, key: BlockKey) -> BlockState {
        self.store.get_state(key).unwrap_or_else(|| {
            BlockState::from_floor(
                self.journal.get_floor(key.volume_id, self.compute_group_id(key)),
            )
        })
    }

    /// Returns whether this node needs a row before it can vote on a key that a partner holds.
    pub fn lacks_entry(&self, key: BlockKey) -> bool {
        self.store.get_state(key).is_none() && self.is_reachable(key)
    }

    pub fn create_entry(&self, key: BlockKey, state: BlockState) -> Entry {
        let predecessor =
            if state.is_committed { None } else { self.store.get_committed_record(key) };
        Entry { key, state, committed_predecessor: predecessor.map(|(_, record)| record) }
    }

    /// Calls `visit` for each entry of `scope`, yielding to foreground requests between pages.
    pub async fn visit_entries(&self, scope: &Scope, mut visit: impl FnMut(BlockKey, BlockState)) {
        let mut after = None;
        loop {
            let entries = self.store.list_entries(scope, after, LISTING_PAGE_SIZE);
            entries.iter().for_each(|&(key, state)| visit(key, state));
            let Some(&(last_key, _)) = entries.get(LISTING_PAGE_SIZE - 1) else { return };
            after = Some(last_key);
            yield_now().await;
        }
    }

    /// Applies a commit mark. Returns whether this node holds the marked record.
    pub fn apply_commit_mark(&self, key: BlockKey, ballot: Ballot) -> bool {
        // If the store refuses the mark, the record stays pending and is resolved later.
        let is_held = !is_floor_ballot(ballot) && self.store.commit(key, ballot).unwrap_or(false);
        if is_held {
            self.drop_hidden_layers(key);
        }
        is_held
    }

    /// Takes what `entry` proves to be committed. A newer record is installed without its payload,
    /// which is queued for repair (the exceptions of R1 and R3).
    ///
    /// `entry` must come from another voter of the group epoch in which this node votes now.
    pub fn apply_partner_entry(&self, entry: &Entry) -> Result<(), WriteError> {
        let key = entry.key;
        let state = self.get_block_state(key);
        if state.ballot == entry.state.ballot {
            // Two equal ballots are no certificate (R20).
            let is_certified = entry.state.is_committed || !guard!("R20.partner-mark");
            if is_certified && !state.is_committed && self.apply_commit_mark(key, state.ballot) {
                self.counters.borrow_mut().recovered_commit_mark_count += 1;
            }
        } else if let Some((ballot, record)) = entry.get_committed_record() {
            if ballot <= state.ballot {
                self.apply_commit_mark(key, ballot);
            } else if self.is_reachable(key) {
                self.store.install_committed(
                    key,
                    ballot,
                    record,
                    None,
                    &mut Reservation::default(),
                )?;
                self.counters.borrow_mut().repaired_record_count += 1;
                self.drop_hidden_layers(key);
                self.events.report_incomplete_key(key);
            }
        }
        Ok(())
    }

    /// Applies `entry` if there is space for it. Otherwise the next digest comparison finds it.
    pub fn repair_entry(&self, entry: &Entry) {
        self.apply_partner_entry(entry).ok();
    }

    /// Reads pages for a client, and queues a damaged copy for repair.
    pub async fn read_pages(
        &self,
        key: BlockKey,
        version: Version,
        selection: PageMask,
    ) -> Result<Pages, ReadError> {
        let result = self.store.read_pages(key, version, selection).await;
        result.inspect_err(|error| self.handle_read_error(error))
    }

    /// Reads a whole block from the disk, and queues a damaged copy for repair.
    pub async fn read_block_uncached(
        &self,
        key: BlockKey,
        version: Version,
    ) -> Result<Pages, ReadError> {
        let result = self.store.read_block_uncached(key, version).await;
        result.inspect_err(|error| self.handle_read_error(error))
    }

    fn handle_read_error(&self, error: &ReadError) {
        if let ReadError::Damaged { key, .. } = *error {
            self.events.report_incomplete_key(key);
        }
    }
}
