//! The checks that keep a receive, a mirror or a purge from destroying data.

use std::time::Duration;

use qblock_protocol::message::control::{
    AdminCommand, ControlError, MirrorCondition, PoolCommand, ProtectionCommand as P,
    ReceivedSnapshot, ReceivedVolume, VolumeCommand as V,
};
use qblock_protocol::{
    ClusterId, HistoryId, Holder, LayerId, Replica, ReplicaRole, SnapshotIdentity, SnapshotOrigin,
    Successor, VolumeEntry, VolumeId,
};

use crate::machine::test_catalog::Catalog;

const DISK_ID: VolumeId = VolumeId::new(1);
const BASE_LAYER_ID: LayerId = LayerId::ZERO;
const FOLLOWING: Replica = Replica { role: ReplicaRole::Following, link_id: 1 };
const ORIGIN: SnapshotOrigin = SnapshotOrigin {
    identity: SnapshotIdentity { snapshot_id: 1, content_id: 1 },
    is_mirrored: true,
};
const FORCED_PROMOTION: P = P::Promote { is_forced: true };

fn create_owner(session_id: u64) -> Holder {
    Holder { name: "mirror".into(), session_id }
}

fn describe_snapshot(name: &str) -> ReceivedSnapshot {
    let (name, creator) = (name.into(), Default::default());
    ReceivedSnapshot { name, size_bytes: 512, created_unix_seconds: 0, creator, origin: ORIGIN }
}

fn create_begin_command(session_id: u64, is_mirror: bool) -> P {
    let (owner, snapshot_name) = (create_owner(session_id), "next".into());
    P::BeginReceive { owner, snapshot_name, revert_layer_id: None, is_mirror }
}

fn create_finish_command(name: &str, session_id: u64, loss_change_count: u32) -> P {
    let (owner, snapshot) = (create_owner(session_id), describe_snapshot(name));
    P::FinishReceive { owner, snapshot, loss_change_count, keeps_head: false, replica: None }
}

impl Catalog {
    /// Has the volume `disk` with the snapshot `base`, in a pool with a trash.
    fn from_replica(replica: Option<Replica>) -> Self {
        let (mut catalog, options) = (Self::default(), &Default::default());
        let retention = Duration::from_secs(1);
        for command in
            [PoolCommand::Create { quota_bytes: 0 }, PoolCommand::SetTrashRetention { retention }]
        {
            let command = AdminCommand::Pool { name: "show".into(), command };
            catalog.run_command(command, None, options).unwrap();
        }
        let command = AdminCommand::CreateReceivedVolume(ReceivedVolume {
            name: "disk".into(),
            size_bytes: 512,
            is_multi_attach: false,
            parent: None,
            owner: create_owner(1),
            replica: replica.map(|replica| (replica, 1)),
        });
        catalog.run_request(command, Some("show"), options, Some(Default::default())).unwrap();
        catalog.change_disk(create_finish_command("base", 1, 0)).unwrap();
        catalog
    }

    fn change_disk(&mut self, command: P) -> Result<(), ControlError> {
        let command = AdminCommand::Protection { volume_id: DISK_ID, command };
        let condition =
            command.needs_mirror_condition().then(|| MirrorCondition::from_target(self.get_disk()));
        self.run_request(command, None, &Default::default(), condition)
    }

    fn get_disk(&self) -> &VolumeEntry {
        self.machine.get_volume(DISK_ID).unwrap()
    }

    fn delete_volume(&mut self, name: &str) -> Result<(), ControlError> {
        let (name, command) = (name.into(), V::Delete { is_forced: true });
        self.run_command(AdminCommand::Volume { name, command }, None, &Default::default())
    }
}

#[track_caller]
fn assert_refused(result: Result<(), ControlError>, expected_text: &str) {
    let message = result.expect_err(expected_text).to_string();
    assert!(message.contains(expected_text), "message={message}");
}

#[test]
fn refuses_revert_of_replica_and_during_receive() {
    let revert = V::Revert { snapshot_name: "base".into(), is_forced: true };
    let mut catalog = Catalog::from_replica(Some(FOLLOWING));
    assert_refused(catalog.change_volume(revert.clone(), &Default::default()), "is a replica");

    catalog.change_disk(FORCED_PROMOTION).unwrap();
    catalog.change_disk(create_begin_command(1, false)).unwrap();
    assert_refused(catalog.change_volume(revert, &Default::default()), "is receiving");
}

#[test]
fn finishes_receive_only_for_its_owner_and_without_new_loss() {
    let mut catalog = Catalog::from_replica(None);
    catalog.change_disk(create_begin_command(2, false)).unwrap();

    assert_refused(catalog.change_disk(create_finish_command("next", 1, 0)), "was rolled back");
    assert_refused(catalog.change_disk(create_finish_command("next", 2, 1)), "losses");
    catalog.change_disk(create_finish_command("next", 2, 0)).unwrap();
}

#[test]
fn promotes_without_partial_content_and_then_refuses_mirror() {
    let mut catalog = Catalog::from_replica(Some(FOLLOWING));
    catalog.change_disk(create_begin_command(1, true)).unwrap();
    let partial_layer_id = catalog.get_disk().head_layer_id;

    assert_refused(catalog.change_disk(P::Promote { is_forced: false }), "later writes");
    catalog.change_disk(FORCED_PROMOTION).unwrap();

    let disk = catalog.get_disk();
    assert!(disk.is_in_chain(BASE_LAYER_ID, disk.head_layer_id));
    assert!(!disk.is_in_chain(partial_layer_id, disk.head_layer_id));
    let rename =
        P::RenameSnapshot { layer_id: BASE_LAYER_ID, new_name: "old".into(), origin: ORIGIN };
    for command in [create_begin_command(2, true), rename, P::MarkOrphaned] {
        assert_refused(catalog.change_disk(command), "was promoted");
    }
}

