//! Registration, rollback detection, replica set changes and purges.
//!
//! `identity`, `witness` and `heartbeat` establish the node's incarnation. `planner` offers groups
//! to other nodes. The receiver admits them in `admission`, and `join` performs the change with
//! `catch_up`, `decision` and `outcome`. `source` supplies the payload.

mod admission;
mod catch_up;
mod config;
mod decision;
mod earlier_copies;
mod groups;
mod health;
mod heartbeat;
mod identity;
mod join;
mod metadata;
mod missing_copies;
mod outcome;
mod parent_blocks;
mod partners;
mod planner;
mod probe;
mod purge;
mod rebuild;
mod source;
mod witness;

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use qblock_protocol::message::change::ChangeId;
use qblock_protocol::message::control::SpaceSummary;
use qblock_protocol::message::session::{LogPosition, Witness};
use qblock_protocol::{BLOCK_BYTES, Member, NodeId};
use qblock_rpc::Router;
use qblock_store::{Recovery, SpaceClass, Store};
use tokio::sync::Notify;
use tokio::task::JoinSet;
use tokio::time::{Instant, timeout};

use self::admission::Joins;
pub use self::config::MembershipConfig;
use self::config::MembershipCounters;
use self::groups::LocalGroups;
pub(crate) use self::metadata::{Metadata, MetadataChange};
use self::missing_copies::{MissingCopies, update_missing_copies};
use self::planner::PlannerSignals;
pub(crate) use self::planner::ReclamationForecast;
pub(crate) use self::witness::save_witnesses;
use crate::NodeError;
use crate::context::NodeContext;
use crate::identity::Identity;
use crate::replica::Replica;
use crate::service::Session;

/// Number of times that [`retry_on_timeout`] sends a request.
const CALL_ATTEMPT_COUNT: usize = 3;
/// A node with few groups keeps at most this fraction of its slots for the size of one.
const MIN_GROUP_DIVISOR: usize = 32;

pub(crate) struct Membership {
    config: MembershipConfig,
    store: Store,
    identity: Rc<Identity>,
    groups: RefCell<LocalGroups>,
    abort_deadlines: RefCell<BTreeMap<ChangeId, Instant>>,
    joins: Joins,
    missing_copies: RefCell<MissingCopies>,
    planner: PlannerSignals,
    /// Records without payload that the last urgent purge had to keep, such as those of clones.
    unpurgeable_count: Cell<u32>,
    wakeups: Wakeups,
    counters: RefCell<MembershipCounters>,
}

/// One event for each background task.
#[derive(Default)]
struct Wakeups {
    rollback_check: Notify,
    release: Notify,
    abort: Notify,
    planner: Notify,
    purge: Notify,
}

impl Membership {
    pub fn new(config: MembershipConfig, store: Store, identity: Rc<Identity>) -> Self {
        Self {
            missing_copies: RefCell::new(MissingCopies::new(config.heartbeat_interval)),
            config,
            store,
            identity,
            groups: RefCell::default(),
            abort_deadlines: RefCell::default(),
            joins: Joins::default(),
            planner: PlannerSignals::default(),
            unpurgeable_count: Cell::new(0),
            wakeups: Wakeups::default(),
            counters: RefCell::default(),
        }
    }

    /// Returns `None` while the node needs a new incarnation.
    pub fn get_member(&self) -> Option<Member> {
        self.identity.member.get()
    }

    /// Returns `None` until the rollback check is over.
    pub fn get_checked_member(&self) -> Option<Member> {
        self.identity.get_checked_member()
    }

    /// Extends a count since this start to a number above those of all earlier starts.
    pub fn add_boot_prefix(&self, count: u64) -> u64 {
        self.identity.add_boot_prefix(count)
    }

    pub fn get_recovered_sequence(&self) -> u64 {
        self.identity.boot.get().sequence
    }

    /// Applies a heartbeat's reply.
    fn handle_space_summary(&self, replica: &Replica, space: SpaceSummary) {
        let mut slot_count = space.missing_copy_bytes.div_ceil(BLOCK_BYTES as u64);
        // A group cannot be divided, so the last one needs its whole size on a single node.
        if slot_count > 0 {
            let limit_slots = replica.store.get_slot_limit(SpaceClass::NewBlock) as usize;
            slot_count += (limit_slots / self.groups.borrow().len().max(MIN_GROUP_DIVISOR)) as u64;
        }
        self.missing_copies.borrow_mut().record_assignment(Instant::now(), slot_count);
        update_missing_copies(replica, self);
        self.planner.cluster_space.set(Some(space));
    }

