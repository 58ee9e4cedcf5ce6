//! Client sessions: their liveness, their long polls and the requests that wait for them.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::future::pending;
use std::rc::Rc;
use std::time::Duration;

use qblock_protocol::message::control::{
    Connections, ControlError, DeclineRelease, DeferSeal, HolderAction, HolderRequest,
    MAX_CONTROL_WAIT, PollReply, PollSession, RenewSession, ReportConnections,
    ReportLostConnections,
};
use qblock_protocol::{AttachEpoch, AttachmentId, Holder, Revision, Role, VolumeId};
use qblock_rpc::ServerConnection;
use tokio::select;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, sleep_until, timeout};

use super::HandlerResult;
use super::attach_queue::AttachQueues;
use super::leader::Leader;
use super::report_check::ReportChecks;
use super::updates::VolumeForm;
use crate::machine::AdminRequest;
use crate::validation::validate_label;

/// A poll is not answered for a change of state until this much time per session has passed. That
/// limits all sessions together to 4,000 such replies a second, however often the state changes.
const UPDATE_DELAY_PER_SESSION: Duration = Duration::from_micros(250);

pub(super) struct Sessions {
    sessions: BTreeMap<Holder, Session>,
    last_request_id: u64,
    pub attach_queues: AttachQueues,
    pub checks: ReportChecks,
    /// Notified when a session confirms a later check or revision.
    pub check_confirmed: Rc<Notify>,
}

#[derive(Default)]
struct Session {
    /// Time and connection of the session's latest call.
    contact: Option<(Instant, ServerConnection)>,
    requests: BTreeMap<u64, OpenRequest>,
    request_added: Rc<Notify>,
    /// From the latest seal that the session declined.
    missing_node_names: Vec<String>,
    /// The latest check that the session was sent, and the latest that it has confirmed.
    sent_check_id: u64,
    confirmed_check_id: u64,
    /// From the session's latest poll.
    known_revision: Revision,
}

struct OpenRequest {
    request: HolderRequest,
    seal: Option<AdminRequest>,
    /// `Declined`, `Deferred` or `Reported`.
    answer: Option<SessionOutcome>,
}

/// What a handler needs from a session that holds a volume or has it open.
pub(super) struct HolderWait {
    pub volume_id: VolumeId,
    pub attach_epoch: AttachEpoch,
    pub action: HolderAction,
    /// The command to run when the holder renews its attachment.
    pub seal: Option<AdminRequest>,
    /// Whether another session of a gateway has the holder's name, so that the holder counts as silent
    /// as soon as this leader has seen its connection close.
    pub is_restart: bool,
    pub deadline: Instant,
}

#[derive(Clone)]
pub(super) enum SessionOutcome {
    Done,
    Declined,
    Deferred,
    /// With the IDs that have lost their client.
    Reported(Connections, Vec<AttachmentId>),
    Silent,
    /// The deadline passed before the session had acted or counted as silent.
    Late,
}

impl Session {
    fn is_connected(&self) -> bool {
        self.contact.as_ref().is_some_and(|(_, connection)| !connection.is_closed())
    }

    /// Unlike `!is_connected`, this is false for a session that has yet to find this leader.
    fn is_disconnected(&self) -> bool {
        self.contact.as_ref().is_some_and(|(_, connection)| connection.is_closed())
    }
}

impl Sessions {
    pub fn new(term: u64) -> Self {
        // A client can still list request identifiers of the previous leader as known.
        Self {
            sessions: BTreeMap::new(),
            last_request_id: term << 32,
            attach_queues: AttachQueues::default(),
            checks: ReportChecks::new(term),
            check_confirmed: Rc::default(),
        }
    }

    /// Returns the commands that wait for `holder` to seal the volume.
    pub fn list_seals(&mut self, holder: &Holder, volume_id: VolumeId) -> Vec<AdminRequest> {
        (self.get_session(holder).requests.values())
            .filter(|open| open.request.volume_id == volume_id)
            .filter_map(|open| open.seal.clone())
            .collect()
    }

    fn record_confirmation(&mut self, holder: &Holder, check_id: u64) {
        let session = self.get_session(holder);
        if (session.confirmed_check_id + 1..=session.sent_check_id).contains(&check_id) {
            session.confirmed_check_id = check_id;
            self.check_confirmed.notify_waiters();
        }
    }

