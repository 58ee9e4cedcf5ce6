//! The TLS handshake, the version check that follows it, and the explanation of their failures.
//!
//! No read goes beyond the current record, so the first frames stay in the socket.

use std::io;

use rustls::Error::{AlertReceived, InvalidCertificate, NoCertificatesPresented};
use rustls::client::{ClientConnectionData, UnbufferedClientConnection};
use rustls::kernel::KernelConnection;
use rustls::server::{ServerConnectionData, UnbufferedServerConnection};
use rustls::unbuffered::{ConnectionState, UnbufferedStatus};
use rustls::{AlertDescription, CertificateError, ExtractedSecrets};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};

use super::record::{
    MAX_RECORD_BYTES, RECORD_HEADER_BYTES, RecordDecrypter, RecordEncrypter, create_record_layer,
    parse_record_bytes,
};
use super::versions::{PREAMBLE, Versions, check_preamble};
use crate::{CertificateInfo, PeerIdentity};

pub(super) struct TlsSession {
    pub peer: PeerIdentity,
    pub encrypter: RecordEncrypter,
    pub decrypter: RecordDecrypter,
}

/// The methods that rustls defines separately for clients and servers.
pub(super) trait Handshake {
    type Data: Send + 'static;

    fn process_records<'c, 'i>(
        &'c mut self,
        input: &'i mut [u8],
    ) -> UnbufferedStatus<'c, 'i, Self::Data>;

    fn into_secrets(
        self,
    ) -> Result<(ExtractedSecrets, KernelConnection<Self::Data>), rustls::Error>;

    fn get_state(&self) -> &rustls::CommonState;
}

macro_rules! implement_handshake {
    ($connection:ty, $data:ty) => {
        impl Handshake for $connection {
            type Data = $data;

            fn process_records<'c, 'i>(
                &'c mut self,
                input: &'i mut [u8],
            ) -> UnbufferedStatus<'c, 'i, $data> {
                self.process_tls_records(input)
            }

            fn into_secrets(
                self,
            ) -> Result<(ExtractedSecrets, KernelConnection<$data>), rustls::Error> {
                self.dangerous_into_kernel_connection()
            }

            fn get_state(&self) -> &rustls::CommonState {
                self
            }
        }
    };
}

implement_handshake!(UnbufferedClientConnection, ClientConnectionData);
implement_handshake!(UnbufferedServerConnection, ServerConnectionData);

/// Authenticates the peer and returns its versions if they fit `own_versions`.
pub(super) async fn perform_handshake(
    mut handshake: impl Handshake,
    own_versions: Versions,
    stream: &mut (impl AsyncRead + AsyncWrite + Unpin),
) -> io::Result<(TlsSession, Versions)> {
    exchange_handshake_messages(&mut handshake, stream).await?;
    let certificates = handshake.get_state().peer_certificates().unwrap_or_default();
    let certificate = certificates.first().and_then(|der| CertificateInfo::from_der(der));
    let peer =
        certificate.ok_or_else(|| io::Error::other("the peer's certificate has no role"))?.identity;
    let (encrypter, decrypter) =
        handshake.into_secrets().and_then(create_record_layer).map_err(io::Error::other)?;
    let mut session = TlsSession { peer, encrypter, decrypter };
    let peer_versions = exchange_versions(&mut session, own_versions, stream).await?;
    Ok((session, peer_versions))
}

async fn exchange_handshake_messages(
    handshake: &mut impl Handshake,
    stream: &mut (impl AsyncRead + AsyncWrite + Unpin),
) -> io::Result<()> {
    let (mut input, mut output, mut error) = (Vec::new(), Vec::new(), None);
    // The unread part of the current record, once rustls has checked its header.
    let mut missing_bytes = None;
    // After an error, rustls may only be asked for the alert that tells the peer the cause.
    while error.is_none() || handshake.get_state().wants_write() {
        let UnbufferedStatus { discard, state } = handshake.process_records(&mut input);
        let mut is_waiting = false;
        match state {
            Ok(ConnectionState::EncodeTlsData(mut data)) => {
                let mut record = [0; MAX_RECORD_BYTES];
                let record_bytes = data.encode(&mut record).map_err(io::Error::other)?;
                output.extend_from_slice(&record[..record_bytes]);
            }
            Err(first_error) => error = Some(first_error),
            Ok(ConnectionState::TransmitTlsData(data)) => data.done(),
            Ok(ConnectionState::BlockedHandshake | ConnectionState::WriteTraffic(_)) => {
                is_waiting = true;
            }
            Ok(_) => return Err(io::Error::other("closed by the peer")),
        }
        input.drain(..discard);
        if !is_waiting {
            continue;
        }
        if !handshake.get_state().is_handshaking() {
            break;
        }
        stream.write_all(&std::mem::take(&mut output)).await?;
        match missing_bytes.take() {
            None => missing_bytes = Some(read_header(stream, &mut input).await?),
            Some(length) => read_bytes(stream, &mut input, length).await?,
        }
    }
    let write_result = stream.write_all(&output).await;
    error.map_or(write_result, |error| Err(io::Error::other(error)))
}

