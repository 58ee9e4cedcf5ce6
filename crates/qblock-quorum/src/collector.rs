//! The one collector of votes, for reads, writes and resolutions (R6).
//!
//! A connection's task stores each reply here. No call has a task, future or timer of its own, and
//! the owner runs only once it has the replies that it waits for. See `journal/gateway-path.md`.

use std::cell::{Cell, RefCell};
use std::future::poll_fn;
use std::rc::Rc;
use std::task::{Poll, Waker};

use qblock_protocol::message::block::{BlockError, Vote, VoteError, VoteHeader, VoteRequest};
use qblock_protocol::{BlockKey, Member, QUORUM_SIZE, REPLICA_COUNT, guard};
use qblock_rpc::CallId;
use smallvec::SmallVec;
use tokio::task::{AbortHandle, spawn_local};
use tokio::time::{Instant, timeout_at};

use crate::position_queue::is_same_boot;
use crate::{
    CallError, Certificate, Cluster, NodeConnection, QuorumError, VoterPosition, WitnessPolicy,
};

type MemberResult<T> = (Member, Result<T, CallError>);

/// The outstanding vote requests under one header, at most one for each member. Dropping it
/// cancels them.
pub struct Votes<T: 'static> {
    inbox: Rc<Inbox<T>>,
    last_error: Option<CallError>,
}

/// Sets what runs, once, when results meet a condition. It replaces an earlier listener.
#[must_use]
pub struct VoteSubscription<T> {
    inbox: Rc<Inbox<T>>,
    condition: VoteCondition<T>,
}

enum Listener {
    Task(Waker),
    Callback(Box<dyn FnOnce()>),
}

/// The results that a listener waits for. Every failure also notifies it.
pub struct VoteCondition<T> {
    /// It is notified once this many results have not been taken, or no call is running.
    pub result_count: usize,
    /// It is notified at once of a vote for which this returns `false`.
    pub is_expected: fn(&T) -> bool,
}

impl<T> VoteCondition<T> {
    pub const ANY: Self = Self { result_count: 1, is_expected: |_| true };
}

struct Inbox<T> {
    cluster: Rc<Cluster>,
    header: VoteHeader,
    calls: RefCell<SmallVec<[RunningCall; REPLICA_COUNT]>>,
    call_count: Cell<u32>,
    /// In the order of their arrival.
    results: RefCell<SmallVec<[MemberResult<T>; QUORUM_SIZE]>>,
    listener: RefCell<Option<(Listener, VoteCondition<T>)>>,
    /// Covers all votes of each member that has replied.
    positions: RefCell<SmallVec<[VoterPosition; REPLICA_COUNT]>>,
}

struct RunningCall {
    member: Member,
    call_index: u32,
    handle: CallHandle,
}

enum CallHandle {
    Rpc(NodeConnection, CallId),
    /// The call takes more than one round trip, or waits for the connection's handshake.
    Task(AbortHandle),
}

/// The means by which one call stores its result.
struct ResultSender<T> {
    inbox: Rc<Inbox<T>>,
    member: Member,
    call_index: u32,
    start_time: Instant,
}

impl CallHandle {
    fn cancel(self) {
        match self {
            Self::Rpc(connection, call_id) => connection.rpc().cancel_call(call_id),
            Self::Task(task) => task.abort(),
        }
    }
}

impl<T> Votes<T> {
    pub fn new(cluster: &Rc<Cluster>, header: VoteHeader) -> Self {
        let (calls, call_count, results, listener, positions) = Default::default();
        let cluster = Rc::clone(cluster);
        let inbox = Inbox { cluster, header, calls, call_count, results, listener, positions };
        Self { inbox: Rc::new(inbox), last_error: None }
    }

    /// Sends `request` on the current connection to `member`.
    pub fn add_request<M: VoteRequest<Value = T>>(&mut self, member: Member, request: M) {
        match self.inbox.cluster.connect_node(member.node_id) {
            Ok(connection) => self.send_request(connection, member, request),
            Err(error) => self.inbox.results.borrow_mut().push((member, Err(error))),
        }
    }

