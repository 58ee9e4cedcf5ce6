//! Discards and flattens that send no accept, after a read without witnesses and a restore of its voter (R20).

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use qblock_client::Volume;
use qblock_protocol::message::block::Accept;
use qblock_protocol::message::control::FenceSilentHolder;
use qblock_protocol::message::position::CheckReboot;
use qblock_protocol::timeouts::MAX_RETRY_DELAY;
use qblock_protocol::{Ballot, BlockKey, GroupId, LayerId, StateUpdate};
use qblock_quorum::WitnessPolicy;
use qblock_sim::{RuleAction, wait_until};
use tokio::time::{sleep, timeout};

use super::{Fixture, run_fixture};
use crate::support::{
    BLOCK, STRIPE, TIMEOUT, assert_content, assert_zeros, create_clone, create_config,
    generate_data, get_entry, get_head_key, open_as, record_requests, write_data,
};

/// Too large to visit block by block.
const LARGE_DISCARD_BYTES: u64 = 1000 * STRIPE;

impl Fixture<'_> {
    /// Leaves a write of seed 2 at `STRIPE` only on the third member, and fences its client.
    async fn leave_dead_write(&self) {
        self.leave_unfenced_write().await;
        self.cluster.end_attachment("disk").await;
    }

    async fn leave_unfenced_write(&self) {
        let Self { cluster, volume, third, .. } = self;
        self.stop_background_resolution();
        self.limit_accepts(third);
        tokio::select! {
            () = self.wait_for_record(third, get_head_key(cluster, volume, STRIPE)) => {}
            _ = write_data(volume, STRIPE, BLOCK, 2) => panic!("the write has ended"),
        }
        self.isolate_processes(&["first"]);
    }

    /// Has the first voter do what a restarted gateway without a leader requests.
    fn start_reserved_epoch(&self) {
        let volumes = vec![Arc::new(get_entry(self.cluster, &self.volume).start_reserved_epoch())];
        let update = StateUpdate { volumes, ..StateUpdate::default() };
        assert!(self.cluster.get_node(&self.voters[0]).unwrap().cluster().merge_state(update));
    }

    /// Returns a writer of `export`, whose attach epoch precedes a read of the dead write and the restore.
    async fn hide_dead_write(&self, export: &str) -> Volume {
        let writer = open_as(self.cluster, "writer", export).await;
        write_data(&writer, 2 * STRIPE, BLOCK, 3).await;
        let (reader, dead_data) =
            (open_as(self.cluster, "second", export).await, generate_data(2, BLOCK));
        assert_content(&reader, 2 * STRIPE, &generate_data(3, BLOCK)).await;
        self.read_and_restore_voter(assert_content(&reader, STRIPE, &dead_data)).await;
        writer
    }

    async fn wait_for_first_voter(&self) {
        wait_until(TIMEOUT, || {
            let node = self.cluster.get_node(&self.voters[0]);
            node.filter(|it| it.is_voting(GroupId::ZERO)).map(drop).ok_or("it abstains".into())
        })
        .await;
    }

    async fn assert_discard_is_kept(&self) {
        let content = self.read_without_restored_voter(STRIPE).await;
        assert!(content == [0; BLOCK as usize], "the acknowledged discard is lost");
    }
}

fn check_unchanged_discard(length: u64, is_voter_restarted: bool) {
    run_fixture(async |fixture @ Fixture { cluster, voters, .. }| {
        fixture.leave_dead_write().await;
        let writer = fixture.hide_dead_write("disk").await;
        if is_voter_restarted {
            fixture.wait_for_first_voter().await;
            cluster.kill_process(&voters[0]);
            cluster.start_process(&voters[0]);
        }

        writer.discard(STRIPE, length).await.unwrap();

        fixture.assert_discard_is_kept().await;
    });
}

#[test]
fn keeps_unchanged_discard_after_restore_has_hidden_dead_write() {
    check_unchanged_discard(BLOCK, false);
}

#[test]
fn keeps_large_discard_after_restore_has_hidden_dead_write() {
    check_unchanged_discard(LARGE_DISCARD_BYTES, false);
}

#[test]
fn keeps_unchanged_discard_after_restored_voter_has_restarted() {
    check_unchanged_discard(BLOCK, true);
}

/// The restored voter does not know of the reserved epoch at its reboot, and raises a floor in it later.
#[test]
fn keeps_unchanged_discard_after_restore_has_hidden_read_of_reserved_epoch() {
    run_fixture(async |fixture @ Fixture { cluster, .. }| {
        let early_reader = open_as(cluster, "second", "disk").await;
        let late_reader = open_as(cluster, "fourth", "disk").await;
        fixture.leave_unfenced_write().await;
        let rule_id = fixture.add_rule::<FenceSilentHolder>(RuleAction::Drop);
        let read = async {
            fixture.start_reserved_epoch();
            assert_content(&early_reader, STRIPE, &generate_data(2, BLOCK)).await;
        };
        fixture.read_and_restore_voter(read).await;
        fixture.wait_for_first_voter().await;
        fixture.start_reserved_epoch();
        assert_zeros(&late_reader, STRIPE, BLOCK).await;
        cluster.network().remove_rule(rule_id);
        let writer = open_as(cluster, "writer", "disk").await;

        writer.discard(STRIPE, BLOCK).await.unwrap();

        fixture.assert_discard_is_kept().await;
    });
}

#[test]
fn keeps_discard_of_clone_after_restore_has_hidden_dead_write_in_its_parent() {
    run_fixture(async |fixture @ Fixture { cluster, voters, third, .. }| {
        fixture.leave_dead_write().await;
        create_clone(cluster, "disk", "clone").await;
        let writer = fixture.hide_dead_write("clone").await;

        writer.discard(STRIPE, BLOCK).await.unwrap();

        cluster.kill_process(&voters[0]);
        cluster.start_process(third);
        assert_zeros(&open_as(cluster, "third", "clone").await, STRIPE, BLOCK).await;
    });
}

