//! What rules and observers see of the traffic.

use std::fmt;
use std::rc::Rc;

use qblock_protocol::message::{
    block, change, control, floor, pending_limit, position, repair, rows, session,
};
use qblock_protocol::{ChangeOutcome, Method};
use qblock_rpc::{Frame, FrameKind};
use serde::de::DeserializeOwned;

/// A frame, or a packet that opens or closes a connection.
#[derive(Clone)]
pub struct Message {
    pub sender: Rc<str>,
    pub receiver: Rc<str>,
    /// The same in both directions of a connection.
    pub connection_id: u64,
    pub frame: Option<Frame>,
    /// Whether this packet opens the connection.
    pub is_handshake: bool,
    /// Whether it is the client's packet of the handshake.
    pub is_connection_request: bool,
}

impl Message {
    pub fn is_from(&self, name: &str) -> bool {
        *self.sender == *name
    }

    pub fn is_to(&self, name: &str) -> bool {
        *self.receiver == *name
    }

    /// Returns the method, and whether this is its reply.
    pub fn get_kind(&self) -> Option<(u16, bool)> {
        let frame = self.frame.as_ref().filter(|frame| frame.kind != FrameKind::Refusal)?;
        Some((frame.method_id, frame.kind == FrameKind::Reply))
    }

    /// Returns an identifier that a request shares only with its reply.
    pub fn get_call_id(&self) -> Option<(u64, u64)> {
        Some((self.connection_id, self.frame.as_ref()?.call_id))
    }

    pub fn is_request<M: Method>(&self) -> bool {
        self.get_kind() == Some((M::ID, false))
    }

    pub fn is_reply<M: Method>(&self) -> bool {
        self.get_kind() == Some((M::ID, true))
    }

    /// Returns whether this request is phase 2 of the activation of a replica set change.
    pub fn is_activation(&self) -> bool {
        self.decode_request::<change::VoteOnChanges>().is_some_and(|request| {
            request.proposals.iter().any(|&(_, outcome)| outcome == Some(ChangeOutcome::Activate))
        })
    }

    pub fn decode_request<M: Method>(&self) -> Option<M> {
        self.is_request::<M>().then(|| self.decode_body())?
    }

    pub fn decode_reply<M: Method>(&self) -> Option<M::Reply> {
        self.is_reply::<M>().then(|| self.decode_body())?
    }

    fn decode_body<T: DeserializeOwned>(&self) -> Option<T> {
        postcard::from_bytes(&self.frame.as_ref()?.body).ok()
    }
}

impl fmt::Display for Message {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{} -> {} #{}", self.sender, self.receiver, self.connection_id)?;
        let Some(frame) = &self.frame else { return write!(formatter, " close") };
        write!(formatter, ".{} ", frame.call_id)?;
        macro_rules! write_body {
            ($($module:ident: $($method:ident),*;)*) => {$($(
                if let Some(request) = self.decode_request::<$module::$method>() {
                    return write!(formatter, "{request:?}");
                }
                if let Some(reply) = self.decode_reply::<$module::$method>() {
                    return write!(formatter, "reply to {}: {reply:?}", stringify!($method));
                }
            )*)*};
        }
        write_body! {
            session: Hello, FetchState, FetchEntries, PushState, PushSignedState, StoreFence;
            session: FencePredecessor;
            block: Read, Prepare, Stage, Accept, Release, Commit, UpdateCredits, RaiseFloor,
                ListStripes, ReadCopy, CacheCopy, ReadThrough, ReadCommitted;
            control: FetchLatestState, Administer, RegisterNode, Heartbeat,
                ListCandidates, BeginChanges, RecordOutcomes, RaiseEpochs, ReportResolved,
                ReportClaims, ReportConnections, AttachWriter, PollSession, Detach, RenewAttachment,
                DeclineRelease, FenceSilentHolder;
            position: StorePositions, StoreOnWitnesses, ReportPosition, ForwardPositions;
            repair: CompareDigests, ListEntries, ReadEntries, ReportMissed, FindSettledGroups;
            floor: ListVolumeEntries, ListFloors;
            pending_limit: SetPendingLimit, SuspendPendingLimit, RenewPendingLimit;
            rows: GrantRows, RequestRows, CountFreeRows;
            change: OfferGroups, FetchCurrentBlock, ExtendChanges, VoteOnChanges,
                ConfirmPurge, PurgeRecords;
        }
        write!(formatter, "{:?} method_id={}", frame.kind, frame.method_id)
    }
}
