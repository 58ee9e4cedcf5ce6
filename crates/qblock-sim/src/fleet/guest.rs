//! An NBD client with a cache: a QEMU guest, or a program that never reconnects.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::fmt::Debug;
use std::rc::Rc;
use std::time::Duration;

use qblock_history::{decode_pages, fill_pages};
use qblock_protocol::{
    AttachmentId, BLOCK_BYTES, BLOCKS_PER_STRIPE, BlockIndex, PAGE_BYTES, PAGES_PER_BLOCK,
};
use tokio::sync::Mutex;
use tokio::task::spawn_local;
use tokio::time::{Instant, sleep};

use super::Fleet;
use super::connection::Connection;
use super::history::{GuestIndex, GuestRecord};
use super::nbd::{GuestError, negotiate_export, send_disconnect, transfer_page};

/// QEMU's `reconnect-delay`: the time for which a request waits for a new connection.
pub const RECONNECT_DELAY: Duration = Duration::from_secs(10);
const FIRST_RECONNECT_INTERVAL: Duration = Duration::from_secs(1);
/// A request that has lost this many connections fails.
const MAX_RESEND_COUNT: u32 = 20;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ClientKind {
    /// Reconnects for a request, resends it, and sends `NBD_CMD_DISC` when it shuts down.
    Qemu,
    /// Like fio: it exits when its connection ends, and never sends `NBD_CMD_DISC`.
    Libnbd,
}

/// Clones refer to the same guest. A request starts at the call, and waits for the previous one.
#[derive(Clone)]
pub struct Guest(Rc<State>);

struct State {
    fleet: Fleet,
    index: GuestIndex,
    kind: ClientKind,
    export_name: String,
    attachment_id: Option<AttachmentId>,
    is_running: Cell<bool>,
    has_connected: Cell<bool>,
    gateway_index: Cell<usize>,
    connection: RefCell<Option<Connection>>,
    /// The gateway and the connection of an incoming migration.
    destination: RefCell<Option<(usize, Connection)>>,
    cache: RefCell<BTreeMap<usize, u64>>,
    /// The block and value of a write without a successful reply.
    pending_write: Cell<Option<(usize, u64)>>,
    connection_count: Cell<usize>,
    size_bytes: Cell<u64>,
    request_count: Cell<usize>,
    request_lock: Mutex<()>,
}

/// Each of a guest's blocks is in another stripe, and so usually in another group.
pub(super) fn to_block_index(block: usize) -> BlockIndex {
    BlockIndex::new(block as u32 * BLOCKS_PER_STRIPE as u32)
}

/// Returns the offset and the index of the block's first page.
pub(super) fn locate_page(block: usize) -> (u64, u64) {
    let block_index = u64::from(to_block_index(block).get());
    (block_index * BLOCK_BYTES as u64, block_index * PAGES_PER_BLOCK as u64)
}

impl Guest {
    pub(super) fn new(
        fleet: &Fleet,
        gateway_index: usize,
        export_name: &str,
        kind: ClientKind,
    ) -> Self {
        let attachment_id = export_name.split_once('/').and_then(|(_, id)| id.parse().ok());
        let mut history = fleet.0.history.borrow_mut();
        let (index, start_time) = (history.guests.len(), history.advance_time());
        history.guests.push(GuestRecord {
            start_time,
            first_gateway_index: gateway_index,
            attachment_id,
            first_read: None,
        });
        tracing::info!(gateway_index, export_name, ?kind, "guest {index} starts");
        Self(Rc::new(State {
            fleet: fleet.clone(),
            index,
            kind,
            export_name: export_name.into(),
            attachment_id,
            is_running: Cell::new(true),
            has_connected: Cell::new(false),
            gateway_index: Cell::new(gateway_index),
            connection: RefCell::default(),
            destination: RefCell::default(),
            cache: RefCell::default(),
            pending_write: Cell::default(),
            connection_count: Cell::new(0),
            size_bytes: Cell::new(0),
            request_count: Cell::new(0),
            request_lock: Mutex::default(),
        }))
    }

    pub(super) fn index(&self) -> GuestIndex {
        self.0.index
    }

    pub fn kind(&self) -> ClientKind {
        self.0.kind
    }

    pub fn export_name(&self) -> &str {
        &self.0.export_name
    }

    pub fn attachment_id(&self) -> Option<AttachmentId> {
        self.0.attachment_id
    }

    pub fn gateway_index(&self) -> usize {
        self.0.gateway_index.get()
    }

    pub fn get_destination_index(&self) -> Option<usize> {
        self.0.destination.borrow().as_ref().map(|(gateway_index, _)| *gateway_index)
    }

    /// Returns whether the guest runs on the gateway, or is migrating to it.
    pub fn uses_gateway(&self, gateway_index: usize) -> bool {
        self.is_running()
            && (self.gateway_index() == gateway_index
                || self.get_destination_index() == Some(gateway_index))
    }