/// A TLS 1.3 client learns only from this first read that the server rejected its certificate.
async fn exchange_versions(
    session: &mut TlsSession,
    own_versions: Versions,
    stream: &mut (impl AsyncRead + AsyncWrite + Unpin),
) -> io::Result<Versions> {
    let (mut records, mut length) = (vec![0; 2 * MAX_RECORD_BYTES], 0);
    for mut content in [PREAMBLE.as_flattened(), &own_versions.to_bytes()] {
        length += (session.encrypter)
            .encrypt_records(&mut content, &mut records[length..])
            .map_err(io::Error::other)?;
    }
    // If the write fails, the read still finds the alert that gives the cause.
    let write_result = stream.write_all(&records[..length]).await;
    check_preamble(&read_record(session, stream).await?).map_err(io::Error::other)?;
    let peer_versions =
        own_versions.check_peer(&read_record(session, stream).await?).map_err(io::Error::other)?;
    write_result.map(|()| peer_versions)
}

async fn read_record(
    session: &mut TlsSession,
    stream: &mut (impl AsyncRead + Unpin),
) -> io::Result<Vec<u8>> {
    let mut record = Vec::new();
    let body_bytes = read_header(stream, &mut record).await?;
    read_bytes(stream, &mut record, body_bytes).await?;
    Ok(session.decrypter.decrypt_record(&mut record).map_err(io::Error::other)?.to_vec())
}

/// Appends a record's header to `input`, and returns the size of its body. Leaves it to the
/// decryption to reject an excessive size.
async fn read_header(
    stream: &mut (impl AsyncRead + Unpin),
    input: &mut Vec<u8>,
) -> io::Result<usize> {
    read_bytes(stream, input, RECORD_HEADER_BYTES).await?;
    let header = input.last_chunk().expect("the header was appended");
    Ok(parse_record_bytes(header).map_or(0, |record_bytes| record_bytes - RECORD_HEADER_BYTES))
}

async fn read_bytes(
    stream: &mut (impl AsyncRead + Unpin),
    input: &mut Vec<u8>,
    length: usize,
) -> io::Result<()> {
    let start = input.len();
    input.resize(start + length, 0);
    stream.read_exact(&mut input[start..]).await.map(drop)
}

pub(super) fn describe_error(error: &io::Error) -> String {
    let tls_error = error.get_ref().and_then(|source| source.downcast_ref::<rustls::Error>());
    let cause = match tls_error {
        Some(
            InvalidCertificate(CertificateError::UnknownIssuer | CertificateError::BadSignature)
            | AlertReceived(AlertDescription::UnknownCA),
        ) => "the peer belongs to another cluster",
        Some(InvalidCertificate(CertificateError::NotValidForNameContext { .. })) => {
            "the peer does not have the expected role"
        }
        Some(InvalidCertificate(CertificateError::ExpiredContext { .. })) => {
            "the peer's certificate has expired"
        }
        Some(AlertReceived(AlertDescription::CertificateExpired)) => {
            "this process's certificate has expired, or the peer's clock is wrong"
        }
        Some(AlertReceived(AlertDescription::CloseNotify)) => return "closed by the peer".into(),
        Some(NoCertificatesPresented) => "the peer has no certificate",
        _ => return error.to_string(),
    };
    format!("{cause} ({error})")
}

#[cfg(test)]
pub(super) mod tests {
    use std::time::{Duration, SystemTime};

    use futures::future::try_join;
    use qblock_protocol::{ClusterId, Role};

    use super::super::tls::CurrentTls;
    use super::{AsyncRead, AsyncWrite, TlsSession, Versions, perform_handshake};
    use crate::CertificateAuthority;

    pub(in super::super) async fn connect_sessions<S: AsyncRead + AsyncWrite + Unpin>(
        client: &mut S,
        server: &mut S,
    ) -> [TlsSession; 2] {
        let directory = tempfile::tempdir().unwrap();
        let authority = CertificateAuthority::generate(ClusterId::new(1)).unwrap();
        let expiry_time = SystemTime::now() + Duration::from_hours(1);
        let credentials = authority.issue_credentials(Role::Node, "node", expiry_time).unwrap();
        credentials.save(directory.path()).unwrap();
        let tls = CurrentTls::open(directory.path()).unwrap().get();
        let client =
            perform_handshake(tls.create_client(Role::Node).unwrap(), Versions::default(), client);
        let server = perform_handshake(tls.create_server().unwrap(), Versions::default(), server);
        let (client, server) = try_join(client, server).await.unwrap();
        [client.0, server.0]
    }
}
