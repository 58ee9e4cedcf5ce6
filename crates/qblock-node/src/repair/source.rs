//! Serves this node's digests and entries to a partner or a joining node.

use std::collections::BTreeSet;

use qblock_protocol::message::block::{Vote, VoteError};
use qblock_protocol::message::repair::{
    CompareDigests, DigestComparison, DigestReply, EntryPage, EntryReply, FindSettledGroups,
    GroupHeader, ListEntries, ReadEntries, Selection, SettledGroups,
};
use qblock_protocol::{GroupId, Member, Revision, StateUpdate, guard};
use qblock_store::Scope;

use crate::entries::LISTING_PAGE_SIZE;
use crate::replica::Replica;
use crate::voted_sequences::VoteScope;

pub(super) async fn handle_compare_digests(
    replica: &Replica,
    request: CompareDigests,
) -> DigestReply {
    let mut refused_ids = BTreeSet::new();
    let mut groups = Vec::with_capacity(request.groups.len());
    for (header, digest) in
        request.groups.into_iter().take(replica.config.store.group_count as usize)
    {
        if !replica.voter.is_voting_in(header) {
            refused_ids.insert(header.group_id);
            groups.push(DigestComparison::Refused);
        } else if replica.store.get_group_digest(header.group_id) == digest {
            replica.comparisons.borrow_mut().handle_result(request.sender_id, header, Some(digest));
            groups.push(DigestComparison::Equal);
        } else {
            replica.comparisons.borrow_mut().handle_result(request.sender_id, header, None);
            let bucket_digests = replica.store.get_bucket_digests(header.group_id);
            groups.push(DigestComparison::Different(bucket_digests.into()));
        }
    }
    let update = create_update(replica, request.known_revision, refused_ids);
    replica.comparisons.borrow_mut().handle_reply_sent();
    let is_reclaiming = replica.events.is_collecting.get();
    replica.log.wait_until_all_durable().await;
    DigestReply { update, is_reclaiming, groups }
}

pub(super) async fn handle_list_entries(
    replica: &Replica,
    request: ListEntries,
) -> Result<EntryPage, VoteError> {
    let ListEntries { group, known_revision, selection, after } = request;
    let group_id = group.group_id;
    replica.voter.check_group(group)?;
    let scope = match selection {
        Selection::Buckets(bucket_mask) => Scope::GroupBuckets(group_id, bucket_mask),
        Selection::Unsettled => Scope::Pending,
        Selection::Volume { volume_id, attach_epoch } => {
            replica.voter.check_fence(volume_id, attach_epoch)?;
            Scope::GroupVolume(group_id, volume_id)
        }
    };
    let listed = replica.store.list_entries(&scope, after, LISTING_PAGE_SIZE);
    let has_floors = selection == Selection::Unsettled && after.is_none();
    let page = EntryPage {
        update: create_update(replica, known_revision, BTreeSet::new()),
        floors: if has_floors {
            replica.journal.floors().list_floors(group_id)
        } else {
            Vec::new()
        },
        next: listed.get(LISTING_PAGE_SIZE - 1).map(|&(key, _)| key),
        entries: (listed.into_iter())
            .filter(|&(key, _)| replica.voter.compute_group_id(key) == group_id)
            .map(|(key, state)| replica.entries.create_entry(key, state))
            .collect(),
    };
    let sequence = match selection {
        // A floor needs the fence and these entries, which are usually durable already. A key whose
        // drop a crash undoes is unreachable or purged, so the floor may cover it.
        Selection::Volume { .. } => (page.entries.iter())
            .filter(|_| guard!("R1.volume-listing-before-sync"))
            .map(|entry| replica.store.get_block_sequence(entry.key))
            .max()
            .unwrap_or_default(),
        Selection::Buckets(_) | Selection::Unsettled => replica.store.get_latest_sequence(),
    };
    replica
        .log
        .wait_until_durable(guard!("R1.listing-before-sync", sequence, else Default::default()))
        .await;
    Ok(page)
}

pub(super) async fn handle_find_settled_groups(
    replica: &Replica,
    request: FindSettledGroups,
) -> Result<SettledGroups, VoteError> {
    let mut group_ids = BTreeSet::new();
    for header @ GroupHeader { group_id, .. } in request.groups {
        match replica.voter.check_group(header) {
            Err(VoteError::NodeBehind) => return Err(VoteError::NodeBehind),
            Err(_) => {}
            Ok(()) => {
                let is_settled = replica.store.get_group_counts(group_id).pending_count == 0
                    && !replica.journal.floors().may_have_floor(group_id);
                group_ids.extend(is_settled.then_some(group_id));
            }
        }
    }
    let update = create_update(replica, request.known_revision, BTreeSet::new());
    replica.log.wait_until_all_durable().await;
    Ok(SettledGroups { update, group_ids })
}

pub(super) async fn handle_read_entries(replica: &Replica, request: ReadEntries) -> EntryReply {
    let mut refused_ids = BTreeSet::new();
    let mut entries = Vec::new();
    for (key, group_epoch) in request.keys.into_iter().take(LISTING_PAGE_SIZE) {
        let group_id = replica.voter.compute_group_id(key);
        if !replica.voter.is_voting_in(GroupHeader { group_id, group_epoch }) {
            refused_ids.insert(group_id);
        } else if let Some(state) = replica.store.get_state(key) {
            entries.push((replica.entries.create_entry(key, state), group_epoch));
        }
    }
    let update = create_update(replica, request.known_revision, refused_ids);
    let vote = cast_member_vote(replica, VoteScope::Witnesses).await;
    EntryReply { update, entries, vote }
}

/// Waits until all present state is durable, and returns the position that a certificate for it must
/// store (R20). Returns `None` if the node has no incarnation, or has lost it meanwhile.
pub(crate) async fn cast_member_vote(replica: &Replica, scope: VoteScope) -> Option<Vote<Member>> {
    let member = replica.identity.get_member();
    let vote = replica.voter.cast_vote(replica.store.get_latest_sequence(), scope, member?).await;
    (replica.identity.get_member() == member).then_some(vote)
}

/// Adds `group_ids`, whose epochs can rise by a decision that has no revision yet.
pub(crate) fn create_update(
    replica: &Replica,
    known_revision: Revision,
    group_ids: BTreeSet<GroupId>,
) -> StateUpdate {
    let state = replica.cluster.state();
    // A search for newer entries would visit every volume and node.
    if known_revision >= state.highest_revision() {
        return state.select_entries(group_ids, []);
    }
    let mut update = state.create_update(known_revision);
    update.groups.extend(
        group_ids.into_iter().filter_map(|group_id| Some((group_id, *state.get_group(group_id)?))),
    );
    update
}
