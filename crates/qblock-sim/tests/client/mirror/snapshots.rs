//! Deleted and damaged snapshots (M4, M6).

use futures::future::join;
use qblock_client::admin::RebuildOptions;

use super::races::is_start_of_receive;
use super::site::{assert_fails, run_sites};
use crate::group_rebuild::{accept_losses, erase_nodes, rebuild_groups};

#[test]
fn deletes_copies_of_deleted_snapshots_before_it_copies() {
    run_sites(async |[first, second]| {
        first.create_snapshot("disk", "old").await;
        second.run_cycle(first).await.unwrap();
        first.delete_snapshot("disk", "old").await;
        first.write_value("disk", 2).await;
        let request = second.cluster.network().wait_for_message(is_start_of_receive);
        let list_names = async {
            request.await;
            second.list_snapshot_names("disk")
        };

        let (result, names) = join(second.run_cycle(first), list_names).await;

        assert!(result.is_ok() && names.is_empty(), "result={result:?} names={names:?}");
    });
}

#[test]
fn does_not_return_snapshot_that_was_deleted_after_switch() {
    run_sites(async |[first, second]| {
        for name in ["deleted", "kept"] {
            first.create_snapshot("disk", name).await;
        }
        second.switch_from(first).await;
        first.create_snapshot("disk", "uncopied").await;
        second.delete_snapshot("disk", "deleted").await;

        first.switch_from(second).await;
        second.run_cycle(first).await.unwrap();

        for site in [first, second] {
            assert_eq!(site.list_snapshot_names("disk"), ["kept", "uncopied"]);
        }
    });
}

#[test]
fn copies_replica_snapshots_and_parent_again_after_loss_at_target() {
    run_sites(async |[first, second]| {
        first.create_volume("golden", None).await;
        first.write_value("golden", 5).await;
        first.create_snapshot("golden", "v1").await;
        first.create_clone("golden", "v1", "clone").await;
        first.create_snapshot("disk", "v1").await;
        first.demote_disk().await;
        second.cluster.kill_process("node-0");
        second.run_cycle(first).await.unwrap();
        erase_nodes(&second.cluster, &["node-1", "node-2"]).await;
        second.cluster.start_process("node-0");
        rebuild_groups(&second.cluster, RebuildOptions::default()).await.unwrap();
        for name in ["golden", "clone", "disk"] {
            accept_losses(&second.cluster, name).await.unwrap();
        }
        assert_eq!(second.read_value("disk").await, 0);
        assert_fails(second.promote_disk(false).await, "later writes");

        second.run_cycle(first).await.unwrap();

        second.promote_disk(false).await.unwrap();
        for name in ["disk", "disk@v1", "golden@v1", "clone"] {
            assert_eq!(second.read_value(name).await, first.read_value(name).await, "name={name}");
        }
        first.run_cycle(second).await.unwrap();
        assert_eq!(second.run_cycle(first).await.unwrap().copied_bytes, 0);
        assert_eq!(first.read_value("disk@v1").await, 1);
    });
}
