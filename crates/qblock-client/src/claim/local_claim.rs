//! One claim as its owner sees it: its handles, its lost clients and its record in the catalog.

mod saved_claim;

use std::cell::{Cell, RefCell};
use std::rc::{Rc, Weak};

use qblock_protocol::message::control::{ClaimChange, ClaimStatus};
use qblock_protocol::{
    AccessRefusal, Claim, ClaimId, ClaimState, ClientHistory, ClusterState, ExportTarget, Revision,
    VolumeEntry, guard,
};
use serde::{Deserialize, Serialize};

pub(super) use self::saved_claim::SavedClaim;
use super::store::ClaimRecord;
use crate::handle::HandleState;

/// Sequence of a loss that precedes every handle of this client.
pub(super) const EARLIER_LOSS_SEQUENCE: u64 = 1;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Validity {
    /// The catalog decides on its writes. From any other value, it never returns to this one.
    Valid,
    Displaced,
    Locked,
    /// The claim has left the table, and the catalog has it no longer or never will.
    Ended,
}

pub(crate) struct LocalClaim {
    /// It changes if the catalog turns out to have an earlier claim of this gateway.
    pub claim_id: Cell<ClaimId>,
    pub volume_name: String,
    pub snapshot_name: Option<String>,
    pub target: ExportTarget,
    pub validity: Cell<Validity>,
    /// What the leader has yet to learn.
    pub(super) unreported_status: Cell<Option<ClaimStatus>>,
    /// Counts the changes of `unreported_status`, so that a report acknowledges only what it has sent.
    pub(super) change_count: Cell<u64>,
    /// Whether the claim was adopted, or a report with it was sent.
    pub(super) may_be_recorded: Cell<bool>,
    /// `None` before the first report, and after the claim has moved because of a deletion or rename.
    pub(super) record: Cell<Option<ClaimRecord>>,
    /// Whether the claim was reported only after its name had got another target. The copies of that
    /// volume's entry can lack it, so it stays in the claim file.
    pub(super) is_late: Cell<bool>,
    /// The lowest revision of the entry under which a client can have read. `None` before the first one can.
    pub(super) start_revision: Cell<Option<Revision>>,
    handles: RefCell<Vec<Weak<HandleState>>>,
    client_history: Cell<ClientHistory>,
    /// The end of the latest handle whose user is lost.
    loss_sequence: Cell<u64>,
    /// The open of the newest handle that has written.
    writer_sequence: Cell<u64>,
}

impl LocalClaim {
    pub(super) fn new(change: ClaimChange) -> Rc<Self> {
        let ClaimChange { claim_id, volume_name, snapshot_name, target, status, client_history } =
            change;
        let is_displaced = status == ClaimStatus::Displaced;
        Rc::new(Self {
            claim_id: Cell::new(claim_id),
            volume_name,
            snapshot_name,
            target,
            validity: Cell::new(if is_displaced { Validity::Displaced } else { Validity::Valid }),
            unreported_status: Cell::new(Some(status)),
            change_count: Cell::new(0),
            may_be_recorded: Cell::new(false),
            record: Cell::new(None),
            is_late: Cell::new(false),
            start_revision: Cell::new(None),
            handles: RefCell::default(),
            client_history: Cell::new(client_history),
            loss_sequence: Cell::new(0),
            writer_sequence: Cell::new(0),
        })
    }

    pub(super) fn create_change(&self, status: ClaimStatus) -> ClaimChange {
        ClaimChange {
            claim_id: self.claim_id.get(),
            volume_name: self.volume_name.clone(),
            snapshot_name: self.snapshot_name.clone(),
            target: self.target,
            status,
            client_history: self.client_history.get(),
        }
    }

    pub fn add_handle(&self, handle: &Rc<HandleState>) {
        self.handles.borrow_mut().push(Rc::downgrade(handle));
        if handle.is_reconnecting
            && self.extend_history(ClientHistory::Reconnecting)
            && guard!("W2.history-precedes-reply")
        {
            // The next process must know of this client, so the open waits for the report.
            self.set_status(self.unreported_status.get().unwrap_or(ClaimStatus::Adopted));
        }
        if !guard!("W2.only-write-ends-loss") {
            self.record_writer(handle);
        }
    }

