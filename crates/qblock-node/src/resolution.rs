//! Resolves this node's old pending records (R4), and those of uncleanly detached writers (R5).
//!
//! Each node resolves only what it holds, so the pass after an unclean detach costs one report per
//! node, whatever the number of volumes and groups.

use std::collections::{BTreeMap, BTreeSet};
use std::mem;
use std::rc::Rc;
use std::time::Duration;

use futures::future::join_all;
use futures::{StreamExt, stream};
use qblock_protocol::message::block::{CopyStatus, VerifyCopy};
use qblock_protocol::message::control::ReportResolved;
use qblock_protocol::message::repair::GroupHeader;
use qblock_protocol::timeouts::RETRY_TIMEOUT_FACTORS;
use qblock_protocol::{AttachEpoch, Ballot, BlockKey, BlockState, NodeId, QUORUM_SIZE, VolumeId};
use qblock_quorum::{QuorumError, Resolution};
use qblock_store::Scope;
use tokio::time::{Instant, sleep, timeout};

use crate::entries::MUTATIONS_PER_COMMIT;
use crate::repair::{recover_marks, synchronize_keys};
use crate::replica::Replica;

const CONCURRENT_RESOLUTIONS: usize = 16;
/// Syncs for which a live writer's record can stay pending: four for a block and its record in two
/// phases, and six for a compaction of a partner whose log is full.
const SYNCS_PER_WRITE: u32 = 10;

/// Decides which unsettled entries the node resolves itself.
struct ResolutionPlanner {
    pending_timeout: Duration,
    /// The longest recent wait for the log. It loses an eighth in each round.
    sync_duration: Duration,
    /// The highest ballot of each unsettled entry, and the time at which it was first seen.
    first_seen: BTreeMap<BlockKey, (Ballot, Instant)>,
    previous_first_seen: BTreeMap<BlockKey, (Ballot, Instant)>,
}

/// The work of one round.
#[derive(Default)]
struct Round {
    unclean_epochs: BTreeMap<VolumeId, AttachEpoch>,
    due_entries: BTreeMap<BlockKey, Ballot>,
    /// The due keys whose writer was detached uncleanly.
    unclean_keys: BTreeSet<BlockKey>,
    /// The due keys that get no prepare yet, because it would reject a writer's retry.
    deferred_keys: BTreeSet<BlockKey>,
}

impl ResolutionPlanner {
    fn new(pending_timeout: Duration) -> Self {
        Self {
            pending_timeout,
            sync_duration: Duration::ZERO,
            first_seen: BTreeMap::new(),
            previous_first_seen: BTreeMap::new(),
        }
    }

    fn record_sync(&mut self, duration: Duration) {
        self.sync_duration = duration.min(2 * self.pending_timeout).max(self.sync_duration * 7 / 8);
    }

    /// Forgets the entries that the previous round did not see.
    fn start_round(&mut self, unclean_epochs: BTreeMap<VolumeId, AttachEpoch>) -> Round {
        self.previous_first_seen = mem::take(&mut self.first_seen);
        Round { unclean_epochs, ..Round::default() }
    }

    fn handle_entry(&mut self, round: &mut Round, key: BlockKey, state: &BlockState, now: Instant) {
        let ballot = get_highest_ballot(state);
        let previous = self.previous_first_seen.remove(&key).filter(|&(seen, _)| seen == ballot);
        let first_time = previous.map_or(now, |(_, time)| time);
        self.first_seen.insert(key, (ballot, first_time));
        let is_unclean = (round.unclean_epochs.get(&key.volume_id))
            .is_some_and(|&unclean_epoch| state.record.version.attach_epoch <= unclean_epoch);
        if is_unclean {
            round.unclean_keys.insert(key);
        }
        // Readers of a torn write keep raising its promise, and cannot resolve it.
        if is_unclean || state.ballot.is_possibly_torn() || now >= first_time + self.pending_timeout
        {
            round.due_entries.insert(key, ballot);
            let is_writer_detached =
                round.unclean_epochs.get(&key.volume_id) >= Some(&ballot.attach_epoch);
            if !is_writer_detached && now < first_time + self.compute_retry_timeout(ballot) {
                round.deferred_keys.insert(key);
            }
        }
    }

