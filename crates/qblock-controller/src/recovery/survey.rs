//! Reading the cluster state from all reachable nodes, and writing entries to them.

use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::time::Duration;

use futures::future::join_all;
use futures::{StreamExt, stream};
use qblock_protocol::message::inspect::GetNodeReport;
use qblock_protocol::message::session::{FetchState, Hello, PushState};
use qblock_protocol::{
    ClusterState, GroupEntry, HistoryId, Member, Method, Revision, Role, StateUpdate,
};
use qblock_rpc::{Connection, Network};
use tokio::time::{sleep, timeout};

use super::conflict::{find_conflicting_change, select_backup_entries};

const CALL_TIMEOUT: Duration = Duration::from_secs(10);
const REGISTRATION_POLL_INTERVAL: Duration = Duration::from_millis(200);
/// Bounds the number of whole cluster states in memory.
const CONCURRENT_CALL_COUNT: usize = 32;

#[derive(Default)]
pub(super) struct Survey {
    /// The merge of all copies. Its group entries are superseded by `groups`.
    pub state: ClusterState,
    pub groups: Vec<GroupObservation>,
    pub connections: BTreeMap<Member, Connection>,
    /// The nodes that supplied a copy. One without an incarnation is in no majority.
    pub node_names: BTreeSet<String>,
    /// The nodes that replied, also with an empty state or that of another history.
    pub replying_names: BTreeSet<String>,
    /// The members whose start is confirmed, so that their disks were not rolled back (R9).
    pub confirmed_members: BTreeSet<Member>,
    /// A completed transfer of blocks, or a conflicting change, that only the backup knows of.
    pub unconfirmed_transfer: Option<String>,
    unregistered_connections: Vec<Connection>,
}

pub(super) struct GroupObservation {
    /// The entry with the highest epoch in any copy, even one that a merge would refuse.
    pub entry: GroupEntry,
    /// Number of the entry's members that hold exactly this entry.
    pub holder_count: usize,
}

impl Survey {
    /// Reads the nodes at `addresses`, and those that `backup` or any node's map lists. Returns one
    /// survey for each history.
    pub async fn read_nodes(
        network: &Rc<dyn Network>,
        addresses: &[String],
        backup: Option<&ClusterState>,
    ) -> BTreeMap<Option<HistoryId>, Self> {
        let mut surveys = BTreeMap::<_, Self>::new();
        let (mut visited, mut replying_names) = (BTreeSet::new(), BTreeSet::new());
        loop {
            let states = surveys.values().map(|survey| &survey.state).chain(backup);
            let nodes = states.flat_map(ClusterState::iter_nodes);
            let listed = addresses.iter().chain(nodes.map(|node| &node.address));
            let unvisited: Vec<_> =
                listed.filter(|&address| visited.insert(address.clone())).cloned().collect();
            if unvisited.is_empty() {
                if let Some(backup) = backup {
                    let survey = surveys.entry(backup.history_id()).or_default();
                    // An earlier backup differs only by changes that a rollback has abandoned.
                    if backup.revision() > survey.state.revision() {
                        survey.unconfirmed_transfer = (survey.find_unconfirmed_transfer(backup))
                            .or_else(|| find_conflicting_change(&survey.state, backup));
                        survey.merge_copy(None, select_backup_entries(&survey.state, backup));
                    }
                }
                surveys.values_mut().for_each(|it| it.replying_names.clone_from(&replying_names));
                return surveys;
            }
            let reads = stream::iter(&unvisited).map(|address| read_node(network, address));
            let mut reads = reads.buffer_unordered(CONCURRENT_CALL_COUNT);
            while let Some(read) = reads.next().await {
                let Some(NodeCopy { name, member, is_confirmed, connection, copy }) = read else {
                    continue;
                };
                replying_names.insert(name.clone());
                if copy.groups.is_empty() {
                    continue;
                }
                let survey = surveys.entry(copy.history_id).or_default();
                survey.confirmed_members.extend(member.filter(|_| is_confirmed));
                // Two addresses can lead to one node, which must count once.
                let is_new_name = survey.node_names.insert(name);
                let is_new = match member {
                    Some(member) => survey.connections.insert(member, connection).is_none(),
                    None => {
                        survey.unregistered_connections.push(connection);
                        is_new_name
                    }
                };
                if is_new {
                    survey.merge_copy(member, copy);
                }
            }
        }
    }

