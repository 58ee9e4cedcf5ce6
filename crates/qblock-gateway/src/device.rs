//! A volume as an NBD block device.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use qblock_client::{Client, ErrorKind, RequestStamp, Volume, VolumeError};
use qblock_nbd::{BlockDevice, DirtyExtent, ErrorCode, ExportInfo, Extent, RequestError, Segment};
use qblock_protocol::{AttachEpoch, BLOCK_BYTES};
use tokio::time::Instant;

use crate::NbdCounters;
use crate::polling::RequestPoller;
use crate::predecessors::{BootTicks, Predecessors};

/// An overwrite of this size always fits in a node's recovery reserve.
const ADVERTISED_MAX_PAYLOAD_BYTES: u32 = 2 << 20;
/// A full cluster fails every write of a client that retries, so the log is rate-limited.
const ERROR_LOG_INTERVAL: Duration = Duration::from_secs(10);

pub struct VolumeDevice<'a> {
    export_name: &'a str,
    client: &'a Client,
    volume: &'a Volume,
    predecessors: &'a Predecessors,
    timed_out_handles: &'a RefCell<Vec<Rc<Volume>>>,
    /// Whether the client can have reconnected to a name that another volume or snapshot has taken.
    pub is_target_replaced: bool,
    /// See `Registration::is_former_user_running`.
    pub is_former_user_running: bool,
    /// The start of the NBD client's process, if it is known.
    client_start_ticks: Option<BootTicks>,
    /// No takeover up to this epoch has made the client stale.
    pub admitted_epoch: AttachEpoch,
    /// Like `admitted_epoch`, for the takeovers from one earlier session. The key is its `session_id`.
    pub admitted_epochs_by_session: BTreeMap<u64, AttachEpoch>,
    /// The result of `LocalClients::find_earlier_admission`.
    pub earlier_admission: Option<(AttachEpoch, BTreeSet<u64>)>,
    /// Whether the cached entry can lack the effect of the report on an earlier process's clients.
    pub is_report_pending: Cell<bool>,
    /// Called after the first successful read or write with a size that is not outdated.
    pub confirm_size: Cell<Option<&'a dyn Fn()>>,
    /// Taken and called after the first successful write or discard.
    pub record_first_write: Cell<Option<&'a dyn Fn()>>,
    /// Returns the result of `LostClients::may_be_stale` for an unidentified client.
    pub may_be_lost_guest: Option<&'a dyn Fn() -> bool>,
    counters: &'a RefCell<NbdCounters>,
    poller: &'a RequestPoller,
    last_error_log_time: Cell<Option<Instant>>,
}

impl<'a> VolumeDevice<'a> {
    pub fn new(
        export_name: &'a str,
        client: &'a Client,
        volume: &'a Volume,
        predecessors: &'a Predecessors,
        timed_out_handles: &'a RefCell<Vec<Rc<Volume>>>,
        counters: &'a RefCell<NbdCounters>,
        poller: &'a RequestPoller,
    ) -> Self {
        Self {
            export_name,
            client,
            volume,
            predecessors,
            timed_out_handles,
            is_target_replaced: false,
            is_former_user_running: false,
            client_start_ticks: None,
            admitted_epoch: AttachEpoch::ZERO,
            admitted_epochs_by_session: BTreeMap::new(),
            earlier_admission: None,
            is_report_pending: Cell::new(false),
            confirm_size: Cell::new(None),
            record_first_write: Cell::new(None),
            may_be_lost_guest: None,
            counters,
            poller,
            last_error_log_time: Cell::new(None),
        }
    }

    pub fn set_client_start(&mut self, client_start_ticks: Option<BootTicks>) {
        self.client_start_ticks = client_start_ticks;
        // This dates the displaced sessions even if the client writes only after the next restart.
        if !self.may_be_stale() && !self.is_report_pending.get() {
            self.admitted_epoch = self.admitted_epoch.max(self.volume.open_epoch());
        }
    }

    /// Returns whether an unlock has followed the moment at which the export got its name.
    pub fn is_name_unlocked(&self) -> bool {
        let state = self.client.cluster().state();
        (state.get_volume(self.volume.volume_id())).is_some_and(|entry| {
            entry.unlocked_layer_id > self.volume.snapshot_layer_id()
                && !entry.former_user_names.contains(&self.client.holder().name)
        })
    }

    /// Returns whether the client can expect the data of the name's former target.
    async fn may_expect_other_target(&self) -> bool {
        // An unlock declares that the old guest has stopped, which a running one has not.
        if !self.is_target_replaced || self.is_former_user_running {
            return self.is_target_replaced;
        }
        if self.is_name_unlocked() {
            return false;
        }
        // An unlock applies to the next request.
        Box::pin(self.client.fetch_leader_state()).await;
        !self.is_name_unlocked()
    }

    async fn check_snapshot(&self) -> Result<(), RequestError> {
        self.check_target(ErrorCode::Io).await
    }

    /// Fails with `code` if `may_expect_other_target` holds.
    async fn check_target(&self, code: ErrorCode) -> Result<(), RequestError> {
        if !self.may_expect_other_target().await {
            return Ok(());
        }
        let message = if self.is_former_user_running {
            "this process had another volume or snapshot of this name open before the gateway's \
             restart; start the process again"
        } else {
            "another volume or snapshot had this name before the gateway's restart or a disconnection, \
             and this client can be its guest; stop that guest, then run `qblock volume unlock`"
        };
        Err(self.record_error(code, message.into()))
    }

