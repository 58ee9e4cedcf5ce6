//! What an operator's command reports while nodes stop or groups move.

use std::time::Duration;

use qblock_client::admin::{AdminError, CopyChecker, NodeState};
use qblock_protocol::message::block::Accept;
use qblock_protocol::message::control::{GetStatus, NodeCommand, VolumeCommand};
use qblock_protocol::message::inspect::GetNodeReport;
use qblock_protocol::{BlockIndex, GroupId};
use qblock_sim::{ClusterOptions, Message, RuleAction, wait_until};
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
fn counts_record_on_one_member_as_below_quorum_while_another_is_absent() {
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

        assert_eq!((report.counts.block_count, report.counts.below_quorum_count), (2, 2));
        let message = removal_result.unwrap_err().to_string();
        assert!(message.contains("2 blocks have fewer than two"), "message={message}");
    });
}

#[test]
fn reports_acknowledged_write_without_commit_mark_that_one_reachable_member_has() {
    run_scenario(create_options(&[400; 3]), create_config("first"), async |cluster, _, volume| {
        write_data(&volume, 0, BLOCK, 1).await;
        cluster.wait_until_healed().await;
        let admin = cluster.connect_admin();
        let locate = async || admin.locate_block("disk", None, BlockIndex::ZERO).await.unwrap();
        let old_version = locate().await.version;
        cluster.network().add_rule(RuleAction::Drop, |message| {
            let is_between = |first, second| message.is_from(first) && message.is_to(second);
            (message.is_to("node-2") && message.is_request::<Accept>())
                || is_between("node-1", "node-2")
                || is_between("node-2", "node-1")
                || is_between("node-0", "node-2")
        });
        write_data(&volume, 0, BLOCK, 2).await;
        cluster.kill_process("node-0");
        cluster.network().add_rule(RuleAction::Drop, |message| message.is_from("first"));

        let report = admin.check_copies(|_, _| {}).await.unwrap();

        assert_eq!(report.counts.below_quorum_count, 1, "report={report:?}");
        assert_ne!(locate().await.version, old_version);
    });
}

