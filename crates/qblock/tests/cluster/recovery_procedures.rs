//! The procedures of `docs/recover.md`, in random start orders and with disturbed commands.

use std::fs;
use std::process::{Child, Stdio};
use std::thread::sleep;
use std::time::Duration;

use rand::rngs::SmallRng;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng};

use crate::support::{MIB, TestCluster, generate_data, generate_loopback_address, wait_until};

const CONTROLLER_NAMES: [&str; 3] = ["controller-0", "controller-1", "controller-2"];
/// These share a rack, and are as many as a new cluster needs for its placement.
const RACK_NODE_NAMES: [&str; 3] = ["node-3", "node-4", "node-5"];
const VOLUME_BYTES: usize = 8 * MIB;
/// Each export, with the seed of its data.
const EXPORTS: [(&str, u64); 3] = [("disk@sealed", 1), ("clone", 1), ("disk", 2)];

struct Procedure {
    cluster: TestCluster,
    random: SmallRng,
}

impl Procedure {
    /// Runs `procedure` with two seeds, or with that of `QBLOCK_RECOVERY_SEED`.
    fn run_with_seeds(procedure: impl Fn(&mut Self)) {
        let seed = std::env::var("QBLOCK_RECOVERY_SEED").ok().map(|text| text.parse().unwrap());
        for seed in seed.map_or(0..2, |seed| seed..seed + 1) {
            eprintln!("seed={seed}");
            let cluster = TestCluster::start("--nodes 3 --quota 128MiB --groups 64");
            RACK_NODE_NAMES
                .iter()
                .for_each(|_| drop(cluster.run("cluster add-node --rack rack-3")));
            let mut this = Self { cluster, random: SmallRng::seed_from_u64(seed) };
            procedure(&mut this);
            this.verify_exports();
        }
    }

    fn write_exports(&self) {
        let volume = self.cluster.create_volume("disk", &VOLUME_BYTES.to_string());
        volume.write_all(0, &generate_data(1, VOLUME_BYTES));
        self.cluster.run("snapshot create disk@sealed");
        self.cluster.run("volume clone disk@sealed clone");
        volume.write_all(0, &generate_data(2, VOLUME_BYTES));
        self.cluster.wait_for_health("ok");
        self.cluster.wait_until_replicated();
    }

    fn verify_exports(&self) {
        self.cluster.run_until_success("volume create new --size 1MiB");
        let volume = self.cluster.open_volume(0, "new");
        volume.assert_content(0, &[0; MIB]);
        volume.write_all(0, &generate_data(3, MIB));
        for (name, seed) in EXPORTS {
            self.cluster.open_volume(0, name).assert_content(0, &generate_data(seed, VOLUME_BYTES));
        }
    }

    fn erase_disks(&self, names: &[&str]) {
        for name in names {
            let path = self.cluster.get_data_path(name);
            fs::remove_dir_all(&path).unwrap();
            fs::create_dir(&path).unwrap();
        }
    }

    fn spawn_command(&self, arguments: &str) -> Child {
        let mut command = self.cluster.create_command(arguments);
        command.stdout(Stdio::null()).stderr(Stdio::null()).spawn().unwrap()
    }

    /// Starts all processes except `missing_names`.
    fn start_in_random_order(&mut self, missing_names: &[&str]) {
        let mut processes = self.cluster.list_processes();
        processes.retain(|process| !missing_names.contains(&process.name()));
        processes.shuffle(&mut self.random);
        let mut commands = Vec::new();
        for process in processes {
            eprintln!("starting {}", process.name());
            commands.push(self.spawn_command(&format!("cluster start-process {}", process.name())));
            sleep(Duration::from_millis(*[0, 100, 2000].choose(&mut self.random).unwrap()));
        }
        commands.iter_mut().for_each(|command| drop(command.wait()));
    }

    /// Kills the command twice, runs it twice at once, and repeats it until it succeeds or fails
    /// with `done_text`.
    fn run_disturbed(&mut self, arguments: &str, done_text: &str) {
        for max_microseconds in [50_000, 500_000] {
            let mut command = self.spawn_command(arguments);
            sleep(Duration::from_micros(self.random.random_range(0..max_microseconds)));
            command.kill().unwrap();
            command.wait().unwrap();
        }
        for mut command in [self.spawn_command(arguments), self.spawn_command(arguments)] {
            command.wait().unwrap();
        }
        let read_error = || {
            let output = self.cluster.create_command(arguments).output().unwrap();
            let error = format!("{}: {}", output.status, String::from_utf8_lossy(&output.stderr));
            if output.status.success() { done_text.to_owned() } else { error }
        };
        wait_until(read_error, |error| error.contains(done_text));
    }

    fn rebuild_controllers(&mut self) {
        self.recover_controllers("controller rebuild --yes");
    }

    /// Every block had three copies, so each candidate is the latest version.
    fn rebuild_groups(&mut self) {
        self.run_disturbed("group rebuild --yes", "rebuilt");
        for name in ["disk", "clone", "quickstart"] {
            self.cluster.run(&format!("loss accept {name} --yes"));
        }
        self.cluster.wait_for_health("ok");
    }

