use std::collections::BTreeSet;
use std::time::Duration;

use qblock_protocol::message::control::{
    AdminCommand, Administer, Attach, Detach, HoldScope, NodeDescription, OpenTarget, PoolCommand,
    ReportOpenVolumes, Setting, VolumeCommand,
};
use qblock_protocol::message::session::{LogPosition, Witness};
use qblock_protocol::{
    AttachEpoch, GroupEpoch, GroupId, Holder, Incarnation, Member, NodeId, VolumeEntry, VolumeId,
};

use super::version_1::AdminRequestV1;
use super::{
    AdminRequest, Command, NodeRegistration, StateMachine, StateMachineV1, StateMachineV2,
};
use crate::encoding::{decode_and_migrate, decode_value, encode_as_hex, encode_value, parse_hex};

/// Returns commands that together fill every collection of the state.
fn create_commands() -> Vec<Command> {
    let registrations = ["a", "b", "c"].map(|name| {
        let [name, address, host, rack] = [name; 4].map(String::from);
        let description = NodeDescription::new(address, host, rack, 1 << 30);
        Command::RegisterNode {
            name,
            request: NodeRegistration { request_id: 1, replaces: None, description },
        }
    });
    let session = Holder { name: "e".into(), session_id: 9 };
    let change_volume = |command| AdminCommand::Volume { name: "v".into(), command };
    let admin_commands = [
        AdminCommand::CreateVolume {
            name: "v".into(),
            size_bytes: 4096,
            is_multi_attach: false,
            is_incomplete: false,
        },
        change_volume(VolumeCommand::CreateSnapshot { snapshot_name: "s".into() }),
        change_volume(VolumeCommand::Revert { snapshot_name: "s".into(), is_forced: false }),
        change_volume(VolumeCommand::Clone {
            snapshot_name: "s".into(),
            clone_name: "w".into(),
            is_multi_attach: true,
        }),
        change_volume(VolumeCommand::Transfer { gateway_name: "h".into() }),
        AdminCommand::ChangeSetting(Setting::HighWater(0.9)),
        AdminCommand::Pool {
            name: "p".into(),
            command: PoolCommand::Create { quota_bytes: 1 << 20 },
        },
        change_volume(VolumeCommand::Set {
            max_iops: Some(5),
            max_bandwidth: None,
            pool: Some(Some("p".into())),
        }),
        AdminCommand::Volume {
            name: "w".into(),
            command: VolumeCommand::CreateTemporarySnapshot {
                snapshot_name: "t".into(),
                owner: session.clone(),
            },
        },
        AdminCommand::CreateHold {
            scope: HoldScope::Rack("a".into()),
            duration: Duration::from_secs(60),
        },
    ];
    let mut commands = Vec::from(registrations);
    commands.push(Command::PlaceGroups(vec![[1, 2, 3].map(NodeId::new)]));
    commands.push(Command::RaiseEpochs {
        sender: None,
        groups: vec![(GroupId::ZERO, GroupEpoch::new(1))],
    });
    let stored_fence = Some((VolumeId::new(1), AttachEpoch::new(1)));
    commands.extend((0..).zip(admin_commands).map(|(request_id, command)| {
        let request = Administer { stored_fence, ..Administer::new(request_id, command) };
        Command::Administer(AdminRequest {
            request,
            unix_seconds: 1000,
            silent_names: BTreeSet::new(),
        })
    }));
    commands.extend([2, 3].map(|epoch| {
        let holder = Holder { name: "g".into(), session_id: epoch.into() };
        Command::Attach(Attach {
            volume_id: VolumeId::new(1),
            holder,
            expected_epoch: AttachEpoch::new(epoch),
        })
    }));
    let report = ReportOpenVolumes {
        holder: session,
        sequence: 1,
        origins: [].into(),
        targets: [(VolumeId::new(2), OpenTarget::Head)].into(),
    };
    commands.extend([
        Command::SetOpenVolumes { report, is_gateway: true },
        Command::SetPoolUsage(vec![("p".into(), 2 << 20)]),
        Command::SetGatewayPresence { name: "g".into(), is_present: true },
    ]);
    let member = Member { node_id: NodeId::new(1), incarnation: Incarnation::new(1) };
    commands
        .push(Command::RecordWitnesses(vec![Witness { member, position: LogPosition::default() }]));
    commands.into_iter().map(|command| Command::Version3(Box::new(command))).collect()
}

