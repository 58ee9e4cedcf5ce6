//! Controllers on Raft and real files.

use std::collections::BTreeMap;
use std::fs;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::PathBuf;
use std::time::Duration;

use futures::future::join_all;
use qblock_controller::{
    ControllerConfig, ControllerError, RebuildOptions, rebuild_controllers, run_controller,
};
use qblock_protocol::message::control::{
    AdminCommand, ControlError, ControllerInfo, ListControllers, RemoveController, Setting,
};
use qblock_protocol::message::session::FetchState;
use qblock_protocol::{Method, Revision, Role};
use qblock_rpc::{Connection, MemoryNetwork};
use redb::{ReadableDatabase, ReadableTableMetadata, TableDefinition};
use tempfile::TempDir;
use tokio::task::{JoinSet, LocalSet, spawn_blocking};
use tokio::time::{sleep, timeout};

use crate::harness::{
    CONTROLLER_NAMES, GROUP_COUNT, TestAdmin, TestNode, build_creation, describe_node, run_test,
    wait_until,
};

struct RaftCluster {
    network: MemoryNetwork,
    admin: TestAdmin,
    nodes: Vec<TestNode>,
    processes: BTreeMap<String, JoinSet<()>>,
    directory: TempDir,
}

impl RaftCluster {
    /// Starts three controllers and three nodes, and creates the volume `first`.
    async fn start() -> Self {
        let network = MemoryNetwork::default();
        let mut cluster = Self {
            admin: TestAdmin::new(&network),
            network,
            nodes: Vec::new(),
            processes: BTreeMap::new(),
            directory: TempDir::new().unwrap(),
        };
        CONTROLLER_NAMES.iter().for_each(|name| cluster.start_controller(name));
        for index in 0..3 {
            let mut node = TestNode::register(&cluster.network, describe_node(index)).await;
            node.start_tasks();
            cluster.nodes.push(node);
        }
        wait_until("the groups are placed", async || {
            cluster.admin.fetch_state().await.group_count() > 0
        })
        .await;
        cluster.admin.create_volume("first").await;
        cluster
    }

    fn start_controller(&mut self, name: &str) {
        let process = self.create_process(name, name);
        self.processes
            .entry(name.into())
            .or_default()
            .spawn_local(async { process.await.unwrap() });
    }

    /// Returns a process of controller `name` whose data directory is named after its `address`.
    fn create_process(
        &self,
        name: &str,
        address: &str,
    ) -> impl Future<Output = Result<(), ControllerError>> + use<> {
        let config = ControllerConfig {
            name: name.into(),
            advertised_address: address.into(),
            data_directory: self.directory.path().join(address),
            runtime_path: Some(self.get_runtime_path(address)),
            initial_controllers: CONTROLLER_NAMES.map(|name| (name.into(), name.into())).into(),
            expected_node_count: 3,
            group_count: GROUP_COUNT.get(),
            node_addresses: Vec::new(),
        };
        fs::create_dir_all(&config.data_directory).unwrap();
        let network = self.network.create_endpoint(Role::Controller, name);
        let listener = network.listen(address).unwrap();
        // Dropping the inner set ends all the controller's tasks at once, like a crash.
        async {
            LocalSet::new()
                .run_until(run_controller(network, listener, config, &|router| router))
                .await
        }
    }

    async fn stop_controller(&mut self, name: &str) {
        self.processes.remove(name).unwrap().shutdown().await;
        // A transaction in progress keeps the file locked.
        let path = self.get_database_path(name);
        wait_until("the database is closed", async || redb::Database::open(&path).is_ok()).await;
    }

    fn get_database_path(&self, name: &str) -> PathBuf {
        self.directory.path().join(name).join("raft.redb")
    }

    fn get_runtime_path(&self, name: &str) -> PathBuf {
        self.directory.path().join(format!("{name}.runtime"))
    }

    /// Stops all controllers, calls `change_files` with each name, and starts them again.
    async fn restart_controllers(&mut self, mut change_files: impl FnMut(&Self, &str)) {
        for name in CONTROLLER_NAMES {
            self.stop_controller(name).await;
        }
        for name in CONTROLLER_NAMES {
            change_files(self, name);
            self.start_controller(name);
        }
    }

    /// Waits until every controller has applied a command that a confirmed leader has committed.
    async fn wait_for_followers(&self, volume_name: &str) {
        self.admin.create_volume(volume_name).await;
        for name in CONTROLLER_NAMES {
            wait_until("the controller has the volume", async || {
                let request = FetchState { known_revision: Revision::ZERO };
                let update = self.call_controller(name, &request).await.map(|it| it.decode());
                update.is_some_and(|it| it.volumes.iter().any(|volume| volume.name == volume_name))
            })
            .await;
        }
    }

