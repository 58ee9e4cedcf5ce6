//! A gateway process that runs the production worker and NBD sessions.

use std::future::pending;
use std::rc::Rc;

use qblock_client::ClientConfig;
use qblock_gateway::LocalGateway;
use qblock_quorum::{Cluster as ClusterView, ClusterConfig};
use qblock_rpc::Network;
use tokio::sync::mpsc::{UnboundedSender, unbounded_channel};
use tokio::sync::oneshot;
use tokio::task::spawn_local;

use super::Cluster;
use super::host::Host;
use crate::fleet::GatewayStream;

/// What the kernel queues for a process, also while that starts or is paused.
pub(super) enum GatewayEvent {
    Connection(GatewayStream),
    Termination(oneshot::Sender<()>),
}

pub(super) type EventSender = UnboundedSender<GatewayEvent>;

impl Cluster {
    /// Listens at once, and serves when the future runs.
    pub(super) fn run_nbd_gateway(
        &self,
        host: &Host,
        network: Rc<dyn Network>,
    ) -> impl Future<Output = ()> + use<> {
        let (sender, mut events) = unbounded_channel();
        host.nbd_events.replace(Some(sender));
        let cluster_config = ClusterConfig {
            quorum_timeout: self.options.request_timeout,
            ..self.create_cluster_config(host)
        };
        let config =
            ClientConfig { name: host.name.to_string(), ..self.options.client_config.clone() };
        let (seed, disk) = (self.generate_seed(), Rc::new(host.disk.clone()));
        async move {
            let gateway =
                LocalGateway::start(ClusterView::new(network, cluster_config, seed), config, disk);
            let gateway = Rc::new(gateway.await.expect("the claim file is readable"));
            let stop_sender = loop {
                match events.recv().await.expect("the host outlives its process") {
                    GatewayEvent::Connection(stream) => {
                        let gateway = gateway.clone();
                        spawn_local(async move { gateway.serve_connection(stream).await });
                    }
                    GatewayEvent::Termination(sender) => break sender,
                }
            };
            drop(events);
            gateway.stop().await;
            let _ = stop_sender.send(());
            pending().await
        }
    }

    fn send_event(&self, name: &str, event: GatewayEvent) {
        if let Some(sender) = &*self.get_host(name).nbd_events.borrow() {
            let _ = sender.send(event);
        }
    }

    /// Closes `stream` at once if the gateway is stopped.
    pub(crate) fn accept_nbd_connection(&self, name: &str, stream: GatewayStream) {
        self.send_event(name, GatewayEvent::Connection(stream));
    }

    /// Sends `SIGTERM`. Returns `true` once the process is ready to exit, and `false` if it is gone.
    pub(crate) async fn stop_nbd_gateway(&self, name: &str) -> bool {
        let (sender, stopped) = oneshot::channel();
        self.send_event(name, GatewayEvent::Termination(sender));
        stopped.await.is_ok()
    }
}
