//! The version check that follows the TLS handshake, and the explanation of handshake failures.

use std::io;

use qblock_protocol::WIRE_FORMAT_VERSION;
use rustls::Error::{AlertReceived, InvalidCertificate, NoCertificatesPresented};
use rustls::{AlertDescription, CertificateError};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio_rustls::TlsStream;

use crate::{CertificateInfo, PeerIdentity};

const MAGIC: [u8; 4] = *b"QBLK";
/// The first bytes that each side sends. This layout is the same in every wire format version.
const PREAMBLE: [[u8; 4]; 2] = [MAGIC, WIRE_FORMAT_VERSION.to_le_bytes()];

/// Checks the peer's wire format version and returns its identity.
///
/// A TLS 1.3 client learns only from this first read that the server rejected its certificate.
pub(super) async fn exchange_preambles(
    stream: &mut TlsStream<TcpStream>,
) -> io::Result<PeerIdentity> {
    // If the write fails, the read still finds the alert that gives the cause.
    let write_result = async {
        stream.write_all(PREAMBLE.as_flattened()).await?;
        stream.flush().await
    }
    .await;
    let mut preamble = [[0; 4]; 2];
    stream.read_exact(preamble.as_flattened_mut()).await?;
    check_preamble(preamble).map_err(io::Error::other)?;
    write_result?;
    let certificates = stream.get_ref().1.peer_certificates().unwrap_or_default();
    let certificate = certificates.first().and_then(|der| CertificateInfo::from_der(der));
    Ok(certificate.ok_or_else(|| io::Error::other("the peer's certificate has no role"))?.identity)
}

fn check_preamble([magic, version]: [[u8; 4]; 2]) -> Result<(), String> {
    match (magic, u32::from_le_bytes(version)) {
        (MAGIC, WIRE_FORMAT_VERSION) => Ok(()),
        (MAGIC, peer_version) => Err(format!(
            "the peer uses wire format version {peer_version} and this process uses version \
             {WIRE_FORMAT_VERSION}; run compatible qblock releases on both"
        )),
        _ => Err("the peer does not use the qblock protocol".into()),
    }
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
        Some(NoCertificatesPresented) => "the peer has no certificate",
        _ => return error.to_string(),
    };
    format!("{cause} ({error})")
}

#[cfg(test)]
mod tests {
    use super::{PREAMBLE, check_preamble};

    #[test]
    fn sends_version_2_preamble() {
        assert_eq!(PREAMBLE.as_flattened(), b"QBLK\x02\0\0\0");
    }

    #[test]
    fn names_both_versions_when_they_differ() {
        let message = check_preamble([*b"QBLK", [7, 0, 0, 0]]).unwrap_err();
        assert!(message.contains("version 7") && message.contains("version 2"), "{message}");
    }
}
