//! A controller that applies only effects must reach the state of the one that ran the commands.

use std::time::Duration;

use qblock_audit::Event;
use qblock_encoding::{decode_value, encode_value};
use qblock_protocol::message::control::{
    AdminCommand, Administer, HoldScope, NodeDescription, PoolCommand, Setting, VolumeCommand,
};
use qblock_protocol::{
    AttachEpoch, ClusterState, ClusterVersion, GroupId, HistoryId, Holder, LayerId,
    MAX_CATALOG_BYTES, NodeId, Revision, Role, Snapshot, StateUpdate, VolumeEntry, VolumeId,
};
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use super::{AdminRequest, Command, NodeRegistration, Output, StateMachine, Survey};

const NAMES: [&str; 3] = ["a", "b", "c"];

fn list_initial_commands() -> Vec<Command> {
    let registrations = NAMES.map(|name| {
        let [name, address, host, rack] = [name; 4].map(String::from);
        let description = NodeDescription {
            address,
            host,
            rack,
            quota_bytes: 1 << 30,
            is_host_default: false,
            is_rack_default: false,
        };
        let request = NodeRegistration { request_id: 1, replaces: None, description };
        Command::RegisterNode { name, request }
    });
    let placement = Command::PlaceGroups {
        replica_sets: vec![[1, 2, 3].map(NodeId::new)],
        cluster_version: ClusterVersion::V5,
    };
    [Command::StartHistory(HistoryId::new(1))]
        .into_iter()
        .chain(registrations)
        .chain([placement])
        .collect()
}

fn generate_admin_command(rng: &mut SmallRng) -> AdminCommand {
    let [name, other] = [(); 2].map(|()| String::from(*NAMES.choose(rng).unwrap()));
    let scope = HoldScope::Rack(name.clone());
    let command = match rng.random_range(0..14) {
        0..3 => {
            let (is_multi_attach, is_incomplete) = (false, false);
            return AdminCommand::CreateVolume {
                name,
                size_bytes: 4096,
                is_multi_attach,
                is_incomplete,
            };
        }
        3 => return AdminCommand::CreateHold { scope, duration: Duration::from_secs(60) },
        4 => return AdminCommand::ReleaseHold { scope },
        5 => return AdminCommand::ChangeSetting(Setting::ReadCopies(rng.random())),
        6 => return AdminCommand::Pool { name, command: PoolCommand::Create { quota_bytes: 0 } },
        7 => return AdminCommand::Revoke { role: Role::Gateway, name },
        8 => VolumeCommand::CreateSnapshot { snapshot_name: other },
        9 => {
            let owner = Holder { name: other.clone(), session_id: 1 };
            VolumeCommand::CreateTemporarySnapshot { snapshot_name: other, owner }
        }
        10 => VolumeCommand::DeleteSnapshot { snapshot_name: other },
        11 => VolumeCommand::Clone {
            snapshot_name: name.clone(),
            clone_name: other,
            is_multi_attach: false,
        },
        _ => VolumeCommand::Delete { is_forced: true },
    };
    AdminCommand::Volume { name, command }
}

fn generate_command(machine: &StateMachine, rng: &mut SmallRng) -> Command {
    let (state, revision) = (machine.cluster(), machine.cluster().revision());
    let (name, request_id) = (String::from(*NAMES.choose(rng).unwrap()), rng.random());
    if machine.check_not_lost().is_err() {
        if revision.get() % (1 << Revision::BITS_PER_REBUILD) > 0 {
            return Command::BeginRebuild { request_id, highest_revision: revision };
        }
        let update = StateUpdate { revision: revision.next(), ..state.clone().into() };
        return Command::Restore(Box::new(update.into()));
    }
    match rng.random_range(0..100) {
        0 => Command::CheckRevision { node_name: name, revision: revision.next() },
        1 => Command::RaiseClusterVersion(ClusterVersion::default()),
        2..10 => Command::SetGatewayPresence { name, is_present: rng.random() },
        10..25 => Command::SetDistributedRevision(revision),
        25..35 => Command::ClearReleasedNames(revision),
        35..40 => {
            let groups = vec![(GroupId::ZERO, state.get_group(GroupId::ZERO).unwrap().epoch)];
            Command::RaiseEpochs { sender: None, groups }
        }
        _ => {
            let stored_fence = state.find_volume(&name).map(|it| (it.volume_id, AttachEpoch::MAX));
            let command = generate_admin_command(rng);
            let request = Administer { stored_fence, ..Administer::new(request_id, command) };
            let request = AdminRequest {
                mirror_condition: None,
                request,
                options: Default::default(),
                unix_seconds: 1000,
                survey: Survey::default(),
                audit_event: None,
            };
            Command::AdministerAs { author_name: "admin".into(), request }
        }
    }
}