#[test]
fn refuses_demotion_of_volume_that_can_be_open() {
    let mut catalog = Catalog::from_replica(None);
    let mut disk = catalog.get_disk().clone();
    disk.permitted_gateways = Some(Default::default());
    catalog.machine.publish_volume(disk);

    assert_refused(catalog.change_disk(P::Demote), "can be open");
}

#[test]
fn adds_unchanged_snapshot_only_to_empty_head_on_its_base() {
    let create_command = |name, base_layer_id| P::AddUnchangedSnapshot {
        base_layer_id,
        snapshot: describe_snapshot(name),
        loss_change_count: 0,
        replica: FOLLOWING,
    };
    let mut catalog = Catalog::from_replica(Some(FOLLOWING));
    catalog.change_disk(create_command("second", BASE_LAYER_ID)).unwrap();
    assert_refused(catalog.change_disk(create_command("third", BASE_LAYER_ID)), "meanwhile");

    for command in [FORCED_PROMOTION, P::Demote] {
        catalog.change_disk(command).unwrap();
        let result = catalog.change_disk(create_command("third", BASE_LAYER_ID.next()));
        assert_refused(result, "meanwhile");
    }
}

#[test]
fn keeps_protected_volume_unexpired_trash_and_order_of_restores() {
    let mut catalog = Catalog::from_replica(None);
    catalog.change_disk(P::SetProtected { is_protected: true }).unwrap();
    assert_refused(catalog.delete_volume("disk"), "is protected");
    catalog.change_disk(P::SetProtected { is_protected: false }).unwrap();
    let (snapshot_name, clone_name) = ("base".into(), "clone".into());
    let command = V::Clone { snapshot_name, clone_name, is_multi_attach: false };
    catalog.change_volume(command, &Default::default()).unwrap();
    ["clone", "disk"].into_iter().try_for_each(|name| catalog.delete_volume(name)).unwrap();

    for (command, expected_text) in [
        (P::Purge { requires_expiry: true }, "has not expired"),
        (P::Restore { name: "clone".into() }, "restore that first"),
    ] {
        let command = AdminCommand::Protection { volume_id: DISK_ID.next(), command };
        assert_refused(catalog.run_command(command, None, &Default::default()), expected_text);
    }
}

/// A volume from release 0.2.0 or earlier has no `creation_id`.
#[test]
fn distinguishes_upgraded_volumes_of_two_clusters_and_snapshot_after_loss() {
    let mut disk = Catalog::from_replica(None).get_disk().clone();
    (disk.creation_id, disk.snapshots[0].origin) = (0, None);
    let cluster_ids = [1, 2].map(ClusterId::new);

    let lineage_ids = cluster_ids.map(|id| disk.compute_lineage_id(id));
    let identities = cluster_ids.map(|id| disk.compute_snapshot_identity(id, &disk.snapshots[0]));
    disk.loss_layer_id = disk.head_layer_id;
    let after_loss = disk.compute_snapshot_identity(cluster_ids[0], &disk.snapshots[0]);

    assert_ne!(lineage_ids[0], lineage_ids[1]);
    assert_ne!(identities[0].snapshot_id, identities[1].snapshot_id);
    assert_ne!(identities[0].content_id, identities[1].content_id);
    assert_eq!(after_loss.snapshot_id, identities[0].snapshot_id);
    assert_ne!(after_loss.content_id, identities[0].content_id);
}

fn create_handover(cluster_id: u64) -> P {
    let successor =
        Successor { cluster_id: ClusterId::new(cluster_id), history_id: None, volume_id: DISK_ID };
    P::HandOver { successor, cluster_id: ClusterId::ZERO, end_layer_id: BASE_LAYER_ID }
}

#[test]
fn hands_demoted_volume_over_to_one_successor() {
    let mut catalog = Catalog::from_replica(None);
    assert_refused(catalog.change_disk(create_handover(1)), "not demoted");

    for command in [P::Demote, create_handover(1), create_handover(1)] {
        catalog.change_disk(command).unwrap();
    }

    assert_refused(catalog.change_disk(create_handover(2)), "another replica");
}

#[test]
fn refuses_commands_of_earlier_mirror() {
    let mut catalog = Catalog::from_replica(Some(FOLLOWING));
    let report = PoolCommand::RecordMirrorCycle { interval: Duration::from_secs(1), result: None };

    for command in [
        AdminCommand::Protection { volume_id: DISK_ID, command: create_begin_command(1, true) },
        AdminCommand::Pool { name: "show".into(), command: report },
    ] {
        assert_refused(catalog.run_command(command, None, &Default::default()), "upgrade finalize");
    }
}

#[test]
fn starts_branch_and_ends_synchronization_in_restored_cluster() {
    let mut catalog = Catalog::from_replica(Some(FOLLOWING));
    let restore_disk = |catalog: &Catalog| {
        catalog.machine.cluster().create_restored_state(HistoryId::new(7)).volumes.remove(0)
    };
    catalog.change_disk(P::MarkSynchronized).unwrap();
    assert_eq!(restore_disk(&catalog).replica, Some(FOLLOWING));

    for command in [P::Promote { is_forced: false }, P::Demote] {
        catalog.change_disk(command).unwrap();
        let terms = [catalog.get_disk().term, restore_disk(&catalog).term].map(Option::unwrap);
        assert_ne!(terms[0].branch_id, terms[1].branch_id);
    }
}
