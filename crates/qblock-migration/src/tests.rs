//! Every input here was written by the release that its name or its archive's name gives.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::Path;
use std::process::Command as Process;

use postcard::{from_bytes, take_from_bytes, to_stdvec};
use qblock_protocol::{self as live, NodeMode, VolumeId};
use redb::{ReadableDatabase, ReadableTable, TableDefinition};
use tempfile::TempDir;

use crate::machine::Command;
use crate::request::{AdminCommand, Detach, VolumeCommand};
use crate::state::{self, ClusterState, Holder, VolumeEntry};
use crate::{EarlierCatalog, convert_backup};

const GOLDEN_LOGS: [&str; 3] = [
    include_str!("../tests/golden/machine-v1.hex"),
    include_str!("../tests/golden/machine-v2.hex"),
    include_str!("../tests/golden/machine-v3.hex"),
];
/// The checksum and the format version.
const HEADER_BYTES: usize = 8;
const VOLUME_ID: VolumeId = VolumeId::new(1);

fn parse_body(line: &str) -> Vec<u8> {
    let parse_byte = |index| u8::from_str_radix(&line[index..index + 2], 16).unwrap();
    (2 * HEADER_BYTES..line.len()).step_by(2).map(parse_byte).collect()
}

/// Returns the results of a golden file's commands and of its last line, which is a snapshot.
fn load_golden_log(format_version: u32) -> [EarlierCatalog; 2] {
    let mut lines =
        Vec::from_iter(GOLDEN_LOGS[format_version as usize - 1].lines().map(parse_body));
    let decoded = EarlierCatalog::from_snapshot(format_version, &lines.pop().unwrap()).unwrap();
    let mut replayed = EarlierCatalog::default();
    lines.iter().for_each(|line| replayed.replay_command(line).unwrap());
    [replayed, decoded]
}

/// Returns the volume's claims as `GATEWAY=STATE`, and then its permitted gateways.
fn format_access(volume: &live::VolumeEntry) -> String {
    let claims = volume.claims.iter().map(|claim| format!("{}={}", claim.owner.name, claim.state));
    let permitted = volume.permitted_gateways.iter().map(|names| format!("permitted={names:?}"));
    Vec::from_iter(claims.chain(permitted)).join(" ").replace('"', "").replace("gateway-", "")
}

fn format_first_volume(catalog: &EarlierCatalog) -> String {
    format_access(&catalog.convert_state().state.volumes[0])
}

#[test]
fn reaches_snapshot_of_each_format_by_replaying_its_log() {
    for format_version in 1..=3 {
        let [replayed, decoded] = load_golden_log(format_version);

        assert_eq!(
            to_stdvec(&replayed.0),
            to_stdvec(&decoded.0),
            "format_version={format_version}"
        );
        assert_eq!(decoded.convert_state().state.volumes[0].snapshots[0].name, "s");
    }
}

#[test]
fn replays_forced_revert_of_format_1_without_fence_step_or_lock() {
    let [mut catalog, _] = load_golden_log(1);
    let previous = catalog.0.get_volume(VOLUME_ID).unwrap().clone();
    let revision = catalog.0.cluster().revision();
    let command = VolumeCommand::Revert { snapshot_name: "s".into(), is_forced: true };
    let request = (99u64, AdminCommand::Volume { name: "v".into(), command }, 0u64, None::<()>);
    let request = from_bytes(&to_stdvec(&request).unwrap()).unwrap();

    catalog.0.apply_command(Command::AdministerV1(request)).unwrap();

    let volume = catalog.0.get_volume(VOLUME_ID).unwrap();
    assert_eq!(
        (volume.revision, volume.attach_epoch),
        (revision.next(), previous.attach_epoch.next())
    );
    assert_eq!(volume.head_layer_id, previous.head_layer_id.next());
    assert_eq!(volume.locked_gateways, BTreeSet::new());
}

