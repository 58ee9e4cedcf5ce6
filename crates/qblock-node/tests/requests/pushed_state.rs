//! Which entries a node takes from a gateway without confirmation.

use std::sync::Arc;

use qblock_protocol::message::session::PushState;
use qblock_protocol::{
    ClusterState, GroupId, LayerId, NodeId, NodeMode, Revision, Snapshot, StateUpdate,
};

use crate::harness::{TestCluster, VOLUME_ID, run_test};

/// Has a gateway push the first node's own entries with `change` applied and the highest revision.
async fn push_change(cluster: &TestCluster, change: fn(&mut StateUpdate)) -> ClusterState {
    let mut update = cluster.node(0).cluster().state().select_entries([GroupId::ZERO], [VOLUME_ID]);
    change(&mut update);
    update.groups[0].1.revision = Revision::MAX;
    update.nodes[0].revision = Revision::MAX;
    Arc::make_mut(&mut update.volumes[0]).revision = Revision::MAX;
    cluster.connection(0).call(&PushState { update }).await.unwrap();
    cluster.node(0).cluster().state().clone()
}

#[test]
fn ignores_unconfirmed_entries_that_would_permit_drops() {
    run_test(32, async |cluster| {
        let (name, layer_id) = ("sealed".into(), LayerId::ZERO);
        let snapshot = Snapshot { name, layer_id, size_bytes: 1, created_unix_seconds: 0 };
        cluster
            .change_volume(&[0], |volume| {
                (volume.snapshots, volume.head_layer_id) = (vec![snapshot], LayerId::new(2));
            })
            .await;
        let expected = cluster.node(0).cluster().state().clone();
        let changes: [fn(&mut StateUpdate); 3] = [
            |update| Arc::make_mut(&mut update.volumes[0]).snapshots.clear(),
            |update| {
                let branches = [(LayerId::new(2), LayerId::ZERO)];
                Arc::make_mut(&mut update.volumes[0]).branches = branches.into();
            },
            |update| update.groups[0].1.members[0].node_id = NodeId::MAX,
        ];

        for change in changes {
            assert_eq!(push_change(cluster, change).await, expected);
        }
    });
}

#[test]
fn takes_attach_epoch_but_no_node_entry_from_gateway() {
    run_test(32, async |cluster| {
        let expected_epoch = cluster.create_header().attach_epoch.next();

        let state = push_change(cluster, |update| {
            let volume = Arc::make_mut(&mut update.volumes[0]);
            volume.attach_epoch = volume.attach_epoch.next();
            update.nodes[0].mode = NodeMode::Removed;
        })
        .await;

        assert_eq!(state.get_volume(VOLUME_ID).unwrap().attach_epoch, expected_epoch);
        assert!(state.iter_nodes().all(|node| node.mode == NodeMode::Active));
    });
}
