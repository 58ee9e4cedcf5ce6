//! Planned switches, their cancellation, and forced promotions (M1, M2, M7).

use std::time::Duration;

use qblock_client::admin::summarize_mirrors;
use qblock_protocol::ClusterVersion;
use qblock_protocol::message::control::{PoolCommand, ProtectionCommand, VolumeCommand};
use qblock_sim::ClusterOptions;
use tokio::time::sleep;

use super::site::{POOL_NAME, assert_fails, run_sites, run_sites_with_options};
use crate::support::create_options;

#[test]
fn switches_back_with_revert_and_rename_before_first_reverse_cycle() {
    run_sites(async |[first, second]| {
        first.create_snapshot("disk", "good").await;
        first.write_value("disk", 2).await;
        second.switch_from(first).await;
        let revert = VolumeCommand::Revert { snapshot_name: "good".into(), is_forced: false };
        second.change_volume("disk", revert).await;
        second.demote_disk().await;
        second.change_volume("disk", VolumeCommand::Rename { new_name: "renamed".into() }).await;

        assert_eq!(second.run_cycle(first).await.unwrap().volume_count, 0);
        first.run_cycle(second).await.unwrap();

        assert_eq!(first.get_role_name("renamed"), "synchronized");
        assert_eq!([first.read_value("renamed").await, second.read_value("renamed").await], [1, 1]);
    });
}

#[test]
fn cancels_switch_by_promotion_before_handover_and_by_switch_back_after_it() {
    run_sites(async |[first, second]| {
        second.run_cycle(first).await.unwrap();
        first.demote_disk().await;
        first.promote_disk(false).await.unwrap();
        first.write_value("disk", 2).await;
        first.demote_disk().await;
        second.run_cycle(first).await.unwrap();

        assert_fails(first.promote_disk(false).await, "handed over");
        first.switch_from(second).await;

        assert_fails(second.promote_disk(false).await, "handed over");
        assert_eq!(first.read_value("disk").await, 2);
        second.run_cycle(first).await.unwrap();
        assert_eq!(second.get_role_name("disk"), "following");
    });
}

#[test]
fn ends_synchronization_after_forced_cancellation_although_copy_fails() {
    run_sites(async |[first, second]| {
        first.demote_disk().await;
        second.run_cycle(first).await.unwrap();
        first.promote_disk(true).await.unwrap();
        first.write_value("disk", 2).await;
        second.change_pool(PoolCommand::SetQuota { quota_bytes: 64 << 10 }).await;
        sleep(Duration::from_secs(5)).await;

        assert_fails(second.run_cycle(first).await, "out of space");

        assert_fails(second.promote_disk(false).await, "later writes");
    });
}

#[test]
fn ends_synchronization_after_forced_cancellation_without_common_snapshot() {
    run_sites(async |[first, second]| {
        first.demote_disk().await;
        second.run_cycle(first).await.unwrap();
        first.promote_disk(true).await.unwrap();
        first.delete_all_snapshots("disk").await;

        assert_fails(second.run_cycle(first).await, "diverged");

        assert_fails(second.promote_disk(false).await, "later writes");
    });
}

#[test]
fn does_not_recreate_volume_that_successor_has_deleted() {
    run_sites(async |[first, second]| {
        second.switch_from(first).await;
        second.delete_volume("disk").await;

        second.run_cycle(first).await.unwrap();

        assert_eq!(second.find_entry("disk"), None);
    });
}

#[test]
fn synchronizes_no_second_replica_that_returns_from_trash() {
    run_sites(async |[first, second]| {
        second
            .change_pool(PoolCommand::SetTrashRetention { retention: Duration::from_hours(1) })
            .await;
        second.run_cycle(first).await.unwrap();
        let trash_name = format!("disk/trash-{}", second.get_entry("disk").volume_id);
        second.delete_volume("disk").await;
        second.switch_from(first).await;
        second.delete_volume("disk").await;
        let restore = ProtectionCommand::Restore { name: "disk".into() };
        second.run_protection_command(&trash_name, restore).await.unwrap();

        assert_fails(second.run_cycle(first).await, "handed over");

        assert_fails(second.promote_disk(false).await, "later writes");
    });
}

#[test]
fn ignores_former_source_that_returns_from_trash() {
    run_sites(async |[first, second]| {
        first
            .change_pool(PoolCommand::SetTrashRetention { retention: Duration::from_hours(1) })
            .await;
        second.switch_from(first).await;
        let trash_name = format!("disk/trash-{}", first.get_entry("disk").volume_id);
        first.delete_volume("disk").await;
        first.switch_from(second).await;
        let restore = ProtectionCommand::Restore { name: "old".into() };
        first.run_protection_command(&trash_name, restore).await.unwrap();
        first.write_value("disk", 2).await;

        for _ in 0..2 {
            second.run_cycle(first).await.unwrap();
        }

        first
            .run_protection_command("old", ProtectionCommand::Promote { is_forced: true })
            .await
            .unwrap();
        assert_fails(second.run_cycle(first).await, "earlier branch");
        assert_eq!(second.read_value("disk").await, 2);
    });
}

