//! An echo service with the fan-out, sizes and rate of the workstation workload.
//!
//! It has no TLS, checksum, disk, NBD hop or commit mark, so it shows what the network alone costs.
//! A write goes to three servers on distinct machines, and its latency ends at the second reply. A
//! read takes its payload from one server and a short reply from another.

use std::cell::RefCell;
use std::io::{self, BufReader, Read, Write};
use std::net::{self, SocketAddr, TcpListener};
use std::ops::Range;
use std::sync::atomic::AtomicBool;
use std::thread;
use std::time::Instant;

use futures::future::try_join_all;
use futures::stream::FuturesUnordered;
use futures::{StreamExt, TryFutureExt, TryStreamExt};
use rand::distr::weighted::WeightedIndex;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::runtime::{Builder, Runtime};
use tokio::sync::{mpsc, oneshot};

use crate::content::PAGE_BYTES;
use crate::pacing::Schedule;
use crate::report::Recorder;
use crate::{LoadError, Phase, PhaseReport, sample_pages};

const STRIPE_PAGES: usize = 256;
const REPLICA_COUNT: usize = 3;
/// Size of a message without payload. A request starts with its own size and that of its reply.
const HEADER_BYTES: usize = 128;
const BUFFER_BYTES: usize = 256 << 10;

/// Serves each connection of `listener` on its own thread, until the process exits.
pub fn start_echo_server(listener: TcpListener) {
    thread::spawn(move || {
        for stream in listener.incoming().flatten() {
            thread::spawn(move || serve_connection(&stream).is_ok());
        }
    });
}

fn serve_connection(mut stream: &net::TcpStream) -> io::Result<()> {
    stream.set_nodelay(true)?;
    let mut reader = BufReader::with_capacity(BUFFER_BYTES, stream);
    let mut replies = Vec::new();
    loop {
        let mut sizes = [[0; 4]; 2];
        reader.read_exact(sizes.as_flattened_mut())?;
        let [request_bytes, reply_bytes] = sizes.map(|size| u32::from_le_bytes(size) as usize);
        if request_bytes.max(reply_bytes) > HEADER_BYTES + STRIPE_PAGES * PAGE_BYTES {
            return Err(io::ErrorKind::InvalidData.into());
        }
        let remaining_bytes = request_bytes.saturating_sub(size_of_val(&sizes));
        io::copy(&mut reader.by_ref().take(remaining_bytes as u64), &mut io::sink())?;
        replies.resize(replies.len() + reply_bytes, 0);
        if reader.buffer().is_empty() || replies.len() >= BUFFER_BYTES {
            stream.write_all(&replies)?;
            replies.clear();
        }
    }
}

struct Call {
    request_bytes: usize,
    reply_bytes: usize,
    reply_sender: oneshot::Sender<()>,
}

type Connection = mpsc::UnboundedSender<Call>;

/// Sends on one thread, like one gateway. Its methods block.
pub struct EchoClient {
    runtime: Runtime,
    /// The connections to each machine.
    machines: Vec<Vec<Connection>>,
    volume_count: usize,
    volume_page_count: usize,
    placement_seed: u64,
}

impl EchoClient {
    /// Connects to the servers of each machine. `volume_bytes` must be at least 1 MiB.
    pub fn connect(
        machines: &[Vec<SocketAddr>],
        volume_count: usize,
        volume_bytes: u64,
    ) -> Result<Self, LoadError> {
        let runtime = Builder::new_current_thread().enable_all().build()?;
        let connections =
            machines.iter().map(|addresses| try_join_all(addresses.iter().map(open_connection)));
        let machines = runtime.block_on(try_join_all(connections)).map_err(LoadError::Echo)?;
        let volume_page_count = volume_bytes as usize / PAGE_BYTES;
        Ok(Self {
            runtime,
            machines,
            volume_count,
            volume_page_count,
            placement_seed: rand::random(),
        })
    }

