//! Clients that a scenario uses directly.

use std::rc::Rc;

use qblock_client::admin::{Admin, AdminError, Status};
use qblock_client::{Client, ClientConfig};
use qblock_protocol::Role;
use qblock_quorum::{Cluster as ClusterView, ClusterConfig};
use qblock_rpc::Network;

use super::{ADMIN_NAME, Cluster};
use crate::network::Endpoint;

impl Cluster {
    /// Returns a client that runs in the scenario's own process and appears on the network as the
    /// gateway `config.name`. Its requests are not recorded in the history.
    pub fn connect_client(&self, rack: &str, config: ClientConfig) -> Client {
        Client::new(self.create_view(Role::Gateway, &config.name, rack), config)
    }

    /// Flattens the volume `name` in the scenario's own process, which appears on the network as
    /// `process_name`. Dropping the future ends it like a killed command.
    pub async fn flatten_volume(
        &self,
        process_name: &str,
        name: &str,
    ) -> Result<Option<u64>, AdminError> {
        let config =
            ClientConfig { name: process_name.into(), ..self.options.client_config.clone() };
        let admin = Admin::new(self.create_view(Role::Admin, process_name, "rack-0"));
        let result = admin.flatten_volume(name, config, |_| {}).await;
        tracing::info!(name, ?result, "flatten ends");
        if let Ok(Some(1..)) = result {
            self.increment_counter("checks.flatten");
        }
        result
    }

    /// Returns what `qblock status` shows.
    pub async fn fetch_status(&self) -> Result<Status, AdminError> {
        self.connect_admin().fetch_status().await
    }

    /// Returns an administrator with an empty state, in the scenario's own process.
    pub fn connect_admin(&self) -> Admin {
        self.connect_admin_as(ADMIN_NAME)
    }

    /// Like [`Self::connect_admin`]. It appears on the network as `process_name`.
    pub fn connect_admin_as(&self, process_name: &str) -> Admin {
        Admin::new(self.create_view(Role::Admin, process_name, "rack-0"))
    }

    pub(super) fn create_admin_view(&self) -> (Rc<ClusterView>, Rc<dyn Network>) {
        let network = Rc::new(Endpoint::new(&self.network, Role::Admin, ADMIN_NAME));
        (self.create_view(Role::Admin, ADMIN_NAME, "rack-0"), network)
    }

    fn create_view(&self, role: Role, name: &str, rack: &str) -> Rc<ClusterView> {
        let network = Rc::new(Endpoint::new(&self.network, role, name));
        let cluster_config = ClusterConfig {
            rack: Some(rack.to_owned()),
            quorum_timeout: self.options.request_timeout,
            ..self.create_cluster_config(&self.get_host(ADMIN_NAME))
        };
        ClusterView::new(network, cluster_config, self.generate_seed())
    }
}
