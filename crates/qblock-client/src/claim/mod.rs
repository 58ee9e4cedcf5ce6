//! The claims under which this client has bare names open (W2 to W5).
//!
//! The table has the claims that are in use, and those with something to report. Any other claim that
//! the catalog has for this gateway has lost a client, for example with an earlier process.

mod local_claim;
mod report;
mod saved_claims;
mod store;
mod unclosed_ids;

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::rc::Rc;

use qblock_protocol::message::control::{ClaimChange, ClaimStatus, OpenTarget, OpenTargets};
use qblock_protocol::{
    AccessRefusal, Claim, ClaimId, ClientHistory, ClusterState, ExportTarget, VolumeEntry,
    VolumeId, guard,
};
use tokio::sync::Notify;

use self::local_claim::EARLIER_LOSS_SEQUENCE;
pub(crate) use self::local_claim::{LocalClaim, Validity};
use self::report::ReportState;
pub(crate) use self::saved_claims::{SavedClaims, SavedHandle};
use self::store::StoreState;
pub use self::store::{ClaimStore, StoredClaim};
use self::unclosed_ids::UnclosedIds;
use crate::context::ClientContext;
use crate::handle::Identity;
use crate::{ClientKind, ExportName};

#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct ClaimKey {
    volume_name: String,
    snapshot_name: Option<String>,
    /// `None` for a gateway, whose claim stays with the name (W4).
    target: Option<ExportTarget>,
}

#[derive(Default)]
pub(crate) struct ClaimTable {
    claims: RefCell<BTreeMap<ClaimKey, Rc<LocalClaim>>>,
    /// The ends that the leader has yet to learn, oldest first.
    unreported_ends: RefCell<Vec<ClaimChange>>,
    pub unclosed_ids: RefCell<UnclosedIds>,
    sequence: Cell<u64>,
    report: ReportState,
    store: StoreState,
    report_requested: Notify,
}

impl ClaimTable {
    pub fn take_sequence(&self) -> u64 {
        self.sequence.update(|sequence| sequence.max(EARLIER_LOSS_SEQUENCE) + 1);
        self.sequence.get()
    }

    /// Has the session update and report the claims in the background.
    pub fn request_report(&self) {
        self.report_requested.notify_one();
    }

    pub async fn wait_for_report_request(&self) {
        self.report_requested.notified().await;
    }

    pub fn has_unreported_open(&self) -> bool {
        self.claims.borrow().values().any(|claim| claim.has_unreported_open())
    }

    /// Returns whether another session of this gateway would take a claim on `volume_name` for lost.
    pub fn contains_name(&self, volume_name: &str) -> bool {
        let first_key =
            ClaimKey { volume_name: volume_name.into(), snapshot_name: None, target: None };
        (self.claims.borrow().range(first_key..).next())
            .is_some_and(|(key, _)| key.volume_name == volume_name)
            || self.unreported_ends.borrow().iter().any(|end| end.volume_name == volume_name)
    }

    /// Lists the claims that have a handle, on the volume or on its present name.
    pub fn list_connected_ids(&self, volume_id: VolumeId) -> Vec<ClaimId> {
        let is_related = |claim: &LocalClaim| {
            claim.target.volume_id == volume_id
                || claim.record.get().is_some_and(|record| record.volume_id == volume_id)
        };
        (self.claims.borrow().values())
            .filter(|claim| is_related(claim) && claim.has_handle())
            .map(|claim| claim.claim_id.get())
            .collect()
    }

    /// Lists what is in use, or has a lost client of which the controllers may know nothing.
    pub fn list_open_targets(&self) -> OpenTargets {
        let mut targets = OpenTargets::new();
        let claims = self.claims.borrow();
        for claim in
            claims.values().filter(|claim| claim.has_handle() || claim.has_unreported_open())
        {
            let target =
                if claim.snapshot_name.is_some() { OpenTarget::Snapshot } else { OpenTarget::Head };
            let entry = targets.entry(claim.target.volume_id).or_insert(target);
            *entry = target.max(*entry);
        }
        targets
    }
}

impl ClientContext {
    /// Returns `None` for a client whose claims are its session's.
    fn get_gateway_name(&self) -> Option<&str> {
        self.is_gateway().then_some(&self.holder.name)
    }

    fn create_claim_key(
        &self,
        volume_name: &str,
        snapshot_name: Option<&str>,
        target: ExportTarget,
    ) -> ClaimKey {
        ClaimKey {
            volume_name: volume_name.into(),
            snapshot_name: snapshot_name.map(str::to_owned),
            target: (!self.is_gateway()).then_some(target),
        }
    }

