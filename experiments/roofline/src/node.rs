//! One storage node: a circular log, and units of data that are redirected on write.
//!
//! Whole units bypass the log. Other pages go to the log, stay in its image in memory, and are
//! written back to their unit when they expire, unless they have been overwritten.

use std::collections::VecDeque;
use std::fs::{self, File};
use std::mem;
use std::net::TcpStream;
use std::ops::Range;
use std::os::fd::AsRawFd;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::Result;
use io_uring::opcode;
use io_uring::types::{Fd, FsyncFlags};
use slab::Slab;
use zerocopy::IntoBytes;

use crate::extents::FreeExtents;
use crate::link::{Event, Header, READ, Reactor, WRITE, compute_checksum};
use crate::placement::{BLOCK_PAGES, PAGE_BYTES, STRIPE_PAGES};
use crate::settings::{Settings, SharedSettings};
use crate::system::{map_memory, spend_cpu_time};

const NONE: u32 = u32::MAX;
const ARENA_PAGES: usize = 8192;
/// Room for the records of the direct writes in flight, and for one message after a wrap.
const LOG_RESERVE_PAGES: usize = 4 * STRIPE_PAGES;
const MAX_WRITE_BACK_PAGES: usize = 48;
const RECORD_BYTES: usize = 64;

/// Page 0 of a frame holds its records. Positions count log pages and never wrap.
struct Frame {
    positions: Range<usize>,
    record_bytes: usize,
    vote_ids: Vec<usize>,
    submit_deadline: Option<Instant>,
    is_durable: bool,
}

struct Vote {
    link_index: usize,
    header: Header,
    /// Frames and direct writes that are not durable yet.
    pending_count: usize,
    direct_write_count: usize,
    /// Pages that bypass the log, and the message's payload in the arena.
    direct_pages: Range<usize>,
    buffer: Range<usize>,
    replaced_units: Vec<usize>,
}

struct Read {
    link_index: usize,
    header: Header,
    pending_count: usize,
    /// The pages from the disk, followed by as many for the pages that were in memory.
    buffer: Range<usize>,
    overlaid_indexes: Vec<usize>,
}

enum Operation {
    Frame {
        position: usize,
    },
    Direct {
        vote_id: usize,
        disk_pages: Range<usize>,
    },
    WriteBack {
        position: usize,
        first_page: usize,
        sources: Vec<u32>,
        disk_pages: Range<usize>,
        _vectors: Vec<libc::iovec>,
    },
    Read {
        read_id: usize,
        disk_pages: Range<usize>,
    },
    Flush(Vec<Operation>),
    Witness(Vec<usize>),
    ConcurrentWitness(Vec<usize>),
}

struct Node {
    reactor: Reactor,
    settings: Settings,
    /// The data file, an unmodified file and the witness file.
    files: [File; 3],
    /// The log's image, followed by the arena.
    memory: &'static mut [u8],
    arena: FreeExtents,
    /// Replaces the units on the disk if `free_cleaning` is set.
    mirror: &'static mut [u8],

    disk_units: Vec<u32>,
    /// For each page, the page of `memory` that holds a newer content than its unit.
    overlay: Vec<u32>,
    page_write_counts: Vec<u8>,
    block_versions: Vec<u32>,
    free_units: FreeExtents,
    /// For each disk unit, the requests that prevent its reuse, and whether it has been replaced.
    unit_states: Vec<(u16, bool)>,

    log_start: usize,
    log_owners: Vec<u32>,
    head_position: usize,
    clean_position: usize,
    write_back_positions: VecDeque<usize>,
    frames: VecDeque<Frame>,
    submitted_frame_count: usize,
    last_frame_time: Instant,

    operations: Slab<(Operation, bool)>,
    votes: Slab<Vote>,
    reads: Slab<Read>,
    unflushed_operations: Vec<Operation>,
    flush_count: usize,
    unwitnessed_vote_ids: Vec<usize>,
    is_witness_busy: bool,
}

