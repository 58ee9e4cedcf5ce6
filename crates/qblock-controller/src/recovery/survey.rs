//! Reading the cluster state from all reachable nodes, and writing entries to them.

use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::time::Duration;

use futures::{StreamExt, stream};
use qblock_protocol::message::session::{FetchState, Hello, PushState};
use qblock_protocol::{ClusterState, GroupEntry, Member, Method, Revision, Role, StateUpdate};
use qblock_rpc::{Connection, Network};
use tokio::time::timeout;

const CALL_TIMEOUT: Duration = Duration::from_secs(10);
/// Bounds the number of whole cluster states in memory.
const CONCURRENT_CALL_COUNT: usize = 32;

#[derive(Default)]
pub(super) struct Survey {
    /// The merge of all copies. Its group entries are superseded by `groups`.
    pub state: ClusterState,
    pub groups: Vec<GroupObservation>,
    pub connections: BTreeMap<Member, Connection>,
}

pub(super) struct GroupObservation {
    /// The entry with the highest epoch in any copy, even one that a merge would refuse.
    pub entry: GroupEntry,
    /// Number of the entry's members that hold exactly this entry.
    pub holder_count: usize,
}

impl Survey {
    /// Reads the nodes at `addresses`, and those that `backup` or any node's map lists.
    pub async fn read_nodes(
        network: &Rc<dyn Network>,
        addresses: &[String],
        backup: Option<&ClusterState>,
    ) -> Self {
        let mut survey = Self::default();
        if let Some(backup) = backup {
            survey.merge_copy(None, backup.create_update(Revision::ZERO));
        }
        let mut visited = BTreeSet::new();
        loop {
            let listed =
                addresses.iter().chain(survey.state.iter_nodes().map(|node| &node.address));
            let unvisited: Vec<_> =
                listed.filter(|&address| visited.insert(address.clone())).cloned().collect();
            if unvisited.is_empty() {
                return survey;
            }
            let reads = stream::iter(&unvisited).map(|address| read_node(network, address));
            let mut reads = reads.buffer_unordered(CONCURRENT_CALL_COUNT);
            while let Some(read) = reads.next().await {
                let Some((member, connection, copy)) = read else { continue };
                // Two addresses can lead to one node, which must count once.
                if survey.connections.insert(member, connection).is_none() {
                    survey.merge_copy(Some(member), copy);
                }
            }
        }
    }

    /// Sends `update` to all reachable nodes. A node that does not confirm it becomes unreachable.
    pub async fn push_update(&mut self, update: StateUpdate) {
        let request = &PushState { update };
        let pushes = stream::iter(std::mem::take(&mut self.connections)).map(
            async |(member, connection)| {
                call_node(&connection, request).await.map(|()| (member, connection))
            },
        );
        let confirmations: Vec<_> = pushes.buffer_unordered(CONCURRENT_CALL_COUNT).collect().await;
        self.connections = confirmations.into_iter().flatten().collect();
    }

    pub fn count_reachable_members(&self, group: &GroupEntry) -> usize {
        group.members.iter().filter(|member| self.connections.contains_key(member)).count()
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

/// Returns `None` if the node is unreachable, or has no incarnation or no map. A node without a map
/// can have registered with the empty controllers, under the identifier of another node.
async fn read_node(
    network: &Rc<dyn Network>,
    address: &str,
) -> Option<(Member, Connection, StateUpdate)> {
    let connection = Connection::connect(network, address, Role::Node);
    let member = call_node(&connection, &Hello { witness: None }).await?.witness?.member;
    let copy = call_node(&connection, &FetchState { known_revision: Revision::ZERO }).await?;
    let copy = copy.decode();
    (!copy.groups.is_empty()).then_some((member, connection, copy))
}

async fn call_node<M: Method>(connection: &Connection, request: &M) -> Option<M::Reply> {
    timeout(CALL_TIMEOUT, connection.call(request)).await.ok()?.ok()
}
