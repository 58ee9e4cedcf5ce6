//! Forming the Raft group, joining it, and removing a controller from it.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::time::Duration;

use futures::future::join_all;
use openraft::ChangeMembers;
use qblock_audit::Outcome;
use qblock_protocol::message::control::{
    ControlError, ControlReply, ControllerInfo, RemoveController,
};
use qblock_protocol::message::session::LeaderReply;
use qblock_protocol::{Role, define_methods};
use qblock_rpc::{Router, ServerConnection};
use serde::{Deserialize, Serialize};
use tokio::sync::{Mutex, SetOnce};
use tokio::time::{Instant, sleep, timeout};

use super::duplicate::{GetProcessId, ProcessId, find_duplicate};
use super::log::RaftLog;
use super::peers::{DiskReport, Peers};
use super::runtime::generate_random;
use super::{ControllerAddress, ControllerConfig, RaftId};
use crate::log::ReplicatedLog;
use crate::service::{commit_audit_line, create_peer_event};

const PROBE_INTERVAL: Duration = Duration::from_secs(1);
/// The interval starts here and doubles, so that a new group forms as soon as its members run.
const MIN_PROBE_INTERVAL: Duration = Duration::from_millis(10);
const PROBE_TIMEOUT: Duration = Duration::from_secs(2);
const CHANGE_TIMEOUT: Duration = Duration::from_secs(10);
const WARNING_INTERVAL: Duration = Duration::from_secs(15);
/// Time without a `Join` after which the leader removes a learner. It exceeds the timeout of one.
const LEARNER_TIMEOUT: Duration = Duration::from_secs(30);

define_methods! {
    160: Probe => ProbeReply, [Controller];
    161: Join => LeaderReply<Result<(), JoinRefusal>>, [Controller];
}

#[derive(Serialize, Deserialize)]
struct Probe {
    report: DiskReport,
}

#[derive(Serialize, Deserialize)]
struct ProbeReply {
    report: DiskReport,
    node: ControllerAddress,
    /// The sender's view of its Raft group; empty if it has none.
    controllers: Vec<ControllerInfo>,
}

/// Asks the leader to make `raft_id` the only voter with the name in the sender's certificate.
#[derive(Serialize, Deserialize)]
struct Join {
    raft_id: RaftId,
    address: String,
    process_id: ProcessId,
    /// Whether `raft_id` has ever been a voter.
    has_joined: bool,
}

#[derive(Serialize, Deserialize)]
pub(super) enum JoinRefusal {
    /// The group has no controller of this name any more.
    Removed,
    /// A later database of this controller has replaced the sender's.
    Superseded,
    /// Another process of this controller answers at `address`.
    Duplicate { address: String },
}

pub(super) struct Membership {
    config: ControllerConfig,
    log: Rc<RaftLog>,
    peers: Rc<Peers>,
    /// Held during each change, so that the next one starts from its result.
    change_lock: Mutex<()>,
    process_id: ProcessId,
    /// Set once no duplicate was found. Until then this process reveals no disk position.
    duplicate_checked: SetOnce<()>,
    /// When each learner last asked to join, or else was first seen.
    join_times: RefCell<BTreeMap<RaftId, Instant>>,
}

impl Membership {
    pub fn new(config: ControllerConfig, log: Rc<RaftLog>, peers: Rc<Peers>) -> Rc<Self> {
        Rc::new(Self {
            config,
            log,
            peers,
            change_lock: Mutex::default(),
            process_id: generate_random(),
            duplicate_checked: SetOnce::new(),
            join_times: RefCell::default(),
        })
    }

    pub fn add_routes(
        self: &Rc<Self>,
        router: Router<ServerConnection>,
    ) -> Router<ServerConnection> {
        let (for_probe, for_join, for_removal) = (self.clone(), self.clone(), self.clone());
        let process_id = self.process_id;
        router
            .route::<GetProcessId>(async move |_, _| process_id)
            .route::<Probe>(async move |_, request| for_probe.handle_probe(&request).await)
            .route::<Join>(async move |connection, request| {
                for_join.run_change(for_join.handle_join(&connection.peer().name, request)).await
            })
            .route::<RemoveController>(async move |connection, request| {
                let reply =
                    for_removal.run_change(for_removal.remove_controller(request.raft_id)).await;
                if let Ok(Ok(())) = reply {
                    let event = create_peer_event("controller.remove", connection.peer())
                        .with_parameter("raft_id", request.raft_id.to_string());
                    commit_audit_line(&*for_removal.log, event.format_outcome(Outcome::Ok)).await;
                }
                reply
            })
    }

