//! The handle through which a volume or snapshot is read and written.

use std::cell::Cell;
use std::fmt;
use std::ops::Range;
use std::rc::Rc;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use bytes::Bytes;
use qblock_protocol::message::control::{
    ControlError, HandleOrigin, OpenTarget, ReportOpenVolumes,
};
use qblock_protocol::{
    AttachEpoch, Holder, LayerId, Revision, STRIPE_BYTES, Snapshot, StripeIndex, VolumeEntry,
    VolumeId, compute_device_bytes,
};
use qblock_quorum::{QuorumError, ReadTarget};
use tokio::time::{Instant, sleep, timeout};

use crate::admission::RequestCost;
use crate::attachment::DetachMode;
use crate::counters::RequestKind;
use crate::read::{ChangeList, Reader, concatenate_segments, iter_earlier_snapshots};
use crate::request_stamp::HandleState;
use crate::session::POLL_RETRY_DELAY;
use crate::volume_state::VolumeState;
use crate::{ChangeExtent, Client, ErrorKind, Extent, RequestStamp, Segment, VolumeError};

/// Largest length of a read or write.
pub const MAX_REQUEST_BYTES: usize = 32 << 20;

/// An open volume or snapshot.
///
/// Requests take any byte offset and length, and can run concurrently. Each is atomic within a
/// 64 KiB block. Writes and discards of up to [`MAX_REQUEST_BYTES`] that touch the same block apply
/// in the order in which they were first polled, and continue if their future is dropped. One that
/// is kept must be polled. A request that lacks a quorum is retried for the cluster's `quorum_timeout`.
///
/// The first write attaches the volume. Other clients' writes then fail with
/// [`ErrorKind::NotPermitted`] while this client has a handle, unless a hand-over is permitted.
/// So do this handle's writes once it is [stale](Self::is_stale), and a write during whose wait
/// another client has attached the volume.
pub struct Volume {
    client: Client,
    state: Rc<VolumeState>,
    target: ReadTarget,
    origin: HandleOrigin,
    creation_id: u64,
    snapshot_unix_seconds: Option<u64>,
    initial_size_bytes: Cell<u64>,
    handle: Rc<HandleState>,
    /// Whether the previous read fell through to the parent snapshot.
    is_parent_expected: Cell<bool>,
    last_change_list: Cell<Option<ChangeList>>,
    is_placeholder: Cell<bool>,
    is_reconnected: Cell<bool>,
    /// Whether the user can have `initial_size_bytes`, although the volume had grown before its lookup.
    is_size_outdated: Cell<bool>,
}

impl Volume {
    pub(crate) fn new(
        client: Client,
        state: Rc<VolumeState>,
        entry: &VolumeEntry,
        snapshot: Option<Snapshot>,
    ) -> Self {
        let origin = HandleOrigin { open_epoch: entry.attach_epoch, name: entry.name.clone() };
        let snapshot_unix_seconds = snapshot.as_ref().map(|snapshot| snapshot.created_unix_seconds);
        let (target, initial_size_bytes) = match snapshot {
            Some(snapshot) => {
                state.snapshot_open_count.update(|count| count + 1);
                (ReadTarget::Snapshot(snapshot.layer_id), snapshot.size_bytes)
            }
            None => {
                state.open_count.update(|count| count + 1);
                state.head_origins.borrow_mut().push(origin.clone());
                (ReadTarget::Head, entry.size_bytes)
            }
        };
        // A takeover that precedes this handle must not be dated by a later attachment.
        state.observe_entry().ok();
        let open_revision = client.cluster().state().revision();
        let handle =
            HandleState::new(entry.attach_epoch, open_revision, state.open_count.get() == 1);
        let (is_parent_expected, last_change_list) = (Cell::new(true), Cell::new(None));
        Self {
            client,
            state,
            target,
            origin,
            creation_id: entry.creation_id,
            snapshot_unix_seconds,
            initial_size_bytes: initial_size_bytes.into(),
            handle,
            is_parent_expected,
            last_change_list,
            is_placeholder: Cell::new(false),
            is_reconnected: Cell::new(false),
            is_size_outdated: Cell::new(false),
        }
    }

    /// Keeps this handle's origin in the session's reports after its drop.
    pub(crate) fn retain_origin(&self) {
        if !self.is_read_only() {
            self.state.head_origins.borrow_mut().push(self.origin.clone());
        }
    }

