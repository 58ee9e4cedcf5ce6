//! A gateway process that runs the production worker and NBD sessions.

use std::future::pending;
use std::mem::take;
use std::rc::Rc;
use std::time::Duration;

use qblock_client::ClientConfig;
use qblock_gateway::{LocalGateway, ReloadError, WorkerSnapshot};
use qblock_protocol::VersionRange;
use qblock_protocol::message::control::{ProcessReport, ReportProcess};
use qblock_quorum::{Cluster as ClusterView, ClusterConfig};
use qblock_rpc::Network;
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel};
use tokio::sync::oneshot;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use super::Cluster;
use super::host::Host;
use crate::fleet::GatewayStream;

const REPORT_INTERVAL: Duration = Duration::from_secs(1);

/// What the kernel queues for a process, also while that starts or is paused.
pub(super) enum GatewayEvent {
    Connection(GatewayStream),
    Termination(oneshot::Sender<()>),
    Reload(oneshot::Sender<Result<PausedGateway, ReloadError>>),
}

/// The gateway continues if `events` are sent back.
pub(super) struct PausedGateway {
    gateway: Rc<LocalGateway<GatewayStream>>,
    events: UnboundedReceiver<GatewayEvent>,
    resume_sender: oneshot::Sender<UnboundedReceiver<GatewayEvent>>,
}

/// What a reload passes to the next executable.
pub(super) type Inheritance = (WorkerSnapshot<GatewayStream>, UnboundedReceiver<GatewayEvent>);

pub(super) type EventSender = UnboundedSender<GatewayEvent>;

/// Tells the leader whether commands must wait for this gateway, as `qblock gateway run` does (W9).
async fn report_process(view: &ClusterView, is_running: bool) {
    let cluster_versions = VersionRange::get_supported();
    let report = is_running.then(|| ProcessReport { cluster_versions, ..ProcessReport::default() });
    let _ = view.call_controller(&ReportProcess { report }).await;
}

/// Returns `events` if the reload fails.
async fn pause_gateway(
    gateway: &Rc<LocalGateway<GatewayStream>>,
    events: UnboundedReceiver<GatewayEvent>,
    reply: oneshot::Sender<Result<PausedGateway, ReloadError>>,
) -> UnboundedReceiver<GatewayEvent> {
    if let Err(error) = gateway.pause_connections().await {
        let _ = reply.send(Err(error));
        return events;
    }
    let (resume_sender, resumption) = oneshot::channel();
    match reply.send(Ok(PausedGateway { gateway: gateway.clone(), events, resume_sender })) {
        Err(Ok(paused)) => paused.events,
        _ => resumption.await.expect("the caller resumes or ends the process"),
    }
}

impl Cluster {
    /// Listens at once, and serves when the future runs.
    pub(super) fn run_nbd_gateway(
        &self,
        host: &Host,
        network: Rc<dyn Network>,
    ) -> impl Future<Output = ()> + use<> {
        let (snapshot, events) = host.nbd_inheritance.take().unzip();
        let mut events = events.unwrap_or_else(|| {
            let (sender, events) = unbounded_channel();
            host.nbd_events.replace(Some(sender));
            events
        });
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
            let gateway = LocalGateway::start(view, config, disk, snapshot).await;
            let gateway = Rc::new(gateway.expect("the claim file is readable"));
            let _ = timeout(REPORT_INTERVAL, report_process(&reporter, true)).await;
            let mut negotiations = JoinSet::new();
            let serve_connections = async {
                let stop_sender = loop {
                    match events.recv().await.expect("the host outlives its process") {
                        GatewayEvent::Connection(stream) => {
                            let gateway = gateway.clone();
                            negotiations
                                .spawn_local(async move { gateway.serve_connection(stream).await });
                        }
                        GatewayEvent::Reload(reply) => {
                            timeout(REPORT_INTERVAL, take(&mut negotiations).join_all()).await.ok();
                            events = pause_gateway(&gateway, events, reply).await;
                            gateway.resume_connections().await;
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

    /// Sends `SIGHUP`, and returns once the next executable has started. Returns `None` if the process is gone.
    pub async fn reload_nbd_gateway(
        self: &Rc<Self>,
        name: &str,
    ) -> Option<Result<(), ReloadError>> {
        let (sender, reply) = oneshot::channel();
        self.send_event(name, GatewayEvent::Reload(sender));
        let PausedGateway { gateway, events, resume_sender } = match reply.await.ok()? {
            Ok(paused) if paused.resume_sender.is_closed() => return None,
            Ok(paused) => paused,
            Err(error) => return Some(Err(error)),
        };
        match gateway.save_state() {
            Ok(snapshot) => self.get_host(name).nbd_inheritance.replace(Some((snapshot, events))),
            Err(error) => {
                let _ = resume_sender.send(events);
                return Some(Err(error));
            }
        };
        drop(gateway);
        self.kill_process(name);
        self.start_process(name);
        self.increment_counter("gateway.reloads");
        Some(Ok(()))
    }

    /// Sends `SIGTERM`. Returns `true` once the process is ready to exit, and `false` if it is gone.
    pub(crate) async fn stop_nbd_gateway(&self, name: &str) -> bool {
        let (sender, stopped) = oneshot::channel();
        self.send_event(name, GatewayEvent::Termination(sender));
        stopped.await.is_ok()
    }
}
