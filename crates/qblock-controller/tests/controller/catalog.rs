//! Volumes, snapshots, clones, settings and the distribution of their changes.

use std::time::Duration;

use qblock_protocol::message::control::{
    AdminCommand, Administer, ControlError, FetchLatestState, NodeCommand, PoolCommand, Setting,
    VolumeCommand,
};
use qblock_protocol::{LayerId, Liveness, MAX_VOLUME_BYTES, Role};
use qblock_rpc::{Refusal, RpcError};
use tokio::time::timeout;

use crate::harness::{GIB, Peer, TestCluster, TestNode, build_creation, describe_node, run_test};

const DELETE: VolumeCommand = VolumeCommand::Delete { is_forced: false };

#[tokio::test(start_paused = true)]
async fn ignores_delayed_duplicate_of_creation_after_deletion() {
    run_test(async {
        let cluster = TestCluster::start(3, 4).await;
        let request = Administer::new(7, build_creation("disk", false));
        let first_id = cluster.0.call_leader(&request).await.unwrap().volume_id.unwrap();
        cluster.change_volume("disk", DELETE).await.unwrap();
        cluster.log.rotate_leader();

        let repeated = cluster.0.call_leader(&request).await.unwrap();

        assert_eq!(repeated.volume_id, Some(first_id));
        assert!(cluster.fetch_state().await.is_volume_deleted(first_id));
        assert!(cluster.create_volume("disk").await > first_id);
    })
    .await;
}

#[tokio::test(start_paused = true)]
async fn refuses_new_volume_before_state_exceeds_journal_of_node() {
    run_test(async {
        const MAX_STATE_BYTES: u64 = 4096;
        let mut cluster = TestCluster::start(3, 4).await;
        // Its own heartbeats report no limit.
        cluster.nodes[0].stop_tasks().await;
        let node = &cluster.nodes[0];
        let mut heartbeat = node.create_heartbeat(Default::default());
        heartbeat.report.max_state_bytes = Some(MAX_STATE_BYTES);
        let create_volume = async |index: usize| {
            node.peer.call_leader(&heartbeat).await.unwrap();
            cluster.run_command(build_creation(&format!("{index:0100}"), false)).await
        };

        let mut volume_count = 0;
        while volume_count < 100 && create_volume(volume_count).await.is_ok() {
            volume_count += 1;
        }

        let state_bytes = postcard::to_stdvec(&cluster.fetch_state().await).unwrap().len() as u64;
        assert!((MAX_STATE_BYTES / 2..MAX_STATE_BYTES).contains(&state_bytes), "{state_bytes}");
        cluster.change_volume(&format!("{:0100}", 0), DELETE).await.unwrap();
        create_volume(0).await.unwrap();
    })
    .await;
}

#[tokio::test(start_paused = true)]
async fn limits_state_by_quota_of_member_that_has_not_reported() {
    run_test(async {
        let cluster = TestCluster::start(3, 4).await;
        let command = NodeCommand::SetQuota { quota_bytes: 32 << 10 };
        cluster.run_command(AdminCommand::Node { name: "node-0".into(), command }).await.unwrap();
        let create_volume = async |index| {
            cluster.run_command(build_creation(&format!("{index:0100}"), false)).await
        };

        let mut volume_count = 0;
        while volume_count < 100 && create_volume(volume_count).await.is_ok() {
            volume_count += 1;
        }

        assert!((1..100).contains(&volume_count), "volume_count={volume_count}");
    })
    .await;
}

#[tokio::test(start_paused = true)]
async fn refuses_pools_and_longer_names_once_state_exceeds_capacity_of_node() {
    run_test(async {
        let cluster = TestCluster::start(3, 4).await;
        cluster.create_volume("disk").await;
        cluster
            .change_node("node-0", NodeCommand::SetQuota { quota_bytes: 32 << 10 })
            .await
            .unwrap();
        let change_pool = async |index: usize, command| {
            cluster.run_command(AdminCommand::Pool { name: format!("{index:0100}"), command }).await
        };
        let rename = |name: &str| VolumeCommand::ForceRename { new_name: name.into() };

        let mut pool_count = 0;
        while pool_count < 100
            && change_pool(pool_count, PoolCommand::Create { quota_bytes: 0 }).await.is_ok()
        {
            pool_count += 1;
        }

        assert!((1..100).contains(&pool_count), "pool_count={pool_count}");
        let result = cluster.change_volume("disk", rename("longer")).await;
        assert!(matches!(result, Err(ControlError::CatalogFull(_))), "result={result:?}");
        change_pool(0, PoolCommand::Delete).await.unwrap();
        cluster.change_volume("disk", rename("longer")).await.unwrap();
    })
    .await;
}