    /// Has the controllers record this handle as open in a session of its own, which is silent. A
    /// gateway calls this for a guest whose connection has timed out. It retries until the cached state
    /// has the result, and returns that session.
    pub async fn report_silent_user(&self) -> Holder {
        let (cluster, volume_id) = (self.client.cluster(), self.volume_id());
        let origin = (!self.is_read_only())
            .then(|| (volume_id, self.state.apply_unlock(self.origin.clone())));
        let request = ReportOpenVolumes {
            holder: Holder {
                session_id: cluster.generate_random(),
                ..self.client.holder().clone()
            },
            sequence: ReportOpenVolumes::FINAL_SEQUENCE,
            targets: [(volume_id, self.get_open_target())].into(),
            origins: origin.into_iter().collect(),
        };
        while !matches!(cluster.call_controller(&request).await, Ok(Ok(())))
            || !self.client.fetch_leader_state().await
        {
            sleep(POLL_RETRY_DELAY).await;
        }
        request.holder
    }

    pub(crate) fn get_open_target(&self) -> OpenTarget {
        if self.is_read_only() { OpenTarget::Snapshot } else { OpenTarget::Head }
    }

    /// Declares that this handle is open for a disconnected user, and closes up to 300 ms after that
    /// user has. The client allows for that time before it refuses another client's request.
    pub fn mark_placeholder(&self) {
        if !self.is_placeholder.replace(true) {
            self.state.placeholder_count.update(|count| count + 1);
        }
    }

    /// Reverses [`Self::mark_placeholder`] for a user that has reconnected.
    pub fn unmark_placeholder(&self) {
        self.state
            .placeholder_count
            .update(|count| count - usize::from(self.is_placeholder.take()));
    }

    /// Declares that this handle's user had the volume open in an earlier session, through a handle with
    /// `open_revision`. Its `Attach` then continues a transfer that was permitted after that open.
    pub fn mark_reconnected(&self, open_revision: Revision) {
        self.handle.is_first.set(true);
        self.handle.open_revision.set(open_revision);
        self.is_reconnected.set(true);
    }

    /// Takes over the name and size that `other` has looked up for this handle's reconnected user, if
    /// that is the same volume.
    pub fn copy_lookup(&self, other: &Self) {
        if self.volume_id() == other.volume_id() {
            self.handle.unconfirmed_name.replace(other.handle.unconfirmed_name.borrow().clone());
            self.initial_size_bytes.set(other.initial_size_bytes.get());
        }
    }

    /// Keeps this client from attaching the volume until `is_permitted` is set.
    pub fn defer_attach(&self, is_permitted: Arc<AtomicBool>) {
        self.state.attachment.is_attach_permitted.replace(Some(is_permitted));
    }

    /// Waits until the cached state includes every change from before the permission of
    /// [`Self::defer_attach`], or this handle's writes are abandoned.
    pub async fn wait_for_attach_permission(&self) -> Result<(), VolumeError> {
        let wait_for_state = async {
            while !(self.handle.is_abandoned.get()
                || self.state.get_attachment().is_some()
                || (self.state.is_attach_permitted() && self.client.fetch_leader_state().await))
            {
                sleep(POLL_RETRY_DELAY).await;
            }
        };
        let quorum_timeout = self.client.cluster().config().quorum_timeout;
        (timeout(quorum_timeout, wait_for_state).await)
            .map_err(|_| VolumeError::AttachTimedOut { timeout: quorum_timeout })
    }

    /// Waits until the controllers have recorded that this client has the volume open.
    pub async fn wait_until_reported(&self) {
        while self.state.attachment.has_unreported_handle.get() {
            sleep(POLL_RETRY_DELAY).await;
        }
    }

    /// Returns whether the name and size come from a cached catalog, and no read has confirmed them.
    pub fn is_lookup_unconfirmed(&self) -> bool {
        self.handle.unconfirmed_name.borrow().is_some()
    }

    /// Returns whether a read has found that this handle's user can have an outdated size.
    pub fn is_size_outdated(&self) -> bool {
        self.is_size_outdated.get()
    }

    /// Declares that this handle's reconnected user keeps `size_bytes` from an unconfirmed lookup.
    pub fn restore_unconfirmed_size(&self, size_bytes: u64) {
        self.initial_size_bytes.set(size_bytes);
        self.handle.unconfirmed_name.borrow_mut().get_or_insert_with(|| self.origin.name.clone());
        self.is_reconnected.set(false);
    }

    /// Identifies a snapshot within its volume, unlike its name, which can be reused.
    pub fn snapshot_layer_id(&self) -> Option<LayerId> {
        match self.target {
            ReadTarget::Head => None,
            ReadTarget::Snapshot(layer_id) => Some(layer_id),
        }
    }

    /// The attach epoch that the volume had in the cached catalog when this handle was opened.
    pub fn open_epoch(&self) -> AttachEpoch {
        self.origin.open_epoch
    }

