//! Changes that involve a slow member (R7).

use std::time::Duration;

use futures::future::join_all;
use qblock_sim::{Cluster, ClusterOptions};
use tokio::time::sleep;

use crate::support::{
    GROUP_ID, VOLUME, WRITER, create_volume_and_assign_roles, drain_node, get_group, sum_counters,
    wait_for_reason, wait_until_member, write_block,
};

async fn throttle_process(cluster: &Cluster, name: &str) {
    loop {
        cluster.pause_process(name);
        sleep(Duration::from_millis(50)).await;
        cluster.resume_process(name);
        sleep(Duration::from_millis(1)).await;
    }
}

#[test]
fn defers_drain_for_limited_time_while_remaining_member_is_slow() {
    Cluster::run(ClusterOptions::default(), async |cluster| {
        let roles = create_volume_and_assign_roles(&cluster).await;
        write_block(&cluster, 0).await;
        let epoch = get_group(&cluster).epoch;
        let scenario = async {
            drain_node(&cluster, &roles.leaving).await;

            wait_for_reason(&cluster, "is slow").await;

            assert_eq!(get_group(&cluster).epoch, epoch);
            wait_until_member(&cluster, &roles.joining).await;
        };
        tokio::select! {
            biased;
            () = scenario => {}
            () = throttle_process(&cluster, &roles.first) => {}
        }
    });
}

#[test]
fn moves_group_away_from_node_that_stays_slow() {
    let options = ClusterOptions {
        configure_node: |config, _| config.membership.slow_node_delay = Duration::from_secs(3),
        ..ClusterOptions::default()
    };
    Cluster::run(options, async |cluster| {
        let roles = create_volume_and_assign_roles(&cluster).await;
        let write_continuously = async {
            loop {
                let blocks = (0..16).map(|index| index * 16..index * 16 + 16);
                let writes = blocks.map(|pages| cluster.write(WRITER, VOLUME, pages));
                join_all(writes).await.into_iter().for_each(|result| _ = result.unwrap());
                sleep(Duration::from_millis(50)).await;
            }
        };
        let delay_node = async {
            loop {
                cluster.pause_process(&roles.leaving);
                sleep(Duration::from_millis(400)).await;
                cluster.resume_process(&roles.leaving);
                sleep(Duration::from_millis(1)).await;
            }
        };

        tokio::select! {
            biased;
            () = wait_until_member(&cluster, &roles.joining) => {}
            never = write_continuously => never,
            never = delay_node => never,
        }

        assert!(!cluster.list_member_names(GROUP_ID).contains(&roles.leaving));
        assert!(sum_counters(&cluster, "received_bytes_slow") > 0);
    });
}