    pub fn may_be_stale(&self) -> bool {
        // A change of writer after `admitted_epoch` makes this client's own handle stale.
        let is_stale = |other: &Rc<Volume>| {
            other.volume_id() == self.volume.volume_id()
                && other.open_epoch() >= self.admitted_epoch
                && other.is_stale()
        };
        if self.client_start_ticks.is_none() && self.timed_out_handles.borrow().iter().any(is_stale)
        {
            return true;
        }
        let state = self.client.cluster().state();
        state.get_volume(self.volume.volume_id()).is_some_and(|entry| {
            self.earlier_admission.as_ref().is_some_and(|(epoch, session_ids)| {
                entry.has_unrecorded_takeover(&self.client.holder().name, *epoch, session_ids)
            }) || self.predecessors.may_be_stale(
                entry,
                self.client.holder(),
                self.client_start_ticks,
                |session| {
                    let epoch = self.admitted_epochs_by_session.get(&session.session_id);
                    self.admitted_epoch.max(epoch.copied().unwrap_or_default())
                },
            )
        })
    }

    /// Refuses the write of a client that can be a stale guest. A displacement that the cached entry
    /// lacks is later than the write's stamp, which then refuses it.
    async fn check_client(&self) -> Result<(), RequestError> {
        self.check_target(ErrorCode::NotPermitted).await?;
        if self.is_report_pending.get() {
            let result = Box::pin(self.volume.wait_for_attach_permission()).await;
            result.map_err(|error| self.report_error(&error))?;
            self.is_report_pending.set(false);
        }
        let may_be_stale =
            || self.may_be_stale() || self.may_be_lost_guest.is_some_and(|check| check());
        if may_be_stale() {
            // An unlock applies to the next write.
            Box::pin(self.client.fetch_leader_state()).await;
            if may_be_stale() {
                let message = "another gateway took the volume over from this one before its restart or \
                    during a disconnection, and this client can be the old guest; stop the old guest, \
                    then run `qblock volume unlock`";
                return Err(self.record_error(ErrorCode::NotPermitted, message.into()));
            }
        }
        Ok(())
    }

    /// The result does not depend on which gateway holds the volume: QEMU aborts if an export has
    /// become read-only when it reconnects.
    pub fn describe_export(&self) -> ExportInfo {
        ExportInfo {
            size_bytes: self.volume.size_bytes(),
            is_read_only: self.volume.is_read_only(),
            preferred_block_bytes: BLOCK_BYTES as u32,
            advertised_max_payload_bytes: ADVERTISED_MAX_PAYLOAD_BYTES,
            dirty_bitmap_names: self.volume.list_earlier_snapshots(),
        }
    }

    fn record_success(&self) {
        if !self.volume.is_size_outdated()
            && let Some(confirm_size) = self.confirm_size.take()
        {
            confirm_size();
        }
    }

    fn record_modification(&self) {
        if let Some(record_first_write) = self.record_first_write.take() {
            record_first_write();
        }
    }

    fn report_error(&self, error: &VolumeError) -> RequestError {
        let code = match error.kind() {
            ErrorKind::OutOfSpace => ErrorCode::NoSpace,
            ErrorKind::NotPermitted => ErrorCode::NotPermitted,
            ErrorKind::InvalidArgument => ErrorCode::InvalidArgument,
            ErrorKind::NotFound | ErrorKind::Io => ErrorCode::Io,
        };
        self.record_error(code, error.to_string())
    }

    fn record_error(&self, code: ErrorCode, error: String) -> RequestError {
        let mut counters = self.counters.borrow_mut();
        match code {
            ErrorCode::NoSpace => counters.out_of_space_error_count += 1,
            ErrorCode::NotPermitted => counters.permission_error_count += 1,
            _ => counters.other_error_count += 1,
        }
        if self.last_error_log_time.get().is_none_or(|time| time.elapsed() >= ERROR_LOG_INTERVAL) {
            self.last_error_log_time.set(Some(Instant::now()));
            tracing::warn!(export_name = self.export_name, %code, %error, "NBD request failed");
        }
        RequestError::new(code, error)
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
        self.check_snapshot().await?;
        let result = self.volume.read(offset, length as usize).await;
        let segments = result.map_err(|error| self.report_error(&error))?;
        self.record_success();
        let convert_segment = |segment| match segment {
            qblock_client::Segment::Data(data) => Segment::Data(data),
            qblock_client::Segment::Hole(length) => Segment::Hole(length as u32),
        };
        Ok(segments.into_iter().map(convert_segment).collect())
    }

    async fn write(
        &self,
        mut stamp: RequestStamp,
        offset: u64,
        data: Bytes,
    ) -> Result<(), RequestError> {
        let _request = self.poller.start_request();
        self.volume.correct_stamp(&mut stamp, offset).await;
        self.check_client().await?;
        self.volume
            .write_stamped(stamp, offset, data)
            .await
            .map(|()| self.record_success())
            .map(|()| self.record_modification())
            .map_err(|error| self.report_error(&error))
    }

    async fn discard(
        &self,
        mut stamp: RequestStamp,
        offset: u64,
        length: u32,
    ) -> Result<(), RequestError> {
        self.volume.correct_stamp(&mut stamp, offset).await;
        self.check_client().await?;
        let result = self.volume.discard_stamped(stamp, offset, length.into()).await;
        result.map(|()| self.record_modification()).map_err(|error| self.report_error(&error))
    }

    async fn list_extents(&self, offset: u64, length: u32) -> Result<Vec<Extent>, RequestError> {
        self.check_snapshot().await?;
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
        self.check_snapshot().await?;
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