fn apply_commands(commands: Vec<Command>) -> StateMachine {
    let mut machine = StateMachine::default();
    for command in commands {
        machine.apply_command(command).unwrap();
    }
    machine
}

/// The file has one line for each command, and a last line for the resulting state.
#[test]
fn encodes_commands_and_their_result_as_in_format_version_3() {
    let mut lines: Vec<_> = create_commands().iter().map(encode_as_hex).collect();
    lines.push(encode_as_hex(&apply_commands(create_commands())));

    let actual = lines.join("\n") + "\n";
    let path = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/golden/machine-v3.hex");
    if std::env::var_os("QBLOCK_UPDATE_GOLDEN").is_some() {
        std::fs::write(path, &actual).unwrap();
    }
    assert!(actual == std::fs::read_to_string(path).unwrap(), "actual:\n{actual}");
}

/// `text` has one line for each command, and a last line for the resulting state.
fn assert_replay_reaches_migrated_snapshot(text: &str) {
    let mut lines: Vec<_> = text.lines().map(parse_hex).collect();
    let migrated: StateMachine =
        decode_and_migrate(&lines.pop().unwrap(), StateMachineV1::into, StateMachineV2::into)
            .unwrap();

    let replayed = apply_commands(lines.iter().map(|line| decode_value(line).unwrap()).collect());

    assert_eq!(encode_as_hex(&replayed), encode_as_hex(&migrated));
    assert_eq!(migrated.state().find_volume("v").unwrap().snapshots[0].name, "s");
}

#[test]
fn reaches_migrated_snapshot_by_replaying_log_of_format_version_1() {
    assert_replay_reaches_migrated_snapshot(include_str!("../../tests/golden/machine-v1.hex"));
}

#[test]
fn reaches_migrated_snapshot_by_replaying_log_of_format_version_2() {
    assert_replay_reaches_migrated_snapshot(include_str!("../../tests/golden/machine-v2.hex"));
}

#[test]
fn keeps_last_attachment_after_detach_unless_command_has_format_version_2() {
    for (is_clean, is_version_3) in [(true, true), (false, true), (true, false), (false, false)] {
        let mut machine = apply_commands(create_commands());
        let volume_id = VolumeId::new(1);
        let (holder, attach_epoch) =
            (Holder { name: "g".into(), session_id: 3 }, AttachEpoch::new(4));
        let command =
            Command::Detach(Detach { volume_id, holder: holder.clone(), attach_epoch, is_clean });
        let command = if is_version_3 { Command::Version3(Box::new(command)) } else { command };

        machine.apply_command(command).unwrap();

        let volume = machine.get_volume(volume_id).unwrap();
        assert_eq!(volume.holder, None);
        assert_eq!(volume.get_last_attachment(), is_version_3.then_some((&holder, attach_epoch)));
    }
}

#[test]
fn replays_forced_revert_of_format_version_1_without_fence_step_or_lock() {
    let mut machine = apply_commands(create_commands());
    let previous = machine.state().find_volume("v").unwrap().clone();
    let revision = machine.cluster().revision();
    let command = VolumeCommand::Revert { snapshot_name: "s".into(), is_forced: true };
    let command = AdminCommand::Volume { name: "v".into(), command };
    let request =
        AdminRequestV1 { request_id: 99, command, unix_seconds: 0, silent_attachment: None };

    machine.apply_command(Command::AdministerV1(request)).unwrap();

    let volume = machine.state().find_volume("v").unwrap();
    assert_eq!(
        (volume.revision, volume.attach_epoch),
        (revision.next(), previous.attach_epoch.next())
    );
    assert_eq!(volume.head_layer_id, previous.head_layer_id.next());
    assert_eq!(volume.locked_gateways, BTreeSet::new());
}

