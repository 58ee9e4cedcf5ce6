//! A read terminates while its blocks are overwritten without a pause (R4).

use std::cell::Cell;
use std::time::Duration;

use futures::future::join;
use qblock_client::Volume;
use qblock_protocol::message::block::{Accept, Prepare, Read, ReadCommitted, ReadCopy};
use qblock_sim::{Cluster, Message, RuleAction};
use tokio::time::{sleep, timeout};

use crate::support::{BLOCK, STRIPE, assert_content, open_as, run_on_three_nodes, write_data};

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
