//! Divides the slots that stay free for write-back among the partners.

use std::collections::BTreeMap;
use std::time::Duration;

use qblock_protocol::message::pending_limit::{LimitReport, LimitSuspension, PendingLimit};
use qblock_protocol::{BLOCKS_PER_STRIPE, Member, NodeId, Revision, guard};
use tokio::time::Instant;

use super::ledger::{IssuedLimit, LimitChange};

/// Highest limit that the recovery reserve alone gives, and the highest that free slots add up to.
const MAX_RESERVE_LIMIT: u32 = 1024;
const MAX_BORROWED_LIMIT: u32 = 256;
/// Holds a whole stripe beside a few small writes.
const MAX_EXTRA_LIMIT: u32 = BLOCKS_PER_STRIPE as u32 + 4;
/// No partner gets a larger part of the extra slots than one in this many, because a silent one keeps it.
const MIN_EXTRA_DIVISOR: u32 = 16;
/// A limit is set again once it differs from its plan by more than this fraction.
const DRIFT_DIVISOR: u32 = 4;
/// Delay after a partner's reply, and the longest one after a failure.
const MIN_DELAY: Duration = Duration::from_millis(10);
const MAX_DELAY: Duration = Duration::from_secs(5);

/// The slots that all limits together may retain.
#[derive(Clone, Copy, Debug)]
pub(super) struct SlotBudget {
    /// The part of the recovery reserve that no other write needs.
    pub reserve_slots: u32,
    /// Free slots that new blocks do not need yet.
    pub borrowed_slots: u32,
    /// Further free slots, which raise a limit to `MAX_EXTRA_LIMIT` at most.
    pub extra_slots: u32,
    /// Slots that a write-back could take now.
    pub available_slots: u32,
}

