//! The messages and background tasks that renew grants and confirm rows (R16).

use std::collections::BTreeSet;
use std::rc::Rc;

use qblock_protocol::message::block::Vote;
use qblock_protocol::message::rows::{
    CountFreeRows, FreeRows, GrantRows, RequestRows, RowAccount, RowGrant,
};
use qblock_protocol::message::session::Witness;
use qblock_protocol::{LayerId, Member, NodeId};
use qblock_quorum::RetryDelay;
use qblock_rpc::Router;
use qblock_store::{LogSequence, SpaceClass};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep};

use super::Rows;
use super::grantor::GroupCounts;
use super::missing_keys::{MIN_DELAY_DIVISOR, count_missing_keys};
use crate::membership::{get_position_for, store_position};
use crate::partners::count_shared_groups;
use crate::replica::Replica;
use crate::route::bind_handler;
use crate::voted_sequences::VoteScope;

/// Two grants or requests to one partner are at least this fraction of `retry_delay` apart.
const MESSAGE_INTERVAL_DIVISOR: u32 = 100;

/// At most one task for each partner, so that a silent one delays no other.
struct PartnerTasks<K> {
    tasks: JoinSet<K>,
    running_keys: BTreeSet<K>,
}

impl<K: Copy + Ord + 'static> PartnerTasks<K> {
    fn new() -> Self {
        Self { tasks: JoinSet::new(), running_keys: BTreeSet::new() }
    }

    fn start_task(&mut self, key: K, task: impl Future<Output = ()> + 'static) {
        if self.running_keys.insert(key) {
            self.tasks.spawn_local(async move {
                task.await;
                key
            });
        }
    }

    /// Safe to cancel.
    async fn join_next(&mut self) -> Option<K> {
        let key = self.tasks.join_next().await?.ok()?;
        self.running_keys.take(&key)
    }
}

