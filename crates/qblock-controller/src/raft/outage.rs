//! What a controller does while it cannot use its database.

use std::future::poll_fn;
use std::rc::Rc;
use std::time::Duration;

use qblock_protocol::Revision;
use qblock_protocol::message::control::GetStatus;
use qblock_quorum::{Cluster, ClusterConfig};
use qblock_rpc::{Listener, Network};
use tokio::time::sleep;

use super::ControllerConfig;
use super::runtime::generate_random;

const REOPEN_DELAY: Duration = Duration::from_secs(2);

pub(super) async fn wait_before_reopening(listener: &mut dyn Listener) {
    refuse_connections_during(listener, sleep(REOPEN_DELAY)).await;
}

/// Returns whether the other controllers are a majority with a cluster map, and so have every
/// committed entry. Otherwise an unreadable database may be needed, and its errors may end.
pub(super) async fn is_state_kept_by_others(
    network: &Rc<dyn Network>,
    listener: &mut dyn Listener,
    config: &ControllerConfig,
) -> bool {
    let controller_addresses = (config.initial_controllers.iter())
        .filter(|(name, _)| *name != config.name)
        .map(|(_, address)| address.clone())
        .collect::<Vec<_>>();
    if controller_addresses.is_empty() {
        return false;
    }
    let cluster_config = ClusterConfig { controller_addresses, ..ClusterConfig::default() };
    let cluster = Cluster::new(network.clone(), cluster_config, generate_random());
    let call = cluster.call_controller(&GetStatus { known_revision: Revision::MAX });
    let reply = refuse_connections_during(listener, call).await;
    matches!(reply, Ok(Ok(status))
        if status.placement_wait_reason.is_none() && status.confirmation_error.is_none())
}

/// A caller then tries the next controller at once, as it does after an exit.
pub(super) async fn refuse_connections_during<T>(
    listener: &mut dyn Listener,
    future: impl Future<Output = T>,
) -> T {
    let refuse_connections = async {
        loop {
            poll_fn(|context| listener.poll_accept(context)).await.close();
        }
    };
    tokio::select! {
        biased;
        output = future => output,
        output = refuse_connections => output,
    }
}