    /// A retry shows that the writer is alive, and that its previous attempt needed more time. So
    /// does a write on a slow disk.
    fn compute_retry_timeout(&self, ballot: Ballot) -> Duration {
        let write_duration = self.sync_duration * SYNCS_PER_WRITE;
        write_duration
            + match ballot.get_rejection_count() {
                0 => Duration::ZERO,
                1 => self.pending_timeout * RETRY_TIMEOUT_FACTORS[0],
                _ => self.pending_timeout * RETRY_TIMEOUT_FACTORS[1],
            }
    }
}

pub(crate) fn get_highest_ballot(state: &BlockState) -> Ballot {
    state.prepared.max(state.ballot)
}

/// A promise above the accepted ballot also needs resolution: it belongs to an unfinished attempt,
/// which could still propose a record that it saw earlier.
pub(crate) fn is_unsettled(state: &BlockState) -> bool {
    !state.is_committed || state.prepared > state.ballot
}

pub(crate) async fn run_resolution(replica: Rc<Replica>) {
    let mut planner = ResolutionPlanner::new(replica.config.pending_timeout);
    loop {
        if resolve_due_entries(&replica, &mut planner).await {
            sleep(replica.scheduler.add_jitter(replica.config.retry_delay)).await;
        } else {
            replica
                .scheduler
                .wait_for_event(&replica.events.resolution_needed, replica.config.pending_timeout)
                .await;
        }
    }
}

/// Returns whether an unclean mark exists or an entry is unsettled, so that another round is due.
async fn resolve_due_entries(replica: &Replica, planner: &mut ResolutionPlanner) -> bool {
    let start_time = Instant::now();
    replica.log.wait_until_all_durable().await;
    planner.record_sync(start_time.elapsed());
    // The fences of this state refuse the dead writers before the entries are listed.
    let unclean_epochs = list_unclean_epochs(replica);
    let report = if unclean_epochs.is_empty() { None } else { create_report(replica) };

    let now = Instant::now();
    let mut round = planner.start_round(unclean_epochs);
    replica
        .entries
        .visit_entries(&Scope::Pending, |key, state| {
            planner.handle_entry(&mut round, key, &state, now)
        })
        .await;

    let unresolved_keys = resolve_entries(replica, &round).await;
    if let Some(mut report) = report {
        let blocked_ids: BTreeSet<_> = (unresolved_keys.intersection(&round.unclean_keys))
            .map(|&key| replica.voter.compute_group_id(key))
            .collect();
        report.groups.retain(|&(group_id, group_epoch)| {
            !blocked_ids.contains(&group_id)
                && replica.voter.is_voting_in(GroupHeader { group_id, group_epoch })
        });
        replica.log.wait_until_all_durable().await;
        // The next round repeats the report.
        timeout(replica.config.retry_delay * 2, replica.cluster.call_controller(&report))
            .await
            .ok();
    }
    !round.unclean_epochs.is_empty() || !planner.first_seen.is_empty()
}

fn list_unclean_epochs(replica: &Replica) -> BTreeMap<VolumeId, AttachEpoch> {
    if replica.events.are_volumes_clean.get() {
        return BTreeMap::new();
    }
    let unclean_epochs: BTreeMap<_, _> = (replica.cluster.state().iter_volumes())
        .filter_map(|volume| Some((volume.volume_id, volume.unclean_epoch?)))
        .collect();
    replica.events.are_volumes_clean.set(unclean_epochs.is_empty());
    unclean_epochs
}

/// Returns a report that names every group in which this node votes and no change is in progress.
fn create_report(replica: &Replica) -> Option<ReportResolved> {
    let member = replica.identity.get_member()?;
    let groups = (replica.voter.list_local_groups().into_iter())
        .filter(|(_, group)| group.change.is_none() && replica.identity.may_vote(group))
        .map(|(group_id, group)| (group_id, group.epoch))
        .collect();
    Some(ReportResolved { member, revision: replica.cluster.state().revision(), groups })
}

