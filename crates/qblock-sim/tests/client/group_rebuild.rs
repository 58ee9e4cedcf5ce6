//! The operator's rebuild of groups that have lost their majority.

use std::rc::Rc;
use std::time::Duration;

use qblock_client::admin::{AdminError, RebuildOptions};
use qblock_client::{Client, Volume, VolumeError};
use qblock_protocol::message::block::Accept;
use qblock_protocol::message::change::CollectCopies;
use qblock_protocol::message::control::{Heartbeat, PollSession};
use qblock_sim::{Cluster, ClusterOptions, Message, RuleAction, wait_until};
use tokio::time::{sleep, timeout};

use crate::losses::assert_doubtful;
use crate::support::{
    BLOCK, STRIPE, TIMEOUT, assert_content, assert_zeros, create_clone, create_config,
    create_options, create_snapshot, generate_data, get_head_key, open_as, run_on_three_nodes,
    run_scenario, write_data,
};

const FORCED: RebuildOptions = RebuildOptions { is_forced: true, is_survivor_only: false };

/// Restarts the nodes with empty disks, and waits until all have registered again.
pub async fn erase_nodes(cluster: &Rc<Cluster>, names: &[&str]) {
    replace_disks(cluster, names, |name| cluster.wipe_disk(name)).await;
}

pub async fn replace_disks(cluster: &Rc<Cluster>, names: &[&str], replace_disk: impl Fn(&str)) {
    let get_member = |name: &&str| cluster.borrow_state().find_node(name).unwrap().to_member();
    let members = Vec::from_iter(names.iter().map(get_member));
    names.iter().for_each(|name| replace_disk(name));
    names.iter().for_each(|name| cluster.start_process(name));
    let check_members = || {
        let are_lost = members.iter().all(|&member| cluster.borrow_state().is_member_lost(member));
        are_lost.then_some(()).ok_or_else(|| format!("members={members:?} are not all lost"))
    };
    wait_until(TIMEOUT, check_members).await;
}

async fn erase_two_nodes(cluster: &Rc<Cluster>) {
    erase_nodes(cluster, &["node-1", "node-2"]).await;
}

pub async fn rebuild_groups(cluster: &Cluster, options: RebuildOptions) -> Result<(), AdminError> {
    let admin = cluster.connect_admin();
    admin.rebuild_groups(&admin.find_lost_groups().await?, options).await
}

pub async fn accept_losses(cluster: &Cluster, name: &str) -> Result<(), AdminError> {
    let admin = cluster.connect_admin();
    admin.accept_losses(&*admin.fetch_volume(name).await?, false).await
}

pub fn cut_off_controllers(cluster: &Cluster, client_name: &str) {
    let controller_names = cluster.list_controller_names();
    let controller_names = Vec::from_iter(controller_names.iter().map(String::as_str));
    cluster.network().add_partition(&[client_name], &controller_names);
}

/// Returns a snapshot whose first block `client` has cached.
async fn cache_snapshot_block(cluster: &Cluster, client: &Client, volume: &Volume) -> Volume {
    let data = write_data(volume, 0, BLOCK, 1).await;
    create_snapshot(cluster, "disk", "image").await;
    cluster.wait_until_healed().await;
    let snapshot = client.open_volume("disk@image").await.unwrap();
    for _ in 0..20 {
        assert_content(&snapshot, 0, &data).await;
    }
    snapshot
}

fn has_losses(cluster: &Cluster) -> bool {
    cluster.borrow_state().iter_volumes().any(|volume| !volume.losses.is_empty())
}

#[test]
fn fails_read_of_cached_snapshot_block_after_forced_rebuild_although_controllers_were_just_lost() {
    run_on_three_nodes(async |cluster, client, volume| {
        let snapshot = cache_snapshot_block(cluster, client, &volume).await;
        cut_off_controllers(cluster, "first");
        erase_two_nodes(cluster).await;

        rebuild_groups(cluster, FORCED).await.unwrap();

        assert_doubtful(&snapshot, 0).await;
    });
}

#[test]
fn changes_nothing_until_gateway_has_confirmed_loss_of_groups() {
    run_on_three_nodes(async |cluster, client, volume| {
        let snapshot = cache_snapshot_block(cluster, client, &volume).await;
        cut_off_controllers(cluster, "first");
        erase_two_nodes(cluster).await;

        let result = rebuild_groups(cluster, RebuildOptions::default()).await;

        let Err(AdminError::ClientsSilent { client_names }) = result else { panic!("{result:?}") };
        assert_eq!((client_names, has_losses(cluster)), (vec!["first".into()], false));
        cluster.network().remove_faults();
        rebuild_groups(cluster, RebuildOptions::default()).await.unwrap();
        assert_doubtful(&snapshot, 0).await;
    });
}

