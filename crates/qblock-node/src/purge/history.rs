//! Records up to which version each incarnation of this node has purged tombstones (R10).
//!
//! A restored disk lacks the entry of a block that was written after its image, and of one that was
//! purged before it. A group's rebuild must take a surplus copy only in the first case.

use std::collections::BTreeMap;

use qblock_protocol::{ClusterState, GroupId, Member, StateUpdate, Version, VolumeId};
use roaring::RoaringBitmap;
use serde::{Deserialize, Serialize};

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct PurgeSummary {
    /// The groups that `versions` applies to, as long as the incarnation is their member.
    pub group_ids: RoaringBitmap,
    /// For each volume, the highest version whose tombstone can have been purged, in any group.
    pub versions: BTreeMap<VolumeId, Version>,
}

impl PurgeSummary {
    /// Covers the purges from before `member` joined its groups. The disk that has stored `state` is
    /// later than all writes of the attachments that have ended in it.
    pub fn from_stored_state(state: &ClusterState, member: Member) -> Self {
        let groups = state.iter_groups().filter(|(_, group)| group.is_voter(member));
        let versions = state.iter_volumes().map(|volume| {
            (volume.volume_id, Version { attach_epoch: volume.attach_epoch, sequence: 0 })
        });
        Self {
            group_ids: groups.map(|(group_id, _)| group_id.get()).collect(),
            versions: versions.collect(),
        }
    }

    pub fn raise_version(&mut self, volume_id: VolumeId, version: Version) {
        let highest = self.versions.entry(volume_id).or_insert(version);
        *highest = version.max(*highest);
    }
}

/// Each incarnation has its own summary, because a later one purges in the groups that it has
/// rejoined, while the other groups still have the content of the image.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct PurgeHistory(BTreeMap<Member, PurgeSummary>);

impl PurgeHistory {
    pub fn merge_summary(&mut self, member: Member, other: PurgeSummary) {
        let summary = self.0.entry(member).or_default();
        summary.group_ids |= other.group_ids;
        for (volume_id, version) in other.versions {
            summary.raise_version(volume_id, version);
        }
    }

    pub fn apply_state(&mut self, update: &StateUpdate) {
        self.0.retain(|member, summary| {
            for (group_id, group) in &update.groups {
                if !group.members.contains(member) {
                    summary.group_ids.remove(group_id.get());
                }
            }
            if let Some(deleted) = &update.deleted_volumes {
                summary.versions.retain(|&volume_id, _| !deleted.value.contains(volume_id));
            }
            !summary.group_ids.is_empty()
        });
    }

    /// Returns the versions of the incarnation that is a member of `group_id`.
    pub fn get_purged_versions(&self, group_id: GroupId) -> BTreeMap<VolumeId, Version> {
        let summary = self.0.values().find(|summary| summary.group_ids.contains(group_id.get()));
        summary.map(|summary| summary.versions.clone()).unwrap_or_default()
    }
}
