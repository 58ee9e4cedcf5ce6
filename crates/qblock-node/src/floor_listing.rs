//! Obtains the keys that a floor must not cover from a fenced partner, and serves them (R5).

use std::collections::BTreeMap;

use futures::future::select_ok;
use futures::stream::FuturesUnordered;
use futures::{StreamExt, stream};
use qblock_protocol::message::block::{VoteError, VoteHeader};
use qblock_protocol::message::floor::{ListVolumeEntries, VolumeEntryPage};
use qblock_protocol::message::repair::{Entry, GroupHeader, Selection};
use qblock_protocol::{
    AttachEpoch, Ballot, ClusterVersion, GroupId, NodeId, Revision, StripeIndex, VolumeId, guard,
};
use qblock_quorum::CallError;
use qblock_store::{Scope, WriteError};
use roaring::RoaringBitmap;
use tokio::task::yield_now;

use crate::entries::{MUTATION_BATCH_SIZE, MUTATIONS_PER_COMMIT};
use crate::repair::apply_partner_listing;
use crate::replica::Replica;

/// Entries that one request visits. It also checks the epoch of each group that the two nodes share.
const VOLUME_PAGE_SIZE: usize = 8192;
/// Listings of single groups in flight, at cluster version 4.
const CONCURRENT_GROUP_COUNT: usize = 32;

/// The attach epoch at which each volume is listed.
pub(crate) type Fences = BTreeMap<VolumeId, AttachEpoch>;

/// Gives this node an entry for each reachable key for which one fenced partner has one. Returns
/// whether that succeeded.
pub(crate) async fn obtain_group_keys(replica: &Replica, header: VoteHeader) -> bool {
    let VoteHeader { group_id, group_epoch, volume_id, attach_epoch } = header;
    let Some(group) = replica.voter.get_voting_group(group_id) else { return false };
    let selection = Selection::Volume { volume_id, attach_epoch };
    let attempts = replica.voter.list_voting_partners(&group).into_iter().map(|partner_id| {
        let group = GroupHeader { group_id, group_epoch };
        Box::pin(apply_partner_listing(replica, partner_id, group, selection, |entry, _| {
            obtain_entry(replica, entry)
        }))
    });
    select_ok(attempts).await.is_ok()
}

/// The partner may have dropped the layers that one of its committed records hides. Installing that
/// record makes them unreachable here too, so that the floor never votes them absent.
fn obtain_entry(replica: &Replica, entry: &Entry) -> Result<(), WriteError> {
    replica.entries.apply_partner_entry(entry)?;
    if replica.entries.lacks_entry(entry.key) {
        replica.store.prepare(
            entry.key,
            Ballot::ZERO,
            replica.entries.get_block_state(entry.key),
        )?;
    }
    Ok(())
}

/// The result of [`obtain_volume_keys`], which holds for each pair of such a group and volume.
#[derive(Default)]
pub(crate) struct ListedKeys {
    pub group_ids: RoaringBitmap,
    pub fences: Fences,
}

/// Like [`obtain_group_keys`], for all volumes of `fences` in the groups of each partner.
pub(crate) async fn obtain_volume_keys(
    replica: &Replica,
    fences: Fences,
    partner_groups: &BTreeMap<NodeId, Vec<GroupHeader>>,
) -> ListedKeys {
    if replica.cluster.state().cluster_version() < ClusterVersion::V5 {
        return obtain_keys_by_group(replica, fences, partner_groups).await;
    }
    let mut awaited_groups: BTreeMap<_, _> =
        partner_groups.iter().map(|(&id, groups)| (id, collect_group_ids(groups))).collect();
    let mut listed = ListedKeys { group_ids: RoaringBitmap::new(), fences: fences.clone() };
    let mut listings: FuturesUnordered<_> = (partner_groups.iter())
        .map(async |(&id, groups)| (id, obtain_partner_keys(replica, id, &fences, groups).await))
        .collect();
    // A slow partner delays nothing if the others have listed its groups.
    while awaited_groups.values().any(|group_ids| !group_ids.is_subset(&listed.group_ids))
        && let Some((partner_id, result)) = listings.next().await
    {
        awaited_groups.remove(&partner_id);
        match result {
            Ok(ListedKeys { group_ids, fences }) => {
                listed.group_ids |= group_ids;
                listed.fences.retain(|volume_id, _| fences.contains_key(volume_id));
            }
            Err(error) => tracing::debug!(%partner_id, %error, "cannot list a partner's volumes"),
        }
    }
    listed
}

fn collect_group_ids(groups: &[GroupHeader]) -> RoaringBitmap {
    groups.iter().map(|header| header.group_id.get()).collect()
}

