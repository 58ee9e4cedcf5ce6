//! Restarts, and returns with an empty, rolled-back or damaged disk (R9).

use std::rc::Rc;
use std::time::Duration;

use qblock_protocol::message::block::Commit;
use qblock_protocol::message::change::{DecisionBallot, VoteOnChanges};
use qblock_protocol::message::position::ReportPosition;
use qblock_protocol::message::session::Hello;
use qblock_protocol::{BLOCK_BYTES, Member};
use qblock_sim::{Cluster, ClusterOptions, MachineImage, Message, RuleAction};
use qblock_store::{DATA_FILE_NAME, TABLE_FILE_NAME};
use tokio::time::sleep;

use crate::support::{
    GROUP_ID, OBSERVATION_PERIOD, READER, Roles, WRITER, create_volume_and_assign_roles, get_group,
    kill_controllers, read_block, sum_counters, wait_until_true, write_block,
};

const BLOCK_COUNT: u64 = 8;

/// Writes `BLOCK_COUNT` blocks, takes an image of the first member, and overwrites block 0.
async fn write_around_image(cluster: &Cluster) -> (Roles, MachineImage, u64) {
    let roles = create_volume_and_assign_roles(cluster).await;
    for block_index in 0..BLOCK_COUNT {
        write_block(cluster, block_index).await;
    }
    cluster.wait_until_healed().await;
    sleep(Duration::from_secs(3)).await;
    let image = cluster.take_machine_image(&roles.first);
    cluster.pause_process(&roles.leaving);
    let value = write_block(cluster, 0).await;
    cluster.resume_process(&roles.leaving);
    sleep(Duration::from_secs(3)).await;
    (roles, image, value)
}

fn get_member(cluster: &Cluster, name: &str) -> Member {
    cluster.borrow_state().find_node(name).unwrap().to_member()
}

fn is_voting(cluster: &Cluster, name: &str) -> bool {
    cluster.get_node(name).is_some_and(|node| node.is_voting(GROUP_ID))
}

async fn assert_rejoin_succeeds(cluster: &Rc<Cluster>, name: &str, old_member: Member) {
    cluster.network().remove_faults();
    cluster.list_process_names().iter().for_each(|name| cluster.start_process(name));
    wait_until_true(|| get_member(cluster, name) > old_member).await;
    cluster.wait_until_healed().await;
    assert!(get_group(cluster).members.contains(&get_member(cluster, name)));
}

#[test]
fn rolled_back_node_rejoins_and_copies_only_lost_block() {
    Cluster::run(ClusterOptions::default(), async |cluster| {
        let (roles, image, value) = write_around_image(&cluster).await;

        cluster.restore_machine(&roles.first, &image);

        assert_rejoin_succeeds(&cluster, &roles.first, get_member(&cluster, &roles.first)).await;
        assert_eq!(sum_counters(&cluster, "received_bytes"), BLOCK_BYTES as u64);
        cluster.cut_power(&roles.second);
        assert_eq!(read_block(&cluster, READER, 0).await, value);
    });
}

#[test]
fn detects_rollback_from_stored_partner_witness_without_controllers_or_gateways() {
    Cluster::run(ClusterOptions::default(), async |cluster| {
        let (roles, image, _) = write_around_image(&cluster).await;
        cluster.list_process_names().iter().for_each(|name| cluster.cut_power(name));
        cluster.restore_machine(&roles.first, &image);

        cluster.start_process(&roles.first);
        sleep(OBSERVATION_PERIOD).await;
        assert!(!is_voting(&cluster, &roles.first), "the node votes before any comparison");
        cluster.start_process(&roles.second);
        wait_until_true(|| sum_counters(&cluster, "detected_rollbacks") == 1).await;

        sleep(Duration::from_secs(1)).await;
        cluster.cut_power(&roles.first);
        cluster.cut_power(&roles.second);
        cluster.start_process(&roles.first);
        wait_until_true(|| cluster.get_node(&roles.first).is_some()).await;
        assert_eq!(cluster.get_node(&roles.first).unwrap().get_member(), None);
        assert_rejoin_succeeds(&cluster, &roles.first, get_member(&cluster, &roles.first)).await;
    });
}

#[test]
fn detects_rollback_from_hello_of_gateway_without_partners_or_controllers() {
    Cluster::run(ClusterOptions::default(), async |cluster| {
        let (roles, image, _) = write_around_image(&cluster).await;
        kill_controllers(&cluster);
        cluster.network().add_rule(RuleAction::Drop, |message| {
            message.is_request::<ReportPosition>()
                || (message.is_request::<Hello>() && !message.is_from(WRITER))
        });
        cluster.restore_machine(&roles.first, &image);
        cluster.start_process(&roles.first);
        wait_until_true(|| cluster.get_node(&roles.first).is_some()).await;
        sleep(Duration::from_secs(1)).await;

        write_block(&cluster, 1).await;

        wait_until_true(|| sum_counters(&cluster, "detected_rollbacks") == 1).await;
    });
}

