//! `qblock gateway`.

use std::net::{SocketAddr, ToSocketAddrs};
use std::num::NonZeroUsize;
use std::path::PathBuf;
use std::thread::available_parallelism;

use anyhow::{Context, Result};
use clap::builder::BoolishValueParser;
use clap::{Subcommand, value_parser};
use qblock_client::{Client, ClientConfig, WritePath};
use qblock_gateway::{Gateway, GatewayConfig};
use qblock_nbd::Address;
use qblock_protocol::Role;

use super::GlobalOptions;
use crate::config_file::ConfigFileOption;
use crate::service::{listen_for_termination, open_service_directory};
use crate::units::{parse_label, parse_size};

const DEFAULT_SOCKET_NAME: &str = "nbd.sock";
const CORES_PER_DEFAULT_THREAD: usize = 4;
const MAX_DEFAULT_THREAD_COUNT: usize = 8;

#[derive(Subcommand)]
pub enum Command {
    /// Serve every volume and snapshot over NBD, in the foreground
    Run(RunOptions),
}

#[derive(clap::Args)]
pub struct RunOptions {
    /// Unix socket to listen on [default without --listen: nbd.sock in the cluster directory]
    #[arg(long, value_name = "PATH")]
    socket: Option<PathBuf>,
    /// TCP address to listen on, repeatable; any but loopback requires --tls-directory
    #[arg(long, value_name = "HOST:PORT", value_parser = resolve_address)]
    listen: Vec<SocketAddr>,
    /// Require TLS and a client certificate on TCP, using ca-cert.pem, server-cert.pem,
    /// server-key.pem and optionally ca-crl.pem in this directory
    #[arg(long, value_name = "DIRECTORY", requires = "listen")]
    tls_directory: Option<PathBuf>,
    /// Rack of this machine; reads prefer its nodes, and they cache frequently read blocks
    #[arg(long, value_parser = parse_label)]
    rack: Option<String>,
    /// Worker threads; one of them serves each volume [default: one per 4 cores, at most 8]
    #[arg(long, value_name = "COUNT", value_parser = value_parser!(u8).range(1..))]
    threads: Option<u8>,
    /// Memory for frequently read blocks, in total for all threads
    #[arg(long, value_name = "SIZE", default_value = "1GiB", value_parser = parse_size)]
    cache_size: u64,
    /// Stage every write before accepting it. This adds a round trip and is only for comparing the
    /// two write paths
    #[arg(long, env = "QBLOCK_STAGED_WRITES", value_parser = BoolishValueParser::new())]
    staged_writes: bool,
    #[command(flatten)]
    _config: ConfigFileOption,
}

impl Command {
    pub(super) async fn run(self, options: &GlobalOptions) -> Result<()> {
        let Self::Run(run_options) = self;
        run_gateway(run_options, options).await
    }
}

async fn run_gateway(run_options: RunOptions, options: &GlobalOptions) -> Result<()> {
    let RunOptions { socket, listen, tls_directory, rack, threads, cache_size, .. } = run_options;
    let mut directory = options.open_directory()?;
    if directory.certificate().identity.role != Role::Admin {
        directory = open_service_directory(directory.path(), Role::Gateway)?;
    }
    let mut addresses: Vec<_> =
        listen.into_iter().map(Address::Tcp).chain(socket.map(Address::Unix)).collect();
    if addresses.is_empty() {
        addresses.push(Address::Unix(directory.path().join(DEFAULT_SOCKET_NAME)));
    }
    let address_list = addresses.iter().map(Address::to_string).collect::<Vec<_>>();
    let worker_count = NonZeroUsize::try_from(match threads {
        Some(thread_count) => thread_count.into(),
        None => (available_parallelism()?.get().div_ceil(CORES_PER_DEFAULT_THREAD))
            .min(MAX_DEFAULT_THREAD_COUNT),
    })?;
    let client_config = ClientConfig {
        name: directory.name().into(),
        write_path: if run_options.staged_writes {
            WritePath::Staged
        } else {
            WritePath::default()
        },
        block_cache_bytes: usize::try_from(cache_size)? / worker_count,
        ..ClientConfig::default()
    };
    let create_client =
        move || directory.connect(rack).map(|cluster| Client::new(cluster, client_config));

    let termination = listen_for_termination()?;
    let config = GatewayConfig { addresses, tls_directory, worker_count };
    let gateway = Gateway::start(config, create_client).await?;
    tracing::info!(addresses = ?address_list, worker_count, "serving NBD");
    let stop = async {
        termination.await;
        let counters = serde_json::json!(gateway.collect_counters().await.ok());
        tracing::info!(%counters, "stopping");
    };
    Ok(gateway.serve(stop).await?)
}

fn resolve_address(text: &str) -> Result<SocketAddr> {
    let address = text.trim().to_socket_addrs().ok().and_then(|mut addresses| addresses.next());
    address.context("expected a host that resolves and a port, such as 127.0.0.1:10809")
}
