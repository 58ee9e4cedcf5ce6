//! Telling the leader of the changes of claims, in batches.

use std::cell::{Cell, RefCell};
use std::rc::{Rc, Weak};

use qblock_protocol::guard;
use qblock_protocol::message::control::{ClaimStatus, ReportClaims};

use super::{ClaimTable, LocalClaim, Validity};
use crate::ClientKind;
use crate::context::ClientContext;
use crate::entry_push::push_to_any_group;
use crate::handle::HandleState;
use crate::shared_call::SharedCall;

#[derive(Default)]
pub(super) struct ReportState {
    call: SharedCall<bool>,
    pub sequence: Cell<u64>,
    /// The handles that were opened without the leader, and have no `open_revision` yet.
    undated_handles: RefCell<Vec<Weak<HandleState>>>,
}

impl ClaimTable {
    /// Makes the next successful report set the handle's `open_revision`.
    pub fn add_undated_handle(&self, handle: &Rc<HandleState>) {
        handle.open_revision.set(None);
        let mut handles = self.report.undated_handles.borrow_mut();
        handles.retain(|other| other.strong_count() > 0);
        handles.push(Rc::downgrade(handle));
        self.request_report();
    }

    pub fn has_unreported_changes(&self) -> bool {
        !self.unreported_ends.borrow().is_empty()
            || !self.report.undated_handles.borrow().is_empty()
            || self.claims.borrow().values().any(|claim| !claim.is_reported())
    }
}

impl ClientContext {
    /// Returns whether the leader has recorded all changes from before the call, and the cached state has
    /// the result. It fails at once while the leader is silent.
    pub async fn report_claims(&self) -> bool {
        let send_report = async {
            self.update_claims();
            self.start_storing_claims();
            if !self.claims.has_unreported_changes() {
                return true;
            }
            tokio::select! {
                biased;
                () = self.leader_contact.wait_until_silent() => false,
                is_recorded = self.send_changes() => is_recorded,
            }
        };
        self.claims.report.call.run_call(send_report).await
    }

    async fn send_changes(&self) -> bool {
        let ClaimTable { claims, unreported_ends, report, .. } = &self.claims;
        let undated_handles = report.undated_handles.borrow().clone();
        let mut changes = unreported_ends.borrow().clone();
        let (end_count, mut sent_claims) = (changes.len(), Vec::new());
        for claim in claims.borrow().values() {
            let Some(status) = claim.unreported_status.get() else { continue };
            claim.may_be_recorded.set(true);
            // `Displaced` has no revision, which a later process needs to recognize a revert.
            if let (ClaimStatus::Displaced, Some(entry_revision)) =
                (status, claim.start_revision.get())
            {
                changes.push(claim.create_change(ClaimStatus::Opened { entry_revision }));
            }
            changes.push(claim.create_change(status));
            sent_claims.push((Rc::clone(claim), claim.change_count.get()));
        }
        if !changes.is_empty() {
            let may_add_claim =
                changes[end_count..].iter().any(|change| change.status != ClaimStatus::Adopted);
            report.sequence.update(|sequence| sequence + 1);
            let request = ReportClaims {
                holder: self.holder.clone(),
                history_id: self.cluster.state().get_fixed_history_id(),
                sequence: report.sequence.get(),
                is_read_only: self.config.kind == ClientKind::ReadOnly,
                is_gateway: self.is_gateway(),
                changes,
            };
            let update = match self.cluster.call_controller(&request).await {
                Ok(Ok(update)) => update,
                result => {
                    tracing::debug!(error = ?result.map(Result::err), "cannot report the claims");
                    return false;
                }
            };
            self.cluster.merge_signed_state(update.clone());
            // Controllers that have lost their disks, and do not know it yet, record it in an empty catalog.
            if update.decode().history_id != self.cluster.state().history_id() {
                return false;
            }
            unreported_ends.borrow_mut().drain(..end_count);
            let is_stored = !may_add_claim
                || !guard!("W2.nodes-store-claim")
                || push_to_any_group(&self.cluster, update).await;
            if !is_stored {
                tracing::warn!(
                    "no group has stored the new claims, so a rebuild of the controllers can lose them"
                );
            }
            let mut is_complete = true;
            for (claim, change_count) in sent_claims {
                // Only the claim file is certain to keep it: these controllers can be empty, or be lost next.
                let stays_in_file = !is_stored
                    && self.is_gateway()
                    && claim.has_unreported_open()
                    && guard!("W5.claim-file-awaits-nodes");
                is_complete &= !stays_in_file
                    && self.complete_report(&claim, claim.change_count.get() == change_count);
            }
            self.update_claims();
            self.start_storing_claims();
            if !is_complete {
                return false;
            }
        }
        undated_handles.is_empty() || self.date_handles(&undated_handles).await
    }

    /// Finds the result of a report in the cached state. `is_current` is whether it had the latest status.
    ///
    /// Returns `false` if the claim must be reported again: a gateway's client that is already served keeps
    /// its claim, and its record in the claim file, until the catalog is seen to have it.
    fn complete_report(&self, claim: &LocalClaim, is_current: bool) -> bool {
        if claim.validity.get() == Validity::Ended {
            return true;
        }
        let (state, was_leaderless) = (self.cluster.state(), claim.has_unreported_open());
        if let Some(entry) = state.get_volume(claim.target.volume_id)
            && let Some(recorded) = entry.find_claim(claim.claim_id.get())
        {
            claim.adopt_record(recorded, Some(entry));
        } else if let Some(recorded) = self.get_gateway_name().and_then(|name| {
            state.find_gateway_claim(name, &claim.volume_name, claim.snapshot_name.as_deref())
        }) {
            claim.adopt_record(recorded, state.find_volume(&claim.volume_name).map(AsRef::as_ref));
        } else if was_leaderless && self.is_gateway() {
            return false;
        } else if is_current {
            claim.record.set(None);
            claim.validity.set(Validity::Ended);
        }
        if is_current {
            claim.unreported_status.set(None);
        }
        let current_target = (claim.record.get()).and_then(|record| {
            state.get_volume(record.volume_id)?.find_target(claim.snapshot_name.as_deref())
        });
        if was_leaderless && current_target.is_some_and(|target| target != claim.target) {
            claim.is_late.set(guard!("W5.late-claim-stays-in-file"));
        }
        true
    }

    async fn date_handles(&self, handles: &[Weak<HandleState>]) -> bool {
        if !self.fetch_leader_state().await {
            return false;
        }
        for handle in handles.iter().filter_map(Weak::upgrade) {
            let entry = self.get_volume(handle.volume_id).unwrap_or_default();
            handle.open_revision.set(Some(entry.revision));
        }
        let is_undated = |handle: Rc<HandleState>| handle.open_revision.get().is_none();
        self.claims
            .report
            .undated_handles
            .borrow_mut()
            .retain(|handle| handle.upgrade().is_some_and(is_undated));
        true
    }
}
