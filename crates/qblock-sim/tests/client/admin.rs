//! What an operator's command reports while nodes stop or groups move.

use std::time::Duration;

use qblock_client::admin::{AdminError, CopyChecker};
use qblock_protocol::GroupId;
use qblock_protocol::message::block::Accept;
use qblock_protocol::message::control::{NodeCommand, VolumeCommand};
use qblock_sim::{ClusterOptions, RuleAction, wait_until};
use tokio::time::sleep;

use crate::support::{
    BLOCK, TIMEOUT, VOLUME_BYTES, create_config, create_options, run_scenario, write_data,
};

#[test]
fn checks_new_members_after_all_three_have_moved() {
    let options = ClusterOptions { group_count: 1, ..create_options(&[400; 3]) };
    run_scenario(options, create_config("first"), async |cluster, _, volume| {
        write_data(&volume, 0, 4 * BLOCK, 1).await;
        let admin = cluster.connect_admin();
        admin.fetch_status().await.unwrap();
        let new_names = [(); 3].map(|()| cluster.add_node(400));
        for name in ["node-0", "node-1", "node-2"] {
            cluster.wait_until_healed().await;
            cluster.administer_node(name, NodeCommand::Drain).await.unwrap();
        }
        wait_until(TIMEOUT, || {
            let names = cluster.list_member_names(GroupId::ZERO);
            let is_moved = names.iter().all(|name| new_names.contains(name));
            is_moved.then_some(()).ok_or(format!("names={names:?}"))
        })
        .await;

        let check = CopyChecker::new(&admin).check_group(GroupId::ZERO).await.unwrap();

        assert_eq!(check.volumes.values().map(|counts| counts.block_count).sum::<u64>(), 4);
    });
}

#[test]
fn counts_write_in_flight_as_below_quorum_only_for_removal_of_absent_member() {
    run_scenario(create_options(&[400; 3]), create_config("first"), async |cluster, _, volume| {
        write_data(&volume, 0, BLOCK, 1).await;
        cluster.wait_until_healed().await;
        cluster.kill_process("node-2");
        sleep(Duration::from_secs(10)).await;
        let rule_id = cluster.network().add_rule(RuleAction::Drop, |message| {
            message.is_to("node-1") && (message.is_request::<Accept>() || message.is_from("node-0"))
        });
        let check_copies = async {
            sleep(Duration::from_secs(1)).await;
            let admin = cluster.connect_admin();
            let report = admin.check_copies(|_, _| {}).await.unwrap();
            let removal_result = admin.check_copies_before_removal("node-2", |_, _| {}).await;
            cluster.network().remove_rule(rule_id);
            (report, removal_result)
        };

        let (_, (report, removal_result)) =
            tokio::join!(biased; write_data(&volume, 0, 2 * BLOCK, 2), check_copies);

        assert_eq!((report.counts.block_count, report.counts.below_quorum_count), (1, 0));
        let message = removal_result.unwrap_err().to_string();
        assert!(message.contains("2 blocks have fewer than two"), "message={message}");
    });
}

#[test]
fn reports_success_only_if_some_group_has_stored_change() {
    run_scenario(create_options(&[400; 4]), create_config("first"), async |cluster, _, _| {
        let admin = cluster.connect_admin();
        let set_limit = async |count| {
            let command =
                VolumeCommand::Set { max_iops: Some(count), max_bandwidth: None, pool: None };
            admin.change_volume("disk", command).await
        };
        cluster.kill_process("node-0");
        cluster.kill_process("node-1");
        // Each revision selects the next group.
        for count in 1..=16 {
            set_limit(count).await.unwrap();
        }
        // An open without a leader takes the size from any one group (W5).
        let resize = VolumeCommand::Resize { size_bytes: VOLUME_BYTES + BLOCK };
        let result = admin.change_volume("disk", resize).await;
        assert!(matches!(result, Err(AdminError::FenceFailed { .. })), "result={result:?}");

        cluster.kill_process("node-2");
        let result = set_limit(17).await;

        assert!(matches!(result, Err(AdminError::ChangeNotStored { .. })), "result={result:?}");
    });
}
