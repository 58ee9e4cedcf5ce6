//! A claim of a saved session.

use std::cell::RefCell;
use std::rc::Rc;

use qblock_protocol::message::control::ClaimStatus;
use qblock_protocol::{ClaimId, ClientHistory, ExportTarget, Revision};
use serde::{Deserialize, Serialize};

use super::{ClaimRecord, LocalClaim, Validity};

/// The fields of a [`LocalClaim`] that outlast its handles and its running report.
#[derive(Serialize, Deserialize)]
pub(crate) struct SavedClaim {
    claim_id: ClaimId,
    volume_name: String,
    snapshot_name: Option<String>,
    target: ExportTarget,
    validity: Validity,
    unreported_status: Option<ClaimStatus>,
    may_be_recorded: bool,
    record: Option<ClaimRecord>,
    is_late: bool,
    start_revision: Option<Revision>,
    client_history: ClientHistory,
    loss_sequence: u64,
    writer_sequence: u64,
}

impl LocalClaim {
    pub fn save_claim(&self) -> SavedClaim {
        SavedClaim {
            claim_id: self.claim_id.get(),
            volume_name: self.volume_name.clone(),
            snapshot_name: self.snapshot_name.clone(),
            target: self.target,
            validity: self.validity.get(),
            unreported_status: self.unreported_status.get(),
            may_be_recorded: self.may_be_recorded.get(),
            record: self.record.get(),
            is_late: self.is_late.get(),
            start_revision: self.start_revision.get(),
            client_history: self.client_history.get(),
            loss_sequence: self.loss_sequence.get(),
            writer_sequence: self.writer_sequence.get(),
        }
    }

    pub fn restore(saved: SavedClaim) -> Rc<Self> {
        Rc::new(Self {
            claim_id: saved.claim_id.into(),
            volume_name: saved.volume_name,
            snapshot_name: saved.snapshot_name,
            target: saved.target,
            validity: saved.validity.into(),
            unreported_status: saved.unreported_status.into(),
            change_count: 0.into(),
            may_be_recorded: saved.may_be_recorded.into(),
            record: saved.record.into(),
            is_late: saved.is_late.into(),
            start_revision: saved.start_revision.into(),
            handles: RefCell::default(),
            client_history: saved.client_history.into(),
            loss_sequence: saved.loss_sequence.into(),
            writer_sequence: saved.writer_sequence.into(),
        })
    }
}