/// Returns a state of format version 2 after a full stop. Gateways "g" and "i" had volume 1 open, and
/// "g" held it.
fn create_stopped_machine_v2(is_detached: bool) -> StateMachine {
    let mut machine = apply_commands(create_commands());
    let volume_id = VolumeId::new(1);
    let [holder, other] = ["g", "i"].map(|name| Holder { name: name.into(), session_id: 3 });
    for session in [&holder, &other] {
        let report = decode_value(&encode_value(&(session, 1u64, vec![volume_id]))).unwrap();
        machine.apply_command(Command::SetOpenVolumesV2 { report, is_gateway: true }).unwrap();
    }
    if is_detached {
        let detach =
            Detach { volume_id, holder, attach_epoch: AttachEpoch::new(4), is_clean: true };
        machine.apply_command(Command::Detach(detach)).unwrap();
    }
    machine
}

#[test]
fn displaces_every_gateway_of_format_version_2_except_known_writer() {
    for (is_detached, is_log_compacted, expected_names) in
        [(true, false, vec!["i"]), (false, true, vec!["i"]), (true, true, vec!["g", "i"])]
    {
        let mut replayed = create_stopped_machine_v2(is_detached);
        let mut compacted: StateMachine = decode_value(&encode_value(&replayed)).unwrap();
        let leader = if is_log_compacted { &compacted } else { &replayed };
        let command = Command::Version3(Box::new(leader.plan_upgrade().unwrap()));

        replayed.apply_command(command.clone()).unwrap();
        replayed.apply_command(command.clone()).unwrap();
        compacted.apply_command(command).unwrap();

        let sessions = &replayed.get_volume(VolumeId::new(1)).unwrap().displaced_sessions;
        assert_eq!(Vec::from_iter(sessions.keys().map(|session| &session.name)), expected_names);
        assert!(sessions.values().all(|&epoch| epoch == AttachEpoch::new(5)));
        assert_eq!(encode_as_hex(&replayed), encode_as_hex(&compacted));
    }
}

#[test]
fn excludes_other_writers_after_upgrade_until_gateway_attaches_again() {
    let (mut machine, volume_id) = (create_stopped_machine_v2(true), VolumeId::new(1));
    let list_excluding_names = |machine: &StateMachine| {
        Vec::from_iter(machine.list_names(volume_id, |record| record.excludes_other_writers()))
    };

    machine.apply_command(Command::Version3(Box::new(machine.plan_upgrade().unwrap()))).unwrap();
    assert_eq!(list_excluding_names(&machine), ["g"]);

    let holder = Holder { name: "g".into(), session_id: 4 };
    let expected_epoch = machine.get_volume(volume_id).unwrap().attach_epoch;
    let attach = Command::AttachWriter {
        request: Attach { volume_id, holder, expected_epoch },
        is_gateway: true,
        silent_sessions: BTreeSet::new(),
    };
    machine.apply_command(Command::Version3(Box::new(attach))).unwrap();
    assert!(list_excluding_names(&machine).is_empty());
}

#[test]
fn excludes_other_writers_after_upgrade_for_only_gateway_if_log_lacks_writer() {
    let (mut machine, volume_id) = (create_stopped_machine_v2(true), VolumeId::new(1));
    machine.open_volumes.remove_sessions(|session| session.name == "i");
    let mut machine: StateMachine = decode_value(&encode_value(&machine)).unwrap();

    machine.apply_command(Command::Version3(Box::new(machine.plan_upgrade().unwrap()))).unwrap();

    let names = machine.list_names(volume_id, |record| record.excludes_other_writers());
    assert_eq!(Vec::from_iter(names), ["g"]);
    assert!(machine.get_volume(volume_id).unwrap().is_open_after_detach);
}

