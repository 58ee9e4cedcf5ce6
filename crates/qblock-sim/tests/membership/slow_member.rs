//! Voluntary changes that would leave a slow member as one of two voters (R7).

use std::time::Duration;

use qblock_sim::{Cluster, ClusterOptions};
use tokio::time::sleep;

use crate::support::{
    create_volume_and_assign_roles, drain_node, get_group, wait_for_reason, wait_until_member,
    write_block,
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
