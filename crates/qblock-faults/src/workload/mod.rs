//! The clients that run while faults are injected.

mod fill;
mod lineage;
mod stream;

use std::cell::{Cell, RefCell};
use std::time::Duration;
use std::{iter, slice};

use anyhow::{Result, ensure};
use bytesize::ByteSize;
use futures::future::try_join_all;
use qblock_history::PAGE_BYTES;
use qblock_nbd::Address;
use rand::SeedableRng;
use rand::rngs::SmallRng;
use tokio::try_join;

use crate::command::CommandLine;
use crate::recorder::{Device, Recorder};
use crate::session::{PAGES_PER_STRIPE, Session};

const MIN_VOLUME_PAGE_COUNT: u64 = 2 * PAGES_PER_STRIPE;

#[derive(Clone, Debug, clap::Args)]
pub struct WorkloadOptions {
    /// Seed of the requests and faults; volume names start with `faults-SEED-`
    #[arg(long, default_value_t = 1)]
    pub seed: u64,
    /// Time for which requests are sent
    #[arg(long, default_value = "1min", value_parser = humantime::parse_duration)]
    pub duration: Duration,
    /// Size of each of the three volumes that receive random requests
    #[arg(long, default_value = "8MiB")]
    pub volume_size: ByteSize,
    /// Concurrent requests of each writer
    #[arg(long, default_value_t = 4)]
    pub queue_depth: usize,
    /// Mean pause after each request; 0s gives the highest load
    #[arg(long, default_value = "10ms", value_parser = humantime::parse_duration)]
    pub request_pause: Duration,
}

pub struct Workload<'a> {
    pub recorder: Recorder,
    pub command_line: &'a CommandLine,
    gateways: Vec<Address>,
    options: &'a WorkloadOptions,
    rng: RefCell<SmallRng>,
    is_stopping: Cell<bool>,
    /// Has one writer, which moves to another gateway when its own exits.
    failover: Device,
    /// Has a writer on each gateway. One holds it until it falls silent, and the others get `EPERM`.
    contended: Device,
    /// Has a writer on each gateway, and they take it from each other.
    multi_attach: Device,
    /// Keeps the cluster nearly full.
    fill: Device,
}

impl<'a> Workload<'a> {
    /// Creates the volumes. The cluster becomes full if it cannot store `fill_bytes`.
    pub async fn create(
        command_line: &'a CommandLine,
        gateways: Vec<Address>,
        options: &'a WorkloadOptions,
        fill_bytes: u64,
    ) -> Result<Self> {
        let recorder = Recorder::new();
        let name_prefix = format_name_prefix(options);
        command_line.delete_volumes(&name_prefix).await?;
        let create_device = async |suffix: &str, size_bytes: u64, flags: &str| {
            let name = format!("{name_prefix}{suffix}");
            let page_count = size_bytes / PAGE_BYTES as u64;
            ensure!(page_count >= MIN_VOLUME_PAGE_COUNT, "size_bytes={size_bytes} is below 2 MiB");
            let arguments = format!("volume create {name} --size {}K {flags}", page_count * 4);
            command_line.create_volume(&name, &arguments).await?;
            Ok(recorder.add_device(&name, page_count))
        };
        let size_bytes = options.volume_size.as_u64();
        Ok(Self {
            failover: create_device("failover", size_bytes, "").await?,
            contended: create_device("contended", size_bytes, "").await?,
            multi_attach: create_device("multi-attach", size_bytes, "--multi-attach").await?,
            fill: create_device("fill", fill_bytes, "").await?,
            recorder,
            command_line,
            gateways,
            options,
            rng: RefCell::new(SmallRng::seed_from_u64(options.seed)),
            is_stopping: Cell::new(false),
        })
    }

    /// Returns after [`Self::stop_clients`], once every request has ended.
    pub async fn run_clients(&self) -> Result<()> {
        let run_competing_writers = async |device| {
            let sessions = self.open_on_each_gateway(device);
            try_join_all(sessions.iter().map(|session| self.run_writer(session, &self.is_stopping)))
                .await
        };
        let failover_writer = self.open_on_any_gateway(&self.failover).into_only_writer();
        try_join!(
            self.run_writer(&failover_writer, &self.is_stopping),
            run_competing_writers(&self.contended),
            run_competing_writers(&self.multi_attach),
            self.keep_cluster_full(),
            self.run_lineages(),
            try_join_all(
                self.list_devices().map(|device| self.run_readers(device, &self.is_stopping))
            ),
        )?;
        Ok(())
    }

    pub fn stop_clients(&self) {
        self.is_stopping.set(true);
    }

    pub fn get_gateway_count(&self) -> usize {
        self.gateways.len()
    }

    /// Reads every block of the four permanent volumes through new connections to one gateway.
    pub async fn read_all_blocks(&self, gateway_index: usize) -> Result<()> {
        let addresses = slice::from_ref(&self.gateways[gateway_index]);
        let read_device =
            async |device| Session::new(&self.recorder, device, addresses).read_device().await;
        try_join_all(self.list_devices().map(read_device)).await.map(drop)
    }

    pub async fn delete_volumes(&self) -> Result<()> {
        self.command_line.delete_volumes(&format_name_prefix(self.options)).await
    }

    fn list_devices(&self) -> [&Device; 4] {
        [&self.failover, &self.contended, &self.multi_attach, &self.fill]
    }

    fn open_on_any_gateway(&self, device: &Device) -> Session<'_> {
        Session::new(&self.recorder, device, &self.gateways)
    }

    fn open_on_each_gateway(&self, device: &Device) -> Vec<Session<'_>> {
        let open_session = |addresses| Session::new(&self.recorder, device, addresses);
        self.gateways.chunks(1).map(open_session).collect()
    }

    async fn run_writer(&self, session: &Session<'_>, is_stopping: &Cell<bool>) -> Result<()> {
        let streams = iter::repeat_with(|| self.run_write_stream(session, is_stopping));
        try_join_all(streams.take(self.options.queue_depth)).await.map(drop)
    }

    async fn run_readers(&self, device: &Device, is_stopping: &Cell<bool>) -> Result<()> {
        let sessions = self.open_on_each_gateway(device);
        let streams = sessions.iter().map(|session| self.run_read_stream(session, is_stopping));
        try_join_all(streams).await.map(drop)
    }

    fn create_rng(&self) -> SmallRng {
        SmallRng::from_rng(&mut *self.rng.borrow_mut())
    }
}

fn format_name_prefix(options: &WorkloadOptions) -> String {
    format!("faults-{}-", options.seed)
}
