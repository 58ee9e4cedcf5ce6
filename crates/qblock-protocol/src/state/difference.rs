//! The changes between two copies of the state in one process.

use std::iter::zip;
use std::sync::Arc;

use super::{ClusterState, StateUpdate};
use crate::GroupId;

impl ClusterState {
    /// Returns an update whose merge turns `earlier` into this state, or `None` if that fails, as after a
    /// change of history. It omits the groups and volumes whose allocation both states share.
    ///
    /// Unlike [`Self::create_update`], it includes an entry whose epoch has risen without its revision.
    pub fn create_difference(&self, earlier: &Self) -> Option<StateUpdate> {
        let groups = zip((0..).map(GroupId::new), zip(&self.groups, &earlier.groups))
            .filter(|(_, (group, earlier))| !Arc::ptr_eq(group, earlier))
            .map(|(group_id, (group, _))| (group_id, **group));
        let volumes = self.iter_volumes().filter(|volume| {
            earlier.get_volume(volume.volume_id).is_none_or(|it| !Arc::ptr_eq(it, volume))
        });
        let update = StateUpdate {
            cluster_version: self.cluster_version,
            base_revision: earlier.revision,
            revision: self.revision,
            settings: Some(self.settings.clone()),
            nodes: self.iter_nodes().cloned().collect(),
            groups: groups.collect(),
            volumes: volumes.cloned().collect(),
            deleted_volumes: Some(self.deleted_volumes.clone()),
            revocations: Some(self.revocations.clone()),
            pools: Some(self.pools.clone()),
            gateways: Some(self.gateways.clone()),
            holds: self.holds.clone(),
            history_id: self.history_id,
            ..StateUpdate::default()
        };
        let mut merged = earlier.clone();
        merged.merge(update.clone());
        (merged == *self).then_some(update)
    }
}
