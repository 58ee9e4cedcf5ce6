//! A node's first start after a restore of the whole cluster (R23).

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use qblock_client::ClientConfig;
use qblock_node::ClusterRestore;
use qblock_protocol::HistoryId;
use qblock_sim::{Cluster, ClusterOptions};
use tokio::time::sleep;

const HISTORY_ID: HistoryId = HistoryId::new(77);

thread_local! {
    /// What the operator has stated for the nodes that start next.
    static RESTORE: Cell<Option<ClusterRestore>> = const { Cell::new(None) };
}

fn create_options() -> ClusterOptions {
    ClusterOptions {
        node_slot_counts: vec![100; 3],
        rack_count: 3,
        gateway_count: 0,
        configure_node: |config, _| config.cluster_restore = RESTORE.get(),
        ..ClusterOptions::default()
    }
}

/// Reboots every machine, and starts two of the three nodes with `restore`.
async fn start_two_nodes(cluster: &Rc<Cluster>, restore: Option<ClusterRestore>) {
    cluster.list_controller_names().iter().for_each(|name| cluster.kill_process(name));
    cluster.list_node_names().iter().for_each(|name| cluster.reboot_machine(name));
    RESTORE.set(restore);
    ["node-0", "node-1"].iter().for_each(|name| cluster.start_process(name));
    sleep(Duration::from_secs(30)).await;
    RESTORE.set(None);
}

#[test]
fn keeps_new_history_and_its_locks_in_later_starts() {
    Cluster::run(create_options(), async |cluster| {
        cluster.create_volume("disk", false).await.unwrap();
        sleep(Duration::from_secs(5)).await;

        start_two_nodes(
            &cluster,
            Some(ClusterRestore { history_id: HISTORY_ID, is_confirmed: true }),
        )
        .await;
        start_two_nodes(&cluster, None).await;

        let node = cluster.get_node("node-0").unwrap();
        let state = node.cluster().state();
        assert_eq!(state.history_id(), Some(HISTORY_ID));
        assert!(state.find_volume("disk").unwrap().check_gateway_permitted("gateway-0").is_err());
        assert!(state.gateways().value.locks_new_volumes);
    });
}

#[test]
fn refuses_bare_name_of_gateway_before_controllers_are_rebuilt() {
    Cluster::run(create_options(), async |cluster| {
        cluster.create_volume("disk", false).await.unwrap();
        sleep(Duration::from_secs(5)).await;
        let restore = ClusterRestore { history_id: HISTORY_ID, is_confirmed: true };
        start_two_nodes(&cluster, Some(restore)).await;
        let config = ClientConfig { name: "gateway".into(), ..ClientConfig::default() };

        let result = cluster.connect_client("rack-0", config).open_volume("disk").await;

        assert!(format!("{result:?}").contains("GatewayNotPermitted"), "result={result:?}");
    });
}

#[test]
fn confirms_restored_node_without_third_member_unless_machine_has_rebooted() {
    for is_confirmed in [false, true] {
        Cluster::run(create_options(), async |cluster| {
            start_two_nodes(
                &cluster,
                Some(ClusterRestore { history_id: HISTORY_ID, is_confirmed }),
            )
            .await;

            assert_eq!(cluster.get_node("node-0").unwrap().is_confirmed(), is_confirmed);
        });
    }
}
