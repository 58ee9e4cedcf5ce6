//! The reports and syncs that the positions of healthy writes take (R9).

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use qblock_client::WritePath;
use qblock_protocol::message::position::ReportPosition;
use qblock_sim::{Cluster, ClusterOptions};
use tokio::time::sleep;

use crate::support::{GROUP_ID, VOLUME, write_block};

const WRITE_COUNT: u64 = 20;
const REPORT_INTERVAL: Duration = Duration::from_secs(1);

/// Runs `scenario` with the members of a written block. None of them is a witness of another.
fn run_with_members(write_path: WritePath, scenario: impl AsyncFnOnce(&Cluster, [String; 3])) {
    let mut options =
        ClusterOptions { node_slot_counts: vec![200; 9], rack_count: 9, ..Default::default() };
    options.client_config.write_path = write_path;
    Cluster::run(options, async |cluster| {
        cluster.create_volume(VOLUME, false).await.unwrap();
        write_block(&cluster, 0).await;
        cluster.wait_until_healed().await;
        sleep(3 * REPORT_INTERVAL).await;
        scenario(&cluster, cluster.list_member_names(GROUP_ID)).await;
    });
}

#[test]
fn sends_no_position_reports_between_members_for_staged_writes_after_journal_changes() {
    run_with_members(WritePath::Staged, async |cluster, names| {
        let report_count = Rc::new(Cell::new(0));
        let observed_count = Rc::clone(&report_count);
        cluster.network().add_observer(move |message| {
            let is_between_members = names.iter().any(|name| message.is_from(name))
                && names.iter().any(|name| message.is_to(name));
            let is_report = message.is_request::<ReportPosition>() && is_between_members;
            observed_count.update(|count| count + u32::from(is_report));
        });

        for index in 0..WRITE_COUNT {
            cluster.create_volume(&format!("other-{index}"), false).await.unwrap();
            sleep(REPORT_INTERVAL).await;
            write_block(cluster, 0).await;
        }

        assert_eq!(report_count.get(), 0);
    });
}

#[test]
fn stores_positions_in_receipts_of_witnesses_without_further_syncs() {
    run_with_members(WritePath::OneRoundTrip, async |cluster, names| {
        // The receipts arrive at different times, so they cannot share a sync by chance.
        let other_names = cluster.list_node_names().into_iter().filter(|it| !names.contains(it));
        for (index, name) in other_names.enumerate() {
            let latency = Duration::from_millis(10 * index as u64);
            cluster.get_disk(&name).set_latency(latency..=latency);
        }
        let node = cluster.get_node(&names[0]).unwrap();
        let earlier_count = node.store().get_counters().log_sync_count;

        for _ in 0..WRITE_COUNT {
            write_block(cluster, 0).await;
            sleep(REPORT_INTERVAL).await;
        }

        // One sync for each accept, and one for the positions of each interval.
        let sync_count = node.store().get_counters().log_sync_count - earlier_count;
        assert!(sync_count < 3 * WRITE_COUNT, "sync_count={sync_count}");
    });
}
