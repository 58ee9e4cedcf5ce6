//! Links of limited bandwidth. All connections of a process share one queue in each direction.

use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use tokio::time::Instant;

#[derive(Default)]
pub(super) struct Links(BTreeMap<Rc<str>, Link>);

struct Link {
    bytes_per_second: u64,
    /// For each [`LinkDirection`], the time at which its queue is empty.
    idle_times: [Instant; 2],
}

#[derive(Clone, Copy)]
pub(super) enum LinkDirection {
    Send,
    Receive,
}

impl Links {
    pub fn set_bandwidth(&mut self, name: &str, bytes_per_second: Option<u64>) {
        let idle_times = self.0.remove(name).map_or([Instant::now(); 2], |link| link.idle_times);
        let link = bytes_per_second.map(|bytes_per_second| Link { bytes_per_second, idle_times });
        self.0.extend(link.map(|link| (name.into(), link)));
    }

    /// Returns the time at which `length_bytes` that reach the link at `time` have crossed it.
    pub fn transmit_bytes(
        &mut self,
        name: &str,
        direction: LinkDirection,
        length_bytes: usize,
        time: Instant,
    ) -> Instant {
        let Some(link) = self.0.get_mut(name) else { return time };
        let nanoseconds = length_bytes as u64 * 1_000_000_000 / link.bytes_per_second;
        let idle_time = &mut link.idle_times[direction as usize];
        *idle_time = time.max(*idle_time) + Duration::from_nanos(nanoseconds);
        *idle_time
    }
}