/// `groups` must be in ascending order.
async fn obtain_partner_keys(
    replica: &Replica,
    partner_id: NodeId,
    fences: &Fences,
    groups: &[GroupHeader],
) -> Result<ListedKeys, CallError> {
    let cluster = &replica.cluster;
    let volume_ids = Vec::from_iter(fences.keys().copied());
    let mut group_ids = collect_group_ids(groups);
    let mut request = ListVolumeEntries {
        known_revision: Revision::ZERO,
        groups: groups.to_vec(),
        fences: fences.clone(),
        after: None,
    };
    let is_voting = |group_id: GroupId| {
        let index = groups.binary_search_by_key(&group_id, |header| header.group_id);
        index.is_ok_and(|index| replica.voter.is_voting_in(groups[index]))
    };
    loop {
        request.known_revision = cluster.state().revision();
        let connection = cluster.connect_node(partner_id)?;
        let page = cluster.call_with_state(&connection, &request, &[], &volume_ids).await?;
        cluster.merge_state(page.update);
        replica.counters.borrow_mut().listed_entry_count += page.entries.len() as u64;
        if guard!("R5.merge-omits-refused-group") {
            page.refused_group_ids.iter().for_each(|id| _ = group_ids.remove(id.get()));
        }
        page.refused_volume_ids.iter().for_each(|id| _ = request.fences.remove(id));
        for entries in page.entries.chunks(MUTATION_BATCH_SIZE) {
            replica.log.wait_for_space(entries.len() * MUTATIONS_PER_COMMIT, 0).await;
            for entry in entries.iter().filter(|_| guard!("R5.merge-obtains-keys")) {
                let group_id = replica.voter.compute_group_id(entry.key);
                if !is_voting(group_id) || obtain_entry(replica, entry).is_err() {
                    group_ids.remove(group_id.get());
                }
            }
            yield_now().await;
        }
        request.after = page.next;
        if request.after.is_none() {
            return Ok(ListedKeys { group_ids, fences: request.fences });
        }
    }
}

/// Cluster version 4 needs a request for each group and volume, so this lists only the first volume.
async fn obtain_keys_by_group(
    replica: &Replica,
    mut fences: Fences,
    partner_groups: &BTreeMap<NodeId, Vec<GroupHeader>>,
) -> ListedKeys {
    let Some((volume_id, attach_epoch)) = fences.pop_first() else { return ListedKeys::default() };
    let group_epochs: BTreeMap<_, _> =
        partner_groups.values().flatten().map(|it| (it.group_id, it.group_epoch)).collect();
    let listings = stream::iter(group_epochs).map(async |(group_id, group_epoch)| {
        let header = VoteHeader { group_id, group_epoch, volume_id, attach_epoch };
        let is_listed = replica.journal.get_floor(volume_id, group_id) == attach_epoch
            || obtain_group_keys(replica, header).await;
        is_listed.then_some(group_id.get())
    });
    let listings = listings.buffer_unordered(CONCURRENT_GROUP_COUNT).flat_map(stream::iter);
    ListedKeys { group_ids: listings.collect().await, fences: [(volume_id, attach_epoch)].into() }
}

pub(crate) async fn handle_list_volume_entries(
    replica: &Replica,
    ListVolumeEntries { known_revision, groups, fences, after }: ListVolumeEntries,
) -> Result<VolumeEntryPage, VoteError> {
    let (mut volume_ids, mut refused_volume_ids) = (Vec::new(), Vec::new());
    for (volume_id, attach_epoch) in fences {
        match replica.voter.check_fence(volume_id, attach_epoch) {
            Ok(_) => volume_ids.push(volume_id),
            Err(VoteError::NodeBehind) => return Err(VoteError::NodeBehind),
            Err(_) => refused_volume_ids.push(volume_id),
        }
    }
    let (groups, refused_groups): (Vec<_>, Vec<_>) =
        groups.into_iter().partition(|&header| replica.voter.is_voting_in(header));
    let group_ids = collect_group_ids(&groups);
    let mut visited = Vec::new();
    volume_ids.retain(|&volume_id| after.is_none_or(|key| key.volume_id <= volume_id));
    for volume_id in volume_ids {
        let scope = Scope::Volume(volume_id, StripeIndex::ZERO..StripeIndex::MAX);
        let start = after.filter(|key| key.volume_id == volume_id);
        visited.extend(replica.store.list_entries(&scope, start, VOLUME_PAGE_SIZE - visited.len()));
        if visited.len() == VOLUME_PAGE_SIZE {
            break;
        }
    }
    let next = visited.get(VOLUME_PAGE_SIZE - 1).map(|&(key, _)| key);
    let entries: Vec<_> = (visited.into_iter())
        .filter(|&(key, _)| group_ids.contains(replica.voter.compute_group_id(key).get()))
        .map(|(key, state)| replica.entries.create_entry(key, state))
        .collect();
    let update = {
        let state = replica.cluster.state();
        let mut update = state.create_update(known_revision);
        // A fence can rise to the reserved epoch without a revision.
        let refused_volumes = refused_volume_ids.iter().filter_map(|&id| state.get_volume(id));
        update.volumes.extend(refused_volumes.filter(|it| it.revision <= known_revision).cloned());
        update
    };
    // As for one group, a floor needs only the fences and these entries.
    let sequence = entries.iter().map(|entry| replica.store.get_block_sequence(entry.key)).max();
    replica.log.wait_until_durable(sequence.unwrap_or_default()).await;
    let refused_group_ids = refused_groups.iter().map(|header| header.group_id).collect();
    Ok(VolumeEntryPage { update, refused_group_ids, refused_volume_ids, entries, next })
}