/// Opens a file for direct I/O, and writes the part of `page_count` that it lacks.
fn open_file(path: &Path, page_count: usize, buffer: &[u8]) -> Result<File> {
    let file = File::options()
        .read(true)
        .write(true)
        .create(true)
        .truncate(false)
        .custom_flags(libc::O_DIRECT)
        .open(path)?;
    for offset in (file.metadata()?.len()..(page_count * PAGE_BYTES) as u64).step_by(buffer.len()) {
        file.write_all_at(buffer, offset)?;
    }
    file.sync_all()?;
    Ok(file)
}

pub fn run_node(
    shared: SharedSettings,
    page_count: usize,
    directory: &Path,
    gateways: Vec<TcpStream>,
) -> Result<()> {
    let settings = shared.load();
    let file_pages = page_count * 100 / settings.fill;
    let log_pages = (file_pages - page_count) * settings.log_percent / 100;
    let unit_count = (file_pages - log_pages) / settings.unit;
    let memory = map_memory((log_pages + ARENA_PAGES) * PAGE_BYTES, false);
    fs::create_dir_all(directory)?;
    let mut node = Node {
        reactor: Reactor::new(gateways.into_iter().map(Into::into))?,
        settings,
        files: [
            open_file(&directory.join("data"), file_pages, &memory[..1 << 20])?,
            open_file(&directory.join("unmodified"), 1, &memory[..PAGE_BYTES])?,
            open_file(&directory.join("witness"), 1, &memory[..PAGE_BYTES])?,
        ],
        memory,
        arena: FreeExtents::new(log_pages..log_pages + ARENA_PAGES),
        mirror: map_memory(1 + settings.free_cleaning * page_count * PAGE_BYTES, false),
        disk_units: (0..(page_count / settings.unit) as u32).collect(),
        overlay: vec![NONE; page_count],
        page_write_counts: vec![0; page_count],
        block_versions: vec![0; page_count / BLOCK_PAGES],
        free_units: FreeExtents::new(page_count / settings.unit..unit_count),
        unit_states: vec![(0, false); unit_count],
        log_start: file_pages - log_pages,
        log_owners: vec![NONE; log_pages],
        head_position: 0,
        clean_position: 0,
        write_back_positions: VecDeque::new(),
        frames: VecDeque::new(),
        submitted_frame_count: 0,
        last_frame_time: Instant::now(),
        operations: Slab::with_capacity(1024),
        votes: Slab::with_capacity(1024),
        reads: Slab::with_capacity(1024),
        unflushed_operations: Vec::new(),
        flush_count: 0,
        unwitnessed_vote_ids: Vec::new(),
        is_witness_busy: false,
    };
    let buffer =
        libc::iovec { iov_base: node.memory.as_mut_ptr().cast(), iov_len: node.memory.len() };
    // SAFETY: the memory is never unmapped.
    unsafe { node.reactor.ring.submitter().register_buffers(&[buffer])? };

    let (mut events, mut readable_links, mut deadline) = (Vec::new(), Vec::new(), None);
    loop {
        node.reactor.wait_for_events(node.settings.node_poll_us, deadline, &mut events);
        node.settings = shared.load();
        for event in events.drain(..) {
            match event {
                Event::Received(link_index) => readable_links.push(link_index),
                Event::Completed(operation_id, result) => {
                    assert!(result >= 0, "disk request failed: errno={}", -result);
                    match node.operations.remove(operation_id) {
                        (operation, true) => node.unflushed_operations.push(operation),
                        (operation, false) => node.finish_operation(operation),
                    }
                }
            }
        }
        readable_links.retain(|&link_index| !node.handle_messages(link_index));
        node.start_write_back();
        deadline = node.submit_frames();
        node.submit_syncs();
        if !readable_links.is_empty() && node.operations.is_empty() {
            deadline = Some(node.reactor.now);
        }
    }
}