    /// The leader's revision when this handle was opened, or the maximum if that is unknown.
    pub fn open_revision(&self) -> Revision {
        self.handle.open_revision.get()
    }

    /// See [`VolumeEntry::creation_id`].
    pub fn creation_id(&self) -> u64 {
        self.creation_id
    }

    /// The creation time of a snapshot.
    pub fn snapshot_unix_seconds(&self) -> Option<u64> {
        self.snapshot_unix_seconds
    }

    pub fn volume_id(&self) -> VolumeId {
        self.state.volume_id
    }

    /// Returns the latest known size, in whole sectors of 512 bytes. It grows when the volume is resized.
    pub fn size_bytes(&self) -> u64 {
        self.get_current_size().unwrap_or(compute_device_bytes(self.initial_size_bytes.get()))
    }

    /// Returns whether this is a snapshot.
    pub fn is_read_only(&self) -> bool {
        self.target != ReadTarget::Head
    }

    /// Returns whether the client knows that, since this handle was opened, the volume was reverted,
    /// or this client was detached by force or replaced by another writer while it was silent. Only a
    /// new handle can then write.
    pub fn is_stale(&self) -> bool {
        !self.is_read_only() && self.state.is_handle_stale(&self.handle)
    }

    /// Records the arrival of a request that waits in the caller before it is submitted.
    pub fn create_stamp(&self) -> RequestStamp {
        self.state.create_stamp(&self.handle)
    }

    /// Dates a request at `offset` by the nodes' catalog, if it has just arrived and needs an attachment.
    /// The cached catalog can lack an attachment that preceded the request.
    pub async fn correct_stamp(&self, stamp: &mut RequestStamp, offset: u64) {
        if self.state.get_attachment().is_none() {
            Box::pin(self.state.correct_stamp(stamp, offset)).await;
        }
    }

    /// Fails this handle's waiting and later writes and discards, because their sender has ended. They
    /// could otherwise apply after the writes of its successor. Reads that wait for a rate limit fail too.
    pub fn abandon_writes(&self) {
        self.handle.is_abandoned.set(true);
    }

    /// Returns consecutive segments whose lengths add up to `length`, without copying payload.
    pub async fn read(&self, offset: u64, length: usize) -> Result<Vec<Segment>, VolumeError> {
        let start_time = Instant::now();
        let result = async {
            check_length(length)?;
            let Some(range) = self.check_range(offset, length as u64)? else {
                return Ok(Vec::new());
            };
            let cost = RequestCost::from_transfer(false, length);
            let _permit = self.state.admit_request(&self.handle, cost, &range).await?;
            self.run_read(&range, async |reader| reader.read_segments(range.clone()).await).await
        }
        .await;
        self.record_request(RequestKind::Read, length as u64, start_time, result)
    }

    /// Like [`Self::read`], but returns one buffer.
    pub async fn read_bytes(&self, offset: u64, length: usize) -> Result<Bytes, VolumeError> {
        Ok(concatenate_segments(&self.read(offset, length).await?))
    }

    /// Writes `data`, which is durable on a majority of each block's replica set on success.
    pub async fn write(&self, offset: u64, data: Bytes) -> Result<(), VolumeError> {
        self.write_stamped(self.create_stamp(), offset, data).await
    }

    /// Like [`Self::write`], for a request that arrived when this handle created `stamp`.
    pub async fn write_stamped(
        &self,
        stamp: RequestStamp,
        offset: u64,
        data: Bytes,
    ) -> Result<(), VolumeError> {
        let (start_time, length) = (Instant::now(), data.len());
        let result = async {
            self.check_writable()?;
            check_length(length)?;
            let Some(range) = self.check_range(offset, length as u64)? else { return Ok(()) };
            let cost = RequestCost::from_transfer(true, length);
            self.state.submit_request(cost, stamp, range, Some(data)).await
        }
        .await;
        self.record_request(RequestKind::Write, length as u64, start_time, result)
    }

    /// Makes exactly this range read as zeros, durably, and frees the blocks that become all zeros.
    /// The length is unlimited; the time depends on the number of stored blocks in the range.
    pub async fn discard(&self, offset: u64, length: u64) -> Result<(), VolumeError> {
        self.discard_stamped(self.create_stamp(), offset, length).await
    }

