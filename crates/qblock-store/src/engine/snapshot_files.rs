//! The files that hold the journal's snapshots once these exceed their areas in the data file.

use std::io;

use bytes::Bytes;
use qblock_disk::{Disk, Durability};

use super::store_file::StoreFile;
use crate::format::{FIRST_FILE_AREA_INDEX, SNAPSHOT_FILE_NAMES};

/// Returns `None` if the area is in the data file.
pub(super) fn open_snapshot_file(disk: &dyn Disk, area_index: u8) -> io::Result<Option<StoreFile>> {
    let file_index = area_index.checked_sub(FIRST_FILE_AREA_INDEX).map(usize::from);
    let name = file_index.and_then(|index| SNAPSHOT_FILE_NAMES.get(index));
    name.map(|name| StoreFile::open(disk, name)).transpose()
}

/// Extends both files to `length_bytes`, so that the next snapshot needs no space (R14).
pub(super) async fn allocate_snapshot_files(disk: &dyn Disk, length_bytes: u64) -> io::Result<()> {
    for name in SNAPSHOT_FILE_NAMES {
        let file = StoreFile::open(disk, name)?;
        if file.get_length()? < length_bytes {
            file.allocate(0, length_bytes).await?;
            file.sync().await?;
        }
    }
    Ok(())
}

/// The snapshot is durable on return.
pub(super) async fn write_snapshot_file(file: &StoreFile, snapshot: Bytes) -> io::Result<()> {
    file.write(0, snapshot, Durability::Volatile).await?;
    file.sync().await
}
