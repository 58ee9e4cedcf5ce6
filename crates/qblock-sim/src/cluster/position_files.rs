//! The files in which a node keeps its own position, and images of its whole machine (R9).

use std::cell::{Cell, RefCell};
use std::io;
use std::path::Path;
use std::time::Duration;

use futures::future::LocalBoxFuture;
use qblock_disk::DiskSnapshot;
use qblock_node::{RuntimeFile, WitnessFile};
use tokio::time::sleep;

use super::Cluster;

const SYNC_LATENCY: Duration = Duration::from_millis(1);

#[derive(Debug, Default)]
pub(super) struct MemoryFile {
    pub(super) record: RefCell<Vec<u8>>,
    is_read_only: Cell<bool>,
    has_failed: Cell<bool>,
}

impl RuntimeFile for MemoryFile {
    fn get_initial_record(&self) -> Vec<u8> {
        self.record.borrow().clone()
    }

    fn write_record(&self, record: &[u8]) {
        record.clone_into(&mut self.record.borrow_mut());
    }
}

impl WitnessFile for MemoryFile {
    fn path(&self) -> &Path {
        Path::new("witness")
    }

    fn read_records(&self) -> LocalBoxFuture<'_, io::Result<Vec<Vec<u8>>>> {
        Box::pin(async { Ok(vec![self.record.borrow().clone()]) })
    }

    fn write_record(&self, record: Vec<u8>) -> LocalBoxFuture<'_, io::Result<()>> {
        Box::pin(async {
            sleep(SYNC_LATENCY).await;
            self.has_failed.set(self.is_read_only.get());
            if self.is_read_only.get() {
                return Err(io::ErrorKind::ReadOnlyFilesystem.into());
            }
            self.record.replace(record);
            Ok(())
        })
    }

    fn has_failed(&self) -> bool {
        self.has_failed.get()
    }
}

/// All disks of a node's machine.
pub struct MachineImage {
    pub data: DiskSnapshot,
    witness_record: Vec<u8>,
}

impl Cluster {
    /// Makes each write of the node's witness file fail, or succeed again.
    pub fn set_witness_file_read_only(&self, name: &str, is_read_only: bool) {
        self.get_host(name).witness_file.is_read_only.set(is_read_only);
    }

    pub fn take_machine_image(&self, name: &str) -> MachineImage {
        let host = self.get_host(name);
        let witness_record = host.witness_file.record.borrow().clone();
        MachineImage { data: host.disk.take_snapshot(), witness_record }
    }

    /// Kills the node, and leaves its machine rebooted from `image`.
    pub fn restore_machine(&self, name: &str, image: &MachineImage) {
        self.roll_back_disk(name, &image.data);
        self.reboot_machine(name);
        self.get_host(name).witness_file.record.replace(image.witness_record.clone());
    }

    /// Like [`Self::kill_process`], and also erases the machine's memory.
    pub fn reboot_machine(&self, name: &str) {
        self.kill_process(name);
        self.get_host(name).erase_memory();
    }
}
