//! A command succeeds only if a rebuild of the controllers keeps its effect (R22).

use std::rc::Rc;
use std::time::Duration;

use qblock_client::admin::AdminError;
use qblock_protocol::ClusterVersion;
use qblock_protocol::message::control::{
    AdminCommand, Heartbeat, HoldScope, NodeCommand, VolumeCommand,
};
use qblock_sim::{Cluster, ClusterOptions, Message, RuleAction};
use tokio::time::sleep;

/// Time after which the leader counts a process without a report as down.
const REPORT_TIMEOUT: Duration = Duration::from_secs(21);

fn run_at_version(cluster_version: ClusterVersion, scenario: impl AsyncFnOnce(Rc<Cluster>)) {
    Cluster::run(
        ClusterOptions { cluster_version, uses_raft: true, ..Default::default() },
        scenario,
    );
}

fn create_hold_command(cluster: &Cluster) -> AdminCommand {
    let scope = HoldScope::Rack(cluster.borrow_state().find_node("node-0").unwrap().rack.clone());
    AdminCommand::CreateHold { scope, duration: Duration::from_hours(1) }
}

/// Loses the controllers directly after `command`, whose change no heartbeat delivers.
async fn rebuild_after(cluster: &Rc<Cluster>, command: impl Future<Output = ()>) {
    let rule_id = cluster.network().add_rule(RuleAction::Drop, Message::is_reply::<Heartbeat>);
    command.await;
    cluster.list_controller_names().iter().for_each(|name| cluster.wipe_controller(name));
    cluster.network().remove_rule(rule_id);
    cluster.rebuild_controllers().await.unwrap();
}

async fn count_holds(cluster: &Cluster) -> usize {
    cluster.connect_admin().fetch_leader_status().await.unwrap().holds.len()
}

#[test]
fn keeps_finalization_through_rebuild() {
    run_at_version(ClusterVersion::V4, async |cluster| {
        sleep(REPORT_TIMEOUT).await;
        let admin = cluster.connect_admin();

        rebuild_after(&cluster, async {
            admin.finalize_upgrade(ClusterVersion::V5, true).await.unwrap();
        })
        .await;

        assert_eq!(cluster.borrow_state().cluster_version(), ClusterVersion::V5);
    });
}

#[test]
fn keeps_hold_and_its_release_through_rebuild() {
    run_at_version(ClusterVersion::V5, async |cluster| {
        let command = create_hold_command(&cluster);
        let AdminCommand::CreateHold { scope, .. } = command.clone() else { unreachable!() };

        for (command, expected) in [(command, 1), (AdminCommand::ReleaseHold { scope }, 0)] {
            rebuild_after(&cluster, async { cluster.administer(command).await.unwrap() }).await;

            assert_eq!(count_holds(&cluster).await, expected);
        }
    });
}

#[test]
fn publishes_hold_of_version_4_only_at_finalization() {
    run_at_version(ClusterVersion::V4, async |cluster| {
        cluster.administer(create_hold_command(&cluster)).await.unwrap();
        sleep(REPORT_TIMEOUT).await;
        assert!(cluster.borrow_state().holds().is_none());

        let admin = cluster.connect_admin();
        rebuild_after(&cluster, async {
            admin.finalize_upgrade(ClusterVersion::V5, true).await.unwrap();
        })
        .await;

        assert_eq!(count_holds(&cluster).await, 1);
    });
}

#[test]
fn fails_each_command_that_no_group_has_stored() {
    run_at_version(ClusterVersion::V4, async |cluster| {
        let admin = cluster.connect_admin();
        admin.create_volume("disk", 1 << 20, false).await.unwrap();
        cluster.list_node_names().iter().for_each(|name| cluster.kill_process(name));
        sleep(REPORT_TIMEOUT).await;

        let results = [
            admin.finalize_upgrade(ClusterVersion::V5, true).await,
            admin.finalize_upgrade(ClusterVersion::V5, true).await,
            admin.run_command(create_hold_command(&cluster)).await.map(drop),
            admin.change_node("node-0", NodeCommand::Drain).await,
            admin.change_node("node-0", NodeCommand::CancelDrain).await,
            admin.change_node("node-0", NodeCommand::SetQuota { quota_bytes: 1 << 30 }).await,
            admin.change_volume("disk", VolumeCommand::Unlock).await,
        ];

        let is_not_stored = |result: &_| matches!(result, Err(AdminError::ChangeNotStored { .. }));
        assert!(results.iter().all(is_not_stored), "results={results:?}");
    });
}