    async fn assert_nodes_are_awaited(&self) {
        let result = self.admin.run_command(build_creation("refused", false)).await;
        assert!(matches!(result, Err(ControlError::NotReady { .. })), "result={result:?}");
    }

    async fn list_controllers(&self) -> Vec<ControllerInfo> {
        self.admin.fetch_status().await.unwrap().controllers.controllers
    }

    async fn find_controller(&self, predicate: impl Fn(&ControllerInfo) -> bool) -> ControllerInfo {
        self.list_controllers().await.into_iter().find(predicate).unwrap()
    }

    async fn call_controller<M: Method>(&self, name: &str, request: &M) -> Option<M::Reply> {
        Connection::connect(&self.admin.0.network, name, Role::Controller).call(request).await.ok()
    }

    async fn wait_for_volumes(&self, name: &str, expected_count: usize) {
        wait_until(&format!("{name} has {expected_count} volumes"), async || {
            let update =
                self.call_controller(name, &FetchState { known_revision: Revision::ZERO }).await;
            update.is_some_and(|update| update.decode().volumes.len() == expected_count)
        })
        .await;
    }

    /// Waits until `old` has a new identity, and checks that this identity completes a majority.
    async fn verify_rejoin(&mut self, old: &ControllerInfo, volume_count: usize) {
        wait_until("the new identity is a voter", async || {
            let controllers = self.list_controllers().await;
            controllers.len() == 3
                && controllers.iter().all(|new| new.is_voter && new.raft_id != old.raft_id)
        })
        .await;
        let other = self.find_controller(|other| other.name != old.name).await;
        self.stop_controller(&other.name).await;
        self.admin.create_volume("last").await;
        self.wait_for_volumes(&old.name, volume_count + 1).await;
    }
}

#[test]
fn reports_controllers_as_down_while_their_transactions_hang() {
    let mut builder = tokio::runtime::Builder::new_current_thread();
    builder.enable_time().max_blocking_threads(1).build().unwrap().block_on(run_test(async {
        let cluster = RaftCluster::start().await;
        let leader = cluster.find_controller(|controller| controller.is_leader).await;
        let are_all_listed_as = async |is_hung: bool| {
            let list = cluster.call_controller(&leader.name, &ListControllers).await.unwrap();
            (list.controllers.iter())
                .all(|info| (info.is_disk_hung, info.is_reachable) == (is_hung, Some(!is_hung)))
        };

        // All transactions wait for the only thread that could run them.
        let (blocker, receiver) = std::sync::mpsc::channel::<()>();
        spawn_blocking(move || receiver.recv());

        wait_until("all disks are hung", async || are_all_listed_as(true).await).await;
        drop(blocker);
        wait_until("all disks work", async || are_all_listed_as(false).await).await;
    }));
}

#[tokio::test]
async fn keeps_committed_commands_after_leader_failure_and_restart_of_all() {
    run_test(async {
        let mut cluster = RaftCluster::start().await;
        let leader = cluster.find_controller(|controller| controller.is_leader).await;

        cluster.stop_controller(&leader.name).await;
        cluster.admin.create_volume("second").await;
        for name in CONTROLLER_NAMES.into_iter().filter(|&name| name != leader.name) {
            cluster.stop_controller(name).await;
        }
        CONTROLLER_NAMES.iter().for_each(|name| cluster.start_controller(name));

        assert_eq!(cluster.admin.create_volume("third").await.get(), 3);
        cluster.wait_for_volumes(&leader.name, 3).await;
        assert_eq!(
            cluster.find_controller(|same| same.name == leader.name).await.raft_id,
            leader.raft_id
        );
    })
    .await;
}

#[tokio::test]
async fn rejoins_from_snapshot_after_leader_loses_its_disk_and_others_restart() {
    run_test(async {
        let mut cluster = RaftCluster::start().await;
        let names: Vec<_> = (0..3000).map(|index| format!("disk-{index}")).collect();
        join_all(names.iter().map(|name| cluster.admin.create_volume(name))).await;
        let leader = cluster.find_controller(|controller| controller.is_leader).await;
        for name in CONTROLLER_NAMES {
            cluster.wait_for_volumes(name, 3001).await;
        }

        for name in CONTROLLER_NAMES {
            cluster.stop_controller(name).await;
        }
        fs::remove_file(cluster.get_database_path(&leader.name)).unwrap();
        CONTROLLER_NAMES.iter().for_each(|name| cluster.start_controller(name));

        cluster.verify_rejoin(&leader, 3001).await;
    })
    .await;
}