#[tokio::test(start_paused = true)]
async fn waits_for_node_to_raise_its_state_limit() {
    run_test(async {
        let mut cluster = TestCluster::start(3, 4).await;
        cluster.nodes[0].stop_tasks().await;
        let report_limit = async |max_state_bytes| {
            let mut heartbeat = cluster.nodes[0].create_heartbeat(Default::default());
            heartbeat.report.max_state_bytes = Some(max_state_bytes);
            cluster.nodes[0].peer.call_leader(&heartbeat).await.unwrap();
        };
        report_limit(1).await;

        let (result, ()) =
            tokio::join!(cluster.run_command(build_creation("disk", false)), async {
                tokio::time::sleep(std::time::Duration::from_secs(2)).await;
                report_limit(1 << 20).await;
            });

        assert!(result.is_ok(), "result={result:?}");
    })
    .await;
}

#[tokio::test(start_paused = true)]
async fn creates_volume_beyond_last_reported_state_limit_of_down_member() {
    run_test(async {
        let mut cluster = TestCluster::start(3, 4).await;
        cluster.nodes[0].stop_tasks().await;
        let mut heartbeat = cluster.nodes[0].create_heartbeat(Default::default());
        heartbeat.report.max_state_bytes = Some(1);
        cluster.nodes[0].peer.call_leader(&heartbeat).await.unwrap();
        cluster.wait_for_liveness(0, Liveness::Down).await;

        let result = cluster.run_command(build_creation("disk", false)).await;

        assert!(result.is_ok(), "result={result:?}");
    })
    .await;
}

#[tokio::test(start_paused = true)]
async fn creates_volume_although_node_without_groups_cannot_store_state() {
    run_test(async {
        let cluster = TestCluster::start(3, 4).await;
        let node = TestNode::register(&cluster.network, describe_node(3)).await;
        let mut heartbeat = node.create_heartbeat(Default::default());
        heartbeat.report.max_state_bytes = Some(1);
        node.peer.call_leader(&heartbeat).await.unwrap();

        // The node's limit would also lapse once it counts as down.
        let creation = cluster.run_command(build_creation("disk", false));
        let result = timeout(Duration::from_secs(3), creation).await.expect("nothing delays it");

        assert!(result.is_ok(), "result={result:?}");
    })
    .await;
}

#[tokio::test(start_paused = true)]
async fn refuses_delayed_duplicate_of_refused_deletion() {
    run_test(async {
        let cluster = TestCluster::start(3, 4).await;
        let command = AdminCommand::Volume { name: "disk".into(), command: DELETE };
        let request = Administer::new(7, command);
        let first_error = cluster.0.call_leader(&request).await.unwrap_err();
        cluster.create_volume("disk").await;

        assert_eq!(cluster.0.call_leader(&request).await.unwrap_err(), first_error);
        assert!(cluster.fetch_state().await.find_volume("disk").is_some());
    })
    .await;
}

#[tokio::test(start_paused = true)]
async fn refuses_creation_and_names_cause_when_nodes_share_host() {
    run_test(async {
        let mut descriptions: Vec<_> = (0..3).map(describe_node).collect();
        for description in &mut descriptions {
            (description.host, description.rack) = ("host".into(), "rack".into());
        }
        let cluster = TestCluster::register_nodes(descriptions, 4).await;

        let error = cluster.run_command(build_creation("disk", false)).await.unwrap_err();

        assert!(error.to_string().contains("on 1 host(s)"), "error={error}");
    })
    .await;
}

#[tokio::test(start_paused = true)]
async fn refuses_invalid_names_sizes_and_settings() {
    run_test(async {
        let cluster = TestCluster::start(3, 4).await;
        cluster.create_volume("disk").await;
        let revision = cluster.fetch_state().await.revision();
        let creations = ["", ".", "..", "a@b", "a/b", " a", "a\nb", &"a".repeat(129)]
            .map(|name| build_creation(name, false));
        let resizes = [0, GIB - 1, MAX_VOLUME_BYTES + 1].map(|size_bytes| AdminCommand::Volume {
            name: "disk".into(),
            command: VolumeCommand::Resize { size_bytes },
        });
        let settings = [
            Setting::LowWater(0.97),
            Setting::HighWater(f64::NAN),
            Setting::WriteLimit(-0.5),
            Setting::RepairLimit(1.0),
            Setting::ScrubInterval(Duration::ZERO),
            Setting::ReplacementGracePeriod(Duration::MAX),
        ];

        for command in
            creations.into_iter().chain(resizes).chain(settings.map(AdminCommand::ChangeSetting))
        {
            let result = cluster.run_command(command.clone()).await;
            let depends_on_state = match command {
                AdminCommand::Volume { command: VolumeCommand::Resize { size_bytes }, .. } => {
                    size_bytes == GIB - 1
                }
                _ => matches!(command, AdminCommand::ChangeSetting(Setting::LowWater(_))),
            };
            assert!(
                matches!(
                    (&result, depends_on_state),
                    (Err(ControlError::InvalidArgument(_)), true)
                        | (Err(ControlError::InvalidValue(_)), false)
                ),
                "{command:?}: {result:?}"
            );
        }
        assert_eq!(cluster.fetch_state().await.revision(), revision);
    })
    .await;
}

