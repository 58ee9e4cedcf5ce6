//! CPU time and TCP segments of the whole machine.

use std::collections::BTreeMap;
use std::fs;

use anyhow::{Context, Result};
use procfs::{CurrentSI, KernelStats};

/// Totals by name. Times are in microseconds.
pub type MachineUsage = BTreeMap<String, f64>;

fn measure_machine_usage() -> Result<MachineUsage> {
    let to_microseconds = |ticks: u64| ticks as f64 * 1e6 / procfs::ticks_per_second() as f64;
    let KernelStats { total, ctxt, .. } = KernelStats::current()?;
    let interrupt_ticks = total.irq.unwrap_or(0) + total.softirq.unwrap_or(0);
    let mut usage = MachineUsage::from(
        [
            ("busy_us", to_microseconds(total.user + total.nice + total.system + interrupt_ticks)),
            ("idle_us", to_microseconds(total.idle + total.iowait.unwrap_or(0))),
            ("steal_us", to_microseconds(total.steal.unwrap_or(0))),
            ("context_switches", ctxt as f64),
            ("tcp_segments", read_network_counter("/proc/net/snmp", "OutSegs")?),
            ("tcp_data_segments", read_network_counter("/proc/net/netstat", "TCPOrigDataSent")?),
            ("tcp_retransmissions", read_network_counter("/proc/net/snmp", "RetransSegs")?),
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

/// The file at `path` alternates lines of names and values. `procfs::net::snmp` fails on kernels
/// that lack a counter which it expects.
fn read_network_counter(path: &str, name: &str) -> Result<f64> {
    let text = fs::read_to_string(path)?;
    let mut pairs = (text.lines().zip(text.lines().skip(1)))
        .flat_map(|(names, values)| names.split(' ').zip(values.split(' ')));
    let (_, value) =
        pairs.find(|pair| pair.0 == name).with_context(|| format!("{path} has no {name}"))?;
    Ok(value.parse()?)
}

/// Runs `task`, and returns by how much the totals have grown meanwhile.
pub fn measure_usage_during<T>(task: impl FnOnce() -> Result<T>) -> Result<(T, MachineUsage)> {
    let (before, result, mut usage) = (measure_machine_usage()?, task()?, measure_machine_usage()?);
    for (name, value) in &mut usage {
        *value -= before.get(name).unwrap_or(&0.0);
    }
    Ok((result, usage))
}
