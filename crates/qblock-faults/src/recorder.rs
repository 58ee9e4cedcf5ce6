//! The clock, the history and the event counts of one run.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::fmt::{Display, Write};
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Result, ensure};
use qblock_history::{History, Request};
use qblock_nbd::Address;
use tokio::time::sleep;

use crate::command::RETRY_INTERVAL;

const MAX_PRINTED_VIOLATION_COUNT: usize = 5;

/// One register array of the history: a snapshot, or a volume from its creation or a revert until
/// the next revert.
#[derive(Clone)]
pub struct Device {
    pub export_name: String,
    pub volume_index: u32,
    pub page_count: u64,
    /// Whether it can share blocks with a snapshot, or be reverted.
    pub has_snapshots: bool,
}

pub struct Recorder {
    start_time: Instant,
    last_tick: Cell<u64>,
    history: RefCell<History>,
    export_names: RefCell<Vec<String>>,
    event_counts: RefCell<BTreeMap<String, u64>>,
    longest_request: Cell<Duration>,
    /// The start of each request that has no reply yet, and needs no controller.
    pending_ticks: RefCell<BTreeSet<u64>>,
    /// The gateways to which a write has been sent, by export name.
    writer_addresses: RefCell<BTreeMap<String, Vec<Address>>>,
}

impl Recorder {
    pub fn new() -> Self {
        Self {
            start_time: Instant::now(),
            last_tick: Cell::default(),
            history: RefCell::default(),
            export_names: RefCell::default(),
            event_counts: RefCell::default(),
            longest_request: Cell::default(),
            pending_ticks: RefCell::default(),
            writer_addresses: RefCell::default(),
        }
    }

    /// Returns the nanoseconds since the start of the run, and never the same value twice.
    pub fn take_tick(&self) -> u64 {
        let elapsed_nanoseconds = self.start_time.elapsed().as_nanos() as u64;
        self.last_tick.update(|tick| elapsed_nanoseconds.max(tick + 1));
        self.last_tick.get()
    }

    pub fn record_writer(&self, device: &Device, address: &Address) {
        let mut writer_addresses = self.writer_addresses.borrow_mut();
        let addresses = writer_addresses.entry(device.export_name.clone()).or_default();
        if !addresses.contains(address) {
            addresses.push(address.clone());
        }
    }

    /// Returns whether writes have gone to several gateways, without which no takeover is possible.
    pub fn has_several_writers(&self, device: &Device) -> bool {
        self.writer_addresses
            .borrow()
            .get(&device.export_name)
            .is_some_and(|addresses| addresses.len() > 1)
    }

    /// Prints `message` with the time of the processes' logs and the time of the history.
    pub fn log_event(&self, message: impl Display) {
        let timestamp = humantime::format_rfc3339_millis(SystemTime::now());
        eprintln!("{timestamp} tick={} {message}", self.take_tick());
    }

    /// The device starts as zeros, unless [`Self::set_initial_values`] follows.
    pub fn add_device(&self, export_name: &str, page_count: u64) -> Device {
        let mut export_names = self.export_names.borrow_mut();
        let volume_index = export_names.len() as u32;
        export_names.push(export_name.to_owned());
        Device {
            export_name: export_name.to_owned(),
            volume_index,
            page_count,
            has_snapshots: false,
        }
    }

    pub fn set_initial_values(&self, device: &Device, values: &[u64]) {
        let values = (0..).zip(values.iter().copied()).collect();
        self.history.borrow_mut().initial_values.insert(device.volume_index, values);
    }

    pub fn add_request(&self, request: Request) {
        self.history.borrow_mut().requests.push(request);
    }

    /// Records the latency of `request`, which must not be cancelled.
    pub async fn measure_request<T>(
        &self,
        may_attach: bool,
        request: impl Future<Output = T>,
    ) -> T {
        let start = self.take_tick();
        self.pending_ticks.borrow_mut().extend((!may_attach).then_some(start));
        let result = request.await;
        self.pending_ticks.borrow_mut().remove(&start);
        let latency = Duration::from_nanos(self.take_tick() - start);
        self.longest_request.update(|longest| longest.max(latency));
        result
    }

    /// Returns once every request so far has ended, except those that may await an attachment.
    pub async fn wait_for_pending_requests(&self) {
        let now = self.take_tick();
        while self.pending_ticks.borrow().first().is_some_and(|&start| start < now) {
            sleep(RETRY_INTERVAL).await;
        }
    }

    pub fn get_longest_request(&self) -> Duration {
        self.longest_request.get()
    }

    pub fn count_events(&self, name: impl Into<String>, count: u64) {
        *self.event_counts.borrow_mut().entry(name.into()).or_default() += count;
    }

    pub fn get_event_counts(&self) -> BTreeMap<String, u64> {
        self.event_counts.borrow().clone()
    }

    /// Every write that was sent must have been added.
    pub fn check_history(&self) -> Result<()> {
        let violations = self.history.borrow().find_violations();
        let mut description = String::new();
        for violation in violations.iter().take(MAX_PRINTED_VIOLATION_COUNT) {
            let export_name = &self.export_names.borrow()[violation.volume_index as usize];
            write!(description, "\nexport_name={export_name} {violation}")?;
        }
        ensure!(violations.is_empty(), "{} blocks have a violation{description}", violations.len());
        Ok(())
    }
}
