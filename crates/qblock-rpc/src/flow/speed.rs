//! Tells a node that has become slow from one that is merely busy.
//!
//! The windows keep the delay of both at the same target, so only their throughput differs.

use std::time::Duration;

use qblock_protocol::message::demand::DemandKind;
use tokio::time::Instant;

const PERIOD: Duration = Duration::from_secs(1);
/// A node is degraded if it is saturated although its writes alone once cost this multiple.
const DEGRADATION_FACTOR: f64 = 4.0;

#[derive(Default)]
pub(super) struct SpeedMonitor {
    period: Option<Period>,
    /// Cost per second. Reads do not count, because a cache can serve them at any speed.
    peak_write_rate: f64,
    is_degraded: bool,
}

struct Period {
    start_time: Instant,
    write_cost: usize,
    total_cost: usize,
    is_saturated: bool,
}

impl SpeedMonitor {
    pub fn is_degraded(&self) -> bool {
        self.is_degraded
    }

    /// `is_saturated` tells whether the node has a queue or a reduced window.
    pub fn record_reply(
        &mut self,
        kind: DemandKind,
        cost: usize,
        is_saturated: bool,
        now: Instant,
    ) {
        let new_period = Period { start_time: now, write_cost: 0, total_cost: 0, is_saturated };
        let period = self.period.get_or_insert(new_period);
        period.write_cost += if kind == DemandKind::Write { cost } else { 0 };
        period.total_cost += cost;
        period.is_saturated &= is_saturated;
        self.is_degraded &= is_saturated;
        if let Some(period) = self.period.take_if(|period| now >= period.start_time + PERIOD) {
            let seconds = (now - period.start_time).as_secs_f64();
            self.peak_write_rate = self.peak_write_rate.max(period.write_cost as f64 / seconds);
            self.is_degraded = period.is_saturated
                && period.total_cost as f64 / seconds * DEGRADATION_FACTOR < self.peak_write_rate;
        }
    }
}
