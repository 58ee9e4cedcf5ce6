//! The handshake and option phase.

use std::time::Duration;
use std::{io, iter};

use bytes::{Buf, BufMut};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::time::{Instant, sleep, timeout_at};
use tokio_rustls::TlsAcceptor;
use tokio_util::either::Either;

use super::block_status::{MetadataContext, get_context_id};
use super::export::{ExportCatalog, SessionParameters};
use super::session::Session;
use super::tls::{Stream, get_socket};
use crate::ByteStream;
use crate::wire::{
    INIT_MAGIC, MAX_PAYLOAD_BYTES, MAX_STRING_BYTES, OPTION_MAGIC, OPTION_REPLY_MAGIC, check_magic,
    create_protocol_error, encode_string, handshake_flag, info, option, option_reply,
};

/// Limits the handshake, without the time for which the client waits for the catalog.
const CLIENT_TIMEOUT: Duration = Duration::from_secs(60);
/// Watching for a hangup takes a descriptor, so only a slow call to the catalog does it.
const HANGUP_CHECK_DELAY: Duration = Duration::from_secs(1);
const MAX_OPTION_BYTES: u32 = 64 << 10;
const EXPORT_NAME_PADDING_BYTES: usize = 124;

/// Runs the handshake until the client selects an export. Returns `None` if it leaves instead.
///
/// With `tls_acceptor`, nothing about any export is disclosed before TLS is established. No input
/// beyond the last option is read.
pub async fn negotiate<S: ByteStream, C: ExportCatalog>(
    socket: S,
    catalog: &C,
    tls_acceptor: Option<&TlsAcceptor>,
) -> io::Result<Option<Session<S>>> {
    let mut deadline = Instant::now() + CLIENT_TIMEOUT;
    let mut stream = Either::Left(socket);
    let greeting = timeout_at(deadline, exchange_greeting(&mut stream));
    let Some(client_flags) = greeting.await?? else { return Ok(None) };
    let needs_padding = client_flags & handshake_flag::NO_ZEROES == 0;
    let tls_state = tls_acceptor.map_or(TlsState::Disabled, TlsState::Required);
    let mut negotiation = Negotiation {
        catalog,
        tls_state,
        needs_padding,
        has_structured_replies: false,
        selection: None,
        output: Vec::new(),
    };
    while let Some((option, payload)) = timeout_at(deadline, read_option(&mut stream)).await?? {
        let start_time = Instant::now();
        let wait_for_hangup = async {
            sleep(HANGUP_CHECK_DELAY).await;
            get_socket(&mut stream).wait_for_hangup().await
        };
        let result = tokio::select! {
            biased;
            result = negotiation.handle_option(option, payload.as_deref()) => result,
            result = wait_for_hangup => return result.map(|()| None),
        };
        deadline += start_time.elapsed();
        let transition = match result {
            Ok(transition) => transition,
            // This option has no error reply.
            Err(error) if option == option::EXPORT_NAME => {
                return Err(io::Error::other(error.message));
            }
            Err(OptionError { reply_type, message }) => {
                let message = &message[..message.floor_char_boundary(MAX_STRING_BYTES)];
                negotiation.push_reply(option, reply_type, message.as_bytes());
                None
            }
        };
        let send_replies = async {
            stream.write_all(&std::mem::take(&mut negotiation.output)).await?;
            stream.flush().await
        };
        // A client need not wait for the reply to `OPT_ABORT`.
        let Some(()) = ignore_hangup(timeout_at(deadline, send_replies).await?)? else { break };
        stream = match (transition, stream) {
            (Some(Transition::Abort), _) => break,
            (Some(Transition::Transmit(parameters)), stream) => {
                return Ok(Some(Session::new(stream, parameters)));
            }
            (Some(Transition::StartTls(acceptor)), Either::Left(socket)) => {
                Either::Right(Box::new(timeout_at(deadline, acceptor.accept(socket)).await??))
            }
            (_, stream) => stream,
        };
    }
    Ok(None)
}

