//! A read whose witnesses are silent stores its voters' positions on the leader (R20).

use std::time::Duration;

use qblock_protocol::message::position::{RecordPosition, ReportPosition, StorePositions};
use qblock_protocol::message::session::{LogPosition, Witness};
use qblock_protocol::timeouts::SILENT_MEMBER_TIMEOUT;
use qblock_sim::{RuleAction, RuleId, wait_until};

use super::{Fixture, run_fixture};
use crate::support::{
    BLOCK, TIMEOUT, assert_content, create_config, generate_data, measure_duration, open_as,
};

impl Fixture<'_> {
    /// Keeps every position from all nodes but `holders`. Heartbeats continue, so the leader replaces
    /// no witness.
    pub(super) fn limit_position_holders(&self, holders: [&str; 2]) -> RuleId {
        let holders = holders.map(str::to_owned);
        self.cluster.network().add_rule(RuleAction::Drop, move |message| {
            // The reply to a report carries its sender's position too.
            let has_position = message.is_request::<StorePositions>()
                || message.is_request::<ReportPosition>()
                || message.is_reply::<ReportPosition>();
            has_position && !holders.iter().any(|name| message.is_to(name))
        })
    }

    /// Drops the messages between `name` and the controllers.
    fn isolate_from_controllers(&self, name: &str) -> RuleId {
        let (name, controllers) = (name.to_owned(), self.cluster.list_controller_names());
        self.cluster.network().add_rule(RuleAction::Drop, move |message| {
            message.is_from(&name) && controllers.iter().any(|it| message.is_to(it))
        })
    }
}

/// The first voter and the third member serve a read, and only the process that `get_isolated_name`
/// returns reaches no leader. The voter is then restored, while the third member is down.
fn check_leader_exposes_restore(get_isolated_name: fn(&Fixture) -> String) {
    run_fixture(async |fixture @ Fixture { cluster, voters: [name, other], third, .. }| {
        let reader = open_as(cluster, "second", "disk").await;
        assert_content(&reader, 0, &generate_data(1, BLOCK)).await;
        fixture.stop_background_resolution();
        let image = cluster.take_machine_image(name);
        let member = cluster.get_node(name).unwrap().get_member();
        cluster.kill_process(other);
        let rule_ids = [
            fixture.limit_position_holders([name, third]),
            fixture.isolate_from_controllers(&get_isolated_name(fixture)),
        ];
        fixture.abandon_write(std::slice::from_ref(third)).await;
        assert_content(&reader, 0, &generate_data(2, BLOCK)).await;
        fixture.stop_third_member();
        fixture.isolate_processes(&["second"]);

        cluster.restore_machine(name, &image);
        rule_ids.into_iter().for_each(|rule_id| cluster.network().remove_rule(rule_id));
        cluster.start_process(name);

        wait_until(TIMEOUT, || {
            let current = cluster.get_node(name).and_then(|node| node.get_member());
            (current > member).then_some(()).ok_or("the restore is undetected".into())
        })
        .await;
    });
}

#[test]
fn detects_restore_after_read_whose_voter_has_reached_leader() {
    check_leader_exposes_restore(|_| "second".into());
}

#[test]
fn detects_restore_after_read_whose_client_has_reached_leader() {
    check_leader_exposes_restore(|fixture| fixture.voters[0].clone());
}

/// Promise 3 does not depend on a leader that answers heartbeats and commits no position.
#[test]
fn delays_only_first_read_while_leader_records_no_position() {
    run_fixture(async |fixture @ Fixture { cluster, voters, .. }| {
        let reader = open_as(cluster, "second", "disk").await;
        fixture.stop_third_member();
        fixture.stop_background_resolution();
        fixture.abandon_write(voters).await;
        // The read would otherwise first wait for the fence of the silent writer.
        cluster.end_attachment("disk").await;
        fixture.limit_position_holders([&voters[0], &voters[1]]);
        let rule_id = fixture.add_rule::<RecordPosition>(RuleAction::Drop);
        let data = generate_data(2, BLOCK);
        let count_positions =
            || cluster.borrow_state().iter_nodes().filter(|node| node.position.is_some()).count();

        let first_duration = measure_duration(assert_content(&reader, 0, &data)).await;
        let duration = measure_duration(assert_content(&reader, 0, &data)).await;

        assert!(first_duration < 5 * SILENT_MEMBER_TIMEOUT, "first_duration={first_duration:?}");
        assert!(duration < Duration::from_millis(100), "duration={duration:?}");
        assert_eq!(count_positions(), 0);
        cluster.network().remove_rule(rule_id);
        wait_until(TIMEOUT, || (count_positions() == 2).then_some(()).ok_or("no position".into()))
            .await;
    });
}

#[test]
fn replaces_position_on_leader_only_by_one_whose_boots_contain_it() {
    run_fixture(async |Fixture { cluster, voters, .. }| {
        let member = cluster.get_node(&voters[0]).unwrap().get_member().unwrap();
        let client = cluster.connect_client("rack-1", create_config("second"));
        client.open_volume("disk").await.unwrap();
        let create_position =
            |boot_count, sequence, boot_id| LogPosition { boot_count, sequence, boot_id };
        let store = async |position, boots: &[LogPosition]| {
            let witness = Witness { member, position };
            client.cluster().store_on_leader(witness, boots.to_vec()).await.unwrap().position
        };
        let (first_boot, vote) = (create_position(1, 0, 11), create_position(1, 50, 11));
        let (restored_boot, intact_boot) = (create_position(2, 49, 22), create_position(2, 50, 33));
        assert_eq!(store(vote, &[first_boot]).await, vote);

        assert_eq!(store(restored_boot, &[first_boot, restored_boot]).await, vote);
        assert_eq!(store(intact_boot, &[first_boot, intact_boot]).await, intact_boot);
        assert_eq!(store(vote, &[first_boot]).await, intact_boot);
    });
}