/// Settles each due key at or above its ballot, and returns the keys for which that failed.
///
/// Most entries lack only their commit mark, which one batched request per partner recovers.
async fn resolve_entries(replica: &Replica, round: &Round) -> BTreeSet<BlockKey> {
    let entries = &round.due_entries;
    let mut partner_keys = BTreeMap::<NodeId, Vec<BlockKey>>::new();
    for &key in entries.keys() {
        let group = replica.voter.get_voting_group(replica.voter.compute_group_id(key));
        for partner_id in group.iter().flat_map(|group| replica.voter.list_voting_partners(group)) {
            partner_keys.entry(partner_id).or_default().push(key);
        }
    }
    let answers = join_all(partner_keys.into_iter().map(async |(partner_id, keys)| {
        let replies = synchronize_keys(replica, partner_id, &keys).await.ok()?;
        join_all(replies.iter().map(|records| recover_marks(replica, records))).await;
        Some((replies.into_iter().flat_map(|records| records.ballots), keys))
    }));
    let (mut keys_with_majority, mut holder_counts) =
        (BTreeSet::new(), BTreeMap::<_, usize>::new());
    for (pending_ballots, keys) in answers.await.into_iter().flatten() {
        keys_with_majority.extend(keys);
        pending_ballots.for_each(|pending| *holder_counts.entry(pending).or_default() += 1);
    }

    stream::iter(entries)
        .map(async |(&key, &ballot)| {
            discard_if_torn(replica, key).await;
            let state = replica.store.get_state(key).filter(is_unsettled)?;
            // A higher ballot means that a writer or reader is at work, which is left to finish.
            let is_resolved = get_highest_ballot(&state) == ballot
                && !round.deferred_keys.contains(&key)
                && keys_with_majority.contains(&key)
                // If only the two partners have accepted it, they recover the mark from each other.
                && !(state.ballot < ballot && holder_counts.get(&(key, ballot)) >= Some(&QUORUM_SIZE))
                && resolve_entry(replica, key, &state).await;
            (!is_resolved).then_some(key)
        })
        .buffer_unordered(CONCURRENT_RESOLUTIONS)
        .filter_map(std::future::ready)
        .collect()
        .await
}

/// Discards a last write of disk format 1 of which no member has an intact copy (R17). Its writer
/// cannot connect to this release, so none can appear later. A lost member may have had one (R21).
async fn discard_if_torn(replica: &Replica, key: BlockKey) -> Option<()> {
    let state = replica.store.get_state(key)?;
    (state.ballot.is_possibly_torn() && !state.is_committed).then_some(())?;
    let group = replica.voter.get_voting_group(replica.voter.compute_group_id(key))?;
    let request = VerifyCopy { key, version: state.record.version };
    for member in group.members {
        if !replica.cluster.state().is_member_lost(member) {
            let status = replica.cluster.call_node(member.node_id, &request).await.ok()?;
            (status == CopyStatus::Absent).then_some(())?;
        }
    }
    if group.members.iter().any(|&member| replica.cluster.state().is_member_lost(member)) {
        let volume = replica.cluster.state().get_volume(key.volume_id).cloned()?;
        replica.cluster.require_block_loss(&volume, key, state.record).await.ok()?;
    }
    replica.log.wait_for_space(2, 0).await;
    tracing::warn!(%key, version = %request.version, "discarding a torn write of disk format 1");
    replica.store.discard_torn_version(key, state.ballot).ok().map(drop)
}

/// Runs both Paxos phases above the ballots of `state`. Returns whether a record was committed.
async fn resolve_entry(replica: &Replica, key: BlockKey, state: &BlockState) -> bool {
    let stored_epoch = replica
        .voter
        .get_voting_group(replica.voter.compute_group_id(key))
        .map(|group| group.epoch);
    let (lower_bound, holder) = (get_highest_ballot(state), replica.identity.get_member());
    let mut result =
        replica.cluster.resolve_with_holder(key, lower_bound, stored_epoch, holder).await;
    if let Ok(Resolution { ballot, .. }) = result {
        assert!(ballot > get_highest_ballot(state), "key={key} ballot={ballot:?} state={state:?}");
    }
    if let Err(QuorumError::PayloadUnavailable(_)) = result
        && let Some((member, state)) =
            replica.identity.get_member().zip(replica.store.get_state(key))
    {
        let (lower_bound, holder_id) = (get_highest_ballot(&state), member.node_id);
        let get_fallback = |state: &BlockState| replica.store.get_fallback_state(key, state.ballot);
        result = (replica.cluster.resolve_without_lost_version(
            key,
            lower_bound,
            holder_id,
            get_fallback,
        ))
        .await;
    }
    match result {
        Ok(resolution) => {
            replica.log.wait_for_space(MUTATIONS_PER_COMMIT, 0).await;
            replica.entries.apply_commit_mark(key, resolution.ballot);
            replica.counters.borrow_mut().resolved_block_count += 1;
            true
        }
        Err(error) => {
            tracing::debug!(%key, %error, "resolution failed");
            false
        }
    }
}

