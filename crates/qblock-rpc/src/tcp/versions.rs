//! The two records that each side sends after the TLS handshake, and their checks.
//!
//! | Record | Bytes |
//! | --- | --- |
//! | Preamble | `QBLK`, and the wire format version as a little-endian `u32`. Every release sends it |
//! | Versions | The oldest and newest supported cluster version, and the active one or 0 |

use std::cell::Cell;
use std::rc::Rc;

use qblock_protocol::{ClusterVersion, VersionRange, WIRE_FORMAT_VERSION};

const MAGIC: [u8; 4] = *b"QBLK";
pub(super) const PREAMBLE: [[u8; 4]; 2] = [MAGIC, WIRE_FORMAT_VERSION.to_le_bytes()];

/// The highest cluster version that a network and its links know to be active.
pub(super) type ActiveVersion = Rc<Cell<Option<ClusterVersion>>>;

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub(super) enum VersionError {
    #[error("the peer does not use the qblock protocol")]
    OtherProtocol,
    #[error(
        "the peer uses wire format version {0} and this process uses version {WIRE_FORMAT_VERSION}; \
         run compatible qblock releases on both"
    )]
    OtherWireFormat(u32),
    #[error(
        "the cluster needs cluster_version={required}, this process supports {own}, and the peer \
         supports {peer}; run a release that supports it on both, and see `qblock upgrade status`"
    )]
    Unsupported { required: ClusterVersion, own: VersionRange, peer: VersionRange },
}

pub(super) fn check_preamble(preamble: &[u8]) -> Result<(), VersionError> {
    match preamble.as_chunks() {
        (fields, []) if fields == PREAMBLE => Ok(()),
        (&[MAGIC, version], []) => Err(VersionError::OtherWireFormat(u32::from_le_bytes(version))),
        _ => Err(VersionError::OtherProtocol),
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct Versions {
    pub supported: VersionRange,
    /// The highest cluster version that the process knows to be active.
    pub active: Option<ClusterVersion>,
}

impl Versions {
    pub fn to_bytes(self) -> [u8; 3] {
        let active = self.active.map_or(0, ClusterVersion::get);
        [self.supported.oldest.get(), self.supported.newest.get(), active]
    }

    /// Returns the peer's versions if both sides can serve the active one. Later releases may append
    /// bytes to `record`.
    pub fn check_peer(self, record: &[u8]) -> Result<Self, VersionError> {
        let &[oldest, newest, active] = record.first_chunk().ok_or(VersionError::OtherProtocol)?;
        let [oldest, newest] = [oldest, newest].map(ClusterVersion::new);
        let (own, peer) = (self.supported, VersionRange { oldest, newest });
        let active = (active > 0).then_some(ClusterVersion::new(active));
        let required = self.active.max(active).unwrap_or(own.oldest.max(peer.oldest));
        if !own.contains(required) || !peer.contains(required) {
            return Err(VersionError::Unsupported { required, own, peer });
        }
        Ok(Self { supported: peer, active })
    }
}

#[cfg(test)]
mod tests {
    use super::{ClusterVersion, PREAMBLE, VersionRange, Versions, check_preamble};

    #[test]
    fn sends_version_5_preamble() {
        assert_eq!(PREAMBLE.as_flattened(), b"QBLK\x05\0\0\0");
    }

    #[test]
    fn names_both_versions_when_they_differ() {
        let message = check_preamble(b"QBLK\x07\0\0\0").unwrap_err().to_string();
        assert!(message.contains("version 7") && message.contains("version 5"), "{message}");
    }

    #[test]
    fn accepts_peer_only_if_both_sides_serve_highest_active_version() {
        let parse = |[oldest, newest, active]: [u8; 3]| Versions {
            supported: VersionRange {
                oldest: ClusterVersion::new(oldest),
                newest: ClusterVersion::new(newest),
            },
            active: (active > 0).then_some(ClusterVersion::new(active)),
        };
        for (name, first, second, expected) in [
            ("during an upgrade", [4, 4, 4], [4, 5, 4], true),
            ("two processes without state", [4, 4, 0], [4, 5, 0], true),
            ("no common version", [4, 4, 0], [5, 6, 0], false),
            ("unaware of the finalization", [4, 5, 4], [5, 6, 5], true),
            ("old build after the finalization", [4, 4, 4], [4, 5, 5], false),
            ("skipped finalization", [4, 5, 4], [5, 6, 0], false),
        ] {
            for (own, peer) in [(first, second), (second, first)] {
                let result = parse(own).check_peer(&[&parse(peer).to_bytes()[..], &[9]].concat());

                assert_eq!(result.ok(), expected.then(|| parse(peer)), "case={name}");
            }
        }
    }
}
