//! Fills, restarts and inspects the two large nodes.

use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use procfs::process::Process;
use qblock_client::admin::NodeSummary;
use qblock_disk::{Backend, open_disk};
use qblock_launcher::{LocalProcess, Signal};
use qblock_store::{StoreConfig, SyntheticCopy, write_synthetic_copies};
use serde::Serialize;
use tokio::runtime::Builder;
use tokio::task::LocalSet;

use crate::testbed::Testbed;

const POLL_INTERVAL: Duration = Duration::from_millis(100);
pub const WAIT_TIMEOUT: Duration = Duration::from_mins(30);

#[derive(Clone, Copy, Serialize)]
pub struct MemoryUsage {
    pub resident_bytes: u64,
    /// Since the process started.
    pub peak_bytes: u64,
}

pub fn measure_memory(node: &LocalProcess) -> Result<MemoryUsage> {
    let process_id = node.read_process_id().with_context(|| node.describe_exit())?;
    let status = Process::new(process_id.as_raw_pid())?.status()?;
    let (resident, peak) = status.vmrss.zip(status.vmhwm).with_context(|| node.describe_exit())?;
    Ok(MemoryUsage { resident_bytes: resident << 10, peak_bytes: peak << 10 })
}

pub fn kill_node(node: &LocalProcess) -> Result<()> {
    node.send_signal(Signal::KILL)?;
    wait_until(|| Ok(!node.is_running()))
}

/// Calls [`write_synthetic_copies`] for each of the stopped `nodes`, on a thread each.
pub fn fill_nodes(
    nodes: &[LocalProcess],
    config: &StoreConfig,
    copy_count: u32,
    spare_count: u32,
    get_copy: impl Fn(u32) -> SyntheticCopy + Sync,
) -> Result<()> {
    let fill_node = |node: &LocalProcess| {
        LocalSet::new().block_on(&Builder::new_current_thread().enable_all().build()?, async {
            let disk = open_disk(&node.directory().join("data"), Backend::ThreadPool)?;
            Ok(write_synthetic_copies(&*disk, config, copy_count, spare_count, &get_copy).await?)
        })
    };
    thread::scope(|scope| {
        let threads: Vec<_> = nodes.iter().map(|node| scope.spawn(|| fill_node(node))).collect();
        threads.into_iter().try_for_each(|thread| thread.join().expect("the loader panicked"))
    })
}

pub fn fetch_summaries(testbed: &Testbed, nodes: &[LocalProcess]) -> Result<Vec<NodeSummary>> {
    for node in nodes {
        ensure!(node.is_running(), node.describe_exit());
    }
    let mut summaries = testbed.fetch_node_status()?.nodes;
    summaries.retain(|summary| nodes.iter().any(|node| node.name() == summary.name));
    Ok(summaries)
}

pub fn wait_until(mut condition: impl FnMut() -> Result<bool>) -> Result<()> {
    let deadline = Instant::now() + WAIT_TIMEOUT;
    while !condition()? {
        ensure!(Instant::now() < deadline, "the nodes are still busy after {WAIT_TIMEOUT:?}");
        thread::sleep(POLL_INTERVAL);
    }
    Ok(())
}