    /// Exchanges witnesses with all controllers, and keeps this one in the group. Returns
    /// the reason why this process or its database cannot belong to it.
    pub async fn run_maintenance(&self) -> JoinRefusal {
        let ControllerConfig { name, advertised_address, initial_controllers, .. } = &self.config;
        let own_addresses = (initial_controllers.iter())
            .filter_map(|(other, address)| (other == name).then_some(address))
            .chain([advertised_address]);
        if let Err(refusal) = self.check_for_duplicate(name, self.process_id, own_addresses).await {
            return refusal;
        }
        let _ = self.duplicate_checked.set(());
        let mut interval = MIN_PROBE_INTERVAL;
        let mut warning_deadline = Instant::now() + WARNING_INTERVAL;
        loop {
            let replies = self.probe_controllers().await;
            self.peers.finish_comparison();
            let result = match self.maintain_membership(replies).await {
                Ok(Ok(())) => Ok(()),
                Ok(Err(JoinRefusal::Removed)) => {
                    Err("it was removed, and can return only under a new name".into())
                }
                Ok(Err(refusal)) => return refusal,
                Err(reason) => Err(reason),
            };
            if result.is_ok() || Instant::now() >= warning_deadline {
                warning_deadline = Instant::now() + WARNING_INTERVAL;
                if let Err(reason) = result {
                    tracing::warn!("this controller cannot vote: {reason}");
                }
            }
            self.log.state_store.storage().flush_metadata();
            sleep(interval).await;
            interval = PROBE_INTERVAL.min(interval * 2);
        }
    }

    /// Fails if a process other than `process_id` answers as `name`, at one of `addresses` or at an
    /// address that the Raft membership has for `name`.
    async fn check_for_duplicate(
        &self,
        name: &str,
        process_id: ProcessId,
        addresses: impl IntoIterator<Item = &String>,
    ) -> Result<(), JoinRefusal> {
        let addresses: BTreeSet<String> = (self.log.list_members().into_iter())
            .filter_map(|member| (member.name == name).then_some(member.address))
            .chain(addresses.into_iter().cloned())
            .collect();
        let address = find_duplicate(self.peers.network(), name, process_id, addresses).await;
        address.map_or(Ok(()), |address| Err(JoinRefusal::Duplicate { address }))
    }

    async fn handle_probe(&self, request: &Probe) -> ProbeReply {
        self.duplicate_checked.wait().await;
        self.peers.verify_report(&request.report);
        let ControllerConfig { name, advertised_address, .. } = &self.config;
        ProbeReply {
            report: self.peers.create_report(),
            node: ControllerAddress { name: name.clone(), address: advertised_address.clone() },
            controllers: self.create_view(),
        }
    }

    /// Lists this controller as the leader only while it serves as one. A former leader whose disk
    /// hangs cannot store the next term, so its Raft state stays that of a leader.
    fn create_view(&self) -> Vec<ControllerInfo> {
        let mut members = self.log.list_members();
        for member in members.iter_mut().filter(|member| member.raft_id == self.peers.raft_id()) {
            member.is_leader = self.log.get_leader_term().is_ok();
        }
        members
    }

    /// Returns the replies of the other configured or known controllers that are reachable.
    async fn probe_controllers(&self) -> Vec<ProbeReply> {
        let known = self.log.list_members().into_iter();
        let addresses: BTreeSet<String> = (known.map(|known| (known.name, known.address)))
            .chain(self.config.initial_controllers.iter().cloned())
            .filter_map(|(name, address)| (name != self.config.name).then_some(address))
            .collect();
        let request = Probe { report: self.peers.create_report() };
        let probes = addresses.iter().map(async |address| {
            let reply = self.peers.call_peer(address, &request, PROBE_TIMEOUT).await.ok()?;
            self.peers.record_address(reply.report.raft_id, reply.node.address.clone());
            self.peers.verify_report(&reply.report).then_some(reply)
        });
        join_all(probes).await.into_iter().flatten().collect()
    }

