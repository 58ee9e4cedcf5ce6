//! The start and end of claims (W2, W5).

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;

use qblock_protocol::message::control::{ClaimChange, ClaimStatus, ReportClaims};
use qblock_protocol::{
    Claim, ClaimState, ClientHistory, Holder, Revision, Role, VolumeEntry, guard,
};

use super::{find_head_claim, restore_closed_claims, set_claim_state};
use crate::machine::StateMachine;

/// Beyond this many sessions, a delayed duplicate from the least recent one is no longer recognized.
const MAX_SESSION_COUNT: usize = 16_384;

/// The sequence of each session's latest report, and the revision at which it arrived.
pub(in crate::machine) type ReportSequences = BTreeMap<Holder, (u64, Revision)>;

/// The sender of a report, and the revision that the report takes.
struct Reporter<'a> {
    session: &'a Holder,
    is_gateway: bool,
    is_read_only: bool,
    revision: Revision,
}

impl StateMachine {
    pub(in crate::machine) fn apply_claim_report(
        &mut self,
        report: ReportClaims,
        is_gateway: bool,
    ) {
        let ReportClaims { holder, sequence, is_read_only, changes, .. } = report;
        let is_removed =
            is_gateway && self.cluster().revocations().contains(Role::Gateway, &holder.name);
        if is_removed || !self.record_sequence(&holder, sequence) {
            return;
        }
        let revision = self.state.get_next_revision();
        let is_read_only = is_read_only && !is_gateway;
        let reporter = Reporter { session: &holder, is_gateway, is_read_only, revision };
        let (mut volumes, mut former_claims) = (BTreeMap::new(), None);
        for change in &changes {
            match self.find_claimed_volume(change, is_gateway) {
                Some(volume) => {
                    let updated = (volumes.entry(volume.volume_id))
                        .or_insert_with(|| restore_closed_claims(volume));
                    reporter.apply_change(change, &mut updated.claims, Some(volume));
                    if change.status == ClaimStatus::Ended
                        && find_head_claim(updated, &holder.name).is_none()
                    {
                        // The bare name's guest has disconnected in order (W6).
                        (updated.migration_sources).retain(|it| {
                            it.attachment_id.is_some() || it.gateway_name != holder.name
                        });
                    }
                }
                None if is_gateway => {
                    let table = former_claims
                        .get_or_insert_with(|| self.cluster().gateways().value.clone());
                    let claims = table.former_claims.entry(change.volume_name.clone()).or_default();
                    reporter.apply_change(change, claims, None);
                }
                None => {}
            }
        }
        volumes.retain(|&volume_id, volume| {
            self.cluster().get_volume(volume_id).is_none_or(|it| **it != *volume)
        });
        self.state.publish_volumes(volumes.into_values());
        if let Some(table) = former_claims {
            self.publish_gateway_table(table);
        }
    }

    /// A gateway's claim belongs to a name, and any other to a volume.
    pub fn find_claimed_volume(
        &self,
        change: &ClaimChange,
        is_gateway: bool,
    ) -> Option<&VolumeEntry> {
        let volume = match is_gateway {
            true => self.state.find_volume(&change.volume_name),
            false => self.cluster().get_volume(change.target.volume_id),
        };
        volume.map(AsRef::as_ref)
    }

    /// Returns `false` for a delayed duplicate.
    fn record_sequence(&mut self, session: &Holder, sequence: u64) -> bool {
        let record = (sequence, self.cluster().revision());
        match self.report_sequences.entry(session.clone()) {
            Entry::Occupied(entry) if guard!("W2.report-sequence") && entry.get().0 >= sequence => {
                return false;
            }
            entry => _ = entry.insert_entry(record),
        }
        if self.report_sequences.len() > MAX_SESSION_COUNT {
            let oldest = self.report_sequences.iter().min_by_key(|(_, (_, revision))| revision);
            let oldest = oldest.expect("the table is not empty").0.clone();
            self.report_sequences.remove(&oldest);
        }
        true
    }

    /// Ends the selected claims of every volume and former name.
    pub(in crate::machine) fn end_claims(&mut self, is_selected: impl Fn(&Claim) -> bool) {
        let volumes = self.cluster().iter_volumes();
        let volumes = volumes
            .filter(|volume| volume.claims.iter().chain(&volume.closed_claims).any(&is_selected));
        let mut volumes: Vec<_> = volumes.map(|volume| restore_closed_claims(volume)).collect();
        for volume in &mut volumes {
            volume.claims.retain(|claim| !is_selected(claim));
        }
        self.state.publish_volumes(volumes);
        let mut table = self.cluster().gateways().value.clone();
        table.former_claims.values_mut().for_each(|it| it.retain(|claim| !is_selected(claim)));
        self.publish_gateway_table(table);
    }