/// Returns the client's flags, or `None` if it only probed the port.
async fn exchange_greeting(stream: &mut Stream<impl ByteStream>) -> io::Result<Option<u16>> {
    let mut greeting = Vec::new();
    greeting.put_u64(INIT_MAGIC);
    greeting.put_u64(OPTION_MAGIC);
    greeting.put_u16(handshake_flag::ALL);
    let Some(()) = ignore_hangup(stream.write_all(&greeting).await)? else { return Ok(None) };
    let Some(flags) = ignore_hangup(stream.read_u32().await)? else { return Ok(None) };
    if flags & !u32::from(handshake_flag::ALL) != 0 {
        return Err(create_protocol_error(format!("unknown NBD client flags: {flags:#x}")));
    }
    Ok(Some(flags as u16))
}

/// Returns `None` if the client has closed the connection.
fn ignore_hangup<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    use io::ErrorKind::{BrokenPipe, ConnectionReset, UnexpectedEof};
    match result {
        Err(error) if matches!(error.kind(), BrokenPipe | ConnectionReset | UnexpectedEof) => {
            Ok(None)
        }
        result => result.map(Some),
    }
}

/// Returns the next option, with its payload unless that exceeds `MAX_OPTION_BYTES`.
async fn read_option(
    stream: &mut Stream<impl ByteStream>,
) -> io::Result<Option<(u32, Option<Vec<u8>>)>> {
    let mut header = [0; 16];
    let Some(_) = ignore_hangup(stream.read_exact(&mut header).await)? else { return Ok(None) };
    let mut header = &header[..];
    check_magic("option", header.get_u64(), OPTION_MAGIC)?;
    let (option, length) = (header.get_u32(), header.get_u32());
    if length > MAX_PAYLOAD_BYTES {
        return Err(create_protocol_error(format!(
            "NBD option {option}: length={length} exceeds {MAX_PAYLOAD_BYTES} bytes"
        )));
    }
    if length > MAX_OPTION_BYTES {
        tokio::io::copy(&mut stream.take(length.into()), &mut tokio::io::sink()).await?;
        return Ok(Some((option, None)));
    }
    let mut payload = vec![0; length as usize];
    stream.read_exact(&mut payload).await?;
    Ok(Some((option, Some(payload))))
}

#[derive(Clone, Copy)]
enum TlsState<'a> {
    Disabled,
    /// No option takes effect in this state, so the upgrade has no earlier state to reset.
    Required(&'a TlsAcceptor),
    Established,
}

#[derive(Clone, Copy)]
enum Lookup {
    Find,
    Open { has_requested_block_sizes: bool },
}

/// What follows once the replies to an option are sent.
enum Transition<'a> {
    Abort,
    StartTls(&'a TlsAcceptor),
    Transmit(SessionParameters),
}

type SelectionResult = Result<Vec<MetadataContext>, OptionError>;

#[derive(Clone)]
struct OptionError {
    reply_type: u32,
    message: String,
}

impl OptionError {
    fn new(reply_type: u32, message: impl Into<String>) -> Self {
        Self { reply_type, message: message.into() }
    }

    fn new_malformed() -> Self {
        Self::new(option_reply::ERR_INVALID, "the option's length does not match its content")
    }
}

struct Negotiation<'a, C> {
    catalog: &'a C,
    tls_state: TlsState<'a>,
    needs_padding: bool,
    has_structured_replies: bool,
    /// The selected metadata contexts, and the name of their export.
    selection: Option<(Vec<u8>, SelectionResult)>,
    output: Vec<u8>,
}

