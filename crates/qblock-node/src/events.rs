//! The events by which one part of the node starts the background work of another, without
//! depending on it.

use std::cell::{Cell, RefCell};
use std::time::Duration;

use qblock_protocol::BlockKey;
use tokio::sync::Notify;
use tokio::time::Instant;

/// Each event has one task that waits for it, and each flag one that computes it.
#[derive(Default)]
pub(crate) struct Events {
    pub demotion_needed: Notify,
    pub collection_needed: Notify,
    pub resolution_needed: Notify,
    pub payload_needed: Notify,
    pub floors_added: Notify,
    pub relay_offered: Notify,
    pub planning_needed: Notify,
    pub purge_needed: Notify,
    pub release_needed: Notify,
    pub partners_changed: Notify,
    pub groups_changed: Notify,
    pub repair_space_needed: Notify,
    /// The map shows that this process was silent, as in a pause or partition.
    pub absence_detected: Notify,
    /// Sends the next heartbeat at once.
    pub report_changed: Notify,
    /// Set while the disk is hung, to the time for which it has completed nothing.
    pub disk_stall: Cell<Option<Duration>>,
    /// Set while entries of deleted volumes or unreachable layers are being dropped.
    pub is_collecting: Cell<bool>,
    /// Set from a restart until the first digest comparison has ended.
    pub may_have_missed_discards: Cell<bool>,
    /// Set from a restart or absence until a comparison of all groups has queued the missed writes for repair.
    pub may_have_missed_writes: Cell<bool>,
    /// Set only if no volume has an unclean mark, so an idle node need not search the catalog.
    pub are_volumes_clean: Cell<bool>,
    /// Set while a member should be replaced, and no receiver or no controller is available.
    pub is_replacement_blocked: Cell<bool>,
    /// The size of the group for whose replacement this node must free space, or 0.
    pub awaited_group_slots: Cell<u32>,
    /// The latest time at which this node had been slow for long enough to give groups away.
    pub slow_time: Cell<Option<Instant>>,
    incomplete_keys: RefCell<Vec<BlockKey>>,
}

impl Events {
    /// Has repair fetch the payload of `key` if it is missing or damaged.
    pub fn report_incomplete_key(&self, key: BlockKey) {
        self.incomplete_keys.borrow_mut().push(key);
        self.payload_needed.notify_one();
    }

    pub fn take_incomplete_keys(&self) -> Vec<BlockKey> {
        self.incomplete_keys.take()
    }
}