    /// Does what [`Cluster::request_vote`] does, in place of an earlier request to `member`.
    pub fn send_request<M: VoteRequest<Value = T>>(
        &mut self,
        connection: NodeConnection,
        member: Member,
        request: M,
    ) {
        assert_eq!(request.header(), self.inbox.header, "one quorum uses one group epoch");
        if !connection.can_start_call(&request) {
            let cluster = Rc::clone(&self.inbox.cluster);
            return self.replace_request(member).continue_in_task(async move {
                cluster.request_vote(&connection, member, &request).await
            });
        }
        let (sender, request) = (self.replace_request(member), Rc::new(request));
        let (cluster, call_index) = (&self.inbox.cluster, sender.call_index);
        cluster.send_node_marks(&connection);
        let sent_request = Rc::clone(&request);
        let on_reply = move |connection: NodeConnection, reply| match reply {
            Ok(Ok(vote)) => sender.send_result(Ok(sender.inbox.cluster.record_vote(member, vote))),
            Ok(Err(refusal)) => {
                let cluster = Rc::clone(&sender.inbox.cluster);
                sender.continue_in_task(async move {
                    cluster.handle_vote_refusal(&connection, member, &*sent_request, refusal).await
                });
            }
            Err(error) => sender.send_result(Err(error)),
        };
        match connection.start_call(&*request, cluster.config.call_timeout, on_reply) {
            Ok(call_id) => {
                let handle = CallHandle::Rpc(connection, call_id);
                self.inbox.calls.borrow_mut().push(RunningCall { member, call_index, handle });
            }
            Err(error) => self.inbox.results.borrow_mut().push((member, Err(error))),
        }
    }

    /// Takes the vote of `member` from `call`, in place of an earlier request.
    pub fn add_task(
        &mut self,
        member: Member,
        call: impl Future<Output = Result<Vote<T>, CallError>> + 'static,
    ) {
        self.replace_request(member).continue_in_task(call);
    }

    fn replace_request(&mut self, member: Member) -> ResultSender<T> {
        let inbox = Rc::clone(&self.inbox);
        if let Some(call) = inbox.take_call(|call| call.member == member) {
            call.handle.cancel();
        }
        inbox.results.borrow_mut().retain(|(other, _)| *other != member);
        let call_index = inbox.call_count.replace(inbox.call_count.get() + 1);
        ResultSender { inbox, member, call_index, start_time: Instant::now() }
    }

    /// Returns the position that a certificate for the votes of `member` must store.
    ///
    /// Panics if `member` has not voted.
    pub fn get_position(&self, member: Member) -> VoterPosition {
        let positions = self.inbox.positions.borrow();
        *positions.iter().find(|voter| voter.member == member).expect("the member has voted")
    }

    /// Returns the earliest result that has not been taken.
    pub fn take_result(&mut self) -> Option<MemberResult<T>> {
        let mut results = self.inbox.results.borrow_mut();
        (!results.is_empty()).then(|| results.remove(0))
    }

    /// All results must have been taken.
    pub fn subscribe(&self, condition: VoteCondition<T>) -> VoteSubscription<T> {
        assert!(self.inbox.results.borrow().is_empty(), "a result would not be noticed");
        VoteSubscription { inbox: Rc::clone(&self.inbox), condition }
    }

    /// Returns the number of requests whose result has not been taken.
    fn count_requests(&self) -> usize {
        self.inbox.calls.borrow().len() + self.inbox.results.borrow().len()
    }

    /// Waits for one request to end. One must be outstanding.
    pub async fn receive_result(&mut self) -> MemberResult<T> {
        poll_fn(|context| match self.take_result() {
            Some(result) => Poll::Ready(result),
            None => {
                self.subscribe(VoteCondition::ANY).set_waker(context.waker());
                Poll::Pending
            }
        })
        .await
    }

    /// Waits for one request to end. Returns `None` if it failed or none is outstanding.
    pub async fn receive_vote(&mut self) -> Option<(Member, T)> {
        poll_fn(|context| self.poll_vote(context.waker(), 1)).await
    }

