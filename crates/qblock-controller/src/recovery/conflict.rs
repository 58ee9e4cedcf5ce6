//! Changes in a backup that would delete or redefine what the nodes hold.
//!
//! A cluster that was rolled back as a whole issues its revisions and identifiers again, so a higher
//! revision does not prove that a backup's entry succeeds the nodes' entry.

use std::sync::Arc;

use qblock_protocol::{
    Claim, ClaimState, ClusterState, NodeEntry, Revision, StateUpdate, VolumeEntry,
};

/// Returns the entries of `backup` to merge into `observed`. A volume that the nodes list takes only
/// its size and the fields that only add restrictions, so it keeps its holder and unclean mark.
pub(super) fn select_backup_entries(observed: &ClusterState, backup: &ClusterState) -> StateUpdate {
    let mut update = backup.create_update(Revision::ZERO);
    for saved in &mut update.volumes {
        let Some(volume) = observed.get_volume(saved.volume_id) else { continue };
        *saved = Arc::new(VolumeEntry {
            claims: merge_claims(volume, saved),
            writer_revision: saved.writer_revision.max(volume.writer_revision),
            loss_layer_id: saved.loss_layer_id.max(volume.loss_layer_id),
            loss_change_count: saved.loss_change_count.max(volume.loss_change_count),
            revision: saved.revision,
            size_bytes: saved.size_bytes,
            attach_epoch: saved.attach_epoch.max(volume.attach_epoch),
            head_layer_id: saved.head_layer_id.max(volume.head_layer_id),
            ..VolumeEntry::clone(volume)
        });
    }
    update
}

/// Keeps the claims of both entries. Of two for one owner and export name, a stale one wins.
fn merge_claims(observed: &VolumeEntry, saved: &VolumeEntry) -> Vec<Claim> {
    let mut claims = observed.claims.clone();
    if saved.revision <= observed.revision {
        return claims;
    }
    for claim in &saved.claims {
        match claims.iter_mut().find(|other| {
            other.is_owned_by(&claim.owner, claim.is_gateway)
                && other.snapshot_name == claim.snapshot_name
        }) {
            Some(other) if other.state.is_active() && !claim.state.is_active() => {
                other.state = claim.state
            }
            Some(_) => {}
            None => claims.push(claim.clone()),
        }
    }
    claims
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
        && (&saved.pool, saved.limits) == (&observed.pool, observed.limits)
        && (&saved.attachments, &saved.permitted_gateways)
            == (&observed.attachments, &observed.permitted_gateways)
        && iter_locked_names(saved).eq(iter_locked_names(observed))
        && saved.is_multi_attach == observed.is_multi_attach
        && saved.is_incomplete == observed.is_incomplete
        && saved.size_bytes >= observed.size_bytes
        && saved.head_layer_id >= observed.head_layer_id
}

fn iter_locked_names(volume: &VolumeEntry) -> impl Iterator<Item = &String> {
    let claims = volume.claims.iter().filter(|claim| claim.state == ClaimState::Locked);
    claims.map(|claim| &claim.owner.name)
}

fn preserves_membership(observed: &NodeEntry, saved: &NodeEntry) -> bool {
    (&saved.name, saved.incarnation) == (&observed.name, observed.incarnation)
        && (saved.mode, saved.quota_bytes) == (observed.mode, observed.quota_bytes)
}