impl<'a, C: ExportCatalog> Negotiation<'a, C> {
    async fn handle_option(
        &mut self,
        option: u32,
        payload: Option<&[u8]>,
    ) -> Result<Option<Transition<'a>>, OptionError> {
        if matches!(self.tls_state, TlsState::Required(_))
            && !matches!(option, option::STARTTLS | option::ABORT)
        {
            let message = "this server requires TLS with a client certificate";
            return Err(OptionError::new(option_reply::ERR_TLS_REQD, message));
        }
        if option == option::SET_META_CONTEXT {
            // Even a failed attempt replaces the previous selection.
            self.selection = None;
        }
        let payload = payload.ok_or_else(|| {
            let message = format!("the option's length exceeds {MAX_OPTION_BYTES} bytes");
            OptionError::new(option_reply::ERR_TOO_BIG, message)
        });
        let mut transition = None;
        match option {
            option::EXPORT_NAME => return self.select_export(payload?).await.map(Some),
            option::ABORT => transition = Some(Transition::Abort),
            option::STARTTLS => {
                check_empty(payload?)?;
                transition = Some(Transition::StartTls(self.start_tls()?));
            }
            option::LIST => {
                check_empty(payload?)?;
                self.list_exports().await?;
            }
            option::STRUCTURED_REPLY => {
                check_empty(payload?)?;
                self.has_structured_replies = true;
            }
            option::INFO | option::GO => {
                let parameters = self.describe_export(option, payload?).await?;
                if option == option::GO {
                    transition = Some(Transition::Transmit(parameters));
                }
            }
            option::LIST_META_CONTEXT | option::SET_META_CONTEXT => {
                self.match_contexts(option, payload?).await?;
            }
            _ => {
                let message = format!("option {option} is not supported");
                return Err(OptionError::new(option_reply::ERR_UNSUP, message));
            }
        }
        self.push_reply(option, option_reply::ACK, &[]);
        Ok(transition)
    }

    fn start_tls(&mut self) -> Result<&'a TlsAcceptor, OptionError> {
        match self.tls_state {
            TlsState::Required(acceptor) => {
                self.tls_state = TlsState::Established;
                Ok(acceptor)
            }
            TlsState::Disabled => {
                Err(OptionError::new(option_reply::ERR_POLICY, "this listener does not offer TLS"))
            }
            TlsState::Established => {
                Err(OptionError::new(option_reply::ERR_INVALID, "TLS is already established"))
            }
        }
    }

    async fn list_exports(&mut self) -> Result<(), OptionError> {
        let names = (self.catalog.list_exports().await)
            .map_err(|message| OptionError::new(option_reply::ERR_UNKNOWN, message))?;
        for name in names {
            self.push_reply(option::LIST, option_reply::SERVER, &encode_string(name.as_bytes()));
        }
        Ok(())
    }

    async fn resolve_export(
        &self,
        name: &[u8],
        lookup: Lookup,
    ) -> Result<SessionParameters, OptionError> {
        if name.len() > MAX_STRING_BYTES {
            let message = format!("the export name exceeds {MAX_STRING_BYTES} bytes");
            return Err(OptionError::new(option_reply::ERR_TOO_BIG, message));
        }
        let text = str::from_utf8(name).map_err(|_| {
            OptionError::new(option_reply::ERR_INVALID, "the export name is not valid UTF-8")
        })?;
        let contexts = match &self.selection {
            Some((selected_name, contexts)) if selected_name == name => contexts.clone()?,
            _ => Vec::new(),
        };
        let (export, is_reconnecting) = match lookup {
            Lookup::Find => (self.catalog.find_export(text).await, false),
            Lookup::Open { has_requested_block_sizes } => {
                // QEMU always asks for the block sizes and a metadata context.
                let is_reconnecting = has_requested_block_sizes && !contexts.is_empty();
                (self.catalog.open_export(text, is_reconnecting).await, is_reconnecting)
            }
        };
        let export =
            export.map_err(|message| OptionError::new(option_reply::ERR_UNKNOWN, message))?;
        let has_structured_replies = self.has_structured_replies;
        Ok(SessionParameters { export, has_structured_replies, contexts, is_reconnecting })
    }

    async fn select_export(&mut self, name: &[u8]) -> Result<Transition<'a>, OptionError> {
        let lookup = Lookup::Open { has_requested_block_sizes: false };
        let parameters = self.resolve_export(name, lookup).await?;
        self.output.extend(parameters.encode_export());
        if self.needs_padding {
            self.output.put_bytes(0, EXPORT_NAME_PADDING_BYTES);
        }
        Ok(Transition::Transmit(parameters))
    }

    async fn describe_export(
        &mut self,
        option: u32,
        mut payload: &[u8],
    ) -> Result<SessionParameters, OptionError> {
        let name = take_string(&mut payload)?;
        let request_count = payload.try_get_u16().map_err(|_| OptionError::new_malformed())?;
        if payload.len() != usize::from(request_count) * size_of::<u16>() {
            return Err(OptionError::new_malformed());
        }
        let has_requested_block_sizes = payload
            .chunks(size_of::<u16>())
            .any(|request| request == info::BLOCK_SIZE.to_be_bytes());
        let lookup = match option {
            option::GO => Lookup::Open { has_requested_block_sizes },
            _ => Lookup::Find,
        };
        let parameters = self.resolve_export(name, lookup).await?;

        // Clients ignore information that they did not request.
        let export = [&info::EXPORT.to_be_bytes()[..], &parameters.encode_export()].concat();
        self.push_reply(option, option_reply::INFO, &export);
        let mut block_sizes = info::BLOCK_SIZE.to_be_bytes().to_vec();
        block_sizes.put_u32(1);
        block_sizes.put_u32(parameters.export.preferred_block_bytes);
        block_sizes.put_u32(parameters.export.advertised_max_payload_bytes);
        self.push_reply(option, option_reply::INFO, &block_sizes);
        Ok(parameters)
    }

    async fn match_contexts(&mut self, option: u32, mut payload: &[u8]) -> Result<(), OptionError> {
        let is_listing = option == option::LIST_META_CONTEXT;
        if !is_listing && !self.has_structured_replies {
            let message = "metadata contexts require structured replies";
            return Err(OptionError::new(option_reply::ERR_INVALID, message));
        }
        let name = take_string(&mut payload)?;
        let query_count = payload.try_get_u32().map_err(|_| OptionError::new_malformed())?;
        let queries: Vec<_> =
            (0..query_count).map(|_| take_string(&mut payload)).collect::<Result<_, _>>()?;
        check_empty(payload)?;
        let export = self.resolve_export(name, Lookup::Find).await.inspect_err(|error| {
            // Clients ignore this error. If the export appeared next, they would open it without contexts.
            if !is_listing {
                self.selection = Some((name.to_vec(), Err(error.clone())));
            }
        });
        let bitmap_names = export?.export.dirty_bitmap_names;
        let contexts: Vec<_> = iter::once(MetadataContext::Allocation)
            .chain(bitmap_names.into_iter().map(MetadataContext::DirtyBitmap))
            .filter(|context| {
                (is_listing && queries.is_empty())
                    || queries.iter().any(|query| context.matches_query(query, is_listing))
            })
            .collect();
        for (index, context) in contexts.iter().enumerate() {
            let context_id = if is_listing { 0 } else { get_context_id(index) };
            let reply = [&context_id.to_be_bytes()[..], &context.encode_name()].concat();
            self.push_reply(option, option_reply::META_CONTEXT, &reply);
        }
        if !is_listing {
            self.selection = Some((name.to_vec(), Ok(contexts)));
        }
        Ok(())
    }

    fn push_reply(&mut self, option: u32, reply_type: u32, payload: &[u8]) {
        self.output.put_u64(OPTION_REPLY_MAGIC);
        self.output.put_u32(option);
        self.output.put_u32(reply_type);
        self.output.extend(encode_string(payload));
    }
}

/// Removes a length-prefixed string from the front of `payload`.
fn take_string<'a>(payload: &mut &'a [u8]) -> Result<&'a [u8], OptionError> {
    let length = payload.try_get_u32().map_err(|_| OptionError::new_malformed())?;
    payload.split_off(..length as usize).ok_or_else(OptionError::new_malformed)
}

fn check_empty(payload: &[u8]) -> Result<(), OptionError> {
    if payload.is_empty() { Ok(()) } else { Err(OptionError::new_malformed()) }
}
