//! Bringing the cached state up to date, from the leader or else from the nodes.

use std::cell::Cell;
use std::time::Duration;

use qblock_protocol::message::control::FetchLatestState;
use qblock_quorum::{CallError, Cluster};

use crate::context::ClientContext;
use crate::shared_call::SharedCall;

/// Time after which a catalog lookup does without the controllers' leader.
const LEADER_LOOKUP_TIMEOUT: Duration = Duration::from_secs(1);

/// Callers that wait together share one lookup. Each guest that reconnects to a restarted gateway would
/// otherwise fetch the whole cluster map.
#[derive(Default)]
pub(crate) struct StateLookups {
    from_leader: SharedCall<bool>,
    from_nodes: SharedCall<Option<CallError>>,
    /// The number of this process's pauses that preceded the latest lookup.
    checked_pause_count: Cell<u64>,
}

impl ClientContext {
    /// Returns whether the cached state now includes every command that completed before the call.
    pub async fn fetch_leader_state(&self) -> bool {
        let look_up_state = async {
            self.cluster.wait_for_transfers().await;
            let pause_count = self.leader_contact.count_pauses();
            let has_leader =
                !self.leader_contact.is_silent() && fetch_latest_state(&self.cluster).await;
            self.lookups.checked_pause_count.set(pause_count);
            has_leader
        };
        self.lookups.from_leader.run_call(look_up_state).await
    }

    /// Merges the state of all reachable processes, which must include a majority of some group (W5).
    pub async fn fetch_majority_state(&self) -> Result<(), CallError> {
        let look_up_state = async { self.cluster.refresh_state_from_majority().await.err() };
        self.lookups.from_nodes.run_call(look_up_state).await.map_or(Ok(()), Err)
    }

    /// Returns whether the cached state can lack what happened while this process was paused.
    pub fn has_unchecked_pause(&self) -> bool {
        self.leader_contact.count_pauses() > self.lookups.checked_pause_count.get()
    }
}

/// Returns whether the leader has supplied its state.
pub(crate) async fn fetch_latest_state(cluster: &Cluster) -> bool {
    let request = FetchLatestState { known_revision: cluster.state().revision() };
    let call = cluster.call_controller(&request);
    let reply = cluster.timeout_without_transfer(LEADER_LOOKUP_TIMEOUT, call).await;
    let Some(Ok(Ok(update))) = reply else { return false };
    // Controllers that have lost their disks reply with an empty state.
    let is_known_state = cluster.merge_signed_state(update) >= request.known_revision;
    is_known_state && cluster.state().group_count() > 0
}
