//! A file whose syncs succeed only if no earlier or concurrent one has failed.

use std::cell::{Cell, RefCell};
use std::io;
use std::ops::Deref;
use std::rc::Rc;

use bytes::Bytes;
use futures::future::try_join_all;
use qblock_disk::{Disk, Durability, File};
use smallvec::SmallVec;
use tokio::sync::{Mutex, RwLock};

use super::files::{Extent, group_adjacent_extents};
use super::refused_overwrites::OverwriteRetrier;
use super::unreadable_pages::UnreadablePages;
use crate::format::DATA_FILE_NAME;

/// A device can report a lost write to only one sync or durable write. An overlapping sync could
/// therefore succeed, and be acted on, before the task that receives the error runs.
pub(super) struct StoreFile {
    pub name: &'static str,
    pub unreadable_pages: UnreadablePages,
    pub retrier: OverwriteRetrier,
    /// Reads of its superblocks distinguish a bad sector from a read outage of the device.
    pub data_file: Rc<dyn File>,
    file: Rc<dyn File>,
    started_sync_count: Cell<u64>,
    successful_sync_count: Mutex<u64>,
    /// Read-locked by each durable write that has started since the last sync ended.
    durable_writes: RefCell<Rc<RwLock<()>>>,
    has_failed_write: Cell<bool>,
}

impl StoreFile {
    pub fn open(disk: &dyn Disk, name: &'static str) -> io::Result<Self> {
        Ok(Self {
            name,
            unreadable_pages: RefCell::default(),
            retrier: OverwriteRetrier::default(),
            data_file: disk.open_file(DATA_FILE_NAME)?,
            file: disk.open_file(name)?,
            started_sync_count: Cell::new(0),
            successful_sync_count: Mutex::new(0),
            durable_writes: RefCell::default(),
            has_failed_write: Cell::new(false),
        })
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
            drop(self.durable_writes.take().write().await);
            if self.has_failed_write.get() {
                return Err(io::Error::other("a durable write to this file failed"));
            }
            *successful_count += 1;
        }
        Ok(())
    }

    /// Writes an item of `group_adjacent_extents`.
    pub async fn write_run(&self, run: &[Extent], durability: Durability) -> io::Result<()> {
        let parts: SmallVec<[&Bytes; 16]> = run.iter().map(|(_, data)| data).collect();
        self.retrier.run_write(|| self.file.write_vectored(run[0].0, &parts, durability)).await
    }

    /// Writes `data` to allocated space, without making it durable.
    pub async fn overwrite_bytes(&self, offset_bytes: u64, data: Bytes) -> io::Result<()> {
        self.retrier
            .run_write(|| self.file.write(offset_bytes, data.clone(), Durability::Volatile))
            .await
    }

    /// Writes the runs of adjacent `extents` concurrently, and returns when all are durable.
    ///
    /// Up to `max_durable_writes` are sent as durable writes, which the kernel completes without
    /// waking this thread in between. More than that share one sync.
    pub async fn write_durably(
        &self,
        mut extents: Vec<Extent>,
        max_durable_writes: usize,
    ) -> io::Result<()> {
        let runs: Vec<_> = group_adjacent_extents(&mut extents).collect();
        let needs_sync = runs.len() > max_durable_writes;
        let write_all =
            |durability| try_join_all(runs.iter().map(|run| self.write_run(run, durability)));
        if needs_sync {
            write_all(Durability::Volatile).await?;
            return self.sync().await;
        }
        let lock = Rc::clone(&self.durable_writes.borrow());
        let _guard = lock.try_read().expect("a sync replaces the lock before it takes it");
        let result = write_all(Durability::Durable).await;
        result.map(drop).inspect_err(|_| self.has_failed_write.set(true))
    }
}

impl Deref for StoreFile {
    type Target = dyn File;

    fn deref(&self) -> &Self::Target {
        &*self.file
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use futures::future::join;
    use qblock_disk::{AlignedBuffer, MemoryDisk};
    use tokio::time::sleep;

    use super::StoreFile;

    #[tokio::test(start_paused = true)]
    async fn fails_sync_whose_error_a_concurrent_durable_write_received() {
        let (disk, tick) = (MemoryDisk::new(1), Duration::from_millis(1));
        let file = StoreFile::open(&disk, "data").unwrap();
        disk.set_latency(2 * tick..=2 * tick);
        disk.fail_next_sync();
        // The sync ends in the same tick as the write, after it, but is polled first.
        let sync = async {
            sleep(tick).await;
            disk.set_latency(tick..=tick);
            file.sync().await
        };
        let write = file.write_durably(vec![(0, AlignedBuffer::zeroed(4096).into_bytes())], 1);

        let results = join(sync, write).await;

        assert!(matches!(results, (Err(_), Err(_))), "results={results:?}");
    }
}