#[cfg(test)]
mod tests {
    use qblock_protocol::{BlockIndex, LayerId, Record, RecordKind, Version};

    use super::{
        AttachEpoch, BlockKey, BlockState, Duration, Instant, ResolutionPlanner, VolumeId,
    };

    const KEY: BlockKey = BlockKey {
        volume_id: VolumeId::ZERO,
        block_index: BlockIndex::ZERO,
        layer_id: LayerId::ZERO,
    };
    const TIMEOUT: Duration = Duration::from_secs(2);

    /// Runs a round that finds a pending write of attach epoch 3, and returns whether it is due.
    fn is_due(
        planner: &mut ResolutionPlanner,
        sequence: u64,
        unclean_epoch: u32,
        now: Instant,
    ) -> bool {
        let version = Version { attach_epoch: AttachEpoch::new(3), sequence };
        let record = Record { version, kind: RecordKind::Payload };
        let state = BlockState { ballot: version.to_ballot(), record, ..BlockState::UNWRITTEN };
        let mut round =
            planner.start_round([(KEY.volume_id, AttachEpoch::new(unclean_epoch))].into());
        planner.handle_entry(&mut round, KEY, &state, now);
        round.due_entries.contains_key(&KEY)
    }

    #[test]
    fn resolves_entry_once_its_ballot_is_unchanged_for_timeout() {
        let (mut planner, start_time) = (ResolutionPlanner::new(TIMEOUT), Instant::now());

        let results = [(1, 0), (2, 1), (2, 2)].map(|(sequence, count)| {
            is_due(&mut planner, sequence, 0, start_time + TIMEOUT * count)
        });

        assert_eq!(results, [false, false, true]);
    }

    /// Returns the seconds for which a write of attach epoch 3 over an absent record is deferred.
    fn measure_deferral(rejection_count: usize, unclean_epoch: u32) -> Option<u64> {
        let version = Version { attach_epoch: AttachEpoch::new(3), sequence: 1 };
        let prepared =
            (0..rejection_count).fold(version.to_ballot(), |ballot, _| ballot.to_retry(version));
        let state = BlockState { prepared, ..BlockState::UNWRITTEN };
        let (mut planner, start_time) = (ResolutionPlanner::new(TIMEOUT), Instant::now());
        (0..60).find(|&seconds| {
            let mut round =
                planner.start_round([(KEY.volume_id, AttachEpoch::new(unclean_epoch))].into());
            planner.handle_entry(
                &mut round,
                KEY,
                &state,
                start_time + Duration::from_secs(seconds),
            );
            round.due_entries.contains_key(&KEY) && !round.deferred_keys.contains(&KEY)
        })
    }

    #[test]
    fn defers_prepare_above_retry_unless_its_writer_is_detached() {
        assert_eq!([0, 1, 2, 9].map(|count| measure_deferral(count, 2)), [0, 8, 32, 32].map(Some));
        assert_eq!(measure_deferral(2, 3), Some(0));
    }

    #[test]
    fn defers_prepare_for_several_syncs_of_slow_disk() {
        let mut planner = ResolutionPlanner::new(TIMEOUT);
        let ballot = Version { attach_epoch: AttachEpoch::new(3), sequence: 1 }.to_ballot();

        planner.record_sync(Duration::from_secs(3));

        assert_eq!(planner.compute_retry_timeout(ballot), Duration::from_secs(30));
    }

    #[test]
    fn resolves_write_of_unclean_attachment_at_once() {
        let results = [2, 3]
            .map(|epoch| is_due(&mut ResolutionPlanner::new(TIMEOUT), 1, epoch, Instant::now()));

        assert_eq!(results, [false, true]);
    }
}