    /// Gives the stopped process a new address, also in every `cluster.toml` that has its old one.
    fn change_address(&self, name: &str) {
        let process = self.cluster.find_process(name);
        let [old, new] =
            [process.read_address().unwrap(), generate_loopback_address()].map(|it| it.to_string());
        let directories = (self.cluster.list_processes().into_iter())
            .map(|other| other.directory().to_owned())
            .chain([self.cluster.path().to_owned()]);
        for path in directories.map(|it| it.join("cluster.toml")).chain([process.get_config_path()])
        {
            fs::write(&path, fs::read_to_string(&path).unwrap().replace(&old, &new)).unwrap();
        }
    }

    fn recover_controllers(&mut self, arguments: &str) {
        let read_status = || self.cluster.create_command("status").output().unwrap().stdout;
        wait_until(
            || String::from_utf8(read_status()).unwrap(),
            |status| status.contains("qblock controller rebuild"),
        );
        // A leader delays the command during its first five seconds, where a kill disturbs nothing.
        sleep(Duration::from_secs(5));
        self.run_disturbed(arguments, "nothing to rebuild");
    }
}

#[test]
fn serves_after_power_loss_without_one_node_and_one_controller() {
    Procedure::run_with_seeds(|procedure| {
        procedure.write_exports();
        procedure.cluster.reboot_all_machines();
        let node_name = format!("node-{}", procedure.random.random_range(0..6));
        let controller_name = CONTROLLER_NAMES.choose(&mut procedure.random).unwrap();

        procedure.start_in_random_order(&[&node_name, controller_name]);
    });
}

#[test]
fn rebuilds_controllers_that_were_lost_together_with_one_rack() {
    Procedure::run_with_seeds(|procedure| {
        procedure.write_exports();
        procedure.cluster.kill_all_processes();
        procedure.erase_disks(&CONTROLLER_NAMES);
        procedure.erase_disks(&RACK_NODE_NAMES);

        procedure.start_in_random_order(&[]);
        procedure.rebuild_controllers();

        let restart_refused_nodes = || {
            for name in RACK_NODE_NAMES {
                let process = procedure.cluster.find_process(name);
                if !process.is_running() {
                    let log = process.describe_exit();
                    assert!(log.contains("empty this node's data directory"), "log={log}");
                    procedure.erase_disks(&[name]);
                    procedure.cluster.start_process(name);
                }
            }
            procedure.cluster.run_json("status")
        };
        wait_until(restart_refused_nodes, |status| status["health"] == "ok");
    });
}

#[test]
fn rebuilds_controllers_that_were_restored_from_an_image() {
    Procedure::run_with_seeds(|procedure| {
        let cluster = &procedure.cluster;
        let paths = CONTROLLER_NAMES.map(|name| cluster.get_data_path(name).join("raft.redb"));
        CONTROLLER_NAMES.iter().for_each(|name| cluster.kill_process(name));
        let images = paths.each_ref().map(|path| fs::read(path).unwrap());
        CONTROLLER_NAMES.iter().for_each(|name| cluster.start_process(name));
        cluster.wait_for_health("ok");
        procedure.write_exports();
        cluster.kill_all_processes();
        paths.iter().zip(images).for_each(|(path, image)| fs::write(path, image).unwrap());
        let mut early_command = procedure.spawn_command("volume create early --size 1MiB");

        procedure.start_in_random_order(&[]);
        assert!(!early_command.wait().unwrap().success(), "an old state issued a volume_id");
        procedure.rebuild_controllers();

        procedure.cluster.wait_for_health("ok");
    });
}

#[test]
fn restores_controllers_at_new_addresses_from_backup_that_lacks_later_volumes() {
    Procedure::run_with_seeds(|procedure| {
        procedure.cluster.run("volume create deleted --size 1MiB");
        procedure.cluster.run("controller backup state.backup");
        procedure.cluster.run("volume delete deleted --yes");
        procedure.write_exports();
        procedure.cluster.kill_all_processes();
        procedure.erase_disks(&CONTROLLER_NAMES);
        let node_name = format!("node-{}", procedure.random.random_range(0..6));
        CONTROLLER_NAMES
            .iter()
            .chain([&&*node_name])
            .for_each(|name| procedure.change_address(name));

        procedure.start_in_random_order(&[]);
        procedure.recover_controllers("controller restore state.backup --yes");

        procedure.cluster.wait_for_health("ok");
        assert!(!procedure.cluster.run("volume list").contains("deleted"));
    });
}

#[test]
fn rebuilds_groups_after_power_loss_that_destroyed_two_nodes() {
    Procedure::run_with_seeds(|procedure| {
        procedure.write_exports();
        procedure.cluster.kill_all_processes();
        let lost_names = ["node-0", "node-1"];

        procedure.start_in_random_order(&lost_names);
        procedure.run_disturbed("node remove node-0 node-1 --force", "Removed");
        lost_names.iter().for_each(|_| drop(procedure.cluster.run("cluster add-node")));
        procedure.rebuild_groups();
    });
}

#[test]
fn rebuilds_controllers_and_groups_after_loss_of_controllers_and_two_nodes() {
    Procedure::run_with_seeds(|procedure| {
        procedure.write_exports();
        procedure.cluster.kill_all_processes();
        procedure.erase_disks(&CONTROLLER_NAMES);
        let lost_names = ["node-0", "node-1"];

        procedure.start_in_random_order(&lost_names);
        procedure.cluster.assert_fails("controller rebuild --yes", "--abandon node-");
        procedure.recover_controllers("controller rebuild --abandon node-0 node-1 --yes");
        lost_names.iter().for_each(|_| drop(procedure.cluster.run("cluster add-node")));
        procedure.rebuild_groups();
    });
}