    pub(super) fn list_handles(&self) -> Vec<Rc<HandleState>> {
        self.handles.borrow().iter().filter_map(Weak::upgrade).collect()
    }

    pub(super) fn has_handle(&self) -> bool {
        let mut handles = self.handles.borrow_mut();
        handles.retain(|handle| handle.strong_count() > 0);
        !handles.is_empty()
    }

    /// Returns whether the history has changed. Nothing ends the loss of a snapshot's client, so it needs none.
    fn extend_history(&self, history: ClientHistory) -> bool {
        let is_changed = self.snapshot_name.is_none() && self.client_history.get() < history;
        if is_changed {
            self.client_history.set(history);
        }
        is_changed
    }

    pub fn record_loss(&self, sequence: u64, is_reconnecting: bool) {
        self.loss_sequence.update(|latest| latest.max(sequence));
        if is_reconnecting {
            self.extend_history(ClientHistory::Lost);
        }
    }

    /// Records the loss of the clients that a claim with `history` had before this client's handles.
    pub(super) fn record_earlier_loss(&self, history: ClientHistory) {
        self.record_loss(EARLIER_LOSS_SEQUENCE, history >= ClientHistory::Reconnecting);
    }

    pub fn record_writer(&self, handle: &HandleState) {
        self.writer_sequence.update(|newest| newest.max(handle.open_sequence));
    }

    /// Only a write of a later handle ends a loss, because a later open can be an inspection. No write
    /// ends that of a reconnecting client, because it can be a tool's beside an idle guest (W2).
    pub(super) fn has_lost_client(&self) -> bool {
        guard!("W2.lost-client-keeps-claim")
            && (self.loss_sequence.get() > self.writer_sequence.get()
                || (self.client_history.get() == ClientHistory::Lost
                    && guard!("W2.only-unlock-ends-reconnecting-loss")))
    }

    pub(super) fn lower_start_revision(&self, revision: Revision) {
        self.start_revision.update(|start| Some(start.unwrap_or(revision).min(revision)));
    }

    /// Returns whether a client of this claim can have read the head before its latest revert (W3).
    pub fn precedes_revert(&self, entry: &VolumeEntry) -> bool {
        self.start_revision.get().is_some_and(|revision| revision < entry.revert_revision)
    }

    /// A handle that cannot reconnect keeps its refusal without the claim.
    pub(super) fn can_end(&self) -> bool {
        let has_user = match self.validity.get() {
            Validity::Valid => self.has_handle(),
            Validity::Displaced => {
                guard!("W2.reconnecting-client-keeps-displaced-claim")
                    && self.list_handles().iter().any(|handle| handle.is_reconnecting)
            }
            Validity::Locked | Validity::Ended => true,
        };
        !self.has_lost_client() && !has_user
    }

    pub fn is_reported(&self) -> bool {
        self.unreported_status.get().is_none()
    }

    /// Returns whether a handle is in use, or was, of which the controllers may know nothing (W5).
    pub(super) fn has_unreported_open(&self) -> bool {
        matches!(
            self.unreported_status.get(),
            Some(ClaimStatus::Opened { .. } | ClaimStatus::Displaced)
        )
    }

    pub(super) fn set_status(&self, status: ClaimStatus) {
        self.unreported_status.set(Some(status));
        self.change_count.update(|count| count + 1);
    }

    /// Records an open without the leader, under the entry with `entry_revision`.
    pub fn record_leaderless_open(&self, entry_revision: Revision) {
        self.lower_start_revision(entry_revision);
        let entry_revision = guard!("W5.late-claim-is-checked", entry_revision, else Revision::MAX);
        let status = self.unreported_status.get().filter(|_| self.has_unreported_open());
        self.set_status(status.unwrap_or(ClaimStatus::Opened { entry_revision }));
    }

