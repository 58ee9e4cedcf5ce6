//! Recovery of files that are too long, too short or sparse.

use std::io;

use qblock_protocol::PAGE_BYTES;

use super::Engine;
use super::resizer::is_out_of_space;
use super::store_file::StoreFile;
use crate::StoreFailed;
use crate::format::SlotIndex;
use crate::index::Entry;

/// XFS and ZFS need free space for a whole request, even if its range is allocated.
const MAX_ALLOCATION_BYTES: u64 = 64 << 20;

/// Undoes an interrupted growth, finishes an interrupted truncation, or reallocates a lost end.
/// Unless the file `is_sparse` by design, it also allocates the holes that a copy can leave.
pub(super) async fn restore_length(
    file: &StoreFile,
    expected_bytes: u64,
    is_sparse: bool,
) -> io::Result<()> {
    let actual_bytes = file.get_length()?;
    if actual_bytes > expected_bytes {
        file.set_length(expected_bytes).await?;
    } else if actual_bytes < expected_bytes {
        let start_bytes = actual_bytes - actual_bytes % PAGE_BYTES as u64;
        file.allocate(start_bytes, expected_bytes - start_bytes).await?;
    }
    for offset_bytes in
        (0..expected_bytes).step_by(MAX_ALLOCATION_BYTES as usize).filter(|_| !is_sparse)
    {
        let length_bytes = MAX_ALLOCATION_BYTES.min(expected_bytes - offset_bytes);
        match file.allocate(offset_bytes, length_bytes).await {
            // The range may have no hole, and a full node must start.
            Err(error) if is_out_of_space(&error) => {
                tracing::warn!(
                    file = file.name,
                    "the filesystem is too full to allocate any holes of a sparse copy"
                );
                break;
            }
            result => result?,
        }
    }
    Ok(())
}

impl Engine {
    /// Flags the copies whose slots do not end within `length_bytes` of the data file as damaged.
    pub(super) async fn flag_copies_beyond(&self, length_bytes: u64) -> Result<(), StoreFailed> {
        let layout = self.files.layout;
        if length_bytes >= layout.compute_data_bytes(self.state().slots.allocator.find_used_end()) {
            return Ok(());
        }
        tracing::warn!(
            length_bytes,
            "the data file was truncated; repairing the copies beyond its end"
        );
        let is_lost =
            |slot_index: &SlotIndex| layout.compute_data_bytes(slot_index.0 + 1) > length_bytes;
        let has_lost_slot =
            |entry: &Entry| entry.iter_slots().any(|slot_index| is_lost(&slot_index));
        let mut scan = self.state().index.start_copy_scan();
        let mut list_next_copies =
            || self.state().index.continue_copy_scan(&mut scan, has_lost_slot);
        while let Some(copies) = list_next_copies() {
            for (copy_key, entry) in copies {
                for slot_index in entry.iter_slots().filter(is_lost) {
                    self.wait_for_log_space(1, 0).await?;
                    self.update_state(|state| state.record_slot_damage(copy_key, slot_index));
                }
            }
        }
        Ok(())
    }
}
