//! What the kernel has accounted to a local cluster's processes.

use std::os::unix::fs::MetadataExt;
use std::path::Path;

use anyhow::{Context, Result};
use procfs::process::{FDTarget, Process};
use qblock_launcher::LocalCluster;
use qblock_protocol::Role;
use rustix::fs::makedev;
use serde::Serialize;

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
            for process in iter_running_processes(cluster, role)? {
                let process = process?;
                let stat = process.stat()?;
                usage.cpu_seconds +=
                    (stat.utime + stat.stime) as f64 / procfs::ticks_per_second() as f64;
                usage.disk_written_bytes += process.io()?.write_bytes;
            }
        }
        Ok(usage)
    }
}

/// Returns the reads, writes and flushes that the block device of `path` has completed for all
/// programs. They are zero for a filesystem without a device.
pub fn count_disk_requests(path: &Path) -> Result<[u64; 3]> {
    let device = path.metadata()?.dev();
    let mut disks = procfs::diskstats()?.into_iter();
    let disk = disks.find(|disk| makedev(disk.major as u32, disk.minor as u32) == device);
    Ok(disk.map_or([0; 3], |disk| [disk.reads, disk.writes, disk.flushes.unwrap_or(0)]))
}

/// Memory and sockets of the running processes of one role.
#[derive(Clone, Copy, Default, Serialize)]
pub struct ProcessSizes {
    pub mean_resident_bytes: u64,
    pub max_resident_bytes: u64,
    /// Resident memory with each shared page divided among its users.
    pub mean_proportional_bytes: u64,
    pub mean_socket_count: u64,
    pub max_socket_count: u64,
}

impl ProcessSizes {
    pub fn measure(cluster: &LocalCluster, role: Role) -> Result<Self> {
        let (mut resident_sizes, mut proportional_sizes, mut socket_counts) =
            (Vec::new(), Vec::new(), Vec::new());
        for process in iter_running_processes(cluster, role)? {
            let process = process?;
            for mapping in process.smaps_rollup()?.memory_map_rollup {
                resident_sizes.extend(mapping.extension.map.get("Rss"));
                proportional_sizes.extend(mapping.extension.map.get("Pss"));
            }
            let descriptors = process.fd()?.flatten();
            let sockets = descriptors.filter(|info| matches!(info.target, FDTarget::Socket(_)));
            socket_counts.push(sockets.count() as u64);
        }
        let compute_mean = |values: &[u64]| values.iter().sum::<u64>() / values.len().max(1) as u64;
        Ok(Self {
            mean_resident_bytes: compute_mean(&resident_sizes),
            max_resident_bytes: resident_sizes.into_iter().max().unwrap_or(0),
            mean_proportional_bytes: compute_mean(&proportional_sizes),
            mean_socket_count: compute_mean(&socket_counts),
            max_socket_count: socket_counts.into_iter().max().unwrap_or(0),
        })
    }
}

/// Returns the bytes that all programs have sent over the loopback interface, with IP headers.
pub fn read_loopback_bytes() -> Result<u64> {
    Ok(procfs::net::dev_status()?.get("lo").context("no loopback interface")?.sent_bytes)
}

fn iter_running_processes(
    cluster: &LocalCluster,
    role: Role,
) -> Result<impl Iterator<Item = procfs::ProcResult<Process>>> {
    let processes = cluster.list_processes(role)?.into_iter();
    let process_ids = processes.filter_map(|process| process.read_process_id());
    Ok(process_ids.map(|process_id| Process::new(process_id.as_raw_pid())))
}