#[test]
fn infers_no_writer_after_upgrade_if_last_attachment_belongs_to_import() {
    for (is_import, is_attached_again, expected_names) in
        [(true, false, vec![]), (true, true, vec!["i"]), (false, false, vec![])]
    {
        let (mut machine, volume_id) = (create_stopped_machine_v2(false), VolumeId::new(1));
        machine.open_volumes.remove_sessions(|session| session.name == "g");
        let set_incomplete = |machine: &mut StateMachine, is_incomplete| {
            let volume = machine.get_volume(volume_id).unwrap().clone();
            machine.state.publish_volumes([VolumeEntry { is_incomplete, ..volume }]);
        };
        let detach_holder = |machine: &mut StateMachine, is_clean| {
            let volume = machine.get_volume(volume_id).unwrap();
            let (holder, attach_epoch) = (volume.holder.clone().unwrap(), volume.attach_epoch);
            let detach = Detach { volume_id, holder, attach_epoch, is_clean };
            machine.apply_command(Command::Detach(detach)).unwrap();
        };
        set_incomplete(&mut machine, is_import);
        detach_holder(&mut machine, true);
        set_incomplete(&mut machine, false);
        if is_attached_again {
            let holder = Holder { name: "i".into(), session_id: 3 };
            let expected_epoch = machine.get_volume(volume_id).unwrap().attach_epoch;
            let request = Attach { volume_id, holder, expected_epoch };
            machine.apply_command(Command::Attach(request)).unwrap();
            detach_holder(&mut machine, false);
        }

        let upgrade = machine.plan_upgrade().unwrap();
        machine.apply_command(Command::Version3(Box::new(upgrade))).unwrap();

        let names = machine.list_names(volume_id, |record| record.excludes_other_writers());
        assert_eq!(Vec::from_iter(names), expected_names, "is_import={is_import}");
    }
}

#[test]
fn counts_volume_of_format_version_1_as_open_until_unlock() {
    for (text, is_open_expected) in [
        (include_str!("../../tests/golden/machine-v1.hex"), true),
        (include_str!("../../tests/golden/machine-v2.hex"), false),
    ] {
        let mut lines: Vec<_> = text.lines().map(parse_hex).collect();
        let migrated: StateMachine =
            decode_and_migrate(&lines.pop().unwrap(), StateMachineV1::into, StateMachineV2::into)
                .unwrap();
        let commands = lines.iter().map(|line| decode_value(line).unwrap());
        for mut machine in [migrated, apply_commands(commands.collect())] {
            let is_open = |machine: &StateMachine| {
                let volume = machine.state().find_volume("v").unwrap();
                let volume = VolumeEntry { holder: None, ..VolumeEntry::clone(volume) };
                machine.check_closed(&volume, OpenTarget::Head).is_err()
            };
            let unlock = AdminCommand::Volume { name: "v".into(), command: VolumeCommand::Unlock };
            let unlock = Command::Administer(AdminRequest {
                request: Administer::new(99, unlock),
                unix_seconds: 0,
                silent_names: BTreeSet::new(),
            });

            let upgrade = machine.plan_upgrade().unwrap();
            machine.apply_command(Command::Version3(Box::new(upgrade))).unwrap();
            assert_eq!(is_open(&machine), is_open_expected);

            let (mut deleting, name) = (machine.clone(), String::from("idle-gateway"));
            let volume = machine.state().find_volume("v").unwrap();
            deleting.gateway_names.insert(name.clone());
            deleting.delete_volume(VolumeEntry::clone(machine.state().find_volume("w").unwrap()));
            deleting.record_former_name(volume);
            deleting.delete_volume(VolumeEntry::clone(volume));
            let successor = VolumeEntry { name: "v".into(), ..VolumeEntry::default() };
            let is_refused =
                deleting.iter_former_users(&successor).any(|(user, _)| user.name == name);
            assert_eq!(is_refused, is_open_expected);

            machine.apply_command(Command::Version3(Box::new(unlock))).unwrap();
            assert!(!is_open(&machine));
        }
    }
}

#[test]
fn rebuilds_indexes_from_snapshot() {
    let machine = apply_commands(create_commands());

    let decoded: StateMachine = decode_value(&encode_value(&machine)).unwrap();

    let state = decoded.state();
    let clones = state.iter_clones(state.find_volume("v").unwrap().volume_id);
    assert_eq!(Vec::from_iter(clones.map(|clone| &clone.name)), ["w"]);
    assert_eq!((state.catalog_entry_count(), state.get_group_count(NodeId::new(1))), (5, 1));
    assert_eq!(encode_value(&decoded), encode_value(&machine));
}
