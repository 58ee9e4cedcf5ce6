//! The receiver's decision on an offer of groups (R13), and its list of joins in progress.

use std::cell::{OnceCell, RefCell};
use std::rc::Rc;

use qblock_protocol::message::change::{ChangeReason, Offer, OfferGroups, OfferReply, OfferStatus};
use qblock_protocol::{GroupId, NodeMode, ReplicaSetChange};
use qblock_store::{Reservation, SpaceClass, WriteError};
use tokio::sync::Notify;
use tokio::task::spawn_local;
use tokio::time::{Instant, timeout};

use super::groups::schedule_release;
use super::join::{Join, JoinError};
use super::missing_copies::update_missing_copies;
use crate::context::NodeContext;

/// Joins are not stored: after a restart, the copies of a join that had not begun its change are
/// surplus, and a change that had begun ends through its abort timer.
#[derive(Default)]
pub(super) struct Joins(RefCell<Vec<Rc<JoinHandle>>>);

struct JoinHandle {
    offer: Offer,
    status: OnceCell<OfferStatus>,
    ended: Notify,
}

impl Joins {
    pub fn contains_group(&self, group_id: GroupId) -> bool {
        let joins = self.0.borrow();
        joins.iter().any(|join| join.offer.iter_group_ids().any(|other| other == group_id))
    }

    pub fn list_changes(&self) -> Vec<(GroupId, ReplicaSetChange)> {
        (self.0.borrow().iter())
            .flat_map(|join| join.offer.iter_group_ids().map(|id| (id, join.offer.change)))
            .collect()
    }

    pub fn count_replacement_slots(&self) -> u32 {
        (self.0.borrow().iter().filter(|join| join.offer.reason == ChangeReason::Replacement))
            .fold(0, |slot_count, join| join.offer.count_slots().saturating_add(slot_count))
    }

    pub fn count_groups(&self) -> usize {
        self.0.borrow().iter().map(|join| join.offer.groups.len()).sum()
    }
}

pub(super) fn get_space_class(reason: ChangeReason) -> SpaceClass {
    match reason {
        ChangeReason::Replacement => SpaceClass::Repair,
        _ => SpaceClass::Relocation,
    }
}

pub(super) async fn handle_offer_groups(
    node: &Rc<NodeContext>,
    request: OfferGroups,
) -> OfferReply {
    let OfferGroups { update, offer } = request;
    node.cluster.merge_state(update);
    let status = match find_or_start_join(node, &offer) {
        Some(join) => {
            timeout(node.cluster.config().call_timeout / 2, join.ended.notified()).await.ok();
            join.status.get().cloned().unwrap_or(OfferStatus::InProgress)
        }
        None => OfferStatus::Busy,
    };
    let update = node.cluster.state().select_entries(offer.iter_group_ids(), []);
    OfferReply { status, space: node.create_space_report(), update }
}

fn find_or_start_join(node: &Rc<NodeContext>, offer: &Offer) -> Option<Rc<JoinHandle>> {
    let membership = &node.membership;
    let joins = &membership.joins;
    if let Some(join) = joins.0.borrow().iter().find(|join| join.offer == *offer) {
        return Some(Rc::clone(join));
    }
    let member = membership.identity.get_checked_member()?;
    update_missing_copies(node, membership);
    let is_space_unknown = membership.missing_copies.borrow().is_assignment_pending(Instant::now());
    if member != offer.change.joining
        || (is_space_unknown && offer.reason != ChangeReason::Replacement)
        || node.cluster.state().get_node(member.node_id)?.mode != NodeMode::Active
        || joins.0.borrow().len() >= membership.config.max_concurrent_batches
        || offer.iter_group_ids().any(|group_id| joins.contains_group(group_id))
    {
        return None;
    }
    let join =
        Rc::new(JoinHandle { offer: offer.clone(), status: OnceCell::new(), ended: Notify::new() });
    joins.0.borrow_mut().push(Rc::clone(&join));
    spawn_local(run_join(Rc::clone(node), Rc::clone(&join)));
    Some(join)
}

async fn run_join(node: Rc<NodeContext>, handle: Rc<JoinHandle>) {
    let offer = &handle.offer;
    let result = match reserve_space(&node, offer).await {
        Ok(reservation) => Join::new(&node, offer, reservation).run().await.inspect_err(|error| {
            tracing::info!(%error, change = ?offer.change, reason = ?offer.reason, "join failed");
            node.membership.counters.borrow_mut().failed_joins += 1;
        }),
        Err(error) => Err(error),
    };
    if result.is_ok() && offer.reason == ChangeReason::Replacement {
        node.membership.missing_copies.borrow_mut().record_restored_slots(offer.count_slots());
    }
    handle.status.get_or_init(|| match result {
        Ok(()) => OfferStatus::Completed,
        Err(
            JoinError::NotAdmitted
            | JoinError::Write(WriteError::OutOfSpace { .. } | WriteError::TableFull { .. }),
        ) => OfferStatus::NoFreeSpace,
        Err(error) => OfferStatus::Failed(error.to_string()),
    });
    node.membership.joins.0.borrow_mut().retain(|other| !Rc::ptr_eq(other, &handle));
    update_missing_copies(&node, &node.membership);
    schedule_release(&node, offer.iter_group_ids());
    handle.ended.notify_waiters();
}

/// Makes the copies that the node holds of the offered groups required, and reserves the rest.
async fn reserve_space(node: &NodeContext, offer: &Offer) -> Result<Reservation, JoinError> {
    let store = &node.store;
    let (mut missing_slots, mut promoted_slots, mut outdated_slots) = (0u32, 0u32, 0u32);
    for &(group_id, slot_count) in &offer.groups {
        node.cluster.state().get_group(group_id).ok_or(JoinError::GroupChanged(group_id))?;
        let held_slots = store.get_group_counts(group_id).slot_count;
        missing_slots = missing_slots.saturating_add(slot_count.saturating_sub(held_slots));
        if store.is_group_surplus(group_id) {
            promoted_slots = promoted_slots.saturating_add(held_slots);
            outdated_slots = outdated_slots.saturating_add(held_slots.saturating_sub(slot_count));
        }
    }
    let class = get_space_class(offer.reason);
    let usage = store.get_usage();
    let added_slots = missing_slots.saturating_add(promoted_slots);
    // The join drops the outdated copies. The sender cannot count them, and would repeat its offer.
    let fill = (f64::from(usage.required_slots + usage.reserved_slots)
        + f64::from(added_slots - outdated_slots))
        / f64::from(usage.capacity_slots);
    if added_slots > store.count_available_slots(class)
        || (added_slots > outdated_slots && fill >= offer.max_fill)
    {
        return Err(JoinError::NotAdmitted);
    }
    offer.iter_group_ids().for_each(|group_id| store.set_group_surplus(group_id, false));
    match missing_slots {
        0 => Ok(Reservation::default()),
        _ => Ok(store.reserve(class, missing_slots).await?),
    }
}