#[test]
fn changes_nothing_until_client_with_claim_has_confirmed_loss_of_groups() {
    run_on_three_nodes(async |cluster, _, volume| {
        write_data(&volume, 0, BLOCK, 1).await;
        create_clone(cluster, "disk", "clone").await;
        let view = Rc::clone(cluster.connect_admin().cluster());
        let _clone = Client::new(view, create_config("tool")).open_volume("clone").await.unwrap();
        cluster.wait_until_healed().await;
        cluster.network().add_rule(RuleAction::Drop, |message| {
            message.decode_request::<PollSession>().is_some_and(|poll| poll.holder.name == "tool")
        });
        erase_two_nodes(cluster).await;

        let result = rebuild_groups(cluster, RebuildOptions::default()).await;

        let Err(AdminError::ClientsSilent { client_names }) = result else { panic!("{result:?}") };
        assert_eq!((client_names, has_losses(cluster)), (vec!["tool".into()], false));
    });
}

#[test]
fn refuses_acceptance_until_interrupted_rebuild_is_repeated() {
    run_on_three_nodes(async |cluster, _, volume| {
        let data = write_data(&volume, 0, BLOCK, 1).await;
        cluster.wait_until_healed().await;
        erase_two_nodes(cluster).await;
        cluster.network().add_rule(RuleAction::Drop, Message::is_request::<CollectCopies>);
        timeout(TIMEOUT, rebuild_groups(cluster, RebuildOptions::default())).await.unwrap_err();
        cluster.network().remove_faults();
        assert!(has_losses(cluster));

        let result = accept_losses(cluster, "disk").await;

        assert!(result.is_err_and(|error| error.to_string().contains("qblock group rebuild")));
        rebuild_groups(cluster, RebuildOptions::default()).await.unwrap();
        assert_doubtful(&volume, 0).await;
        accept_losses(cluster, "disk").await.unwrap();
        assert_content(&volume, 0, &data).await;
    });
}

/// Only the image of `node-1` has the block that `node-0` has missed.
fn check_block_of_image(is_survivor_only: bool) {
    run_on_three_nodes(async |cluster, _, volume| {
        cluster.wait_until_healed().await;
        cluster.kill_process("node-0");
        let data = write_data(&volume, 0, BLOCK, 1).await;
        let image = cluster.get_disk("node-1").take_snapshot();
        write_data(&volume, BLOCK, BLOCK, 2).await;
        replace_disks(cluster, &["node-1"], |name| cluster.roll_back_disk(name, &image)).await;
        erase_nodes(cluster, &["node-2"]).await;
        cluster.start_process("node-0");

        rebuild_groups(cluster, RebuildOptions { is_survivor_only, is_forced: false })
            .await
            .unwrap();

        assert_doubtful(&volume, 0).await;
        accept_losses(cluster, "disk").await.unwrap();
        match is_survivor_only {
            true => assert_zeros(&volume, 0, BLOCK).await,
            false => assert_content(&volume, 0, &data).await,
        }
    });
}

#[test]
fn takes_candidate_that_survivor_lacks_from_image() {
    check_block_of_image(false);
}

#[test]
fn ignores_key_that_survivor_lacks_on_request() {
    check_block_of_image(true);
}

/// The survivor may have accepted the write under the epoch that the loss has ended.
#[test]
fn fails_write_that_waits_for_lost_group_and_serves_next_one() {
    run_on_three_nodes(async |cluster, _, volume| {
        write_data(&volume, 0, BLOCK, 1).await;
        cluster.wait_until_healed().await;
        write_data(&volume, 0, BLOCK, 2).await;
        cluster.network().add_rule(RuleAction::Drop, |message| {
            message.is_request::<Accept>() && !message.is_to("node-0")
        });

        let rebuild = async {
            sleep(Duration::from_secs(1)).await;
            erase_two_nodes(cluster).await;
            cluster.network().remove_faults();
            rebuild_groups(cluster, RebuildOptions::default()).await.unwrap();
        };
        let (result, ()) = tokio::join!(biased; volume.write(0, generate_data(3, BLOCK)), rebuild);

        let Err(VolumeError::Indeterminate(cause)) = result else { panic!("result={result:?}") };
        assert!(matches!(*cause, VolumeError::Fenced { .. }), "cause={cause:?}");
        assert_doubtful(&volume, 0).await;
        let data = write_data(&volume, 0, BLOCK, 3).await;
        assert_content(&volume, 0, &data).await;
    });
}

