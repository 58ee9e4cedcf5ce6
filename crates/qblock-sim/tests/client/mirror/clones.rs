//! Clones and their parents (M6).

use qblock_protocol::MAX_CLONE_DEPTH;
use qblock_protocol::message::control::ProtectionCommand;

use super::site::run_sites;
use crate::support::BLOCK;

#[test]
fn protects_replica_of_protected_parent_outside_pool() {
    run_sites(async |[first, second]| {
        first.create_volume("golden", None).await;
        first.create_snapshot("golden", "v1").await;
        first.create_clone("golden", "v1", "clone").await;
        let command = ProtectionCommand::SetProtected { is_protected: true };
        first.run_protection_command("golden", command).await.unwrap();

        second.run_cycle(first).await.unwrap();

        assert!(second.get_entry("golden").is_protected);
    });
}

#[test]
fn copies_clone_whole_whose_parent_is_deleted_snapshot_of_writable_volume() {
    run_sites(async |[first, second]| {
        first.create_snapshot("disk", "v1").await;
        second.run_cycle(first).await.unwrap();
        second.create_clone("disk", "v1", "drill").await;
        first.delete_snapshot("disk", "v1").await;
        first.write_value("disk", 2).await;

        first.run_cycle(second).await.unwrap();

        assert_eq!(first.get_entry("drill").parent, None);
        assert_eq!([first.read_value("drill").await, first.read_value("disk").await], [1, 2]);
    });
}

#[test]
fn copies_clone_whole_whose_replica_would_exceed_depth_limit() {
    run_sites(async |[first, second]| {
        let mut name = "disk".to_owned();
        for index in 0..=MAX_CLONE_DEPTH {
            let clone_name = format!("image-{index}");
            first.create_snapshot(&name, "v1").await;
            first.create_clone(&name, "v1", &clone_name).await;
            second.run_cycle(first).await.unwrap();
            first.cluster.flatten_volume("flatten", &clone_name).await.unwrap();
            first.delete_volume(&name).await;
            name = clone_name;
        }

        assert_eq!((second.get_entry(&name).parent, second.read_value(&name).await), (None, 1));
    });
}

#[test]
fn keeps_head_of_synchronized_replica_without_snapshots_while_it_copies_parent() {
    run_sites(async |[first, second]| {
        first.create_snapshot("disk", "old").await;
        first.write_value("disk", 2).await;
        first.demote_disk().await;
        second.run_cycle(first).await.unwrap();
        second.delete_all_snapshots("disk").await;
        first.create_clone("disk", "old", "clone").await;

        // A head that the parent had replaced would need a second copy.
        assert_eq!(second.run_cycle(first).await.unwrap().copied_bytes, BLOCK);

        assert_eq!([second.read_value("disk").await, second.read_value("clone").await], [2, 1]);
        second.promote_disk(false).await.unwrap();
    });
}
