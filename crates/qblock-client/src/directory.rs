//! A cluster directory: the addresses of a cluster and one set of credentials for it.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::rc::Rc;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;
use std::{fs, io};

use qblock_protocol::message::control::ControllerInfo;
use qblock_protocol::{ClusterState, NodeMode};
use qblock_quorum::{Cluster, ClusterConfig};
use qblock_rpc::{
    CertificateInfo, Credentials, CredentialsError, Network, TcpNetwork, write_private_file,
};
use rand::seq::SliceRandom;
use serde::{Deserialize, Serialize};
use tokio::task::spawn_blocking;

const DESCRIPTION_FILE: &str = "cluster.toml";
/// One address per line. They are used only while no controller replies.
const NODE_ADDRESSES_FILE: &str = "nodes.txt";

#[derive(Debug, thiserror::Error)]
pub enum DirectoryError {
    #[error(
        "no cluster in {path:?}; start one with `qblock cluster up`, or select its directory with \
         --cluster or QBLOCK_CLUSTER"
    )]
    NotFound { path: PathBuf },
    #[error("cannot access {path:?}: {error}")]
    Io { path: PathBuf, error: io::Error },
    #[error("invalid {path:?}: {error}")]
    InvalidDescription { path: PathBuf, error: Box<toml::de::Error> },
    #[error(transparent)]
    Credentials(#[from] CredentialsError),
}

/// The contents of `cluster.toml`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ClusterDescription {
    pub group_count: u32,
    /// The controllers place the groups once this many nodes have registered.
    pub initial_node_count: u32,
    /// `host:port` of `qblock authority run`, which enrolls processes and renews certificates.
    pub authority: Option<String>,
    /// Maps each controller's name to its `host:port`.
    pub controllers: BTreeMap<String, String>,
}

impl ClusterDescription {
    pub fn to_toml(&self) -> String {
        toml::to_string(self).expect("a description has a TOML encoding")
    }
}

/// An opened cluster directory. Each thread clones it and calls [`Self::connect`].
#[derive(Clone, Debug)]
pub struct ClusterDirectory {
    path: PathBuf,
    description: ClusterDescription,
    certificate: CertificateInfo,
    poll_duration: Duration,
    /// The latest node addresses, until a write of them succeeds.
    unwritten_addresses: Arc<Mutex<Option<Vec<String>>>>,
}

impl ClusterDirectory {
    pub fn exists(path: &Path) -> bool {
        path.join(DESCRIPTION_FILE).exists()
    }

    pub fn open(path: &Path) -> Result<Self, DirectoryError> {
        let description_path = path.join(DESCRIPTION_FILE);
        let text = fs::read_to_string(&description_path).map_err(|error| match error.kind() {
            io::ErrorKind::NotFound => DirectoryError::NotFound { path: path.into() },
            _ => DirectoryError::Io { path: description_path.clone(), error },
        })?;
        let description = toml::from_str(&text).map_err(|error| {
            DirectoryError::InvalidDescription { path: description_path, error: Box::new(error) }
        })?;
        let certificate = read_certificate(path)?;
        Ok(Self {
            path: path.into(),
            description,
            certificate,
            poll_duration: Duration::ZERO,
            unwritten_addresses: Arc::default(),
        })
    }

    /// Passes `poll_duration` to [`TcpNetwork::open_with_polling`].
    #[must_use]
    pub fn with_polling(self, poll_duration: Duration) -> Self {
        Self { poll_duration, ..self }
    }

    /// Writes `description` and `credentials` to the existing directory `path`.
    pub fn create(
        path: &Path,
        description: &ClusterDescription,
        credentials: &Credentials,
    ) -> Result<Self, DirectoryError> {
        credentials.save(path)?;
        // If a command of root created this file later, the authority's user could not read it.
        if description.authority.is_some() && !path.join(NODE_ADDRESSES_FILE).exists() {
            write_file(path.join(NODE_ADDRESSES_FILE), "")?;
        }
        write_file(path.join(DESCRIPTION_FILE), &description.to_toml())?;
        Self::open(path)
    }

    pub fn path(&self) -> &Path {
        &self.path
    }

    pub fn description(&self) -> &ClusterDescription {
        &self.description
    }

    /// The certificate as it was when the directory was opened.
    pub fn certificate(&self) -> &CertificateInfo {
        &self.certificate
    }

    /// Returns the certificate after any renewal, or [`Self::certificate`] if it is unreadable.
    pub fn read_current_certificate(&self) -> CertificateInfo {
        read_certificate(&self.path).unwrap_or_else(|_| self.certificate.clone())
    }

