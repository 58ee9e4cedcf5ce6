//! The service's view of the Raft instance.

use std::cell::Ref;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use futures::future::LocalBoxFuture;
use openraft::rt::WatchReceiver;
use openraft::type_config::alias::SerdeInstantOf;
use openraft::{Instant, RaftMetrics, ReadPolicy};
use qblock_protocol::message::control::{ControllerInfo, ControllerList};
use qblock_protocol::message::session::{LeaderReply, NotLeader};

use super::peers::Peers;
use super::proposer::Proposer;
use super::state_store::StateStore;
use super::{Raft, TypeConfig};
use crate::log::ReplicatedLog;
use crate::machine::{Command, CommandResult, StateMachine};

/// A controller that has not answered for this long is unreachable, and a leader that has not heard
/// from a majority for this long stops serving.
const CONTACT_TIMEOUT: Duration = Duration::from_secs(3);

pub(super) struct RaftLog {
    pub raft: Raft,
    pub state_store: StateStore,
    pub peers: Rc<Peers>,
    pub proposer: Proposer,
}

impl RaftLog {
    pub fn read_metrics<T>(&self, read: impl FnOnce(&RaftMetrics<TypeConfig>) -> T) -> T {
        read(&self.raft.metrics().borrow_watched())
    }

    /// Returns the controllers with the addresses that the Raft membership stores.
    ///
    /// A removed controller stays listed until its removal commits. Until then an election can need
    /// a majority of the earlier voters, so no other controller may be stopped.
    pub fn list_members(&self) -> Vec<ControllerInfo> {
        self.read_metrics(|metrics| {
            let memberships = [&metrics.committed_membership_config, &metrics.membership_config];
            let nodes: BTreeMap<_, _> =
                memberships.iter().flat_map(|membership| membership.nodes()).collect();
            let voter_ids: Vec<_> =
                memberships.iter().flat_map(|membership| membership.voter_ids()).collect();
            let controllers = nodes.into_iter().map(|(&raft_id, node)| ControllerInfo {
                raft_id,
                name: node.name.clone(),
                address: node.address.clone(),
                is_leader: metrics.current_leader == Some(raft_id),
                is_voter: voter_ids.contains(&raft_id),
                is_reachable: metrics.heartbeat.as_ref().map(|contacts| {
                    let contact_time = contacts.get(&raft_id).copied().flatten();
                    (raft_id == metrics.id || is_contact_recent(contact_time))
                        && !self.peers.is_disk_hung(raft_id)
                }),
                is_disk_hung: self.peers.is_disk_hung(raft_id),
            });
            let mut controllers: Vec<_> = controllers.collect();
            controllers.sort_by(|first, second| first.name.cmp(&second.name));
            controllers
        })
    }

    async fn propose_command(&self, command: Option<Command>) -> LeaderReply<CommandResult> {
        let term = self.get_leader_term()?;
        self.proposer.commit(term, command).await.ok_or_else(|| self.create_redirect())
    }

    /// Returns the refusal that names the leader, if that is another controller.
    pub fn create_redirect(&self) -> NotLeader {
        self.read_metrics(|metrics| {
            let leader_id = metrics.current_leader.filter(|&leader_id| leader_id != metrics.id);
            let leader_address = leader_id.and_then(|leader_id| {
                let leader = metrics.membership_config.get_node(&leader_id)?;
                Some(self.peers.resolve_address(leader_id, &leader.address))
            });
            NotLeader { leader_address }
        })
    }
}

fn is_contact_recent(contact: Option<SerdeInstantOf<TypeConfig>>) -> bool {
    contact.is_some_and(|instant| instant.elapsed() < CONTACT_TIMEOUT)
}

impl ReplicatedLog for RaftLog {
    fn borrow_machine(&self) -> Ref<'_, StateMachine> {
        self.state_store.borrow_machine()
    }

    fn get_leader_term(&self) -> LeaderReply<u64> {
        let term = self.read_metrics(|metrics| {
            // A sole voter has no follower whose replies would renew the contact.
            let is_sole_voter = metrics.membership_config.voter_ids().eq([metrics.id]);
            let is_leader = metrics.state.is_leader()
                && (is_sole_voter || is_contact_recent(metrics.last_quorum_acked));
            is_leader.then_some(metrics.current_term)
        });
        term.ok_or_else(|| self.create_redirect())
    }

    fn confirm_leadership(&self) -> LocalBoxFuture<'_, LeaderReply<()>> {
        Box::pin(async {
            let result = self.raft.ensure_linearizable(ReadPolicy::ReadIndex).await;
            result.map_err(|_| self.create_redirect())?;
            if self.state_store.needs_conversion() {
                tracing::info!("converting the catalog of an earlier format");
                if let Err(error) = self.propose_command(None).await? {
                    tracing::error!(%error, "cannot convert the catalog");
                    return Err(self.create_redirect());
                }
            }
            Ok(())
        })
    }

    fn commit(&self, command: Command) -> LocalBoxFuture<'_, LeaderReply<CommandResult>> {
        Box::pin(self.propose_command(Some(command)))
    }

    fn record_confirmation(&self, term: u64) {
        self.peers.storage.set_confirmed_term(term);
    }

    fn is_majority_confirmed(&self) -> bool {
        let mut voters = self.list_members();
        voters.retain(|member| member.is_voter);
        let confirmed = (voters.iter()).filter(|voter| {
            voter.is_reachable == Some(true) && self.peers.is_confirmed(voter.raft_id)
        });
        confirmed.count() * 2 > voters.len()
    }

    fn probe_disk(&self) -> LocalBoxFuture<'_, bool> {
        Box::pin(async { self.peers.storage.write_durably(Vec::new()).await.is_ok() })
    }

    fn list_controllers(&self) -> ControllerList {
        let mut controllers = self.list_members();
        for ControllerInfo { raft_id, address, .. } in &mut controllers {
            *address = self.peers.resolve_address(*raft_id, address);
        }
        ControllerList { controllers }
    }
}