impl Node {
    /// Returns false if a message must wait for space.
    fn handle_messages(&mut self, link_index: usize) -> bool {
        while let Some(header) = self.reactor.links[link_index].input.peek_header() {
            let pages =
                header.first_page as usize..(header.first_page + header.page_count) as usize;
            if self.arena.get_max_length() < 2 * STRIPE_PAGES
                || self.count_free_log_pages() < LOG_RESERVE_PAGES
            {
                return false;
            }
            spend_cpu_time(self.settings.node_work_us);
            let versions = &mut self.block_versions
                [pages.start / BLOCK_PAGES..pages.end.div_ceil(BLOCK_PAGES)];
            if header.kind == WRITE {
                versions.iter_mut().for_each(|version| *version += 1);
                self.start_write(link_index, header, pages);
                continue;
            }
            let reply = Header { version: versions.iter().sum(), ..header };
            self.reactor.take_payload(link_index, &header, &mut []);
            if header.kind == READ {
                self.start_read(link_index, reply, pages);
            } else {
                self.reactor.queue_message(link_index, reply, &[], 0);
            }
        }
        self.reactor.start_receive(link_index);
        true
    }

    fn start_write(&mut self, link_index: usize, header: Header, pages: Range<usize>) {
        let Settings { unit, order, in_place, direct_pages: min_direct_pages, .. } = self.settings;
        let units = pages.start.div_ceil(unit)..pages.end / unit;
        let is_direct = units.len() * unit >= min_direct_pages
            && match in_place {
                0 => self.free_units.free_count >= units.len(),
                _ => self.unit_states[units.clone()].iter().all(|&(pin_count, _)| pin_count == 0),
            };
        let direct_pages =
            if is_direct { units.start * unit..units.end * unit } else { pages.end..pages.end };
        let vote_id = self.votes.insert(Vote {
            link_index,
            header,
            pending_count: 0,
            direct_write_count: 0,
            direct_pages: direct_pages.clone(),
            buffer: 0..0,
            replaced_units: Vec::new(),
        });
        let logged_pages = (pages.start..direct_pages.start).chain(direct_pages.end..pages.end);
        let logged_count = pages.len() - direct_pages.len();
        let has_record = !is_direct || order == 0;
        let log_page = if has_record || logged_count > 0 {
            self.append_record(vote_id, logged_count, has_record)
        } else {
            0
        };
        let buffer = if is_direct {
            self.arena.allocate_range(pages.len())
        } else {
            log_page..log_page + pages.len()
        };
        let payload = &mut self.memory[to_bytes(buffer.clone())];
        self.reactor.take_payload(link_index, &header, payload);
        assert_eq!(compute_checksum(payload), header.checksum, "wrong write checksum");
        for (memory_page, page) in (log_page..).zip(logged_pages) {
            if is_direct {
                let source = buffer.start + page - pages.start;
                self.memory.copy_within(to_bytes(source..source + 1), memory_page * PAGE_BYTES);
            }
            self.log_owners[memory_page] = page as u32;
            self.overlay[page] = memory_page as u32;
        }
        if !is_direct {
            return;
        }
        self.votes[vote_id].buffer = buffer.clone();
        for page in direct_pages {
            self.overlay[page] = (buffer.start + page - pages.start) as u32;
            self.page_write_counts[page] += 1;
        }
        let mut next_unit = units.start;
        while next_unit < units.end {
            let memory_page = buffer.start + next_unit * unit - pages.start;
            let extent = if in_place == 1 {
                units.clone()
            } else {
                self.free_units.allocate_range(units.end - next_unit)
            };
            let vote = &mut self.votes[vote_id];
            for disk_unit in extent.clone() {
                let old_unit =
                    mem::replace(&mut self.disk_units[next_unit], disk_unit as u32) as usize;
                if old_unit != disk_unit {
                    self.unit_states[old_unit] = (self.unit_states[old_unit].0 + 1, true);
                    vote.replaced_units.push(old_unit);
                }
                next_unit += 1;
            }
            vote.pending_count += 1;
            vote.direct_write_count += 1;
            let disk_pages = extent.start * unit..extent.end * unit;
            self.pin_units(&disk_pages);
            let operation = Operation::Direct { vote_id, disk_pages: disk_pages.clone() };
            self.submit_write(operation, 0, memory_page, disk_pages, order != 1);
        }
    }

