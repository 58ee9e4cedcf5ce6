//! Order and pace of repair and replacement: the fewest copies first, and only last copies ahead of
//! foreground latency.

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::time::Duration;

use qblock_node::NodeConfig;
use qblock_protocol::message::block::ReadCopy;
use qblock_protocol::message::change::{ChangeReason, FetchCurrentBlock, OfferGroups};
use qblock_protocol::message::control::ListCandidates;
use qblock_protocol::message::rows::GrantRows;
use qblock_protocol::{BLOCK_BYTES, BLOCKS_PER_STRIPE, GroupId};
use qblock_sim::{Cluster, ClusterOptions, Message, RuleAction};
use tokio::time::{Instant, sleep};

use crate::support::{
    OBSERVATION_PERIOD, VOLUME, create_volume_and_assign_roles, get_usage, set_slot_count,
    shorten_grace_period, wait_until_true, write_block,
};

const BLOCK_COUNT: u64 = 160;
const MIN_BLOCKS_PER_SECOND: u64 = 16;
/// Time that `BLOCK_COUNT` blocks take at the minimum rate.
const PACED_DURATION: Duration = Duration::from_secs(BLOCK_COUNT / MIN_BLOCKS_PER_SECOND);

fn limit_transfer_rate(config: &mut NodeConfig, latency_target: Duration) {
    config.min_transfer_bytes_per_second = MIN_BLOCKS_PER_SECOND * BLOCK_BYTES as u64;
    config.foreground_latency_target = latency_target;
}

async fn write_blocks(cluster: &Cluster, stride: u64) {
    for index in 0..BLOCK_COUNT {
        write_block(cluster, index * stride).await;
    }
}

/// Returns the virtual time from the first message for which `is_transfer` holds until `receiver`
/// has stored `BLOCK_COUNT` blocks.
async fn measure_transfer(
    cluster: &Cluster,
    receiver: &str,
    is_transfer: fn(&Message) -> bool,
) -> Duration {
    cluster.network().wait_for_message(is_transfer).await;
    let start_time = Instant::now();
    wait_until_true(|| u64::from(get_usage(cluster, receiver).required_slots) >= BLOCK_COUNT).await;
    start_time.elapsed()
}

/// Returns the virtual time in which a member repairs `BLOCK_COUNT` blocks while it serves writes.
fn measure_repair(is_foreground_slow: bool, is_last_copy: bool) -> Duration {
    let options = ClusterOptions {
        configure_node: match is_foreground_slow {
            true => |config, _| limit_transfer_rate(config, Duration::ZERO),
            false => |config, _| limit_transfer_rate(config, Duration::from_secs(1)),
        },
        ..ClusterOptions::default()
    };
    let mut duration = Duration::ZERO;
    Cluster::run(options, async |cluster| {
        let roles = create_volume_and_assign_roles(&cluster).await;
        cluster.kill_process(&roles.first);
        write_blocks(&cluster, 1).await;
        if is_last_copy {
            cluster.kill_process(&roles.second);
            sleep(OBSERVATION_PERIOD).await;
        }
        cluster.start_process(&roles.first);
        let is_repair = |message: &Message| {
            message.is_request::<ReadCopy>() && message.sender.starts_with("node")
        };
        let write_continuously = async {
            loop {
                write_block(&cluster, BLOCK_COUNT).await;
            }
        };
        duration = tokio::select! {
            biased;
            duration = measure_transfer(&cluster, &roles.first, is_repair) => duration,
            never = write_continuously => never,
        };
    });
    duration
}

/// Returns the virtual time in which a node that is limited to the minimum rate replaces a member.
fn measure_replacement(is_last_copy: bool) -> Duration {
    let options = ClusterOptions {
        configure_node: |config, _| {
            limit_transfer_rate(config, Duration::ZERO);
            // A replacement runs at four times the configured rate.
            config.min_transfer_bytes_per_second /= 4;
            config.max_transfer_bytes_per_second = config.min_transfer_bytes_per_second;
        },
        ..ClusterOptions::default()
    };
    let mut duration = Duration::ZERO;
    Cluster::run(options, async |cluster| {
        let roles = create_volume_and_assign_roles(&cluster).await;
        if is_last_copy {
            cluster.network().add_rule(RuleAction::Drop, Message::is_request::<ReadCopy>);
            cluster.kill_process(&roles.first);
        }
        write_blocks(&cluster, 1).await;
        cluster.start_process(&roles.first);
        shorten_grace_period(&cluster).await;
        cluster.kill_process(&roles.leaving);
        duration =
            measure_transfer(&cluster, &roles.joining, Message::is_request::<FetchCurrentBlock>)
                .await;
    });
    duration
}

#[test]
fn slows_repair_to_minimum_rate_only_while_foreground_latency_exceeds_target() {
    let [fast, slow] =
        [false, true].map(|is_foreground_slow| measure_repair(is_foreground_slow, false));

    assert!(fast < PACED_DURATION / 4, "fast={fast:?}");
    assert!(slow.abs_diff(PACED_DURATION) < PACED_DURATION / 4, "slow={slow:?}");
}

