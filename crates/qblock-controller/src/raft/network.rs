//! openraft's messages, carried by the cluster's RPC.

use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use openraft::errors::{RPCError, ReplicationClosed, StreamingError, Unreachable};
use openraft::network::RPCOption;
use openraft::raft::{
    AppendEntriesRequest, AppendResult, SnapshotResponse, StreamAppendError, TransferLeaderRequest,
    TransferLeaderResponse, VoteRequest, VoteResponse,
};
use openraft::type_config::alias::{LogIdOf, VoteOf};
use openraft::{AnyError, RaftNetworkFactory, RaftNetworkV2};
use qblock_protocol::{Method, define_methods};
use qblock_rpc::{Router, ServerConnection};
use serde::{Deserialize, Serialize};

use super::peers::{DiskReport, Peers};
use super::state_store::{Snapshot, parse_snapshot};
use super::storage::STALL_TIMEOUT;
use super::{ControllerAddress, Raft, RaftId, TypeConfig};

/// Far above openraft's suggestion of one heartbeat interval: a follower syncs its disk before it
/// replies, and repeating the request would not make a busy disk faster.
const CALL_TIMEOUT: Duration = Duration::from_secs(3);
/// A vote is not repeated. Its transaction can wait for another one, on any disk that is not hung.
const VOTE_TIMEOUT: Duration = STALL_TIMEOUT.saturating_mul(2);

define_methods! {
    150: Envelope<AppendRequest> => Reply<AppendReply>, [Controller];
    151: Envelope<VoteRequest<TypeConfig>> => Reply<VoteResponse<TypeConfig>>, [Controller];
    152: Envelope<PreVote> => Reply<VoteResponse<TypeConfig>>, [Controller];
    153: Envelope<InstallSnapshot> => Reply<SnapshotResponse<TypeConfig>>, [Controller];
    154: Envelope<TransferLeader> => Reply<TransferLeaderResponse<TypeConfig>>, [Controller];
}

#[derive(Serialize, Deserialize)]
struct Envelope<T> {
    report: DiskReport,
    /// The address can by now belong to a later identity of the controller, which must not answer.
    target_id: RaftId,
    body: T,
}

#[derive(Serialize, Deserialize)]
struct Reply<T> {
    /// Created after `body`, so its position covers every write that `body` acknowledges.
    report: DiskReport,
    /// `None` if the target refused the request or its Raft instance has stopped.
    body: Option<T>,
}

type AppendRequest = AppendEntriesRequest<TypeConfig>;
type AppendReply = Result<Option<LogIdOf<TypeConfig>>, StreamAppendError<TypeConfig>>;
type TransferLeader = TransferLeaderRequest<TypeConfig>;

#[derive(Serialize, Deserialize)]
struct PreVote(VoteRequest<TypeConfig>);

#[derive(Serialize, Deserialize)]
struct InstallSnapshot {
    vote: VoteOf<TypeConfig>,
    bytes: Bytes,
}

pub(super) fn add_raft_routes(
    mut router: Router<ServerConnection>,
    raft: &Raft,
    peers: &Rc<Peers>,
) -> Router<ServerConnection> {
    let follower = peers.clone();
    router = add_route(router, raft, peers, async move |raft, report, body: AppendRequest| {
        let term = body.vote.leader_id().term;
        let result =
            follower.storage.election_hold.run_operation(raft.append_entries(body)).await.ok()?;
        if result.is_ok() && report.confirmed_term == Some(term) {
            follower.storage.set_confirmed_term(term);
        }
        Some(result.map_err(Into::into))
    });
    router = add_route(router, raft, peers, async |raft, _, body| raft.vote(body).await.ok());
    let storage = peers.storage.clone();
    router = add_route(router, raft, peers, async move |raft, _, PreVote(body)| {
        if storage.election_hold.is_active() {
            return None;
        }
        raft.pre_vote(body).await.ok().filter(|_| !storage.election_hold.is_active())
    });
    router = add_route(router, raft, peers, async |raft, _, InstallSnapshot { vote, bytes }| {
        raft.install_full_snapshot(vote, parse_snapshot(bytes).ok()?).await.ok()
    });
    add_route(router, raft, peers, async |raft, _, body| {
        raft.handle_transfer_leader(body).await.ok()
    })
}