#[tokio::test]
async fn rejoins_as_new_learner_with_damaged_database() {
    run_test(async {
        let mut cluster = RaftCluster::start().await;
        let follower = cluster.find_controller(|controller| !controller.is_leader).await;
        cluster.stop_controller(&follower.name).await;
        let path = cluster.get_database_path(&follower.name);
        let mut bytes = fs::read(&path).unwrap();
        bytes.iter_mut().skip(4096 + 20).step_by(4096).for_each(|byte| *byte ^= 1);
        fs::write(&path, bytes).unwrap();

        cluster.start_controller(&follower.name);

        cluster.verify_rejoin(&follower, 1).await;
    })
    .await;
}

/// Until the change commits, an election needs a majority of the old identities too.
#[tokio::test]
async fn elects_leader_after_crash_as_soon_as_lost_identity_is_no_longer_listed() {
    run_test(async {
        let mut cluster = RaftCluster::start().await;
        let lost = cluster.find_controller(|controller| !controller.is_leader).await;
        cluster.stop_controller(&lost.name).await;
        fs::remove_file(cluster.get_database_path(&lost.name)).unwrap();
        cluster.start_controller(&lost.name);

        // The interval of `wait_until` would let the change commit.
        let find_leader = async {
            loop {
                let controllers = cluster.list_controllers().await;
                if controllers.iter().all(|controller| controller.raft_id != lost.raft_id) {
                    break controllers.into_iter().find(|controller| controller.is_leader).unwrap();
                }
            }
        };
        // The change waits on the leader while the followers sync these commands.
        let create_volumes = join_all((0..4).map(async |writer_index| {
            for index in 0.. {
                cluster.admin.create_volume(&format!("disk-{writer_index}-{index}")).await;
            }
        }));
        let leader = tokio::select! {
            leader = find_leader => leader,
            _ = create_volumes => unreachable!("the loops never end"),
        };
        cluster.stop_controller(&leader.name).await;

        let volume_id = cluster.admin.create_volume("last").await;
        assert_eq!(cluster.admin.fetch_volume("last").await.volume_id, volume_id);
    })
    .await;
}

/// Plain Raft could lose `second`: the rolled-back follower and the lagging one form a majority.
#[tokio::test]
async fn keeps_command_that_only_leader_and_rolled_back_follower_had() {
    run_test(async {
        let mut cluster = RaftCluster::start().await;
        let mut controllers = cluster.list_controllers().await;
        controllers.sort_by_key(|controller| controller.is_leader);
        let [lagging, rolled_back, leader] = &controllers[..] else { panic!("{controllers:?}") };
        let path = cluster.get_database_path(&rolled_back.name);
        cluster.stop_controller(&rolled_back.name).await;
        let old_database = fs::read(&path).unwrap();
        cluster.start_controller(&rolled_back.name);
        cluster.stop_controller(&lagging.name).await;
        cluster.admin.create_volume("second").await;
        // The leader stores its witness of the follower with its next write.
        cluster.admin.create_volume("third").await;
        cluster.wait_for_volumes(&leader.name, 3).await;
        cluster.stop_controller(&leader.name).await;
        cluster.stop_controller(&rolled_back.name).await;
        fs::write(&path, old_database).unwrap();

        CONTROLLER_NAMES.iter().for_each(|name| cluster.start_controller(name));

        cluster.verify_rejoin(rolled_back, 3).await;
    })
    .await;
}

#[tokio::test]
async fn replaces_leader_with_new_controller_and_refuses_removal_that_loses_majority() {
    run_test(async {
        let mut cluster = RaftCluster::start().await;
        let addresses = [0, 1, 2, 3].map(|index| format!("controller-{index}"));
        cluster.admin.0.cluster.set_controller_addresses(&addresses);
        cluster.start_controller("controller-3");
        wait_until("the new controller is a voter", async || {
            let list = cluster.call_controller("controller-3", &ListControllers).await.unwrap();
            list.controllers.iter().filter(|controller| controller.is_voter).count() == 4
        })
        .await;
        let leader = cluster.find_controller(|controller| controller.is_leader).await;

        cluster.admin.0.call_leader(&RemoveController { raft_id: leader.raft_id }).await.unwrap();

        let remaining = cluster.list_controllers().await;
        assert_eq!(remaining.len(), 3, "remaining={remaining:?}");
        cluster.stop_controller(&remaining[0].name).await;
        cluster.admin.create_volume("second").await;
        wait_until("the leader reports the stopped controller", async || {
            cluster.list_controllers().await[0].is_reachable == Some(false)
        })
        .await;
        let result =
            cluster.admin.0.call_leader(&RemoveController { raft_id: remaining[1].raft_id }).await;
        assert!(matches!(result, Err(ControlError::InvalidArgument(_))), "result={result:?}");
        assert_eq!(cluster.list_controllers().await.len(), 3, "the removed controller still runs");
    })
    .await;
}