#[test]
fn converts_backups_of_formats_1_and_2() {
    let files = [
        include_str!("../tests/golden/backup-v1.hex"),
        include_str!("../tests/golden/backup-v2.hex"),
    ];
    for (format_version, file) in (1..).zip(files) {
        let body = parse_body(file.trim());
        let (_, bytes) = take_from_bytes::<u64>(&body).unwrap();

        let state = live::ClusterState::from(convert_backup(format_version, bytes).unwrap());

        let volume = state.find_volume("odd").unwrap();
        assert_eq!((volume.size_bytes, &*volume.snapshots[0].name), (500_000_000, "a"));
        assert_eq!(volume.limits.max_iops, (format_version == 2).then_some(5));
        assert_eq!(state.iter_nodes().count(), 3);
    }
}

fn read_commands(database_path: &Path) -> Vec<Vec<u8>> {
    let database = redb::Database::open(database_path).unwrap();
    let transaction = database.begin_read().unwrap();
    let table = transaction.open_table(TableDefinition::<u64, &[u8]>::new("entries")).unwrap();
    let commands = table.iter().unwrap().filter_map(|row| {
        let entry = row.unwrap().1;
        // The term, the leader, the index and the kind of payload.
        let ([.., kind], command) =
            take_from_bytes::<[u64; 4]>(&entry.value()[HEADER_BYTES..]).unwrap();
        (kind == 1).then(|| command.to_vec())
    });
    commands.collect()
}

/// Replays the committed log in a result of `scripts/generate-catalog-fixture`, and compares the
/// result with the backup that the release itself made.
fn replay_catalog_fixture(archive_name: &str, format_version: u32) -> EarlierCatalog {
    let directory = TempDir::new().unwrap();
    let archive = format!("{}/../qblock/tests/fixtures/{archive_name}", env!("CARGO_MANIFEST_DIR"));
    let mut tar = Process::new("tar");
    tar.args(["--extract", "--touch", "--file", &archive, "--exclude", "node-*"]);
    assert!(tar.current_dir(&directory).status().unwrap().success());
    let mut logs = [0, 1, 2].map(|index| {
        read_commands(&directory.path().join(format!("cluster/controller-{index}/data/raft.redb")))
    });
    logs.sort_by_key(Vec::len);
    let lengths = logs.each_ref().map(Vec::len);
    assert!(lengths.is_sorted_by(usize::lt), "lengths={lengths:?}");

    let mut catalog = EarlierCatalog::default();
    logs[1].iter().for_each(|command| catalog.replay_command(command).unwrap());

    let backup = fs::read(directory.path().join("expected/catalog")).unwrap();
    let (_, bytes) = take_from_bytes::<u64>(&backup[HEADER_BYTES..]).unwrap();
    let expected: state::StateUpdate = match format_version {
        2 => from_bytes::<state::StateUpdateV2>(bytes).unwrap().into(),
        _ => from_bytes(bytes).unwrap(),
    };
    assert_eq!(*catalog.0.cluster(), ClusterState::from(expected));
    catalog
}

fn assert_converted_access(catalog: &EarlierCatalog, expected: [(&str, &str); 9]) {
    let state = catalog.convert_state().state;
    let actual = BTreeMap::from_iter(state.volumes.iter().map(|it| (&*it.name, format_access(it))));
    assert_eq!(actual, expected.map(|(name, access)| (name, access.to_owned())).into());
    let transfers = state.volumes.iter().filter_map(|volume| {
        let transfer = volume.transfer.as_ref()?;
        Some((&*volume.name, transfer.source_name.as_deref(), &*transfer.destination_name))
    });
    assert_eq!(Vec::from_iter(transfers), [("migrating", Some("gateway-0"), "gateway-1")]);
    let mut claims = state.volumes.iter().flat_map(|volume| &volume.claims);
    assert!(claims.all(|claim| claim.client_history == live::ClientHistory::Reconnecting));
    let highest_revision = live::ClusterState::from(state).highest_revision();
    assert_eq!(highest_revision, catalog.0.cluster().revision());
}

#[test]
fn replays_refused_commands_and_converts_guests_of_format_3() {
    let catalog = replay_catalog_fixture("catalog-v3.tar.gz", 3);

    assert_converted_access(
        &catalog,
        [
            ("clone", ""),
            // The gateway had not yet released its attachment.
            ("closed", "0=writer"),
            ("displaced", "0=writer 2=displaced"),
            ("locked", "0=locked"),
            ("migrating", "0=writer 1=reader"),
            ("reused", "1=displaced"),
            ("reverted", "1=locked"),
            ("stopped", "2=writer"),
            ("written", "0=writer"),
        ],
    );
}

