//! The claims that a gateway keeps on its own disk, because the catalog may lack them (W5).

use std::cell::{OnceCell, RefCell};
use std::io;
use std::time::Duration;

use futures::future::LocalBoxFuture;
use qblock_protocol::message::control::{ClaimChange, ClaimStatus};
use qblock_protocol::{Revision, VolumeEntry, VolumeId, guard};
use serde::{Deserialize, Serialize};
use tokio::time::timeout;

use super::{LocalClaim, Validity};
use crate::context::ClientContext;

/// Time after which an open continues without the file, and can only read.
const STORE_TIMEOUT: Duration = Duration::from_secs(2);

/// One session's access to its gateway's claim file.
pub trait ClaimStore {
    /// Replaces this session's claims. The call submits them, and the result tells when they are durable.
    fn store_claims(&self, claims: Vec<StoredClaim>) -> LocalBoxFuture<'static, io::Result<()>>;

    /// Returns whether the latest claims of any session of the gateway include an unreported one.
    fn has_unreported_claims(&self) -> bool;
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StoredClaim {
    pub change: ClaimChange,
    /// Set once `change` has been reported.
    record: Option<ClaimRecord>,
    /// See `LocalClaim::start_revision`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    start_revision: Option<Revision>,
}

/// An entry that has contained a claim. A later revision of it without the claim shows the claim's end.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct ClaimRecord {
    pub volume_id: VolumeId,
    pub revision: Revision,
}

#[derive(Default)]
pub(super) struct StoreState {
    store: OnceCell<Box<dyn ClaimStore>>,
    submitted_claims: RefCell<Vec<StoredClaim>>,
}

impl StoredClaim {
    pub fn new_unreported(change: ClaimChange) -> Self {
        Self { change, record: None, start_revision: None }
    }

    pub fn is_reported(&self) -> bool {
        self.record.is_some()
    }
}

impl ClaimRecord {
    pub fn new(entry: &VolumeEntry) -> Self {
        Self { volume_id: entry.volume_id, revision: entry.revision }
    }
}

impl LocalClaim {
    /// Returns `None` if the claim does not belong in the file.
    pub(super) fn to_stored(&self) -> Option<StoredClaim> {
        let (status, record) = match self.unreported_status.get() {
            Some(status) if self.has_unreported_open() => (status, None),
            _ => (ClaimStatus::Displaced, Some(self.record.get().filter(|_| self.is_late.get())?)),
        };
        let start_revision = self.start_revision.get();
        Some(StoredClaim { change: self.create_change(status), record, start_revision })
    }
}

impl ClientContext {
    /// `claims` are those that an earlier process has stored. Their clients are lost.
    pub fn set_claim_store(&self, store: Box<dyn ClaimStore>, claims: Vec<StoredClaim>) {
        assert!(self.claims.store.store.set(store).is_ok(), "the client already has a claim store");
        self.claims.store.submitted_claims.replace(claims.clone());
        for StoredClaim { change, record, start_revision } in
            claims.into_iter().filter(|_| guard!("W5.claim-file"))
        {
            let history = change.client_history;
            let claim = LocalClaim::new(change);
            claim.record_earlier_loss(history);
            claim.may_be_recorded.set(true);
            claim.start_revision.set(start_revision);
            if record.is_some() {
                claim.unreported_status.set(None);
                claim.record.set(record);
                claim.is_late.set(true);
            }
            self.insert_claim(&claim);
        }
        self.claims.request_report();
    }

    /// Returns whether the controllers may lack a claim of this session, or of another one of its gateway.
    pub fn may_have_unknown_claims(&self) -> bool {
        self.claims.has_unreported_open()
            || self.claims.store.store.get().is_some_and(|store| store.has_unreported_claims())
    }

    /// Makes `claim` durable, or else displaces it.
    pub async fn store_claim(&self, claim: &LocalClaim) {
        let Some(store) = self.claims.store.store.get() else { return };
        let claims = self.list_stored_claims();
        self.claims.store.submitted_claims.replace(claims.clone());
        let result = timeout(STORE_TIMEOUT, store.store_claims(claims)).await;
        if let Err(error) = result.unwrap_or_else(|elapsed| Err(elapsed.into()))
            && guard!("W5.unstored-claim-is-displaced")
            && claim.has_unreported_open()
            && claim.validity.get() == Validity::Valid
        {
            let volume = &claim.volume_name;
            tracing::warn!(volume, %error, "cannot write the claim file, so this export can only be read");
            claim.displace_claim();
        }
    }

    /// Submits the claims if they have changed. A crash before the write only makes a claim lost.
    pub(super) fn start_storing_claims(&self) {
        let Some(store) = self.claims.store.store.get() else { return };
        let claims = self.list_stored_claims();
        if self.claims.store.submitted_claims.replace(claims.clone()) != claims {
            drop(store.store_claims(claims));
        }
    }

    fn list_stored_claims(&self) -> Vec<StoredClaim> {
        self.claims.claims.borrow().values().filter_map(|claim| claim.to_stored()).collect()
    }
}
