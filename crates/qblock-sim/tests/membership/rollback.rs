//! What a restarted, rebooted or restored node needs before it votes (R9).

use std::rc::Rc;

use qblock_sim::{Cluster, ClusterOptions};
use tokio::time::sleep;

use crate::support::{
    GROUP_ID, OBSERVATION_PERIOD, READER, create_volume_and_assign_roles, read_block, sum_counters,
    wait_until_true, write_block,
};

fn start_processes_except(cluster: &Rc<Cluster>, excluded_name: &str) {
    let names = cluster.list_process_names().into_iter();
    names.filter(|name| name != excluded_name).for_each(|name| cluster.start_process(&name));
}

#[test]
fn abstains_after_restore_until_other_holder_returns() {
    let options = ClusterOptions { node_slot_counts: vec![200; 3], ..ClusterOptions::default() };
    Cluster::run(options, async |cluster| {
        cluster.add_node(200);
        cluster.kill_process("node-3");
        let roles = create_volume_and_assign_roles(&cluster).await;
        let image = cluster.take_machine_image(&roles.first);
        cluster.kill_process(&roles.leaving);
        let value = write_block(&cluster, 0).await;
        cluster.list_process_names().iter().for_each(|name| cluster.cut_power(name));
        cluster.restore_machine(&roles.first, &image);

        start_processes_except(&cluster, &roles.second);
        sleep(OBSERVATION_PERIOD).await;
        assert!(!cluster.get_node(&roles.first).unwrap().is_voting(GROUP_ID));
        cluster.start_process(&roles.second);

        wait_until_true(|| sum_counters(&cluster, "detected_rollbacks") == 1).await;
        assert_eq!(read_block(&cluster, READER, 0).await, value);
    });
}
