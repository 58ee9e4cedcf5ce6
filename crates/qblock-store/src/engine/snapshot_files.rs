//! The files that hold the journal's snapshots once these exceed their areas in the data file.

use std::io;

use bytes::Bytes;
use qblock_disk::{Disk, Durability};

use super::Engine;
use super::refused_overwrites::OverwriteRetrier;
use super::resizer::is_out_of_space;
use super::store_file::StoreFile;
use crate::StoreFailed;
use crate::format::{FIRST_FILE_AREA_INDEX, SNAPSHOT_FILE_NAMES};
use crate::state::State;

/// Returns `None` if the area is in the data file.
pub(super) fn open_snapshot_file(disk: &dyn Disk, area_index: u8) -> io::Result<Option<StoreFile>> {
    let file_index = area_index.checked_sub(FIRST_FILE_AREA_INDEX).map(usize::from);
    let name = file_index.and_then(|index| SNAPSHOT_FILE_NAMES.get(index));
    name.map(|name| StoreFile::open(disk, name)).transpose()
}

impl Engine {
    /// Extends both files to `length_bytes`, so that no snapshot up to that length needs space (R14).
    pub(super) async fn grow_snapshot_files(&self, length_bytes: u64) -> Result<(), StoreFailed> {
        let result = allocate_snapshot_files(&*self.disk, length_bytes).await;
        if result.as_ref().is_err_and(is_out_of_space) {
            tracing::warn!(length_bytes, "the filesystem has no space for the journal's snapshots");
            self.update_state(State::record_refused_growth);
            return Ok(());
        }
        self.check_io("extension of the snapshot files", result)?;
        self.update_superblock(|superblock| superblock.snapshot_file_bytes = length_bytes).await?;
        self.update_state(|state| state.set_snapshot_file_bytes(length_bytes));
        Ok(())
    }

    pub async fn wait_for_snapshot_files(&self) -> Result<(), StoreFailed> {
        self.wait_until(|state| state.plan_snapshot_files().is_none()).await
    }
}

/// If the filesystem is full, both files keep their lengths.
async fn allocate_snapshot_files(disk: &dyn Disk, length_bytes: u64) -> io::Result<()> {
    let files = SNAPSHOT_FILE_NAMES
        .into_iter()
        .map(|name| StoreFile::open(disk, name).and_then(|file| Ok((file.get_length()?, file))));
    let files = files.collect::<io::Result<Vec<_>>>()?;
    let result = async {
        for (_, file) in files.iter().filter(|(old_bytes, _)| *old_bytes < length_bytes) {
            file.allocate(0, length_bytes).await?;
        }
        Ok(())
    };
    let result = result.await;
    for (old_bytes, file) in &files {
        if result.is_err() {
            file.set_length(*old_bytes).await?;
        }
        file.sync().await?;
    }
    result
}

/// The snapshot is durable on return.
pub(super) async fn write_snapshot_file(
    file: &StoreFile,
    snapshot: Bytes,
    retrier: &OverwriteRetrier,
) -> io::Result<()> {
    retrier.run_write(|| file.write(0, snapshot.clone(), Durability::Volatile)).await?;
    file.sync().await
}
