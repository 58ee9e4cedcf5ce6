//! The expiry of the trash, under wrong wall clocks.

use std::time::Duration;

use qblock_protocol::VolumeId;
use qblock_protocol::message::control::{
    AdminCommand, ControlError, PoolCommand, ProtectionCommand, VolumeCommand,
};
use tokio::time::sleep;

use crate::harness::{CLOCK_OFFSET, TestCluster, run_test};

const RETENTION: Duration = Duration::from_mins(10);

async fn create_trashed_volume() -> (TestCluster, VolumeId) {
    let cluster = TestCluster::start(3, 16).await;
    for command in [
        PoolCommand::Create { quota_bytes: 0 },
        PoolCommand::SetTrashRetention { retention: RETENTION },
    ] {
        cluster.run_command(AdminCommand::Pool { name: "show".into(), command }).await.unwrap();
    }
    let volume_id = cluster.create_volume("disk").await;
    let pool = Some(Some("show".into()));
    let command = VolumeCommand::Set { max_iops: None, max_bandwidth: None, pool };
    cluster.change_volume("disk", command).await.unwrap();
    delete_volume(&cluster).await;
    (cluster, volume_id)
}

async fn delete_volume(cluster: &TestCluster) {
    cluster.change_volume("disk", VolumeCommand::Delete { is_forced: false }).await.unwrap();
}

async fn purge_if_expired(cluster: &TestCluster, volume_id: VolumeId) -> Result<(), ControlError> {
    let command = ProtectionCommand::Purge { requires_expiry: true };
    cluster.run_command(AdminCommand::Protection { volume_id, command }).await.map(drop)
}

async fn assert_kept(cluster: &TestCluster, volume_id: VolumeId) {
    let message = purge_if_expired(cluster, volume_id).await.unwrap_err().to_string();
    assert!(message.contains("remaining_seconds"), "message={message}");
}

#[tokio::test(start_paused = true)]
async fn keeps_volume_for_its_retention_while_clock_is_ahead() {
    run_test(async {
        let (cluster, volume_id) = create_trashed_volume().await;
        CLOCK_OFFSET.set(100 * RETENTION);

        sleep(RETENTION - Duration::from_secs(10)).await;
        assert_kept(&cluster, volume_id).await;

        sleep(Duration::from_secs(10)).await;
        purge_if_expired(&cluster, volume_id).await.unwrap();
    })
    .await;
}

#[tokio::test(start_paused = true)]
async fn continues_measuring_age_after_restart_of_controllers() {
    run_test(async {
        let (mut cluster, volume_id) = create_trashed_volume().await;
        CLOCK_OFFSET.set(100 * RETENTION);

        sleep(RETENTION / 2).await;
        cluster.restart_controllers().await;
        assert_kept(&cluster, volume_id).await;

        sleep(RETENTION / 2 + Duration::from_secs(70)).await;
        purge_if_expired(&cluster, volume_id).await.unwrap();
    })
    .await;
}

#[tokio::test(start_paused = true)]
async fn restarts_retention_when_restored_volume_is_deleted_again() {
    run_test(async {
        let (cluster, volume_id) = create_trashed_volume().await;
        sleep(2 * RETENTION).await;

        let command = ProtectionCommand::Restore { name: "disk".into() };
        cluster.run_command(AdminCommand::Protection { volume_id, command }).await.unwrap();
        delete_volume(&cluster).await;
        CLOCK_OFFSET.set(100 * RETENTION);

        assert_kept(&cluster, volume_id).await;
    })
    .await;
}