    /// Takes the next step towards being a voter. The error says what prevents it.
    async fn maintain_membership(
        &self,
        replies: Vec<ProbeReply>,
    ) -> Result<Result<(), JoinRefusal>, String> {
        let (raft_id, address) = (self.peers.raft_id(), self.config.advertised_address.clone());
        let own_view = self.create_view();
        let has_joined = {
            let mut metadata = self.log.state_store.storage().borrow_metadata();
            metadata.has_joined |=
                own_view.iter().any(|own| own.raft_id == raft_id && own.is_voter);
            metadata.has_joined
        };
        if own_view.is_empty() && replies.iter().all(|reply| reply.controllers.is_empty()) {
            return self.form_group(replies).await.map(Ok);
        }
        // A change that its leader did not finish is retried on the next pass if it fails here.
        let _ = self.run_change(self.finish_joint_change()).await;
        let _ = self.run_change(self.remove_unusable_member()).await;
        let other_views = replies.iter().map(|reply| (reply.report.raft_id, &reply.controllers));
        let (leader, leader_view) = (other_views.chain([(raft_id, &own_view)]))
            .find_map(|(sender_id, view)| {
                Some((
                    view.iter().find(|sender| sender.raft_id == sender_id && sender.is_leader)?,
                    view,
                ))
            })
            .ok_or("the controllers have no leader; a majority must run with intact data")?;
        let leader_address = self.peers.resolve_address(leader.raft_id, &leader.address);
        if leader_view
            .iter()
            .any(|own| own.raft_id == raft_id && own.is_voter && own.address == address)
        {
            return Ok(Ok(()));
        }
        let request = Join { raft_id, address, process_id: self.process_id, has_joined };
        match self.peers.call_peer(&leader_address, &request, CHANGE_TIMEOUT * 2).await {
            Ok(reply) => reply.map_err(|_| "the leader could not change the membership".into()),
            Err(error) => Err(error.to_string()),
        }
    }

    /// Forms a new group if every initial controller has answered that it has none. An unreachable
    /// one could hold the state of an existing group.
    async fn form_group(&self, replies: Vec<ProbeReply>) -> Result<(), String> {
        let ControllerConfig { name, advertised_address, initial_controllers, .. } = &self.config;
        let own_node =
            ControllerAddress { name: name.clone(), address: advertised_address.clone() };
        let mut members = BTreeMap::from([(self.peers.raft_id(), own_node)]);
        members.extend(replies.into_iter().map(|reply| (reply.report.raft_id, reply.node)));
        let initial_names = || initial_controllers.iter().map(|(name, _)| name);
        let missing_names: Vec<_> = initial_names()
            .filter(|&name| members.values().all(|node| node.name != *name))
            .collect();
        if !missing_names.is_empty() {
            return Err(format!("waiting for the initial controllers {missing_names:?}"));
        }
        if initial_names().min() != Some(name) {
            return Err("waiting for the first initial controller to form the group".into());
        }
        tracing::info!(?members, "forming a new group of controllers");
        self.log.raft.initialize(members).await.map_err(|error| error.to_string())
    }

    async fn run_change<T>(&self, change: impl Future<Output = LeaderReply<T>>) -> LeaderReply<T> {
        self.log.get_leader_term()?;
        let locked_change = async {
            let _guard = self.change_lock.lock().await;
            change.await
        };
        timeout(CHANGE_TIMEOUT, locked_change)
            .await
            .unwrap_or_else(|_| Err(self.log.create_redirect()))
    }

    async fn handle_join(&self, name: &str, request: Join) -> LeaderReply<Result<(), JoinRefusal>> {
        let Join { raft_id, address, process_id, has_joined } = request;
        if let Err(refusal) = self.check_for_duplicate(name, process_id, [&address]).await {
            return Ok(Err(refusal));
        }
        // A deposed leader must not make a voter discard its database.
        self.log.confirm_leadership().await?;
        let members = self.log.list_members();
        if has_joined && members.iter().all(|member| member.raft_id != raft_id) {
            let is_listed = members.iter().any(|member| member.name == name);
            return Ok(Err(if is_listed { JoinRefusal::Superseded } else { JoinRefusal::Removed }));
        }
        self.join_times.borrow_mut().insert(raft_id, Instant::now());
        self.admit_controller(raft_id, ControllerAddress { name: name.into(), address })
            .await
            .map(Ok)
    }

