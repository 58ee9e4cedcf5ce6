//! A restore from files that were copied while the node ran, and read errors that end.

use futures::future::join;
use qblock_disk::DiskSnapshot;
use qblock_store::{DATA_FILE_NAME, SUPERBLOCK_AREA_BYTES};

use super::{Driver, FaultKind};
use crate::Cluster;

/// The faults that read errors can accompany.
const CONCURRENT_FAULTS: &[FaultKind] = &[
    FaultKind::NodePause,
    FaultKind::NodeKill,
    FaultKind::ClusterPowerLoss,
    FaultKind::Wipe,
    FaultKind::Drain,
    FaultKind::PartialWrite,
];

impl Driver {
    /// Copies each file of the node `name` from another time under load, often with later parts
    /// from later times, and restores the result.
    pub(super) async fn restore_file_copies(&self, name: &str) {
        let disk = self.cluster.get_disk(name);
        let replacement_count = self.disk_replacement_count.get();
        let mut snapshots = vec![disk.take_snapshot()];
        for _ in 0..self.draw_range(1..=3) {
            match self.draw_bool(0.5) {
                true => self.write_until_compaction(name).await,
                false => self.run_burst().await,
            }
            snapshots.push(disk.take_snapshot());
        }
        // After another rollback, these snapshots could be the newer state.
        if self.disk_replacement_count.get() != replacement_count {
            return;
        }
        self.disk_replacement_count.set(replacement_count + 1);
        let mut backup = DiskSnapshot::default();
        for (file_name, page_offsets) in disk.list_nonzero_pages() {
            let (mut index, mut page_offsets) =
                (self.draw_range(0..snapshots.len()), page_offsets.as_slice());
            backup.copy_file_end(&file_name, 0, &snapshots[index]);
            while !page_offsets.is_empty() && self.draw_bool(0.5) {
                page_offsets = &page_offsets[self.draw_range(0..page_offsets.len())..];
                // A program with several threads does not copy in ascending order.
                let first_index = if self.draw_bool(0.7) { index } else { 0 };
                index = self.draw_range(first_index..snapshots.len());
                tracing::info!(file_name, offset_bytes = page_offsets[0], index, "tearing a copy");
                backup.copy_file_end(&file_name, page_offsets[0], &snapshots[index]);
                self.cluster.increment_counter("faults.torn_file_copies");
            }
        }
        self.cluster.restore_inconsistent_files(name, &backup);
        self.run_burst().await;
        self.cluster.start_process(name);
    }

    /// Makes all reads of some nodes fail for a time, or those of some pages of the faulty node.
    pub(super) async fn fail_reads(&self, name: String) {
        let (cluster, is_compound) = (&*self.cluster, !self.schedule.is_always_available);
        let mut names = vec![self.faulty_node_name.borrow().clone()];
        if self.draw_bool(0.4) {
            self.make_pages_unreadable(&names[0]);
        } else {
            if is_compound {
                let probability = self.pick_item(&[0.3, 0.6, 1.0]);
                names = cluster.list_node_names();
                names.retain(|_| self.draw_bool(probability));
            }
            names.iter().for_each(|name| cluster.set_reads_failing(name, true));
        }
        let _guard = ReadErrorGuard { cluster, names };
        let concurrent_fault = async {
            if is_compound && self.draw_bool(0.6) {
                Box::pin(self.inject_fault(self.pick_item(CONCURRENT_FAULTS), name)).await;
            }
        };
        join(self.hold_fault(), concurrent_fault).await;
    }

    fn make_pages_unreadable(&self, name: &str) {
        let probability = self.pick_item(&[0.01, 0.05, 0.2]);
        for (file_name, mut offsets) in self.cluster.get_disk(name).list_nonzero_pages() {
            offsets.retain(|&offset_bytes| {
                (file_name != DATA_FILE_NAME || offset_bytes >= SUPERBLOCK_AREA_BYTES)
                    && self.draw_bool(probability)
            });
            self.cluster.fail_page_reads(name, &file_name, &offsets);
        }
    }
}

/// Ends the read errors of the nodes `names`, also if the round ends first.
struct ReadErrorGuard<'a> {
    cluster: &'a Cluster,
    names: Vec<String>,
}

impl Drop for ReadErrorGuard<'_> {
    fn drop(&mut self) {
        // After a failure, the cluster has no nodes.
        let names = self.cluster.list_node_names().into_iter();
        names
            .filter(|name| self.names.contains(name))
            .for_each(|name| self.cluster.end_read_errors(&name));
    }
}
