//! Samples the whole cluster from one process, for the dashboard and for Prometheus.

mod dashboard;
mod growth;
mod history;
mod http;
mod metrics;

use std::cell::RefCell;
use std::collections::{BTreeSet, VecDeque};
use std::convert::Infallible;
use std::rc::Rc;
use std::time::Duration;

use qblock_client::admin::{Admin, AdminError, Status, UsageReport, UsageSummary};
use qblock_protocol::Settings;
use qblock_protocol::message::control::{GatewayReport, ProcessStatus};
use qblock_protocol::message::traffic::MAX_RATE_WINDOW;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep};

use self::growth::GrowthAverage;
use self::history::HistoryPoint;
pub use self::http::HttpServer;

const STATUS_INTERVAL: Duration = Duration::from_secs(3);
const HISTORY_POINT_COUNT: usize = 1200;
/// Every node lists all its volumes for a usage sample, so a larger cluster is sampled less often.
const USAGE_INTERVAL_PER_NODE: Duration = Duration::from_millis(60);
/// A usage sample is outdated once it is older than this plus twice the time that it took.
const USAGE_AGE_MARGIN: Duration = Duration::from_secs(10);

pub struct Monitor {
    admin: Admin,
    samples: RefCell<Samples>,
    usage_requested: Notify,
}

struct Samples {
    /// The error says why neither a controller nor a node answered.
    latest: Result<Observation, String>,
    /// False until the first attempt has ended.
    has_observed: bool,
    growth: GrowthAverage,
    history: VecDeque<HistoryPoint>,
    /// `None` until a sample has succeeded.
    usage: Option<UsageReport>,
    usage_expiry_time: Instant,
}

struct Observation {
    time: Instant,
    status: Status,
    settings: Settings,
    pool_names: Vec<String>,
    volume_names: BTreeSet<String>,
    /// `None` if the controllers have no leader.
    processes: Option<Vec<ProcessStatus>>,
}

impl Observation {
    fn iter_gateways(&self) -> impl Iterator<Item = (&String, &GatewayReport)> {
        let running = self.processes.iter().flatten().filter(|process| process.is_running);
        running.filter_map(|process| Some((&process.name, process.report.gateway.as_deref()?)))
    }
}

impl Monitor {
    pub fn new(admin: Admin) -> Rc<Self> {
        let latest = Err("waiting for the cluster's first reply".into());
        let samples = Samples {
            latest,
            has_observed: false,
            growth: GrowthAverage::default(),
            history: VecDeque::new(),
            usage: None,
            usage_expiry_time: Instant::now(),
        };
        Rc::new(Self { admin, samples: samples.into(), usage_requested: Notify::new() })
    }

    /// Returns once the leader has abandoned the cached state, which no update can correct.
    pub async fn sample_status(&self) {
        loop {
            let latest = self.observe_cluster().await.map_err(|error| error.to_string());
            if latest.as_ref().is_ok_and(|latest| latest.status.is_cache_abandoned) {
                return;
            }
            self.samples.borrow_mut().record_observation(latest);
            sleep(STATUS_INTERVAL).await;
        }
    }

    /// Samples the volumes only after a request, so an unused monitor costs the nodes nothing.
    pub async fn sample_usage(&self) -> Infallible {
        loop {
            self.usage_requested.notified().await;
            let node_count = self.admin.cluster().state().iter_nodes().count() as u32;
            let interval = STATUS_INTERVAL.max(USAGE_INTERVAL_PER_NODE * node_count);
            let start_time = Instant::now();
            let report = self.admin.measure_usage(None, interval, MAX_RATE_WINDOW).await;
            let mut samples = self.samples.borrow_mut();
            samples.usage = report.ok().map(|report| samples.growth.average_report(report));
            samples.usage_expiry_time =
                Instant::now() + 2 * start_time.elapsed() + USAGE_AGE_MARGIN;
        }
    }

    async fn observe_cluster(&self) -> Result<Observation, AdminError> {
        let (status, processes) =
            tokio::join!(self.admin.fetch_status(), self.admin.fetch_processes());
        let state = self.admin.cluster().state();
        Ok(Observation {
            time: Instant::now(),
            status: status?,
            settings: state.settings().clone(),
            pool_names: state.pools().keys().cloned().collect(),
            volume_names: state.iter_volumes().map(|volume| volume.name.clone()).collect(),
            processes: processes.ok(),
        })
    }

    fn render_samples(&self, render: fn(&Samples) -> String) -> String {
        self.usage_requested.notify_one();
        render(&self.samples.borrow())
    }
}

impl Samples {
    /// Omits the volumes that have been deleted since the usage sample.
    fn iter_volumes(&self) -> impl Iterator<Item = &UsageSummary> {
        self.usage.iter().flat_map(|usage| &usage.volumes).filter(|volume| {
            self.latest.as_ref().is_ok_and(|latest| latest.volume_names.contains(&volume.name))
        })
    }

    fn record_observation(&mut self, latest: Result<Observation, String>) {
        if let (Ok(earlier), Ok(later)) = (&self.latest, &latest) {
            if self.history.len() == HISTORY_POINT_COUNT {
                self.history.pop_front();
            }
            self.history.push_back(HistoryPoint::compute(earlier, later));
        }
        (self.latest, self.has_observed) = (latest, true);
    }
}
