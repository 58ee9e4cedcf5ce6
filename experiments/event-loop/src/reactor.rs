//! The two event loops that are compared.

use std::alloc::{Layout, alloc_zeroed};
use std::io::{Read, Write};
use std::net::TcpStream;
use std::os::fd::{AsRawFd, OwnedFd};
use std::sync::atomic::{AtomicU16, Ordering};
use std::time::Duration;

use io_uring::types::{BufRingEntry, Fixed};
use io_uring::{IoUring, cqueue, opcode, squeue};
use rustix::buffer::spare_capacity;
use rustix::event::epoll;

const BUFFER_BYTES: usize = 128 << 10;
const BUFFER_COUNT: u16 = 8;
const SEND_USER_DATA: u64 = u64::MAX;

/// A send must fit its socket's buffer, which holds below saturation.
pub trait Reactor {
    fn send(&mut self, socket_index: usize, data: &'static [u8]);
    /// Waits for input, and passes each part of it with its socket's index.
    fn receive(&mut self, handle_input: &mut dyn FnMut(usize, &[u8]));
}

pub struct EpollReactor {
    epoll: OwnedFd,
    sockets: Vec<TcpStream>,
    events: Vec<epoll::Event>,
    buffer: Vec<u8>,
    timeout: Option<Duration>,
}

impl EpollReactor {
    pub fn new(sockets: Vec<TcpStream>, timeout: Option<Duration>) -> Self {
        let epoll = epoll::create(epoll::CreateFlags::empty()).unwrap();
        for (index, socket) in sockets.iter().enumerate() {
            let data = epoll::EventData::new_u64(index as u64);
            epoll::add(&epoll, socket, data, epoll::EventFlags::IN).unwrap();
        }
        let (events, buffer) = (Vec::with_capacity(64), vec![0; BUFFER_BYTES]);
        Self { epoll, sockets, events, buffer, timeout }
    }
}

impl Reactor for EpollReactor {
    fn send(&mut self, socket_index: usize, data: &'static [u8]) {
        self.sockets[socket_index].write_all(data).unwrap();
    }

    fn receive(&mut self, handle_input: &mut dyn FnMut(usize, &[u8])) {
        let timeout = self.timeout.map(|timeout| timeout.try_into().unwrap());
        epoll::wait(&self.epoll, spare_capacity(&mut self.events), timeout.as_ref()).unwrap();
        for event in self.events.drain(..) {
            let index = event.data.u64() as usize;
            let length = self.sockets[index].read(&mut self.buffer).unwrap();
            handle_input(index, &self.buffer[..length]);
        }
    }
}

/// One system call per iteration: deferred task work, registered files and multishot receives.
pub struct RingReactor {
    ring: IoUring,
    _sockets: Vec<TcpStream>,
    buffers: Vec<u8>,
    buffer_ring: *mut BufRingEntry,
    tail: u16,
}

impl RingReactor {
    pub fn new(sockets: Vec<TcpStream>) -> Self {
        let ring =
            IoUring::builder().setup_single_issuer().setup_defer_taskrun().build(4096).unwrap();
        let descriptors: Vec<_> = sockets.iter().map(AsRawFd::as_raw_fd).collect();
        ring.submitter().register_files(&descriptors).unwrap();
        // SAFETY: the page is never freed, and holds `BUFFER_COUNT` entries.
        let buffer_ring = unsafe {
            let page = alloc_zeroed(Layout::from_size_align(4096, 4096).unwrap());
            ring.submitter().register_buf_ring_with_flags(page as u64, BUFFER_COUNT, 0, 0).unwrap();
            page.cast()
        };
        let buffers = vec![0; BUFFER_BYTES * usize::from(BUFFER_COUNT)];
        let mut reactor = Self { ring, _sockets: sockets, buffers, buffer_ring, tail: 0 };
        (0..BUFFER_COUNT).for_each(|buffer_id| reactor.provide_buffer(buffer_id));
        (0..descriptors.len()).for_each(|index| reactor.start_receive(index));
        reactor
    }

    fn provide_buffer(&mut self, buffer_id: u16) {
        // SAFETY: the entry is within the ring, and the kernel reads it only after the tail moves.
        unsafe {
            let entry = &mut *self.buffer_ring.add(usize::from(self.tail % BUFFER_COUNT));
            entry.set_addr(self.buffers[usize::from(buffer_id) * BUFFER_BYTES..].as_ptr() as u64);
            entry.set_len(BUFFER_BYTES as u32);
            entry.set_bid(buffer_id);
            self.tail = self.tail.wrapping_add(1);
            AtomicU16::from_ptr(BufRingEntry::tail(self.buffer_ring).cast_mut())
                .store(self.tail, Ordering::Release);
        }
    }

    fn start_receive(&mut self, index: usize) {
        self.push_entry(
            opcode::RecvMulti::new(Fixed(index as u32), 0).build().user_data(index as u64),
        );
    }

    fn push_entry(&mut self, entry: squeue::Entry) {
        // SAFETY: an entry refers only to static data and to provided buffers.
        unsafe { self.ring.submission().push(&entry) }.unwrap();
    }
}

impl Reactor for RingReactor {
    fn send(&mut self, socket_index: usize, data: &'static [u8]) {
        let send = opcode::Send::new(Fixed(socket_index as u32), data.as_ptr(), data.len() as u32);
        let entry = send.flags(libc::MSG_WAITALL).build();
        self.push_entry(entry.flags(squeue::Flags::SKIP_SUCCESS).user_data(SEND_USER_DATA));
    }

    fn receive(&mut self, handle_input: &mut dyn FnMut(usize, &[u8])) {
        self.ring.submit_and_wait(1).unwrap();
        while let Some(completion) = { self.ring.completion().next() } {
            assert_ne!(completion.user_data(), SEND_USER_DATA, "{completion:?}");
            let index = completion.user_data() as usize;
            if let Some(buffer_id) = cqueue::buffer_select(completion.flags()) {
                let buffer = &self.buffers[usize::from(buffer_id) * BUFFER_BYTES..];
                handle_input(index, &buffer[..completion.result() as usize]);
                self.provide_buffer(buffer_id);
            }
            if !cqueue::more(completion.flags()) {
                self.start_receive(index);
            }
        }
    }
}