fn add_route<T, R>(
    router: Router<ServerConnection>,
    raft: &Raft,
    peers: &Rc<Peers>,
    handler: impl AsyncFn(&Raft, &DiskReport, T) -> Option<R> + 'static,
) -> Router<ServerConnection>
where
    Envelope<T>: Method<Reply = Reply<R>>,
{
    let (raft, peers) = (raft.clone(), peers.clone());
    router.route::<Envelope<T>>(async move |_, Envelope { report, target_id, body }| {
        peers.wait_for_comparison().await;
        let is_valid = peers.verify_report(&report) && target_id == peers.raft_id();
        let body = if is_valid { handler(&raft, &report, body).await } else { None };
        Reply { report: peers.create_report(), body }
    })
}

pub(super) struct NetworkFactory(pub Rc<Peers>);

impl RaftNetworkFactory<TypeConfig> for NetworkFactory {
    type Network = PeerClient;

    async fn new_client(&mut self, target_id: RaftId, node: &ControllerAddress) -> PeerClient {
        PeerClient { peers: self.0.clone(), target_id, address: node.address.clone() }
    }
}

pub(super) struct PeerClient {
    peers: Rc<Peers>,
    target_id: RaftId,
    address: String,
}

type CallResult<T> = Result<T, RPCError<TypeConfig>>;

impl PeerClient {
    async fn call_target<T, R>(
        &self,
        body: T,
        call_timeout: Duration,
    ) -> Result<R, Unreachable<TypeConfig>>
    where
        Envelope<T>: Method<Reply = Reply<R>>,
    {
        let Self { peers, target_id, address } = self;
        peers.wait_for_comparison().await;
        let address = &peers.resolve_address(*target_id, address);
        let request = Envelope { report: peers.create_report(), target_id: *target_id, body };
        let reply = peers.call_peer(address, &request, call_timeout).await;
        let Reply { report, body } = reply.map_err(|error| Unreachable::new(&error))?;
        let is_valid = peers.verify_report(&report);
        body.filter(|_| is_valid).ok_or_else(|| {
            let reason = format!("raft_id={target_id} at {address} has stopped or lost its disk");
            Unreachable::new(&AnyError::error(reason))
        })
    }
}

impl RaftNetworkV2<TypeConfig> for PeerClient {
    type SnapshotData = Bytes;

    async fn append_entries(
        &mut self,
        request: AppendEntriesRequest<TypeConfig>,
        _: RPCOption,
    ) -> CallResult<AppendResult<TypeConfig>> {
        Ok(self.call_target(request, CALL_TIMEOUT).await?.map_err(Into::into))
    }

    async fn vote(
        &mut self,
        request: VoteRequest<TypeConfig>,
        _: RPCOption,
    ) -> CallResult<VoteResponse<TypeConfig>> {
        Ok(self.call_target(request, VOTE_TIMEOUT).await?)
    }

    async fn pre_vote(
        &mut self,
        request: VoteRequest<TypeConfig>,
        _: RPCOption,
    ) -> CallResult<VoteResponse<TypeConfig>> {
        if self.peers.storage.election_hold.is_active() {
            return Err(
                Unreachable::new(&AnyError::error("the disk delays a vote or a reply")).into()
            );
        }
        Ok(self.call_target(PreVote(request), CALL_TIMEOUT).await?)
    }

    async fn full_snapshot(
        &mut self,
        vote: VoteOf<TypeConfig>,
        snapshot: Snapshot,
        cancellation: impl Future<Output = ReplicationClosed> + 'static,
        option: RPCOption,
    ) -> Result<SnapshotResponse<TypeConfig>, StreamingError<TypeConfig>> {
        let request = InstallSnapshot { vote, bytes: snapshot.snapshot };
        tokio::select! {
            biased;
            closed = cancellation => Err(closed.into()),
            reply = self.call_target(request, option.soft_ttl()) => Ok(reply?),
        }
    }

    async fn transfer_leader(
        &mut self,
        request: TransferLeader,
        _: RPCOption,
    ) -> CallResult<TransferLeaderResponse<TypeConfig>> {
        Ok(self.call_target(request, CALL_TIMEOUT).await?)
    }
}

#[cfg(test)]
pub(super) fn add_methods(schema: &mut qblock_encoding::schema::Schema) {
    use super::schemas::add_method;
    add_method::<Envelope<AppendRequest>>(schema);
    add_method::<Envelope<VoteRequest<TypeConfig>>>(schema);
    add_method::<Envelope<PreVote>>(schema);
    add_method::<Envelope<InstallSnapshot>>(schema);
    add_method::<Envelope<TransferLeader>>(schema);
}
