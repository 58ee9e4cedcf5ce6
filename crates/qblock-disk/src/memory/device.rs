//! The queue of an in-memory disk. No task drives it: each access first applies what is due.

use std::collections::{BTreeMap, VecDeque};
use std::ops::{Range, RangeInclusive};
use std::rc::Rc;
use std::time::Duration;
use std::{io, mem};

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use rustix::io::Errno;
use tokio::sync::oneshot;
use tokio::time::Instant;

use super::FileRange;
use super::image::{FileImage, PAGE_BYTES};
use crate::Durability;
use crate::operation::Operation;

const LAST_WRITE_COUNT: usize = 4;

pub(super) struct Device {
    pub(super) rng: SmallRng,
    pub(super) files: BTreeMap<Rc<str>, FileImage>,
    pub(super) capacity_bytes: u64,
    pub(super) latency: RangeInclusive<Duration>,
    pub(super) bytes_per_second: Option<u64>,
    /// The time at which all submitted operations have transferred their bytes.
    idle_time: Option<Instant>,
    pub(super) fails_next_sync: bool,
    pub(super) fails_reads: bool,
    pub(super) failed_read_count: u64,
    /// The number of modifying operations that are still accepted before the power fails.
    pub(super) remaining_operation_count: u64,
    pub(super) is_powered_off: bool,
    /// Files opened under an earlier generation belong to a dead process.
    pub(super) generation: u64,
    /// The latest writes that were applied, oldest first.
    pub(super) last_writes: VecDeque<FileRange>,
    /// The writes that were in flight when the files were last closed.
    pub(super) interrupted_writes: Vec<FileRange>,
    /// Keyed by completion time, then submission order.
    requests: BTreeMap<(Instant, u64), Request>,
    submitted_count: u64,
}

struct Request {
    name: Rc<str>,
    operation: Operation,
    /// The file's last applied change at submission, which is what a sync covers.
    sequence: u64,
    sender: oneshot::Sender<io::Result<Operation>>,
}

impl Request {
    fn get_written_range(&self) -> Option<FileRange> {
        let (offset_bytes, length_bytes) = self.operation.get_range();
        matches!(self.operation, Operation::Write { .. })
            .then(|| (Rc::clone(&self.name), offset_bytes..offset_bytes + length_bytes))
    }
}

impl Device {
    pub(super) fn new(seed: u64) -> Self {
        Self {
            rng: SmallRng::seed_from_u64(seed),
            files: BTreeMap::new(),
            capacity_bytes: 1 << 44,
            latency: Duration::ZERO..=Duration::from_millis(2),
            bytes_per_second: None,
            idle_time: None,
            fails_next_sync: false,
            fails_reads: false,
            failed_read_count: 0,
            remaining_operation_count: u64::MAX,
            is_powered_off: false,
            generation: 0,
            last_writes: VecDeque::new(),
            interrupted_writes: Vec::new(),
            requests: BTreeMap::new(),
            submitted_count: 0,
        }
    }

    /// Queues `operation` and returns its completion time. A crash drops `sender`.
    pub(super) fn submit_request(
        &mut self,
        name: Rc<str>,
        operation: Operation,
        sender: oneshot::Sender<io::Result<Operation>>,
    ) -> Instant {
        let is_read = matches!(operation, Operation::Read { .. });
        // tokio timers have a resolution of 1 ms.
        let latency_range =
            self.latency.start().as_millis() as u64..=self.latency.end().as_millis() as u64;
        let latency = Duration::from_millis(self.rng.random_range(latency_range));
        let deadline = self.schedule_transfer(&operation) + latency;
        let sequence = self.files[&name].sequence;
        self.submitted_count += 1;
        self.requests.insert(
            (deadline, self.submitted_count),
            Request { name, operation, sequence, sender },
        );
        match self.remaining_operation_count.checked_sub(u64::from(!is_read)) {
            Some(count) => self.remaining_operation_count = count,
            None => {
                self.lose_power();
                self.is_powered_off = true;
            }
        }
        deadline
    }

    /// Returns the time at which the bytes of `operation` have been transferred.
    fn schedule_transfer(&mut self, operation: &Operation) -> Instant {
        let now = Instant::now();
        let (Some(bytes_per_second), Operation::Read { .. } | Operation::Write { .. }) =
            (self.bytes_per_second, operation)
        else {
            return now;
        };
        let nanoseconds = operation.get_range().1 * 1_000_000_000 / bytes_per_second;
        let start_time = self.idle_time.map_or(now, |time| time.max(now));
        *self.idle_time.insert(start_time + Duration::from_nanos(nanoseconds))
    }