#[test]
fn replays_refused_commands_and_converts_guests_of_release_0_2() {
    let catalog = replay_catalog_fixture("catalog-0.2.0.tar.gz", 2);

    assert_converted_access(
        &catalog,
        [
            ("clone", "permitted={}"),
            ("closed", "0=writer permitted={0}"),
            ("displaced", "0=writer permitted={0}"),
            ("locked", "0=locked permitted={}"),
            ("migrating", "0=writer 1=reader permitted={0}"),
            ("reused", "permitted={}"),
            ("reverted", "1=locked permitted={}"),
            ("stopped", "2=writer permitted={2}"),
            ("written", "0=writer permitted={0}"),
        ],
    );
}

/// Returns a state of format 2 in which "g" holds the first volume, and `names` have it open.
fn open_first_volume(names: &[&str]) -> EarlierCatalog {
    let [mut catalog, _] = load_golden_log(2);
    for name in names {
        let holder = Holder { name: (*name).into(), session_id: 3 };
        let report = from_bytes(&to_stdvec(&(holder, 1u64, vec![VOLUME_ID])).unwrap()).unwrap();
        catalog.0.apply_command(Command::SetOpenVolumesV2 { report, is_gateway: true }).unwrap();
    }
    catalog
}

fn detach_holder(catalog: &mut EarlierCatalog, is_clean: bool) {
    let VolumeEntry { holder, attach_epoch, .. } = catalog.0.get_volume(VOLUME_ID).unwrap().clone();
    let detach = Detach { volume_id: VOLUME_ID, holder: holder.unwrap(), attach_epoch, is_clean };
    catalog.0.apply_command(Command::Detach(detach)).unwrap();
}

/// Returns `catalog` without the evidence of its log.
fn compact_log(catalog: &EarlierCatalog) -> EarlierCatalog {
    let mut compacted = catalog.clone();
    compacted.0.upgrade.evidence.clean_attachments.clear();
    compacted
}

#[test]
fn displaces_every_gateway_of_format_2_except_known_writer() {
    let mut catalog = open_first_volume(&["g", "i"]);
    assert_eq!(format_first_volume(&compact_log(&catalog)), "g=writer i=displaced permitted={g}");

    detach_holder(&mut catalog, true);

    assert_eq!(format_first_volume(&catalog), "g=writer i=displaced permitted={g}");
    assert_eq!(format_first_volume(&compact_log(&catalog)), "g=displaced i=displaced permitted={}");
}

#[test]
fn does_not_take_only_open_gateway_of_format_2_for_writer() {
    let mut catalog = open_first_volume(&["i"]);

    detach_holder(&mut catalog, true);

    assert_eq!(format_first_volume(&catalog), "i=reader permitted={g}");
    assert_eq!(format_first_volume(&compact_log(&catalog)), "i=reader permitted={}");
}

#[test]
fn makes_last_holder_of_format_1_a_lost_writer() {
    let [mut catalog, decoded] = load_golden_log(1);
    assert_eq!(format_first_volume(&decoded), "g=writer permitted={g}");

    detach_holder(&mut catalog, true);

    assert_eq!(format_first_volume(&catalog), "g=writer permitted={g}");
    assert_eq!(format_first_volume(&compact_log(&catalog)), "permitted={}");
}

#[test]
fn applies_deferred_removal_without_issuing_revision() {
    let [mut catalog, _] = load_golden_log(3);
    let (author_name, node_name) = ("admin".into(), "b".into());
    let removal = Command::DeferRemoval { request_id: 99, author_name, node_name };
    catalog.0.apply_command(Command::Version3(removal.into())).unwrap();

    let state = live::ClusterState::from(catalog.convert_state().state);

    let removed = state.iter_nodes().filter(|node| node.mode == NodeMode::Removed);
    assert_eq!(BTreeSet::from_iter(removed.map(|node| &*node.name)), ["b"].into());
    assert!(state.revocations().contains(live::Role::Node, "b"));
    assert_eq!(state.highest_revision(), catalog.0.cluster().revision());
}