    /// Iterates over the claims that end with their session. Their owners are no gateways, and can
    /// only read or import, so no acknowledged data depends on them.
    pub fn iter_leased_claims(&self) -> impl Iterator<Item = &Claim> {
        (self.cluster().iter_volumes())
            .flat_map(|volume| volume.claims.iter().filter(|claim| is_leased(volume, claim)))
    }
}

fn is_leased(volume: &VolumeEntry, claim: &Claim) -> bool {
    !claim.is_gateway && (claim.is_read_only || !claim.state.is_active() || volume.is_incomplete)
}

impl Reporter<'_> {
    /// Applies `change` to the `claims` of its name. `volume` has that name, if any does.
    fn apply_change(
        &self,
        change: &ClaimChange,
        claims: &mut Vec<Claim>,
        volume: Option<&VolumeEntry>,
    ) {
        if change.status == ClaimStatus::Ended {
            return self.end_claim(change, claims);
        }
        let volume = volume.filter(|volume| {
            !volume.is_deleting()
                && volume.find_target(change.snapshot_name.as_deref()) == Some(change.target)
        });
        let Some(claim) = self.find_or_insert_claim(change, claims, volume) else { return };
        claim.owner = self.session.clone();
        claim.client_history = claim.client_history.max(change.client_history);
        let is_stale = match (change.status, volume) {
            (ClaimStatus::Opening | ClaimStatus::Adopted | ClaimStatus::Ended, _) => false,
            (_, None) => {
                // The gateway must refuse the name while that client can reconnect (W4).
                claim.target = change.target;
                true
            }
            (ClaimStatus::Displaced, _) => true,
            (ClaimStatus::Opened { entry_revision }, Some(volume)) => {
                let is_recorded_writer = (volume.find_claim(claim.claim_id))
                    .is_some_and(|recorded| recorded.state == ClaimState::Writer);
                guard!("W5.late-claim")
                    && claim.is_head()
                    && entry_revision < volume.writer_revision
                    && !is_recorded_writer
            }
        };
        if is_stale {
            set_claim_state(claim, ClaimState::Displaced);
            if let ClaimStatus::Opened { entry_revision } = change.status
                && guard!("W5.late-claim-keeps-open-revision")
            {
                claim.revision = claim.revision.min(entry_revision);
            }
        }
    }

    fn end_claim(&self, change: &ClaimChange, claims: &mut Vec<Claim>) {
        claims.retain_mut(|claim| {
            if (claim.claim_id, &claim.owner) != (change.claim_id, self.session) {
                return true;
            }
            // A gateway of an earlier build reports the end of a claim that has lost a QEMU.
            claim.client_history = claim.client_history.max(change.client_history);
            (claim.state == ClaimState::Locked && guard!("W3.lock-outlasts-clients"))
                || (claim.client_history == ClientHistory::Lost
                    && guard!("W2.loss-outlasts-report"))
        });
    }

    /// `volume` is `None` if the name has another target than that of `change`.
    fn find_or_insert_claim<'a>(
        &self,
        change: &ClaimChange,
        claims: &'a mut Vec<Claim>,
        volume: Option<&VolumeEntry>,
    ) -> Option<&'a mut Claim> {
        let index = claims.iter().position(|claim| {
            claim.is_owned_by(self.session, self.is_gateway)
                && claim.snapshot_name == change.snapshot_name
                && (self.is_gateway || claim.claim_id == change.claim_id)
        });
        if let Some(index) = index {
            return Some(&mut claims[index]);
        }
        if change.status == ClaimStatus::Adopted
            || (volume.is_none() && (change.status == ClaimStatus::Opening || !self.is_gateway))
            || claims.iter().any(|claim| claim.claim_id == change.claim_id)
        {
            return None;
        }
        // A holder writes without another `AttachWriter`, also through a later connection.
        let is_writer = volume.is_some_and(|volume| {
            volume.holder.as_ref() == Some(self.session)
                && volume.attachments.is_empty()
                && change.snapshot_name.is_none()
        });
        claims.push(Claim {
            claim_id: change.claim_id,
            owner: self.session.clone(),
            is_gateway: self.is_gateway,
            is_read_only: self.is_read_only,
            snapshot_name: change.snapshot_name.clone(),
            target: change.target,
            revision: self.revision,
            state: if is_writer { ClaimState::Writer } else { ClaimState::Reader },
            client_history: change.client_history,
            overlaps_writer: false,
        });
        claims.last_mut()
    }
}
