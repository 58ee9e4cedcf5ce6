//! The encoding of every request and reply is that of `WIRE_FORMAT_VERSION`.

use std::path::{Path, PathBuf};
use std::{env, fs};

use qblock_protocol::WIRE_FORMAT_VERSION;
use qblock_rpc::Refusal;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::methods::METHODS;
use crate::samples::{Sample, generate_sample};

/// Enough for the samples to reach each variant of the nested enumerations.
const SAMPLE_COUNT: u64 = 2000;
const UPDATE_VARIABLE: &str = "QBLOCK_UPDATE_GOLDEN";

fn hash_samples(generate: fn(u64) -> Sample) -> u64 {
    let samples = (0..SAMPLE_COUNT).map(generate);
    samples.fold(0, |hash, sample| xxh3_64_with_seed(&sample.body, hash ^ sample.layout_hash))
}

fn resolve_path(relative_path: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join(relative_path)
}

/// Returns the identifiers in all `define_methods!` invocations below `path`.
fn list_defined_ids(path: &Path) -> Vec<u16> {
    if path.is_dir() {
        let entries = fs::read_dir(path).unwrap();
        return entries.flat_map(|entry| list_defined_ids(&entry.unwrap().path())).collect();
    }
    let source = fs::read_to_string(path).unwrap_or_default();
    let invocations = source.split("\ndefine_methods! {").skip(1);
    (invocations.flat_map(|text| text.lines().take_while(|&line| line != "}")))
        .filter_map(|line| line.split_once(':')?.0.trim().parse().ok())
        .collect()
}

#[test]
fn encodes_every_message_as_in_golden_file() {
    let mut actual = format!("Refusal {:016x}\n", hash_samples(generate_sample::<Refusal>));
    for method in METHODS {
        let [request, reply] =
            [&method.request, &method.reply].map(|message| hash_samples(message.generate_sample));
        actual +=
            &format!("{} {} request={request:016x} reply={reply:016x}\n", method.id, method.name);
    }
    let path = resolve_path(&format!("tests/wire/golden-v{WIRE_FORMAT_VERSION}.txt"));
    if env::var_os(UPDATE_VARIABLE).is_some() {
        fs::write(&path, &actual).unwrap();
    }

    let expected = fs::read_to_string(&path).unwrap_or_default();

    let changes = Vec::from_iter(actual.lines().filter(|line| !expected.contains(line)));
    assert!(
        actual == expected,
        "the wire format changed: {changes:#?}\nUnless this only renames a field or adds a method, \
         raise a released WIRE_FORMAT_VERSION. Then run this test with {UPDATE_VARIABLE}=1."
    );
}

#[test]
fn decodes_every_sample_to_value_with_same_encoding() {
    for method in METHODS {
        for message in [&method.request, &method.reply] {
            for Sample { body, .. } in (0..SAMPLE_COUNT).map(message.generate_sample) {
                assert!((message.recode_body)(&body) == Some(body), "method={}", method.name);
            }
        }
    }
}

#[test]
fn lists_every_method_that_protocol_defines() {
    let mut defined_ids = list_defined_ids(&resolve_path("../qblock-protocol/src"));
    defined_ids.sort_unstable();

    assert_eq!(Vec::from_iter(METHODS.iter().map(|method| method.id)), defined_ids);
}

#[test]
fn defines_each_method_id_once_across_all_crates() {
    let crates = fs::read_dir(resolve_path("..")).unwrap();
    let mut ids = Vec::from_iter(
        crates.flat_map(|entry| list_defined_ids(&entry.unwrap().path().join("src"))),
    );
    ids.sort_unstable();

    assert!(ids.len() > METHODS.len() && ids.is_sorted_by(u16::lt), "ids={ids:?}");
}
