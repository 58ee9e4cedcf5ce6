//! A compaction write that stays in flight while its slot is released.

use std::cell::Cell;
use std::io;
use std::rc::Rc;

use bytes::Bytes;
use qblock_disk::{AlignedBuffer, Disk, Durability, File, IoFuture, MemoryDisk};
use qblock_protocol::PageMask;
use qblock_store::Store;
use tokio::sync::Notify;

use crate::support::{
    create_block, create_config, create_key, create_patch, read_block, run_test, wait_until,
    write_block, write_content,
};

/// Delays the write of exactly `data` until `resume` is notified.
#[derive(Default)]
struct WriteDelay {
    data: Bytes,
    has_started: Cell<bool>,
    resume: Notify,
}

struct Delayed<T>(T, Rc<WriteDelay>);

impl Disk for Delayed<MemoryDisk> {
    fn open_file(&self, name: &str) -> io::Result<Rc<dyn File>> {
        Ok(Rc::new(Delayed(self.0.open_file(name)?, Rc::clone(&self.1))))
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
        if data != delay.data {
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
        let disk = Rc::new(Delayed(MemoryDisk::new(1), Rc::clone(&delay)));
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
