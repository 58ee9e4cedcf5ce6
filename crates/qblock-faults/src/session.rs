//! An NBD client that reconnects, and records each request with its outcome.

use std::cell::Cell;
use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use qblock_history::{
    Action, Outcome, PAGE_BYTES, PAGES_PER_BLOCK, Request, decode_pages, fill_pages,
};
use qblock_nbd::{Address, ClientError, ErrorCode, NbdClient};
use tokio::sync::Mutex;
use tokio::time::{Instant, sleep, timeout};

use crate::command::{RECOVERY_TIMEOUT, RETRY_INTERVAL};
use crate::recorder::{Device, Recorder};

pub const PAGES_PER_STRIPE: u64 = 256;
/// A gateway whose controllers are silent needs several seconds to look up an export.
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(30);
/// Time for which a first write waits for the controllers.
const ATTACH_TIMEOUT: Duration = Duration::from_secs(15);

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum WriteKind {
    Data,
    Trim,
    WriteZeroes,
}

struct Connection {
    client: NbdClient,
    address: Address,
    has_acknowledged_write: Cell<bool>,
    is_broken: Cell<bool>,
}

/// Uses one gateway at a time, and the next one when the connection breaks. It never abandons a
/// request, so a broken connection means that the gateway has exited.
pub struct Session<'a> {
    recorder: &'a Recorder,
    pub device: Device,
    addresses: &'a [Address],
    next_address_index: Cell<usize>,
    connection: Mutex<Option<Rc<Connection>>>,
    is_only_writer: bool,
    /// Set when a restarted gateway cannot tell this client from a stale guest.
    pub needs_unlock: Cell<bool>,
}

impl<'a> Session<'a> {
    pub fn new(recorder: &'a Recorder, device: &Device, addresses: &'a [Address]) -> Self {
        Self {
            recorder,
            device: device.clone(),
            addresses,
            next_address_index: Cell::new(device.volume_index as usize),
            connection: Mutex::default(),
            is_only_writer: false,
            needs_unlock: Cell::new(false),
        }
    }

    /// Enables the check of R5. If no other session writes, attach epochs rise with time, so ticks
    /// can stand for them: a failed write must not take effect after a later attached request.
    pub fn into_only_writer(self) -> Self {
        Self { is_only_writer: true, ..self }
    }

    /// Returns the value of each page. An error reply is a failure, because a gateway retries for
    /// longer than any fault lasts.
    pub async fn read_pages(&self, pages: Range<u64>) -> Result<Vec<u64>> {
        let (offset, length) = convert_to_bytes(&pages);
        loop {
            let connection = self.get_connection().await?;
            let describe_request = || self.describe_request("read", &pages, &connection);
            let is_attached = self.is_only_writer && connection.has_acknowledged_write.get();
            let start = self.recorder.take_tick();
            let call = connection.client.read(offset, length);
            let result = self.wait_for_reply(&connection, call).await;
            let data = match result.with_context(describe_request)? {
                Err(ClientError::Connection(_)) => continue,
                result => result.with_context(describe_request)?,
            };
            let interval = start..=self.recorder.take_tick();
            let values = decode_pages(&data, pages.start).with_context(describe_request)?;
            let action = Action::Read { values: values.clone() };
            self.recorder.add_request(Request {
                attach_epochs: if is_attached { start } else { 0 }..=u64::MAX,
                ..Request::new(self.device.volume_index, pages.start, interval, action)
            });
            self.recorder.count_events("reads", 1);
            self.recorder.count_events("reads_checked_for_r5", is_attached.into());
            return Ok(values);
        }
    }

    pub async fn read_device(&self) -> Result<Vec<u64>> {
        let mut values = Vec::new();
        for start in (0..self.device.page_count).step_by(PAGES_PER_STRIPE as usize) {
            let end = self.device.page_count.min(start + PAGES_PER_STRIPE);
            values.extend(self.read_pages(start..end).await?);
        }
        Ok(values)
    }

