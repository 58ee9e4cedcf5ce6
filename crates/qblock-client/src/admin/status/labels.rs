//! Finds host and rack labels that can put two members of a group into one failure domain.

use std::collections::{BTreeMap, BTreeSet};

use qblock_protocol::labels::{DEFAULT_RACK, is_same_host};
use qblock_protocol::message::control::ProcessStatus;
use qblock_protocol::{ClusterState, FailureDomains, NodeEntry, NodeMode, Role};

/// Returns one sentence for each machine whose nodes have different host labels, and one for the
/// nodes that lack a rack label while placement relies on racks.
pub(super) fn list_label_faults(state: &ClusterState, processes: &[ProcessStatus]) -> Vec<String> {
    // A node without a configured host label reports its machine's current name.
    let reported_hosts: BTreeMap<&str, &str> = (processes.iter())
        .filter(|process| process.role == Role::Node)
        .map(|process| (process.name.as_str(), process.report.host.as_str()))
        .collect();
    let get_host = |node: &NodeEntry| {
        reported_hosts.get(node.name.as_str()).copied().unwrap_or(&node.host).to_ascii_lowercase()
    };
    let nodes = || state.iter_nodes().filter(|node| node.mode != NodeMode::Removed);
    let mut labels_by_host = BTreeMap::<String, BTreeSet<&str>>::new();
    for node in nodes() {
        labels_by_host.entry(get_host(node)).or_default().insert(&node.host);
    }
    let mut faults = Vec::new();
    for (host, own_labels) in &labels_by_host {
        let qualified_hosts = (labels_by_host.range(format!("{host}.")..))
            .take_while(|(other, _)| is_same_host(host, other));
        let mut labels = own_labels.clone();
        labels.extend(qualified_hosts.flat_map(|(_, labels)| labels));
        if labels.len() > 1 {
            faults.push(format!(
                "the nodes on machine {host:?} have the host labels {labels:?}, so a group can have \
                 two members on it; set the same `host` in their configurations and restart them"
            ));
        }
    }
    let mut unlabeled_nodes = nodes().filter(|node| node.is_in_rack(DEFAULT_RACK));
    if let Some(node) =
        unlabeled_nodes.next().filter(|_| FailureDomains::new(state).are_racks_distinct())
    {
        faults.push(format!(
            "{} node(s), such as {:?}, have no rack label, so a group can have two members in one \
             rack; set `rack` in their configurations and restart them",
            1 + unlabeled_nodes.count(),
            node.name
        ));
    }
    faults
}
