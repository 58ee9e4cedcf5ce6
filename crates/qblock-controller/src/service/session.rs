//! Client sessions: their liveness, their long polls and the requests that wait for them.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::time::Duration;

use qblock_protocol::message::control::{
    ControlError, DeclineRelease, HolderAction, HolderRequest, MAX_CONTROL_WAIT, PollReply,
    PollSession,
};
use qblock_protocol::{AttachEpoch, Holder, Role, VolumeId};
use qblock_rpc::ServerConnection;
use tokio::select;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, sleep_until, timeout};

use super::HandlerResult;
use super::leader::Leader;
use crate::machine::AdminRequest;
use crate::validation::validate_label;

/// A poll is not answered for a change of state until this much time per session has passed. That
/// limits all sessions together to 4,000 such replies a second, however often the state changes.
const UPDATE_DELAY_PER_SESSION: Duration = Duration::from_micros(250);

pub(super) struct Sessions {
    sessions: BTreeMap<(String, u64), Session>,
    last_request_id: u64,
}

#[derive(Default)]
struct Session {
    /// Time and connection of the session's latest call.
    contact: Option<(Instant, ServerConnection)>,
    requests: BTreeMap<u64, OpenRequest>,
    request_added: Rc<Notify>,
}

struct OpenRequest {
    request: HolderRequest,
    snapshot: Option<AdminRequest>,
    is_declined: bool,
}

/// What a handler needs from the holder of an attachment.
pub(super) struct HolderWait {
    pub volume_id: VolumeId,
    pub attach_epoch: AttachEpoch,
    pub action: HolderAction,
    /// The command to run when the holder renews its attachment.
    pub snapshot: Option<AdminRequest>,
    /// Whether the caller is a gateway with the holder's name, so that the holder counts as silent
    /// as soon as it has no connection.
    pub is_restart: bool,
    pub deadline: Instant,
}

#[derive(PartialEq, Eq)]
pub(super) enum HolderOutcome {
    /// The attachment has ended.
    Ended,
    Silent,
}

impl Sessions {
    pub fn new(term: u64) -> Self {
        // A client can still list request identifiers of the previous leader as known.
        Self { sessions: BTreeMap::new(), last_request_id: term << 32 }
    }

    /// Returns the snapshot commands that wait for `holder` to seal the volume.
    pub fn list_snapshots(&mut self, holder: &Holder, volume_id: VolumeId) -> Vec<AdminRequest> {
        (self.get_session(holder).requests.values())
            .filter(|open| open.request.volume_id == volume_id)
            .filter_map(|open| open.snapshot.clone())
            .collect()
    }

    fn get_session(&mut self, holder: &Holder) -> &mut Session {
        self.sessions.entry((holder.name.clone(), holder.session_id)).or_default()
    }
}

/// Withdraws a request when the handler that waits for it ends.
struct RequestGuard<'a> {
    sessions: &'a RefCell<Sessions>,
    holder: &'a Holder,
    request_id: u64,
}

impl<'a> RequestGuard<'a> {
    fn new(sessions: &'a RefCell<Sessions>, holder: &'a Holder, wait: HolderWait) -> Self {
        let HolderWait { volume_id, attach_epoch, action, snapshot, .. } = wait;
        let table = &mut *sessions.borrow_mut();
        table.last_request_id += 1;
        let request_id = table.last_request_id;
        let request = HolderRequest { request_id, volume_id, attach_epoch, action };
        let session = table.get_session(holder);
        session.requests.insert(request_id, OpenRequest { request, snapshot, is_declined: false });
        session.request_added.notify_waiters();
        Self { sessions, holder, request_id }
    }
}

impl Drop for RequestGuard<'_> {
    fn drop(&mut self) {
        self.sessions.borrow_mut().get_session(self.holder).requests.remove(&self.request_id);
    }
}

impl Leader {
    pub async fn handle_poll_session(
        &self,
        connection: &ServerConnection,
        PollSession { holder, known_revision, known_request_ids }: PollSession,
    ) -> HandlerResult<PollReply> {
        self.authenticate_holder(connection, &holder)?;
        let known_request_ids = BTreeSet::from_iter(known_request_ids);
        let request_added = self.sessions.borrow_mut().get_session(&holder).request_added.clone();
        let wait_for_request = async {
            let is_known =
                |request: &HolderRequest| known_request_ids.contains(&request.request_id);
            while self.list_requests(&holder).iter().all(is_known) {
                request_added.notified().await;
            }
        };
        let session_count = self.sessions.borrow().sessions.len() as u32;
        let wait_for_update = async {
            sleep(UPDATE_DELAY_PER_SESSION * session_count).await;
            while self.borrow_machine().cluster().revision() <= known_revision {
                self.changed.notified().await;
            }
        };
        select! {
            biased;
            () = wait_for_request => {}
            _ = timeout(MAX_CONTROL_WAIT, wait_for_update) => {}
        }
        let update = self.replica.create_update(known_revision).await;
        Ok(PollReply { update, requests: self.list_requests(&holder) })
    }

