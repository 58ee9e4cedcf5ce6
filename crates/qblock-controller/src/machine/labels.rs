//! The host and rack labels under which a node is registered.

use qblock_protocol::labels::is_same_host;
use qblock_protocol::message::control::NodeDescription;
use qblock_protocol::{ClusterState, NodeEntry, NodeId, NodeMode};

pub(super) struct Labels {
    pub host: String,
    pub rack: String,
}

/// Returns the labels of `node_id`, so that one machine or rack never counts as two failure domains.
///
/// A configured label applies, in the letter case that another node already uses. A default never
/// changes a registered label. At the first registration, it follows the machine's other nodes.
pub(super) fn resolve_labels(
    state: &ClusterState,
    node_id: NodeId,
    description: &NodeDescription,
) -> Labels {
    let model = state.get_node(node_id).or_else(|| {
        (state.iter_nodes()).find(|node| {
            node.mode != NodeMode::Removed && is_same_host(&node.host, &description.host)
        })
    });
    let resolve = |label: &String, is_default: bool, get_label: fn(&NodeEntry) -> &String| {
        let inherited = model.filter(|_| is_default).map(get_label);
        let find_spelling =
            || state.iter_nodes().map(get_label).find(|known| known.eq_ignore_ascii_case(label));
        inherited.or_else(find_spelling).unwrap_or(label).clone()
    };
    Labels {
        host: resolve(&description.host, description.is_host_default, |node| &node.host),
        rack: resolve(&description.rack, description.is_rack_default, |node| &node.rack),
    }
}