    /// Like [`Self::discard`], for a request that arrived when this handle created `stamp`.
    pub async fn discard_stamped(
        &self,
        stamp: RequestStamp,
        offset: u64,
        length: u64,
    ) -> Result<(), VolumeError> {
        let start_time = Instant::now();
        let result = async {
            self.check_writable()?;
            let Some(range) = self.check_range(offset, length)? else { return Ok(()) };
            if length <= MAX_REQUEST_BYTES as u64 {
                let cost = RequestCost::from_discard(1, length);
                self.state.submit_request(cost, stamp, range, None).await
            } else {
                Box::pin(self.state.discard_stored_blocks(&stamp, range)).await
            }
        }
        .await;
        self.record_request(RequestKind::Discard, length, start_time, result)
    }

    /// Returns consecutive extents that cover a prefix of the range, nonempty unless `length` is
    /// zero. A block is a hole if no layer or parent supplies a payload for it.
    pub async fn list_extents(&self, offset: u64, length: u64) -> Result<Vec<Extent>, VolumeError> {
        let Some(range) = self.check_range(offset, length)? else { return Ok(Vec::new()) };
        self.run_read(&range, async |reader| Box::pin(reader.list_extents(range.clone())).await)
            .await
    }

    /// Returns the names of the snapshots that [`Self::list_changes`] accepts. A volume has none.
    pub fn list_earlier_snapshots(&self) -> Vec<String> {
        let entry = self.state.context.get_volume(self.volume_id()).unwrap_or_default();
        iter_earlier_snapshots(&entry, self.target).map(|snapshot| snapshot.name.clone()).collect()
    }

