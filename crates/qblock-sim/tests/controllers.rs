//! The controllers have a stable leader whenever a majority of them is connected, also on slow disks.
//!
//! `SEED_COUNT_FACTOR` multiplies the number of seeds.

use std::env;
use std::rc::Rc;
use std::time::Duration;

use qblock_sim::{Cluster, ClusterOptions, ControllerLog, RuleAction};
use rand::rngs::SmallRng;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng};
use tokio::time::{Instant, sleep, timeout_at};

const SEED_COUNT: u64 = 6;
const RECOVERY_TIMEOUT: Duration = Duration::from_secs(60);

/// Runs `scenario` for each of `seed_count` seeds. It receives the controllers' names, with the leader's first.
fn run_scenario(
    controller_count: usize,
    seed_count: u64,
    scenario: impl AsyncFn(&Rc<Cluster>, Vec<String>, &mut SmallRng),
) {
    let factor = env::var("SEED_COUNT_FACTOR").map_or(1, |text| text.parse().unwrap());
    for seed in 0..seed_count * factor {
        println!("controller_count={controller_count} seed={seed}");
        let options = ClusterOptions {
            seed,
            controller_count,
            uses_raft: true,
            node_slot_counts: vec![200; 3],
            gateway_count: 0,
            check_interval: Duration::from_secs(10),
            ..ClusterOptions::default()
        };
        Cluster::run(options, async |cluster| {
            let rng = &mut SmallRng::seed_from_u64(seed);
            measure_volume_creation(&cluster).await;
            sleep(Duration::from_millis(rng.random_range(3_000..8_000))).await;
            let (mut names, leader_name) =
                (cluster.list_controller_names(), cluster.get_leader_name());
            names.shuffle(rng);
            names.sort_by_key(|name| Some(name) != leader_name.as_ref());
            scenario(&cluster, names, rng).await;
        });
    }
}

/// Repeats `volume create` until it succeeds, and returns the time that this took.
async fn measure_volume_creation(cluster: &Cluster) -> Duration {
    let start_time = Instant::now();
    for attempt_index in 0.. {
        let name = format!("disk-{}-{attempt_index}", cluster.borrow_state().revision());
        let result =
            timeout_at(start_time + RECOVERY_TIMEOUT, cluster.create_volume(&name, false)).await;
        if result.expect("a volume is created within RECOVERY_TIMEOUT").is_ok() {
            break;
        }
        sleep(Duration::from_millis(100)).await;
    }
    start_time.elapsed()
}

/// Returns the highest term of any running controller.
fn get_term(cluster: &Cluster) -> u64 {
    let ControllerLog::Raft(log) = cluster.controller_log() else { panic!("uses_raft is false") };
    log.get_highest_term()
}

async fn assert_stable_leader(cluster: &Cluster) {
    measure_volume_creation(cluster).await;
    let term = get_term(cluster);
    for _ in 0..2 {
        sleep(Duration::from_secs(10)).await;
        measure_volume_creation(cluster).await;
    }
    assert_eq!(get_term(cluster), term);
}

/// Refuses new connections to `name`, and optionally those that it opens. Established ones work.
fn block_new_connections(cluster: &Cluster, name: &str, blocks_outgoing: bool) {
    let name = name.to_owned();
    cluster.network().add_rule(RuleAction::Drop, move |message| {
        message.is_connection_request
            && (message.is_to(&name) || (blocks_outgoing && message.is_from(&name)))
    });
}

#[test]
fn replaces_killed_leader_in_one_election_timeout() {
    for controller_count in [3, 5] {
        run_scenario(controller_count, SEED_COUNT, async |cluster, names, _| {
            let start_time = Instant::now();
            cluster.kill_process(&names[0]);

            while cluster.get_leader_name().is_none() {
                sleep(Duration::from_millis(1)).await;
            }

            println!("failover={:?}", start_time.elapsed());
            assert!(
                start_time.elapsed() < Duration::from_millis(2100),
                "{:?}",
                start_time.elapsed()
            );
        });
    }
}

#[test]
fn elects_leader_on_slow_disks() {
    for (controller_count, slow_count) in [(3, 1), (3, 3), (5, 2), (5, 5)] {
        for sync_milliseconds in [300, 1000, 1500] {
            run_scenario(controller_count, 2, async |cluster, names, _| {
                println!("slow_count={slow_count} sync_milliseconds={sync_milliseconds}");
                for name in names.iter().rev().take(slow_count) {
                    cluster.set_controller_sync_latency(
                        name,
                        Duration::from_millis(sync_milliseconds),
                    );
                }
                let term = get_term(cluster);

                cluster.kill_process(&names[0]);

                println!("recovery={:?}", measure_volume_creation(cluster).await);
                assert_stable_leader(cluster).await;
                assert_eq!(get_term(cluster), term + 1);
            });
        }
    }
}

#[test]
fn reports_follower_as_unreachable_while_its_disk_is_too_slow_for_commands() {
    run_scenario(3, 1, async |cluster, names, _| {
        let ControllerLog::Raft(log) = cluster.controller_log() else { unreachable!() };
        for (sync_seconds, expected_count) in [(3, 2), (1, 3)] {
            cluster.set_controller_sync_latency(&names[1], Duration::from_secs(sync_seconds));

            sleep(Duration::from_secs(25)).await;

            assert_eq!(log.count_reachable_controllers(), expected_count);
        }
    });
}

