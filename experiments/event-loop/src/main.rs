//! The least CPU time that kernel TCP needs for the messages of the main workload.
//!
//! Clients, gateways and nodes are threads that only count bytes. A write goes to three nodes and a
//! read to two, and the second reply answers the client. See `journal/request-path.md`.
//!
//! Usage: event-loop REQUESTS_PER_SECOND epoll|epoll-timeout|io_uring DELAY_MICROSECONDS

mod reactor;

use std::collections::{HashMap, VecDeque};
use std::io::{self, Write};
use std::net::{TcpListener, TcpStream};
use std::sync::LazyLock;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};
use std::{env, thread};

use rand::seq::IndexedRandom;
use rand::{random_bool, random_range, rng};
use reactor::{EpollReactor, Reactor, RingReactor};
use rustix::time::{ClockId, clock_gettime};
use socket2::SockRef;

const GATEWAY_COUNT: usize = 8;
const NODE_COUNT: usize = 6;
/// Payload sizes in KiB with their percentages. The first has no payload.
const SIZES: [(usize, u32); 7] =
    [(0, 0), (4, 45), (8, 15), (16, 15), (64, 20), (256, 4), (1024, 1)];
const HEADER_BYTES: usize = 128;
const DURATION: Duration = Duration::from_secs(3);

/// The first byte of a message is its index here: its own size index and that of its reply.
static MESSAGES: LazyLock<Vec<Vec<u8>>> = LazyLock::new(|| {
    (0..56).map(|index| vec![index as u8; HEADER_BYTES + (SIZES[index / 8].0 << 10)]).collect()
});
static CPU_NANOSECONDS: [AtomicU64; 2] = [const { AtomicU64::new(0) }; 2];
static ITERATION_COUNTS: [AtomicU64; 2] = [const { AtomicU64::new(0) }; 2];
static WRITE_COUNT: AtomicU64 = AtomicU64::new(0);

fn get_message(size_index: usize, reply_size_index: usize) -> &'static [u8] {
    &MESSAGES[8 * size_index + reply_size_index]
}

fn connect_sockets() -> (TcpStream, TcpStream) {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let client = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
    let server = listener.accept().unwrap().0;
    for socket in [&client, &server] {
        socket.set_nodelay(true).unwrap();
        SockRef::from(socket).set_tcp_congestion(b"reno").unwrap();
    }
    (client, server)
}

/// Calls `handle_message` with the socket index and the two size indexes of each message.
fn run_loop(
    role_index: usize,
    sockets: Vec<TcpStream>,
    mut handle_message: impl FnMut(&mut dyn Reactor, usize, usize, usize),
) {
    let mut partial_messages = vec![(0, 0); sockets.len()];
    let delay = Duration::from_micros(env::args().nth(3).unwrap().parse().unwrap());
    let mut reactor: Box<dyn Reactor> = match env::args().nth(2).unwrap().as_str() {
        "epoll" => Box::new(EpollReactor::new(sockets, None)),
        "epoll-timeout" => Box::new(EpollReactor::new(sockets, Some(Duration::from_millis(3)))),
        _ => Box::new(RingReactor::new(sockets)),
    };
    let (mut end_time, mut messages) = (Some(Instant::now() + DURATION), Vec::new());
    for iteration_count in 0.. {
        reactor.receive(&mut |socket_index, mut input| {
            let (message_index, missing_bytes) = &mut partial_messages[socket_index];
            while let Some(&first_byte) = input.first() {
                if *missing_bytes == 0 {
                    *message_index = usize::from(first_byte);
                    *missing_bytes = MESSAGES[*message_index].len();
                }
                *missing_bytes -= input.split_off(..input.len().min(*missing_bytes)).unwrap().len();
                messages.extend((*missing_bytes == 0).then_some((socket_index, *message_index)));
            }
        });
        for (socket_index, message_index) in messages.drain(..) {
            handle_message(&mut *reactor, socket_index, message_index / 8, message_index % 8);
        }
        thread::sleep(delay);
        if end_time.take_if(|&mut time| Instant::now() >= time).is_some() {
            let cpu_time = Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap();
            CPU_NANOSECONDS[role_index].fetch_add(cpu_time.as_nanos() as u64, Relaxed);
            ITERATION_COUNTS[role_index].fetch_add(iteration_count, Relaxed);
        }
    }
}