#[test]
fn counts_no_copy_of_rebooted_member_until_it_is_confirmed() {
    run_scenario(create_options(&[400; 3]), create_config("first"), async |cluster, _, volume| {
        write_data(&volume, 0, BLOCK, 1).await;
        cluster.wait_until_healed().await;
        cluster.kill_process("node-0");
        cluster.reboot_machine("node-1");
        cluster.start_process("node-1");
        sleep(Duration::from_secs(10)).await;
        let admin = cluster.connect_admin();

        let report = admin.check_copies(|_, _| {}).await.unwrap();
        assert_eq!(report.counts.below_quorum_count, 1, "report={report:?}");
        let location = admin.locate_block("disk", None, BlockIndex::ZERO).await;
        assert!(matches!(location, Err(AdminError::BlockUnknown { .. })), "location={location:?}");
        let removal_result = admin.check_copies_before_removal("node-0", |_, _| {}).await;
        let message = removal_result.unwrap_err().to_string();
        assert!(message.contains(r#"["node-1"] are unconfirmed"#), "message={message}");

        cluster.confirm_node("node-1").await;
        admin.check_copies_before_removal("node-0", |_, _| {}).await.unwrap();
        let report = admin.check_copies(|_, _| {}).await.unwrap();
        assert_eq!((report.counts.below_quorum_count, report.unchecked_group_count), (0, 0));
    });
}

#[test]
fn refuses_removal_if_member_reboots_during_check() {
    run_scenario(create_options(&[400; 3]), create_config("first"), async |cluster, _, volume| {
        write_data(&volume, 0, BLOCK, 1).await;
        cluster.wait_until_healed().await;
        cluster.kill_process("node-0");
        sleep(Duration::from_secs(10)).await;
        let rule_id = cluster.network().add_rule(RuleAction::Hold, |message| {
            message.is_from("node-2") && message.is_reply::<GetNodeReport>()
        });
        let reboot = async {
            sleep(Duration::from_secs(1)).await;
            cluster.reboot_machine("node-1");
            cluster.start_process("node-1");
            sleep(Duration::from_secs(2)).await;
            cluster.network().remove_rule(rule_id);
        };
        let admin = cluster.connect_admin();

        let (result, ()) =
            tokio::join!(biased; admin.check_copies_before_removal("node-0", |_, _| {}), reboot);

        let message = result.unwrap_err().to_string();
        assert!(message.contains(r#"["node-1"] are unconfirmed"#), "message={message}");
        cluster.start_process("node-0");
    });
}

#[test]
fn refuses_removal_while_rebooted_member_checks_for_rollback() {
    run_scenario(create_options(&[400; 3]), create_config("first"), async |cluster, _, volume| {
        write_data(&volume, 0, BLOCK, 1).await;
        cluster.wait_until_healed().await;
        cluster.pause_process("node-0");
        sleep(Duration::from_secs(10)).await;
        cluster.reboot_machine("node-1");
        cluster.start_process("node-1");
        sleep(Duration::from_millis(500)).await;

        let result = cluster.connect_admin().check_copies_before_removal("node-0", |_, _| {}).await;

        let message = result.unwrap_err().to_string();
        assert!(message.contains(r#"["node-1"] are unconfirmed"#), "message={message}");
        cluster.resume_process("node-0");
    });
}

#[test]
fn finds_unwritable_witness_file_of_idle_node_by_probe() {
    run_scenario(create_options(&[400; 4]), create_config("first"), async |cluster, _, _| {
        cluster.wait_until_healed().await;
        sleep(Duration::from_secs(10)).await;
        let admin = cluster.connect_admin();

        for is_read_only in [true, false] {
            cluster.set_witness_file_read_only("node-1", is_read_only);
            let status = admin.probe_node_status().await.unwrap();

            let node = status.nodes.iter().find(|node| node.name == "node-1").unwrap();
            assert_eq!(node.has_witness_file_failed, is_read_only);
        }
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

#[test]
fn reports_rates_as_unknown_directly_after_election() {
    run_scenario(create_options(&[400; 3]), create_config("first"), async |cluster, _, _| {
        let admin = cluster.connect_admin();
        sleep(TIMEOUT / 6).await;
        assert!(admin.fetch_status().await.unwrap().rate_window_seconds >= Some(10));

        cluster.controller_log().rotate_leader();

        assert_eq!(admin.fetch_leader_status().await.unwrap().rate_window_seconds, None);
        sleep(TIMEOUT / 6).await;
        assert!(admin.fetch_status().await.unwrap().rate_window_seconds.is_some());
    });
}

#[test]
fn reports_no_growth_during_repair_of_idle_volume_and_no_usage_without_nodes() {
    run_scenario(create_options(&[400; 3]), create_config("first"), async |cluster, _, volume| {
        let admin = cluster.connect_admin();
        cluster.kill_process("node-2");
        write_data(&volume, 0, 200 * BLOCK, 1).await;
        sleep(TIMEOUT / 6).await;
        cluster.start_process("node-2");
        let count_slots =
            || cluster.get_node("node-2").map(|node| node.store().get_usage().required_slots);
        while count_slots().is_none_or(|count| count == 0) {
            sleep(Duration::from_millis(1)).await;
        }
        let start_count = count_slots();

        let report = admin.measure_usage(None, TIMEOUT / 6, TIMEOUT).await.unwrap();

        assert!(report.is_measured && report.unreachable_nodes.is_empty());
        assert!(count_slots() > start_count.map(|count| count + 50), "start_count={start_count:?}");
        assert_eq!(report.volumes[0].growth_bytes_per_second, 0.0);

        cluster.list_node_names().iter().for_each(|name| cluster.kill_process(name));

        assert!(!admin.measure_usage(None, TIMEOUT / 60, TIMEOUT).await.unwrap().is_measured);
    });
}

#[test]
fn reports_growth_of_last_minute_in_which_nodes_were_not_full() {
    run_scenario(create_options(&[400; 3]), create_config("first"), async |cluster, _, volume| {
        let admin = cluster.connect_admin();
        let has_growth = async |delay| {
            sleep(Duration::from_secs(delay)).await;
            admin.measure_recent_usage(None).await.unwrap().volumes[0].growth_bytes_per_second > 0.0
        };

        write_data(&volume, 0, 200 * BLOCK, 1).await;
        assert_eq!([has_growth(30).await, has_growth(60).await], [true, false]);

        write_data(&volume, 200 * BLOCK, 180 * BLOCK, 1).await;
        assert!(has_growth(180).await);
    });
}

#[test]
fn reports_no_growth_during_repair_of_volume_that_is_only_overwritten() {
    run_scenario(create_options(&[400; 3]), create_config("first"), async |cluster, _, volume| {
        let admin = cluster.connect_admin();
        write_data(&volume, 0, BLOCK, 1).await;
        cluster.kill_process("node-2");
        write_data(&volume, BLOCK, 200 * BLOCK, 1).await;
        sleep(TIMEOUT / 6).await;
        cluster.start_process("node-2");
        let count_slots =
            || cluster.get_node("node-2").map_or(0, |node| node.store().get_usage().required_slots);
        while count_slots() < 2 {
            sleep(Duration::from_millis(1)).await;
        }
        let start_count = count_slots();
        let overwrite_block = async {
            for value in 2..50 {
                sleep(TIMEOUT / 1000).await;
                write_data(&volume, 0, BLOCK, value).await;
            }
        };

        let (report, ()) =
            tokio::join!(biased; admin.measure_usage(None, TIMEOUT / 6, TIMEOUT), overwrite_block);

        assert!(count_slots() > start_count + 50, "start_count={start_count}");
        let growth_bytes =
            report.unwrap().volumes[0].growth_bytes_per_second * (TIMEOUT / 6).as_secs_f64();
        assert!(growth_bytes.abs() <= 2.0 * BLOCK as f64, "growth_bytes={growth_bytes}");
    });
}

#[test]
fn never_lists_killed_node_as_one_to_which_partners_cannot_connect() {
    run_scenario(create_options(&[400; 3]), create_config("first"), async |cluster, _, _| {
        let admin = cluster.connect_admin();
        admin.fetch_status().await.unwrap();
        // Without a leader, the node stays up in the map while its partners fail to connect.
        cluster.list_controller_names().iter().for_each(|name| cluster.kill_process(name));
        cluster.kill_process("node-2");
        sleep(TIMEOUT / 3).await;
        let assert_down = async || {
            let status = admin.fetch_status().await.unwrap();
            assert_eq!(status.nodes[2].state, NodeState::Down);
            assert!(!status.nodes[2].is_unreachable, "reasons={:?}", status.reasons);
        };
        assert_down().await;

        cluster.list_controller_names().iter().for_each(|name| cluster.start_process(name));

        for _ in 0..20 {
            sleep(Duration::from_millis(500)).await;
            assert_down().await;
        }
    });
}

#[test]
fn names_slow_leader_but_reports_no_leader_without_majority() {
    run_scenario(create_options(&[400; 3]), create_config("first"), async |cluster, _, _| {
        let admin = cluster.connect_admin();
        let status = admin.fetch_status().await.unwrap();
        let leader_name = &status.controllers.iter().find(|it| it.is_leader).unwrap().name;
        cluster.network().add_rule(RuleAction::Hold, Message::is_reply::<GetStatus>);

        let reasons = admin.fetch_status().await.unwrap().reasons.join("; ");
        assert!(reasons.contains(&format!("leader {leader_name:?} did not reply")), "{reasons}");
        assert!(!reasons.contains("no leader"), "{reasons}");

        let names = cluster.list_controller_names();
        names.iter().filter(|&name| name != leader_name).for_each(|it| cluster.kill_process(it));
        let reasons = admin.fetch_status().await.unwrap().reasons.join("; ");
        assert!(reasons.contains("no leader"), "{reasons}");
    });
}
