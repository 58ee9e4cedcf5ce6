//! `qblock api`.

use std::fs;
use std::net::SocketAddr;
use std::path::PathBuf;

use anyhow::{Context, Result};
use clap::{ArgGroup, Subcommand};
use qblock_api::{ApiServer, TlsSettings};
use qblock_nbd::Listener;
use qblock_protocol::Role;
use qblock_rpc::{bind_tcp_listener, bind_unix_listener, shorten_socket_path};

use super::GlobalOptions;
use crate::config_file::ConfigFileOption;
use crate::process_report::ProcessReporter;
use crate::service::{listen_for_termination, open_service_directory, resolve_address};

#[derive(Subcommand)]
pub enum Command {
    /// Serve volumes, snapshots, attachments, pools, schedules and the status over HTTP
    #[command(group = ArgGroup::new("listener").required(true))]
    Run {
        /// Unix socket whose owner and group get the rights of an administrator
        #[arg(long, value_name = "PATH", group = "listener")]
        socket: Option<PathBuf>,
        /// Address for TLS. Each client gets the rights of its certificate of the cluster
        #[arg(long, value_name = "HOST:PORT", value_parser = resolve_address, group = "listener")]
        listen: Option<SocketAddr>,
        /// Present server-cert.pem and server-key.pem in this directory [default: the process's own
        /// certificate, for the name admin.qblock.invalid]
        #[arg(long, value_name = "DIRECTORY", conflicts_with = "socket")]
        tls_directory: Option<PathBuf>,
        #[command(flatten)]
        _config: ConfigFileOption,
    },
}

impl Command {
    pub(super) async fn run(self, options: &GlobalOptions) -> Result<()> {
        let Self::Run { socket, listen, tls_directory: server_directory, .. } = self;
        let termination = listen_for_termination()?;
        let directory = open_service_directory(&options.get_cluster_path()?, Role::Admin)?;
        let cluster_directory = directory.path().to_owned();
        let tls = listen.map(|_| TlsSettings { cluster_directory, server_directory });
        let server = ApiServer::new(&directory, tls)?;
        let listener = match (listen, &socket) {
            (Some(address), _) => bind_tcp_listener(address)
                .map(Listener::Tcp)
                .with_context(|| format!("cannot listen on {address}; change --listen"))?,
            (None, path) => {
                let path = path.as_ref().context("pass --socket or --listen")?;
                let bind_socket = async {
                    let (_directory, short_path) = shorten_socket_path(path)?;
                    bind_unix_listener(&short_path).await.map(Listener::Unix)
                };
                bind_socket
                    .await
                    .with_context(|| format!("cannot listen on {path:?}; change --socket"))?
            }
        };
        tracing::info!(?socket, ?listen, "serving the API");
        let reporter = ProcessReporter::new(&directory, directory.connect(None)?);
        let result = tokio::select! {
            () = termination => {
                reporter.report_shutdown().await;
                Ok(())
            }
            never = server.serve(listener) => match never {},
            error = reporter.clone().run() => Err(error),
        };
        // Programs that copy a directory can fail on a socket.
        socket.map(fs::remove_file);
        result
    }
}