    /// Displaces the claim on its owner's own authority (W5).
    pub fn displace_claim(&self) {
        if self.validity.get() == Validity::Valid {
            self.validity.set(Validity::Displaced);
        }
        self.set_status(ClaimStatus::Displaced);
    }

    /// Takes the identity and the staleness of `recorded`, which is this gateway's claim on the same name.
    pub(super) fn adopt_record(&self, recorded: &Claim, entry: Option<&VolumeEntry>) {
        if self.claim_id.replace(recorded.claim_id) != recorded.claim_id
            && guard!("W2.adopted-claim-is-lost")
        {
            self.record_earlier_loss(recorded.client_history);
        }
        self.extend_history(recorded.client_history);
        self.lower_start_revision(recorded.revision);
        self.may_be_recorded.set(true);
        let entry = entry.filter(|entry| entry.find_claim(recorded.claim_id).is_some());
        self.record.set(entry.map(ClaimRecord::new));
        self.merge_state(recorded.state);
    }

    fn merge_state(&self, state: ClaimState) {
        match state {
            ClaimState::Displaced => self.validity.set(Validity::Displaced),
            ClaimState::Locked => self.validity.set(Validity::Locked),
            ClaimState::Reader | ClaimState::Writer | ClaimState::Standby => {}
        }
    }

    /// Follows the catalog. `gateway_name` is `None` for a client whose claims are its session's.
    pub(super) fn observe_catalog(&self, state: &ClusterState, gateway_name: Option<&str>) {
        let Some(record) = self.record.get() else {
            let is_moved = self.is_reported() || state.is_volume_deleted(self.target.volume_id);
            if is_moved {
                self.validity.set(Validity::Displaced);
            }
            let find_claim = |name| {
                state.find_gateway_claim(name, &self.volume_name, self.snapshot_name.as_deref())
            };
            let is_complete = state.revision() >= state.highest_revision();
            if self.is_reported() && is_complete && gateway_name.and_then(find_claim).is_none() {
                self.validity.set(Validity::Ended);
            }
            return;
        };
        let entry = match state.get_volume(record.volume_id) {
            Some(entry) if !state.is_volume_omitted(entry) => Some(entry),
            None if !state.is_volume_deleted(record.volume_id) => return,
            _ => None,
        };
        match entry.map(|entry| (entry, entry.find_claim(self.claim_id.get()))) {
            Some((entry, _)) if entry.revision < record.revision => {}
            Some((_, Some(recorded))) => self.merge_state(recorded.state),
            // An unlock says nothing about a client that has opened the name without its knowledge.
            Some((entry, None)) if entry.name == self.volume_name && self.has_unreported_open() => {
                self.record.set(None);
                // An earlier process can have reported the end of the adopted claim. Unlike an unlock,
                // that leaves `writer_revision` unchanged.
                let is_open_current = matches!(self.unreported_status.get(),
                    Some(ClaimStatus::Opened { entry_revision }) if entry_revision >= entry.writer_revision);
                if !(is_open_current && guard!("W5.plain-end-keeps-open")) {
                    self.validity.set(Validity::Displaced);
                    self.set_status(ClaimStatus::Displaced);
                }
            }
            Some((entry, None)) if entry.name == self.volume_name => {
                self.validity.set(Validity::Ended)
            }
            _ => {
                self.record.set(None);
                self.validity.set(Validity::Displaced);
            }
        }
    }

    /// Fails if the claim can never write again, whatever the catalog says.
    pub fn check_validity(&self, client_name: &str) -> Result<(), AccessRefusal> {
        let state = match self.validity.get() {
            Validity::Valid => return Ok(()),
            Validity::Ended => {
                return Err(AccessRefusal::ClaimEnded { name: self.volume_name.clone() });
            }
            Validity::Displaced => ClaimState::Displaced,
            Validity::Locked => ClaimState::Locked,
        };
        let (name, client_name) = (self.volume_name.clone(), client_name.into());
        Err(AccessRefusal::StaleClaim { name, client_name, state })
    }
}
