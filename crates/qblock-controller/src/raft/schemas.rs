//! The golden schemas of what controllers store, and of the messages between them.

use std::path::{Path, PathBuf};

use qblock_encoding::schema::Schema;
use qblock_protocol::Method;

use super::applied_state::AppliedState;
use super::duplicate::GetProcessId;
use super::entry::StoredEntry;
use super::leadership::CheckConnections;
use super::storage::Metadata;
use super::{membership, network};
use crate::Backup;
use crate::machine::Effect;

fn resolve_path(file_name: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("tests").join(file_name)
}

pub(super) fn add_method<M: Method>(schema: &mut Schema) {
    schema.add_message::<M>(&format!("{} request", M::ID));
    schema.add_message::<M::Reply>(&format!("{} reply", M::ID));
}

#[test]
fn stores_catalog_as_in_golden_schema() {
    let mut schema = Schema::new(&["StateUpdate"]);
    schema.add_stored_type::<Metadata>("metadata");
    schema.add_stored_type::<StoredEntry>("entry");
    schema.add_stored_type::<Effect>("effect");
    schema.add_stored_type::<AppliedState>("snapshot");
    schema.add_stored_type::<Backup>("backup");

    schema.assert_golden_file(&resolve_path("catalog.schema"));
}

#[test]
fn encodes_raft_methods_as_in_golden_schema() {
    let mut schema = Schema::default();
    network::add_methods(&mut schema);
    membership::add_methods(&mut schema);
    add_method::<GetProcessId>(&mut schema);
    add_method::<CheckConnections>(&mut schema);

    schema.assert_golden_file(&resolve_path("raft.schema"));
}
