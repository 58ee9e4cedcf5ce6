//! Exports, and the properties that negotiation fixes for a connection.

use serde::{Deserialize, Serialize};

use super::block_status::MetadataContext;
use crate::wire::export_flag;

/// The exports that a server offers. An `Err` is a message that is sent to the client.
pub trait ExportCatalog {
    fn list_exports(&self) -> impl Future<Output = Result<Vec<String>, String>>;

    /// Describes an export for an option that does not select it.
    fn find_export(&self, name: &str) -> impl Future<Output = Result<ExportInfo, String>>;

    /// Selects the export of the session. After a success, negotiation makes no further call. It waits
    /// for the result as long as the client does.
    ///
    /// `is_reconnecting` is whether the client has negotiated as QEMU does, which reconnects and resends
    /// its requests by itself.
    fn open_export(
        &self,
        name: &str,
        is_reconnecting: bool,
    ) -> impl Future<Output = Result<ExportInfo, String>>;
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ExportInfo {
    pub size_bytes: u64,
    pub is_read_only: bool,
    /// If not, the name identifies one client, whose newer connection replaces its older ones (W7).
    pub allows_multi_conn: bool,
    /// A power of two of at least 512. Requests of any alignment are served.
    pub preferred_block_bytes: u32,
    /// Requests above it are still served, up to [`MAX_PAYLOAD_BYTES`](crate::MAX_PAYLOAD_BYTES).
    pub advertised_max_payload_bytes: u32,
    /// Each is offered as the metadata context `qemu:dirty-bitmap:NAME`.
    pub dirty_bitmap_names: Vec<String>,
}

/// Result of negotiation that the transmission phase depends on.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SessionParameters {
    pub export: ExportInfo,
    pub has_structured_replies: bool,
    pub contexts: Vec<MetadataContext>,
    /// See [`ExportCatalog::open_export`].
    pub is_reconnecting: bool,
}

impl SessionParameters {
    /// Returns whether the connection is closed once a newer one has written the same range (W7).
    pub fn is_replaceable(&self) -> bool {
        self.is_reconnecting || !self.export.allows_multi_conn
    }

    /// Returns the export size followed by the transmission flags.
    pub fn encode_export(&self) -> Vec<u8> {
        let mut flags = export_flag::HAS_FLAGS
            | export_flag::SEND_FLUSH
            | export_flag::SEND_FUA
            | export_flag::SEND_CACHE;
        flags |= if self.export.is_read_only {
            export_flag::READ_ONLY
        } else {
            export_flag::SEND_TRIM | export_flag::SEND_WRITE_ZEROES | export_flag::SEND_FAST_ZERO
        };
        // A client that is disconnected for its other connection's write must not open several.
        if self.export.allows_multi_conn && (self.export.is_read_only || !self.is_replaceable()) {
            flags |= export_flag::CAN_MULTI_CONN;
        }
        if self.has_structured_replies {
            flags |= export_flag::SEND_DF;
        }
        [&self.export.size_bytes.to_be_bytes()[..], &flags.to_be_bytes()].concat()
    }
}