impl Rows {
    pub fn add_routes<S: 'static>(self: &Rc<Self>, router: Router<S>) -> Router<S> {
        (router.route(bind_handler(self, Self::handle_grant_rows)))
            .route(bind_handler(self, Self::handle_request_rows))
            .route(bind_handler(self, Self::handle_count_free_rows))
    }

    pub fn spawn_tasks(self: &Rc<Self>, tasks: &mut JoinSet<()>) {
        tasks.spawn_local(Rc::clone(self).run_reviews());
        tasks.spawn_local(Rc::clone(self).run_requests());
        tasks.spawn_local(Rc::clone(self).enable_reserve_when_needed());
        tasks.spawn_local(Rc::clone(self).run_confirmations());
    }

    async fn handle_grant_rows(&self, request: GrantRows) -> Option<Vote<RowGrant>> {
        let (replica, GrantRows { sequence, position, grant }) = (&self.replica, request);
        let grantor = grant.account.grantor;
        if self.grantee.borrow().is_grant_outdated(grantor, sequence)
            || replica.identity.get_checked_member() != Some(grant.account.grantee)
            || replica.cluster.state().get_node(grantor.node_id).is_none()
        {
            return None;
        }
        store_position(replica, Witness { member: grantor, position });
        let grant = self.update_grantee(|grantee| grantee.handle_grant(sequence, grant));
        let scope = VoteScope::Partner(grantor.node_id);
        Some(replica.voter.cast_vote(LogSequence::default(), scope, grant).await)
    }

    async fn handle_request_rows(&self, request: RequestRows) -> bool {
        let RequestRows { grantee, account, demand } = request;
        self.grantor.borrow_mut().handle_demand(grantee.node_id, demand, Instant::now());
        self.grantor.borrow_mut().handle_request(&self.ledger(), grantee.node_id, account);
        self.grant_rows(grantee).await
    }

    async fn handle_count_free_rows(&self, _: CountFreeRows) -> FreeRows {
        let partners = count_shared_groups(&self.replica).into_keys();
        let grant_counts =
            partners.map(|partner| (partner.node_id, self.count_unclaimed_rows(partner)));
        FreeRows {
            table_count: self.replica.store.count_obtainable_rows(),
            grant_counts: grant_counts.collect(),
        }
    }

    /// Sends `grantee` a grant if it has none or one is due. Returns whether it uses this node's
    /// current account.
    pub async fn grant_rows(&self, grantee: Member) -> bool {
        let group_counts = self.review_accounts();
        match self.plan_grant(grantee, &group_counts) {
            Some(row_count) => self.send_grant(grantee, row_count).await,
            None => group_counts.contains_key(&grantee),
        }
    }

    /// Returns whether this node holds the partner's current account, after a grant if necessary.
    pub async fn obtain_grant(&self, grantor_id: NodeId) -> bool {
        let account = self.get_held_grant(grantor_id).map(|grant| grant.account);
        self.replica.log.wait_until_metadata_durable().await;
        self.request_rows(grantor_id, account).await
    }

    async fn request_rows(&self, grantor_id: NodeId, account: Option<RowAccount>) -> bool {
        let Some(grantee) = self.replica.identity.get_member() else { return false };
        let demand = self.grantee.borrow_mut().take_demand(grantor_id);
        let request = RequestRows { grantee, account, demand };
        matches!(self.replica.cluster.call_node(grantor_id, &request).await, Ok(true))
    }

    /// Closes the accounts of former partners and incarnations, and returns the present partners.
    fn review_accounts(&self) -> GroupCounts {
        let Some(member) = self.replica.identity.get_checked_member() else {
            return GroupCounts::new();
        };
        let group_counts = count_shared_groups(&self.replica);
        let actions =
            self.grantor.borrow_mut().close_accounts(&self.ledger(), member, &group_counts);
        self.apply_actions(actions);
        let is_partner = |node_id| group_counts.keys().any(|other| other.node_id == node_id);
        let actions = self.confirmation.borrow_mut().reassign_rows(&self.ledger(), is_partner);
        self.apply_actions(actions);
        group_counts
    }

    fn plan_grant(&self, grantee: Member, group_counts: &GroupCounts) -> Option<u32> {
        let store = &self.replica.store;
        let (usage, spare_count) = (store.get_usage(), store.count_spare_rows());
        // The table grows once its last spare row is taken, if it can take a slot.
        let kept_count = match store.count_available_slots(SpaceClass::NewBlock) {
            // An unaligned overwrite of one share has one more key.
            0 => 2 * self.replica.config.store.reserve_share_slots,
            _ => 0,
        };
        let grantor = self.grantor.borrow();
        grantor.plan_grant(&self.ledger(), grantee, group_counts, &usage, spare_count, kept_count)
    }

    async fn send_grant(&self, grantee: Member, row_count: u32) -> bool {
        let Replica { identity, cluster, log, counters, .. } = &*self.replica;
        let Some(grantor) = identity.get_member() else { return false };
        let sequence = identity.add_boot_prefix(self.grantor.borrow_mut().allocate_sequence());
        let account = RowAccount { grantor, grantee, account_id: sequence };
        let (grant, change) =
            self.grantor.borrow_mut().start_grant(&self.ledger(), account, row_count);
        self.append_change(change);
        let kept_limit = self.ledger().issued[&grantee.node_id].limit;
        assert!(grant.limit <= kept_limit, "R16: grant={grant:?} exceeds kept_limit={kept_limit}");
        log.wait_until_metadata_durable().await;

        let call = async {
            let position = get_position_for(&self.replica, grantee).await?;
            cluster
                .call_node(grantee.node_id, &GrantRows { sequence, position, grant })
                .await
                .ok()?
        };
        let held = call.await.map(|Vote { position, value, .. }| {
            store_position(&self.replica, Witness { member: grantee, position });
            value
        });
        let actions =
            self.grantor.borrow_mut().handle_reply(&self.ledger(), grantee.node_id, sequence, held);
        let is_confirmed = actions.is_some();
        self.apply_actions(actions.into_iter().flatten());
        counters.borrow_mut().row_grant_count += u64::from(is_confirmed);
        // The outcome changes the plan, also for the other partners.
        self.request_review();
        is_confirmed
    }

    async fn run_reviews(self: Rc<Self>) {
        let Replica { store, identity, scheduler, config, .. } = &*self.replica;
        let mut renewals = PartnerTasks::new();
        loop {
            self.grantor.borrow_mut().record_review(&store.get_usage(), Instant::now());
            let group_counts = self.review_accounts();
            for &partner in group_counts.keys() {
                // The grantor repeats a failed grant by itself, but only after a delay.
                self.update_grantee(|grantee| {
                    if grantee.count_unclaimed_rows(partner, identity.get_member()).is_none() {
                        grantee.request_renewal(partner.node_id);
                    }
                });
                if self.plan_grant(partner, &group_counts).is_some() {
                    renewals.start_task(partner, Rc::clone(&self).renew_grant(partner));
                }
            }
            self.check_unconfirmed_rows();
            store.set_withheld_rows(self.count_withheld_rows());
            tokio::select! {
                biased;
                Some(_) = renewals.join_next() => {}
                () = scheduler.wait_for_event(&self.review_needed, config.maintenance_interval) => {}
            }
        }
    }

    /// Starts the grants' reserve once this node stores a volume in which a key can replace another,
    /// also if a snapshot must be deleted first. An absent partner's grant can be spent by then.
    async fn enable_reserve_when_needed(self: Rc<Self>) {
        let Replica { store, cluster, scheduler, config, .. } = &*self.replica;
        let has_sealed_layer = |volume_id| {
            cluster
                .state()
                .get_volume(volume_id)
                .is_some_and(|volume| volume.head_layer_id > LayerId::ZERO)
        };
        while !store.list_layer_counts().into_iter().any(|(id, ..)| has_sealed_layer(id)) {
            scheduler.wait_for_interval(config.maintenance_interval).await;
        }
        self.grantee.borrow_mut().has_reserve = true;
    }

    /// Sends grants until none is due.
    async fn renew_grant(self: Rc<Self>, grantee: Member) {
        let Replica { scheduler, config, .. } = &*self.replica;
        let min_delay = config.retry_delay / MESSAGE_INTERVAL_DIVISOR;
        let mut delay = RetryDelay::new(min_delay, config.maintenance_interval);
        while let Some(row_count) = self.plan_grant(grantee, &self.review_accounts()) {
            self.send_grant(grantee, row_count).await;
            sleep(scheduler.align_delay(delay.take_delay())).await;
        }
    }

    async fn run_requests(self: Rc<Self>) {
        let mut requests = PartnerTasks::new();
        loop {
            for &grantor_id in self.grantee.borrow().renewal_ids() {
                let rows = Rc::clone(&self);
                requests.start_task(grantor_id, async move {
                    rows.request_rows(grantor_id, None).await;
                    sleep(rows.replica.config.retry_delay / MESSAGE_INTERVAL_DIVISOR).await;
                });
            }
            tokio::select! {
                biased;
                Some(grantor_id) = requests.join_next() => {
                    self.grantee.borrow_mut().complete_renewal(grantor_id);
                }
                () = self.renewal_needed.notified() => {}
            }
        }
    }

    async fn run_confirmations(self: Rc<Self>) {
        let (replica, retry_delay) = (&*self.replica, self.replica.config.retry_delay);
        let mut delay = RetryDelay::new(retry_delay / MIN_DELAY_DIVISOR, retry_delay);
        let set_blocked = |is_blocked| self.confirmation.borrow_mut().is_blocked = is_blocked;
        loop {
            while !self.is_confirmation_due() {
                self.confirmation_needed.notified().await;
            }
            let guard = self.purge_lock.write().await;
            self.confirmation.borrow_mut().start_counting(&self.ledger());
            drop(guard);
            let confirmable_count = self.count_confirmable_rows();
            // Repair can move a partly purged key to a partner that the first pass has compared.
            let first = count_missing_keys(replica, BTreeSet::new(), set_blocked).await;
            let failed_ids = first.iter().filter(|(_, count)| count.is_none()).map(|(&id, _)| id);
            let second = count_missing_keys(replica, failed_ids.collect(), set_blocked).await;

            let previous_count = self.ledger().count_unconfirmed_rows();
            let actions =
                self.confirmation.borrow_mut().finish_counting(&self.ledger(), &first, &second);
            self.apply_actions(actions);
            replica.counters.borrow_mut().row_confirmation_count += 1;
            self.request_review();

            let freed_count = previous_count.saturating_sub(self.ledger().count_unconfirmed_rows());
            if freed_count > confirmable_count / 2 {
                delay.reset();
            }
            sleep(delay.take_delay()).await;
        }
    }
}
