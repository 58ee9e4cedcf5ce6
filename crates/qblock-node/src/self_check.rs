//! Evidence for the operator that this node can store, and which of its partners cannot be reached.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;

use futures::future::join_all;
use qblock_protocol::message::control::NodeReport;
use qblock_protocol::message::inspect::ProbeNode;
use qblock_protocol::{NodeEntry, NodeId};
use tokio::time::{sleep, timeout};

use crate::member_health::{MemberHealth, get_member_health};
use crate::membership::MetadataChange;
use crate::partners::list_partners;
use crate::replica::Replica;
use crate::report::Reporter;

/// Heartbeat intervals after which the controllers have declared a stopped node down.
const UNREACHABLE_INTERVAL_COUNT: u32 = 8;
/// Heartbeat intervals after which a suspected partner gets a connection attempt in each interval.
const PROBE_INTERVAL_COUNT: u32 = 4;

pub(crate) struct SelfCheck {
    replica: Rc<Replica>,
    /// The consecutive intervals in which a partner was up in the map, but no connection succeeded.
    failure_counts: RefCell<BTreeMap<NodeId, u32>>,
    /// The address at which each partner was first known or last probed with success.
    addresses: RefCell<BTreeMap<NodeId, String>>,
}

impl SelfCheck {
    pub fn new(replica: Rc<Replica>) -> Rc<Self> {
        Rc::new(Self { replica, failure_counts: RefCell::default(), addresses: RefCell::default() })
    }

    pub fn extend_report(&self, report: &mut NodeReport) {
        report.unreachable_partner_ids = (self.failure_counts.borrow().iter())
            .filter(|&(_, &count)| count >= UNREACHABLE_INTERVAL_COUNT)
            .map(|(&node_id, _)| node_id)
            .collect();
    }

    pub async fn run_partner_check(self: Rc<Self>) {
        let replica = &*self.replica;
        loop {
            sleep(replica.scheduler.align_delay(replica.config.membership.heartbeat_interval))
                .await;
            let suspects: Vec<_> = (list_partners(replica).into_iter())
                .filter(|&it| get_member_health(&replica.cluster.state(), it) == MemberHealth::Up)
                .filter_map(|partner| self.find_suspect(partner.node_id))
                .collect();
            let checks = suspects.iter().map(async |node| {
                let earlier_count = self.failure_counts.borrow().get(&node.node_id).copied();
                let count = earlier_count.unwrap_or(0).saturating_add(1);
                let is_reachable = count >= PROBE_INTERVAL_COUNT && self.probe_address(node).await;
                (!is_reachable).then_some((node.node_id, count))
            });
            let counts = join_all(checks).await.into_iter().flatten().collect();
            self.failure_counts.replace(counts);
        }
    }

    /// An open connection to a partner's earlier address is no evidence for its present one.
    fn find_suspect(&self, node_id: NodeId) -> Option<NodeEntry> {
        let (state, mut addresses) = (self.replica.cluster.state(), self.addresses.borrow_mut());
        let node = state.get_node(node_id)?;
        let has_moved =
            *addresses.entry(node_id).or_insert_with(|| node.address.clone()) != node.address;
        (has_moved || self.replica.cluster.has_connection_failed(node_id)).then(|| node.clone())
    }

    async fn probe_address(&self, node: &NodeEntry) -> bool {
        let connection = self.replica.cluster.connect_node_address(&node.address);
        let reply_timeout = self.replica.config.membership.reply_timeout;
        let result = timeout(reply_timeout, connection.wait_until_connected()).await;
        let is_reachable = matches!(result, Ok(Ok(peer)) if peer.name == node.name);
        if is_reachable {
            self.addresses.borrow_mut().insert(node.node_id, node.address.clone());
        }
        is_reachable
    }
}

/// Writes to an idle disk, because the watchdog notices a hung one only by a pending operation.
pub(crate) async fn run_disk_probes(replica: Rc<Replica>) {
    let Some(interval) = replica.config.disk_probe_interval else { return };
    loop {
        let sequence = replica.store.get_durable_sequence();
        sleep(replica.scheduler.align_delay(interval)).await;
        if replica.store.get_durable_sequence() == sequence {
            write_probe(&replica).await;
        }
    }
}

pub(crate) async fn handle_probe(
    replica: &Replica,
    reporter: &Reporter,
    request: ProbeNode,
) -> (ProbeNode, NodeReport) {
    write_probe(replica).await;
    replica.log.position_files().probe_witness_file().await;
    (request, reporter.create_report())
}

async fn write_probe(replica: &Replica) {
    replica.journal.append_metadata(MetadataChange::RemoveDecisions(Vec::new()));
    replica.log.wait_until_metadata_durable().await;
}
