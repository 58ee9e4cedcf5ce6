//! A rolling upgrade to the test-only next cluster version, finalized during faults.

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::rc::Rc;
use std::time::Duration;

use qblock_protocol::message::change::VoteOnChanges;
use qblock_protocol::message::control::{BeginChanges, Heartbeat};
use qblock_protocol::message::upgrade::FinalizeUpgrade;
use qblock_protocol::next_version::{NEXT_VERSION, NextHeartbeat, set_build_selector};
use qblock_sim::{Cluster, ClusterOptions, Message, RuleAction, get_process_name};
use tokio::time::{sleep, timeout};

use crate::support::{
    READER, Roles, TIMEOUT, WRITER, create_volume_and_assign_roles, drain_node, get_group,
    read_block, wait_until_member, wait_until_true, write_block,
};

/// Time in which a restarted process serves again.
const RESTART_DELAY: Duration = Duration::from_secs(5);

thread_local! {
    /// The processes that run the present build.
    static PRESENT_NAMES: RefCell<BTreeSet<String>> = RefCell::default();
}

fn is_next_build() -> bool {
    get_process_name().is_none_or(|name| PRESENT_NAMES.with_borrow(|names| !names.contains(&*name)))
}

async fn install_build(cluster: &Rc<Cluster>, names: &[String], is_next_build: bool) {
    for name in names {
        cluster.kill_process(name);
        PRESENT_NAMES.with_borrow_mut(|present| match is_next_build {
            true => present.remove(name),
            false => present.insert(name.clone()),
        });
        cluster.start_process(name);
        sleep(RESTART_DELAY).await;
    }
}

async fn finalize_upgrade(cluster: &Cluster) -> Result<(), String> {
    cluster.list_process_names().iter().for_each(|name| cluster.start_process_report(name));
    sleep(Duration::from_secs(1)).await;
    let result = cluster.connect_admin().finalize_upgrade(NEXT_VERSION, true).await;
    result.map_err(|error| error.to_string())
}

/// Every request must succeed, and every read return the latest write.
async fn run_load(cluster: &Cluster, is_stopped: &Cell<bool>) {
    for block_index in (0..4).cycle().take_while(|_| !is_stopped.get()) {
        let value = write_block(cluster, block_index).await;
        assert_eq!(read_block(cluster, READER, block_index).await, value);
        sleep(Duration::from_millis(200)).await;
    }
}

/// Finalizes while the group changes its replica set, and `isolated_name` is cut off from the other
/// controllers and nodes. With `None`, the leader is cut off as the command reaches it.
async fn finalize_during_faults(cluster: &Cluster, roles: &Roles, isolated_name: Option<&str>) {
    let network = cluster.network();
    network.add_rule(RuleAction::Hold, Message::is_request::<VoteOnChanges>);
    let change_begun = network.wait_for_message(Message::is_reply::<BeginChanges>);
    drain_node(cluster, &roles.leaving).await;
    change_begun.await;
    let isolate_process = async {
        network.wait_for_message(Message::is_request::<FinalizeUpgrade>).await;
        let name = isolated_name.map_or_else(|| cluster.get_leader_name().unwrap(), str::to_owned);
        let others = [cluster.list_controller_names(), cluster.list_node_names()].concat();
        let others = Vec::from_iter(others.iter().map(String::as_str).filter(|&it| it != name));
        network.add_partition(&[&name], &others);
    };
    let repeat_finalization = async { while finalize_upgrade(cluster).await.is_err() {} };
    let finalization = async { tokio::join!(biased; isolate_process, repeat_finalization) };
    timeout(TIMEOUT, finalization).await.unwrap();
    assert!(get_group(cluster).change.is_some(), "the change must outlast the finalization");
    sleep(RESTART_DELAY).await;
    network.remove_faults();
}

#[test]
fn fails_no_request_during_rollback_and_finalization_beside_partition_and_replica_set_change() {
    set_build_selector(is_next_build);
    let isolated_names = [
        None,
        Some("controller-1"),
        Some("node-0"),
        Some("node-1"),
        Some("node-2"),
        Some("node-3"),
    ];
    for (seed, isolated_name) in (0..).zip(isolated_names) {
        let names = [
            "controller-0",
            "node-0",
            "node-1",
            "controller-1",
            "node-2",
            "node-3",
            "controller-2",
        ]
        .map(String::from);
        PRESENT_NAMES.set(names.iter().cloned().chain([WRITER.into(), READER.into()]).collect());
        Cluster::run(
            ClusterOptions { seed, uses_raft: true, ..Default::default() },
            async |cluster| {
                let (roles, is_stopped) =
                    (create_volume_and_assign_roles(&cluster).await, Cell::new(false));
                let mut next_heartbeat = Box::pin(
                    cluster.network().wait_for_message(Message::is_request::<NextHeartbeat>),
                );
                let upgrade = async {
                    if seed == 0 {
                        install_build(&cluster, &names[..4], true).await;
                        let error = finalize_upgrade(&cluster).await.unwrap_err();
                        assert!(error.contains("node-2"), "error={error}");
                        install_build(&cluster, &names[..4], false).await;
                    }
                    install_build(&cluster, &names, true).await;
                    // A reload changes a gateway's build, and ends none of its requests.
                    PRESENT_NAMES.take();
                    assert!(timeout(Duration::ZERO, &mut next_heartbeat).await.is_err());

                    finalize_during_faults(&cluster, &roles, isolated_name).await;

                    wait_until_member(&cluster, &roles.joining).await;
                    install_build(&cluster, &names, true).await;
                    is_stopped.set(true);
                };
                tokio::join!(biased; upgrade, run_load(&cluster, &is_stopped));

                wait_until_true(|| cluster.borrow_state().cluster_version() == NEXT_VERSION).await;
                timeout(Duration::ZERO, next_heartbeat).await.unwrap();
                let heartbeat =
                    cluster.network().wait_for_message(Message::is_request::<Heartbeat>);
                assert!(timeout(RESTART_DELAY, heartbeat).await.is_err());
                cluster.wait_until_healed().await;
            },
        );
    }
}
