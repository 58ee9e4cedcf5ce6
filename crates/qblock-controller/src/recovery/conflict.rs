//! Changes in a backup that would delete or redefine what the nodes hold.
//!
//! A cluster that was rolled back as a whole issues its revisions and identifiers again, so a higher
//! revision does not prove that a backup's entry succeeds the nodes' entry.

use std::sync::Arc;

use qblock_protocol::{ClusterState, NodeEntry, Revision, StateUpdate, VolumeEntry};

/// Returns the entries of `backup` to merge into `observed`. A volume that the nodes list takes only
/// its size and the fields that only add restrictions, so it keeps its attachment and unclean mark.
pub(super) fn select_backup_entries(observed: &ClusterState, backup: &ClusterState) -> StateUpdate {
    let mut update = backup.create_update(Revision::ZERO);
    for saved in &mut update.volumes {
        let Some(volume) = observed.get_volume(saved.volume_id) else { continue };
        let mut displaced_sessions = volume.displaced_sessions.clone();
        for (session, &epoch) in &saved.displaced_sessions {
            let known_epoch = displaced_sessions.entry(session.clone()).or_insert(epoch);
            *known_epoch = epoch.max(*known_epoch);
        }
        let mut rebuild_takeovers = volume.rebuild_takeovers.clone();
        for (&epoch, takeovers) in &saved.rebuild_takeovers {
            let known = rebuild_takeovers.entry(epoch).or_default();
            if known.count_writers() < takeovers.count_writers() {
                known.clone_from(takeovers);
            }
        }
        *saved = Arc::new(VolumeEntry {
            rebuild_takeovers,
            displaced_sessions,
            revert_epoch: saved.revert_epoch.max(volume.revert_epoch),
            forced_detach_epoch: saved.forced_detach_epoch.max(volume.forced_detach_epoch),
            rebuilt_layer_id: saved.rebuilt_layer_id.max(volume.rebuilt_layer_id),
            group_rebuild_count: saved.group_rebuild_count.max(volume.group_rebuild_count),
            unlock_count: saved.unlock_count.max(volume.unlock_count),
            revision: saved.revision,
            size_bytes: saved.size_bytes,
            attach_epoch: saved.attach_epoch.max(volume.attach_epoch),
            head_layer_id: saved.head_layer_id.max(volume.head_layer_id),
            ..VolumeEntry::clone(volume)
        });
    }
    update
}

/// Describes a difference between `backup` and `observed`, the nodes' state, that no change after
/// the backup's revision explains and that a merge cannot apply without risk to data or access.
pub(super) fn find_conflicting_change(
    observed: &ClusterState,
    backup: &ClusterState,
) -> Option<String> {
    let later = observed.create_update(backup.revision());
    let changed_volume = observed.iter_volumes().find(|volume| {
        backup.is_volume_deleted(volume.volume_id)
            || (volume.revision <= backup.revision()
                && !backup
                    .get_volume(volume.volume_id)
                    .is_some_and(|saved| preserves_content(volume, saved)))
    });
    let undeleted_volume = backup.iter_volumes().find(|saved| {
        observed.is_volume_deleted(saved.volume_id) && later.deleted_volumes.is_none()
    });
    if let Some(volume) = changed_volume.or(undeleted_volume) {
        return Some(format!("a change of volume {:?}", volume.name));
    }
    let changed_node = observed.iter_nodes().find(|node| {
        backup.get_node(node.node_id).is_some_and(|saved| {
            saved.revision > node.revision && !preserves_membership(node, saved)
        })
    });
    if let Some(node) = changed_node {
        return Some(format!("a change of node {:?}", node.name));
    }
    let changed_pool = observed.pools().iter().find(|&(name, pool)| {
        later.pools.is_none()
            && backup.pools().get(name).is_none_or(|saved| saved.quota_bytes != pool.quota_bytes)
    });
    if let Some((name, _)) = changed_pool {
        return Some(format!("a change of pool {name:?}"));
    }
    if later.settings.is_none() && backup.settings() != observed.settings() {
        return Some("a change of the settings".into());
    }
    let (role, name) = (observed.revocations().iter()).find(|&(role, name)| {
        later.revocations.is_none() && !backup.revocations().contains(role, name)
    })?;
    Some(format!("a history without the revocation of {role} {name:?}"))
}

fn preserves_content(observed: &VolumeEntry, saved: &VolumeEntry) -> bool {
    (&saved.name, &saved.snapshots, &saved.branches, saved.parent)
        == (&observed.name, &observed.snapshots, &observed.branches, observed.parent)
        && (&saved.locked_gateways, &saved.pool, saved.limits)
            == (&observed.locked_gateways, &observed.pool, observed.limits)
        && saved.is_multi_attach == observed.is_multi_attach
        && saved.is_incomplete == observed.is_incomplete
        && saved.size_bytes >= observed.size_bytes
        && saved.head_layer_id >= observed.head_layer_id
}

fn preserves_membership(observed: &NodeEntry, saved: &NodeEntry) -> bool {
    (&saved.name, saved.incarnation) == (&observed.name, observed.incarnation)
        && (saved.mode, saved.quota_bytes) == (observed.mode, observed.quota_bytes)
}
