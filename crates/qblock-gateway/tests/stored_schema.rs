//! The encoding of the list in a gateway's claim file, and of the state that a reload passes on.

use std::path::Path;

use qblock_client::StoredClaim;
use qblock_encoding::schema::Schema;
use qblock_gateway::SavedGateway;
use qblock_quorum::StateCheckpoint;

#[test]
fn stores_claims_as_in_golden_schema() {
    let mut schema = Schema::default();
    schema.add_stored_type::<Vec<StoredClaim>>("claims");

    schema.assert_golden_file(&Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/claims.schema"));
}

#[test]
fn saves_reloading_gateway_as_in_golden_schema() {
    let mut schema = Schema::new(&["StateUpdate"]);
    schema.add_stored_type::<SavedGateway>("gateway");
    schema.add_stored_type::<StateCheckpoint>("checkpoint");

    schema.assert_golden_file(&Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/reload.schema"));
}
