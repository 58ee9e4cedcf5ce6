//! A node whose disk stops completing operations.

use std::time::Duration;

use qblock_protocol::Liveness;
use qblock_protocol::message::block::{Accept, Stage};
use qblock_protocol::message::control::{AdminCommand, Setting};
use qblock_sim::{Cluster, ClusterOptions};
use tokio::time::{sleep, timeout};

use crate::{VOLUME, create_options, wait_until_equal, write_blocks};

async fn hang_first_node(cluster: &Cluster, duration: Duration) {
    cluster.create_volume(VOLUME, false).await.unwrap();
    write_blocks(cluster, 0..8).await;
    cluster.get_disk("node-0").set_latency(duration..=duration);
    write_blocks(cluster, (0..8).map(|index| index * 16)).await;
    sleep(Duration::from_secs(7)).await;
}

fn get_liveness(cluster: &Cluster) -> Liveness {
    cluster.borrow_state().find_node("node-0").unwrap().liveness
}

#[test]
fn counts_as_down_and_takes_no_payload_until_disk_recovers() {
    Cluster::run(create_options(100, 2), async |cluster| {
        hang_first_node(&cluster, Duration::from_secs(30)).await;
        let member = cluster.get_node("node-0").unwrap().get_member();

        assert_eq!(get_liveness(&cluster), Liveness::Down);
        assert!(cluster.get_node("node-0").unwrap().get_report().disk_stall_seconds >= Some(4));
        let payload = cluster.network().wait_for_message(|message| {
            message.is_to("node-0")
                && (message.is_request::<Accept>() || message.is_request::<Stage>())
        });
        write_blocks(&cluster, 0..40).await;
        assert!(timeout(Duration::from_secs(1), payload).await.is_err());

        cluster.get_disk("node-0").set_latency(Duration::ZERO..=Duration::ZERO);
        wait_until_equal(|| get_liveness(&cluster), Liveness::Up).await;
        cluster.wait_until_healed().await;
        assert_eq!(cluster.get_node("node-0").unwrap().get_member(), member);
    });
}

#[test]
fn is_replaced_after_grace_period() {
    let options = ClusterOptions { node_slot_counts: vec![100; 4], ..create_options(100, 8) };
    Cluster::run(options, async |cluster| {
        let setting = Setting::ReplacementGracePeriod(Duration::from_secs(15));
        cluster.administer(AdminCommand::ChangeSetting(setting)).await.unwrap();

        hang_first_node(&cluster, Duration::from_hours(1)).await;

        let count_groups = || {
            let state = cluster.borrow_state();
            let node_id = state.find_node("node-0").unwrap().node_id;
            state.iter_groups().filter(|(_, group)| group.involves_node(node_id)).count()
        };
        assert!(count_groups() > 0);
        wait_until_equal(count_groups, 0).await;
    });
}

#[test]
fn stays_up_while_disk_is_only_slow() {
    Cluster::run(create_options(100, 2), async |cluster| {
        hang_first_node(&cluster, Duration::from_secs(2)).await;

        for block_index in 0..30 {
            write_blocks(&cluster, [block_index]).await;
            sleep(Duration::from_secs(1)).await;
            assert_eq!(get_liveness(&cluster), Liveness::Up);
        }
    });
}
