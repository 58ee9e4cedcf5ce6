//! Disk failures during a node's start.

use std::rc::Rc;
use std::time::Duration;

use qblock_disk::MemoryDisk;
use qblock_node::Node;
use qblock_protocol::Role;
use qblock_rpc::MemoryNetwork;
use tokio::time::timeout;

use crate::harness::{create_config, run_test};

#[test]
fn ends_start_with_error_after_failure_at_any_disk_operation() {
    run_test(32, async |_| {
        for operation_count in 0.. {
            let disk = MemoryDisk::new(operation_count);
            disk.crash_after_operations(operation_count);
            let endpoint = MemoryNetwork::default().create_endpoint(Role::Node, "node");
            let start = Node::open(create_config("node", 32), endpoint, Rc::new(disk), 1);

            let result = timeout(Duration::from_secs(60), start).await;

            if result.unwrap_or_else(|_| panic!("operation_count={operation_count}")).is_ok() {
                break;
            }
        }
    });
}