    pub fn is_running(&self) -> bool {
        self.0.is_running.get()
    }

    /// Returns whether the guest waits for no reply and has no failed write to repeat.
    pub fn is_idle(&self) -> bool {
        !self.is_waiting() && self.0.pending_write.get().is_none()
    }

    pub fn is_waiting(&self) -> bool {
        self.0.request_count.get() > 0
    }

    /// Returns the latest connection, which can have ended.
    pub fn get_connection(&self) -> Connection {
        self.find_connection().expect("the guest has connected")
    }

    pub(super) fn find_connection(&self) -> Option<Connection> {
        self.0.connection.borrow().clone()
    }

    /// Returns the size from the latest handshake.
    pub fn size_bytes(&self) -> u64 {
        self.0.size_bytes.get()
    }

    /// Returns the number of handshakes that have succeeded.
    pub fn count_connections(&self) -> usize {
        self.0.connection_count.get()
    }

    fn spawn_request<T: Debug + 'static, F>(
        &self,
        description: String,
        request: F,
    ) -> impl Future<Output = Result<T, GuestError>> + use<T, F>
    where
        F: AsyncFnOnce(&Self) -> Result<T, GuestError> + 'static,
    {
        let guest = self.clone();
        self.0.request_count.update(|count| count + 1);
        let task = spawn_local(async move {
            let _lock = guest.0.request_lock.lock().await;
            tracing::info!("guest {} starts to {description}", guest.index());
            let result = request(&guest).await;
            tracing::info!(?result, "guest {} ends its attempt to {description}", guest.index());
            guest.0.request_count.update(|count| count - 1);
            guest.0.fleet.count_result(&description, result.as_ref().err());
            result
        });
        async { task.await.expect("a panic ends the run") }
    }

    /// Opens the export, or reconnects. A guest whose first open fails stops.
    pub fn connect(&self) -> impl Future<Output = Result<(), GuestError>> + use<> {
        self.spawn_request("connect".into(), async |guest| {
            guest.get_open_connection().await.map(drop)
        })
    }

    /// Returns what the volume has in `block`. Only the first read of a block fills the cache.
    pub fn read(&self, block: usize) -> impl Future<Output = Result<u64, GuestError>> + use<> {
        self.spawn_request(format!("read {block}"), async move |guest| {
            guest.read_block(block).await
        })
    }

    /// Writes a new value to `block`, and returns it. An uncached block is read first.
    ///
    /// After a failed write it repeats that one instead, like a QEMU that is resumed after `werror=stop`.
    pub fn write(&self, block: usize) -> impl Future<Output = Result<u64, GuestError>> + use<> {
        self.spawn_request(format!("write {block}"), async move |guest| {
            let State { fleet, index, cache, pending_write, .. } = &*guest.0;
            if pending_write.get().is_none() {
                if !cache.borrow().contains_key(&block) {
                    guest.read_block(block).await?;
                }
                let value =
                    fleet.0.history.borrow_mut().create_write(*index, cache.borrow()[&block]);
                pending_write.set(Some((block, value)));
            }
            let (block, value) = pending_write.get().expect("a write is pending");
            guest.send_request(block, Some(value)).await?;
            fleet.0.history.borrow_mut().record_acknowledgement(value);
            cache.borrow_mut().insert(block, value);
            pending_write.set(None);
            Ok(value)
        })
    }

    async fn read_block(&self, block: usize) -> Result<u64, GuestError> {
        let State { fleet, index, cache, export_name, .. } = &*self.0;
        let (start_time, is_snapshot) =
            (fleet.0.history.borrow_mut().advance_time(), export_name.contains('@'));
        let data = self.send_request(block, None).await?;
        let value = decode_pages(&data, locate_page(block).1).expect("a page is intact")[0];
        let start_time = (!is_snapshot).then_some(start_time);
        fleet.0.history.borrow_mut().record_read(*index, to_block_index(block), start_time, value);
        let first_value = *cache.borrow_mut().entry(block).or_insert(value);
        assert!(
            !is_snapshot || value == first_value,
            "guest {index} read another snapshot: value={value} after value={first_value}"
        );
        Ok(value)
    }

    async fn send_request(&self, block: usize, value: Option<u64>) -> Result<Vec<u8>, GuestError> {
        let (fleet, (offset, page_index)) = (&self.0.fleet, locate_page(block));
        let mut data = vec![0; value.map_or(0, |_| PAGE_BYTES)];
        fill_pages(&mut data, page_index, value.unwrap_or_default());
        for _ in 0..MAX_RESEND_COUNT {
            let (connection, start_time) = (self.get_open_connection().await?, Instant::now());
            if let Some(value) = value {
                tracing::info!(
                    value,
                    block,
                    gateway_index = self.gateway_index(),
                    "guest {} sends",
                    self.index()
                );
                fleet.0.history.borrow_mut().record_transmission(value, self.gateway_index());
            }
            match transfer_page(&connection, offset, &data).await {
                Err(GuestError::Disconnected) => {}
                result => {
                    return result.inspect_err(|error| {
                        fleet.check_error(self, self.gateway_index(), start_time, error);
                    });
                }
            }
        }
        fleet.check_error(self, self.gateway_index(), Instant::now(), &GuestError::Disconnected);
        Err(GuestError::Disconnected)
    }

    async fn get_open_connection(&self) -> Result<Connection, GuestError> {
        let State { fleet, kind, has_connected, connection, .. } = &*self.0;
        let (deadline, mut interval) = (Instant::now() + RECONNECT_DELAY, FIRST_RECONNECT_INTERVAL);
        loop {
            if !self.is_running() {
                return Err(GuestError::Stopped);
            }
            match self.find_connection() {
                Some(current) if current.is_open_at_client() => return Ok(current),
                Some(_) if *kind == ClientKind::Libnbd => {
                    self.kill();
                    return Err(GuestError::Disconnected);
                }
                previous => previous.iter().for_each(Connection::close_client_socket),
            }
            let new_connection = fleet.connect_gateway(self.gateway_index(), self.index());
            connection.replace(Some(new_connection.clone()));
            match self.negotiate_export(&new_connection, self.gateway_index()).await {
                Ok(()) => has_connected.set(true),
                Err(error) if !has_connected.get() => {
                    self.kill();
                    return Err(error);
                }
                Err(error) if Instant::now() + interval > deadline => return Err(error),
                Err(_) => {
                    sleep(interval).await;
                    interval *= 2;
                }
            }
        }
    }

    async fn negotiate_export(
        &self,
        connection: &Connection,
        gateway_index: usize,
    ) -> Result<(), GuestError> {
        let (start_time, is_qemu) = (Instant::now(), self.kind() == ClientKind::Qemu);
        let result = negotiate_export(connection, self.export_name(), is_qemu).await;
        tracing::info!(gateway_index, ?result, "guest {} ends its handshake", self.index());
        match &result {
            Ok(size_bytes) => {
                self.0.size_bytes.set(*size_bytes);
                self.0.connection_count.update(|count| count + 1);
            }
            Err(error) => {
                connection.close_client_socket();
                if *error != GuestError::Disconnected {
                    self.0.fleet.check_error(self, gateway_index, start_time, error);
                }
            }
        }
        result.map(drop)
    }

    /// Starts the incoming QEMU of a live migration, which connects and reads at once.
    pub fn connect_destination(
        &self,
        gateway_index: usize,
    ) -> impl Future<Output = Result<(), GuestError>> + use<> {
        let (guest, connection) =
            (self.clone(), self.0.fleet.connect_gateway(gateway_index, self.index()));
        self.0.destination.replace(Some((gateway_index, connection.clone())));
        tracing::info!(gateway_index, "guest {} starts a migration", self.index());
        async move {
            let mut result = guest.negotiate_export(&connection, gateway_index).await;
            if result.is_ok() {
                result = transfer_page(&connection, 0, &[]).await.map(drop);
            }
            result.inspect_err(|_| guest.abort_migration())
        }
    }

    /// Continues the idle guest on the destination. Returns the source's connection, which stays open.
    pub fn switch_to_destination(&self) -> Connection {
        assert!(self.is_idle(), "a migration completes the guest's requests first");
        let (gateway_index, connection) =
            self.0.destination.take().expect("the guest is migrating");
        tracing::info!(gateway_index, "guest {} continues on its destination", self.index());
        self.0.fleet.0.cluster.increment_counter("guests.migrations");
        self.0.gateway_index.set(gateway_index);
        self.0.connection.replace(Some(connection)).expect("the guest has connected")
    }

    /// Like [`Self::switch_to_destination`], and the source's QEMU exits.
    pub fn finish_migration(&self) {
        let connection = self.switch_to_destination();
        send_disconnect(&connection);
        connection.close_client_socket();
    }

    /// The incoming QEMU exits without `NBD_CMD_DISC`.
    pub fn abort_migration(&self) {
        if let Some((gateway_index, connection)) = self.0.destination.take() {
            tracing::info!(gateway_index, "guest {} ends its migration", self.index());
            connection.close_client_socket();
        }
    }

    /// Ends the guest in order.
    pub fn shut_down(&self) {
        if self.is_running() && self.kind() == ClientKind::Qemu {
            self.find_connection().iter().for_each(send_disconnect);
        }
        self.kill();
    }

    /// Ends the guest's processes, whose kernel closes their sockets.
    pub fn kill(&self) {
        if self.0.is_running.replace(false) {
            tracing::info!("guest {} stops", self.index());
        }
        self.find_connection().iter().for_each(Connection::close_client_socket);
        self.abort_migration();
    }
}
