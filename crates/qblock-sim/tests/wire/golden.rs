//! No method changes its schema, and each is defined once.

use std::fs;
use std::path::{Path, PathBuf};

use qblock_encoding::schema::Schema;
use qblock_rpc::Refusal;

use crate::methods::METHODS;

/// Enough for the samples to reach each variant of the nested enumerations.
const SAMPLE_COUNT: u64 = 2000;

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
fn encodes_every_message_as_in_golden_schema() {
    let mut schema = Schema::new(&["StateUpdate"]);
    schema.add_message::<Refusal>("refusal");
    for method in METHODS {
        (method.request.add_to_schema)(&mut schema, &format!("{} request", method.id));
        (method.reply.add_to_schema)(&mut schema, &format!("{} reply", method.id));
    }

    schema.assert_golden_file(&resolve_path("tests/wire/golden.schema"));
}

#[test]
fn decodes_every_sample_to_value_with_same_encoding() {
    for method in METHODS {
        for message in [&method.request, &method.reply] {
            for body in (0..SAMPLE_COUNT).map(message.generate_sample) {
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
