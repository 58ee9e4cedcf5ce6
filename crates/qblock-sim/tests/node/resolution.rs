use std::time::Duration;

use futures::future::join_all;
use qblock_protocol::message::block::{Accept, Commit};
use qblock_protocol::message::control::VolumeCommand;
use qblock_sim::{Cluster, ClusterOptions, RuleAction};
use tokio::time::{Instant, sleep};

use crate::{
    READER, VOLUME, WRITER, convert_to_pages, create_options, sum_counter, wait_until_equal,
    write_blocks,
};

fn count_unclean_volumes(cluster: &Cluster) -> usize {
    cluster.borrow_state().iter_volumes().filter(|volume| volume.unclean_epoch.is_some()).count()
}

fn count_entries(cluster: &Cluster, name: &str) -> u32 {
    cluster.get_node(name).unwrap().store().get_required_counts().entry_count
}

/// Leaves a write of block 1 on node-2 alone, and kills that node and the writer.
async fn abandon_write_on_stopped_node(cluster: &Cluster) {
    cluster.create_volume(VOLUME, false).await.unwrap();
    write_blocks(cluster, [0]).await;
    let rule_id = cluster.network().add_rule(RuleAction::Drop, |message| {
        message.is_from(WRITER) && message.is_request::<Accept>() && !message.is_to("node-2")
    });
    drop(cluster.write(WRITER, VOLUME, convert_to_pages(1..2)));
    wait_until_equal(|| count_entries(cluster, "node-2"), 2).await;
    sleep(Duration::from_millis(100)).await;
    cluster.kill_process(WRITER);
    cluster.kill_process("node-2");
    cluster.network().remove_rule(rule_id);
}

#[test]
fn recovers_lost_commit_marks_without_prepare() {
    // The pending limits must cover all 50 blocks, or a third member would not vote.
    let options = ClusterOptions {
        configure_node: |config, _| config.store.reserve_share_slots = 128,
        ..create_options(1000, 4)
    };
    Cluster::run(options, async |cluster| {
        cluster.create_volume(VOLUME, false).await.unwrap();
        write_blocks(&cluster, [50]).await;
        sleep(Duration::from_secs(1)).await;
        cluster.network().add_rule(RuleAction::Drop, |message| message.is_request::<Commit>());

        write_blocks(&cluster, 0..50).await;

        for node in cluster.list_running_nodes() {
            assert_eq!(node.store().get_required_counts().pending_count, 50, "{}", node.name);
        }
        cluster.wait_until_healed().await;
        assert_eq!(sum_counter(&cluster, |counters| counters.recovered_commit_mark_count), 150);
        assert_eq!(sum_counter(&cluster, |counters| counters.prepare_count), 0);
    });
}

#[test]
fn hides_dead_writers_record_after_read_without_its_holder_and_stores_no_entries() {
    Cluster::run(create_options(100, 2), async |cluster| {
        abandon_write_on_stopped_node(&cluster).await;
        cluster.administer_volume(VOLUME, VolumeCommand::FORCED_DETACH).await.unwrap();

        let values = cluster.read(READER, VOLUME, convert_to_pages(1..400)).await.unwrap();

        assert!(values.iter().all(|&value| value == 0));
        assert_eq!(count_entries(&cluster, "node-0"), 1);
        sleep(Duration::from_secs(20)).await;
        assert_eq!(count_unclean_volumes(&cluster), 1);
        cluster.start_process("node-2");
        cluster.wait_until_healed().await;
        cluster.kill_process("node-0");
        assert_eq!(cluster.read(READER, VOLUME, convert_to_pages(1..2)).await.unwrap(), [0; 16]);
    });
}

#[test]
fn clears_many_unclean_marks_in_few_report_rounds() {
    let options =
        ClusterOptions { node_slot_counts: vec![200; 12], group_count: 256, ..Default::default() };
    Cluster::run(options, async |cluster| {
        let names = Vec::from_iter((0..300).map(|index| format!("disk-{index}")));
        join_all(names.iter().map(async |name| {
            cluster.create_volume(name, false).await.unwrap();
            cluster.write(WRITER, name, 0..1).await.unwrap();
        }))
        .await;
        names.iter().for_each(|name| drop(cluster.write(WRITER, name, convert_to_pages(0..1))));
        sleep(Duration::from_millis(8)).await;
        cluster.cut_power(WRITER);

        let detach = async |name| {
            cluster.administer_volume(name, VolumeCommand::FORCED_DETACH).await.unwrap()
        };
        join_all(names.iter().map(|name| detach(name))).await;

        assert!(count_unclean_volumes(&cluster) > 0);
        let start_time = Instant::now();
        wait_until_equal(|| count_unclean_volumes(&cluster), 0).await;
        let virtual_duration = start_time.elapsed();
        assert!(virtual_duration < Duration::from_secs(8), "{virtual_duration:?}");
        cluster.wait_until_healed().await;
    });
}

#[test]
fn hides_unfinished_write_after_another_gateway_has_read_the_block() {
    Cluster::run(create_options(100, 2), async |cluster| {
        abandon_write_on_stopped_node(&cluster).await;
        assert_eq!(cluster.read(READER, VOLUME, convert_to_pages(1..2)).await.unwrap(), [0; 16]);

        cluster.kill_process("node-0");
        cluster.start_process("node-2");

        assert_eq!(cluster.read(READER, VOLUME, convert_to_pages(1..2)).await.unwrap(), [0; 16]);
    });
}

#[test]
fn hides_unfinished_write_after_restarted_gateway_has_read_the_block() {
    Cluster::run(create_options(100, 2), async |cluster| {
        abandon_write_on_stopped_node(&cluster).await;
        cluster.start_process(WRITER);
        assert_eq!(cluster.read(WRITER, VOLUME, convert_to_pages(1..2)).await.unwrap(), [0; 16]);

        cluster.kill_process("node-0");
        cluster.start_process("node-2");

        assert_eq!(cluster.read(WRITER, VOLUME, convert_to_pages(1..2)).await.unwrap(), [0; 16]);
    });
}
