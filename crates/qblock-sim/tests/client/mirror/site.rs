//! An operator's view of one site. Each volume has one block, whose bytes all have one value.

use std::array;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use qblock_client::admin::AdminError;
use qblock_client::{Client, Volume};
use qblock_protection::{CycleReport, Mirror, SiteConnection};
use qblock_protocol::message::control::{
    AdminCommand, PoolCommand, ProtectionCommand, VolumeCommand,
};
use qblock_protocol::{ClusterId, SnapshotCreator, VolumeEntry};
use qblock_sim::{Cluster, ClusterOptions};

use crate::support::{BLOCK, create_config, create_options};

pub const POOL_NAME: &str = "show";

#[derive(Clone)]
pub struct Site {
    pub cluster: Rc<Cluster>,
    cluster_id: ClusterId,
}

/// Every site has the pool, and the first one the volume `disk` with the value 1.
pub fn run_sites<const N: usize>(scenario: impl AsyncFnOnce(&[Site; N])) {
    run_sites_with_options(create_options(&[400; 3]), scenario);
}

pub fn run_sites_with_options<const N: usize>(
    options: ClusterOptions,
    scenario: impl AsyncFnOnce(&[Site; N]),
) {
    // This omits the history of the simulator's own clients, in which no snapshot name may be reused.
    let options = ClusterOptions { serves_nbd: true, ..options };
    let result = Cluster::try_run_sites(options, async |clusters: [Rc<Cluster>; N]| {
        let sites = array::from_fn(|index| Site {
            cluster: clusters[index].clone(),
            cluster_id: ClusterId::new(1 << index),
        });
        for site in &sites {
            site.change_pool(PoolCommand::Create { quota_bytes: 0 }).await;
        }
        sites[0].create_volume("disk", Some(POOL_NAME)).await;
        sites[0].write_value("disk", 1).await;
        scenario(&sites).await;
    });
    result.unwrap_or_else(|failure| panic!("{failure}"));
}

#[track_caller]
pub fn assert_fails<T: std::fmt::Debug>(result: Result<T, impl ToString>, expected_text: &str) {
    let message = result.map_err(|error| error.to_string()).expect_err(expected_text);
    assert!(message.contains(expected_text), "message={message}");
}

impl Site {
    /// Runs a cycle from `source` into this site, as the process `process_name` of both networks.
    pub async fn run_cycle_as(
        &self,
        source: &Self,
        process_name: &str,
        is_single_cycle: bool,
    ) -> Result<CycleReport, String> {
        let (pool_name, interval) = (POOL_NAME.into(), Duration::from_secs(10));
        let mirror = Mirror { pool_name, interval, max_bytes_per_second: None, is_single_cycle };
        let connect = |site: &Self| SiteConnection {
            admin: site.cluster.connect_admin_as(process_name),
            cluster_id: site.cluster_id,
        };
        let cycle = Box::pin(mirror.run_connected_cycle(connect(source), connect(self)));
        cycle.await.map_err(|error| format!("{error:#}"))
    }

    pub async fn run_cycle(&self, source: &Self) -> Result<CycleReport, String> {
        self.run_cycle_as(source, "mirror", true).await
    }

    /// Makes a planned switch of `disk` from `source` to this site.
    pub async fn switch_from(&self, source: &Self) {
        source.demote_disk().await;
        self.run_cycle(source).await.unwrap();
        self.promote_disk(false).await.unwrap();
    }

    pub async fn demote_disk(&self) {
        self.run_protection_command("disk", ProtectionCommand::Demote).await.unwrap();
    }

    pub async fn promote_disk(&self, is_forced: bool) -> Result<(), AdminError> {
        self.run_protection_command("disk", ProtectionCommand::Promote { is_forced }).await
    }

    pub async fn run_protection_command(
        &self,
        name: &str,
        command: ProtectionCommand,
    ) -> Result<(), AdminError> {
        let volume_id = self.get_entry(name).volume_id;
        self.cluster.administer(AdminCommand::Protection { volume_id, command }).await
    }

    pub async fn change_pool(&self, command: PoolCommand) {
        self.cluster
            .administer(AdminCommand::Pool { name: POOL_NAME.into(), command })
            .await
            .unwrap();
    }

    pub async fn change_volume(&self, name: &str, command: VolumeCommand) {
        self.cluster.administer_volume(name, command).await.unwrap();
    }

    pub async fn create_volume(&self, name: &str, pool: Option<&str>) {
        let (name, size_bytes) = (name.into(), BLOCK);
        let command = AdminCommand::CreateVolume {
            name,
            size_bytes,
            is_multi_attach: false,
            is_incomplete: false,
        };
        self.cluster
            .connect_admin()
            .run_command_in_pool(command, pool.map(Into::into))
            .await
            .unwrap();
    }

    /// The clone belongs to the pool.
    pub async fn create_clone(&self, name: &str, snapshot_name: &str, clone_name: &str) {
        let (admin, pool) = (self.cluster.connect_admin(), Some(Some(POOL_NAME.into())));
        admin.clone_snapshot(name, snapshot_name, clone_name, false, pool).await.unwrap();
    }

    pub async fn delete_volume(&self, name: &str) {
        self.change_volume(name, VolumeCommand::Delete { is_forced: false }).await;
    }

    pub async fn create_snapshot(&self, name: &str, snapshot_name: &str) {
        crate::support::create_snapshot(&self.cluster, name, snapshot_name).await;
    }

    pub async fn delete_snapshot(&self, name: &str, snapshot_name: &str) {
        self.change_volume(
            name,
            VolumeCommand::DeleteSnapshot { snapshot_name: snapshot_name.into() },
        )
        .await;
    }

    pub async fn delete_all_snapshots(&self, name: &str) {
        for snapshot in &self.get_entry(name).snapshots {
            self.delete_snapshot(name, &snapshot.name).await;
        }
    }

    pub async fn write_value(&self, name: &str, value: u8) {
        let volume = self.open_volume(name).await;
        volume.write(0, vec![value; BLOCK as usize].into()).await.unwrap();
        volume.close().await;
    }

    pub async fn read_value(&self, export_name: &str) -> u8 {
        let volume = self.open_volume(export_name).await;
        let value = volume.read_bytes(0, 1).await.unwrap()[0];
        volume.close().await;
        value
    }

    async fn open_volume(&self, export_name: &str) -> Volume {
        let view = self.cluster.connect_admin_as("guest").cluster().clone();
        Client::new(view, create_config("guest")).open_volume(export_name).await.unwrap()
    }

    pub fn find_entry(&self, name: &str) -> Option<Arc<VolumeEntry>> {
        self.cluster.borrow_state().find_volume(name).cloned()
    }

    #[track_caller]
    pub fn get_entry(&self, name: &str) -> Arc<VolumeEntry> {
        self.find_entry(name).unwrap_or_else(|| panic!("no volume is named {name:?}"))
    }

    pub fn get_role_name(&self, name: &str) -> &'static str {
        self.get_entry(name).get_role().map_or("writable", |role| role.get_name())
    }

    /// Omits the mirror's own snapshots.
    pub fn list_snapshot_names(&self, name: &str) -> Vec<String> {
        let entry = self.get_entry(name);
        let snapshots =
            entry.iter_live_snapshots().filter(|it| it.creator != SnapshotCreator::Mirror);
        snapshots.map(|snapshot| snapshot.name.clone()).collect()
    }
}