#[test]
fn elects_leader_while_former_one_reaches_only_one_of_four_followers() {
    run_scenario(5, SEED_COUNT, async |cluster, names, _| {
        cluster.kill_process(&names[1]);

        cluster.network().add_partition(&[&names[0]], &[&names[2], &names[3]]);

        println!("recovery={:?}", measure_volume_creation(cluster).await);
        assert_stable_leader(cluster).await;
    });
}

#[test]
fn elects_leader_after_links_return_to_one_that_has_stepped_down() {
    run_scenario(5, SEED_COUNT, async |cluster, names, rng| {
        let [first, second, third, fourth, fifth] = &names[..] else { unreachable!() };
        cluster.kill_process(fifth);
        cluster.network().add_partition(&[first, second], &[third, fourth]);
        sleep(Duration::from_millis(rng.random_range(2_000..6_000))).await;

        cluster.network().remove_faults();

        assert_stable_leader(cluster).await;
    });
}

#[test]
fn keeps_term_through_stalls_that_are_shorter_than_election_timeout() {
    for controller_count in [3, 5] {
        run_scenario(controller_count, 4, async |cluster, names, rng| {
            let term = get_term(cluster);

            for _ in 0..30 {
                let paused_count = rng.random_range(1..=names.len());
                let paused_names = Vec::from_iter(names.choose_multiple(rng, paused_count));
                paused_names.iter().for_each(|name| cluster.pause_process(name));
                sleep(Duration::from_millis(1400)).await;
                paused_names.iter().for_each(|name| cluster.resume_process(name));
                sleep(Duration::from_millis(rng.random_range(200..1000))).await;
            }

            assert_eq!(get_term(cluster), term);
        });
    }
}

#[test]
fn replaces_leader_that_accepts_no_new_connection() {
    for (controller_count, blocks_outgoing) in [(3, false), (3, true), (5, false), (5, true)] {
        run_scenario(controller_count, 2, async |cluster, names, _| {
            block_new_connections(cluster, &names[0], blocks_outgoing);
            sleep(Duration::from_secs(20)).await;

            assert_stable_leader(cluster).await;
            assert_ne!(cluster.get_leader_name().unwrap(), names[0]);
        });
    }
}

#[test]
fn keeps_leader_that_no_other_controller_could_replace() {
    run_scenario(3, 4, async |cluster, names, _| {
        let term = get_term(cluster);

        names.iter().for_each(|name| block_new_connections(cluster, name, false));

        assert_stable_leader(cluster).await;
        assert_eq!(get_term(cluster), term);
    });
}

#[test]
fn keeps_leader_to_which_only_one_follower_cannot_connect() {
    run_scenario(3, 4, async |cluster, names, _| {
        let term = get_term(cluster);

        cluster.network().add_rule(RuleAction::Drop, move |message| {
            message.is_connection_request && message.is_from(&names[1]) && message.is_to(&names[0])
        });

        assert_stable_leader(cluster).await;
        assert_eq!(get_term(cluster), term);
    });
}

#[test]
fn admits_empty_controller_while_disk_of_former_leader_hangs() {
    run_scenario(5, 4, async |cluster, names, _| {
        cluster.set_controller_sync_latency(&names[0], Duration::from_hours(1));
        cluster.pause_process(&names[0]);
        sleep(Duration::from_secs(4)).await;
        cluster.resume_process(&names[0]);
        let emptied_name = names[1..]
            .iter()
            .find(|&name| Some(name) != cluster.get_leader_name().as_ref())
            .unwrap();

        cluster.wipe_controller(emptied_name);
        cluster.start_process(emptied_name);
        sleep(Duration::from_secs(30)).await;

        // The next majority needs the new identity.
        cluster.kill_process(&cluster.get_leader_name().unwrap());
        measure_volume_creation(cluster).await;
    });
}

/// Gives each controller outside a random majority lasting faults, and every controller a random disk.
async fn inject_random_faults(cluster: &Rc<Cluster>, mut names: Vec<String>, rng: &mut SmallRng) {
    names.shuffle(rng);
    for name in &names {
        let sync_milliseconds = *[0, 0, 0, 50, 300, 800].choose(rng).unwrap();
        cluster.set_controller_sync_latency(name, Duration::from_millis(sync_milliseconds));
    }
    for name in &names[..names.len() / 2] {
        for peer in names.iter().filter(|&peer| peer != name) {
            let mut pair = [name.clone(), peer.clone()];
            pair.shuffle(rng);
            let ([sender, receiver], kind_index) = (pair, rng.random_range(0..4));
            println!("sender={sender} receiver={receiver} kind_index={kind_index}");
            cluster.network().add_rule(RuleAction::Drop, move |message| {
                let is_forward = message.is_from(&sender) && message.is_to(&receiver);
                let is_backward = message.is_from(&receiver) && message.is_to(&sender);
                match kind_index {
                    0 => is_forward,
                    1 => is_forward || is_backward,
                    2 => is_forward && message.is_connection_request,
                    _ => false,
                }
            });
        }
        match rng.random_range(0..6) {
            0 => cluster.kill_process(name),
            1 => block_new_connections(cluster, name, rng.random()),
            _ => {}
        }
        sleep(Duration::from_millis(rng.random_range(0..3_000))).await;
    }
}

#[test]
fn serves_commands_with_random_one_way_links_and_slow_disks() {
    for controller_count in [3, 5] {
        run_scenario(controller_count, 12, async |cluster, names, rng| {
            inject_random_faults(cluster, names, rng).await;
            sleep(Duration::from_secs(30)).await;

            assert_stable_leader(cluster).await;
        });
    }
}
