//! The catalog after a restore of the whole cluster (R23).

use qblock_controller::{RebuildOptions, rebuild_controllers};
use qblock_protocol::message::control::{AdminCommand, VolumeCommand};
use qblock_protocol::{
    Attachment, AttachmentId, ClusterState, HistoryId, StateUpdate, VolumeEntry,
};

use crate::harness::{TestCluster, TestNode, run_test};

#[tokio::test(start_paused = true)]
async fn permits_no_earlier_id_and_no_bare_name_until_all_volumes_are_unlocked() {
    run_test(async {
        let mut cluster = TestCluster::start(3, 4).await;
        cluster.create_volume("closed").await;
        cluster.create_volume("attached").await;
        let mut backup = StateUpdate::from(cluster.fetch_state().await);
        let (attachment_id, gateway_name) = (AttachmentId::new(1), "gateway-0".into());
        let attachments =
            vec![Attachment { attachment_id, gateway_name, revision: backup.revision }];
        backup.volumes[1] = VolumeEntry { attachments, ..(*backup.volumes[1]).clone() }.into();
        let restored = ClusterState::from(backup).create_restored_state(HistoryId::new(77));
        for node in &mut cluster.nodes {
            node.stop_tasks().await;
            node.peer.cluster.discard_state();
            node.peer.cluster.merge_state(restored.clone());
        }
        cluster.replace_with_empty_controllers().await;
        cluster.nodes.iter_mut().for_each(TestNode::start_tasks);
        let (view, network) = (&cluster.0.cluster, &cluster.0.network);
        let is_permitted = async |name| {
            cluster.fetch_volume(name).await.check_gateway_permitted("gateway-0").is_ok()
        };

        rebuild_controllers(view, network, RebuildOptions::default()).await.unwrap();

        let attached = cluster.fetch_volume("attached").await;
        assert!(attached.check_attachment(attachment_id, "gateway-0").is_err());
        cluster.change_volume("attached", VolumeCommand::Unlock).await.unwrap();
        cluster.create_volume("recreated").await;
        assert!(!is_permitted("closed").await && !is_permitted("recreated").await);
        cluster.run_command(AdminCommand::UnlockVolumes { ends_stale_claims: true }).await.unwrap();
        cluster.create_volume("new").await;
        for name in ["closed", "attached", "recreated", "new"] {
            assert!(is_permitted(name).await, "name={name}");
        }
    })
    .await;
}