#[test]
fn keeps_unchanged_discard_after_restore_has_hidden_own_indeterminate_write() {
    run_fixture(async |fixture @ Fixture { cluster, volume, third, .. }| {
        let reader = cluster.connect_client("rack-1", create_config("second"));
        reader.open_volume("disk").await.unwrap();
        fixture.stop_background_resolution();
        let (rule_id, key) = (fixture.limit_accepts(third), get_head_key(cluster, volume, STRIPE));
        volume.write(STRIPE, generate_data(2, BLOCK)).await.unwrap_err();
        let state = cluster.get_node(third).unwrap().store().get_state(key).unwrap();
        // Readers that preempt each other reach such a round.
        let (ballot, policy) = (Ballot { round: 9, ..state.ballot }, WitnessPolicy::IfResponsive);
        let resolution = reader.cluster().resolve_with_policy(key, ballot, None, policy);
        let read = async { assert_eq!(resolution.await.unwrap().record, state.record) };
        fixture.read_and_restore_voter(read).await;
        cluster.network().remove_rule(rule_id);

        volume.discard(STRIPE, BLOCK).await.unwrap();

        fixture.assert_discard_is_kept().await;
    });
}

#[test]
fn delays_large_discard_of_unclean_volume_without_witnesses_and_leader() {
    run_fixture(async |fixture @ Fixture { cluster, .. }| {
        fixture.leave_dead_write().await;
        let writer = open_as(cluster, "writer", "disk").await;
        write_data(&writer, 0, BLOCK, 3).await;
        let names = fixture.list_other_names();
        names.iter().for_each(|name| cluster.kill_process(name));
        let mut discard = pin!(writer.discard(STRIPE, LARGE_DISCARD_BYTES));

        let result = timeout(Duration::from_secs(10), &mut discard).await;

        assert!(result.is_err(), "the discard relies on floors without witnesses");
        names.iter().for_each(|name| cluster.start_process(name));
        discard.await.unwrap();
    });
}

#[test]
fn renews_attachment_once_after_reboot_and_never_after_restart() {
    run_fixture(async |fixture @ Fixture { cluster, voters, .. }| {
        fixture.leave_dead_write().await;
        fixture.stop_third_member();
        let writer = open_as(cluster, "writer", "disk").await;
        write_data(&writer, 0, BLOCK, 3).await;
        let has_renewed = async || {
            let attach_epoch = get_entry(cluster, &writer).attach_epoch;
            writer.discard(STRIPE, BLOCK).await.unwrap();
            get_entry(cluster, &writer).attach_epoch != attach_epoch
        };

        cluster.kill_process(&voters[0]);
        cluster.start_process(&voters[0]);
        assert!(!has_renewed().await);
        cluster.reboot_machine(&voters[0]);
        cluster.start_process(&voters[0]);
        assert_eq!([has_renewed().await, has_renewed().await], [true, false]);
    });
}

#[test]
fn checks_no_voter_for_discard_of_clean_volume() {
    run_fixture(async |fixture @ Fixture { cluster, volume, .. }| {
        fixture.stop_third_member();
        let requests = record_requests::<CheckReboot>(cluster);

        volume.discard(STRIPE, BLOCK).await.unwrap();
        volume.discard(STRIPE, LARGE_DISCARD_BYTES).await.unwrap();

        assert_eq!(requests.borrow().len(), 0);
    });
}

#[test]
fn delays_flatten_after_restore_has_hidden_read_that_gave_up_its_copy() {
    run_fixture(async |fixture @ Fixture { cluster, voters, .. }| {
        create_clone(cluster, "disk", "clone").await;
        let [reader, resolver] = ["second", "resolver"]
            .map(|name| cluster.connect_client("rack-1", create_config(name)));
        let clone = reader.open_volume("clone").await.unwrap();
        resolver.open_volume("clone").await.unwrap();
        let key = BlockKey { layer_id: LayerId::ZERO, ..get_head_key(cluster, &clone, 0) };
        fixture.stop_background_resolution();
        let holder = voters[1].clone();
        cluster.network().add_rule(RuleAction::Drop, move |message| {
            message.is_from("flatten") && message.is_request::<Accept>() && !message.is_to(&holder)
        });
        tokio::select! {
            () = fixture.wait_for_record(&voters[1], key) => {}
            _ = cluster.flatten_volume("flatten", "clone") => panic!("the flatten has ended"),
        }
        fixture.isolate_processes(&["flatten"]);
        for client in [&reader, &resolver] {
            client.cluster().refresh_state().await.unwrap();
        }
        let state = cluster.get_node(&voters[1]).unwrap().store().get_state(key).unwrap();
        let (ballot, policy) = (Ballot { round: 9, ..state.ballot }, WitnessPolicy::IfResponsive);
        let resolution = reader.cluster().resolve_with_policy(key, ballot, None, policy);
        let read = async { assert_ne!(resolution.await.unwrap().record, state.record) };
        fixture.read_and_restore_voter(read).await;
        fixture.wait_for_first_voter().await;
        // The holder's node would resolve its pending copy like this.
        while resolver.cluster().resolve_block(key, state.ballot, None).await.is_err() {
            sleep(MAX_RETRY_DELAY).await;
        }

        let result =
            timeout(Duration::from_secs(10), cluster.flatten_volume("retry", "clone")).await;

        // The third member's absent record outranks the copy, so the clone still needs its parent.
        assert!(result.is_err(), "the flatten has not waited: result={result:?}");
    });
}
