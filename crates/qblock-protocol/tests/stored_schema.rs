//! The encoding of the cluster state, which nodes and controllers store and many messages contain.

use std::path::Path;

use qblock_encoding::schema::Schema;
use qblock_protocol::{ClusterState, ClusterVersion, StateUpdate, VersionRange};

#[test]
fn stores_cluster_state_as_in_golden_schema() {
    let mut schema = Schema::default();
    schema.add_stored_type::<StateUpdate>("update");

    schema.assert_golden_file(&Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/state.schema"));
}

#[test]
fn refuses_state_whose_format_byte_is_above_supported_versions() {
    let cluster_version = VersionRange::get_supported().newest.next();
    let bytes =
        qblock_encoding::encode_value(&StateUpdate { cluster_version, ..Default::default() });

    let error = qblock_encoding::decode_value::<StateUpdate>(&bytes).unwrap_err();

    assert_eq!(bytes[0], cluster_version.get());
    assert!(error.to_string().contains("the upgrade was finalized"), "error={error}");
}

#[test]
fn keeps_highest_cluster_version_of_merged_updates() {
    let (mut state, cluster_version) = (ClusterState::default(), ClusterVersion::new(5));

    state.merge(StateUpdate { cluster_version, ..Default::default() });
    let applied = state.merge(StateUpdate::default());

    let updates = [applied, state.select_entries([], []), state.into()];
    assert_eq!(updates.map(|update| update.cluster_version), [cluster_version; 3]);
}