    /// Removes a learner that no longer asks to join, or a member whose certificate is revoked.
    /// Controllers that were empty admit the latter, until a rebuild restores the revocation.
    async fn remove_unusable_member(&self) -> LeaderReply<()> {
        let members = self.log.list_members();
        let unusable = {
            let (machine, mut join_times) =
                (self.log.borrow_machine(), self.join_times.borrow_mut());
            join_times.retain(|&raft_id, _| members.iter().any(|member| member.raft_id == raft_id));
            members.iter().find(|member| {
                let join_time = join_times.entry(member.raft_id).or_insert_with(Instant::now);
                machine.cluster().revocations().contains(Role::Controller, &member.name)
                    || (!member.is_voter && join_time.elapsed() >= LEARNER_TIMEOUT)
            })
        };
        if let Some(member) = unusable
            && self.remove_controller(member.raft_id).await?.is_ok()
        {
            tracing::info!(?member, "removed a revoked controller or a learner that has stopped");
        }
        Ok(())
    }

    /// Adds `raft_id` as a learner and, once it has caught up, exchanges it for the earlier
    /// identities of the same controller.
    async fn admit_controller(&self, raft_id: RaftId, node: ControllerAddress) -> LeaderReply<()> {
        tracing::info!(raft_id, name = ?node.name, "admitting a controller");
        self.change_members(ChangeMembers::SetNodes([(raft_id, node.clone())].into())).await?;
        let learner = self.log.raft.add_learner(raft_id, node.clone(), true).await;
        learner.map_err(|_| self.log.create_redirect())?;
        let earlier_ids = (self.log.list_members().iter())
            .filter(|other| other.name == node.name && other.raft_id != raft_id)
            .map(|other| other.raft_id)
            .collect();
        let promotion = ChangeMembers::AddVoterIds([raft_id].into());
        self.change_members(ChangeMembers::Batch(vec![promotion, create_removal(earlier_ids)]))
            .await
    }

    async fn remove_controller(&self, raft_id: RaftId) -> ControlReply<()> {
        let mut voters = self.log.list_members();
        voters.retain(|other| other.is_voter && other.raft_id != raft_id);
        let reachable_count =
            voters.iter().filter(|voter| voter.is_reachable == Some(true)).count();
        if reachable_count * 2 <= voters.len() {
            return Ok(Err(ControlError::InvalidArgument(format!(
                "only {reachable_count} of the {} remaining controllers are reachable, \
                 which is not a majority; start a replacement first",
                voters.len()
            ))));
        }
        self.change_members(create_removal([raft_id].into())).await.map(Ok)
    }

    /// Completes a change whose leader failed between the joint and the final configuration.
    async fn finish_joint_change(&self) -> LeaderReply<()> {
        match self
            .log
            .read_metrics(|metrics| metrics.membership_config.get_joint_config().get(1).cloned())
        {
            Some(voter_ids) => {
                self.change_members(ChangeMembers::ReplaceAllVoters(voter_ids)).await
            }
            None => Ok(()),
        }
    }

    async fn change_members(&self, change: MembershipChange) -> LeaderReply<()> {
        self.log.raft.change_membership(change, false).await.map(drop).map_err(|error| {
            tracing::warn!(%error, "a change of the controllers' membership failed");
            self.log.create_redirect()
        })
    }
}

type MembershipChange = ChangeMembers<RaftId, ControllerAddress>;

fn create_removal(raft_ids: BTreeSet<RaftId>) -> MembershipChange {
    ChangeMembers::Batch(vec![
        ChangeMembers::RemoveVoters(raft_ids.clone()),
        ChangeMembers::RemoveNodes(raft_ids),
    ])
}

#[cfg(test)]
pub(super) fn add_methods(schema: &mut qblock_encoding::schema::Schema) {
    super::schemas::add_method::<Probe>(schema);
    super::schemas::add_method::<Join>(schema);
}
