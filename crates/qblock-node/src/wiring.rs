//! Creates the subsystems, and connects them to the cluster state, the router and the runtime.
//!
//! Each keeps its state private, and receives only the subsystems below it.

use std::cell::RefCell;
use std::rc::Rc;

use qblock_disk::WatchedDisk;
use qblock_protocol::message::control::NodeReport;
use qblock_protocol::message::inspect::{GetNodeReport, GetPoolUsage};
use qblock_protocol::message::link::ProbeLink;
use qblock_rpc::{RelayNetwork, Router, WindowGrantor};
use tokio::task::JoinSet;
use tokio::time::Instant;

use crate::changes::Changes;
use crate::floor_votes::FloorVoter;
use crate::heartbeat::HeartbeatSender;
use crate::map_observer::MapObserver;
use crate::missing_copies::MissingCopies;
use crate::pending_limits::PendingLimits;
use crate::planner::Planning;
use crate::purge::Purger;
use crate::repair::{HintSender, PayloadRepairer};
use crate::repair_debt::SkipPermits;
use crate::replica::Replica;
use crate::report::Reporter;
use crate::route::bind_handler;
use crate::rows::Rows;
use crate::self_check::{SelfCheck, handle_probe, run_disk_probes};
use crate::service::{Acceptor, Session};
use crate::{
    floor_listing, floor_transfer, membership, reclamation, release, repair, resolution, service,
};

/// A node frees its caches after this multiple of `maintenance_interval` without a read or write.
const IDLE_INTERVAL_COUNT: u32 = 2;

/// Only [`Node`](crate::Node) holds it. The public fields are those that it inspects or runs.
pub(crate) struct Subsystems {
    pub rows: Rc<Rows>,
    pub pending_limits: Rc<PendingLimits>,
    pub acceptor: Rc<Acceptor>,
    pub heartbeats: HeartbeatSender,
    replica: Rc<Replica>,
    network: RelayNetwork,
    grantor: Rc<RefCell<WindowGrantor>>,
    skip_permits: Rc<SkipPermits>,
    hints: Rc<HintSender>,
    repairer: Rc<PayloadRepairer>,
    purger: Rc<Purger>,
    changes: Rc<Changes>,
    planning: Rc<Planning>,
    self_check: Rc<SelfCheck>,
    floor_voter: Rc<FloorVoter>,
}

impl Subsystems {
    pub fn new(replica: Rc<Replica>, network: RelayNetwork, disk: WatchedDisk) -> Self {
        let grantor = Rc::<RefCell<WindowGrantor>>::default();
        let skip_permits = SkipPermits::new(replica.clone(), disk);
        let hints = HintSender::new(replica.clone());
        let repairer = PayloadRepairer::new(replica.clone(), grantor.clone());
        let pending_limits = Rc::new(PendingLimits::new(replica.clone()));
        let rows = Rows::new(replica.clone());
        let missing_copies = MissingCopies::new(replica.clone());
        let purger = Purger::new(replica.clone(), rows.clone());
        let changes = Changes::new(replica.clone(), rows.clone(), missing_copies.clone());
        let planning = Planning::new(replica.clone(), rows.clone(), purger.clone());
        let map_observer = Rc::new(MapObserver {
            replica: replica.clone(),
            rows: rows.clone(),
            changes: changes.clone(),
            planning: planning.clone(),
        });
        let acceptor = Acceptor::new(
            replica.clone(),
            pending_limits.clone(),
            rows.clone(),
            planning.clone(),
            hints.clone(),
            missing_copies.clone(),
            purger.clone(),
        );
        let self_check = SelfCheck::new(replica.clone());
        let reporter = Reporter::new(replica.clone())
            .add_section(&self_check, SelfCheck::extend_report)
            .add_section(&grantor, report_window)
            .add_section(&skip_permits, SkipPermits::extend_report)
            .add_section(&pending_limits, |limits, report| {
                report.wait_reasons.extend(limits.describe_wait())
            })
            .add_section(&rows, |rows, report| report.wait_reasons.extend(rows.describe_wait()))
            .add_section(&acceptor, |acceptor, report| {
                report.wait_reasons.extend(acceptor.describe_wait())
            })
            .add_section(&missing_copies, MissingCopies::extend_report)
            .add_section(&replica, |replica, report| replica.space.extend_report(report))
            .add_section(&repairer, PayloadRepairer::extend_report)
            .add_section(&planning, Planning::extend_report)
            .add_section(&changes, Changes::extend_report);
        let observer = Rc::downgrade(&acceptor);
        replica.cluster.add_state_observer(move |update| {
            if let Some(acceptor) = observer.upgrade() {
                Replica::handle_state_update(&acceptor, update);
                acceptor.handle_state_update(update);
            }
        });
        let heartbeats = HeartbeatSender {
            replica: replica.clone(),
            reporter: Rc::new(reporter),
            map_observer,
            missing_copies,
            planning: planning.clone(),
        };
        Self {
            floor_voter: FloorVoter::new(replica.clone()),
            replica,
            rows,
            pending_limits,
            acceptor,
            heartbeats,
            network,
            grantor,
            skip_permits,
            hints,
            repairer,
            purger,
            changes,
            planning,
            self_check,
        }
    }

