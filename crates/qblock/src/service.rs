//! What the long-running commands share: credentials, listening and termination.

use std::net::{SocketAddr, ToSocketAddrs};
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use qblock_client::ClusterDirectory;
pub use qblock_console::listen_for_termination;
use qblock_protocol::Role;

use crate::units::parse_duration;

const MAX_POLL_DURATION: Duration = Duration::from_secs(1);

#[derive(clap::Args)]
pub struct PollingOption {
    // journal/copies-and-polling.md explains the default.
    /// Keep each thread awake this long after a message. 1500us lowers the latency at short queues by
    /// up to a third, but occupies a core for each active thread; use it only with spare cores
    #[arg(long, value_name = "DURATION", default_value = "0", env = "QBLOCK_BUSY_POLL", value_parser = parse_poll_duration)]
    pub busy_poll: Duration,
}

fn parse_poll_duration(text: &str) -> Result<Duration, String> {
    let duration = parse_duration(text).ok().filter(|&duration| duration <= MAX_POLL_DURATION);
    duration.ok_or_else(|| {
        format!("expected 0, or a duration of at most {MAX_POLL_DURATION:?} such as 1500us")
    })
}

/// Opens the cluster directory at `path`, whose certificate must have `expected_role`.
pub fn open_service_directory(path: &Path, expected_role: Role) -> Result<ClusterDirectory> {
    let directory = ClusterDirectory::open(path)?;
    let role = directory.certificate().identity.role;
    ensure!(
        role == expected_role,
        "the certificate in {path:?} has the {role:?} role, not the {expected_role:?} role; create \
         a directory for this process with `qblock credentials issue` and pass it as --cluster"
    );
    Ok(directory)
}

/// Like [`open_service_directory`], but also accepts an admin certificate.
pub fn open_client_directory(path: &Path, expected_role: Role) -> Result<ClusterDirectory> {
    open_service_directory(path, Role::Admin)
        .or_else(|_| open_service_directory(path, expected_role))
}

pub fn resolve_address(text: &str) -> Result<SocketAddr> {
    let address = text.trim().to_socket_addrs().ok().and_then(|mut addresses| addresses.next());
    address.context("expected a host that resolves and a port, such as 127.0.0.1:10809")
}

pub fn read_host_name() -> String {
    rustix::system::uname().nodename().to_string_lossy().into_owned()
}

/// Returns whether `address` has a host, such as 0.0.0.0, to which peers cannot connect.
pub fn is_wildcard_address(address: &str) -> bool {
    address.parse().is_ok_and(|address: SocketAddr| address.ip().is_unspecified())
}
