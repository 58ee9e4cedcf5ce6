use bytes::Bytes;
use proptest::collection::vec;
use proptest::prelude::{ProptestConfig, Strategy, any, prop_oneof, proptest};
use proptest::sample::{Index, select};
use proptest::test_runner::RngSeed;
use qblock_protocol::SnapshotIdentity;

use super::{Base, Change, Header, StreamError, StreamReader, StreamWriter};

const END_FRAME_BYTES: usize = 21;

fn create_header() -> Header {
    Header {
        snapshot_name: "night \"2\"".into(),
        size_bytes: 1 << 20,
        created_unix_seconds: 1_800_000_000,
        is_multi_attach: false,
        identity: SnapshotIdentity { snapshot_id: u64::MAX, content_id: 7 },
        base: Some(Base { name: "disk@night 1".into(), content_id: 5, is_parent: false }),
    }
}

fn encode_stream(changes: &[Change]) -> Vec<u8> {
    let mut writer = StreamWriter::new(Vec::new(), &create_header()).unwrap();
    changes.iter().for_each(|change| writer.write_change(change).unwrap());
    writer.finish().unwrap()
}

fn decode_stream(bytes: &[u8]) -> Result<(Header, Vec<Change>), StreamError> {
    let ((mut reader, header), mut changes) = (StreamReader::new(bytes)?, Vec::new());
    while let Some(change) = reader.read_change()? {
        changes.push(change);
    }
    Ok((header, changes))
}

fn generate_changes() -> impl Strategy<Value = Vec<Change>> {
    vec((0..1000u64, any::<bool>(), vec(any::<u8>(), 1..40)), 0..8).prop_map(|specifications| {
        let mut end = 0;
        let changes = specifications.into_iter().map(|(gap, has_data, data)| {
            let (offset, length) = (end + gap, data.len() as u32);
            end = offset + u64::from(length);
            Change { offset, length, parts: Vec::from_iter(has_data.then(|| Bytes::from(data))) }
        });
        changes.collect()
    })
}

/// Backups outlive releases. A new format version needs a second file.
#[test]
fn reads_and_writes_golden_stream() {
    let changes = [
        Change { offset: 512, length: 4, parts: vec!["data".into()] },
        Change { offset: 65536, length: 65536, parts: Vec::new() },
    ];
    let golden = include_bytes!("version-1.stream");

    assert_eq!(decode_stream(golden).unwrap(), (create_header(), changes.to_vec()));
    assert_eq!(encode_stream(&changes), golden);
}

#[test]
fn refuses_changes_that_overlap_or_leave_snapshot() {
    let create_change = |offset, length| Change { offset, length, parts: Vec::new() };
    for changes in [
        vec![create_change(0, 2), create_change(1, 1)],
        vec![create_change((1 << 20) - 1, 2)],
        vec![create_change(u64::MAX, 1)],
        vec![create_change(0, 0)],
        vec![create_change(0, u32::MAX)],
    ] {
        let result = decode_stream(&encode_stream(&changes));

        assert!(matches!(result, Err(StreamError::Damaged { .. })), "changes={changes:?}");
    }
}

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..ProptestConfig::default() })]

    #[test]
    fn decodes_what_was_encoded(changes in generate_changes()) {
        assert_eq!(decode_stream(&encode_stream(&changes)).unwrap(), (create_header(), changes));
    }

    #[test]
    fn accepts_only_ascending_changes_of_snapshot_among_frames_with_valid_checksums(
        frames in vec(
            (
                select(b"DDZZEHx".to_vec()),
                prop_oneof![0..100u64, (1 << 20) - 50..(1u64 << 20) + 50, u64::MAX - 50..],
                0..50u32,
            ),
            0..4,
        ),
    ) {
        let mut writer = StreamWriter::new(Vec::new(), &create_header()).unwrap();
        for (kind, offset, length) in frames {
            let data = b"DH".contains(&kind).then(|| Bytes::from(vec![1; length as usize]));
            writer.write_frame(kind, offset, length, data.as_slice()).unwrap();
        }

        let changes = decode_stream(&writer.finish().unwrap()).map_or(Vec::new(), |it| it.1);

        assert!(changes.iter().all(|change| change.length > 0 && change.get_end() <= 1 << 20));
        assert!(changes.windows(2).all(|pair| pair[0].get_end() <= pair[1].offset));
    }

    #[test]
    fn reports_every_truncation(changes in generate_changes(), length: Index) {
        let bytes = encode_stream(&changes);

        let result = decode_stream(&bytes[..length.index(bytes.len())]);

        assert!(matches!(result, Err(StreamError::Empty | StreamError::Truncated { .. })));
    }

    #[test]
    fn refuses_every_replaced_inserted_or_removed_range(
        changes in generate_changes(),
        start: Index,
        removed_count in 0..70usize,
        inserted in vec(any::<u8>(), 0..3),
    ) {
        let original = encode_stream(&changes);
        let (mut bytes, start) = (original.clone(), start.index(original.len() + 1));
        bytes.splice(start..original.len().min(start + removed_count), inserted);

        assert_eq!(decode_stream(&bytes).is_ok(), bytes == original);
    }

    #[test]
    fn refuses_stream_without_one_whole_frame(changes in generate_changes(), index: Index) {
        let count = index.index(changes.len() + 1);
        let find_end = |count: usize| encode_stream(&changes[..count]).len() - END_FRAME_BYTES;
        let mut bytes = encode_stream(&changes);
        bytes.drain(find_end(count.saturating_sub(1))..find_end(count));

        assert_eq!(decode_stream(&bytes).is_ok(), count == 0);
    }
}
