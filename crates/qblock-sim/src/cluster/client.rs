//! Clients that a scenario uses directly.

use std::rc::Rc;

use qblock_client::{Client, ClientConfig};
use qblock_protocol::Role;
use qblock_quorum::{Cluster as ClusterView, ClusterConfig};

use super::{ADMIN_NAME, Cluster};
use crate::network::Endpoint;

impl Cluster {
    /// Returns a client that runs in the scenario's own process and appears on the network as the
    /// gateway `config.name`. Its requests are not recorded in the history.
    pub fn connect_client(&self, rack: &str, config: ClientConfig) -> Client {
        let network = Rc::new(Endpoint::new(&self.network, Role::Gateway, &config.name));
        let cluster_config = ClusterConfig {
            rack: Some(rack.to_owned()),
            quorum_timeout: self.options.request_timeout,
            ..self.create_cluster_config(&self.get_host(ADMIN_NAME))
        };
        Client::new(ClusterView::new(network, cluster_config, self.generate_seed()), config)
    }
}