    /// Like [`Self::list_extents`], but returns at most `max_count` extents, which mark the 64 KiB
    /// blocks that were written or discarded between an earlier snapshot and this one.
    pub async fn list_changes(
        &self,
        snapshot_name: &str,
        offset: u64,
        length: u64,
        max_count: usize,
    ) -> Result<Vec<ChangeExtent>, VolumeError> {
        let Some(range) = self.check_range(offset, length)? else { return Ok(Vec::new()) };
        let entry = self.state.context.get_volume(self.volume_id())?;
        let base = (iter_earlier_snapshots(&entry, self.target))
            .find(|snapshot| snapshot.name == snapshot_name)
            .ok_or_else(|| ControlError::SnapshotNotFound {
                name: entry.name.clone(),
                snapshot_name: snapshot_name.to_owned(),
            })?;
        let list_changes = async |reader: Reader<'_>| {
            Box::pin(reader.list_changes(
                base.layer_id,
                range.clone(),
                max_count,
                &self.last_change_list,
            ))
            .await
        };
        self.run_read(&range, list_changes).await
    }

    /// Takes the attachment now instead of at the first write.
    pub async fn attach(&self) -> Result<(), VolumeError> {
        self.check_writable()?;
        self.state.acquire_attachment(&[&self.create_stamp()]).await.map(drop)
    }

    /// Waits for the writes and discards that any handle of this client has started on the volume.
    pub async fn drain(&self) {
        self.state.pending_requests.wait_for_earlier_operations().await;
    }

    /// Drains the volume and, if this is its last handle, detaches it now. After a plain drop the
    /// client detaches when another client asks for the volume, or after `detach_delay`.
    pub async fn close(self) {
        let state = (!self.is_read_only()).then(|| Rc::clone(&self.state));
        // The session must stay alive, or the controllers could end the attachment uncleanly.
        let client = self.client.clone();
        drop(self);
        if let Some(state) = state {
            state.flush_and_detach(DetachMode::ReleaseIfClosed).await;
            client.report_open_volumes().await;
        }
    }

    /// Makes each request confirm `name`, which the leader has not.
    pub(crate) fn mark_name_unconfirmed(&self, name: &str) {
        self.handle.unconfirmed_name.replace(Some(name.to_owned()));
        // The controllers can have missed the close that preceded this open.
        self.handle.is_first.set(false);
        self.handle.open_revision.set(Revision::MAX);
        self.client.add_undated_handle(&self.handle);
        self.state.attachment.has_unreported_handle.set(true);
    }

    /// A majority of every group stores the release of a name before it is reused, so any one group
    /// can confirm it. That of `offset` is one that the read needs anyway.
    async fn confirm_name(&self, offset: u64) -> Result<(), VolumeError> {
        let (context, stripe_index) =
            (&self.state.context, StripeIndex::new((offset / STRIPE_BYTES as u64) as u32));
        context.cluster.refresh_volume_from_majority(self.volume_id(), stripe_index).await?;
        self.handle.check_name(&*context.get_volume(self.volume_id())?)?;
        let is_first_read = self.handle.unconfirmed_name.take().is_some();
        // A copy of the volume would be truncated. A writer can have had it open long before the resize.
        let size_bytes = compute_device_bytes(self.initial_size_bytes.get());
        if is_first_read && size_bytes < self.size_bytes() && self.state.get_held_epoch().is_none()
        {
            // A client can ignore one error. One that has reconnected keeps its earlier size anyway.
            if self.is_reconnected.get() {
                return Err(VolumeError::OutdatedSize { size_bytes });
            }
            self.is_size_outdated.set(true);
        }
        Ok(())
    }

    async fn run_read<T>(
        &self,
        range: &Range<u64>,
        read: impl AsyncFn(Reader<'_>) -> Result<T, QuorumError>,
    ) -> Result<T, VolumeError> {
        if self.handle.unconfirmed_name.borrow().is_some() {
            Box::pin(self.confirm_name(range.start)).await?;
        }
        if self.is_size_outdated.get() {
            let size_bytes = compute_device_bytes(self.initial_size_bytes.get());
            // A truncated copy needs a request that ends at that size, and has none that ends above it.
            if range.end == size_bytes {
                return Err(VolumeError::OutdatedSize { size_bytes });
            }
            self.is_size_outdated.set(range.end < size_bytes);
        }
        let reader = Reader {
            is_parent_expected: Some(&self.is_parent_expected),
            ..Reader::new(&self.state.context, self.volume_id(), self.target)
        };
        let mut is_final = self.is_read_only();
        loop {
            let mut checked_epoch = None;
            if !self.is_read_only() {
                checked_epoch = self.client.fence_silent_holder(&self.state).await;
                self.state.resolve_indeterminate_writes(range).await?;
            }
            let value = read(reader).await?;
            // The read can reveal a holder that had died before it (R5). One that the second read
            // reveals was alive after the request's start.
            if is_final
                || self.state.find_foreign_epoch().is_none_or(|epoch| Some(epoch) == checked_epoch)
            {
                return Ok(value);
            }
            is_final = true;
        }
    }

    fn get_current_size(&self) -> Option<u64> {
        let state = self.state.context.cluster.state();
        let entry = state.get_volume(self.volume_id())?;
        match self.target {
            ReadTarget::Head => Some(compute_device_bytes(entry.size_bytes)),
            ReadTarget::Snapshot(layer_id) => (entry.snapshots.iter())
                .find(|snapshot| snapshot.layer_id == layer_id)
                .map(|snapshot| compute_device_bytes(snapshot.size_bytes)),
        }
    }

    fn check_writable(&self) -> Result<(), VolumeError> {
        if self.is_read_only() { Err(VolumeError::ReadOnly) } else { Ok(()) }
    }

    /// Returns `None` for a valid range that is empty.
    fn check_range(
        &self,
        offset_bytes: u64,
        length_bytes: u64,
    ) -> Result<Option<Range<u64>>, VolumeError> {
        let size_bytes = self.get_current_size().ok_or(QuorumError::NotFound(self.volume_id()))?;
        match offset_bytes.checked_add(length_bytes) {
            Some(end) if end <= size_bytes => Ok((length_bytes > 0).then_some(offset_bytes..end)),
            _ => Err(VolumeError::OutOfRange { offset_bytes, length_bytes, size_bytes }),
        }
    }

    fn record_request<T>(
        &self,
        kind: RequestKind,
        length_bytes: u64,
        start_time: Instant,
        result: Result<T, VolumeError>,
    ) -> Result<T, VolumeError> {
        let latency = start_time.elapsed();
        self.state.counters.borrow_mut().record_request(
            kind,
            length_bytes,
            latency,
            result.is_ok(),
        );
        let counters = &mut *self.state.context.counters.borrow_mut();
        counters.requests.record_request(kind, length_bytes, latency, result.is_ok());
        match kind {
            RequestKind::Read => counters.read_latency.record_latency(latency),
            RequestKind::Write => counters.write_latency.record_latency(latency),
            RequestKind::Discard => {}
        }
        if let Err(error) = &result {
            counters.out_of_space_count += u64::from(error.kind() == ErrorKind::OutOfSpace);
            counters.indeterminate_count += u64::from(error.is_indeterminate());
        }
        result
    }
}

fn check_length(length_bytes: usize) -> Result<(), VolumeError> {
    if length_bytes > MAX_REQUEST_BYTES {
        return Err(VolumeError::RequestTooLarge { length_bytes });
    }
    Ok(())
}

impl Drop for Volume {
    fn drop(&mut self) {
        if self.is_read_only() {
            self.state.remove_snapshot_handle();
        } else {
            self.state.remove_head_handle(&self.origin);
        }
        self.unmark_placeholder();
        self.state.last_close_time.set(Instant::now());
    }
}

impl fmt::Debug for Volume {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "Volume({:?}, {:?})", self.state.name, self.target)
    }
}
