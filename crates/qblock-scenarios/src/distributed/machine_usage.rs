//! CPU time and sent packets of the whole machine.

use std::collections::BTreeMap;
use std::net::IpAddr;

use anyhow::{Context, Result};
use procfs::{CurrentSI, KernelStats};

const LOOPBACK_INTERFACE: &str = "lo";

/// Totals by name. Times are in microseconds.
pub type MachineUsage = BTreeMap<String, f64>;

fn measure_machine_usage(interface_name: &str) -> Result<MachineUsage> {
    let interface = procfs::net::dev_status()?
        .remove(interface_name)
        .with_context(|| format!("no statistics for the interface {interface_name}"))?;
    let to_microseconds = |ticks: u64| ticks as f64 * 1e6 / procfs::ticks_per_second() as f64;
    let KernelStats { total, ctxt, .. } = KernelStats::current()?;
    let interrupt_ticks = total.irq.unwrap_or(0) + total.softirq.unwrap_or(0);
    let mut usage = MachineUsage::from(
        [
            ("busy_us", to_microseconds(total.user + total.nice + total.system + interrupt_ticks)),
            ("idle_us", to_microseconds(total.idle + total.iowait.unwrap_or(0))),
            ("steal_us", to_microseconds(total.steal.unwrap_or(0))),
            ("context_switches", ctxt as f64),
            ("packets", interface.sent_packets as f64),
            ("network_bytes", interface.sent_bytes as f64),
        ]
        .map(|(name, value)| (name.into(), value)),
    );
    // A process can exit during the scan.
    for process in procfs::process::all_processes()?.flatten() {
        if let (Ok(arguments), Ok(stat)) = (process.cmdline(), process.stat())
            && let Some(role @ ("node" | "gateway" | "controller" | "bench")) =
                arguments.get(1).map(String::as_str)
        {
            *usage.entry(format!("{role}_us")).or_default() +=
                to_microseconds(stat.utime + stat.stime);
        }
    }
    Ok(usage)
}

/// Returns the interface of the most specific route to `ip`.
fn find_interface(ip: IpAddr) -> Result<String> {
    let IpAddr::V4(ip) = ip else { return Ok(LOOPBACK_INTERFACE.into()) };
    let routes = procfs::net::route()?.into_iter();
    let route = (routes.filter(|route| !ip.is_loopback() && ip & route.mask == route.destination))
        .max_by_key(|route| route.mask);
    Ok(route.map_or_else(|| LOOPBACK_INTERFACE.into(), |route| route.iface))
}

/// Runs `task`, and returns by how much the totals have grown meanwhile. Packets are those of the
/// interface with the IPv4 address `local_ip`.
pub fn measure_usage_during<T>(
    local_ip: IpAddr,
    task: impl FnOnce() -> Result<T>,
) -> Result<(T, MachineUsage)> {
    let interface = find_interface(local_ip)?;
    let (before, result, mut usage) =
        (measure_machine_usage(&interface)?, task()?, measure_machine_usage(&interface)?);
    for (name, value) in &mut usage {
        *value -= before.get(name).unwrap_or(&0.0);
    }
    Ok((result, usage))
}
