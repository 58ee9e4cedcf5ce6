//! The handle through which a volume or snapshot is read and written.

mod saved_volume;

use std::cell::Cell;
use std::fmt;
use std::ops::Range;
use std::rc::Rc;

use bytes::Bytes;
use qblock_protocol::message::control::ControlError;
use qblock_protocol::{ExportTarget, Revision, VolumeEntry, VolumeId, compute_device_bytes, guard};
use qblock_quorum::{QuorumError, ReadTarget};
use tokio::time::Instant;

pub use self::saved_volume::SavedVolume;
use crate::admission::RequestCost;
use crate::attachment::DetachMode;
use crate::claim::Validity;
use crate::counters::RequestKind;
use crate::handle::HandleState;
use crate::read::{
    ChangeList, PrefetchAccess, Reader, concatenate_segments, iter_earlier_snapshots,
};
use crate::volume_state::VolumeState;
use crate::{
    ChangeExtent, Client, ClientKind, ErrorKind, Extent, RequestStamp, Segment, VolumeError,
};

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
/// So do this handle's writes once it is [stale](Self::is_stale).
pub struct Volume {
    client: Client,
    state: Rc<VolumeState>,
    target: ReadTarget,
    initial_size_bytes: u64,
    initial_revert_revision: Revision,
    handle: Rc<HandleState>,
    /// Whether the previous read fell through to the parent snapshot.
    is_parent_expected: Cell<bool>,
    last_change_list: Cell<Option<ChangeList>>,
}

/// The properties of a volume or snapshot that its users negotiate.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ExportDescription {
    /// In whole sectors of 512 bytes.
    pub size_bytes: u64,
    /// The names that [`Volume::list_changes`] accepts.
    pub earlier_snapshot_names: Vec<String>,
}

impl ExportDescription {
    pub(crate) fn new(entry: &VolumeEntry, target: ExportTarget) -> Self {
        let target = convert_target(target);
        Self {
            size_bytes: find_size(entry, target).expect("the entry has the target"),
            earlier_snapshot_names: list_earlier_snapshot_names(entry, target),
        }
    }
}

impl Volume {
    pub(crate) fn new(
        client: Client,
        state: Rc<VolumeState>,
        handle: Rc<HandleState>,
        entry: &VolumeEntry,
        target: ExportTarget,
    ) -> Self {
        let target = convert_target(target);
        let size_bytes = find_size(entry, target).expect("the entry has the target");
        Self::from_parts(client, state, handle, target, size_bytes, entry.revert_revision)
    }

    fn from_parts(
        client: Client,
        state: Rc<VolumeState>,
        handle: Rc<HandleState>,
        target: ReadTarget,
        initial_size_bytes: u64,
        initial_revert_revision: Revision,
    ) -> Self {
        state.open_count.update(|count| count + usize::from(target == ReadTarget::Head));
        state.attachment.open_ids.borrow_mut().extend(handle.get_attachment_id());
        Self {
            client,
            state,
            target,
            initial_size_bytes,
            initial_revert_revision,
            handle,
            is_parent_expected: Cell::new(true),
            last_change_list: Cell::new(None),
        }
    }

    pub fn describe_export(&self) -> ExportDescription {
        ExportDescription {
            size_bytes: self.size_bytes(),
            earlier_snapshot_names: self.list_earlier_snapshots(),
        }
    }

    /// Declares whether this handle's user can outlive it and return with a write, as a disconnected guest
    /// can. Its bare name then stays open until a later handle writes, or until an unlock (W2).
    pub fn set_user_lost(&self, is_lost: bool) {
        self.handle.set_user_lost(is_lost);
    }

    /// Returns whether this is `NAME/ID`, and that ID is known to be revoked. Reads then fail too.
    pub fn is_revoked(&self) -> bool {
        self.check_attachment_id().is_err()
    }

    /// Completes once [`Self::is_revoked`] holds. Returns `None` for a bare name.
    pub fn wait_for_revocation(&self) -> Option<impl Future<Output = ()> + use<>> {
        let (state, attachment_id) = (Rc::clone(&self.state), self.handle.get_attachment_id()?);
        Some(async move {
            while state.check_attachment_id(attachment_id).is_ok() {
                state.attachment.id_revoked.notified().await;
            }
        })
    }

    /// Completes once an operator has asked the users that know the head's size as `known_bytes` to reconnect.
    pub fn wait_for_reconnection_request(
        &self,
        known_bytes: u64,
    ) -> impl Future<Output = ()> + use<> {
        let (state, is_head) = (Rc::clone(&self.state), !self.is_read_only());
        async move {
            let is_outdated =
                |entry: &VolumeEntry| is_head && known_bytes < entry.reconnection_size_bytes;
            while !state.context.get_volume(state.volume_id).is_ok_and(|it| is_outdated(&it)) {
                state.context.cluster.wait_for_state_change().await;
            }
        }
    }

    pub fn volume_id(&self) -> VolumeId {
        self.state.volume_id
    }

    /// Returns the latest known size, in whole sectors of 512 bytes. It grows when the volume is resized.
    pub fn size_bytes(&self) -> u64 {
        self.get_current_size().unwrap_or(self.initial_size_bytes)
    }

    /// Returns whether this is a snapshot.
    pub fn is_read_only(&self) -> bool {
        self.target != ReadTarget::Head
    }

