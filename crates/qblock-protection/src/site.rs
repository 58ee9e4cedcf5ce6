//! One session with one cluster.

use std::cell::Ref;
use std::rc::Rc;
use std::sync::Arc;

use anyhow::Result;
use qblock_client::admin::Admin;
use qblock_client::{Client, ClientConfig, ClientKind, ClusterDirectory};
use qblock_protocol::message::control::ControlError;
use qblock_protocol::{
    ClusterId, ClusterState, Parent, Snapshot, SnapshotIdentity, VolumeEntry, VolumeId,
};

pub(crate) struct Site {
    pub admin: Admin,
    pub client: Client,
    pub cluster_id: ClusterId,
}

/// The access to one cluster. Each copy starts its own session with it.
pub struct SiteConnection {
    pub admin: Admin,
    pub cluster_id: ClusterId,
}

impl SiteConnection {
    pub(crate) fn connect(directory: &ClusterDirectory) -> Result<Self> {
        let cluster_id = directory.certificate().cluster_id;
        Ok(Self { admin: Admin::new(directory.connect(None)?), cluster_id })
    }
}

impl Site {
    pub fn connect(directory: &ClusterDirectory, name: &str, kind: ClientKind) -> Result<Self> {
        Ok(Self::new(SiteConnection::connect(directory)?, name, kind))
    }

    pub fn new(
        SiteConnection { admin, cluster_id }: SiteConnection,
        name: &str,
        kind: ClientKind,
    ) -> Self {
        // A copy reads each block once, and knows which.
        let (name, block_cache_bytes, read_ahead_bytes) = (name.into(), 0, 0);
        let config =
            ClientConfig { name, kind, block_cache_bytes, read_ahead_bytes, ..Default::default() };
        Self { client: Client::new(Rc::clone(admin.cluster()), config), admin, cluster_id }
    }

    /// `volume` must belong to this site.
    pub fn compute_identity(&self, volume: &VolumeEntry, snapshot: &Snapshot) -> SnapshotIdentity {
        volume.compute_snapshot_identity(self.cluster_id, snapshot)
    }

    /// The borrow must end before the next `await`.
    pub fn get_state(&self) -> Ref<'_, ClusterState> {
        self.admin.cluster().state()
    }

    /// Returns the cached entry, unless the volume was deleted or moved to the trash.
    pub fn get_volume(&self, volume_id: VolumeId) -> Result<Arc<VolumeEntry>> {
        let volume = self.get_state().get_volume(volume_id).filter(|it| is_present(it)).cloned();
        Ok(volume.ok_or(ControlError::VolumeDeleted { volume_id })?)
    }

    /// Returns the volume and the snapshot that `parent` refers to.
    pub fn find_parent(&self, parent: Option<Parent>) -> Option<(Arc<VolumeEntry>, Snapshot)> {
        let volume = self.get_volume(parent?.volume_id).ok()?;
        let snapshot = volume.find_layer_snapshot(parent?.layer_id)?.clone();
        Some((volume, snapshot))
    }

    /// Finds a snapshot of any volume that has the content `content_id`. It prefers a received one, so that
    /// a restore beside the original does not depend on that.
    pub fn find_content(&self, content_id: u64) -> Option<Parent> {
        let state = self.get_state();
        let copies =
            (state.iter_volumes().filter(|volume| is_present(volume))).filter_map(|volume| {
                Some((volume.volume_id, self.find_snapshot_content(volume, content_id)?))
            });
        let (volume_id, snapshot) = copies.max_by_key(|(_, snapshot)| snapshot.origin.is_some())?;
        Some(Parent { volume_id, layer_id: snapshot.layer_id })
    }

    pub fn find_snapshot_content<'a>(
        &self,
        volume: &'a VolumeEntry,
        content_id: u64,
    ) -> Option<&'a Snapshot> {
        volume
            .iter_live_snapshots()
            .find(|it| self.compute_identity(volume, it).content_id == content_id)
    }
}

pub(crate) fn is_present(volume: &VolumeEntry) -> bool {
    volume.trash.is_none() && !volume.is_deleting()
}
