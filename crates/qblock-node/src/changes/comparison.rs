//! The comparison that a rebooted member needs before it helps to end a change (R20).
//!
//! The joining node can certify the votes of the leaving member and one voter without their witnesses.
//! Those can then confirm a restored machine that has lost such a vote. Only the joining node and the
//! other member of that pair expose it. See `journal/outcome-of-a-change.md`.

use std::collections::BTreeSet;

use futures::future::join_all;
use qblock_protocol::message::change::ChangeId;
use qblock_protocol::{Member, ReplicaSetChange, guard};

use super::decision::get_decision;
use crate::membership::{Decision, report_position};
use crate::replica::Replica;

/// Returns the nodes of which one must compare this node's log before it votes on the change. The
/// result is empty if it need not wait.
pub(super) fn list_awaited_participants(replica: &Replica, change_id: ChangeId) -> Vec<Member> {
    let (identity, state) = (&replica.identity, replica.cluster.state());
    let Some(Decision { group, has_promised_activation, .. }) = get_decision(replica, change_id)
    else {
        return Vec::new();
    };
    let ReplicaSetChange { leaving, joining } = group.change.expect("the change is undecided");
    let is_leaving = identity.get_member() == Some(leaving);
    // A voter's promise has a certificate before any activation, so a restore to before it is harmless.
    let mut awaited = if is_leaving {
        guard!("R20.rebooted-leaving-member", Vec::from_iter(group.iter_voters()), else Vec::new())
    } else {
        Vec::from_iter((has_promised_activation && guard!("R20.rebooted-voter")).then_some(leaving))
    };
    awaited.retain(|&member| !identity.is_compared(member));
    if awaited.is_empty()
        || identity.is_compared(joining)
        || !replica.journal.metadata().has_uncompared_reboot
        || replica.groups.borrow().is_change_observed(change_id)
    {
        return Vec::new();
    }
    awaited.push(joining);
    // Either outcome leaves only the two voters if both other nodes are lost. But the leaving member's
    // abort would hide the writes that a lost voter has shared with the joining node.
    if !is_leaving || !guard!("R20.leaving-member-awaits-lost-nodes") {
        awaited
            .retain(|&member| !(state.is_member_lost(member) && guard!("R20.lost-participants")));
    }
    awaited
}

/// Reports this node's position to the joining nodes that it awaits. They are no partners of a leaving member.
pub(super) async fn report_to_joining_nodes(replica: &Replica, change_ids: &[ChangeId]) {
    let find_joining_id = |&change_id: &ChangeId| {
        let joining = get_decision(replica, change_id)?.group.change?.joining;
        list_awaited_participants(replica, change_id).contains(&joining).then_some(joining.node_id)
    };
    let node_ids = BTreeSet::from_iter(change_ids.iter().filter_map(find_joining_id));
    if guard!("R20.report-to-joining-node") {
        join_all(node_ids.into_iter().map(|node_id| report_position(replica, node_id))).await;
    }
}

/// Returns a sentence for the operator if a change waits for a comparison.
pub(super) fn describe_wait(replica: &Replica) -> Option<String> {
    let (groups, state) = (replica.groups.borrow(), replica.cluster.state());
    let awaited = (groups.iter_change_ids())
        .map(|change_id| list_awaited_participants(replica, change_id))
        .find(|awaited| !awaited.is_empty())?;
    let names = awaited.iter().filter_map(|it| Some(state.get_node(it.node_id)?.name.as_str()));
    Some(format!(
        "cannot end a replica set change after its reboot until {} returns",
        Vec::from_iter(names).join(" or ")
    ))
}