    fn insert_claim(&self, claim: &Rc<LocalClaim>) {
        let key =
            self.create_claim_key(&claim.volume_name, claim.snapshot_name.as_deref(), claim.target);
        self.claims.claims.borrow_mut().insert(key, Rc::clone(claim));
    }

    fn find_local_claim(&self, name: &ExportName, target: ExportTarget) -> Option<Rc<LocalClaim>> {
        let key = self.create_claim_key(&name.volume_name, name.snapshot_name.as_deref(), target);
        self.claims.claims.borrow().get(&key).cloned()
    }

    /// Finds this gateway's claim in the catalog, unless this session has ended it.
    fn find_recorded_claim(&self, name: &ExportName) -> Option<Claim> {
        let (state, ends) = (self.cluster.state(), self.claims.unreported_ends.borrow());
        let claim = state.find_gateway_claim(
            self.get_gateway_name()?,
            &name.volume_name,
            name.snapshot_name.as_deref(),
        )?;
        ends.iter().all(|end| end.claim_id != claim.claim_id).then(|| claim.clone())
    }

    /// Fails if a client of this gateway can expect other data than `target` under the bare name (W4).
    pub fn check_claim_target(
        &self,
        name: &ExportName,
        target: ExportTarget,
    ) -> Result<(), AccessRefusal> {
        self.update_claims();
        let local_target = self.find_local_claim(name, target).map(|claim| claim.target);
        let recorded_target = self.find_recorded_claim(name).map(|claim| claim.target);
        if guard!("W4.refuse-reused-name")
            && local_target.into_iter().chain(recorded_target).any(|other| other != target)
        {
            let (name, gateway_name) = (name.to_string(), self.holder.name.clone());
            return Err(AccessRefusal::NameReused { name, gateway_name });
        }
        Ok(())
    }

    /// Returns the claim for a new handle, which the caller must add before it awaits anything.
    pub fn acquire_claim(
        &self,
        name: &ExportName,
        entry: &VolumeEntry,
        target: ExportTarget,
    ) -> Rc<LocalClaim> {
        if let Some(claim) = self.find_local_claim(name, target) {
            return claim;
        }
        let claim = LocalClaim::new(ClaimChange {
            claim_id: ClaimId::new(self.cluster.generate_random()),
            volume_name: name.volume_name.clone(),
            snapshot_name: name.snapshot_name.clone(),
            target,
            status: ClaimStatus::Opening,
            client_history: ClientHistory::default(),
        });
        if let Some(recorded) = self.find_recorded_claim(name) {
            claim.adopt_record(&recorded, Some(entry));
            claim.set_status(ClaimStatus::Adopted);
        }
        self.insert_claim(&claim);
        claim
    }

    /// Applies the cached catalog and the ends of handles to the table.
    pub fn update_claims(&self) {
        let (state, gateway_name) = (self.cluster.state(), self.get_gateway_name());
        let mut successors = Vec::new();
        self.claims.claims.borrow_mut().retain(|_, claim| {
            claim.observe_catalog(&state, gateway_name);
            if claim.validity.get() == Validity::Ended {
                successors.extend(self.create_successor(claim, &state));
                return false;
            }
            if claim.can_end() {
                claim.validity.set(Validity::Ended);
                if claim.may_be_recorded.get() {
                    self.claims
                        .unreported_ends
                        .borrow_mut()
                        .push(claim.create_change(ClaimStatus::Ended));
                }
                return false;
            }
            claim.has_handle()
                || !claim.has_lost_client()
                || !claim.is_reported()
                || claim.to_stored().is_some()
        });
        successors.iter().for_each(|claim| self.insert_claim(claim));
    }

    /// Gives a new claim to the handles of `ended` if they are a read-only client's. The controllers end
    /// such a claim when its session is silent.
    fn create_successor(&self, ended: &LocalClaim, state: &ClusterState) -> Option<Rc<LocalClaim>> {
        let (entry, handles) = (state.get_volume(ended.target.volume_id)?, ended.list_handles());
        if handles.is_empty()
            || self.config.kind != ClientKind::ReadOnly
            || ended.record.get().is_none()
            || entry.find_target(ended.snapshot_name.as_deref()) != Some(ended.target)
        {
            return None;
        }
        let claim_id = ClaimId::new(self.cluster.generate_random());
        let client_history = ClientHistory::default();
        let claim = LocalClaim::new(ClaimChange {
            claim_id,
            client_history,
            ..ended.create_change(ClaimStatus::Opening)
        });
        claim.start_revision.set(ended.start_revision.get());
        for handle in &handles {
            handle.identity.replace(Identity::Claim(Rc::clone(&claim)));
            self.claims.add_undated_handle(handle);
            claim.add_handle(handle);
        }
        Some(claim)
    }
}
