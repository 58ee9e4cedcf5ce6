//! Reads whose certificate lacks the witnesses or a witness file, and what a restore then undoes (R20).

use std::pin::pin;
use std::time::Duration;

use futures::future::join;
use qblock_protocol::BlockKey;
use qblock_protocol::message::block::{Accept, Commit};
use qblock_quorum::WitnessPolicy;
use qblock_sim::{RuleAction, RuleId, wait_until};
use tokio::time::{sleep, timeout};

use super::{Fixture, assert_pending, run_fixture};
use crate::support::{
    BLOCK, STRIPE, TIMEOUT, assert_content, create_config, generate_data, open_as, write_data,
};

impl Fixture<'_> {
    /// Drops all messages between `names` and the other processes.
    pub(super) fn isolate_processes(&self, names: &[&str]) -> RuleId {
        let names = Vec::from_iter(names.iter().map(ToString::to_string));
        self.cluster.network().add_rule(RuleAction::Drop, move |message| {
            names.iter().any(|name| message.is_from(name))
                != names.iter().any(|name| message.is_to(name))
        })
    }

    /// Drops the accepts of the client `first` to every node except `name`.
    pub(super) fn limit_accepts(&self, name: &str) -> RuleId {
        let name = name.to_owned();
        self.cluster.network().add_rule(RuleAction::Drop, move |message| {
            message.is_from("first") && message.is_request::<Accept>() && !message.is_to(&name)
        })
    }

    /// Runs `read` while only the first voter, the third member and the client `second` reach each
    /// other. Then stops the latter two, and restores the voter's machine to before `read`.
    pub(super) async fn read_and_restore_voter(&self, read: impl Future<Output = ()>) {
        let Self { cluster, voters: [name, _], third, .. } = self;
        let image = cluster.take_machine_image(name);
        let rule_id = self.isolate_processes(&[name, third, "second"]);
        read.await;
        self.stop_third_member();
        self.isolate_processes(&["second"]);
        cluster.restore_machine(name, &image);
        cluster.network().remove_rule(rule_id);
        cluster.start_process(name);
    }

    /// Reads the block at `offset` from the two members that were not restored.
    pub(super) async fn read_without_restored_voter(&self, offset: u64) -> Vec<u8> {
        self.cluster.kill_process(&self.voters[0]);
        self.cluster.start_process(&self.third);
        let volume = open_as(self.cluster, "third", "disk").await;
        volume.read_bytes(offset, BLOCK as usize).await.unwrap().to_vec()
    }

    pub(super) async fn wait_for_record(&self, name: &str, key: BlockKey) {
        wait_until(TIMEOUT, || {
            let state = self.cluster.get_node(name).unwrap().store().get_state(key);
            state.map(drop).ok_or(format!("{name} lacks key={key}"))
        })
        .await;
    }
}

#[test]
fn keeps_write_that_restored_voter_accepts_below_its_lost_promise() {
    run_fixture(async |fixture @ Fixture { cluster, volume, voters, key, .. }| {
        let reader = cluster.connect_client("rack-1", create_config("second"));
        reader.open_volume("disk").await.unwrap();
        fixture.stop_background_resolution();
        let earlier = fixture.get_state(&voters[1]);
        let rule_id = fixture.limit_accepts(&voters[1]);
        let outrank_write = async {
            fixture.wait_for_state(&voters[1], |state| state.ballot > earlier.ballot).await;
            let (ballot, policy) =
                (fixture.get_state(&voters[1]).ballot, WitnessPolicy::IfResponsive);
            let resolution = reader.cluster().resolve_with_policy(*key, ballot, None, policy);
            let read = async { assert_eq!(resolution.await.unwrap().record, earlier.record) };
            fixture.read_and_restore_voter(read).await;
            cluster.network().remove_rule(rule_id);
        };

        let ((), data) = join(outrank_write, write_data(volume, 0, BLOCK, 2)).await;

        let content = fixture.read_without_restored_voter(0).await;
        assert!(content == data, "the acknowledged write is lost");
    });
}

/// An open bug; see `journal/rank-1-review.md`.
#[test]
#[should_panic(expected = "the read is undone")]
fn keeps_result_of_read_without_witnesses_after_restore_of_voter() {
    run_fixture(async |fixture @ Fixture { cluster, third, .. }| {
        let reader = open_as(cluster, "second", "disk").await;
        assert_content(&reader, 0, &generate_data(1, BLOCK)).await;
        fixture.stop_background_resolution();
        let data = generate_data(2, BLOCK);
        let rule_id = fixture.limit_position_holders([&fixture.voters[0], third]);
        fixture.abandon_write(std::slice::from_ref(third)).await;

        fixture.read_and_restore_voter(assert_content(&reader, 0, &data)).await;

        cluster.network().remove_rule(rule_id);
        let volume = open_as(cluster, "third", "disk").await;
        if let Ok(content) = volume.read_bytes(0, BLOCK as usize).await {
            assert!(content == data, "the read is undone");
        }
    });
}

/// An open bug; see `docs/known-issues.md`.
#[test]
#[should_panic(expected = "the write waits for the witness file")]
fn writes_while_third_member_is_down_and_voter_cannot_write_its_witness_file() {
    run_fixture(async |fixture @ Fixture { cluster, volume, voters, .. }| {
        fixture.stop_third_member();
        cluster.set_witness_file_read_only(&voters[0], true);

        let result = timeout(TIMEOUT / 2, write_data(volume, 0, BLOCK, 2)).await;

        result.expect("the write waits for the witness file");
    });
}

#[test]
fn serves_reads_and_delays_writes_while_voter_cannot_write_its_witness_file() {
    run_fixture(async |fixture @ Fixture { cluster, volume, voters, .. }| {
        let reader = open_as(cluster, "second", "disk").await;
        fixture.stop_third_member();
        fixture.stop_background_resolution();
        fixture.add_rule::<Commit>(RuleAction::Drop);
        let unmarked = write_data(volume, STRIPE, BLOCK, 2).await;
        cluster.set_witness_file_read_only(&voters[0], true);
        let mut write = pin!(write_data(volume, 2 * STRIPE, BLOCK, 3));
        assert_pending(write.as_mut()).await;

        for is_restarted in [false, true] {
            if is_restarted {
                cluster.kill_process(&voters[0]);
                cluster.start_process(&voters[0]);
            }
            // Twice the time after which a hung disk takes its node out of service.
            sleep(Duration::from_secs(8)).await;
            assert_content(&reader, 0, &generate_data(1, BLOCK)).await;
            assert_content(&reader, STRIPE, &unmarked).await;
            assert_pending(write.as_mut()).await;
        }

        cluster.set_witness_file_read_only(&voters[0], false);
        assert_content(&reader, 2 * STRIPE, &write.await).await;
    });
}