    fn record_revision(&mut self, holder: &Holder, revision: Revision) {
        let session = self.get_session(holder);
        if std::mem::replace(&mut session.known_revision, revision) < revision {
            self.check_confirmed.notify_waiters();
        }
    }

    pub fn has_revision(&self, holder: &Holder, revision: Revision) -> bool {
        self.sessions.get(holder).is_some_and(|session| session.known_revision >= revision)
    }

    fn has_unsent_check(&self, holder: &Holder) -> bool {
        self.checks
            .is_awaiting(self.sessions.get(holder).map_or(0, |session| session.sent_check_id))
    }

    fn get_session(&mut self, holder: &Holder) -> &mut Session {
        self.sessions.entry(holder.clone()).or_default()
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
        let HolderWait { volume_id, attach_epoch, action, seal, .. } = wait;
        let table = &mut *sessions.borrow_mut();
        table.last_request_id += 1;
        let request_id = table.last_request_id;
        let request = HolderRequest { request_id, volume_id, attach_epoch, action };
        let session = table.get_session(holder);
        session.requests.insert(request_id, OpenRequest { request, seal, answer: None });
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
        request: PollSession,
    ) -> HandlerResult<PollReply> {
        let PollSession {
            holder,
            history_id,
            known_revision,
            known_request_ids,
            confirmed_check_id,
        } = request;
        self.check_client_history(&holder, history_id)?;
        self.authenticate_holder(connection, &holder)?;
        self.sessions.borrow_mut().record_confirmation(&holder, confirmed_check_id);
        self.sessions.borrow_mut().record_revision(&holder, known_revision);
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
            while self.borrow_machine().cluster().revision() <= known_revision
                && !self.sessions.borrow().has_unsent_check(&holder)
            {
                self.changed.notified().await;
            }
        };
        select! {
            biased;
            () = wait_for_request => {}
            _ = timeout(MAX_CONTROL_WAIT, wait_for_update) => {}
        }
        let update = self.replica.create_signed_update(known_revision, VolumeForm::Delta).await;
        let check_id = self.sessions.borrow().checks.latest_check_id;
        self.sessions.borrow_mut().get_session(&holder).sent_check_id = check_id;
        let (requests, is_unconfirmed) =
            (self.list_requests(&holder), self.is_confirmation_overdue());
        let controllers = self.replica.log.list_controllers().controllers;
        let controller_addresses = controllers.into_iter().map(|info| info.address).collect();
        Ok(PollReply { update, requests, check_id, is_unconfirmed, controller_addresses })
    }

    /// The session keeps the connection of its poll, whose close is evidence of its end.
    pub async fn handle_renew_session(
        &self,
        connection: &ServerConnection,
        RenewSession { holder }: RenewSession,
    ) -> HandlerResult<()> {
        self.check_holder_name(connection, &holder)?;
        if let Some(Session { contact: Some((contact_time, _)), .. }) =
            self.sessions.borrow_mut().sessions.get_mut(&holder)
        {
            *contact_time = Instant::now();
        }
        Ok(())
    }

    pub async fn handle_decline_release(
        &self,
        connection: &ServerConnection,
        DeclineRelease { holder, request_id, missing_node_names }: DeclineRelease,
    ) -> HandlerResult<()> {
        self.authenticate_holder(connection, &holder)?;
        let mut sessions = self.sessions.borrow_mut();
        let session = sessions.get_session(&holder);
        if let Some(open) = session.requests.get_mut(&request_id)
            && matches!(open.request.action, HolderAction::ReleaseIfClosed | HolderAction::Seal)
        {
            if open.request.action == HolderAction::Seal {
                session.missing_node_names = missing_node_names;
            }
            open.answer = Some(SessionOutcome::Declined);
            self.changed.notify_waiters();
        }
        Ok(())
    }

    pub async fn handle_defer_seal(
        &self,
        connection: &ServerConnection,
        DeferSeal { holder, request_id }: DeferSeal,
    ) -> HandlerResult<()> {
        let answer = SessionOutcome::Deferred;
        self.record_answer(connection, &holder, request_id, HolderAction::Seal, answer)
    }

    pub async fn handle_report_connections(
        &self,
        connection: &ServerConnection,
        report: ReportConnections,
    ) -> HandlerResult<()> {
        let request = ReportLostConnections { report, lost_ids: Vec::new() };
        self.handle_report_lost_connections(connection, request).await
    }

    pub async fn handle_report_lost_connections(
        &self,
        connection: &ServerConnection,
        ReportLostConnections { report, lost_ids }: ReportLostConnections,
    ) -> HandlerResult<()> {
        let ReportConnections { holder, request_id, connections } = report;
        let (action, answer) =
            (HolderAction::ReportConnections, SessionOutcome::Reported(connections, lost_ids));
        self.record_answer(connection, &holder, request_id, action, answer)
    }

    /// Ignores `answer` unless the request is still open, and is for `action`.
    fn record_answer(
        &self,
        connection: &ServerConnection,
        holder: &Holder,
        request_id: u64,
        action: HolderAction,
        answer: SessionOutcome,
    ) -> HandlerResult<()> {
        self.authenticate_holder(connection, holder)?;
        if let Some(open) =
            self.sessions.borrow_mut().get_session(holder).requests.get_mut(&request_id)
            && open.request.action == action
        {
            open.answer = Some(answer);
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
        self.check_holder_name(connection, holder)?;
        let contact = (Instant::now(), connection.clone());
        self.sessions.borrow_mut().get_session(holder).contact = Some(contact);
        Ok(())
    }

    pub fn check_holder_name(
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
        Ok(())
    }

    /// Asks the holder to act, and waits until its attachment has ended or it is silent. Fails if
    /// the holder declines, and asks the caller to repeat its request after `wait.deadline`.
    ///
    /// Returns the holder if it is silent.
    pub async fn wait_for_holder(&self, wait: HolderWait) -> HandlerResult<Option<Holder>> {
        let HolderWait { volume_id, attach_epoch, action, .. } = wait;
        let find_holder = || self.find_holder(volume_id, attach_epoch);
        let Some(holder) = find_holder() else { return Ok(None) };
        let outcome = self.wait_for_session(&holder, wait, || find_holder().is_some()).await;
        if action == HolderAction::Seal && matches!(outcome, SessionOutcome::Declined) {
            let node_names =
                self.sessions.borrow_mut().get_session(&holder).missing_node_names.clone();
            return Err(ControlError::WritesStalled { holder_name: holder.name, node_names }.into());
        }
        self.check_outcome(outcome, volume_id, holder)
    }

    /// Converts the outcome of a wait for `holder` as described for [`Self::wait_for_holder`].
    pub fn check_outcome(
        &self,
        outcome: SessionOutcome,
        volume_id: VolumeId,
        holder: Holder,
    ) -> HandlerResult<Option<Holder>> {
        match outcome {
            SessionOutcome::Done | SessionOutcome::Reported(..) => Ok(None),
            SessionOutcome::Silent => Ok(Some(holder)),
            SessionOutcome::Late => Err(self.create_retry_error()),
            SessionOutcome::Deferred => {
                Err(ControlError::DiscardRunning { holder_name: holder.name }.into())
            }
            SessionOutcome::Declined => {
                let name = self.borrow_machine().get_volume(volume_id)?.name.clone();
                Err(ControlError::VolumeInUse { name, holder_name: holder.name }.into())
            }
        }
    }

    pub fn find_holder(&self, volume_id: VolumeId, attach_epoch: AttachEpoch) -> Option<Holder> {
        let machine = self.borrow_machine();
        let volume = machine.cluster().get_volume(volume_id)?;
        volume.holder.clone().filter(|_| volume.attach_epoch == attach_epoch)
    }

    /// Sends the request in `wait` to the session `holder`, and waits while `is_pending`.
    pub async fn wait_for_session(
        &self,
        holder: &Holder,
        wait: HolderWait,
        is_pending: impl Fn() -> bool,
    ) -> SessionOutcome {
        let HolderWait { is_restart, deadline, .. } = wait;
        let guard = RequestGuard::new(&self.sessions, holder, wait);
        while is_pending() {
            let (answer, (contact_time, connection)) = {
                let mut sessions = self.sessions.borrow_mut();
                let session = sessions.get_session(holder);
                (
                    session.requests[&guard.request_id].answer.clone(),
                    session.contact.clone().unzip(),
                )
            };
            if let Some(answer) = answer {
                return answer;
            }
            let silence_deadline = self.compute_silence_deadline(contact_time);
            let is_replaced =
                is_restart && connection.as_ref().is_some_and(ServerConnection::is_closed);
            if is_replaced || Instant::now() >= silence_deadline {
                return SessionOutcome::Silent;
            }
            if Instant::now() >= deadline {
                return SessionOutcome::Late;
            }
            let wait_until_disconnected = async {
                match connection {
                    Some(connection) => connection.wait_until_closed().await,
                    None => pending().await,
                }
            };
            select! {
                biased;
                () = self.changed.notified() => {}
                () = wait_until_disconnected, if is_restart => {}
                () = sleep_until(silence_deadline.min(deadline)) => {}
            }
        }
        SessionOutcome::Done
    }

    pub fn is_session_silent(&self, holder: &Holder) -> bool {
        self.is_silent(self.sessions.borrow().sessions.get(holder).unwrap_or(&Session::default()))
    }

    /// A session that is silent and still connected may only be paused.
    pub fn has_session_ended(&self, holder: &Holder) -> bool {
        self.is_session_silent(holder) && !self.is_session_connected(holder)
    }

    pub fn is_session_connected(&self, holder: &Holder) -> bool {
        self.sessions.borrow().sessions.get(holder).is_some_and(Session::is_connected)
    }

    /// Returns whether the session is silent, or this leader has seen its connection close.
    pub fn is_session_absent(&self, holder: &Holder) -> bool {
        self.is_session_silent(holder)
            || self.sessions.borrow().sessions.get(holder).is_some_and(Session::is_disconnected)
    }

    /// Lists the sessions of a gateway or other client that this leader knows.
    pub fn list_sessions(&self, name: &str) -> Vec<Holder> {
        let [first, last] =
            [0, u64::MAX].map(|session_id| Holder { name: name.into(), session_id });
        self.sessions
            .borrow()
            .sessions
            .range(first..=last)
            .map(|(holder, _)| holder.clone())
            .collect()
    }

    /// Returns whether the gateway has a connected session, and each has confirmed `check_id`.
    pub fn has_gateway_confirmed(&self, name: &str, check_id: u64) -> bool {
        let [first, last] =
            [0, u64::MAX].map(|session_id| Holder { name: name.into(), session_id });
        let sessions = self.sessions.borrow();
        let connected =
            sessions.sessions.range(first..=last).filter(|(_, session)| session.is_connected());
        connected.map(|(_, session)| session.confirmed_check_id).min() >= Some(check_id)
    }

    /// A session without an entry counts as silent too.
    pub fn remove_ended_sessions(&self) {
        self.sessions.borrow_mut().sessions.retain(|_, session| {
            !session.requests.is_empty() || !self.is_silent(session) || session.is_connected()
        });
    }

    /// Lists the gateways that have a session which is not silent.
    pub fn list_gateway_names(&self) -> Vec<String> {
        let sessions = self.sessions.borrow();
        let mut names: Vec<String> = (sessions.sessions.values())
            .filter(|session| session.is_connected() && !self.is_silent(session))
            .filter_map(|session| Some(session.contact.as_ref()?.1.peer()))
            .filter(|peer| peer.role == Role::Gateway)
            .map(|peer| peer.name.clone())
            .collect();
        names.dedup();
        names
    }

    fn is_silent(&self, session: &Session) -> bool {
        let contact_time = session.contact.as_ref().map(|&(contact_time, _)| contact_time);
        Instant::now() >= self.compute_silence_deadline(contact_time)
    }

    fn compute_silence_deadline(&self, contact_time: Option<Instant>) -> Instant {
        self.get_silence_start(contact_time) + self.replica.config.holder_timeout
    }

    fn list_requests(&self, holder: &Holder) -> Vec<HolderRequest> {
        let mut sessions = self.sessions.borrow_mut();
        sessions.get_session(holder).requests.values().map(|open| open.request).collect()
    }
}