/// An open bug; see `journal/bugs/errors-in-final-record.md`.
#[test]
#[should_panic(expected = "Indeterminate(Fenced")]
fn completes_write_in_flight_to_intact_group_during_rebuild() {
    run_scenario(create_options(&[400; 5]), create_config("first"), async |cluster, _, volume| {
        let list_members = |offset| {
            cluster
                .list_member_names(cluster.compute_group_id(get_head_key(cluster, &volume, offset)))
        };
        let [first_name, second_name, _] = list_members(0);
        let offset =
            (0..).step_by(STRIPE as usize).find(|&it| !list_members(it).contains(&first_name));
        write_data(&volume, 0, BLOCK, 1).await;
        erase_nodes(cluster, &[&first_name, &second_name]).await;
        let rule_id = cluster.network().add_rule(RuleAction::Drop, |message| {
            message.is_from("first") && message.is_request::<Accept>()
        });
        let rebuild = async {
            sleep(Duration::from_secs(1)).await;
            rebuild_groups(cluster, RebuildOptions::default()).await.unwrap();
            cluster.network().remove_rule(rule_id);
        };

        tokio::join!(biased; write_data(&volume, offset.unwrap(), BLOCK, 2), rebuild);
    });
}

#[test]
fn changes_nothing_while_node_that_is_no_member_is_down() {
    run_scenario(create_options(&[400; 3]), create_config("first"), async |cluster, _, volume| {
        let data = write_data(&volume, 0, BLOCK, 1).await;
        cluster.wait_until_healed().await;
        cluster.kill_process("node-0");
        erase_two_nodes(cluster).await;
        let name = cluster.add_node(400);
        let check_node = || cluster.borrow_state().find_node(&name).map(drop).ok_or(name.clone());
        wait_until(TIMEOUT, check_node).await;
        cluster.kill_process(&name);
        cluster.start_process("node-0");
        let list_groups = || Vec::from_iter(cluster.borrow_state().iter_groups().map(|it| *it.1));
        let groups = list_groups();

        let result = rebuild_groups(cluster, RebuildOptions::default()).await;

        let Err(AdminError::SourcesMissing { node_names }) = result else { panic!("{result:?}") };
        assert_eq!((node_names, list_groups()), (vec![name.clone()], groups));
        cluster.remove_node(&name).await.unwrap();
        rebuild_groups(cluster, RebuildOptions::default()).await.unwrap();
        accept_losses(cluster, "disk").await.unwrap();
        assert_content(&volume, 0, &data).await;
    });
}

#[test]
fn keeps_rebuilt_groups_if_controllers_are_lost_before_next_heartbeat() {
    let options = ClusterOptions { uses_raft: true, ..create_options(&[400; 3]) };
    run_scenario(options, create_config("first"), async |cluster, _, volume| {
        let data = write_data(&volume, 0, BLOCK, 1).await;
        volume.close().await;
        cluster.wait_until_healed().await;
        erase_two_nodes(cluster).await;
        sleep(Duration::from_secs(5)).await;
        let rule_id = cluster.network().add_rule(RuleAction::Drop, Message::is_reply::<Heartbeat>);
        rebuild_groups(cluster, RebuildOptions::default()).await.unwrap();
        cluster.list_controller_names().iter().for_each(|name| cluster.kill_process(name));
        cluster.network().remove_rule(rule_id);

        cluster.rebuild_controllers().await.unwrap();

        let report = cluster.connect_admin().find_lost_groups().await.unwrap();
        assert!(report.groups.is_empty(), "report={report:?}");
        let volume = open_as(cluster, "second", "disk").await;
        assert_doubtful(&volume, 0).await;
        accept_losses(cluster, "disk").await.unwrap();
        assert_content(&volume, 0, &data).await;
    });
}

#[test]
fn finds_receivers_before_new_leader_has_their_reports() {
    run_on_three_nodes(async |cluster, _, _| {
        erase_two_nodes(cluster).await;
        let network = cluster.network();
        let rule_id = network.add_rule(RuleAction::Drop, Message::is_request::<Heartbeat>);
        cluster.controller_log().rotate_leader();
        let resume_heartbeats = async {
            sleep(Duration::from_millis(500)).await;
            network.remove_rule(rule_id);
        };

        let rebuild = rebuild_groups(cluster, RebuildOptions::default());
        let (result, ()) = tokio::join!(biased; rebuild, resume_heartbeats);

        result.unwrap();
    });
}