    /// Adds a record and `page_count` pages to the open frame. Returns their first memory page.
    fn append_record(&mut self, vote_id: usize, page_count: usize, is_final: bool) -> usize {
        let log_pages = self.log_owners.len();
        let vote = &mut self.votes[vote_id];
        let record_bytes = RECORD_BYTES + 4 * vote.header.page_count as usize;
        let open_frame =
            self.frames.back().filter(|_| self.frames.len() > self.submitted_frame_count);
        if open_frame.is_none_or(|frame| {
            frame.record_bytes + record_bytes > PAGE_BYTES
                || frame.positions.start % log_pages + frame.positions.len() + page_count
                    > log_pages
        }) {
            if self.head_position % log_pages + 1 + page_count > log_pages {
                self.head_position = self.head_position.next_multiple_of(log_pages);
            }
            let positions = self.head_position..self.head_position + 1;
            self.frames.push_back(Frame {
                positions,
                record_bytes: 0,
                vote_ids: Vec::new(),
                submit_deadline: None,
                is_durable: false,
            });
        }
        let frame = self.frames.back_mut().expect("a frame is open");
        let record =
            &mut self.memory[frame.positions.start % log_pages * PAGE_BYTES + frame.record_bytes..];
        record[..size_of::<Header>()].copy_from_slice(vote.header.as_bytes());
        frame.record_bytes += record_bytes;
        frame.positions.end += page_count;
        frame.vote_ids.push(vote_id);
        if is_final {
            let delay = Duration::from_micros(
                u64::from(vote.header.is_lazy) * self.settings.lazy_us as u64,
            );
            let deadline = self.reactor.now + delay;
            frame.submit_deadline =
                Some(frame.submit_deadline.map_or(deadline, |other| other.min(deadline)));
        }
        vote.pending_count += 1;
        self.head_position = frame.positions.end;
        (frame.positions.end - page_count) % log_pages
    }

    /// Group commit. Returns the time at which a frame of lazy records is due.
    fn submit_frames(&mut self) -> Option<Instant> {
        while let Some(frame) = self.frames.get(self.submitted_frame_count) {
            let is_full = self.submitted_frame_count + 1 < self.frames.len();
            let overlap_time =
                self.last_frame_time + Duration::from_micros(self.settings.overlap_us as u64);
            if self.submitted_frame_count >= self.settings.frames
                || self.submitted_frame_count > 0 && self.reactor.now < overlap_time
            {
                break;
            }
            if !is_full && frame.submit_deadline.is_none_or(|time| time > self.reactor.now) {
                return frame.submit_deadline.filter(|_| self.submitted_frame_count == 0);
            }
            let memory_page = frame.positions.start % self.log_owners.len();
            let disk_pages =
                self.log_start + memory_page..self.log_start + memory_page + frame.positions.len();
            self.submit_write(
                Operation::Frame { position: frame.positions.start },
                0,
                memory_page,
                disk_pages,
                true,
            );
            if self.settings.witness == 2 {
                let vote_ids = self.frames[self.submitted_frame_count].vote_ids.clone();
                vote_ids.iter().for_each(|&vote_id| self.votes[vote_id].pending_count += 1);
                self.submit_write(Operation::ConcurrentWitness(vote_ids), 2, 0, 0..1, true);
            }
            self.submitted_frame_count += 1;
            self.last_frame_time = self.reactor.now;
        }
        None
    }

    fn submit_write(
        &mut self,
        operation: Operation,
        file_index: usize,
        memory_page: usize,
        disk_pages: Range<usize>,
        is_durable: bool,
    ) {
        let descriptor = Fd(self.files[file_index].as_raw_fd());
        let address = self.memory[memory_page * PAGE_BYTES..].as_ptr();
        let (offset, length) =
            ((disk_pages.start * PAGE_BYTES) as u64, (disk_pages.len() * PAGE_BYTES) as u32);
        let flags = if is_durable && self.settings.sync == 0 { libc::RWF_DSYNC } else { 0 };
        let entry = match self.settings.registered {
            _ if self.settings.no_disk == 1 => opcode::Nop::new().build(),
            0 => opcode::Write::new(descriptor, address, length)
                .offset(offset)
                .rw_flags(flags)
                .build(),
            _ => opcode::WriteFixed::new(descriptor, address, length, 0)
                .offset(offset)
                .rw_flags(flags)
                .build(),
        };
        let needs_flush = is_durable && matches!(self.settings.sync, 1 | 2);
        self.reactor.submit_operation(entry, self.operations.insert((operation, needs_flush)));
    }

