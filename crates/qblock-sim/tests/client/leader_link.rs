//! One failed link, between a client or node and the controllers' leader, stops no volume and no node.

use std::rc::Rc;
use std::time::Duration;

use qblock_client::Volume;
use qblock_protocol::message::control::{AdminCommand, PollSession, Setting};
use qblock_protocol::message::relay::OpenRelay;
use qblock_protocol::{GroupId, Liveness};
use qblock_sim::{Cluster, ClusterOptions, RuleAction};
use tokio::time::{sleep, timeout};

use crate::support::{
    BLOCK, TIMEOUT, assert_content, create_config, create_options, create_snapshot, create_volume,
    get_entry, measure_duration, record_requests, run_scenario, write_data,
};

/// Runs `scenario` with the leader's name, once with each kind of log.
fn run_with_attached_volume(scenario: impl AsyncFn(&Rc<Cluster>, &Volume, &str)) {
    for uses_raft in [false, true] {
        let silence_timeout = Duration::from_secs(4);
        let options = ClusterOptions { uses_raft, silence_timeout, ..create_options(&[200; 3]) };
        run_scenario(options, create_config("first"), async |cluster, _, volume| {
            write_data(&volume, 0, BLOCK, 1).await;
            scenario(cluster, &volume, &cluster.get_leader_name().unwrap()).await;
        });
    }
}

#[test]
fn completes_writes_after_snapshot_while_link_to_leader_fails_in_any_direction() {
    for (drops_requests, drops_replies) in [(true, true), (true, false), (false, true)] {
        run_with_attached_volume(async |cluster, volume, leader_name| {
            let leader_name = leader_name.to_owned();
            cluster.network().add_rule(RuleAction::Drop, move |message| {
                (drops_requests && message.is_from("first") && message.is_to(&leader_name))
                    || (drops_replies && message.is_from(&leader_name) && message.is_to("first"))
            });

            for index in 0..3 {
                create_snapshot(cluster, "disk", &format!("backup-{index}")).await;
                let duration = measure_duration(write_data(volume, 0, BLOCK, index)).await;

                assert!(duration < Duration::from_secs(1), "index={index} duration={duration:?}");
                assert!(get_entry(cluster, volume).unclean_epoch.is_none(), "the holder is fenced");
                sleep(TIMEOUT / 4).await;
            }
        });
    }
}

#[test]
fn attaches_volume_for_new_client_that_never_reaches_leader() {
    run_with_attached_volume(async |cluster, _, leader_name| {
        create_volume(cluster, "other", false).await;
        cluster.network().add_partition(&["second"], &[leader_name]);

        let client = cluster.connect_client("rack-1", create_config("second"));
        let volume = client.open_volume("other").await.unwrap();

        assert_content(&volume, 0, &write_data(&volume, 0, BLOCK, 2).await).await;
    });
}

#[test]
fn returns_to_direct_link_once_it_works() {
    run_with_attached_volume(async |cluster, _, leader_name| {
        let relays = record_requests::<OpenRelay>(cluster);
        cluster.network().add_partition(&["first"], &[leader_name]);
        sleep(TIMEOUT).await;
        cluster.network().remove_faults();
        sleep(TIMEOUT / 2).await;

        let polls = record_requests::<PollSession>(cluster);
        sleep(TIMEOUT / 4).await;

        assert_eq!(relays.borrow().len(), 1);
        assert!(!polls.borrow().is_empty());
        assert!(polls.borrow().iter().all(|(receiver, _)| &**receiver == leader_name));
    });
}

#[test]
fn uses_other_follower_after_relay_has_stopped() {
    for inject_fault in [Cluster::kill_process, Cluster::pause_process] {
        run_with_attached_volume(async |cluster, volume, leader_name| {
            let relays = record_requests::<OpenRelay>(cluster);
            cluster.network().add_partition(&["first"], &[leader_name]);
            sleep(TIMEOUT / 4).await;
            let follower_name = relays.borrow()[0].0.clone();

            inject_fault(cluster, &follower_name);
            sleep(TIMEOUT / 2).await;
            create_snapshot(cluster, "disk", "backup").await;

            timeout(TIMEOUT / 20, write_data(volume, 0, BLOCK, 2)).await.unwrap();
        });
    }
}

#[test]
fn keeps_node_in_its_groups_while_its_link_to_leader_has_failed() {
    for uses_raft in [false, true] {
        let options = ClusterOptions { uses_raft, ..create_options(&[200; 4]) };
        run_scenario(options, create_config("first"), async |cluster, _, volume| {
            write_data(&volume, 0, BLOCK, 1).await;
            let setting = Setting::ReplacementGracePeriod(TIMEOUT / 4);
            cluster.administer(AdminCommand::ChangeSetting(setting)).await.unwrap();
            let member_names = cluster.list_member_names(GroupId::ZERO);
            let (name, leader_name) = (&member_names[0], cluster.get_leader_name().unwrap());

            cluster.network().add_partition(&[name], &[&leader_name]);
            sleep(TIMEOUT / 4).await;

            for _ in 0..120 {
                assert_eq!(cluster.borrow_state().find_node(name).unwrap().liveness, Liveness::Up);
                sleep(Duration::from_secs(1)).await;
            }
            assert_eq!(cluster.list_member_names(GroupId::ZERO), member_names);
        });
    }
}