    /// Like [`Self::receive_vote`], but wakes the task only for a failure or `vote_count` votes.
    pub(crate) fn poll_vote(
        &mut self,
        waker: &Waker,
        vote_count: usize,
    ) -> Poll<Option<(Member, T)>> {
        match self.take_result() {
            Some((member, Ok(vote))) => return Poll::Ready(Some((member, vote))),
            // The caller acts on this refusal, so another member's failure must not replace it.
            Some(_)
                if matches!(
                    self.last_error,
                    Some(CallError::Refused(VoteError::FloorOutOfSpace))
                ) => {}
            // This refusal names the silent member too, and what the operator can do.
            Some((_, Err(error)))
                if !matches!(error, CallError::Refused(VoteError::FloorOutOfSpace))
                    && matches!(
                        self.last_error,
                        Some(CallError::Refused(VoteError::Unconfirmed { .. }))
                    ) => {}
            Some((_, Err(error))) => self.last_error = Some(error),
            None if self.count_requests() == 0 => {}
            None => {
                let condition = VoteCondition { result_count: vote_count, ..VoteCondition::ANY };
                self.subscribe(condition).set_waker(waker);
                return Poll::Pending;
            }
        }
        Poll::Ready(None)
    }

    /// Fails if `vote_count` and the outstanding requests cannot form a majority, or if a failure
    /// coincides with newer epochs, under which a new attempt need not wait for a silent member.
    pub fn check_quorum_possible(&self, vote_count: usize) -> Result<(), QuorumError> {
        let Inbox { ref cluster, header, .. } = *self.inbox;
        match &self.last_error {
            Some(_) if !cluster.is_header_current(header) => Err(QuorumError::StateChanged),
            Some(error) if vote_count + self.count_requests() < QUORUM_SIZE => {
                cluster.start_group_refresh(header.group_id);
                Err(QuorumError::from_failed_call(header.group_id, error.clone()))
            }
            _ => Ok(()),
        }
    }

    /// Returns the first majority of votes on `key` that `get_result` maps to `Ok`.
    ///
    /// A rejected ballot or an unreachable key ends the phase without waiting for a silent member.
    /// The result is no decision yet; see [`Self::collect_certificate`].
    pub(crate) async fn collect_majority<U>(
        &mut self,
        key: BlockKey,
        get_result: impl Fn(T) -> Result<U, BlockError>,
    ) -> Result<Vec<(Member, U)>, QuorumError> {
        let (mut granted, mut refusal) = (Vec::new(), None);
        while granted.len() < QUORUM_SIZE {
            match self.receive_vote().await.map(|(member, vote)| (member, get_result(vote))) {
                Some((member, Ok(value))) => granted.push((member, value)),
                Some((_, Err(source))) => {
                    if matches!(source, BlockError::Rejected(_) | BlockError::Unreachable)
                        || granted.len() + self.count_requests() < QUORUM_SIZE
                    {
                        return Err(QuorumError::Refused { key, source });
                    }
                    refusal = Some(source);
                }
                None => match (self.check_quorum_possible(granted.len()), refusal) {
                    (Err(QuorumError::NoQuorum { .. }), Some(source)) => {
                        return Err(QuorumError::Refused { key, source });
                    }
                    (result, _) => result?,
                },
            }
        }
        Ok(granted)
    }

    /// Like [`Self::collect_majority`], and then obtains the third vote or stores the positions of the
    /// first two (R20). Call it directly after sending the requests.
    ///
    /// The caller must evaluate all returned votes, because the certificate holds for no part of them.
    pub(crate) async fn collect_certificate<U>(
        &mut self,
        key: BlockKey,
        policy: WitnessPolicy,
        get_result: impl Fn(T) -> Result<U, BlockError>,
    ) -> Result<(Vec<(Member, U)>, Certificate), QuorumError> {
        let (cluster, start_time) = (Rc::clone(&self.inbox.cluster), Instant::now());
        let mut granted = self.collect_majority(key, &get_result).await?;
        let voters = [0, 1].map(|index| self.get_position(granted[index].0));
        let group_id = self.inbox.header.group_id;
        let third_id = self.inbox.calls.borrow().first().map(|call| call.member.node_id);
        let voter_ids = voters.iter().map(|voter| voter.member.node_id);
        let deadline =
            third_id.and_then(|id| cluster.compute_third_vote_deadline(voter_ids, id, start_time));
        let mut receive_third = async || {
            let (member, vote) = self.receive_vote().await?;
            Some((member, get_result(vote).ok()?))
        };
        let mut third = match deadline {
            Some(deadline) => timeout_at(deadline, receive_third()).await.unwrap_or(None),
            None => None,
        };
        if third.is_none() {
            tokio::select! {
                biased;
                Some(vote) = receive_third() => third = Some(vote),
                result = cluster.certify_votes(&voters, policy) => {
                    let result = result.map_err(|source| cluster.create_uncertified_error(group_id, source));
                    return Ok((granted, result?));
                }
            }
        }
        granted.extend(third.filter(|_| guard!("R20.third-reply")));
        Ok((granted, Certificate::Complete))
    }

