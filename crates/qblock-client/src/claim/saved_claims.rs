//! The claims and handles of a saved session. A reload ends no claim and loses no client (W2).

use std::cell::{Cell, RefCell};
use std::rc::Rc;

use qblock_protocol::message::control::ClaimChange;
use qblock_protocol::{AttachmentId, ClusterVersion, Revision, VolumeId, guard};
use serde::{Deserialize, Serialize};

use super::local_claim::SavedClaim;
use super::{LocalClaim, StoredClaim, UnclosedIds, Validity};
use crate::context::ClientContext;
use crate::handle::{HandleState, Identity};

#[derive(Serialize, Deserialize)]
pub(crate) struct SavedClaims {
    claims: Vec<SavedClaim>,
    stored_claims: Vec<StoredClaim>,
    unreported_ends: Vec<ClaimChange>,
    sequence: u64,
    report_sequence: u64,
    /// The closed handles that a request still refers to. Their end can record a lost client.
    abandoned_handles: Vec<SavedHandle>,
    /// Empty at cluster version 4, whose previous executable must still be able to continue the session.
    #[serde(default, skip_serializing_if = "UnclosedIds::is_empty")]
    unclosed_ids: UnclosedIds,
}

#[derive(Serialize, Deserialize)]
enum SavedIdentity {
    Attachment(AttachmentId),
    /// Unless it has ended, it is also in the table.
    Claim(Box<SavedClaim>),
}

#[derive(Serialize, Deserialize)]
pub(crate) struct SavedHandle {
    volume_id: VolumeId,
    identity: SavedIdentity,
    is_reconnecting: bool,
    open_sequence: u64,
    end_sequence: Option<u64>,
    is_lost: bool,
    open_revision: Option<Revision>,
    is_writer: bool,
}

impl SavedClaims {
    pub fn list_stored_claims(&self) -> Vec<StoredClaim> {
        self.stored_claims.clone()
    }
}

impl HandleState {
    pub fn save_handle(&self) -> SavedHandle {
        SavedHandle {
            volume_id: self.volume_id,
            identity: match &*self.identity.borrow() {
                Identity::Attachment(attachment_id) => SavedIdentity::Attachment(*attachment_id),
                Identity::Claim(claim) => SavedIdentity::Claim(claim.save_claim().into()),
            },
            is_reconnecting: self.is_reconnecting,
            open_sequence: self.open_sequence,
            end_sequence: self.end_sequence.get(),
            is_lost: self.is_lost.get(),
            open_revision: self.open_revision.get(),
            is_writer: self.is_writer.get(),
        }
    }
}

impl ClientContext {
    pub fn save_claims(&self) -> SavedClaims {
        let claims = self.claims.claims.borrow();
        let handles = claims.values().flat_map(|claim| claim.list_handles());
        SavedClaims {
            claims: claims.values().map(|claim| claim.save_claim()).collect(),
            stored_claims: claims.values().filter_map(|claim| claim.to_stored()).collect(),
            unreported_ends: self.claims.unreported_ends.borrow().clone(),
            sequence: self.claims.sequence.get(),
            report_sequence: self.claims.report.sequence.get(),
            abandoned_handles: (handles.filter(|handle| handle.is_abandoned()))
                .map(|handle| handle.save_handle())
                .collect(),
            unclosed_ids: match self.cluster.state().cluster_version() >= ClusterVersion::V5
                && guard!("W6.reload-keeps-lost-ids")
            {
                true => self.claims.unclosed_ids.borrow().clone(),
                false => UnclosedIds::default(),
            },
        }
    }

    /// The open handles must be restored before any task runs, or their claims end.
    pub fn restore_claims(self: &Rc<Self>, saved: SavedClaims) {
        let SavedClaims {
            claims,
            unreported_ends,
            sequence,
            report_sequence,
            abandoned_handles,
            unclosed_ids,
            ..
        } = saved;
        claims.into_iter().for_each(|claim| self.insert_claim(&LocalClaim::restore(claim)));
        self.claims.unreported_ends.replace(unreported_ends);
        self.claims.unclosed_ids.replace(unclosed_ids);
        self.claims.sequence.set(sequence);
        self.claims
            .report
            .sequence
            .set(guard!("W2.reload-keeps-sequence", report_sequence, else 0));
        abandoned_handles.into_iter().for_each(|handle| drop(self.restore_handle(handle)));
    }

    pub fn restore_handle(self: &Rc<Self>, saved: SavedHandle) -> Rc<HandleState> {
        let identity = match saved.identity {
            SavedIdentity::Attachment(attachment_id) => Identity::Attachment(attachment_id),
            SavedIdentity::Claim(claim) => {
                Identity::Claim(self.resolve_saved_claim(LocalClaim::restore(*claim)))
            }
        };
        let handle = Rc::new(HandleState {
            context: Rc::clone(self),
            volume_id: saved.volume_id,
            identity: RefCell::new(identity.clone()),
            is_reconnecting: saved.is_reconnecting,
            open_sequence: saved.open_sequence,
            end_sequence: Cell::new(saved.end_sequence),
            is_lost: Cell::new(saved.is_lost),
            open_revision: Cell::new(saved.open_revision),
            is_writer: Cell::new(saved.is_writer),
            admitted_revision: Cell::new(None),
        });
        identity.as_claim().inspect(|claim| claim.add_handle(&handle));
        if saved.open_revision.is_none() {
            self.claims.add_undated_handle(&handle);
        }
        handle
    }

    fn resolve_saved_claim(&self, claim: Rc<LocalClaim>) -> Rc<LocalClaim> {
        let key =
            self.create_claim_key(&claim.volume_name, claim.snapshot_name.as_deref(), claim.target);
        match self.claims.claims.borrow().get(&key) {
            Some(listed) if listed.claim_id == claim.claim_id => Rc::clone(listed),
            _ => {
                claim.validity.set(Validity::Ended);
                claim
            }
        }
    }
}