/// Returns the stored state, and what its indexes answer.
fn describe_machine(machine: &StateMachine) -> impl PartialEq + use<> {
    let state = machine.state();
    let volumes = NAMES.map(|name| {
        let volume = state.find_volume(name)?;
        Some((volume.volume_id, state.iter_clones(volume.volume_id).count()))
    });
    let counts = (state.catalog_bytes(), state.iter_volumes_with_intents().count());
    let sizes = (state.estimate_encoded_bytes(), state.get_group_count(NodeId::new(1)));
    (encode_value(machine), volumes, counts, sizes)
}

/// Returns the size of the effect.
fn copy_effect(leader: &mut StateMachine, follower: &mut StateMachine) -> usize {
    let bytes = encode_value(&leader.take_effect(follower));
    follower.apply_effect(decode_value(&bytes).unwrap());
    bytes.len()
}

#[test]
fn reaches_leader_state_from_effects_and_from_snapshot() {
    let (mut rebuild_count, mut deletion_count) = (0, 0);
    for seed in 0..20 {
        let mut rng = SmallRng::seed_from_u64(seed);
        let (mut leader, mut follower) = (StateMachine::default(), StateMachine::default());
        let mut initial_commands = list_initial_commands().into_iter();
        for step in 0..100 {
            let mut client_state = follower.cluster().clone();
            leader.start_recording();
            for _ in 0..rng.random_range(1..4) {
                let command = initial_commands.next();
                let command = command.unwrap_or_else(|| generate_command(&leader, &mut rng));
                let result = leader.apply_command(command);
                rebuild_count += usize::from(matches!(result, Ok(Output::Revision(_))));
            }

            copy_effect(&mut leader, &mut follower);

            let restarted = decode_value(&encode_value(&follower)).unwrap();
            for machine in [&follower, &restarted] {
                assert!(
                    describe_machine(machine) == describe_machine(&leader),
                    "seed={seed} step={step}"
                );
            }
            if let Some(update) = follower.state().create_recent_update(client_state.revision()) {
                deletion_count += usize::from(update.deleted_volumes.is_some());
                client_state.merge(update);
                assert_eq!(client_state, *leader.cluster(), "seed={seed} step={step}");
            }
        }
    }
    assert!(rebuild_count > 0 && deletion_count > 0, "{rebuild_count} {deletion_count}");
}

fn create_snapshot(index: u32) -> Snapshot {
    Snapshot {
        name: format!("hourly-20270109T{index:06}Z"),
        layer_id: LayerId::new(index),
        size_bytes: 100 << 30,
        created_unix_seconds: 1_800_000_000,
        ..Snapshot::default()
    }
}

#[test]
fn creates_deltas_for_each_earlier_revision_and_each_entry_since_then() {
    let (mut rng, mut machine) = (SmallRng::seed_from_u64(1), StateMachine::default());
    let (mut volume, mut states) = (VolumeEntry::default(), vec![ClusterState::default()]);
    let (mut delta_count, mut whole_count) = (0, 0);
    for index in 0..50 {
        match rng.random_range(0..4) {
            0 => volume.snapshots.retain(|_| rng.random_ratio(4, 5)),
            1 => volume.size_bytes += 1,
            _ => volume.snapshots.push(create_snapshot(index)),
        }
        machine.state.publish_volumes([volume.clone()]);
        for (state_index, state) in states.iter().enumerate() {
            let (mut state, later) = (state.clone(), states[state_index..].choose(&mut rng));
            let mut update = machine.cluster().create_update(state.revision());
            machine.state().omit_known_snapshots(&mut update);
            delta_count += update.volume_deltas.len();
            whole_count += update.volumes.len();

            state.merge(later.unwrap().select_entries([], [volume.volume_id]));
            state.merge(update);

            assert_eq!(state, *machine.cluster(), "index={index} state_index={state_index}");
        }
        states.push(machine.cluster().clone());
    }
    assert!(delta_count > 300 && whole_count > 300, "{delta_count} {whole_count}");
}

/// Returns a machine with `volume_count` volumes of 42 snapshots each.
fn create_large_catalog(volume_count: u32) -> StateMachine {
    let mut machine = StateMachine::default();
    list_initial_commands().into_iter().for_each(|it| drop(machine.apply_command(it).unwrap()));
    let snapshots = Vec::from_iter((1000..1042).map(create_snapshot));
    machine.state.publish_volumes((1..=volume_count).map(|index| VolumeEntry {
        volume_id: VolumeId::new(index),
        name: format!("workstation-{index:05}"),
        size_bytes: 100 << 30,
        head_layer_id: LayerId::new(1042),
        snapshots: snapshots.clone(),
        ..VolumeEntry::default()
    }));
    machine
}