    /// Returns whether the client knows that this handle can never write again, because the volume was
    /// reverted, deleted, detached by force or attached by another writer since it was opened.
    pub fn is_stale(&self) -> bool {
        self.state.context.update_claims();
        let identity = self.handle.identity.borrow();
        let is_claim_stale =
            identity.as_claim().is_some_and(|claim| claim.validity.get() != Validity::Valid);
        !self.is_read_only() && (is_claim_stale || self.is_revoked())
    }

    /// Records the arrival of a request that waits in the caller before it is submitted.
    pub fn create_stamp(&self) -> RequestStamp {
        self.state.create_stamp(&self.handle)
    }

    /// Fails this handle's waiting and later writes and discards, because their sender has ended. They
    /// could otherwise apply after the writes of its successor. Reads that wait for a rate limit fail too.
    pub fn abandon_writes(&self) {
        self.handle.abandon_requests();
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
            let stripes = self.state.advance_read_ahead(self.target, &range, || self.size_bytes());
            for stripe in &stripes {
                stripe.wait_for_end().await;
            }
            let read_segments = async |reader: Reader<'_>| {
                let reader = Reader { prefetch: PrefetchAccess::Load(&stripes), ..reader };
                reader.read_segments(range.clone()).await
            };
            self.run_read(&range, read_segments).await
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
        list_earlier_snapshot_names(&entry, self.target)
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

    /// Drains the volume and, if this is its last handle, detaches it and ends its claim now. After a plain
    /// drop the client ends the claim in the background, and detaches when another client asks for the
    /// volume, or after `detach_delay`.
    pub async fn close(self) {
        let state = (!self.is_read_only()).then(|| Rc::clone(&self.state));
        // The session must stay alive, or the controllers could end the attachment uncleanly.
        let client = self.client.clone();
        drop(self);
        if let Some(state) = state {
            state.flush_and_detach(DetachMode::ReleaseIfClosed).await;
        }
        client.report_closed_volumes().await;
    }

    fn check_attachment_id(&self) -> Result<(), VolumeError> {
        self.handle.get_attachment_id().map_or(Ok(()), |id| self.state.check_attachment_id(id))
    }

    /// The user's cache has blocks from before a revert, which must not mix with later ones (W3). A
    /// later handle has such a user only if it is a reconnection.
    fn check_not_reverted(&self) -> Result<(), VolumeError> {
        let (identity, state) = (self.handle.identity.borrow(), self.state.context.cluster.state());
        if let Some(claim) = identity.as_claim().filter(|_| !self.is_read_only())
            && let Some(entry) = state.get_volume(self.volume_id())
            && claim.precedes_revert(entry)
            && (self.handle.is_reconnecting || self.initial_revert_revision < entry.revert_revision)
            && guard!("W3.reverted-claim-reads-nothing")
        {
            return Err(match entry.trash {
                Some(_) => QuorumError::NotFound(entry.volume_id).into(),
                None => VolumeError::Reverted { name: entry.name.clone() },
            });
        }
        Ok(())
    }

    async fn run_read<T>(
        &self,
        range: &Range<u64>,
        read: impl AsyncFn(Reader<'_>) -> Result<T, QuorumError>,
    ) -> Result<T, VolumeError> {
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
            if guard!("W1.revoked-id-reads-nothing") {
                self.check_attachment_id()?;
            }
            self.check_not_reverted()?;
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
        find_size(state.get_volume(self.volume_id())?, self.target)
    }

    fn check_writable(&self) -> Result<(), VolumeError> {
        match self.state.context.config.kind {
            _ if self.is_read_only() => Err(VolumeError::ReadOnly),
            ClientKind::ReadOnly => Err(VolumeError::ReadOnlyClient),
            ClientKind::ReadWrite | ClientKind::Gateway => Ok(()),
        }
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

fn convert_target(target: ExportTarget) -> ReadTarget {
    target.snapshot_layer_id.map_or(ReadTarget::Head, ReadTarget::Snapshot)
}

fn find_size(entry: &VolumeEntry, target: ReadTarget) -> Option<u64> {
    let size_bytes = match target {
        ReadTarget::Head => entry.size_bytes,
        ReadTarget::Snapshot(layer_id) => {
            entry.snapshots.iter().find(|snapshot| snapshot.layer_id == layer_id)?.size_bytes
        }
    };
    Some(compute_device_bytes(size_bytes))
}

fn list_earlier_snapshot_names(entry: &VolumeEntry, target: ReadTarget) -> Vec<String> {
    iter_earlier_snapshots(entry, target).map(|snapshot| snapshot.name.clone()).collect()
}

fn check_length(length_bytes: usize) -> Result<(), VolumeError> {
    if length_bytes > MAX_REQUEST_BYTES {
        return Err(VolumeError::RequestTooLarge { length_bytes });
    }
    Ok(())
}

impl Drop for Volume {
    fn drop(&mut self) {
        self.state.open_count.update(|count| count - usize::from(!self.is_read_only()));
        let mut open_ids = self.state.attachment.open_ids.borrow_mut();
        let index = open_ids.iter().position(|&id| Some(id) == self.handle.get_attachment_id());
        if let Some(index) = index {
            open_ids.swap_remove(index);
        }
        self.state.last_close_time.set(Instant::now());
    }
}

impl fmt::Debug for Volume {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "Volume({:?}, {:?})", self.state.name, self.target)
    }
}