#[tokio::test]
async fn serves_nothing_until_rebuild_after_all_controllers_are_rolled_back() {
    run_test(async {
        let mut cluster = RaftCluster::start().await;
        for name in CONTROLLER_NAMES {
            cluster.stop_controller(name).await;
        }
        let old_databases =
            CONTROLLER_NAMES.map(|name| fs::read(cluster.get_database_path(name)).unwrap());
        CONTROLLER_NAMES.iter().for_each(|name| cluster.start_controller(name));
        let second_id = cluster.admin.create_volume("second").await;
        wait_until("the nodes know the volume", async || {
            cluster
                .nodes
                .iter()
                .all(|node| node.peer.cluster.state().get_volume(second_id).is_some())
        })
        .await;
        for (name, old_database) in CONTROLLER_NAMES.into_iter().zip(old_databases) {
            cluster.stop_controller(name).await;
            fs::write(cluster.get_database_path(name), old_database).unwrap();
        }

        CONTROLLER_NAMES.iter().for_each(|name| cluster.start_controller(name));
        wait_until("the controllers report the loss", async || {
            matches!(cluster.admin.fetch_status().await, Err(ControlError::StateLost { .. }))
        })
        .await;
        let peer = &cluster.admin.0;
        rebuild_controllers(&peer.cluster, &peer.network, RebuildOptions::default()).await.unwrap();

        assert_eq!(cluster.admin.fetch_volume("second").await.volume_id, second_id);
        assert!(cluster.admin.create_volume("third").await > second_id);
    })
    .await;
}

#[tokio::test]
async fn refuses_second_process_of_running_controller_with_or_without_its_data() {
    run_test(async {
        let mut cluster = RaftCluster::start().await;
        let original = cluster.find_controller(|controller| !controller.is_leader).await;
        cluster.stop_controller(&original.name).await;
        fs::create_dir(cluster.directory.path().join("copy")).unwrap();
        fs::copy(cluster.get_database_path(&original.name), cluster.get_database_path("copy"))
            .unwrap();
        cluster.start_controller(&original.name);
        cluster.wait_for_volumes(&original.name, 1).await;

        for address in ["copy", "empty-copy"] {
            let process = cluster.create_process(&original.name, address);
            let result = timeout(Duration::from_secs(20), process).await;
            assert!(
                matches!(result, Ok(Err(ControllerError::Duplicate { .. }))),
                "result={result:?}"
            );
        }

        let controllers = cluster.list_controllers().await;
        assert_eq!(controllers.len(), 3, "controllers={controllers:?}");
        assert!(controllers.iter().any(|controller| controller.raft_id == original.raft_id));
    })
    .await;
}

#[tokio::test]
async fn rejoins_with_database_that_a_later_one_has_replaced() {
    run_test(async {
        let mut cluster = RaftCluster::start().await;
        let first = cluster.find_controller(|controller| !controller.is_leader).await;
        let path = cluster.get_database_path(&first.name);
        cluster.wait_for_volumes(&first.name, 1).await;
        cluster.stop_controller(&first.name).await;
        let first_database = fs::read(&path).unwrap();
        fs::remove_file(&path).unwrap();
        cluster.start_controller(&first.name);
        wait_until("the first identity is replaced", async || {
            cluster.list_controllers().await.iter().all(|other| other.raft_id != first.raft_id)
        })
        .await;
        let second = cluster.find_controller(|controller| controller.name == first.name).await;
        cluster.stop_controller(&first.name).await;
        fs::write(&path, first_database).unwrap();

        cluster.start_controller(&first.name);

        cluster.verify_rejoin(&second, 1).await;
    })
    .await;
}

#[tokio::test]
async fn discards_command_that_leader_receives_without_majority() {
    run_test(async {
        let mut cluster = RaftCluster::start().await;
        let leader = cluster.find_controller(|controller| controller.is_leader).await;
        let followers =
            Vec::from_iter(CONTROLLER_NAMES.into_iter().filter(|&name| name != leader.name));
        for name in &followers {
            cluster.stop_controller(name).await;
        }

        timeout(Duration::from_millis(300), cluster.admin.create_volume("late")).await.unwrap_err();
        sleep(Duration::from_secs(5)).await;
        cluster.start_controller(followers[0]);

        cluster.admin.create_volume("second").await;
        assert!(cluster.admin.fetch_state().await.find_volume("late").is_none());
    })
    .await;
}

