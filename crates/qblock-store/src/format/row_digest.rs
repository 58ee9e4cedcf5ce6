//! The digest with which a store proves that its table matches its log (R19).

use std::ops::BitXorAssign;

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use super::{RowHeader, RowIndex};

/// The XOR of a hash of each row in use, without its sequence and its pages' checksums.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct RowDigest(pub [u8; 8]);

impl RowDigest {
    pub fn of_row(row_index: RowIndex, header: RowHeader) -> Self {
        Self(xxh3_64(&header.encode_for_digest(row_index)).to_le_bytes())
    }
}

impl BitXorAssign for RowDigest {
    fn bitxor_assign(&mut self, other: Self) {
        self.0 = (u64::from_le_bytes(self.0) ^ u64::from_le_bytes(other.0)).to_le_bytes();
    }
}