    /// The name in the certificate.
    pub fn name(&self) -> &str {
        &self.certificate.identity.name
    }

    /// Returns the recorded node addresses; none if the file is missing.
    pub fn read_node_addresses(&self) -> Vec<String> {
        let text = fs::read_to_string(self.path.join(NODE_ADDRESSES_FILE)).unwrap_or_default();
        text.split_whitespace().map(String::from).collect()
    }

    pub fn write_node_addresses(&self, addresses: &[String]) -> Result<(), DirectoryError> {
        if addresses == self.read_node_addresses() {
            return Ok(());
        }
        write_file(self.path.join(NODE_ADDRESSES_FILE), &(addresses.join("\n") + "\n"))
    }

    /// Makes `cluster` and `cluster.toml` list `controllers`, which must be the leader's list.
    /// Also repeats a failed write of either address file.
    pub async fn update_controllers(&mut self, cluster: &Cluster, controllers: &[ControllerInfo]) {
        let entries = controllers.iter().map(|info| (info.name.clone(), info.address.clone()));
        let controllers: BTreeMap<_, _> = entries.collect();
        cluster.set_controller_addresses(&Vec::from_iter(controllers.values().cloned()));
        if self.lock_unwritten_addresses().is_some() {
            self.start_address_write();
        }
        if controllers == self.description.controllers {
            return;
        }
        let description = ClusterDescription { controllers, ..self.description.clone() };
        let (path, text) = (self.path.join(DESCRIPTION_FILE), description.to_toml());
        match spawn_blocking(move || write_file(path, &text)).await {
            Ok(Ok(())) => self.description = description,
            Ok(Err(error)) => tracing::warn!(%error, "cannot record the current controllers"),
            Err(_) => {}
        }
    }

    pub fn open_network(&self) -> Result<Rc<dyn Network>, DirectoryError> {
        Ok(TcpNetwork::open_with_polling(&self.path, self.poll_duration)?)
    }

    /// Returns the default configuration with this directory's addresses.
    pub fn create_cluster_config(&self) -> ClusterConfig {
        let controller_addresses = self.description.controllers.values().cloned().collect();
        let mut node_addresses = self.read_node_addresses();
        node_addresses.shuffle(&mut rand::rng());
        ClusterConfig { controller_addresses, node_addresses, ..ClusterConfig::default() }
    }

    /// Creates the calling thread's view of the cluster, for a process in `rack`.
    ///
    /// The view keeps the recorded node addresses current if the directory is writable.
    pub fn connect(&self, rack: Option<String>) -> Result<Rc<Cluster>, DirectoryError> {
        let config = ClusterConfig { rack, ..self.create_cluster_config() };
        let cluster = Cluster::new(self.open_network()?, config, rand::random());
        let (directory, weak_cluster) = (self.clone(), Rc::downgrade(&cluster));
        cluster.add_state_observer(move |update| {
            let has_all_groups = update.groups.len() as u32 == directory.description.group_count;
            if (has_all_groups || !update.nodes.is_empty())
                && let Some(cluster) = weak_cluster.upgrade()
            {
                directory.record_node_addresses(&cluster.state());
            }
        });
        Ok(cluster)
    }

    fn record_node_addresses(&self, state: &ClusterState) {
        if let Some(addresses) = Self::list_node_addresses(state) {
            *self.lock_unwritten_addresses() = Some(addresses);
            self.start_address_write();
        }
    }

    fn lock_unwritten_addresses(&self) -> MutexGuard<'_, Option<Vec<String>>> {
        self.unwritten_addresses.lock().expect("no holder panics")
    }

    fn start_address_write(&self) {
        let directory = self.clone();
        spawn_blocking(move || {
            let Some(addresses) = directory.lock_unwritten_addresses().take() else { return };
            if let Err(error) = directory.write_node_addresses(&addresses) {
                tracing::debug!(%error, "cannot record the node addresses");
                directory.lock_unwritten_addresses().get_or_insert(addresses);
            }
        });
    }

    /// Returns `None` for a state without groups, which can list only some of the nodes.
    pub fn list_node_addresses(state: &ClusterState) -> Option<Vec<String>> {
        let nodes = state.iter_nodes().filter(|node| node.mode != NodeMode::Removed);
        (state.group_count() > 0).then(|| nodes.map(|node| node.address.clone()).collect())
    }
}

fn read_certificate(directory: &Path) -> Result<CertificateInfo, CredentialsError> {
    Credentials::load(directory)?.parse_certificate()
}

fn write_file(path: PathBuf, text: &str) -> Result<(), DirectoryError> {
    write_private_file(&path, text.as_bytes()).map_err(|error| DirectoryError::Io { path, error })
}
