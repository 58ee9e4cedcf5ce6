//! The one conversion from format 3 into the live types. It issues no revision and no epoch.

mod catalog;
mod claims;

use std::sync::Arc;

use qblock_encoding::{decode_value, encode_value};
use qblock_protocol as live;
use serde::Serialize;
use serde::de::DeserializeOwned;

pub use self::catalog::ConvertedCatalog;
pub(crate) use self::catalog::convert_catalog;
use self::claims::{Guests, convert_former_names};
use crate::machine::StateMachine;
use crate::state::{GatewayTable, NodeEntry, Revised, StateUpdate, VolumeEntry};

/// Converts a frozen value into a live type that had the same fields and variants when format 4
/// began. The rules of that format keep this valid. Panics for any other type.
pub fn transcode<T: DeserializeOwned>(value: &impl Serialize) -> T {
    decode_value(&encode_value(value)).expect("format 4 only appends optional fields and variants")
}

/// `machine` is `None` on a node, which knows only the guests that the entries name.
pub(crate) fn convert_update(
    update: StateUpdate,
    machine: Option<&StateMachine>,
) -> live::StateUpdate {
    let mut guests = Guests::new(machine);
    let volumes = update.volumes.iter().map(|volume| Arc::new(convert_volume(volume, &mut guests)));
    live::StateUpdate {
        cluster_version: live::ClusterVersion::V4,
        base_revision: update.base_revision,
        revision: update.revision,
        settings: transcode(&update.settings),
        nodes: update.nodes.into_iter().map(convert_node).collect(),
        group_count: update.group_count,
        groups: transcode(&update.groups),
        volumes: volumes.collect(),
        deleted_volumes: transcode(&update.deleted_volumes),
        revocations: transcode(&update.revocations),
        pools: transcode(&update.pools),
        gateways: update.gateways.map(|Revised { revision, value }| live::Revised {
            revision,
            value: convert_gateway_table(value),
        }),
        history_id: update.history_id,
        ..live::StateUpdate::default()
    }
}

fn convert_node(node: NodeEntry) -> live::NodeEntry {
    live::NodeEntry {
        revision: node.revision,
        node_id: node.node_id,
        incarnation: node.incarnation,
        name: node.name,
        address: node.address,
        host: node.host,
        rack: node.rack,
        quota_bytes: node.quota_bytes,
        mode: transcode(&node.mode),
        liveness: transcode(&node.liveness),
        configured_quota_bytes: node.configured_quota_bytes,
        witness_ids: Default::default(),
        witness_revision: live::Revision::ZERO,
        position: None,
    }
}

fn convert_gateway_table(table: GatewayTable) -> live::GatewayTable {
    live::GatewayTable {
        former_claims: convert_former_names(&table.former_names),
        names: table.names,
        ..live::GatewayTable::default()
    }
}

fn convert_volume(volume: &VolumeEntry, guests: &mut Guests) -> live::VolumeEntry {
    let mut converted = live::VolumeEntry {
        revision: volume.revision,
        volume_id: volume.volume_id,
        name: volume.name.clone(),
        size_bytes: volume.size_bytes,
        is_multi_attach: volume.is_multi_attach,
        is_incomplete: volume.is_incomplete,
        attach_epoch: volume.attach_epoch,
        unclean_epoch: volume.unclean_epoch,
        first_unclean_layer_id: volume.first_unclean_layer_id,
        holder: transcode(&volume.holder),
        head_layer_id: volume.head_layer_id,
        branches: volume.branches.clone(),
        snapshots: transcode(&volume.snapshots),
        parent: transcode(&volume.parent),
        is_flattened: volume.is_flattened,
        pool: volume.pool.clone(),
        limits: transcode(&volume.limits),
        loss_layer_id: volume.rebuilt_layer_id,
        loss_change_count: volume.group_rebuild_count,
        creation_id: volume.creation_id,
        writer_revision: volume.revision,
        writer_epoch: volume.writer_epoch,
        ..live::VolumeEntry::default()
    };
    // No gateway exports an incomplete volume.
    if !volume.is_incomplete {
        guests.add_claims(volume, &mut converted);
    }
    converted
}
