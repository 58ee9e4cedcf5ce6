//! The use of one partner's grant: claimed, spent and refunded rows (R16).

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;

use qblock_protocol::message::rows::RowGrant;
use qblock_protocol::{BlockKey, LayerId, Member, REPLICA_COUNT, VolumeId};
use smallvec::SmallVec;

use super::ledger::HeldGrant;

/// The layer whose keys some rows were spent on, or `None` if a restart has lost it.
pub(super) type SpentLayer = Option<(VolumeId, LayerId)>;

pub(super) struct Balance {
    pub grant: RowGrant,
    /// Unspent rows after the latest `GrantRows`, and its sequence.
    pub granted_count: u32,
    pub sequence: u64,
    /// Unspent rows that writes in progress rely on.
    pub claimed_count: u32,
    /// The claims among them that have a replaced key.
    replacing_count: u32,
    /// Spent rows that the grantor has not learned of, in groups that this node still belongs to.
    refundable_counts: BTreeMap<SpentLayer, u64>,
}

impl Balance {
    pub fn new(HeldGrant { grant, final_total }: HeldGrant) -> Self {
        Self {
            grant,
            granted_count: grant.count_unspent(),
            sequence: 0,
            claimed_count: 0,
            replacing_count: 0,
            refundable_counts: [(None, grant.spent_total - final_total)].into(),
        }
    }

    pub fn count_unclaimed(&self) -> u32 {
        self.grant.count_unspent().saturating_sub(self.claimed_count)
    }

    pub fn get_claimed_total(&self) -> u64 {
        self.grant.spent_total.saturating_add(self.claimed_count.into())
    }

    /// Returns the journal's view, in which the claimed rows and `margin_count` more are spent.
    pub fn to_held_grant(&self, margin_count: u32) -> HeldGrant {
        let spent_total = self.get_claimed_total() + u64::from(margin_count);
        let final_total = self.grant.spent_total - self.refundable_counts.values().sum::<u64>();
        HeldGrant { grant: RowGrant { spent_total, ..self.grant }, final_total }
    }

    /// Applies a `GrantRows` of the same account, whose reply reports the spent rows.
    pub fn apply_grant(&mut self, sequence: u64, grant: RowGrant) {
        self.grant.spent_total = self.grant.spent_total.max(grant.spent_total);
        self.grant.limit = grant.limit.max(self.get_claimed_total());
        (self.sequence, self.granted_count) = (sequence, self.grant.count_unspent());
        self.end_refunds();
    }

    /// Returns whether any row was refundable.
    pub fn end_refunds(&mut self) -> bool {
        std::mem::take(&mut self.refundable_counts).into_values().any(|count| count > 0)
    }

    /// Takes back the refundable rows beyond the keys that remain. Returns whether there were any.
    pub fn refund_rows(&mut self, count_keys: impl Fn(SpentLayer) -> u32) -> bool {
        let previous_total = self.grant.spent_total;
        self.refundable_counts.retain(|&layer, row_count| {
            // A dropped key's row may yet pass to the key that has replaced it.
            let key_count = u64::from(count_keys(layer)) + u64::from(self.replacing_count);
            let excess_count = row_count.saturating_sub(key_count);
            self.grant.spent_total -= excess_count;
            *row_count -= excess_count;
            *row_count > 0
        });
        self.grant.spent_total < previous_total
    }
}

/// One row of each other member of a group. Dropping the claim releases them.
pub(crate) struct RowClaim {
    balances: SmallVec<[Rc<RefCell<Balance>>; REPLICA_COUNT]>,
    /// The key that a commit of the new one removes.
    replaced_key: Option<BlockKey>,
    is_admitted: bool,
}

impl RowClaim {
    pub fn new(replaced_key: Option<BlockKey>, is_admitted: bool) -> Self {
        Self { balances: SmallVec::new(), replaced_key, is_admitted }
    }

    pub fn replaced_key(&self) -> Option<BlockKey> {
        self.replaced_key
    }

    pub(super) fn may_use_reserve(&self) -> bool {
        self.is_admitted || self.replaced_key.is_some()
    }

    pub(super) fn add_row(&mut self, balance: &Rc<RefCell<Balance>>) {
        let grant = balance.borrow().grant;
        assert!(balance.borrow().count_unclaimed() > 0, "R16: no row is left in grant={grant:?}");
        balance.borrow_mut().claimed_count += 1;
        balance.borrow_mut().replacing_count += u32::from(self.replaced_key.is_some());
        self.balances.push(Rc::clone(balance));
    }

    pub fn has_row_of(&self, grantor: Member) -> bool {
        self.balances.iter().any(|balance| balance.borrow().grant.account.grantor == grantor)
    }

    /// Call it in the step that stores `key`, so that a grantor that learns of it finds the key.
    pub fn spend_rows(self, key: BlockKey) {
        for mut balance in self.balances.iter().map(|balance| balance.borrow_mut()) {
            balance.grant.spent_total = balance.grant.spent_total.saturating_add(1);
            let grant = balance.grant;
            assert!(grant.spent_total <= grant.limit, "R16: {key} exceeds grant={grant:?}");
            *balance.refundable_counts.entry(Some((key.volume_id, key.layer_id))).or_default() += 1;
        }
    }

    /// Releases the claim, because `key` has taken over the rows of the replaced key. Rows that may
    /// have been spent on that key stay spent.
    pub fn inherit_rows(self, key: BlockKey) {
        let replaced_key = self.replaced_key.expect("the claim has a replaced key");
        let [old_layer, new_layer] =
            [replaced_key, key].map(|key| Some((key.volume_id, key.layer_id)));
        for balance in &self.balances {
            let counts = &mut balance.borrow_mut().refundable_counts;
            if let Some(row_count @ 1..) = counts.get_mut(&old_layer) {
                *row_count -= 1;
                *counts.entry(new_layer).or_default() += 1;
            }
        }
    }
}

impl Drop for RowClaim {
    fn drop(&mut self) {
        for mut balance in self.balances.iter().map(|balance| balance.borrow_mut()) {
            balance.claimed_count -= 1;
            balance.replacing_count -= u32::from(self.replaced_key.is_some());
        }
    }
}
