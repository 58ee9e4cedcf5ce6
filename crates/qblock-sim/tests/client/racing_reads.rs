//! A read terminates while its blocks are overwritten without a pause, or read by others (R4).

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::rc::Rc;
use std::time::Duration;

use futures::future::{join, join_all};
use qblock_client::Volume;
use qblock_protocol::message::block::{Accept, Prepare, Read, ReadCommitted, ReadCopy};
use qblock_sim::{Cluster, ClusterOptions, Message, RuleAction};
use tokio::time::{sleep, timeout};

use crate::support::{
    BLOCK, STRIPE, TIMEOUT, assert_content, create_options, measure_duration, open_as,
    run_on_three_nodes, write_data,
};

const READ_COUNT: usize = 40;
const READ_TIMEOUT: Duration = Duration::from_secs(1);

/// Overwrites `length` bytes with a rising counter, and checks concurrent reads of them.
async fn check_racing_reads(writer: &Volume, reader: &Volume, length: u64) {
    let (acknowledged_counter, is_finished) = (Cell::new(0_u64), Cell::new(false));
    let write_counter = async |counter: u64| {
        let data = counter.to_le_bytes().repeat(length as usize / 8);
        writer.write(0, data.into()).await.unwrap();
        acknowledged_counter.set(counter);
    };
    write_counter(1).await;
    let writes = async {
        while !is_finished.get() {
            write_counter(acknowledged_counter.get() + 1).await;
        }
    };
    let reads = async {
        for _ in 0..READ_COUNT {
            let min_counter = acknowledged_counter.get();
            let read = timeout(READ_TIMEOUT, reader.read_bytes(0, length as usize));
            for block in read.await.expect("the read ends").unwrap().chunks(BLOCK as usize) {
                let counter = u64::from_le_bytes(block[..8].try_into().unwrap());
                assert!(counter >= min_counter, "counter={counter} min_counter={min_counter}");
                assert!(block.chunks(8).all(|word| word == &block[..8]), "counter={counter}");
            }
        }
        is_finished.set(true);
    };
    join(writes, reads).await;
}

/// Makes the writer overtake every second phase of the client `reader`.
async fn delay_second_phases(cluster: &Cluster) {
    loop {
        let rule_id = cluster.network().add_rule(RuleAction::Hold, |message| {
            message.is_from("reader")
                && (message.is_request::<ReadCopy>()
                    || message.is_request::<Prepare>()
                    || message.is_request::<Accept>())
        });
        sleep(Duration::from_millis(50)).await;
        cluster.network().remove_rule(rule_id);
    }
}

#[test]
fn reads_stripe_whose_versions_are_superseded_before_each_fetch() {
    run_on_three_nodes(async |cluster, _, writer| {
        let reader = open_as(cluster, "reader", "disk").await;
        // The reader's nearest member lags, so its pages are always outdated.
        cluster.network().add_partition(&["first"], &["node-1"]);
        tokio::select! {
            biased;
            () = delay_second_phases(cluster) => {}
            () = check_racing_reads(&writer, &reader, STRIPE) => {}
        }
    });
}

#[test]
fn reads_overwritten_block_without_waiting_for_silent_member() {
    run_on_three_nodes(async |cluster, _, writer| {
        let reader = open_as(cluster, "reader", "disk").await;
        cluster.pause_process("node-2");
        tokio::select! {
            biased;
            () = delay_second_phases(cluster) => {}
            () = check_racing_reads(&writer, &reader, BLOCK) => {}
        }
    });
}

#[test]
fn ignores_committed_record_of_lagging_member_while_fetch_is_late() {
    run_on_three_nodes(async |cluster, _, writer| {
        let reader = open_as(cluster, "reader", "disk").await;
        write_data(&writer, 0, BLOCK, 1).await;
        cluster.wait_until_healed().await;
        let network = cluster.network();
        network.add_partition(&["first", "node-0", "node-2"], &["node-1"]);
        let data = write_data(&writer, 0, BLOCK, 2).await;
        // A hedged request would supply the pages, so that no fetch is needed.
        network.add_rule(RuleAction::Drop, |message| {
            let request = message.decode_request::<Read>().filter(|_| !message.is_to("node-1"));
            request.is_some_and(|request| !request.blocks[0].pages.is_empty())
        });
        let rule_id = network.add_rule(RuleAction::Hold, |message| {
            message.is_request::<ReadCopy>()
                || (message.is_request::<ReadCommitted>() && !message.is_to("node-1"))
        });
        let release = async {
            let outdated_reply = network.wait_for_message(Message::is_reply::<ReadCommitted>);
            timeout(READ_TIMEOUT, outdated_reply).await.expect("the reader asks for a successor");
            sleep(Duration::from_millis(100)).await;
            network.remove_rule(rule_id);
        };

        join(assert_content(&reader, 0, &data), release).await;
    });
}

#[test]
fn completes_concurrent_reads_that_must_all_resolve_one_block() {
    for gateway_count in [1, 2, 6] {
        let options = ClusterOptions { gateway_count, ..create_options(&[400; 3]) };
        Cluster::run(options, async |cluster| {
            cluster.create_volume("disk", false).await.unwrap();
            let value = cluster.write("gateway-0", "disk", 0..1).await.unwrap();
            cluster.wait_until_healed().await;
            cluster.kill_process("node-2");
            cluster.end_attachment("disk").await;

            let reads = join_all((0..48).map(async |index| {
                sleep(Duration::from_millis(index as u64)).await;
                let gateway = format!("gateway-{}", index % gateway_count);
                assert_eq!(cluster.read(&gateway, "disk", 0..1).await.unwrap(), [value]);
            }));

            tokio::select! {
                biased;
                () = delay_accepts(&cluster) => {}
                duration = measure_duration(reads) => { assert!(duration < TIMEOUT / 2, "{duration:?}") }
            }
        });
    }
}

/// Delays each accept by 100 to 200 ms, as a queue of large requests does.
async fn delay_accepts(cluster: &Cluster) {
    let due_ids = Rc::new(RefCell::new(BTreeSet::new()));
    let seen_ids = Rc::new(RefCell::new(BTreeSet::new()));
    let (shared_due_ids, shared_seen_ids) = (due_ids.clone(), seen_ids.clone());
    cluster.network().add_rule(RuleAction::Hold, move |message| {
        shared_seen_ids.borrow_mut().insert(message.get_call_id());
        message.is_request::<Accept>() && !shared_due_ids.borrow().contains(&message.get_call_id())
    });
    loop {
        let call_ids = seen_ids.take();
        sleep(Duration::from_millis(100)).await;
        due_ids.replace(call_ids);
        // The removal of any rule routes the held messages again.
        cluster.network().remove_rule(cluster.network().add_rule(RuleAction::Hold, |_| false));
    }
}
