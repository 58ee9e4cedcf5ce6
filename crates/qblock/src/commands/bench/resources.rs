//! What the kernel has accounted to a local cluster's processes.

use anyhow::Result;
use procfs::process::Process;
use qblock_protocol::Role;

use crate::launcher::LocalCluster;

#[derive(Clone, Copy, Default)]
pub struct ResourceUsage {
    /// User and system time.
    pub cpu_seconds: f64,
    pub disk_written_bytes: u64,
}

impl ResourceUsage {
    /// Sums over the running processes that have one of `roles`.
    pub fn measure(cluster: &LocalCluster, roles: &[Role]) -> Result<Self> {
        let mut usage = Self::default();
        for &role in roles {
            let processes = cluster.list_processes(role)?;
            let running = processes.iter().filter(|process| process.is_running());
            for process_id in running.filter_map(|process| process.read_process_id()) {
                let process = Process::new(process_id.as_raw_pid())?;
                let stat = process.stat()?;
                usage.cpu_seconds +=
                    (stat.utime + stat.stime) as f64 / procfs::ticks_per_second() as f64;
                usage.disk_written_bytes += process.io()?.write_bytes;
            }
        }
        Ok(usage)
    }
}