    /// The value of a data write is the tick at which it starts.
    pub async fn write_pages(&self, pages: Range<u64>, kind: WriteKind) -> Result<Outcome> {
        let (offset, length) = convert_to_bytes(&pages);
        let connection = self.get_connection().await?;
        let describe_request = || self.describe_request("write", &pages, &connection);
        let start = self.recorder.take_tick();
        let start_time = Instant::now();
        self.recorder.record_writer(&self.device, &connection.address);
        let value = if kind == WriteKind::Data { start } else { 0 };
        let mut write =
            SentWrite { session: self, pages: pages.clone(), value, start, outcome: None };
        let call = async {
            match kind {
                WriteKind::Data => {
                    let mut data = vec![0; length as usize];
                    fill_pages(&mut data, pages.start, value);
                    connection.client.write(offset, data.into()).await
                }
                WriteKind::Trim => connection.client.trim(offset, length).await,
                WriteKind::WriteZeroes => connection.client.write_zeroes(offset, length).await,
            }
        };
        let result = self.wait_for_reply(&connection, call).await.with_context(describe_request)?;
        let (outcome, cause) = match result.map_err(|error| (error.get_code(), error)) {
            Ok(()) => {
                connection.has_acknowledged_write.set(true);
                (Outcome::Acknowledged, "acknowledged")
            }
            Err((Some(ErrorCode::NoSpace), error)) => {
                let is_aligned = [pages.start, pages.end]
                    .iter()
                    .all(|index| index.is_multiple_of(PAGES_PER_BLOCK as u64));
                if kind != WriteKind::Data && is_aligned && !self.device.has_snapshots {
                    bail!("promise 4: {} needs no space: {error}", describe_request());
                }
                (Outcome::Refused, "enospc")
            }
            Err((Some(ErrorCode::NotPermitted), error)) => {
                let message = error.to_string();
                // The only writer looks for the holder's gateway, and a stale guest is started again.
                let must_reconnect = self.is_only_writer || message.contains("open it again");
                connection.is_broken.update(|is_broken| is_broken || must_reconnect);
                let needs_unlock = message.contains("can be the old guest");
                let may_be_reverted = self.device.has_snapshots && !needs_unlock;
                if !may_be_reverted && !self.recorder.has_several_writers(&self.device) {
                    bail!("{}: refused without any takeover: {error}", describe_request());
                }
                self.recorder.count_events("refusals_until_unlock", needs_unlock.into());
                self.needs_unlock.set(needs_unlock);
                (Outcome::Refused, "eperm")
            }
            Err((Some(ErrorCode::Io), error))
                if is_io_error_allowed(
                    &error,
                    start_time.elapsed(),
                    self.recorder.has_several_writers(&self.device),
                ) =>
            {
                self.recorder.log_event(format_args!("{}: {error}", describe_request()));
                (Outcome::Indeterminate, "eio")
            }
            Err((None, _)) => (Outcome::Indeterminate, "disconnected"),
            Err((Some(_), error)) => bail!("{}: {error}", describe_request()),
        };
        write.outcome = Some(outcome);
        let noun = if kind == WriteKind::Data { "writes" } else { "discards" };
        self.recorder.count_events(format!("{noun}_{cause}"), 1);
        if (kind, outcome) == (WriteKind::Data, Outcome::Acknowledged) {
            self.recorder.count_events("written_bytes", length.into());
        }
        Ok(outcome)
    }

    async fn wait_for_reply<T>(
        &self,
        connection: &Connection,
        call: impl Future<Output = Result<T, ClientError>>,
    ) -> Result<Result<T, ClientError>> {
        let may_attach = !self.is_only_writer || !connection.has_acknowledged_write.get();
        let request = timeout(RECOVERY_TIMEOUT, call);
        let result = (self.recorder.measure_request(may_attach, request).await)
            .with_context(|| format!("no reply within timeout={RECOVERY_TIMEOUT:?}"))?;
        if matches!(result, Err(ClientError::Connection(_))) {
            connection.is_broken.set(true);
        }
        Ok(result)
    }

    async fn get_connection(&self) -> Result<Rc<Connection>> {
        let mut current = self.connection.lock().await;
        if let Some(connection) = current.as_ref().filter(|current| !current.is_broken.get()) {
            return Ok(Rc::clone(connection));
        }
        let export_name = &self.device.export_name;
        let deadline = Instant::now() + RECOVERY_TIMEOUT;
        loop {
            let index = self.next_address_index.replace(self.next_address_index.get() + 1);
            let address = &self.addresses[index % self.addresses.len()];
            match timeout(HANDSHAKE_TIMEOUT, NbdClient::connect(address, export_name)).await {
                Ok(Ok(client)) => {
                    return Ok(Rc::clone(current.insert(Rc::new(Connection {
                        client,
                        address: address.clone(),
                        has_acknowledged_write: Cell::new(false),
                        is_broken: Cell::new(false),
                    }))));
                }
                _ if Instant::now() < deadline => sleep(RETRY_INTERVAL).await,
                result => bail!("cannot open export_name={export_name} on {address}: {result:?}"),
            }
        }
    }

    fn describe_request(&self, noun: &str, pages: &Range<u64>, connection: &Connection) -> String {
        let (export_name, address) = (&self.device.export_name, &connection.address);
        format!("{noun} of pages={pages:?} of export_name={export_name} on {address}")
    }
}

/// Adds a write to the history when it is dropped, so that a run which fails for another reason
/// still has a complete history.
struct SentWrite<'a> {
    session: &'a Session<'a>,
    pages: Range<u64>,
    value: u64,
    start: u64,
    /// `None` while the gateway may still be serving the write.
    outcome: Option<Outcome>,
}

impl Drop for SentWrite<'_> {
    fn drop(&mut self) {
        let Session { recorder, device, is_only_writer, .. } = self.session;
        let end = recorder.take_tick();
        let attach_epochs = match self.outcome.filter(|_| *is_only_writer) {
            Some(Outcome::Acknowledged) => self.start..=u64::MAX,
            Some(Outcome::Indeterminate) => 0..=end,
            _ => 0..=u64::MAX,
        };
        let action = Action::Write {
            value: self.value,
            page_count: (self.pages.end - self.pages.start) as u32,
            outcome: self.outcome.unwrap_or(Outcome::Indeterminate),
        };
        let request = Request::new(device.volume_index, self.pages.start, self.start..=end, action);
        recorder.add_request(Request { attach_epochs, ..request });
    }
}

/// No fault outlasts the quorum timeout, so only a fence or absent controllers can fail a write.
fn is_io_error_allowed(error: &ClientError, duration: Duration, has_several_writers: bool) -> bool {
    let message = error.to_string();
    // The error of a write without a quorum or certificate can advise starting the controllers.
    let lacks_controllers = message.contains("controller") && !message.contains("group_id=");
    message.contains("was taken over or detached by force")
        || (has_several_writers && message.contains("took the volume over while it waited"))
        || (lacks_controllers && duration >= ATTACH_TIMEOUT)
}

fn convert_to_bytes(pages: &Range<u64>) -> (u64, u32) {
    (pages.start * PAGE_BYTES as u64, (pages.end - pages.start) as u32 * PAGE_BYTES as u32)
}