impl SlotBudget {
    fn compute_limit(&self, partner_count: u32) -> u32 {
        let base_count = (self.reserve_slots + self.borrowed_slots) / partner_count;
        let extra_count = self.extra_slots / partner_count.max(MIN_EXTRA_DIVISOR);
        ((self.reserve_slots / partner_count).min(MAX_RESERVE_LIMIT))
            .max(base_count.min(MAX_BORROWED_LIMIT))
            .max((base_count + extra_count).min(MAX_EXTRA_LIMIT))
            .min(self.available_slots / partner_count)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Action {
    Store(LimitChange),
    /// Sent once the earlier changes are durable. [`Grantor::handle_reply`] must follow.
    Send {
        issued: IssuedLimit,
        limit: PendingLimit,
    },
    /// Every partner's limit now covers the writes that relied on this many inherited slots.
    ReleaseInherited(u32),
}

pub(super) struct Grantor {
    accounts: BTreeMap<NodeId, Account>,
    inherited_slots: u32,
}

struct Account {
    issued: IssuedLimit,
    /// The latest reply, if no request has been sent since.
    report: Option<LimitReport>,
    /// The sequence of the latest reply.
    sequence: u64,
    /// The highest revision of a shared group's entry.
    required_revision: Revision,
    /// `None` while a request is outstanding.
    send_time: Option<Instant>,
    delay: Duration,
}

impl Account {
    fn new(issued: IssuedLimit, required_revision: Revision, now: Instant) -> Self {
        let (sequence, send_time) = (issued.expected_sequence, Some(now));
        Self { issued, report: None, sequence, required_revision, send_time, delay: MIN_DELAY }
    }

    fn is_due(&self, version_count: u32) -> bool {
        let has_drifted =
            |count: u32| count.abs_diff(version_count) > version_count / DRIFT_DIVISOR;
        self.report.is_none_or(|report| {
            report.is_suspended
                || report.limit.revision < self.required_revision
                || has_drifted(report.limit.version_count)
                || has_drifted(self.issued.retained_slots)
        })
    }
}

impl Grantor {
    /// `revision` is the highest one that the node has seen.
    pub fn new(
        issued: &BTreeMap<NodeId, IssuedLimit>,
        inherited_slots: u32,
        revision: Revision,
        now: Instant,
    ) -> Self {
        let accounts =
            issued.iter().map(|(&id, &issued)| (id, Account::new(issued, revision, now)));
        Self { accounts: accounts.collect(), inherited_slots }
    }

    pub fn count_retained_slots(&self) -> u32 {
        let slot_counts = self.accounts.values().map(|account| account.issued.retained_slots);
        slot_counts.fold(self.inherited_slots, u32::saturating_add)
    }

    /// Returns whether a write-back may take the slots that are retained for the suspended grantee.
    pub fn is_suspension_current(&self, suspension: LimitSuspension) -> bool {
        (self.accounts.get(&suspension.grantee.node_id))
            .filter(|account| account.issued.grantee == suspension.grantee)
            .is_none_or(|account| {
                !guard!("R15.ignore-outdated-suspension")
                    || account.issued.expected_sequence < suspension.sequence
            })
    }

    /// Returns a partner that does not reply, and the slots that stay retained for it.
    pub fn find_silent_grantee(&self) -> Option<(NodeId, u32)> {
        (self.accounts.iter())
            .filter(|(_, account)| account.report.is_none() && account.delay == MAX_DELAY)
            .map(|(&node_id, account)| {
                (node_id, account.issued.retained_slots.saturating_add(self.inherited_slots))
            })
            .max_by_key(|&(_, slot_count)| slot_count)
    }

    pub fn handle_group_change(&mut self, partner_id: NodeId, revision: Revision) {
        if let Some(account) = self.accounts.get_mut(&partner_id) {
            account.required_revision = account.required_revision.max(revision);
        }
    }

    /// The request also shows that the grantee is reachable again.
    pub fn handle_renewal_request(&mut self, grantee_id: NodeId, now: Instant) {
        if let Some(account) = self.accounts.get_mut(&grantee_id) {
            account.report.iter_mut().for_each(|report| report.is_suspended = true);
            account.send_time = account.send_time.map(|time| time.min(now));
        }
    }

    /// Opens an account for each of `partners`, and closes the others. The node knows every entry
    /// up to `revision`, and some up to `highest_revision`.
    pub fn update_partners(
        &mut self,
        grantor: Member,
        partners: &[Member],
        [revision, highest_revision]: [Revision; 2],
        now: Instant,
    ) -> Vec<Action> {
        let mut actions = Vec::new();
        self.accounts.retain(|&node_id, Account { issued, .. }| {
            let is_replaced = issued.grantor != grantor
                || partners.iter().any(|&other| other.node_id == node_id && other > issued.grantee);
            // An unknown entry within the limit's revision could name both nodes.
            let is_open =
                !is_replaced && (partners.contains(&issued.grantee) || revision < issued.revision);
            actions.extend((!is_open).then_some(Action::Store(LimitChange::RemoveIssued(node_id))));
            is_open
        });
        for &grantee in partners {
            let (expected_sequence, revision, retained_slots) = Default::default();
            let issued =
                IssuedLimit { grantor, grantee, expected_sequence, revision, retained_slots };
            (self.accounts.entry(grantee.node_id))
                .or_insert_with(|| Account::new(issued, highest_revision, now));
        }
        actions
    }

    /// Returns the requests that are due, and the time of the next one that must wait.
    pub fn poll_requests(
        &mut self,
        budget: SlotBudget,
        now: Instant,
    ) -> (Vec<Action>, Option<Instant>) {
        let (mut actions, mut next_time) = (Vec::new(), None);
        if self.inherited_slots > 0
            && !self.accounts.is_empty()
            && self.accounts.values().all(|account| {
                !guard!("R15.inherited-slots-await-reports") || account.report.is_some()
            })
        {
            actions.push(Action::ReleaseInherited(std::mem::take(&mut self.inherited_slots)));
        }
        let partner_count = self.accounts.len().max(1) as u32;
        let planned_count = budget.compute_limit(partner_count);
        let mut retained_slots = self.count_retained_slots();
        for account in self.accounts.values_mut() {
            let other_slots = retained_slots.saturating_sub(account.issued.retained_slots);
            let version_count =
                planned_count.min(budget.available_slots.saturating_sub(other_slots));
            let Some(send_time) = account.send_time.filter(|_| account.is_due(version_count))
            else {
                continue;
            };
            if now < send_time {
                next_time = Some(next_time.map_or(send_time, |time: Instant| time.min(send_time)));
                continue;
            }
            // A partner that does not reply could never give back more slots.
            let version_count = match account.report {
                None if account.delay > MIN_DELAY => {
                    version_count.min(account.issued.retained_slots)
                }
                _ => version_count,
            };
            let revision = account.issued.revision.max(account.required_revision);
            let issued = IssuedLimit {
                expected_sequence: account.sequence,
                revision,
                retained_slots: account.issued.retained_slots.max(version_count),
                ..account.issued
            };
            if issued != account.issued {
                actions.push(Action::Store(LimitChange::SetIssued(issued)));
            }
            actions.push(Action::Send { issued, limit: PendingLimit { version_count, revision } });
            retained_slots = other_slots.saturating_add(issued.retained_slots);
            (account.issued, account.report, account.send_time) = (issued, None, None);
        }
        (actions, next_time)
    }

    /// Applies the result of the request for `sent`. Only a reply lowers the retained slots.
    pub fn handle_reply(
        &mut self,
        sent: IssuedLimit,
        report: Option<LimitReport>,
        now: Instant,
    ) -> Option<Action> {
        let account = (self.accounts.get_mut(&sent.grantee.node_id))
            .filter(|account| account.issued == sent && account.send_time.is_none())?;
        let is_settled =
            report.is_some_and(|report| report.held_count <= report.limit.version_count);
        account.delay = if is_settled { MIN_DELAY } else { MAX_DELAY.min(2 * account.delay) };
        (account.report, account.send_time) = (report, Some(now + account.delay));
        let report = report?;
        account.sequence = report.sequence;
        // A grantee that has lost its sequence could still apply an earlier request.
        if report.sequence <= sent.expected_sequence {
            account.report = None;
            return None;
        }
        account.issued.retained_slots = report.limit.version_count.max(report.held_count);
        (account.issued != sent).then_some(Action::Store(LimitChange::SetIssued(account.issued)))
    }
}

#[cfg(test)]
mod tests {
    use qblock_protocol::Incarnation;

    use super::{
        Action, BTreeMap, Grantor, Instant, IssuedLimit, LimitChange, LimitReport, LimitSuspension,
        MAX_DELAY, Member, NodeId, PendingLimit, Revision, SlotBudget,
    };

    const REVISION: Revision = Revision::new(5);

    struct Fixture {
        grantor: Grantor,
        now: Instant,
    }

    fn create_member(node_id: u32) -> Member {
        Member { node_id: NodeId::new(node_id), incarnation: Incarnation::new(1) }
    }

    impl Fixture {
        /// Has the partners 1 and 2, and has sent no request.
        fn new(inherited_slots: u32) -> Self {
            let now = Instant::now();
            let mut grantor = Grantor::new(&BTreeMap::new(), inherited_slots, REVISION, now);
            grantor.update_partners(
                create_member(0),
                &[1, 2].map(create_member),
                [REVISION; 2],
                now,
            );
            Self { grantor, now }
        }

        fn with_limits(version_count: u32) -> Self {
            let mut fixture = Self::new(0);
            for request in fixture.poll_requests(2 * version_count, 1000) {
                fixture.apply_request(request, 0);
            }
            fixture
        }

        fn poll_requests(
            &mut self,
            reserve_slots: u32,
            available_slots: u32,
        ) -> Vec<(IssuedLimit, PendingLimit)> {
            self.now += MAX_DELAY;
            let budget =
                SlotBudget { reserve_slots, borrowed_slots: 0, extra_slots: 0, available_slots };
            let actions = self.grantor.poll_requests(budget, self.now).0.into_iter();
            Vec::from_iter(actions.filter_map(|action| match action {
                Action::Send { issued, limit } => Some((issued, limit)),
                _ => None,
            }))
        }

        fn apply_request(&mut self, (issued, limit): (IssuedLimit, PendingLimit), held_count: u32) {
            let sequence = issued.expected_sequence + 1;
            let report = LimitReport { sequence, limit, is_suspended: false, held_count };
            self.grantor.handle_reply(issued, Some(report), self.now);
        }
    }

    #[test]
    fn raises_only_limits_below_a_stripe_with_bounded_part_of_extra_slots() {
        let compute_limit = |borrowed_slots, extra_slots, partner_count| {
            SlotBudget { reserve_slots: 0, borrowed_slots, extra_slots, available_slots: 10_000 }
                .compute_limit(partner_count)
        };

        assert_eq!(compute_limit(160, 320, 32), 15);
        assert_eq!(compute_limit(320, 640, 32), 20);
        assert_eq!(compute_limit(160, 320, 4), 40);
        assert_eq!(compute_limit(16, 32, 2), 10);
    }

    #[test]
    fn sends_nothing_while_limits_match_budget() {
        let mut fixture = Fixture::with_limits(16);

        assert_eq!(fixture.poll_requests(30, 1000), []);
        assert_eq!(fixture.grantor.count_retained_slots(), 32);
    }

    #[test]
    fn frees_slots_only_after_reply_and_only_beyond_held_versions() {
        let mut fixture = Fixture::with_limits(16);

        let requests = fixture.poll_requests(8, 1000);

        assert_eq!(fixture.grantor.count_retained_slots(), 32);
        fixture.apply_request(requests[0], 10);
        fixture.grantor.handle_reply(requests[1].0, None, fixture.now);
        assert_eq!(fixture.grantor.count_retained_slots(), 10 + 16);
    }

    #[test]
    fn grants_only_available_slots_that_silent_partner_does_not_retain() {
        let mut fixture = Fixture::with_limits(16);

        let requests = fixture.poll_requests(32, 20);

        assert_eq!(requests[0].1.version_count, 20 - 16);
    }

    #[test]
    fn refuses_suspension_that_a_later_request_may_have_ended() {
        let mut fixture = Fixture::with_limits(16);
        let suspension = LimitSuspension { grantee: create_member(1), sequence: 2 };
        assert!(fixture.grantor.is_suspension_current(suspension));
        fixture.grantor.handle_renewal_request(NodeId::new(1), fixture.now);
        let (issued, limit) = fixture.poll_requests(32, 1000)[0];
        let limit = PendingLimit { version_count: 0, ..limit };
        let report = LimitReport { sequence: 2, limit, is_suspended: true, held_count: 0 };
        fixture.grantor.handle_reply(issued, Some(report), fixture.now);

        assert_eq!(fixture.poll_requests(32, 1000).len(), 1);

        assert!(!fixture.grantor.is_suspension_current(suspension));
    }

    #[test]
    fn keeps_inherited_slots_until_every_partner_has_reported() {
        let mut fixture = Fixture::new(40);
        let requests = fixture.poll_requests(0, 40);

        fixture.apply_request(requests[0], 7);
        fixture.poll_requests(0, 40);
        assert_eq!(fixture.grantor.count_retained_slots(), 40 + 7);
        let mut fixture = Fixture::new(40);
        for request in fixture.poll_requests(0, 40) {
            fixture.apply_request(request, 7);
        }
        fixture.poll_requests(0, 40);

        assert_eq!(fixture.grantor.count_retained_slots(), 2 * 7);
    }

    #[test]
    fn closes_account_of_former_partner_only_with_all_entries_up_to_its_revision() {
        let Fixture { mut grantor, now } = Fixture::with_limits(16);
        let mut update_partners = |revision| {
            grantor.update_partners(
                create_member(0),
                &[create_member(1)],
                [revision, REVISION],
                now,
            )
        };

        assert_eq!(update_partners(Revision::new(4)), []);
        let removal = Action::Store(LimitChange::RemoveIssued(NodeId::new(2)));
        assert_eq!(update_partners(REVISION), [removal]);
    }
}
