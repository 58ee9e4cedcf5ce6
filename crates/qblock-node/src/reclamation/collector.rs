//! Decides which entries the garbage collection examines next, and when a sweep is complete.

use std::collections::VecDeque;

use qblock_protocol::{BlockKey, VolumeId};

/// Number of live volumes that are examined between two yields.
const VOLUME_BATCH_SIZE: usize = 1024;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum CollectorAction {
    /// Drop a batch of the deleted volume's copies, and call [`Collector::handle_dropped_batch`].
    DropCopies(VolumeId),
    /// Drop the unreachable entries of the batch that follows `after`, and call
    /// [`Collector::handle_swept_batch`].
    SweepEntries { volume_id: VolumeId, after: Option<BlockKey> },
    /// Store that no entry is left in this many merged layers.
    RecordSweep { volume_id: VolumeId, merged_layer_count: u32 },
    /// Let foreground requests run.
    Yield,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum SweepResult {
    /// The next batch follows this key. After a refused drop, it is the start of the same batch.
    Continue(Option<BlockKey>),
    Complete,
}

struct Sweep {
    volume_id: VolumeId,
    /// The count at the start. A snapshot that is deleted later needs another sweep.
    merged_layer_count: u32,
    progress: SweepResult,
}

/// One pass over the volumes. Deleted ones come first, because each of their entries frees space.
pub(super) struct Collector {
    deleted_ids: VecDeque<VolumeId>,
    live_ids: VecDeque<VolumeId>,
    sweep: Option<Sweep>,
}

impl Collector {
    /// `is_deleted` must rest on a deletion in the catalog (R11).
    pub fn new(volume_ids: Vec<VolumeId>, is_deleted: impl Fn(VolumeId) -> bool) -> Self {
        let (deleted_ids, live_ids) = volume_ids.into_iter().partition(|&id| is_deleted(id));
        Self { deleted_ids, live_ids, sweep: None }
    }

    /// Returns `None` once the pass has ended. `find_unswept_count` returns a volume's number of merged
    /// layers if it needs a sweep.
    pub fn poll_action(
        &mut self,
        find_unswept_count: impl Fn(VolumeId) -> Option<u32>,
    ) -> Option<CollectorAction> {
        if let Some(&volume_id) = self.deleted_ids.front() {
            return Some(CollectorAction::DropCopies(volume_id));
        }
        for _ in 0..VOLUME_BATCH_SIZE {
            if let Some(Sweep { volume_id, merged_layer_count, progress }) = self.sweep {
                if let SweepResult::Continue(after) = progress {
                    return Some(CollectorAction::SweepEntries { volume_id, after });
                }
                self.sweep = None;
                return Some(CollectorAction::RecordSweep { volume_id, merged_layer_count });
            }
            let (volume_id, progress) = (self.live_ids.pop_front()?, SweepResult::Continue(None));
            self.sweep = find_unswept_count(volume_id).map(|merged_layer_count| Sweep {
                volume_id,
                merged_layer_count,
                progress,
            });
        }
        Some(CollectorAction::Yield)
    }

    /// A copy whose drop was refused is selected again, so only an empty batch ends the volume.
    pub fn handle_dropped_batch(&mut self, selected_count: usize) {
        if selected_count == 0 {
            self.deleted_ids.pop_front();
        }
    }

    pub fn handle_swept_batch(&mut self, result: SweepResult) {
        self.sweep.as_mut().expect("a sweep is in progress").progress = result;
    }
}

#[cfg(test)]
mod tests {
    use super::CollectorAction::{DropCopies, RecordSweep, SweepEntries, Yield};
    use super::{Collector, SweepResult, VOLUME_BATCH_SIZE, VolumeId};
    use crate::test_support::KEY;

    const LIVE_ID: VolumeId = VolumeId::new(1);
    const DELETED_ID: VolumeId = VolumeId::new(2);

    #[test]
    fn drops_deleted_volume_until_none_of_its_copies_is_selected_before_any_sweep() {
        let mut collector = Collector::new(vec![LIVE_ID, DELETED_ID], |id| id == DELETED_ID);

        for selected_count in [16, 1, 0] {
            assert_eq!(collector.poll_action(|_| Some(1)), Some(DropCopies(DELETED_ID)));
            collector.handle_dropped_batch(selected_count);
        }

        let expected = SweepEntries { volume_id: LIVE_ID, after: None };
        assert_eq!(collector.poll_action(|_| Some(1)), Some(expected));
    }

    #[test]
    fn records_only_layers_that_were_merged_when_sweep_started() {
        let (mut collector, volume_id) = (Collector::new(vec![LIVE_ID], |_| false), LIVE_ID);
        collector.poll_action(|_| Some(1));

        collector.handle_swept_batch(SweepResult::Continue(Some(KEY)));
        let second_batch = collector.poll_action(|_| Some(2));
        collector.handle_swept_batch(SweepResult::Complete);

        assert_eq!(second_batch, Some(SweepEntries { volume_id, after: Some(KEY) }));
        let expected = [Some(RecordSweep { volume_id, merged_layer_count: 1 }), None];
        assert_eq!([(); 2].map(|()| collector.poll_action(|_| Some(2))), expected);
    }

    #[test]
    fn yields_between_batches_of_volumes_that_need_no_sweep() {
        let volume_ids = (0..=VOLUME_BATCH_SIZE as u32).map(VolumeId::new).collect();
        let mut collector = Collector::new(volume_ids, |_| false);

        assert_eq!([(); 2].map(|()| collector.poll_action(|_| None)), [Some(Yield), None]);
    }
}
