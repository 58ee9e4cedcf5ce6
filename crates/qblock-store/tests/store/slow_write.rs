//! Compaction beside one write that stays in flight.

use std::cell::Cell;
use std::io;
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::join;
use qblock_disk::{AlignedBuffer, Disk, Durability, File, IoFuture, MemoryDisk};
use qblock_protocol::PageMask;
use qblock_store::{DATA_FILE_NAME, Store, StoreConfig};
use tokio::sync::Notify;
use tokio::time::sleep;

use crate::support::{
    create_block, create_config, create_key, create_patch, read_block, run_test, wait_until,
    write_block, write_content,
};

/// Delays the write of exactly `data`, or the next durable one, until `resume` is notified.
#[derive(Default)]
struct WriteDelay {
    data: Bytes,
    is_next_durable_write_delayed: Cell<bool>,
    has_started: Cell<bool>,
    volatile_write_count: Cell<usize>,
    resume: Notify,
}

/// The last field is whether this is the data file.
struct Delayed<T>(T, Rc<WriteDelay>, bool);

impl Disk for Delayed<MemoryDisk> {
    fn open_file(&self, name: &str) -> io::Result<Rc<dyn File>> {
        Ok(Rc::new(Delayed(self.0.open_file(name)?, Rc::clone(&self.1), name == DATA_FILE_NAME)))
    }

    fn get_available_bytes(&self) -> io::Result<u64> {
        self.0.get_available_bytes()
    }
}

impl File for Delayed<Rc<dyn File>> {
    fn write_vectored(
        &self,
        offset_bytes: u64,
        parts: &[&Bytes],
        durability: Durability,
    ) -> IoFuture<()> {
        let data = Bytes::from_iter(parts.iter().flat_map(|part| part.iter().copied()));
        let (file, delay) = (Rc::clone(&self.0), Rc::clone(&self.1));
        delay
            .volatile_write_count
            .update(|count| count + usize::from(durability == Durability::Volatile && self.2));
        if data != delay.data
            && !(durability == Durability::Durable && delay.is_next_durable_write_delayed.take())
        {
            return file.write(offset_bytes, data, durability);
        }
        delay.has_started.set(true);
        Box::pin(async move {
            delay.resume.notified().await;
            file.write(offset_bytes, data, durability).await
        })
    }

    fn read(&self, offset_bytes: u64, length_bytes: usize) -> IoFuture<AlignedBuffer> {
        self.0.read(offset_bytes, length_bytes)
    }

    fn sync(&self) -> IoFuture<()> {
        self.0.sync()
    }

    fn allocate(&self, offset_bytes: u64, length_bytes: u64) -> IoFuture<()> {
        self.0.allocate(offset_bytes, length_bytes)
    }

    fn set_length(&self, length_bytes: u64) -> IoFuture<()> {
        self.0.set_length(length_bytes)
    }

    fn get_length(&self) -> io::Result<u64> {
        self.0.get_length()
    }
}

#[test]
fn does_not_reuse_slot_while_compaction_writes_to_it() {
    run_test(async {
        let (old_key, new_key, changed) = (create_key(0), create_key(1), PageMask::from_index(0));
        let data = create_block(old_key, 2).select_pages(changed).data().clone();
        let delay = Rc::new(WriteDelay { data, ..WriteDelay::default() });
        let disk = Rc::new(Delayed(MemoryDisk::new(1), Rc::clone(&delay), false));
        let (store, _) = Store::open(disk, create_config(32)).await.unwrap();
        write_block(&store, old_key, 1).await.unwrap();
        write_content(&store, old_key, 2, Some(create_patch(old_key, 1, changed, 2)))
            .await
            .unwrap();
        for sequence in (3..).take_while(|_| !delay.has_started.get()) {
            write_content(&store, create_key(2), sequence, None).await.unwrap();
        }

        write_content(&store, old_key, 3, None).await.unwrap();
        store.flush().await.unwrap();
        write_block(&store, new_key, 1).await.unwrap();
        delay.resume.notify_one();

        wait_until(|| store.get_counters().patch_written_bytes > 0).await;
        assert_eq!(read_block(&store, new_key, 1).await, Some(create_block(new_key, 1)));
    });
}

#[test]
fn defers_write_back_until_slow_frame_completes() {
    run_test(async {
        let (disk, delay) = (MemoryDisk::new(1), Rc::new(WriteDelay::default()));
        let (tick, block_count) = (Duration::from_millis(1), 200);
        disk.set_latency(tick..=tick);
        let config = StoreConfig { log_bytes: 4 << 20, ..create_config(300) };
        let (store, _) =
            Store::open(Rc::new(Delayed(disk, Rc::clone(&delay), false)), config).await.unwrap();
        for block_index in 0..block_count {
            write_block(&store, create_key(block_index), 1).await.unwrap();
        }
        let write_patch = async |index: u32| {
            let (key, sequence) = (create_key(index % block_count), 2 + index / block_count);
            let patch =
                create_patch(key, sequence - 1, PageMask::from_index(sequence as usize), sequence);
            write_content(&store, key, sequence, Some(patch)).await.unwrap();
        };
        let mut indexes = 0..;
        // The first pass with patches can have only a few.
        while store.get_counters().patch_written_bytes == 0 {
            write_patch(indexes.next().unwrap()).await;
        }
        delay.volatile_write_count.set(0);
        // That pass ends with writes of the superblock, and the next one starts with two patches.
        while delay.volatile_write_count.get() < 6 {
            write_patch(indexes.next().unwrap()).await;
        }

        delay.is_next_durable_write_delayed.set(true);
        let ((), [early_count, late_count]) = join(write_patch(indexes.next().unwrap()), async {
            sleep(3 * tick).await;
            let early_count = delay.volatile_write_count.get();
            sleep(100 * tick).await;
            delay.resume.notify_one();
            [early_count, delay.volatile_write_count.get()]
        })
        .await;

        assert_eq!(late_count, early_count);
        wait_until(|| delay.volatile_write_count.get() > late_count).await;
    });
}