    /// Stores the positions of `members`, which have voted.
    pub(crate) async fn certify_members(
        &self,
        members: impl Iterator<Item = Member>,
        policy: WitnessPolicy,
    ) -> Result<Certificate, QuorumError> {
        let voters = Vec::from_iter(members.map(|member| self.get_position(member)));
        let result = self.inbox.cluster.certify_votes(&voters, policy).await;
        result.map_err(|source| {
            self.inbox.cluster.create_uncertified_error(self.inbox.header.group_id, source)
        })
    }
}

impl<T> Drop for Votes<T> {
    fn drop(&mut self) {
        self.inbox.calls.take().into_iter().for_each(|call| call.handle.cancel());
    }
}

impl<T> VoteSubscription<T> {
    pub fn set_waker(self, waker: &Waker) {
        self.inbox.listener.replace(Some((Listener::Task(waker.clone()), self.condition)));
    }

    /// `callback` runs in a connection's task. It may own the votes.
    pub fn set_callback(self, callback: impl FnOnce() + 'static) {
        self.inbox.listener.replace(Some((Listener::Callback(Box::new(callback)), self.condition)));
    }
}

impl<T> Inbox<T> {
    fn take_call(&self, is_match: impl Fn(&RunningCall) -> bool) -> Option<RunningCall> {
        let mut calls = self.calls.borrow_mut();
        let index = calls.iter().position(is_match)?;
        Some(calls.remove(index))
    }

    /// Keeps the position of an earlier boot. The member may have lost the votes of that boot, so a
    /// certificate must fail unless a holder still stores it.
    fn record_position(&self, voter: VoterPosition) {
        let mut positions = self.positions.borrow_mut();
        match positions.iter_mut().find(|other| other.member == voter.member) {
            None => positions.push(voter),
            Some(other) if is_same_boot(other.to_witness(), voter.to_witness()) => {
                *other = std::cmp::max_by_key(*other, voter, |it| it.position);
            }
            Some(_) => {}
        }
    }
}

impl<T> ResultSender<T> {
    fn take_call(&self) -> Option<RunningCall> {
        self.inbox.take_call(|call| call.call_index == self.call_index)
    }

    fn continue_in_task(self, call: impl Future<Output = Result<Vote<T>, CallError>> + 'static)
    where
        T: 'static,
    {
        self.take_call();
        let (inbox, member, call_index) = (Rc::clone(&self.inbox), self.member, self.call_index);
        let task = spawn_local(async move { self.send_result(call.await) });
        let handle = CallHandle::Task(task.abort_handle());
        inbox.calls.borrow_mut().push(RunningCall { member, call_index, handle });
    }

    fn send_result(&self, result: Result<Vote<T>, CallError>) {
        self.take_call().expect("a cancelled call has no result");
        let result = result.map(|vote| {
            self.inbox.cluster.record_latency(self.member.node_id, self.start_time.elapsed());
            self.inbox.record_position(VoterPosition::from_vote(self.member, &vote));
            vote.value
        });
        let Inbox { calls, results, listener, .. } = &*self.inbox;
        let listener = listener.borrow_mut().take_if(|(_, condition)| {
            !result.as_ref().is_ok_and(condition.is_expected)
                || results.borrow().len() + 1 >= condition.result_count
                || calls.borrow().is_empty()
        });
        results.borrow_mut().push((self.member, result));
        match listener {
            Some((Listener::Task(waker), _)) => waker.wake(),
            Some((Listener::Callback(callback), _)) => callback(),
            None => {}
        }
    }
}

/// A call that is dropped with its runtime has no result. A listener that owns the votes would leak.
impl<T> Drop for ResultSender<T> {
    fn drop(&mut self) {
        if self.take_call().is_some() {
            self.inbox.listener.take();
        }
    }
}