#[tokio::test]
async fn awaits_silent_group_after_reboot_of_all_controllers_but_not_after_restart() {
    run_test(async {
        let mut cluster = RaftCluster::start().await;
        cluster.wait_for_followers("second").await;
        for node in &mut cluster.nodes[..2] {
            node.stop_tasks().await;
        }

        cluster.restart_controllers(|_, _| {}).await;
        cluster.admin.create_volume("third").await;

        let reboot = |cluster: &RaftCluster, name: &str| {
            fs::remove_file(cluster.get_runtime_path(name)).unwrap();
        };
        cluster.restart_controllers(reboot).await;
        cluster.assert_nodes_are_awaited().await;
    })
    .await;
}

#[tokio::test]
async fn awaits_silent_nodes_after_rollback_of_all_controllers_without_reboot() {
    run_test(async {
        let mut cluster = RaftCluster::start().await;
        let mut images = BTreeMap::new();
        let save_image = |cluster: &RaftCluster, name: &str| {
            images.insert(name.to_owned(), fs::read(cluster.get_database_path(name)).unwrap());
        };
        cluster.restart_controllers(save_image).await;
        cluster.wait_for_followers("second").await;
        for node in &mut cluster.nodes {
            node.stop_tasks().await;
        }

        let restore_image = |cluster: &RaftCluster, name: &str| {
            fs::write(cluster.get_database_path(name), &images[name]).unwrap();
        };
        cluster.restart_controllers(restore_image).await;

        cluster.assert_nodes_are_awaited().await;
    })
    .await;
}

#[tokio::test]
async fn rewrites_databases_that_are_damaged_while_all_controllers_run() {
    run_test(async {
        let mut cluster = RaftCluster::start().await;
        cluster.admin.create_volume("damaged-name").await;
        // A transaction rewrites the log's last page from redb's cache, which would undo the damage.
        for index in 0..100 {
            cluster.admin.create_volume(&format!("filler-{index}")).await;
        }
        cluster.wait_for_followers("last").await;
        let list_ids = async |cluster: &RaftCluster| {
            Vec::from_iter(cluster.list_controllers().await.iter().map(|it| it.raft_id))
        };
        let raft_ids = list_ids(&cluster).await;
        let paths = CONTROLLER_NAMES.map(|name| cluster.get_database_path(name));
        let inodes = paths.each_ref().map(|path| fs::metadata(path).unwrap().ino());
        for path in &paths {
            let file = fs::File::options().write(true).open(path).unwrap();
            let bytes = fs::read(path).unwrap();
            let windows = bytes.windows(12).enumerate();
            for (offset, _) in windows.filter(|(_, window)| window == b"damaged-name") {
                file.write_all_at(b"D", offset as u64).unwrap();
            }
        }

        let setting = Setting::ScrubInterval(Duration::from_secs(1));
        cluster.admin.run_command(AdminCommand::ChangeSetting(setting)).await.unwrap();

        wait_until("the files are replaced", async || {
            paths.iter().zip(inodes).all(|(path, inode)| fs::metadata(path).unwrap().ino() != inode)
        })
        .await;
        cluster.restart_controllers(|_, _| {}).await;
        assert_eq!(list_ids(&cluster).await, raft_ids);
        cluster.admin.fetch_volume("damaged-name").await;
    })
    .await;
}

/// Each effect holds the volume's whole entry, so these 600 take 26 MB.
#[tokio::test]
async fn limits_size_of_log_with_large_effects() {
    run_test(async {
        let mut cluster = RaftCluster::start().await;

        for index in 0..600 {
            cluster.admin.create_snapshot("first", &format!("{index:0128}")).await;
        }

        cluster.wait_for_followers("last").await;
        for name in CONTROLLER_NAMES {
            cluster.stop_controller(name).await;
            let database = redb::Database::open(cluster.get_database_path(name)).unwrap();
            let definition = TableDefinition::<u64, &[u8]>::new("entries");
            let entries = database.begin_read().unwrap().open_table(definition).unwrap();
            let log_bytes = entries.stats().unwrap().stored_bytes();
            assert!(log_bytes < 13 << 20, "name={name} log_bytes={log_bytes}");
        }
        CONTROLLER_NAMES.iter().for_each(|name| cluster.start_controller(name));
        assert_eq!(cluster.admin.fetch_volume("first").await.snapshots.len(), 600);
    })
    .await;
}