#[test]
fn repairs_last_copies_without_regard_to_foreground_latency() {
    let duration = measure_repair(true, true);

    assert!(duration < PACED_DURATION / 4, "duration={duration:?}");
}

#[test]
fn paces_replacement_except_for_last_copies() {
    let [paced, urgent] = [false, true].map(measure_replacement);

    assert!(paced.abs_diff(PACED_DURATION) < PACED_DURATION / 4, "paced={paced:?}");
    assert!(urgent < PACED_DURATION / 4, "urgent={urgent:?}");
}

fn create_options_with_many_groups() -> ClusterOptions {
    ClusterOptions {
        node_slot_counts: vec![400; 8],
        rack_count: 8,
        group_count: 256,
        configure_node: |config, _| config.membership.max_concurrent_batches = 1,
        ..ClusterOptions::default()
    }
}

/// Records `classify` of each later message of node-0.
fn record_risks(
    cluster: &Cluster,
    classify: impl Fn(&Message) -> Option<bool> + 'static,
) -> Rc<RefCell<Vec<bool>>> {
    let risks = Rc::new(RefCell::new(Vec::new()));
    let shared_risks = risks.clone();
    cluster.network().add_observer(move |message| {
        shared_risks.borrow_mut().extend(classify(message).filter(|_| message.is_from("node-0")));
    });
    risks
}

#[track_caller]
fn assert_last_copies_first(risks: &[bool]) {
    let mut phases = risks.to_vec();
    phases.dedup();
    assert_eq!(phases, [true, false], "risks={risks:?}");
}

#[test]
fn repairs_blocks_with_one_reachable_copy_first() {
    Cluster::run(create_options_with_many_groups(), async |cluster| {
        cluster.create_volume(VOLUME, false).await.unwrap();
        // Without space, the node learns of all missed blocks before it fetches the first.
        sleep(OBSERVATION_PERIOD).await;
        // The partners keep the rows that it has granted under its earlier quota.
        let grant_rule =
            cluster.network().add_rule(RuleAction::Drop, Message::is_request::<GrantRows>);
        set_slot_count(&cluster, "node-0", 8).await;
        sleep(OBSERVATION_PERIOD).await;
        cluster.kill_process("node-0");
        cluster.network().remove_rule(grant_rule);
        write_blocks(&cluster, BLOCKS_PER_STRIPE as u64).await;
        cluster.network().add_rule(RuleAction::Drop, Message::is_request::<ListCandidates>);
        cluster.start_process("node-0");
        cluster.kill_process("node-1");
        sleep(OBSERVATION_PERIOD).await;
        let risks = record_risks(&cluster, {
            let cluster = cluster.clone();
            move |message| {
                let group_id = cluster.compute_group_id(message.decode_request::<ReadCopy>()?.key);
                Some(cluster.list_member_names(group_id).contains(&"node-1".into()))
            }
        });

        set_slot_count(&cluster, "node-0", 400).await;

        wait_until_true(|| {
            cluster.get_node("node-0").unwrap().get_report().repair_backlog_count == 0
        })
        .await;
        assert_last_copies_first(&risks.borrow());
    });
}

#[test]
fn replaces_member_first_in_groups_that_have_last_copies() {
    let mut mixed_count = 0;
    // The planner shuffles replica sets of equal risk, so one seed can give the order by chance.
    for seed in 0..8 {
        Cluster::run(
            ClusterOptions { seed, ..create_options_with_many_groups() },
            async |cluster| {
                cluster.create_volume(VOLUME, false).await.unwrap();
                write_blocks(&cluster, BLOCKS_PER_STRIPE as u64).await;
                cluster.network().add_rule(RuleAction::Drop, Message::is_request::<ReadCopy>);
                cluster.kill_process("node-0");
                for stripe_index in BLOCK_COUNT..BLOCK_COUNT + 60 {
                    write_block(&cluster, stripe_index * BLOCKS_PER_STRIPE as u64).await;
                }
                cluster.start_process("node-0");
                sleep(OBSERVATION_PERIOD).await;
                let store = cluster.get_node("node-0").unwrap().store().clone();
                let is_incomplete =
                    |&group_id: &GroupId| store.get_group_counts(group_id).incomplete_count > 0;
                let risky_ids =
                    Vec::from_iter(store.list_group_ids().into_iter().filter(is_incomplete));
                let has_rebalanced = Cell::new(false);
                let risks = record_risks(&cluster, move |message| {
                    let offer = message.decode_request::<OfferGroups>()?.offer;
                    // Rebalancing has no order of its own.
                    if offer.reason == ChangeReason::Rebalance {
                        has_rebalanced.set(true);
                        return None;
                    }
                    let is_risky = risky_ids.contains(&offer.groups[0].0);
                    assert!(
                        !(is_risky && has_rebalanced.get()),
                        "rebalancing preceded a last copy"
                    );
                    Some(is_risky)
                });
                shorten_grace_period(&cluster).await;

                cluster.kill_process("node-1");

                sleep(OBSERVATION_PERIOD).await;
                if risks.borrow().contains(&true) && risks.borrow().contains(&false) {
                    assert_last_copies_first(&risks.borrow());
                    mixed_count += 1;
                }
            },
        );
    }
    assert!(mixed_count >= 4, "mixed_count={mixed_count}");
}
