//! The encoding of the list in a gateway's claim file.

use std::path::Path;

use qblock_client::StoredClaim;
use qblock_encoding::schema::Schema;

#[test]
fn stores_claims_as_in_golden_schema() {
    let mut schema = Schema::default();
    schema.add_stored_type::<Vec<StoredClaim>>("claims");

    schema.assert_golden_file(&Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/claims.schema"));
}
