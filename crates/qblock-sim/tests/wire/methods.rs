//! The methods of `qblock-protocol`, without their types.

use qblock_encoding::schema::Schema;
use qblock_protocol::message::{
    authority, block, change, control, floor, inspect, lag, link, pending_limit, position, relay,
    repair, rows, session, traffic, upgrade,
};
use qblock_protocol::{Method, Role};
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::samples::generate_sample;

pub struct MethodInfo {
    pub id: u16,
    pub name: &'static str,
    pub roles: &'static [Role],
    pub request: MessageType,
    pub reply: MessageType,
    pub format_request: fn(&[u8]) -> String,
}

pub struct MessageType {
    pub generate_sample: fn(u64) -> Vec<u8>,
    pub add_to_schema: fn(&mut Schema, &str),
    /// Decodes a body and encodes it again. Returns `None` if it is malformed.
    pub recode_body: fn(&[u8]) -> Option<Vec<u8>>,
}

const fn describe_type<T: Serialize + DeserializeOwned>() -> MessageType {
    MessageType {
        generate_sample: generate_sample::<T>,
        add_to_schema: Schema::add_message::<T>,
        recode_body: |body| match postcard::take_from_bytes::<T>(body) {
            Ok((value, [])) => postcard::to_stdvec(&value).ok(),
            _ => None,
        },
    }
}

macro_rules! describe_methods {
    ($($module:ident: $($method:ident),*;)*) => {
        &[$($(MethodInfo {
            id: $module::$method::ID,
            name: $module::$method::NAME,
            roles: $module::$method::ROLES,
            request: describe_type::<$module::$method>(),
            reply: describe_type::<<$module::$method as Method>::Reply>(),
            format_request: |body| format!("{:?}", postcard::from_bytes::<$module::$method>(body)),
        },)*)*]
    };
}

pub const METHODS: &[MethodInfo] = describe_methods! {
    session: Hello, FetchState, PushState, FetchEntries, PushSignedState;
    session: AnnounceOpenVolumes, ListAnnouncedClients;
    block: Read, Prepare, Stage, Accept, Release, Commit, UpdateCredits, RaiseFloor, ListStripes,
        ReadCopy, CacheCopy, VerifyCopy, ReadThrough, PollCreditRecall;
    pending_limit: SetPendingLimit, SuspendPendingLimit, RenewPendingLimit;
    block: ReadCommitted;
    session: CloseLostAnnouncements;
    block: ReleaseExpiredSlots, PollDiscardQueue;
    lag: ReportLag;
    control: FetchLatestState, ListControllers, GetStatus, Administer, ReportProcess, ListProcesses,
        ListPools, ProbeControllerDisk, GetRateWindow,
        RegisterNode, Heartbeat;
    session: StoreFence;
    control: AddBlockLoss, ListOutdatedClients,
        ListCandidates, BeginChanges, RecordOutcomes,
        RaiseEpochs, ReportResolved, ReportClaims, AttachWriter, PollSession,
        Detach, RenewAttachment, DeclineRelease, FenceSilentHolder, ReportConnections, RenewSession,
        PrepareRebuild, RestoreState, RemoveController, BeginRebuild, DeferSeal;
    upgrade: GetUpgradeStatus, FinalizeUpgrade;
    repair: CompareDigests, ListEntries, ReadEntries, ReportMissed, FindSettledGroups;
    rows: GrantRows, RequestRows, CountFreeRows;
    inspect: ListCopies, LocateBlock, GetNodeReport, GetVolumeUsage, MeasureSnapshots, ProbeNode,
        ListCachedCopies, FindDiscardedBlocks, GetPoolUsage;
    floor: ListVolumeEntries, ListFloors, RaiseFloors;
    change: OfferGroups, FetchCurrentBlock, ExtendChanges, VoteOnChanges,
        ConfirmPurge, PurgeRecords, CollectCopies, ReadUnverifiedCopy, ListRecentEntries;
    change: ListDifferentEntries, VoteOnAborts, ReadPartialCopy;
    position: StorePositions, ReportPosition, ConfirmStart, FetchPosition;
    position: StoreOnLeader, RecordPosition, CheckReboot, StoreOnWitnesses, ForwardPositions;
    relay: PollRelay, DeliverPacket, OpenRelay, SetRelayedPeer;
    link: AnnounceLeaderlessGateway, ListLeaderlessGateways;
    link: ProbeLink, ReportLinks, CheckLinks, GetLinkStatus, ListConnectedGateways;
    traffic: ReportCompletedRequests, ListRequestRates, ListRepairedBytes, MeasureGrowth;
    authority: RequestCertificate;
    session: FencePredecessor;
    control: AdministerWithOptions, RecordAction, DelegatePush, DelegateFence, DelegateAnnouncementCheck;
    control: DelegateFenceOffer;
    control: AdministerMirror, ReportLostConnections;
};
