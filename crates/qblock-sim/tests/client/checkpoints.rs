//! The cached state and the proofs that a gateway's reload passes on.

use qblock_client::admin::Admin;
use qblock_encoding::{decode_value, encode_value};
use qblock_protocol::message::control::VolumeCommand;
use qblock_protocol::{SignedUpdate, StateUpdate, VolumeEntry, VolumeId};
use qblock_quorum::StateCheckpoint;
use qblock_sim::{Cluster, ClusterOptions};

const VOLUME_COUNT: u32 = 100;

async fn connect_to_large_catalog(cluster: &Cluster) -> Admin {
    for index in 0..VOLUME_COUNT {
        cluster.create_volume(&format!("disk-{index}"), false).await.unwrap();
    }
    let admin = cluster.connect_admin();
    drop(admin.fetch_state().await.unwrap());
    admin
}

/// Changes `disk-1`, deletes `disk-2` and creates `new`.
async fn change_volumes(cluster: &Cluster, admin: &Admin) {
    let snapshot = VolumeCommand::CreateSnapshot { snapshot_name: "a".into() };
    cluster.administer_volume("disk-1", snapshot).await.unwrap();
    cluster.administer_volume("disk-2", VolumeCommand::Delete { is_forced: false }).await.unwrap();
    cluster.create_volume("new", false).await.unwrap();
    drop(admin.fetch_state().await.unwrap());
}

/// Returns the updates that were saved in the pause.
fn verify_restored_cache(
    cluster: &Cluster,
    admin: &Admin,
    checkpoint: &StateCheckpoint,
) -> Vec<SignedUpdate> {
    let (successor, updates) =
        (cluster.connect_admin(), admin.cluster().save_state(Some(checkpoint)));
    let (expected, actual) = (admin.cluster(), successor.cluster());

    actual.restore_state(updates.clone(), || decode_value(&encode_value(checkpoint)).unwrap());

    assert_eq!(*actual.state(), *expected.state());
    for volume_id in expected.state().iter_volumes().map(|volume| volume.volume_id) {
        let proofs = actual.select_volume_proofs(&[volume_id]);
        assert!(!proofs.is_empty(), "volume_id={volume_id}");
        assert_eq!(proofs, expected.select_volume_proofs(&[volume_id]), "volume_id={volume_id}");
    }
    updates
}

#[test]
fn saves_only_volumes_that_have_changed_since_checkpoint() {
    Cluster::run(ClusterOptions::default(), async |cluster| {
        let admin = connect_to_large_catalog(&cluster).await;
        let checkpoint = admin.cluster().create_checkpoint().unwrap();
        change_volumes(&cluster, &admin).await;
        // A fence can raise the epoch without the revision.
        let mut fenced = VolumeEntry::clone(admin.cluster().state().find_volume("disk-3").unwrap());
        fenced.attach_epoch = fenced.attach_epoch.next();
        admin
            .cluster()
            .merge_state(StateUpdate { volumes: vec![fenced.into()], ..Default::default() });

        let updates = verify_restored_cache(&cluster, &admin, &checkpoint);

        let list_names = |update: &SignedUpdate| {
            Vec::from_iter(update.decode().volumes.iter().map(|volume| volume.name.clone()))
        };
        let names = Vec::from_iter(updates.iter().map(list_names));
        assert_eq!(names, [vec!["disk-1", "disk-3", "new"], vec!["disk-1", "new"]]);
    });
}

#[test]
fn ignores_checkpoint_of_discarded_cache() {
    Cluster::run(ClusterOptions::default(), async |cluster| {
        let admin = connect_to_large_catalog(&cluster).await;
        let checkpoint = admin.cluster().create_checkpoint().unwrap();
        let proofs = admin.cluster().select_volume_proofs(&[VolumeId::new(1)]);
        let mut update = proofs[0].decode();
        update.volumes.truncate(1);

        admin.cluster().discard_state();
        admin.cluster().merge_signed_state(SignedUpdate::new(&update, |_| None));

        let updates = verify_restored_cache(&cluster, &admin, &checkpoint);
        assert_eq!(updates[0].decode().volumes.len(), 1);
    });
}

#[test]
fn encodes_only_volumes_that_differ_from_those_of_other_worker() {
    Cluster::run(ClusterOptions::default(), async |cluster| {
        let admin = connect_to_large_catalog(&cluster).await;
        let other = admin.cluster().create_checkpoint().unwrap();
        change_volumes(&cluster, &admin).await;
        let checkpoint = admin.cluster().create_checkpoint().unwrap();

        let reduced = checkpoint.omit_shared_volumes(&other);

        assert!(reduced.iter_volumes().map(|volume| &volume.name).eq(["disk-1", "new"]));
        let decoded: StateCheckpoint = decode_value(&encode_value(&reduced)).unwrap();
        let restored = decoded.add_shared_volumes(other.iter_volumes().cloned().collect());
        assert_eq!(encode_value(&restored), encode_value(&checkpoint));
    });
}