    /// Lists the reachable nodes.
    pub fn list_node_names(&self) -> Vec<String> {
        self.node_names.iter().cloned().collect()
    }

    /// Sends `update` to all reachable nodes. A node that does not confirm it becomes unreachable.
    pub async fn push_update(&mut self, update: StateUpdate) {
        let history_id = self.state.history_id();
        let request = &PushState { update: StateUpdate { history_id, ..update } };
        let pushes = stream::iter(std::mem::take(&mut self.connections)).map(
            async |(member, connection)| {
                call_node(&connection, request).await.map(|()| (member, connection))
            },
        );
        let confirmations: Vec<_> = pushes.buffer_unordered(CONCURRENT_CALL_COUNT).collect().await;
        self.connections = confirmations.into_iter().flatten().collect();
    }

    /// Waits briefly for the nodes without an incarnation to obtain one. Only then does the map show
    /// the groups that need a rebuild.
    pub async fn wait_for_registrations(&self) {
        let registrations = self.unregistered_connections.iter().map(async |connection| {
            while let Some(hello) = call_node(connection, &Hello::default()).await
                && hello.witness.is_none()
            {
                sleep(REGISTRATION_POLL_INTERVAL).await;
            }
        });
        timeout(CALL_TIMEOUT, join_all(registrations)).await.ok();
    }

    pub fn count_reachable_members(&self, group: &GroupEntry) -> usize {
        group.members.iter().filter(|member| self.connections.contains_key(member)).count()
    }

    /// Describes a replica set change or a flatten whose completion is in `backup` and on no node.
    ///
    /// The nodes may have been rolled back to a time before its blocks were copied. The entry of
    /// `backup` would then direct reads to copies that do not exist.
    fn find_unconfirmed_transfer(&self, backup: &ClusterState) -> Option<String> {
        for ((group_id, saved), observed) in backup.iter_groups().zip(&self.groups) {
            if saved.epoch > observed.entry.epoch
                && saved.members.iter().any(|member| !observed.entry.members.contains(member))
                && self.count_reachable_members(saved) > 0
            {
                return Some(format!("a replica set change of group_id={group_id}"));
            }
        }
        let flattened = backup.iter_volumes().find(|saved| {
            self.state.get_volume(saved.volume_id).is_some_and(|observed| {
                saved.revision > observed.revision && saved.parent != observed.parent
            })
        })?;
        Some(format!("the flatten of volume {:?}", flattened.name))
    }

    fn merge_copy(&mut self, holder: Option<Member>, copy: StateUpdate) {
        for (index, &(_, entry)) in copy.groups.iter().enumerate() {
            if index == self.groups.len() {
                self.groups.push(GroupObservation { entry, holder_count: 0 });
            }
            let observed = &mut self.groups[index];
            if (observed.entry.epoch, observed.entry.revision) < (entry.epoch, entry.revision) {
                *observed = GroupObservation { entry, holder_count: 0 };
            }
            let is_member = holder.is_some_and(|holder| entry.members.contains(&holder));
            observed.holder_count += usize::from(is_member && observed.entry == entry);
        }
        self.state.merge(copy);
    }
}

struct NodeCopy {
    name: String,
    member: Option<Member>,
    is_confirmed: bool,
    connection: Connection,
    copy: StateUpdate,
}

/// Returns `None` if the node is unreachable, or has the member of another name than its certificate.
async fn read_node(network: &Rc<dyn Network>, address: &str) -> Option<NodeCopy> {
    let connection = Connection::connect(network, address, Role::Node);
    let hello = call_node(&connection, &Hello::default()).await?;
    let member = hello.witness.map(|witness| witness.member);
    let name = connection.wait_until_connected().await.ok()?.name;
    let node_id = member.map(|member| member.node_id);
    let is_confirmed = call_node(&connection, &GetNodeReport).await?.is_confirmed;
    let copy = call_node(&connection, &FetchState { known_revision: Revision::ZERO }).await?;
    let copy = copy.decode();
    let is_valid = copy.history_id == hello.history_id
        && copy.nodes.iter().all(|node| Some(node.node_id) != node_id || node.name == name);
    is_valid.then_some(NodeCopy { name, member, is_confirmed, connection, copy })
}

async fn call_node<M: Method>(connection: &Connection, request: &M) -> Option<M::Reply> {
    connection.call_with_timeout(request, CALL_TIMEOUT).await.ok()
}
