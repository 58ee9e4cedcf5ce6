//! The identity of an open handle, which its requests share and can outlive.

use std::cell::{Cell, RefCell};
use std::rc::Rc;

use qblock_protocol::{AttachmentId, Revision, VolumeId, WriterId, guard};
use tokio::time::Instant;

use crate::claim::LocalClaim;
use crate::context::ClientContext;

#[derive(Clone)]
pub(crate) enum Identity {
    Attachment(AttachmentId),
    Claim(Rc<LocalClaim>),
}

impl Identity {
    pub fn get_writer_id(&self) -> WriterId {
        match self {
            Self::Attachment(attachment_id) => WriterId::Attachment(*attachment_id),
            Self::Claim(claim) => WriterId::Claim(claim.claim_id.get()),
        }
    }

    pub fn as_claim(&self) -> Option<&Rc<LocalClaim>> {
        match self {
            Self::Attachment(_) => None,
            Self::Claim(claim) => Some(claim),
        }
    }
}

/// One NBD connection, or one handle of a Rust client. It ends with its last request.
pub(crate) struct HandleState {
    pub context: Rc<ClientContext>,
    pub volume_id: VolumeId,
    /// Only a read-only client replaces it, once the controllers have ended its claim.
    pub identity: RefCell<Identity>,
    /// Whether the handle's user reconnects and resends its requests by itself.
    pub is_reconnecting: bool,
    /// Orders the opens and ends of one client's handles.
    pub open_sequence: u64,
    /// Set once nobody waits for the results of the handle's requests any more.
    pub end_sequence: Cell<Option<u64>>,
    /// Whether the user can outlive the handle (W2).
    pub is_lost: Cell<bool>,
    /// The entry's revision in the first reply of the leader that followed the open.
    pub open_revision: Cell<Option<Revision>>,
    /// Whether the handle has been admitted as a writer (W3).
    pub is_writer: Cell<bool>,
    /// Revision of the latest entry under which the handle was admitted.
    pub admitted_revision: Cell<Option<Revision>>,
}

/// The identity under which a write or discard has arrived. Each attempt checks it.
#[derive(Clone)]
pub struct RequestStamp {
    pub(crate) handle: Rc<HandleState>,
    pub(crate) identity: Identity,
    /// `AttachmentState::takeover_count` at the arrival.
    pub(crate) takeover_count: u64,
    pub(crate) arrival_time: Instant,
}

impl RequestStamp {
    pub(crate) fn is_abandoned(&self) -> bool {
        self.handle.is_abandoned()
    }
}

impl HandleState {
    pub fn new(
        context: &Rc<ClientContext>,
        volume_id: VolumeId,
        identity: Identity,
        is_reconnecting: bool,
    ) -> Rc<Self> {
        let handle = Rc::new(Self {
            context: Rc::clone(context),
            volume_id,
            identity: RefCell::new(identity.clone()),
            is_reconnecting,
            open_sequence: context.claims.take_sequence(),
            end_sequence: Cell::new(None),
            is_lost: Cell::new(false),
            open_revision: Cell::new(None),
            is_writer: Cell::new(false),
            admitted_revision: Cell::new(None),
        });
        if let Some(claim) = identity.as_claim() {
            claim.add_handle(&handle);
        }
        handle
    }

    pub fn get_attachment_id(&self) -> Option<AttachmentId> {
        match *self.identity.borrow() {
            Identity::Attachment(attachment_id) => Some(attachment_id),
            Identity::Claim(_) => None,
        }
    }

    pub fn set_user_lost(&self, is_lost: bool) {
        self.is_lost.set(is_lost);
        let Some(attachment_id) = self.get_attachment_id() else { return };
        let key = (self.volume_id, attachment_id);
        let mut unclosed_ids = self.context.claims.unclosed_ids.borrow_mut();
        match is_lost && guard!("W6.gateway-reports-lost-id") {
            true => unclosed_ids.insert_id(key, self.open_sequence, &self.context.cluster.state()),
            false => unclosed_ids.record_disconnection(key, self.open_sequence),
        }
    }

    /// Returns the sequence of the first call.
    pub fn abandon_requests(&self) -> u64 {
        let sequence =
            self.end_sequence.get().unwrap_or_else(|| self.context.claims.take_sequence());
        self.end_sequence.set(Some(sequence));
        sequence
    }

    pub fn is_abandoned(&self) -> bool {
        self.end_sequence.get().is_some()
    }
}

impl Drop for HandleState {
    fn drop(&mut self) {
        if let Some(claim) = self.identity.borrow().as_claim() {
            if self.is_lost.get() {
                claim.record_loss(self.abandon_requests(), self.is_reconnecting);
            }
            self.context.claims.request_report();
        }
    }
}
