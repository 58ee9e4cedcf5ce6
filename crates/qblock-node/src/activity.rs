//! Counts the reads, writes and transfers that the node has served.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;

use qblock_protocol::message::inspect::VolumeActivity;
use qblock_protocol::{BLOCK_BYTES, Pages, VolumeId};
use rustc_hash::FxHashMap;

use crate::NodeCounters;

pub(crate) struct Activity {
    counters: Rc<RefCell<NodeCounters>>,
    volumes: RefCell<FxHashMap<VolumeId, VolumeActivity>>,
    repaired_bytes: RefCell<BTreeMap<VolumeId, u64>>,
}

impl Activity {
    pub fn new(counters: Rc<RefCell<NodeCounters>>) -> Self {
        Self { counters, volumes: RefCell::default(), repaired_bytes: RefCell::default() }
    }

    pub fn record_read(&self, volume_id: VolumeId, read_bytes: usize) {
        let mut counters = self.counters.borrow_mut();
        counters.read_count += 1;
        counters.read_bytes += read_bytes as u64;
        let mut volume_activity = self.volumes.borrow_mut();
        let activity = volume_activity.entry(volume_id).or_default();
        activity.read_count += 1;
        activity.read_bytes += read_bytes as u64;
    }

    pub fn record_transfer(&self, pages: &Pages) {
        self.counters.borrow_mut().transferred_bytes += pages.data().len() as u64;
    }

    pub fn record_write(&self, volume_id: VolumeId, written_bytes: usize) {
        let mut counters = self.counters.borrow_mut();
        counters.write_count += 1;
        counters.written_bytes += written_bytes as u64;
        let mut volume_activity = self.volumes.borrow_mut();
        let activity = volume_activity.entry(volume_id).or_default();
        activity.write_count += 1;
        activity.written_bytes += written_bytes as u64;
    }

    /// Counts a copy that replaces a missing one, and so is no growth of its volume.
    pub fn record_repaired_copy(&self, volume_id: VolumeId) {
        *self.repaired_bytes.borrow_mut().entry(volume_id).or_default() += BLOCK_BYTES as u64;
    }

    pub fn list_repaired_bytes(&self) -> BTreeMap<VolumeId, u64> {
        self.repaired_bytes.borrow().clone()
    }

    pub fn list_volumes(&self) -> Vec<(VolumeId, VolumeActivity)> {
        self.volumes.borrow().iter().map(|(&volume_id, &activity)| (volume_id, activity)).collect()
    }

    pub fn retain_volumes(&self, is_retained: impl Fn(VolumeId) -> bool) {
        self.volumes.borrow_mut().retain(|&volume_id, _| is_retained(volume_id));
        self.repaired_bytes.borrow_mut().retain(|&volume_id, _| is_retained(volume_id));
    }
}
