//! The certificate that every decision needs: three votes, or two whose positions are stored (R20).
//!
//! A voter whose machine is restored from an image forgets its vote. With three votes, every majority
//! still has a holder. With two, the stored position exposes the rollback before the node votes again.
//! See `journal/certificates.md`.

use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use futures::StreamExt;
use futures::future::{try_join, try_join_all};
use futures::stream::FuturesUnordered;
use qblock_protocol::message::block::Vote;
use qblock_protocol::message::position::{
    MAX_WITNESS_COUNT, StoreOnWitnesses, StorePositions, WitnessIds,
};
use qblock_protocol::message::session::{LogPosition, Witness};
use qblock_protocol::timeouts::SILENT_MEMBER_TIMEOUT;
use qblock_protocol::{Member, NodeId, guard, is_majority};
use smallvec::SmallVec;
use tokio::time::{Instant, timeout};

use crate::host_latency::{MIN_THIRD_VOTE_DELAY, compute_third_vote_delay};
use crate::{CertificateError, Cluster, is_covered};

/// A member whose silence began this long before a decision is not awaited.
const MAX_AWAITED_SILENCE: Duration = Duration::from_millis(25);

/// What a certificate needs to know about one vote.
#[derive(Clone, Copy, Debug)]
pub struct VoterPosition {
    pub member: Member,
    pub position: LogPosition,
    pub witness_ids: WitnessIds,
}

impl VoterPosition {
    pub fn from_vote<T>(member: Member, vote: &Vote<T>) -> Self {
        Self { member, position: vote.position, witness_ids: vote.witness_ids }
    }

    pub fn to_vote<T>(self, value: T) -> Vote<T> {
        Vote { position: self.position, witness_ids: self.witness_ids, value }
    }

    /// Returns whether `witness` is this position or an earlier one of the same boot.
    pub fn covers_position(self, witness: Witness) -> bool {
        is_covered(witness, self.to_witness())
    }

    pub fn to_witness(self) -> Witness {
        Witness { member: self.member, position: self.position }
    }
}

/// Whether a decision with two votes may do without the voters' witnesses and witness files.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum WitnessPolicy {
    Required,
    /// For reads, which need only two members (promise 3). Witnesses that reply are still awaited,
    /// and otherwise a leader that replies.
    IfResponsive,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Certificate {
    Complete,
    /// The witnesses or the witness file of a voter lack its position. The read may return, but it sends
    /// no commit mark, so that the next user of the record tries them again.
    WithoutWitnesses,
}

impl Cluster {
    /// Makes one attempt to store the position of each of `voters` on all of them, and on a majority of
    /// its witnesses.
    ///
    /// After an error the caller must repeat the votes: a voter may have restarted, or have other
    /// witnesses by now.
    pub async fn certify_votes(
        self: &Rc<Self>,
        voters: &[VoterPosition],
        policy: WitnessPolicy,
    ) -> Result<Certificate, CertificateError> {
        assert!(is_majority(voters.iter()), "a certificate needs a majority: voters={voters:?}");
        let positions = Vec::from_iter(voters.iter().map(|voter| voter.to_witness()));
        let witnesses =
            try_join_all(voters.iter().map(|voter| self.reach_witnesses(voter, policy)));
        let (has_files, results) =
            try_join(self.store_on_voters(&positions, policy), witnesses).await?;
        Ok(if !has_files || results.contains(&false) {
            Certificate::WithoutWitnesses
        } else {
            Certificate::Complete
        })
    }

    /// Stores the position of each of `voters` in its own witness file and on all the others. Returns
    /// `false` if `policy` has excused a file that cannot be written.
    pub async fn store_on_voters(
        self: &Rc<Self>,
        voters: &[Witness],
        policy: WitnessPolicy,
    ) -> Result<bool, CertificateError> {
        let mut calls = FuturesUnordered::new();
        for &voter in voters {
            for holder in voters {
                let is_needed = match holder.member == voter.member {
                    true => guard!("R20.witness-file"),
                    false => guard!("R20.other-voter"),
                };
                if is_needed {
                    let call = self.store_position(holder.member.node_id, voter);
                    calls.push(async move { (voter, call.await) });
                }
            }
        }
        let mut has_files = true;
        while let Some((voter, result)) = calls.next().await {
            if let Err(CertificateError::Refused { voter_id, holder_id }) = result
                && voter_id == holder_id
                && policy == WitnessPolicy::IfResponsive
                && guard!("R20.read-without-witness-file")
                && self.is_boot_running(voter).await
            {
                has_files = false;
                continue;
            }
            if result.is_err() && guard!("R9.relay-for-comparison") {
                // Voters that cannot reach each other have yet to compare their latest boots.
                voters.iter().for_each(|voter| self.start_relay(voter.member.node_id));
            }
            result?;
        }
        Ok(has_files)
    }

    /// Returns whether `voter` is still in the boot of its position. It confirms sequence 0 of that boot
    /// without writing its witness file, and no position of another boot.
    pub(crate) async fn is_boot_running(self: &Rc<Self>, voter: Witness) -> bool {
        let witness = Witness { position: LogPosition { sequence: 0, ..voter.position }, ..voter };
        let history_id = self.state().history_id();
        let request = StorePositions { history_id, positions: vec![witness] };
        self.call_node(voter.member.node_id, &request).await.is_ok_and(|reply| reply == [true])
    }