fn create_volume_command(request_id: u64, command: VolumeCommand) -> Command {
    let command = AdminCommand::Volume { name: "workstation-00001".into(), command };
    let request = Administer::new(request_id, command);
    let request = AdminRequest {
        mirror_condition: None,
        request,
        options: Default::default(),
        unix_seconds: 1_800_000_000,
        survey: Survey::default(),
        audit_event: None,
    };
    Command::AdministerAs { author_name: "admin".into(), request }
}

#[test]
fn logs_and_distributes_each_change_of_a_large_catalog_in_300_bytes() {
    let mut leader = create_large_catalog(100);
    let (mut follower, mut state) = (leader.clone(), leader.cluster().clone());
    let [new_name, old_name] = [1042, 1000].map(|index| create_snapshot(index).name);
    let commands = [
        create_volume_command(1, VolumeCommand::CreateSnapshot { snapshot_name: new_name }),
        create_volume_command(2, VolumeCommand::DeleteSnapshot { snapshot_name: old_name }),
        Command::SetDistributedRevision(Revision::MAX),
    ];
    for command in commands {
        leader.start_recording();
        leader.apply_command(command).unwrap();

        let effect_bytes = copy_effect(&mut leader, &mut follower);
        let mut update = follower.state().create_recent_update(state.revision()).unwrap();
        follower.state().omit_known_snapshots(&mut update);

        let sizes = [effect_bytes, encode_value(&update).len()];
        assert!(sizes.iter().all(|&bytes| bytes <= 300), "sizes={sizes:?}");
        assert_eq!(state.merge(update).volumes.len(), 1);
        assert!(state == *leader.cluster());
    }
}

#[test]
fn accepts_420_000_snapshots_and_refuses_growth_at_limit_of_bytes() {
    let mut machine = create_large_catalog(10_000);
    let create_snapshot = |request_id: u64| {
        let snapshot_name = request_id.to_string();
        create_volume_command(request_id, VolumeCommand::CreateSnapshot { snapshot_name })
    };
    let free_bytes = MAX_CATALOG_BYTES - machine.state().catalog_bytes();
    assert!(free_bytes > MAX_CATALOG_BYTES / 5, "the status would warn: free_bytes={free_bytes}");
    machine.apply_command(create_snapshot(1)).unwrap();
    let name = "x".repeat(free_bytes as usize);
    machine.state.publish_volumes([VolumeEntry { name, ..VolumeEntry::default() }]);

    let error = machine.apply_command(create_snapshot(2)).unwrap_err();

    assert!(error.to_string().contains("the catalog has reached its limit"), "error={error}");
    let deletion = VolumeCommand::DeleteSnapshot { snapshot_name: "1".into() };
    machine.apply_command(create_volume_command(3, deletion)).unwrap();
}

#[test]
fn applies_effect_that_no_command_of_this_build_has() {
    let (mut leader, mut follower) = (StateMachine::default(), StateMachine::default());
    let volume = VolumeEntry { name: "name with @".into(), ..VolumeEntry::default() };
    leader.start_recording();
    leader.state.publish_volumes([volume.clone()]);

    copy_effect(&mut leader, &mut follower);

    assert!(follower.state().find_volume(&volume.name).is_some());
}

#[test]
fn replicates_one_audit_line_for_each_request_until_its_removal() {
    let mut leader = create_large_catalog(2);
    let mut follower = leader.clone();
    let mut apply_request = |request_id, snapshot_name: &str| {
        let snapshot_name = snapshot_name.into();
        let mut command =
            create_volume_command(request_id, VolumeCommand::CreateSnapshot { snapshot_name });
        let Command::AdministerAs { request, .. } = &mut command else { unreachable!() };
        request.audit_event = Some(Event::new("snapshot.create", None).into());
        leader.start_recording();
        leader.apply_command(command).ok();
        copy_effect(&mut leader, &mut follower);
    };

    apply_request(1, "a");
    apply_request(1, "a");
    apply_request(2, "a");

    let (text, last_sequence) = follower.join_audit_lines(0).unwrap();
    let are_successes = Vec::from_iter(text.lines().map(|line| line.contains(r#""result":"ok""#)));
    assert_eq!(are_successes, [true, false], "text={text}");
    follower.apply_command(Command::AddAuditLine("later\n".into())).unwrap();
    follower.apply_command(Command::RemoveAuditLines { last_sequence }).unwrap();
    assert_eq!(follower.join_audit_lines(0), Some(("later\n".into(), last_sequence + 1)));
}