#[test]
fn detects_rollback_from_certificate_while_gateway_is_paused() {
    Cluster::run(ClusterOptions::default(), async |cluster| {
        let (roles, ..) = write_around_image(&cluster).await;
        let image = cluster.take_machine_image(&roles.first);
        kill_controllers(&cluster);
        cluster.pause_process(&roles.leaving);
        write_block(&cluster, 0).await;
        cluster.pause_process(WRITER);

        cluster.restore_machine(&roles.first, &image);
        cluster.start_process(&roles.first);

        wait_until_true(|| sum_counters(&cluster, "detected_rollbacks") == 1).await;
    });
}

#[test]
fn node_rejoins_again_after_its_rollback_is_undone() {
    Cluster::run(ClusterOptions::default(), async |cluster| {
        let (roles, older_image, _) = write_around_image(&cluster).await;
        let newer_image = cluster.take_machine_image(&roles.first);
        cluster.restore_machine(&roles.first, &older_image);
        assert_rejoin_succeeds(&cluster, &roles.first, get_member(&cluster, &roles.first)).await;
        let value = write_block(&cluster, 0).await;

        cluster.restore_machine(&roles.first, &newer_image);

        assert_rejoin_succeeds(&cluster, &roles.first, get_member(&cluster, &roles.first)).await;
        cluster.cut_power(&roles.second);
        assert_eq!(read_block(&cluster, READER, 0).await, value);
    });
}

#[test]
fn wiped_node_does_not_vote_after_its_rejoin_aborts() {
    Cluster::run(ClusterOptions::default(), async |cluster| {
        let (roles, _, value) = write_around_image(&cluster).await;
        let old_member = get_member(&cluster, &roles.first);
        cluster.network().add_rule(RuleAction::Drop, |message| {
            let request = message.decode_request::<VoteOnChanges>();
            request.is_some_and(|request| request.ballot == DecisionBallot::ACTIVATION)
        });

        cluster.wipe_disk(&roles.first);
        cluster.start_process(&roles.first);
        wait_until_true(|| sum_counters(&cluster, "aborted_changes") > 0).await;
        kill_controllers(&cluster);
        sleep(OBSERVATION_PERIOD).await;

        assert!(!is_voting(&cluster, &roles.first));
        assert_eq!(read_block(&cluster, READER, 0).await, value);
        assert_rejoin_succeeds(&cluster, &roles.first, old_member).await;
        assert_eq!(sum_counters(&cluster, "received_bytes"), BLOCK_COUNT * BLOCK_BYTES as u64);
    });
}

#[test]
fn node_with_damaged_record_table_rejoins() {
    check_rejoin_after_damage(|cluster, name| {
        for &offset_bytes in &cluster.get_disk(name).list_nonzero_pages()[TABLE_FILE_NAME] {
            cluster.flip_bit(name, TABLE_FILE_NAME, offset_bytes + 40, 0);
        }
    });
}

#[test]
fn node_with_unreadable_record_table_or_log_rejoins() {
    // The first page of the data file is a copy of the superblock.
    for (file_name, readable_count) in [(TABLE_FILE_NAME, 0), (DATA_FILE_NAME, 1)] {
        check_rejoin_after_damage(|cluster, name| {
            let offsets = &cluster.get_disk(name).list_nonzero_pages()[file_name];
            for &offset_bytes in &offsets[readable_count..] {
                cluster.make_page_unreadable(name, file_name, offset_bytes);
            }
        });
    }
}

fn check_rejoin_after_damage(damage_disk: impl Fn(&Cluster, &str)) {
    Cluster::run(ClusterOptions::default(), async |cluster| {
        let (roles, _, value) = write_around_image(&cluster).await;
        // These patches wrap the log, which moves the records of the other blocks to the table.
        for _ in 0..200 {
            write_block(&cluster, 1).await;
        }
        cluster.kill_process(&roles.first);

        damage_disk(&cluster, &roles.first);

        assert_rejoin_succeeds(&cluster, &roles.first, get_member(&cluster, &roles.first)).await;
        cluster.cut_power(&roles.second);
        assert_eq!(read_block(&cluster, READER, 0).await, value);
    });
}

#[test]
fn two_members_vote_after_power_cut_with_pending_records_and_no_controllers() {
    Cluster::run(ClusterOptions::default(), async |cluster| {
        let roles = create_volume_and_assign_roles(&cluster).await;
        cluster.network().add_rule(RuleAction::Drop, Message::is_request::<Commit>);
        let value = write_block(&cluster, 0).await;

        cluster.list_process_names().iter().for_each(|name| cluster.cut_power(name));
        [&roles.first, &roles.second, READER].iter().for_each(|name| cluster.start_process(name));
        cluster.confirm_node(&roles.first).await;
        cluster.confirm_node(&roles.second).await;

        assert_eq!(read_block(&cluster, READER, 0).await, value);
        assert_eq!(sum_counters(&cluster, "detected_rollbacks"), 0);
    });
}
