//! Signatures under a process's certificate, for messages that pass through another process.

use std::sync::Arc;

use rustls::crypto::WebPkiSupportedAlgorithms;
use rustls::pki_types::{CertificateDer, UnixTime};
use rustls::server::danger::ClientCertVerifier;
use rustls::sign::SigningKey;
use x509_parser::parse_x509_certificate;

use crate::{CertificateInfo, PeerIdentity};

/// Keeps these signatures apart from those of TLS handshakes and certificate requests.
const CONTEXT: &[u8] = b"qblock signed message\0";

pub(super) struct MessageSigner {
    pub certificate: CertificateDer<'static>,
    pub key: Arc<dyn SigningKey>,
    pub verifier: Arc<dyn ClientCertVerifier>,
    pub algorithms: WebPkiSupportedAlgorithms,
}

impl MessageSigner {
    /// The result includes the certificate.
    pub fn sign_message(&self, message: &[u8]) -> Option<Vec<u8>> {
        let signer = self.key.choose_scheme(&self.algorithms.supported_schemes())?;
        let signature = signer.sign(&[CONTEXT, message].concat()).ok()?;
        postcard::to_stdvec(&(&self.certificate[..], u16::from(signer.scheme()), signature)).ok()
    }

    pub fn verify_signature(&self, message: &[u8], signature: &[u8]) -> Option<PeerIdentity> {
        let (der, scheme_id, signature): (&[u8], u16, &[u8]) =
            postcard::from_bytes(signature).ok()?;
        self.verifier.verify_client_cert(&der.into(), &[], UnixTime::now()).ok()?;
        let (_, certificate) = parse_x509_certificate(der).ok()?;
        let public_key = &certificate.public_key().subject_public_key.data;
        let (_, algorithms) =
            self.algorithms.mapping.iter().find(|(scheme, _)| u16::from(*scheme) == scheme_id)?;
        algorithms
            .first()?
            .verify_signature(public_key, &[CONTEXT, message].concat(), signature)
            .ok()?;
        Some(CertificateInfo::from_der(der)?.identity)
    }
}