    pub fn create_router(&self) -> Router<Session> {
        let (replica, limits) = (&self.replica, &self.pending_limits);
        let (acceptor, cluster, events) =
            (self.acceptor.clone(), replica.cluster.clone(), replica.events.clone());
        let (polled, receiving) = (self.network.clone(), self.network.clone());
        let (probed, reporter) = (replica.clone(), self.heartbeats.reporter.clone());
        let create_session = move |connection| Session::new(&acceptor, connection);
        let router = Router::with_grantor(self.grantor.clone(), create_session)
            .refuse_revoked_peers(move |peer| {
                cluster.state().revocations().contains(peer.role, &peer.name)
            })
            .route(bind_handler(limits, PendingLimits::handle_set_limit))
            .route(bind_handler(limits, PendingLimits::handle_suspend))
            .route(bind_handler(limits, async |limits: &PendingLimits, request| {
                limits.handle_renewal_request(request)
            }))
            .route(bind_handler(&self.skip_permits, SkipPermits::handle_request))
            .route(bind_handler(&self.floor_voter, FloorVoter::handle_raise_floor))
            .route(bind_handler(&self.floor_voter, FloorVoter::handle_raise_floors))
            .route(bind_handler(replica, floor_listing::handle_list_volume_entries))
            .route(bind_handler(replica, floor_transfer::handle_list_floors))
            .route(bind_handler(replica, reclamation::handle_find_discarded_blocks))
            .route(bind_handler(
                &self.heartbeats.reporter,
                async |reporter: &Reporter, _: GetNodeReport| reporter.create_report(),
            ))
            .route(bind_handler(
                &self.heartbeats.reporter,
                async |reporter: &Reporter, _: GetPoolUsage| reporter.get_pool_usage(),
            ))
            .route(async move |_, request| handle_probe(&probed, &reporter, request).await)
            .route(async |_, request: ProbeLink| request)
            .route(async move |_, request| {
                events.relay_offered.notify_one();
                polled.handle_poll(request).await
            })
            .route(async move |_, request| receiving.handle_delivery(request));
        let router = repair::add_routes(service::add_routes(router, replica), replica);
        let router = self.rows.add_routes(membership::add_routes(router, replica));
        self.changes.add_routes(self.purger.add_routes(router))
    }

    pub fn spawn_tasks(&self, tasks: &mut JoinSet<()>) {
        let replica = &self.replica;
        tasks.spawn_local(self.acceptor.clone().run());
        tasks.spawn_local(self.acceptor.clone().run_vote_queue());
        tasks.spawn_local(self.floor_voter.merger.clone().run());
        self.rows.spawn_tasks(tasks);
        tasks.spawn_local(reclamation::run_demotion(replica.clone()));
        tasks.spawn_local(reclamation::run_garbage_collection(replica.clone()));
        tasks.spawn_local(reclamation::run_discard_checks(replica.clone()));
        tasks.spawn_local(resolution::run_resolution(replica.clone()));
        tasks.spawn_local(self.hints.clone().run());
        tasks.spawn_local(repair::run_digest_comparison(replica.clone()));
        tasks.spawn_local(self.repairer.clone().run());
        tasks.spawn_local(repair::run_scrub(replica.clone()));
        tasks.spawn_local(release_idle_memory(replica.clone()));
        tasks.spawn_local(request_repair_space(replica.clone(), self.planning.clone()));
        tasks.spawn_local(release::run_releases(replica.clone()));
        tasks.spawn_local(self.changes.clone().run_abort_timers());
        let skip_permits = self.skip_permits.clone();
        tasks.spawn_local(self.planning.clone().run(move || skip_permits.get_slow_duration()));
        tasks.spawn_local(self.purger.clone().run());
        tasks.spawn_local(self.self_check.clone().run_partner_check());
        tasks.spawn_local(run_disk_probes(replica.clone()));
        membership::spawn_tasks(replica, tasks);
    }
}

fn report_window(grantor: &RefCell<WindowGrantor>, report: &mut NodeReport) {
    let grantor = grantor.borrow();
    report.window_bytes = grantor.get_window_bytes() as u64;
    report.queueing_delay_microseconds = grantor.get_delay(Instant::now()).as_micros() as u64;
}

async fn request_repair_space(replica: Rc<Replica>, planning: Rc<Planning>) {
    loop {
        replica.events.repair_space_needed.notified().await;
        planning.request_reclamation(false);
    }
}

async fn release_idle_memory(replica: Rc<Replica>) {
    let count_requests = || {
        let counters = replica.counters.borrow();
        counters.read_count + counters.write_count
    };
    loop {
        let request_count = count_requests();
        replica
            .scheduler
            .wait_for_interval(replica.config.maintenance_interval * IDLE_INTERVAL_COUNT)
            .await;
        if count_requests() == request_count {
            replica.store.release_memory();
        }
    }
}
