//! Adding and accepting losses (R17, R21).

use qblock_protocol::message::control::{
    AddBlockLoss, AdminCommand, ControlError, Detach, NodeCommand, VolumeCommand,
};
use qblock_protocol::{BlockIndex, BlockKey, LayerId, Version};

use crate::harness::{TestCluster, TestNode, build_creation, describe_node, run_test};

/// Creates the volume `disk`, and returns the request for a version of an ended attachment.
async fn prepare_loss(cluster: &TestCluster) -> AddBlockLoss {
    let volume_id = cluster.create_volume("disk").await;
    let session = cluster.create_session("gateway", 1);
    let attach_epoch = session.attach_volume(volume_id).await.unwrap();
    let detach = Detach { volume_id, holder: session.holder.clone(), attach_epoch, is_clean: true };
    session.peer.call_leader(&detach).await.unwrap();
    let key = BlockKey { volume_id, block_index: BlockIndex::ZERO, layer_id: LayerId::ZERO };
    AddBlockLoss { key, version: Version { attach_epoch, sequence: 1 }, loss_change_count: 0 }
}

async fn accept_losses(cluster: &TestCluster) {
    let loss_change_count = cluster.fetch_volume("disk").await.loss_change_count;
    cluster.change_volume("disk", VolumeCommand::AcceptLosses { loss_change_count }).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn ignores_duplicate_of_block_loss_before_and_after_acceptance() {
    run_test(async {
        let cluster = TestCluster::start(3, 1).await;
        let request = prepare_loss(&cluster).await;
        let add_loss = async || {
            cluster.nodes[0].peer.call_leader(&request).await.unwrap().volumes[0].losses.len()
        };

        assert_eq!([add_loss().await, add_loss().await], [1, 1]);
        accept_losses(&cluster).await;
        assert_eq!(add_loss().await, 0);
    })
    .await;
}

#[tokio::test(start_paused = true)]
async fn refuses_block_loss_from_node_outside_group() {
    run_test(async {
        let cluster = TestCluster::start(3, 1).await;
        let request = prepare_loss(&cluster).await;
        let node = TestNode::register(&cluster.network, describe_node(3)).await;

        let result = node.peer.call_leader(&request).await;

        assert!(matches!(result, Err(ControlError::InvalidArgument(_))), "result={result:?}");
    })
    .await;
}

#[tokio::test(start_paused = true)]
async fn adds_loss_although_catalog_has_reached_its_size_limit() {
    run_test(async {
        let cluster = TestCluster::start(3, 1).await;
        let request = prepare_loss(&cluster).await;
        let command = NodeCommand::SetQuota { quota_bytes: 32 << 10 };
        cluster.run_command(AdminCommand::Node { name: "node-0".into(), command }).await.unwrap();
        let mut index = 0;
        while cluster.run_command(build_creation(&format!("{index:0100}"), false)).await.is_ok() {
            index += 1;
            assert!(index < 100, "the catalog has no limit");
        }

        cluster.nodes[0].peer.call_leader(&request).await.unwrap();

        assert_eq!(cluster.fetch_volume("disk").await.losses.len(), 1);
    })
    .await;
}

#[tokio::test(start_paused = true)]
async fn records_each_change_of_losses_in_all_descendants() {
    run_test(async {
        let cluster = TestCluster::start(3, 1).await;
        let request = prepare_loss(&cluster).await;
        for (name, clone_name) in [("disk", "child"), ("child", "grandchild")] {
            let (snapshot_name, clone_name) = ("base".to_owned(), clone_name.to_owned());
            let command = VolumeCommand::CreateSnapshot { snapshot_name: snapshot_name.clone() };
            cluster.change_volume(name, command).await.unwrap();
            let command =
                VolumeCommand::Clone { snapshot_name, clone_name, is_multi_attach: false };
            cluster.change_volume(name, command).await.unwrap();
        }

        cluster.nodes[0].peer.call_leader(&request).await.unwrap();
        accept_losses(&cluster).await;

        let child = cluster.fetch_volume("child").await;
        assert_eq!((child.loss_change_count, child.loss_layer_id), (2, LayerId::new(1)));
        assert_eq!(cluster.fetch_volume("grandchild").await.loss_change_count, 2);
    })
    .await;
}
