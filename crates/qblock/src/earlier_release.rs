//! The first start on the files of a release before 0.3.0, which cannot run beside later ones.

use std::fs;
use std::io::ErrorKind;
use std::path::Path;

use anyhow::{Result, ensure};
use futures::future::try_join_all;
use qblock_client::ClusterDirectory;
use qblock_protocol::Role;
use qblock_rpc::TcpNetwork;

/// Bounds the handshakes of a large cluster's first start.
const MAX_PROBED_NODE_COUNT: usize = 16;
/// What format 3 kept in a gateway's directory, and in a controller's data directory.
const OBSOLETE_FILE_NAMES: [&str; 3] = ["witness-table", "displaced-sessions.txt", "nbd-clients"];

/// Fails if a controller, or a node that `directory` knows, runs such a release. It must precede a
/// conversion, because that release refuses converted files.
pub async fn check_earlier_release_stopped(directory: &ClusterDirectory) -> Result<()> {
    let config = directory.create_cluster_config();
    let controllers = config.controller_addresses.iter().map(|address| (Role::Controller, address));
    let nodes = config.node_addresses.iter().map(|address| (Role::Node, address));
    let probes = controllers.chain(nodes.take(MAX_PROBED_NODE_COUNT)).map(async |(role, address)| {
        ensure!(
            !TcpNetwork::is_earlier_release(directory.path(), address, role).await?,
            "the {role} at {address} still runs an earlier release, so this process has converted \
             nothing; stop every process of the cluster before starting the first with this release, \
             or start this one with the earlier release (see \"Upgrade\" in operate.md)"
        );
        Ok(())
    });
    try_join_all(probes).await.map(drop)
}

pub fn has_obsolete_files(directory: &Path) -> bool {
    OBSOLETE_FILE_NAMES.iter().any(|name| directory.join(name).exists())
}

/// Nothing reads them, so a failure only wastes their space.
pub fn remove_obsolete_files(directory: &Path) {
    for path in OBSOLETE_FILE_NAMES.map(|name| directory.join(name)) {
        let result = if path.is_dir() { fs::remove_dir_all(&path) } else { fs::remove_file(&path) };
        if let Some(error) = result.err().filter(|error| error.kind() != ErrorKind::NotFound) {
            tracing::warn!(?path, %error, "cannot delete a file of an earlier release");
        }
    }
}
