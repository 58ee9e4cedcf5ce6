//! Which snapshots of a volume have changed lately, so that an update can omit the others.

use std::cell::OnceCell;
use std::collections::VecDeque;

use qblock_protocol::{LayerId, Revision, VolumeDelta, VolumeEntry};

/// A process that has missed more of a volume's new and deleted snapshots gets the whole entry.
const MAX_CHANGE_COUNT: usize = 16;

/// It is not stored, and starts again from the entry in a Raft snapshot.
#[derive(Clone, Debug)]
pub(super) struct VolumeHistory {
    /// `changes` is complete after this revision.
    first_revision: Revision,
    changes: VecDeque<(Revision, LayerId)>,
    /// The part of the current entry's delta that all receivers share.
    delta: OnceCell<VolumeDelta>,
}

impl VolumeHistory {
    pub fn new(volume: &VolumeEntry) -> Self {
        Self { first_revision: volume.revision, changes: VecDeque::new(), delta: OnceCell::new() }
    }

    pub fn record_change(&mut self, previous: &VolumeEntry, volume: &VolumeEntry) {
        self.delta.take();
        for layer_id in volume.list_changed_layers(previous) {
            if self.changes.len() == MAX_CHANGE_COUNT
                && let Some((revision, _)) = self.changes.pop_front()
            {
                self.first_revision = revision;
            }
            self.changes.push_back((volume.revision, layer_id));
        }
    }

    /// Returns a delta of the current entry `volume`, whose base is any entry that the volume has had
    /// since `base_revision`. A process that is complete up to that revision can have any of them.
    pub fn create_delta(
        &self,
        volume: &VolumeEntry,
        base_revision: Revision,
    ) -> Option<VolumeDelta> {
        if volume.snapshots.is_empty()
            || base_revision < self.first_revision.max(Revision::ZERO.next())
        {
            return None;
        }
        let changes = self.changes.iter().filter(|&&(revision, _)| revision > base_revision);
        let delta = self.delta.get_or_init(|| VolumeDelta::new(volume)).clone();
        delta.include_layers(volume, changes.map(|&(_, layer_id)| layer_id).collect())
    }
}
