//! A gateway process that runs the production worker and NBD sessions.

use std::future::pending;
use std::rc::Rc;
use std::time::Duration;

use qblock_client::ClientConfig;
use qblock_gateway::LocalGateway;
use qblock_protocol::message::control::{ProcessReport, ReportProcess};
use qblock_quorum::{Cluster as ClusterView, ClusterConfig};
use qblock_rpc::Network;
use tokio::sync::mpsc::{UnboundedSender, unbounded_channel};
use tokio::sync::oneshot;
use tokio::task::spawn_local;
use tokio::time::{sleep, timeout};

use super::Cluster;
use super::host::Host;
use crate::fleet::GatewayStream;

const REPORT_INTERVAL: Duration = Duration::from_secs(1);

/// What the kernel queues for a process, also while that starts or is paused.
pub(super) enum GatewayEvent {
    Connection(GatewayStream),
    Termination(oneshot::Sender<()>),
}

pub(super) type EventSender = UnboundedSender<GatewayEvent>;

/// Tells the leader whether commands must wait for this gateway, as `qblock gateway run` does (W9).
async fn report_process(view: &ClusterView, is_running: bool) {
    let report = is_running.then(ProcessReport::default);
    let _ = view.call_controller(&ReportProcess { report }).await;
}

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
        let seeds = [self.generate_seed(), self.generate_seed()];
        let disk = Rc::new(host.disk.clone());
        async move {
            let [view, reporter] =
                seeds.map(|seed| ClusterView::new(network.clone(), cluster_config.clone(), seed));
            let gateway = LocalGateway::start(view, config, disk).await;
            let gateway = Rc::new(gateway.expect("the claim file is readable"));
            let _ = timeout(REPORT_INTERVAL, report_process(&reporter, true)).await;
            let serve_connections = async {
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
                (stop_sender, gateway.stop().await)
            };
            let send_reports = async {
                loop {
                    report_process(&reporter, true).await;
                    sleep(REPORT_INTERVAL).await;
                }
            };
            let (stop_sender, has_reported_claims) = tokio::select! {
                biased;
                output = serve_connections => output,
                output = send_reports => output,
            };
            if has_reported_claims {
                let _ = timeout(REPORT_INTERVAL, report_process(&reporter, false)).await;
            }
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