    fn submit_syncs(&mut self) {
        if !self.unwitnessed_vote_ids.is_empty() && !self.is_witness_busy {
            self.is_witness_busy = true;
            let operation = Operation::Witness(mem::take(&mut self.unwitnessed_vote_ids));
            self.submit_write(operation, 2, 0, 0..1, true);
        }
        if !self.unflushed_operations.is_empty() && self.flush_count < self.settings.frames {
            self.flush_count += 1;
            let descriptor = Fd(self.files[usize::from(self.settings.sync == 2)].as_raw_fd());
            let operation = Operation::Flush(mem::take(&mut self.unflushed_operations));
            let entry = opcode::Fsync::new(descriptor).flags(FsyncFlags::DATASYNC).build();
            self.reactor.submit_operation(entry, self.operations.insert((operation, false)));
        }
    }

    fn count_free_log_pages(&self) -> usize {
        let tail_position = self.write_back_positions.front().unwrap_or(&self.clean_position);
        self.log_owners.len() - (self.head_position - tail_position)
    }

    /// Keeps an eighth of the log free. An expired page takes its dirty neighbors with it.
    fn start_write_back(&mut self) {
        let log_pages = self.log_owners.len();
        let headroom = (log_pages / 8).max(2 * LOG_RESERVE_PAGES);
        let durable_position =
            self.frames.front().map_or(self.head_position, |frame| frame.positions.start);
        let end_position =
            (self.head_position + headroom).saturating_sub(log_pages).min(durable_position);
        let is_late =
            self.count_free_log_pages() < LOG_RESERVE_PAGES + (headroom - LOG_RESERVE_PAGES) / 2;
        let depth = if is_late { 32 } else { self.settings.write_back_depth };
        let is_deferred = end_position < self.clean_position + self.settings.write_back_batch
            || self.settings.idle_write_back == 1 && !self.frames.is_empty();
        if is_deferred && !is_late {
            return;
        }
        while self.clean_position < end_position && self.write_back_positions.len() < depth {
            let memory_page = self.clean_position % log_pages;
            let page = self.log_owners[memory_page] as usize;
            if self.overlay.get(page) == Some(&(memory_page as u32)) {
                if self.page_write_counts[page] > 0 {
                    return;
                }
                if self.settings.free_cleaning == 1 {
                    self.mirror[to_bytes(page..page + 1)]
                        .copy_from_slice(&self.memory[to_bytes(memory_page..memory_page + 1)]);
                    self.overlay[page] = NONE;
                } else {
                    self.submit_write_back(page, durable_position);
                }
            }
            self.clean_position += 1;
        }
    }

    fn submit_write_back(&mut self, page: usize, durable_position: usize) {
        let log_pages = self.log_owners.len();
        let is_adjoining = |&other: &usize| {
            let memory_page = self.overlay.get(other).map_or(usize::MAX, |&index| index as usize);
            memory_page < log_pages
                && self.page_write_counts[other] == 0
                && (memory_page + log_pages - self.clean_position % log_pages) % log_pages
                    < durable_position - self.clean_position
                && self.find_disk_page(other) + page == self.find_disk_page(page) + other
        };
        let start = (0..page)
            .rev()
            .take(MAX_WRITE_BACK_PAGES / 2)
            .take_while(is_adjoining)
            .last()
            .unwrap_or(page);
        let end =
            (page..start + MAX_WRITE_BACK_PAGES).take_while(is_adjoining).last().unwrap_or(page)
                + 1;
        let sources = self.overlay[start..end].to_vec();
        sources.iter().for_each(|&source| self.log_owners[source as usize] = NONE);
        let vectors: Vec<_> = (sources.chunk_by(|first, second| first + 1 == *second))
            .map(|run| libc::iovec {
                iov_base: self.memory[run[0] as usize * PAGE_BYTES..].as_mut_ptr().cast(),
                iov_len: run.len() * PAGE_BYTES,
            })
            .collect();
        self.page_write_counts[start..end].iter_mut().for_each(|count| *count += 1);
        let disk_pages = self.find_disk_page(start)..self.find_disk_page(end - 1) + 1;
        self.pin_units(&disk_pages);
        let entry = opcode::Writev::new(
            Fd(self.files[0].as_raw_fd()),
            vectors.as_ptr(),
            vectors.len() as u32,
        )
        .offset((disk_pages.start * PAGE_BYTES) as u64);
        let position = self.clean_position;
        self.write_back_positions.push_back(position);
        let operation = Operation::WriteBack {
            position,
            first_page: start,
            sources,
            disk_pages,
            _vectors: vectors,
        };
        self.reactor.submit_operation(entry.build(), self.operations.insert((operation, false)));
    }