    pub async fn handle_decline_release(
        &self,
        connection: &ServerConnection,
        DeclineRelease { holder, request_id }: DeclineRelease,
    ) -> HandlerResult<()> {
        self.authenticate_holder(connection, &holder)?;
        let mut sessions = self.sessions.borrow_mut();
        if let Some(open) = sessions.get_session(&holder).requests.get_mut(&request_id)
            && open.request.action == HolderAction::ReleaseIfClosed
        {
            open.is_declined = true;
            self.changed.notify_waiters();
        }
        Ok(())
    }

    /// Checks that the peer may act as `holder`, and records that the session is alive.
    pub fn authenticate_holder(
        &self,
        connection: &ServerConnection,
        holder: &Holder,
    ) -> Result<(), ControlError> {
        self.borrow_machine().check_not_lost()?;
        validate_label("holder name", &holder.name)?;
        let peer = connection.peer();
        if peer.role != Role::Admin && peer.name != holder.name {
            return Err(ControlError::PermissionDenied {
                certificate_name: peer.name.clone(),
                subject: format!("gateway {:?}", holder.name),
            });
        }
        let contact = (Instant::now(), connection.clone());
        self.sessions.borrow_mut().get_session(holder).contact = Some(contact);
        Ok(())
    }

    /// Asks the holder to act, and waits until its attachment has ended or it is silent. Fails if
    /// the holder declines, and asks the caller to repeat its request after `wait.deadline`.
    pub async fn wait_for_holder(&self, wait: HolderWait) -> HandlerResult<HolderOutcome> {
        let HolderWait { volume_id, attach_epoch, is_restart, deadline, .. } = wait;
        let find_attachment = || {
            let volume = self.borrow_machine().cluster().get_volume(volume_id)?.clone();
            let holder = volume.holder.clone().filter(|_| volume.attach_epoch == attach_epoch)?;
            Some((volume, holder))
        };
        let Some((volume, holder)) = find_attachment() else { return Ok(HolderOutcome::Ended) };
        let guard = RequestGuard::new(&self.sessions, &holder, wait);
        while find_attachment().is_some() {
            let (is_declined, (contact_time, connection)) = {
                let mut sessions = self.sessions.borrow_mut();
                let session = sessions.get_session(&holder);
                (session.requests[&guard.request_id].is_declined, session.contact.clone().unzip())
            };
            if is_declined {
                let (name, holder_name) = (volume.name.clone(), holder.name.clone());
                return Err(ControlError::VolumeInUse { name, holder_name }.into());
            }
            let silence_deadline =
                self.get_silence_start(contact_time) + self.replica.config.holder_timeout;
            if Instant::now() >= silence_deadline {
                return Ok(HolderOutcome::Silent);
            }
            if Instant::now() >= deadline {
                return Err(self.create_retry_error());
            }
            let wait_until_disconnected = async {
                if let Some(connection) = connection {
                    connection.wait_until_closed().await;
                }
            };
            select! {
                biased;
                () = self.changed.notified() => {}
                () = wait_until_disconnected, if is_restart => return Ok(HolderOutcome::Silent),
                () = sleep_until(silence_deadline.min(deadline)) => {}
            }
        }
        Ok(HolderOutcome::Ended)
    }

    /// Removes the silent sessions. A session without an entry counts as silent too.
    pub fn remove_silent_sessions(&self) {
        self.sessions.borrow_mut().sessions.retain(|_, session| {
            let contact_time = session.contact.as_ref().map(|&(contact_time, _)| contact_time);
            !session.requests.is_empty()
                || self.get_silence_start(contact_time).elapsed()
                    < self.replica.config.holder_timeout
        });
    }

    pub fn list_gateway_names(&self) -> Vec<String> {
        let sessions = self.sessions.borrow();
        let mut names: Vec<String> = (sessions.sessions.values())
            .filter_map(|session| Some(session.contact.as_ref()?.1.peer()))
            .filter(|peer| peer.role == Role::Gateway)
            .map(|peer| peer.name.clone())
            .collect();
        names.dedup();
        names
    }

    fn list_requests(&self, holder: &Holder) -> Vec<HolderRequest> {
        let mut sessions = self.sessions.borrow_mut();
        sessions.get_session(holder).requests.values().map(|open| open.request).collect()
    }
}