    /// Withholds the space of new missing copies (R17). Call it after storing a copy.
    pub fn check_missing_copies(&self, replica: &Replica, required_slots: u32) {
        if self.missing_copies.borrow().is_recount_due(required_slots) {
            update_missing_copies(replica, self);
        }
    }

    /// Returns this node's share of each absent partner's copies.
    pub fn list_missing_copy_bytes(&self, replica: &Replica) -> Vec<(Member, u64)> {
        update_missing_copies(replica, self);
        (self.missing_copies.borrow().iter_shares())
            .map(|(member, slot_count)| (member, slot_count * BLOCK_BYTES as u64))
            .collect()
    }

    pub fn wake_planner(&self) {
        self.wakeups.planner.notify_one();
    }

    /// Returns the durable end of the log, which includes the journal.
    pub fn get_position(&self) -> LogPosition {
        self.identity.get_position()
    }

    /// Returns `None` until the rollback check is over, because the receiver would replace the
    /// witness that the check needs.
    fn get_witness(&self) -> Option<Witness> {
        self.identity.get_witness()
    }

    fn is_own_node(&self, node_id: NodeId) -> bool {
        self.identity.is_own_node(node_id)
    }

    /// Returns the other nodes' members in this node's groups.
    fn list_partners(&self) -> BTreeSet<Member> {
        let groups = self.groups.borrow();
        let members = groups.replica_sets.keys().flatten().copied();
        members.filter(|member| !self.is_own_node(member.node_id)).collect()
    }

    fn count_abstaining_groups(&self) -> usize {
        (self.groups.borrow().replica_sets.iter())
            .filter(|(members, _)| members.iter().any(|member| self.is_own_node(member.node_id)))
            .filter(|(members, _)| !self.identity.is_trusted_member(members))
            .map(|(_, group_ids)| group_ids.len())
            .sum()
    }
}

/// Records this start and applies the recovered cluster state. It needs no other process.
pub(crate) async fn start(node: &Rc<NodeContext>, recovery: &Recovery) -> Result<(), NodeError> {
    identity::record_boot(node, recovery).await?;
    witness::load_witnesses(node);
    groups::apply_whole_state(node);
    groups::schedule_release(node, node.store.list_group_ids());
    groups::release_groups(node).await;
    let observer = Rc::downgrade(node);
    node.cluster.add_state_observer(move |update| {
        if let Some(node) = observer.upgrade() {
            groups::apply_update(&node, update);
        }
    });
    Ok(())
}

/// Runs the background tasks until the controllers refuse this node for good.
pub(crate) async fn run(node: Rc<NodeContext>) -> NodeError {
    let mut tasks = JoinSet::new();
    tasks.spawn_local(groups::run_releases(Rc::clone(&node)));
    tasks.spawn_local(outcome::run_abort_timers(Rc::clone(&node)));
    tasks.spawn_local(witness::save_witnesses_periodically(Rc::clone(&node)));
    tasks.spawn_local(planner::run_planner(Rc::clone(&node)));
    tasks.spawn_local(purge::run_purges(Rc::clone(&node)));
    let prober = Rc::clone(&node);
    tasks.spawn_local(async move {
        probe::run_partner_probes(&prober, || prober.membership.list_partners()).await;
    });
    let Err(error) = heartbeat::run_incarnations(&node).await;
    error
}

pub(crate) fn add_routes(router: Router<Session>) -> Router<Session> {
    router
        .route(async |session, request| identity::handle_hello(&session.node, request).await)
        .route(async |session, request| {
            witness::handle_compare_witnesses(&session.node, request).await
        })
        .route(async |session, request| {
            admission::handle_offer_groups(&session.node, request).await
        })
        .route(async |session, request| {
            source::handle_fetch_current_block(&session.node, request).await
        })
        .route(async |session, request| outcome::handle_extend_changes(&session.node, &request))
        .route(async |session, request| {
            decision::handle_vote_on_changes(&session.node, request).await
        })
        .route(async |session, request| purge::handle_confirm_purge(&session.node, &request).await)
        .route(async |session, request| purge::handle_purge_records(&session.node, &request).await)
        .route(async |session, request| {
            rebuild::handle_collect_copies(&session.node, request).await
        })
}

/// Repeats a call whose request or reply may have been lost. Returns `None` if the call fails.
async fn retry_on_timeout<T, E, F: Future<Output = Result<T, E>>>(
    node: &NodeContext,
    call: impl Fn() -> F,
) -> Option<T> {
    for _ in 0..CALL_ATTEMPT_COUNT {
        if let Ok(reply) = timeout(node.membership.config.reply_timeout, call()).await {
            return reply.ok();
        }
    }
    None
}
