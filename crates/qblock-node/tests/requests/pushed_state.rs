//! Which entries a node takes from a gateway with and without a signature.

use std::sync::Arc;

use qblock_protocol::message::block::{Admission, VoteError};
use qblock_protocol::message::session::{PushSignedState, PushState};
use qblock_protocol::{
    ClusterState, GroupId, LayerId, NodeId, NodeMode, Revised, Revision, Revocations, Role,
    SignedUpdate, Snapshot, StateUpdate, VolumeDelta,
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
fn ignores_unsigned_entries_that_would_permit_drops() {
    run_test(32, async |cluster| {
        let (name, layer_id) = ("sealed".into(), LayerId::ZERO);
        let snapshot = Snapshot { name, layer_id, size_bytes: 1, ..Snapshot::default() };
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

/// Returns the volume's entry with a revert to layer 0, and the removal of a node.
fn create_destructive_update(cluster: &TestCluster) -> StateUpdate {
    let mut update = cluster.node(0).cluster().state().select_entries([GroupId::ZERO], [VOLUME_ID]);
    let volume = Arc::make_mut(&mut update.volumes[0]);
    (volume.revision, volume.head_layer_id) = (Revision::MAX, LayerId::new(2));
    volume.branches = [(LayerId::new(2), LayerId::ZERO)].into();
    update.nodes.retain(|node| node.name == "node-2");
    (update.nodes[0].revision, update.nodes[0].mode) = (Revision::MAX, NodeMode::Removed);
    update
}

/// Returns whether the first node's state has changed.
async fn push_signed_update(cluster: &TestCluster, update: SignedUpdate) -> bool {
    let previous = cluster.node(0).cluster().state().clone();
    cluster.connection(0).call(&PushSignedState { updates: vec![update] }).await.unwrap();
    *cluster.node(0).cluster().state() != previous
}

#[test]
fn takes_signed_entries_but_no_volume_deletion_from_gateway() {
    run_test(32, async |cluster| {
        let mut update = create_destructive_update(cluster);
        update.deleted_volumes.get_or_insert_default().value.insert(VOLUME_ID);

        push_signed_update(cluster, cluster.sign_update(Role::Node, "node-1", &update)).await;

        let state = cluster.node(0).cluster().state();
        assert_eq!(state.get_volume(VOLUME_ID), update.volumes.first());
        assert_eq!(state.find_node("node-2"), update.nodes.first());
    });
}

#[test]
fn ignores_entries_without_valid_signature_of_controller_or_node() {
    run_test(32, async |cluster| {
        let update = create_destructive_update(cluster);
        let own_state = cluster.node(0).cluster().state().create_update(Revision::ZERO);
        let signature = cluster.sign_update(Role::Controller, "controller", &own_state).signature;
        let signed_by_gateway = cluster.sign_update(Role::Gateway, "client", &update);

        let altered = SignedUpdate { signature, ..signed_by_gateway.clone() };
        assert!(!push_signed_update(cluster, altered).await);
        assert!(!push_signed_update(cluster, signed_by_gateway).await);
    });
}

/// Returns whether the node takes entries of a controller that was revoked at `revision`.
async fn push_after_revocation(cluster: &TestCluster, revision: Revision) -> bool {
    let mut value = Revocations::default();
    value.insert(Role::Controller, "removed");
    let revocations = Some(Revised { revision, value });
    cluster.node(0).cluster().merge_state(StateUpdate { revocations, ..Default::default() });
    let update = create_destructive_update(cluster);
    push_signed_update(cluster, cluster.sign_update(Role::Controller, "removed", &update)).await
}

#[test]
fn ignores_revoked_signer_once_state_is_complete_up_to_revocation() {
    run_test(32, async |cluster| {
        let revision = cluster.node(0).cluster().state().revision();
        assert!(!push_after_revocation(cluster, revision).await);
    });
    run_test(32, async |cluster| assert!(push_after_revocation(cluster, Revision::MAX).await));
}

#[test]
fn takes_no_unsigned_attach_epoch_or_node_entry_from_gateway() {
    run_test(32, async |cluster| {
        let expected_epoch = cluster.create_header().attach_epoch;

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

#[test]
fn ignores_revision_that_gateway_has_invented() {
    run_test(32, async |cluster| {
        let revision = push_change(cluster, |_| {}).await.highest_revision();

        assert!(revision < Revision::MAX, "the node would report an invented revision");
    });
}

#[test]
fn refuses_write_to_volume_that_rebuilt_state_omits() {
    run_test(32, async |cluster| {
        let revision = Revision::new(1 << Revision::BITS_PER_REBUILD);
        let deleted_volumes = Some(Revised { revision, ..Revised::default() });
        let update = StateUpdate { revision, deleted_volumes, ..StateUpdate::default() };
        cluster.node(0).cluster().merge_state(update);
        let request =
            cluster.create_accept(Admission::Unreserved, vec![cluster.create_proposal(0, 1)]);

        let result = cluster.connection(0).call(&request).await.unwrap();

        assert!(matches!(result, Err(VoteError::Invalid(_))), "result={result:?}");
    });
}

#[test]
fn takes_no_earlier_entry_that_frees_layer_once_rebuild_has_begun() {
    run_test(32, async |cluster| {
        let (name, layer_id) = ("sealed".into(), LayerId::ZERO);
        let snapshot = Snapshot { name, layer_id, size_bytes: 1, ..Snapshot::default() };
        cluster
            .change_volume(&[0], |volume| {
                (volume.snapshots, volume.head_layer_id) = (vec![snapshot], LayerId::new(1));
            })
            .await;
        let node = cluster.node(0).cluster();
        let mut fence = node.state().select_entries([GroupId::ZERO], []);
        fence.groups[0].1.revision = Revision::new(1 << Revision::BITS_PER_REBUILD);
        node.merge_state(fence);

        cluster.change_volume(&[0], |volume| volume.size_bytes += 512).await;
        let size_bytes = node.state().get_volume(VOLUME_ID).unwrap().size_bytes;
        cluster.change_volume(&[0], |volume| volume.snapshots.clear()).await;

        let volume = node.state().get_volume(VOLUME_ID).unwrap().clone();
        assert_eq!((volume.snapshots.len(), size_bytes % 1024), (1, 512));
    });
}

#[test]
fn expands_signed_delta_only_with_base_that_matches_its_digest() {
    run_test(32, async |cluster| {
        let mut update = cluster.node(0).cluster().state().select_entries([], [VOLUME_ID]);
        let volume = Arc::make_mut(&mut update.volumes[0]);
        (volume.revision, volume.head_layer_id) = (Revision::MAX, LayerId::new(2));
        volume.snapshots = Vec::from([0, 1].map(|index| Snapshot {
            name: format!("sealed-{index}"),
            layer_id: LayerId::new(index),
            size_bytes: 1,
            created_unix_seconds: 0,
            ..Snapshot::default()
        }));
        let volume = update.volumes[0].clone();
        update.replace_volumes(|volume| Some(VolumeDelta::new(volume)));
        let proof = cluster.sign_update(Role::Controller, "controller", &update);
        let push_with_base = async |snapshot_count| {
            let mut base = volume.clone();
            Arc::make_mut(&mut base).snapshots.truncate(snapshot_count);
            let bases = StateUpdate { base_volumes: vec![base], ..StateUpdate::default() };
            let updates = vec![proof.clone(), SignedUpdate::new(&bases, |_| None)];
            cluster.connection(0).call(&PushSignedState { updates }).await.unwrap();
            cluster.node(0).cluster().state().get_volume(VOLUME_ID).unwrap().clone()
        };

        assert!(push_with_base(1).await.revision < Revision::MAX);
        assert_eq!(push_with_base(2).await, volume);
    });
}