/// The last socket is the client's.
fn run_gateway(sockets: Vec<TcpStream>) {
    let mut request_ids = vec![VecDeque::new(); NODE_COUNT];
    let (mut requests, mut last_request_id) = (HashMap::new(), 0_u64);
    run_loop(0, sockets, |reactor, socket_index, size_index, reply_size_index| {
        if socket_index == NODE_COUNT {
            last_request_id += 1;
            requests.insert(last_request_id, (reply_size_index, 0));
            let first_index = random_range(0..NODE_COUNT);
            for offset in 0..if size_index > 0 { 3 } else { 2 } {
                let node_index = (first_index + offset) % NODE_COUNT;
                request_ids[node_index].push_back(last_request_id);
                let reply_size_index = if offset == 0 { reply_size_index } else { 0 };
                reactor.send(node_index, get_message(size_index, reply_size_index));
            }
            return;
        }
        let request_id = request_ids[socket_index].pop_front().unwrap();
        let Some((reply_size_index, reply_count)) = requests.get_mut(&request_id) else { return };
        *reply_count += 1;
        if *reply_count == 2 {
            reactor.send(NODE_COUNT, get_message(*reply_size_index, 0));
            requests.remove(&request_id);
        }
    });
}

fn run_client(mut socket: TcpStream, requests_per_second: f64) {
    let mut replies = socket.try_clone().unwrap();
    thread::spawn(move || io::copy(&mut replies, &mut io::sink()));
    let (mut send_time, end_time) = (Instant::now(), Instant::now() + DURATION);
    let size_indexes: Vec<_> = (0..SIZES.len()).collect();
    loop {
        send_time += Duration::from_secs_f64(-random_range(1e-9..1_f64).ln() / requests_per_second);
        thread::sleep(send_time - Instant::now());
        let &size_index =
            size_indexes.choose_weighted(&mut rng(), |&index| SIZES[index].1).unwrap();
        let is_write = random_bool(0.75);
        WRITE_COUNT.fetch_add(u64::from(is_write && send_time < end_time), Relaxed);
        let message =
            if is_write { get_message(size_index, 0) } else { get_message(0, size_index) };
        socket.write_all(message).unwrap();
    }
}

fn main() {
    let requests_per_second: f64 = env::args().nth(1).unwrap().parse().unwrap();
    let mut node_sockets: Vec<_> = (0..NODE_COUNT).map(|_| Vec::new()).collect();
    for _ in 0..GATEWAY_COUNT {
        let (mut sockets, servers): (Vec<_>, Vec<_>) =
            (0..NODE_COUNT).map(|_| connect_sockets()).unzip();
        node_sockets.iter_mut().zip(servers).for_each(|(sockets, server)| sockets.push(server));
        let (client, server) = connect_sockets();
        sockets.push(server);
        thread::spawn(|| run_gateway(sockets));
        thread::spawn(move || run_client(client, requests_per_second / GATEWAY_COUNT as f64));
    }
    for sockets in node_sockets {
        thread::spawn(|| {
            run_loop(1, sockets, |reactor, socket_index, _, reply_size_index| {
                reactor.send(socket_index, get_message(reply_size_index, 0));
            });
        });
    }
    thread::sleep(DURATION + Duration::from_millis(200));
    let write_count = WRITE_COUNT.load(Relaxed) as f64;
    let cpu_times =
        CPU_NANOSECONDS.each_ref().map(|sum| sum.load(Relaxed) as f64 / 1e3 / write_count);
    let iterations = ITERATION_COUNTS.each_ref().map(|sum| sum.load(Relaxed) as f64 / write_count);
    println!("per write in [gateways, nodes]: {cpu_times:.0?} us, {iterations:.1?} iterations");
}