    /// Returns whether a majority of the witnesses has stored the position. If they fail or are silent,
    /// the voter tries too: the leader replaces no witness that only this process cannot reach. A read
    /// then stores the position on the leader instead.
    async fn reach_witnesses(
        self: &Rc<Self>,
        voter: &VoterPosition,
        policy: WitnessPolicy,
    ) -> Result<bool, CertificateError> {
        let mut attempt = pin!(self.store_on_witnesses(voter));
        let error = match timeout(self.compute_witness_timeout(voter), &mut attempt).await {
            Ok(Ok(())) => return Ok(true),
            Ok(Err(error)) => Some(error),
            Err(_) => None,
        };
        let request = StoreOnWitnesses { witness: voter.to_witness() };
        let is_forwarded = async {
            guard!("R20.voter-forwards")
                && matches!(self.call_node(voter.member.node_id, &request).await, Ok(true))
        };
        let is_optional =
            policy == WitnessPolicy::IfResponsive && guard!("R20.read-without-witnesses");
        match error {
            _ if is_optional => {
                let is_stored = is_forwarded.await;
                if !is_stored && guard!("R20.leader-replaces-witnesses") {
                    self.reach_leader(voter.to_witness()).await?;
                }
                Ok(is_stored)
            }
            Some(error) => is_forwarded.await.then_some(true).ok_or(error),
            None => tokio::select! {
                biased;
                true = is_forwarded => Ok(true),
                result = attempt => result.map(|()| true),
            },
        }
    }

    /// Asks a majority of the witnesses, and another one for each that fails or is late.
    async fn store_on_witnesses(
        self: &Rc<Self>,
        voter: &VoterPosition,
    ) -> Result<(), CertificateError> {
        if voter.witness_ids.is_empty() || !guard!("R20.witnesses") {
            return Ok(());
        }
        let hedge_delay = self.get_hedge_delay();
        let mut node_ids = voter.witness_ids.to_vec();
        node_ids.sort_by_cached_key(|&node_id| {
            let status = self.get_flow_status(node_id);
            let silence = status.and_then(|it| it.silence_start_time).map(|time| time.elapsed());
            (
                self.is_node_suspected(node_id) || self.get_holder_silence(node_id) > hedge_delay,
                // The third member, whose late vote is the reason for this request, can be a witness.
                silence > Some(MIN_THIRD_VOTE_DELAY),
                !self.has_queued_positions(node_id),
                self.get_host_latency(node_id),
            )
        });
        let mut missing_count = guard!("R20.witness-majority", node_ids.len() / 2 + 1, else 1);
        let hedge_delay =
            hedge_delay.max(self.compute_late_reply_delay(&node_ids[..missing_count]));
        let mut remaining_ids = node_ids.into_iter();
        let store_position = |node_id| self.store_position(node_id, voter.to_witness());
        let mut calls: FuturesUnordered<_> =
            remaining_ids.by_ref().take(missing_count).map(store_position).collect();
        while missing_count > 0 {
            let result = match remaining_ids.len() {
                0 => calls.next().await,
                _ => timeout(hedge_delay, calls.next()).await.unwrap_or(None),
            };
            match result {
                Some(Ok(())) => missing_count -= 1,
                Some(Err(error)) if calls.len() + remaining_ids.len() < missing_count => {
                    return Err(error);
                }
                _ => calls.extend(remaining_ids.next().map(store_position)),
            }
        }
        Ok(())
    }

    /// Returns whether a majority of the witnesses has stored the position. Does not wait for silent ones.
    pub async fn try_store_on_witnesses(self: &Rc<Self>, voter: &VoterPosition) -> bool {
        let attempt = timeout(self.compute_witness_timeout(voter), self.store_on_witnesses(voter));
        matches!(attempt.await, Ok(Ok(())))
    }

    /// Returns the time until a majority of the witnesses has been silent for `SILENT_MEMBER_TIMEOUT`.
    fn compute_witness_timeout(&self, voter: &VoterPosition) -> Duration {
        let mut silences: SmallVec<[_; MAX_WITNESS_COUNT]> =
            voter.witness_ids.iter().map(|&node_id| self.get_holder_silence(node_id)).collect();
        silences.sort_unstable();
        let majority_silence = silences.get(silences.len() / 2).copied().unwrap_or_default();
        SILENT_MEMBER_TIMEOUT.saturating_sub(majority_silence)
    }

    /// Call it at the second vote of a decision that started at `start_time`. Returns the time until
    /// which it waits only for the vote of `third_id`, or `None` if that node is slow or not responding.
    /// The decision then stores the positions of `voter_ids`, and takes whichever completes first.
    pub fn compute_third_vote_deadline(
        &self,
        voter_ids: impl Iterator<Item = NodeId>,
        third_id: NodeId,
        start_time: Instant,
    ) -> Option<Instant> {
        let connection = self.get_connection(third_id).filter(|it| it.is_ready())?;
        let now = Instant::now();
        let voter_latency = voter_ids.map(|node_id| self.get_host_latency(node_id)).max()?;
        let third_latency = self.get_host_latency(third_id);
        let deadline =
            now + compute_third_vote_delay(now - start_time, voter_latency, third_latency)?;
        // A node that owed a reply long before this decision is unlikely to send this one soon.
        let silence_start_time = connection.rpc().get_flow_status().silence_start_time;
        let is_silent =
            silence_start_time.is_some_and(|time| time + MAX_AWAITED_SILENCE < start_time);
        (!is_silent && guard!("R20.third-vote-delay")).then_some(deadline)
    }
}
