//! `qblock gateway`.

use std::net::SocketAddr;
use std::num::NonZeroUsize;
use std::path::{Path, PathBuf};
use std::thread::available_parallelism;

use anyhow::Result;
use clap::builder::BoolishValueParser;
use clap::{Subcommand, value_parser};
use qblock_client::{ClientConfig, ClientKind, WritePath};
use qblock_disk::start_heap_prefaulting;
use qblock_gateway::{CHECK_OPTION, Gateway, GatewayConfig, answer_check};
use qblock_nbd::Address;
use qblock_protocol::Role;
use sd_notify::NotifyState;

use super::GlobalOptions;
use super::credentials::revoke_name;
use super::libvirt_hook::{HookArguments, run_hook};
use crate::config_file::ConfigFileOption;
use crate::earlier_release::{
    check_earlier_release_stopped, has_obsolete_files, remove_obsolete_files,
};
use crate::export_uri::ServerUri;
use crate::gateway_signals::GatewaySignals;
use crate::output::format_table;
use crate::process_report::{ProcessReporter, select_gateway_name};
use crate::service::{PollingOption, open_client_directory, resolve_address};
use crate::units::{parse_label, parse_size};

const DEFAULT_SOCKET_NAME: &str = "nbd.sock";
const CORES_PER_DEFAULT_THREAD: usize = 4;
const MAX_DEFAULT_THREAD_COUNT: usize = 8;

#[derive(Subcommand)]
pub enum Command {
    /// Serve every volume and snapshot over NBD, in the foreground; SIGHUP reloads the executable
    Run(RunOptions),
    /// List the gateways, with their state and version
    List,
    /// Transfer the volumes of a guest that migrates here; libvirt runs this with its definition on standard input
    LibvirtHook(HookArguments),
    /// Revoke a gateway's certificate. Its claims end; move its attached volumes with `volume attach --force`
    Remove {
        #[arg(value_parser = parse_label)]
        name: String,
        /// Confirm that the gateway stops, and that its name can never be used again
        #[arg(long)]
        yes: bool,
    },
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
    #[command(flatten)]
    polling: PollingOption,
    /// Stage every write before accepting it. This adds a round trip and is only for comparing the
    /// two write paths
    #[arg(long, hide = true, env = "QBLOCK_STAGED_WRITES", value_parser = BoolishValueParser::new())]
    staged_writes: bool,
    /// Rewrite a whole block when a write changes more of its 16 pages. A lower value writes fewer
    /// bytes to the disks, but adds a read to such writes
    #[arg(long, value_name = "COUNT", env = "QBLOCK_MAX_PATCH_PAGES", default_value_t = ClientConfig::default().max_patch_pages)]
    max_patch_pages: usize,
    /// Tell a running gateway whether this executable can continue it
    #[arg(long = CHECK_OPTION, hide = true)]
    is_reload_check: bool,
    #[command(flatten)]
    _config: ConfigFileOption,
}

impl RunOptions {
    pub(super) fn list_addresses(&self, cluster_path: &Path) -> Vec<Address> {
        let default_socket = self.listen.is_empty().then(|| cluster_path.join(DEFAULT_SOCKET_NAME));
        let socket = self.socket.clone().or(default_socket).map(Address::Unix);
        self.listen.iter().copied().map(Address::Tcp).chain(socket).collect()
    }
}

impl Command {
    pub(super) async fn run(self, options: &GlobalOptions) -> Result<()> {
        match self {
            Self::Run(run_options) => run_gateway(run_options, options).await,
            Self::LibvirtHook(arguments) => run_hook(options, arguments).await,
            Self::List => print_gateway_list(options).await,
            Self::Remove { name, yes } => revoke_name(options, Role::Gateway, name, yes).await,
        }
    }
}

async fn print_gateway_list(options: &GlobalOptions) -> Result<()> {
    let gateways = options.connect_admin()?.fetch_gateways().await?;
    options.output.print_report(&gateways, |gateways| {
        let rows = gateways.iter().map(|gateway| {
            [
                gateway.name.clone(),
                gateway.state.to_string(),
                gateway.version.clone().unwrap_or("-".into()),
                gateway.open_volume_count.to_string(),
                gateway.reload_count.to_string(),
            ]
        });
        format_table(["NAME", "STATE", "VERSION", "OPEN VOLUMES", "RELOADS"], rows)
    })
}

async fn run_gateway(run_options: RunOptions, options: &GlobalOptions) -> Result<()> {
    let signals = GatewaySignals::listen()?;
    let directory = open_client_directory(&options.get_cluster_path()?, Role::Gateway)?;
    let addresses = run_options.list_addresses(directory.path());
    let RunOptions { tls_directory, rack, threads, cache_size, .. } = run_options;
    if has_obsolete_files(directory.path()) {
        check_earlier_release_stopped(&directory).await?;
        remove_obsolete_files(directory.path());
    }
    let address_list = addresses.iter().map(Address::to_string).collect::<Vec<_>>();
    let worker_count = NonZeroUsize::try_from(match threads {
        Some(thread_count) => thread_count.into(),
        None => (available_parallelism()?.get().div_ceil(CORES_PER_DEFAULT_THREAD))
            .min(MAX_DEFAULT_THREAD_COUNT),
    })?;
    let client_config = ClientConfig {
        name: select_gateway_name(&directory),
        kind: ClientKind::Gateway,
        write_path: if run_options.staged_writes {
            WritePath::Staged
        } else {
            WritePath::default()
        },
        max_patch_pages: run_options.max_patch_pages,
        block_cache_bytes: usize::try_from(cache_size)? / worker_count,
        ..ClientConfig::default()
    };
    let plain_address = addresses
        .iter()
        .find(|address| tls_directory.is_none() || matches!(address, Address::Unix(_)));
    let reporter = ProcessReporter::new(&directory, directory.connect(rack.clone())?)
        .with_nbd_uri(plain_address.map(ServerUri::of_address));
    let worker_directory = directory.clone().with_polling(run_options.polling.busy_poll);
    let state_directory = directory.path().into();
    let config = GatewayConfig {
        addresses,
        tls_directory,
        worker_count,
        state_directory,
        client: client_config,
    };
    if run_options.is_reload_check {
        return Ok(answer_check(&config)?);
    }

    start_heap_prefaulting();
    let gateway = Gateway::start(config, move || worker_directory.connect(rack)).await?;
    let reporter = reporter.with_gateway(&gateway);
    reporter.report_start().await;
    let reload_count = gateway.get_reload_count();
    tracing::info!(addresses = ?address_list, worker_count, reload_count, "serving NBD");
    let stop = async {
        signals.run_until_termination(&gateway).await;
        let counters = serde_json::json!(gateway.collect_counters().await.ok());
        tracing::info!(%counters, "stopping");
    };
    // After a reload, a failure must not end the connections.
    match reload_count {
        0 => sd_notify::notify(&[NotifyState::Ready])?,
        _ => {
            _ = sd_notify::notify(&[NotifyState::Status(&format!("Reloaded {reload_count} times"))])
        }
    }
    tokio::select! {
        result = gateway.serve(stop) => result?,
        error = reporter.clone().run() => return Err(error),
    }
    if gateway.has_reported_claims() {
        reporter.report_shutdown().await;
    }
    Ok(())
}
