//! Counts the blocks that reached only two members, from the counters that a gateway logs at exit.

use std::time::{Duration, Instant};
use std::{fs, thread};

use anyhow::{Context, Result};
use qblock_launcher::{LocalCluster, Signal};
use qblock_protocol::Role;

const COUNTER_KEY: &str = "\"missed_block_count\":";
const EXIT_TIMEOUT: Duration = Duration::from_secs(30);
const POLL_INTERVAL: Duration = Duration::from_millis(20);

/// Stops the gateways, and returns how many blocks missed a member since they started.
pub fn stop_gateways_and_count_missed_blocks(cluster: &LocalCluster) -> Result<u64> {
    let gateways = cluster.list_processes(Role::Gateway)?;
    gateways.iter().try_for_each(|gateway| gateway.send_signal(Signal::TERM))?;
    let deadline = Instant::now() + EXIT_TIMEOUT;
    let counts = gateways.iter().map(|gateway| {
        while gateway.is_running() && Instant::now() < deadline {
            thread::sleep(POLL_INTERVAL);
        }
        let path = gateway.directory().join("log");
        sum_counters(&fs::read_to_string(&path)?)
            .with_context(|| format!("{path:?} has no counter {COUNTER_KEY}"))
    });
    counts.sum()
}

/// Sums the counters of all worker threads. Returns `None` if `log` has none.
fn sum_counters(log: &str) -> Option<u64> {
    (log.split(COUNTER_KEY).skip(1))
        .filter_map(|text| text.split([',', '}']).next()?.parse().ok())
        .reduce(|sum: u64, count| sum + count)
}

#[cfg(test)]
mod tests {
    use super::sum_counters;

    #[test]
    fn sums_workers_and_distinguishes_absent_counter_from_zero() {
        let log = r#"stopping counters=[{"missed_block_count":2,"a":1},{"missed_block_count":3}]"#;

        assert_eq!([sum_counters(log), sum_counters("stopping")], [Some(5), None]);
    }
}