    fn start_read(&mut self, link_index: usize, header: Header, pages: Range<usize>) {
        let buffer = self.arena.allocate_range(2 * pages.len());
        let mut overlaid_indexes = Vec::new();
        let mut runs: Vec<(usize, Range<usize>)> = Vec::new();
        for (index, page) in pages.clone().enumerate() {
            let (source, disk_page) = (self.overlay[page] as usize, self.find_disk_page(page));
            let copy_page = buffer.start + pages.len() + index;
            if source != NONE as usize {
                self.memory.copy_within(to_bytes(source..source + 1), copy_page * PAGE_BYTES);
                overlaid_indexes.push(index);
                continue;
            }
            if self.settings.free_cleaning == 1 {
                // The disk is still read, for its cost.
                self.memory[to_bytes(copy_page..copy_page + 1)]
                    .copy_from_slice(&self.mirror[to_bytes(page..page + 1)]);
                overlaid_indexes.push(index);
            }
            match runs.last_mut() {
                _ if self.settings.no_disk == 1 => {}
                Some((first_index, run)) if run.start + index == disk_page + *first_index => {
                    run.end = disk_page + 1
                }
                _ => runs.push((index, disk_page..disk_page + 1)),
            }
        }
        let read = Read {
            link_index,
            header,
            pending_count: runs.len() + 1,
            buffer: buffer.clone(),
            overlaid_indexes,
        };
        let read_id = self.reads.insert(read);
        for (index, disk_pages) in runs {
            self.pin_units(&disk_pages);
            let address = self.memory[(buffer.start + index) * PAGE_BYTES..].as_mut_ptr();
            let entry = opcode::ReadFixed::new(
                Fd(self.files[0].as_raw_fd()),
                address,
                (disk_pages.len() * PAGE_BYTES) as u32,
                0,
            )
            .offset((disk_pages.start * PAGE_BYTES) as u64);
            let operation_id =
                self.operations.insert((Operation::Read { read_id, disk_pages }, false));
            self.reactor.submit_operation(entry.build(), operation_id);
        }
        self.advance_read(read_id);
    }

    fn advance_read(&mut self, read_id: usize) {
        self.reads[read_id].pending_count -= 1;
        if self.reads[read_id].pending_count == 0 {
            let Read { link_index, header, buffer, overlaid_indexes, .. } =
                self.reads.remove(read_id);
            let page_count = buffer.len() / 2;
            for page in overlaid_indexes.into_iter().map(|index| buffer.start + index) {
                self.memory.copy_within(
                    to_bytes(page + page_count..page + page_count + 1),
                    page * PAGE_BYTES,
                );
            }
            let payload = &self.memory[to_bytes(buffer.start..buffer.start + page_count)];
            self.reactor.queue_message(
                link_index,
                Header { checksum: compute_checksum(payload), ..header },
                payload,
                0,
            );
            self.arena.release_range(buffer);
        }
    }