    pub(super) fn complete_due_requests(&mut self) {
        while let Some(entry) = self.requests.first_entry()
            && entry.key().0 <= Instant::now()
        {
            let mut request = entry.remove();
            let result = self.apply_request(&mut request);
            let _ = request.sender.send(result.map(|()| request.operation));
        }
    }

    /// Invalidates the open files. Each operation in flight is dropped, or applied but not durable.
    pub(super) fn close_files(&mut self) {
        self.generation += 1;
        self.fails_next_sync = false;
        self.remaining_operation_count = u64::MAX;
        self.is_powered_off = false;
        self.interrupted_writes =
            self.requests.values().filter_map(Request::get_written_range).collect();
        for mut request in mem::take(&mut self.requests).into_values() {
            if let Operation::Write { durability, .. } = &mut request.operation {
                *durability = Durability::Volatile;
            }
            if !matches!(request.operation, Operation::Sync) && self.rng.random_bool(0.8) {
                let _ = self.apply_request(&mut request);
            }
        }
    }

    pub(super) fn lose_power(&mut self) {
        self.close_files();
        self.files.values_mut().for_each(|file| file.lose_volatile_changes(&mut self.rng));
    }

    pub(super) fn get_allocated_bytes(&self) -> u64 {
        self.files.values().map(|file| file.allocated_pages.len() * PAGE_BYTES as u64).sum()
    }

    pub(super) fn get_available_bytes(&self) -> u64 {
        self.capacity_bytes.saturating_sub(self.get_allocated_bytes())
    }

    fn apply_request(&mut self, request: &mut Request) -> io::Result<()> {
        let indices = get_page_range(&request.operation)?;
        self.last_writes.extend(request.get_written_range());
        if self.last_writes.len() > LAST_WRITE_COUNT {
            self.last_writes.pop_front();
        }
        let available_count = self.get_available_bytes() / PAGE_BYTES as u64;
        let file = self.files.get_mut(&request.name).expect("an open file exists");
        file.sequence += 1;
        let is_sync = matches!(
            request.operation,
            Operation::Sync | Operation::Write { durability: Durability::Durable, .. }
        );
        let is_failed_sync = is_sync && mem::take(&mut self.fails_next_sync);
        let mut applied = indices.clone();
        match &mut request.operation {
            Operation::Read { .. }
                if self.fails_reads
                    || file.unreadable_pages.range_cardinality(indices.clone()) > 0 =>
            {
                self.failed_read_count += 1;
                return Err(Errno::IO.into());
            }
            Operation::Read { buffer, .. } => file.read_pages(indices.start, buffer),
            Operation::Write { data, durability, .. } => {
                applied = get_fitting_prefix(file, applied, available_count);
                let is_complete = applied == indices && !is_failed_sync;
                let durability = if is_complete { *durability } else { Durability::Volatile };
                file.write_pages(applied.clone(), data, durability);
            }
            Operation::Sync if is_failed_sync => {}
            Operation::Sync => file.sync_changes(request.sequence),
            Operation::Allocate { .. } => {
                applied = get_fitting_prefix(file, applied, available_count);
                file.allocate_pages(applied.clone());
            }
            Operation::SetLength { .. } => file.set_page_count(indices.end),
        }
        if is_failed_sync {
            file.lose_volatile_changes(&mut self.rng);
            return Err(Errno::IO.into());
        }
        if applied == indices { Ok(()) } else { Err(Errno::NOSPC.into()) }
    }
}

fn get_page_range(operation: &Operation) -> io::Result<Range<u32>> {
    let (offset_bytes, length_bytes) = operation.get_range();
    let get_index = |bytes: u64| u32::try_from(bytes / PAGE_BYTES as u64).map_err(|_| Errno::FBIG);
    Ok(get_index(offset_bytes)?..get_index(offset_bytes + length_bytes)?)
}

/// Returns the longest prefix of `indices` with at most `available_count` unallocated pages.
fn get_fitting_prefix(file: &FileImage, indices: Range<u32>, available_count: u64) -> Range<u32> {
    if indices.len() as u64 <= available_count {
        return indices;
    }
    let mut unallocated = indices.clone().filter(|index| !file.allocated_pages.contains(*index));
    indices.start..unallocated.nth(available_count as usize).unwrap_or(indices.end)
}
