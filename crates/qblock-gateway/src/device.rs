//! A volume as an NBD block device.

use std::cell::{Cell, RefCell};
use std::time::Duration;

use bytes::Bytes;
use qblock_client::{ErrorKind, ExportDescription, ExportName, RequestStamp, Volume, VolumeError};
use qblock_nbd::{BlockDevice, DirtyExtent, ErrorCode, ExportInfo, Extent, RequestError, Segment};
use qblock_protocol::BLOCK_BYTES;
use tokio::time::Instant;

use crate::NbdCounters;
use crate::polling::RequestPoller;

/// An overwrite of this size always fits in a node's recovery reserve.
const ADVERTISED_MAX_PAYLOAD_BYTES: u32 = 2 << 20;
/// A full cluster fails every write of a client that retries, so the log is rate-limited.
const ERROR_LOG_INTERVAL: Duration = Duration::from_secs(10);

pub struct VolumeDevice<'a> {
    export_name: &'a ExportName,
    volume: &'a Volume,
    counters: &'a RefCell<NbdCounters>,
    poller: &'a RequestPoller,
    last_error_log_time: Cell<Option<Instant>>,
}

/// The result does not depend on who may write: QEMU aborts if an export has become read-only when it
/// reconnects.
pub fn create_export_info(name: &ExportName, description: ExportDescription) -> ExportInfo {
    ExportInfo {
        size_bytes: description.size_bytes,
        is_read_only: name.snapshot_name.is_some(),
        allows_multi_conn: name.attachment_id.is_none(),
        preferred_block_bytes: BLOCK_BYTES as u32,
        advertised_max_payload_bytes: ADVERTISED_MAX_PAYLOAD_BYTES,
        dirty_bitmap_names: description.earlier_snapshot_names,
    }
}

/// Returns whether the request would succeed on a new connection (W7).
fn is_connection_outdated(error: &VolumeError) -> bool {
    match error {
        VolumeError::Indeterminate(cause) => is_connection_outdated(cause),
        _ => matches!(error, VolumeError::StaleHandle),
    }
}

impl<'a> VolumeDevice<'a> {
    pub fn new(
        export_name: &'a ExportName,
        volume: &'a Volume,
        counters: &'a RefCell<NbdCounters>,
        poller: &'a RequestPoller,
    ) -> Self {
        Self { export_name, volume, counters, poller, last_error_log_time: Cell::new(None) }
    }

    fn report_error(&self, error: &VolumeError) -> RequestError {
        if is_connection_outdated(error) || self.volume.is_revoked() {
            return RequestError::new_disconnection(error.to_string());
        }
        let code = match error.kind() {
            ErrorKind::OutOfSpace => ErrorCode::NoSpace,
            ErrorKind::NotPermitted => ErrorCode::NotPermitted,
            ErrorKind::InvalidArgument => ErrorCode::InvalidArgument,
            ErrorKind::NotFound | ErrorKind::Io => ErrorCode::Io,
        };
        let mut counters = self.counters.borrow_mut();
        match code {
            ErrorCode::NoSpace => counters.out_of_space_error_count += 1,
            ErrorCode::NotPermitted => counters.permission_error_count += 1,
            _ => counters.other_error_count += 1,
        }
        if self.last_error_log_time.get().is_none_or(|time| time.elapsed() >= ERROR_LOG_INTERVAL) {
            self.last_error_log_time.set(Some(Instant::now()));
            tracing::warn!(export_name = %self.export_name, %code, %error, "NBD request failed");
        }
        RequestError::new(code, error.to_string())
    }
}

/// Segments and extents lie within the request, so their lengths fit in 32 bits.
impl BlockDevice for VolumeDevice<'_> {
    type Stamp = RequestStamp;

    fn create_stamp(&self) -> RequestStamp {
        self.volume.create_stamp()
    }

    fn abandon_writes(&self) {
        self.volume.abandon_writes();
    }

    async fn read(&self, offset: u64, length: u32) -> Result<Vec<Segment>, RequestError> {
        let _request = self.poller.start_request();
        let result = self.volume.read(offset, length as usize).await;
        let segments = result.map_err(|error| self.report_error(&error))?;
        let convert_segment = |segment| match segment {
            qblock_client::Segment::Data(data) => Segment::Data(data),
            qblock_client::Segment::Hole(length) => Segment::Hole(length as u32),
        };
        Ok(segments.into_iter().map(convert_segment).collect())
    }

    async fn write(
        &self,
        stamp: RequestStamp,
        offset: u64,
        data: Bytes,
    ) -> Result<(), RequestError> {
        let _request = self.poller.start_request();
        let result = self.volume.write_stamped(stamp, offset, data).await;
        result.map_err(|error| self.report_error(&error))
    }

    async fn discard(
        &self,
        stamp: RequestStamp,
        offset: u64,
        length: u32,
    ) -> Result<(), RequestError> {
        let result = self.volume.discard_stamped(stamp, offset, length.into()).await;
        result.map_err(|error| self.report_error(&error))
    }

    async fn list_extents(&self, offset: u64, length: u32) -> Result<Vec<Extent>, RequestError> {
        let result = self.volume.list_extents(offset, length.into()).await;
        let extents = result.map_err(|error| self.report_error(&error))?;
        Ok((extents.iter())
            .map(|extent| Extent { length: extent.length_bytes as u32, is_hole: extent.is_hole })
            .collect())
    }

    async fn list_dirty_extents(
        &self,
        bitmap_name: &str,
        offset: u64,
        length: u32,
        max_count: usize,
    ) -> Result<Vec<DirtyExtent>, RequestError> {
        let result = self.volume.list_changes(bitmap_name, offset, length.into(), max_count).await;
        let extents = result.map_err(|error| self.report_error(&error))?;
        Ok((extents.iter())
            .map(|extent| DirtyExtent {
                length: extent.length_bytes as u32,
                is_dirty: extent.is_changed,
            })
            .collect())
    }
}
