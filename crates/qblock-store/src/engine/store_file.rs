//! A file whose syncs never overlap.

use std::cell::Cell;
use std::io;
use std::ops::Deref;
use std::rc::Rc;

use qblock_disk::{Disk, File};
use tokio::sync::Mutex;

/// The kernel reports a lost write to only one sync. An overlapping sync could therefore succeed,
/// and have its frame acknowledged, before the task that receives the error runs.
pub(super) struct StoreFile {
    file: Rc<dyn File>,
    started_sync_count: Cell<u64>,
    successful_sync_count: Mutex<u64>,
}

impl StoreFile {
    pub fn open(disk: &dyn Disk, name: &str) -> io::Result<Self> {
        let file = disk.open_file(name)?;
        Ok(Self { file, started_sync_count: Cell::new(0), successful_sync_count: Mutex::new(0) })
    }

    /// Like [`File::sync`], but callers that wait together share one sync, and after one failure
    /// every call fails.
    pub async fn sync(&self) -> io::Result<()> {
        let earlier_count = self.started_sync_count.get();
        let mut successful_count = self.successful_sync_count.lock().await;
        if *successful_count < self.started_sync_count.get() {
            return Err(io::Error::other("an earlier sync of this file failed"));
        }
        if *successful_count == earlier_count {
            self.started_sync_count.set(earlier_count + 1);
            self.file.sync().await?;
            *successful_count += 1;
        }
        Ok(())
    }
}

impl Deref for StoreFile {
    type Target = dyn File;

    fn deref(&self) -> &Self::Target {
        &*self.file
    }
}
