//! Totals of the nodes' reports, and direct access to their files.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;

use serde_json::Value;

use super::{TestCluster, wait_until};

/// Returns the total of the number at the JSON pointer `field` over the nodes in `status`.
pub fn sum_node_field(status: &Value, field: &str) -> usize {
    let nodes = status["nodes"].as_array().unwrap().iter();
    nodes.filter_map(|node| node.pointer(field)?.as_u64()).sum::<u64>() as usize
}

impl TestCluster {
    /// Returns the first status with exactly three copies of `live_bytes` and nothing unreferenced.
    #[track_caller]
    pub fn wait_for_live_bytes(&self, live_bytes: usize) -> Value {
        let get_totals = |status: &Value| {
            ["/required_bytes", "/unreferenced_bytes"].map(|field| sum_node_field(status, field))
        };
        wait_until(|| self.run_json("status"), |status| get_totals(status) == [3 * live_bytes, 0])
    }

    pub fn count_file_bytes(&self, node_name: &str) -> usize {
        let entries = fs::read_dir(self.get_data_path(node_name)).unwrap();
        entries.map(|entry| entry.unwrap().metadata().unwrap().len() as usize).sum()
    }

    /// Inverts one byte of a node's file every `stride_bytes`, from `start_offset` to its end.
    pub fn corrupt_file(
        &self,
        node_name: &str,
        file_name: &str,
        start_offset: usize,
        stride_bytes: usize,
    ) {
        let path = self.get_data_path(node_name).join(file_name);
        let file = File::options().read(true).write(true).open(path).unwrap();
        for offset in (start_offset as u64..file.metadata().unwrap().len()).step_by(stride_bytes) {
            let mut byte = [0];
            file.read_exact_at(&mut byte, offset).unwrap();
            file.write_all_at(&[!byte[0]], offset).unwrap();
        }
        file.sync_all().unwrap();
    }
}
