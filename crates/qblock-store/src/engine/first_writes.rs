//! The first write to each slot of the data file.
//!
//! A hypervisor's page cache allocates, and counts as dirty, units of the size of the first write.
//! After first writes of 1 MiB, each later patch dirties that much, and the host throttles the disk.
//! First writes are therefore short. See `journal/node-size-and-host-cache.md`.

use std::io;
use std::ops::Range;

use futures::future::{join_all, try_join_all};
use qblock_disk::{Durability, build_write_data};
use qblock_protocol::BLOCK_BYTES;
use tokio::time::Instant;

use super::Engine;
use super::files::{Extent, Files, MAX_TRANSFER_BYTES, group_adjacent_extents};
use crate::format::SlotIndex;

/// Upper bound of the unwritten slots that one request covers. With 1, an import is a sixth slower.
pub(super) const SLOTS_PER_FIRST_WRITE: usize = 2;
/// A store whose used slots increase faster than this, or 64 MiB/s, writes no zeros ahead of them.
const MAX_PREWRITTEN_SLOTS_PER_SECOND: f64 = 1024.0;

impl Files {
    /// Writes zeros to the first slots in `range` of the data file, and removes them from `range`.
    pub async fn write_zeros(&self, range: &mut Range<u64>) -> io::Result<()> {
        let end = range.end.min(range.start + MAX_TRANSFER_BYTES as u64);
        let zeros = build_write_data(BLOCK_BYTES, |data| data.fill(0));
        let extents = (range.start..end).step_by(BLOCK_BYTES).map(|start| (start, zeros.clone()));
        for mut extents in self.separate_slot_runs(extents) {
            // Unlike a block's write, these fail if the filesystem has no space.
            let writes = group_adjacent_extents(&mut extents).map(|run| {
                self.data.write_vectored(run[0].0, &vec![&zeros; run.len()], Durability::Volatile)
            });
            join_all(writes).await.into_iter().collect::<io::Result<()>>()?;
        }
        range.start = end;
        Ok(())
    }

    /// Durably writes `extents`, with no request that exceeds [`SLOTS_PER_FIRST_WRITE`].
    pub async fn write_short_runs(&self, extents: Vec<Extent>) -> io::Result<()> {
        for mut extents in self.separate_slot_runs(extents) {
            let runs = group_adjacent_extents(&mut extents);
            try_join_all(runs.map(|run| self.data.write_run(run, Durability::Volatile))).await?;
        }
        self.data.sync().await
    }

    /// Returns the extents of the even and of the odd runs of [`SLOTS_PER_FIRST_WRITE`] slots. The kernel
    /// merges adjacent requests, so one group must be written before the other is submitted.
    fn separate_slot_runs(&self, extents: impl IntoIterator<Item = Extent>) -> [Vec<Extent>; 2] {
        let start = self.layout.compute_data_bytes(0);
        let run_bytes = (SLOTS_PER_FIRST_WRITE * BLOCK_BYTES) as u64;
        let is_even = |extent: &Extent| ((extent.0 - start) / run_bytes).is_multiple_of(2);
        <(Vec<_>, Vec<_>)>::into(extents.into_iter().partition(is_even))
    }
}

impl Engine {
    /// Records that `slot_indexes` are being written, and returns how many of them were unwritten.
    pub(super) fn record_first_writes(
        &self,
        slot_indexes: impl Iterator<Item = SlotIndex>,
    ) -> usize {
        let first_slot = self.first_unwritten_slot.get();
        (slot_indexes.filter(|&slot_index| slot_index >= first_slot))
            .inspect(|slot_index| {
                self.first_unwritten_slot.update(|other| other.max(SlotIndex(slot_index.0 + 1)));
            })
            .count()
    }

    /// Writes zeros to the slots in `range`, by which the data file has just been extended.
    ///
    /// The first write to an extent makes its sync update filesystem metadata too, and the zeros take
    /// that cost off the write path. During an import they would halve the disk's throughput.
    pub(super) async fn prewrite_slots(&self, range: Range<u64>) -> io::Result<()> {
        let (now, used_count) = (Instant::now(), self.state().slots.allocator.used_count());
        // A store that has not grown since its start may stay idle.
        let Some((last_time, last_count)) = self.last_growth.replace(Some((now, used_count)))
        else {
            return Ok(());
        };
        let max_count = MAX_PREWRITTEN_SLOTS_PER_SECOND * (now - last_time).as_secs_f64();
        if f64::from(used_count.saturating_sub(last_count)) >= max_count {
            return Ok(());
        }
        let mut unwritten = range.clone();
        while !unwritten.is_empty() && self.state().space.awaited_slots == 0 {
            self.files.write_zeros(&mut unwritten).await?;
        }
        self.state.borrow_mut().counters.prewritten_bytes += unwritten.start - range.start;
        Ok(())
    }
}