#[test]
fn keeps_name_of_diverged_volume() {
    run_sites(async |[first, second]| {
        second.run_cycle(first).await.unwrap();
        second.promote_disk(true).await.unwrap();
        second.change_volume("disk", VolumeCommand::Rename { new_name: "drill".into() }).await;
        first.write_value("disk", 2).await;
        first.demote_disk().await;

        assert_fails(first.run_cycle(second).await, "diverged");

        assert_eq!(first.read_value("disk").await, 2);
    });
}

#[test]
fn fails_cycles_of_third_site_after_switch_until_it_mirrors_new_original() {
    run_sites(async |[first, second, third]| {
        for site in [second, third] {
            site.run_cycle(first).await.unwrap();
        }
        first.demote_disk().await;
        for _ in 0..3 {
            third.run_cycle_as(first, "service", false).await.unwrap();
        }
        assert_eq!(third.get_role_name("disk"), "following");
        assert_eq!(first.get_entry("disk").snapshots.len(), 3);
        second.switch_from(first).await;
        second.write_value("disk", 2).await;

        assert_fails(third.run_cycle(first).await, "handed over");
        first.run_cycle(second).await.unwrap();
        assert_fails(third.run_cycle(first).await, "is a replica too");

        third.run_cycle(second).await.unwrap();
        third.run_cycle(first).await.unwrap();
        assert_eq!(third.read_value("disk").await, 2);
    });
}

#[test]
fn reports_error_after_first_copy_from_source_that_was_handed_over_elsewhere() {
    run_sites(async |[first, second, third]| {
        first.create_snapshot("disk", "earlier").await;
        second.switch_from(first).await;

        third.run_cycle(first).await.unwrap();

        assert_eq!(third.get_role_name("disk"), "following");
        assert!(summarize_mirrors(&third.cluster.borrow_state(), 0)[0].error.is_some());
        assert_fails(third.run_cycle(first).await, "handed over");
    });
}

#[test]
fn keeps_later_content_and_snapshots_of_other_branch() {
    run_sites(async |[first, second, third]| {
        second.run_cycle(first).await.unwrap();
        first.write_value("disk", 2).await;
        first.create_snapshot("disk", "later").await;
        third.run_cycle(first).await.unwrap();
        second.promote_disk(true).await.unwrap();
        first.demote_disk().await;

        for site in [first, third] {
            assert_fails(site.run_cycle(second).await, "diverged");
            assert_eq!(site.read_value("disk").await, 2);
            site.run_protection_command("disk", ProtectionCommand::Resync).await.unwrap();
            for _ in 0..2 {
                site.run_cycle(second).await.unwrap();
            }
            assert_eq!(
                [site.read_value("disk").await, site.read_value("disk@later").await],
                [1, 2]
            );
        }
    });
}

#[test]
fn follows_forced_promotion_only_without_writes_in_head() {
    for has_write in [false, true] {
        run_sites(async |[first, second]| {
            second.run_cycle(first).await.unwrap();
            second.promote_disk(true).await.unwrap();
            second.write_value("disk", 3).await;
            if has_write {
                first.write_value("disk", 2).await;
            }
            first.demote_disk().await;

            assert_eq!(first.run_cycle(second).await.is_err(), has_write);

            assert_eq!(first.read_value("disk").await, if has_write { 2 } else { 3 });
        });
    }
}

#[test]
fn keeps_handover_and_promotion_through_rebuild_of_controllers() {
    let options = ClusterOptions { uses_raft: true, ..create_options(&[400; 3]) };
    run_sites_with_options(options, async |[first, second]| {
        second.switch_from(first).await;
        for site in [first, second] {
            (0..3).for_each(|index| site.cluster.wipe_controller(&format!("controller-{index}")));
            sleep(Duration::from_secs(10)).await;
            site.cluster.rebuild_controllers().await.unwrap();
        }

        assert_fails(first.promote_disk(false).await, "handed over");
        second.write_value("disk", 2).await;
        first.switch_from(second).await;
        assert_eq!(first.read_value("disk").await, 2);
    });
}

#[test]
fn reports_stopped_link_beside_running_one_and_time_in_future() {
    run_sites(async |[first, second, third]| {
        third.create_volume("other", Some(POOL_NAME)).await;
        second.run_cycle(first).await.unwrap();
        let read_status = |unix_seconds| {
            summarize_mirrors(&second.cluster.borrow_state(), unix_seconds).remove(0)
        };
        let start_seconds = read_status(0).last_cycle_unix_seconds.unwrap();
        sleep(Duration::from_secs(60)).await;

        second.run_cycle(third).await.unwrap();

        assert!(read_status(start_seconds + 60).is_overdue);
        second.run_cycle(first).await.unwrap();
        assert!(!read_status(start_seconds + 62).is_overdue);
        assert!(read_status(start_seconds).is_overdue);
    });
}

#[test]
fn stores_no_term_and_refuses_cycle_before_finalization() {
    let options =
        ClusterOptions { cluster_version: ClusterVersion::V4, ..create_options(&[400; 3]) };
    run_sites_with_options(options, async |[first, second]| {
        first.demote_disk().await;
        first.promote_disk(false).await.unwrap();

        assert_fails(second.run_cycle(first).await, "upgrade finalize");

        assert_eq!(first.get_entry("disk").term, None);
    });
}
