//! A filesystem that refuses growth although it reports free space, as under a disk quota.

use std::io;
use std::rc::Rc;
use std::time::Duration;

use qblock_disk::{Disk, File, MemoryDisk};
use qblock_store::Store;
use tokio::time::sleep;

use crate::support::{create_config, fill_store, run_test, wait_until};

struct DiskWithHiddenLimit(MemoryDisk);

impl Disk for DiskWithHiddenLimit {
    fn open_file(&self, name: &str) -> io::Result<Rc<dyn File>> {
        self.0.open_file(name)
    }

    fn get_available_bytes(&self) -> io::Result<u64> {
        Ok(1 << 40)
    }
}

#[test]
fn keeps_reduced_capacity_until_filesystem_accepts_growth() {
    run_test(async {
        let disk = MemoryDisk::new(1);
        disk.set_capacity(create_config(50).quota_bytes);
        let limited = Rc::new(DiskWithHiddenLimit(disk.clone()));
        let (store, _) = Store::open(limited, create_config(200)).await.unwrap();
        fill_store(&store).await;

        for _ in 0..100 {
            store.probe_filesystem();
            assert!(store.get_usage().capacity_slots <= 50, "usage={:?}", store.get_usage());
            sleep(Duration::from_millis(37)).await;
        }

        disk.set_capacity(1 << 40);
        wait_until(|| store.get_usage().capacity_slots == 200).await;
    });
}