#[tokio::test(start_paused = true)]
async fn lowers_low_water_when_high_water_is_set_below_it() {
    run_test(async {
        let cluster = TestCluster::start(3, 4).await;

        cluster.run_command(AdminCommand::ChangeSetting(Setting::HighWater(0.9))).await.unwrap();

        let settings = cluster.fetch_state().await.settings().clone();
        assert_eq!(
            (settings.low_water, settings.high_water, settings.write_limit),
            (0.89, 0.9, 0.97)
        );
    })
    .await;
}

#[tokio::test(start_paused = true)]
async fn refuses_deletion_of_snapshot_and_volume_until_clone_is_deleted() {
    run_test(async {
        let cluster = TestCluster::start(3, 4).await;
        cluster.create_volume("image").await;
        cluster.create_snapshot("image", "used").await;
        cluster.create_snapshot("image", "unused").await;
        let clone = VolumeCommand::Clone {
            snapshot_name: "used".into(),
            clone_name: "guest".into(),
            is_multi_attach: false,
        };
        cluster.change_volume("image", clone).await.unwrap();
        let delete_snapshot =
            |name: &str| VolumeCommand::DeleteSnapshot { snapshot_name: name.into() };

        for command in [delete_snapshot("used"), DELETE] {
            let error = cluster.change_volume("image", command).await.unwrap_err();
            assert!(error.to_string().contains("[\"guest\"]"), "error={error}");
        }
        cluster.change_volume("image", delete_snapshot("unused")).await.unwrap();
        cluster.change_volume("guest", DELETE).await.unwrap();
        cluster.change_volume("image", delete_snapshot("used")).await.unwrap();
    })
    .await;
}

#[tokio::test(start_paused = true)]
async fn keeps_only_branches_in_use_after_repeated_reverts() {
    run_test(async {
        let cluster = TestCluster::start(3, 4).await;
        let revert = VolumeCommand::Revert { snapshot_name: "base".into(), is_forced: false };
        cluster.create_volume("disk").await;
        cluster.create_snapshot("disk", "base").await;
        cluster.change_volume("disk", revert.clone()).await.unwrap();
        cluster.create_snapshot("disk", "branch").await;

        for _ in 0..10 {
            cluster.change_volume("disk", revert.clone()).await.unwrap();
        }

        let volume = cluster.fetch_volume("disk").await;
        let list_chain =
            |top| (0..20).filter(|&id| volume.is_in_chain(LayerId::new(id), top)).collect();
        let chains: Vec<Vec<u32>> = volume.iter_top_layers().map(list_chain).collect();
        assert_eq!(chains, [vec![0, 13], vec![0], vec![0, 2]]);
        assert_eq!((volume.branches.len(), volume.attach_epoch.get()), (2, 26));
    })
    .await;
}

#[tokio::test(start_paused = true)]
async fn reaches_same_state_by_update_from_every_earlier_revision() {
    run_test(async {
        let cluster = TestCluster::start(3, 4).await;
        let mut earlier_states = Vec::new();
        for index in 0..100 {
            earlier_states.push(cluster.fetch_state().await);
            let name = format!("disk-{}", index % 7);
            if index >= 7 {
                cluster.change_volume(&name, DELETE).await.unwrap();
            }
            cluster.create_volume(&name).await;
            cluster.create_snapshot(&name, "snapshot").await;
            let setting = Setting::ReadCopies(index % 3 == 0);
            cluster.run_command(AdminCommand::ChangeSetting(setting)).await.unwrap();
        }

        for mut state in earlier_states {
            let request = FetchLatestState { known_revision: state.revision() };
            state.merge(cluster.0.call_leader(&request).await.unwrap().decode());
            assert_eq!(state, *cluster.log.borrow_state(), "request={request:?}");
        }
    })
    .await;
}

#[tokio::test(start_paused = true)]
async fn refuses_volume_deletion_by_node_or_gateway() {
    run_test(async {
        let cluster = TestCluster::start(3, 4).await;
        cluster.create_volume("disk").await;
        let command = AdminCommand::Volume { name: "disk".into(), command: DELETE };
        let request = Administer::new(7, command);

        for connection in
            Peer::new(&cluster.network, Role::Node, "node-0").cluster.connect_controllers()
        {
            let result = connection.call(&request).await;
            assert!(
                matches!(result, Err(RpcError::Refused(Refusal::PermissionDenied { .. }))),
                "result={result:?}"
            );
        }
        let result = cluster.create_session("gateway-0", 1).peer.call_leader(&request).await;
        assert!(matches!(result, Err(ControlError::PermissionDenied { .. })), "result={result:?}");
        cluster.fetch_volume("disk").await;
    })
    .await;
}

/// An open bug: see `journal/bugs/unbounded-revisions.md`.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "no group has stored the last 16384 changes")]
async fn accepts_any_number_of_changes_while_no_node_runs() {
    run_test(async {
        let mut cluster = TestCluster::start(3, 4).await;
        for node in &mut cluster.nodes {
            node.stop_tasks().await;
        }

        for index in 0..17_000 {
            cluster.create_volume(&format!("volume-{index}")).await;
        }
    })
    .await;
}
