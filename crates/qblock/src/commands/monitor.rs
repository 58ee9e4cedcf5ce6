//! `qblock monitor`.

use std::net::SocketAddr;
use std::path::PathBuf;

use anyhow::Result;
use clap::Subcommand;
use qblock_client::admin::Admin;
use qblock_protocol::Role;

use super::GlobalOptions;
use crate::config_file::ConfigFileOption;
use crate::monitor::{HttpServer, Monitor};
use crate::process_report::ProcessReporter;
use crate::service::{listen_for_termination, open_client_directory, resolve_address};

#[derive(Subcommand)]
pub enum Command {
    /// Serve the read-only dashboard at / and the whole cluster's metrics at /metrics
    Run {
        /// Address to listen on; any but loopback requires --tls-directory
        #[arg(long, value_name = "HOST:PORT", value_parser = resolve_address)]
        #[arg(default_value = "127.0.0.1:7080")]
        listen: SocketAddr,
        /// Require TLS and a client certificate, using ca-cert.pem, server-cert.pem,
        /// server-key.pem and optionally ca-crl.pem in this directory
        #[arg(long, value_name = "DIRECTORY")]
        tls_directory: Option<PathBuf>,
        #[command(flatten)]
        _config: ConfigFileOption,
    },
}

impl Command {
    pub(super) async fn run(self, options: &GlobalOptions) -> Result<()> {
        let Self::Run { listen, tls_directory, .. } = self;
        let termination = listen_for_termination()?;
        let directory = open_client_directory(&options.get_cluster_path()?, Role::Monitor)?;
        let server = HttpServer::bind(listen, tls_directory).await?;
        tokio::pin!(termination);
        loop {
            let cluster = directory.connect(None)?;
            let monitor = Monitor::new(Admin::new(cluster.clone()));
            tokio::select! {
                () = &mut termination => return Ok(()),
                never = server.clone().serve(monitor.clone()) => match never {},
                () = monitor.sample_status() => tracing::warn!("discarding the cached cluster state"),
                never = monitor.sample_usage() => match never {},
                error = ProcessReporter::new(&directory, cluster).run() => return Err(error),
            }
        }
    }
}