    fn finish_operation(&mut self, operation: Operation) {
        match operation {
            Operation::Frame { position } => {
                let frame = self.frames.iter_mut().find(|frame| frame.positions.start == position);
                frame.expect("the frame is in flight").is_durable = true;
                while let Some(frame) = self.frames.pop_front_if(|frame| frame.is_durable) {
                    self.submitted_frame_count -= 1;
                    frame.vote_ids.into_iter().for_each(|vote_id| self.advance_vote(vote_id));
                }
            }
            Operation::Direct { vote_id, disk_pages } => {
                self.unpin_units(&disk_pages);
                let vote = &mut self.votes[vote_id];
                vote.direct_write_count -= 1;
                if vote.direct_write_count == 0 {
                    let first_source = vote.buffer.start + vote.direct_pages.start
                        - vote.header.first_page as usize;
                    let (pages, buffer) = (vote.direct_pages.clone(), vote.buffer.clone());
                    self.finish_pages(pages.zip(first_source as u32..));
                    self.arena.release_range(buffer);
                    if self.settings.order > 0 {
                        self.append_record(vote_id, 0, true);
                    }
                }
                self.advance_vote(vote_id);
            }
            Operation::WriteBack { position, first_page, sources, disk_pages, .. } => {
                self.unpin_units(&disk_pages);
                self.finish_pages((first_page..).zip(sources));
                self.write_back_positions.retain(|&other| other != position);
            }
            Operation::Read { read_id, disk_pages } => {
                self.unpin_units(&disk_pages);
                self.advance_read(read_id);
            }
            Operation::Flush(operations) => {
                self.flush_count -= 1;
                operations.into_iter().for_each(|operation| self.finish_operation(operation));
            }
            Operation::ConcurrentWitness(vote_ids) => {
                vote_ids.into_iter().for_each(|vote_id| self.advance_vote(vote_id));
            }
            Operation::Witness(vote_ids) => {
                self.is_witness_busy = false;
                vote_ids.into_iter().for_each(|vote_id| self.send_vote(vote_id));
            }
        }
    }

    /// Takes each page with the memory page from which it was written to its unit.
    fn finish_pages(&mut self, pages: impl Iterator<Item = (usize, u32)>) {
        for (page, source) in pages {
            self.page_write_counts[page] -= 1;
            if self.overlay[page] == source {
                self.overlay[page] = NONE;
            }
        }
    }

    fn advance_vote(&mut self, vote_id: usize) {
        self.votes[vote_id].pending_count -= 1;
        match (self.votes[vote_id].pending_count, self.settings.witness) {
            (0, 1) => self.unwitnessed_vote_ids.push(vote_id),
            (0, _) => self.send_vote(vote_id),
            _ => {}
        }
    }

    fn send_vote(&mut self, vote_id: usize) {
        let Vote { link_index, header, replaced_units, .. } = self.votes.remove(vote_id);
        let unit = self.settings.unit;
        replaced_units
            .into_iter()
            .for_each(|index| self.unpin_units(&(index * unit..(index + 1) * unit)));
        self.reactor.queue_message(
            link_index,
            header,
            &[],
            usize::from(header.is_lazy) * self.settings.lazy_us,
        );
    }

    fn find_disk_page(&self, page: usize) -> usize {
        let unit = self.settings.unit;
        self.disk_units[page >> unit.ilog2()] as usize * unit + (page & (unit - 1))
    }

    fn pin_units(&mut self, disk_pages: &Range<usize>) {
        let units =
            disk_pages.start / self.settings.unit..disk_pages.end.div_ceil(self.settings.unit);
        self.unit_states[units].iter_mut().for_each(|(pin_count, _)| *pin_count += 1);
    }

    fn unpin_units(&mut self, disk_pages: &Range<usize>) {
        for index in
            disk_pages.start / self.settings.unit..disk_pages.end.div_ceil(self.settings.unit)
        {
            let (pin_count, is_replaced) = &mut self.unit_states[index];
            *pin_count -= 1;
            if *pin_count == 0 && mem::take(is_replaced) {
                self.free_units.release_range(index..index + 1);
            }
        }
    }
}

fn to_bytes(pages: Range<usize>) -> Range<usize> {
    pages.start * PAGE_BYTES..pages.end * PAGE_BYTES
}