    /// A request stays in flight until its third reply, so no server can fall behind.
    pub fn run_phase(&self, phase: Phase) -> Result<PhaseReport, LoadError> {
        let Self { volume_count, volume_page_count, .. } = *self;
        let weights = (0..volume_count).map(|index| phase.workload.get_volume_weight(index));
        let weights = WeightedIndex::new(weights).expect("there is a volume");
        let (start_time, is_stopped) = (Instant::now(), &AtomicBool::new(false));
        let schedule = Schedule { phase, share: 1.0, volume_count, start_time, is_stopped };
        let recorder = &RefCell::new(Recorder::default());
        let create_request = |random: &mut SmallRng, send_time: Instant| {
            let pages = sample_pages(random, volume_page_count);
            let size_bytes = pages.len() * PAGE_BYTES;
            let is_write = random.random_bool(phase.workload.get_write_probability());
            let stripes = self.send_calls(random.sample(&weights), pages, is_write);
            async move {
                let quorums = stripes.into_iter().map(async |mut replies| {
                    replies.by_ref().take(2).try_collect::<()>().await.map(|()| replies)
                });
                let stripes = try_join_all(quorums).await?;
                if is_write {
                    let latency = send_time.elapsed();
                    recorder.borrow_mut().record_write(start_time.elapsed(), size_bytes, latency);
                } else {
                    recorder.borrow_mut().record_read(size_bytes, send_time.elapsed());
                }
                try_join_all(stripes.into_iter().map(TryStreamExt::try_collect::<()>))
                    .await
                    .map(drop)
            }
            .map_err(|_| LoadError::Echo(io::ErrorKind::ConnectionAborted.into()))
        };
        let mut random = SmallRng::from_os_rng();
        let is_overloaded =
            self.runtime.block_on(schedule.run_requests(&mut random, create_request))?;
        recorder.borrow_mut().is_overloaded = is_overloaded;
        Ok(recorder.take().into_report(phase, start_time.elapsed()))
    }

    /// Returns the replies for each stripe of `pages`.
    fn send_calls(
        &self,
        volume_index: usize,
        pages: Range<usize>,
        is_write: bool,
    ) -> Vec<FuturesUnordered<oneshot::Receiver<()>>> {
        let send_stripe = |stripe_index: usize| {
            let page_count = pages.end.min((stripe_index + 1) * STRIPE_PAGES)
                - pages.start.max(stripe_index * STRIPE_PAGES);
            let message_bytes = HEADER_BYTES + page_count * PAGE_BYTES;
            let sizes: &[_] = if is_write {
                &[(message_bytes, HEADER_BYTES); REPLICA_COUNT]
            } else {
                &[(HEADER_BYTES, message_bytes), (HEADER_BYTES, HEADER_BYTES)]
            };
            let stripe_id = (volume_index as u64) << 32 | stripe_index as u64;
            let mut placement = SmallRng::seed_from_u64(self.placement_seed ^ stripe_id);
            let machines: Vec<_> =
                self.machines.choose_multiple(&mut placement, REPLICA_COUNT).collect();
            let calls = sizes.iter().zip(machines.iter().cycle()).map(
                |(&(request_bytes, reply_bytes), machine)| {
                    let (reply_sender, reply) = oneshot::channel();
                    let connection =
                        machine.choose(&mut placement).expect("a machine has a server");
                    // A closed connection drops the sender, which fails the reply.
                    connection.send(Call { request_bytes, reply_bytes, reply_sender }).ok();
                    reply
                },
            );
            calls.collect()
        };
        (pages.start / STRIPE_PAGES..pages.end.div_ceil(STRIPE_PAGES)).map(send_stripe).collect()
    }
}

async fn open_connection(address: &SocketAddr) -> io::Result<Connection> {
    let stream = TcpStream::connect(address).await?;
    stream.set_nodelay(true)?;
    let (reader, mut writer) = stream.into_split();
    let (connection, mut queued_calls) = mpsc::unbounded_channel::<Call>();
    let (sent_call_sender, mut sent_calls) = mpsc::unbounded_channel::<Call>();
    tokio::spawn(async move {
        let (mut calls, mut requests) = (Vec::new(), Vec::new());
        while queued_calls.recv_many(&mut calls, usize::MAX).await > 0 {
            requests.clear();
            for call in calls.drain(..) {
                let end = requests.len() + call.request_bytes;
                let sizes = [call.request_bytes, call.reply_bytes];
                requests.extend(sizes.into_iter().flat_map(|size| (size as u32).to_le_bytes()));
                requests.resize(end, 0);
                sent_call_sender.send(call).ok();
            }
            writer.write_all(&requests).await?;
        }
        io::Result::Ok(())
    });
    tokio::spawn(async move {
        let (mut reader, mut reply) = (tokio::io::BufReader::new(reader), Vec::new());
        while let Some(call) = sent_calls.recv().await {
            reply.resize(call.reply_bytes, 0);
            reader.read_exact(&mut reply).await?;
            call.reply_sender.send(()).ok();
        }
        io::Result::Ok(())
    });
    Ok(connection)
}
