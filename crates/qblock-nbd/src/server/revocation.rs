//! Revocation of client certificates.
//!
//! The revocation check of rustls reads only the first list of each issuer, rejects version 1 lists
//! and refuses the clients of an issuer without a list. QEMU accepts all of these files.

use std::collections::HashSet;
use std::iter;
use std::sync::Arc;

use rustls::client::danger::HandshakeSignatureValid;
use rustls::pki_types::{CertificateDer, CertificateRevocationListDer, UnixTime};
use rustls::server::danger::{ClientCertVerified, ClientCertVerifier};
use rustls::{CertificateError, DigitallySignedStruct, DistinguishedName, Error, SignatureScheme};
use x509_parser::error::X509Error;
use x509_parser::num_bigint::BigUint;
use x509_parser::x509::X509Version;
use x509_parser::{parse_x509_certificate, parse_x509_crl};

/// The issuer and serial number of each certificate that any list names.
#[derive(Debug, Default)]
pub struct RevokedCertificates(HashSet<(Vec<u8>, BigUint)>);

impl RevokedCertificates {
    /// Does not verify the lists' signatures or dates, because a list can only refuse clients.
    pub fn from_lists(lists: &[CertificateRevocationListDer]) -> Result<Self, X509Error> {
        let mut revoked = HashSet::new();
        for list in lists {
            let (_, list) = parse_x509_crl(list)?;
            let entries = list.iter_revoked_certificates();
            let issuer = list.issuer().as_raw();
            revoked.extend(entries.map(|entry| (issuer.to_vec(), entry.serial().clone())));
        }
        Ok(Self(revoked))
    }

    pub fn contains(&self, certificate: &CertificateDer) -> Result<bool, X509Error> {
        let (_, certificate) = parse_x509_certificate(certificate)?;
        Ok(self.0.contains(&(certificate.issuer().as_raw().to_vec(), certificate.serial.clone())))
    }

    /// Adds each of `authorities` whose issuer appears there only with revoked certificates.
    pub fn add_subordinates(&mut self, authorities: &[CertificateDer]) -> Result<(), X509Error> {
        let mut entries = Vec::new();
        for authority in authorities {
            let (_, authority) = parse_x509_certificate(authority)?;
            let key = (authority.issuer().as_raw().to_vec(), authority.serial.clone());
            entries.push((authority.subject().as_raw().to_vec(), key));
        }
        while let Some((_, key)) = entries.iter().find(|(_, key)| {
            let mut issuers = entries.iter().filter(|(subject, _)| *subject == key.0).peekable();
            !self.0.contains(key)
                && issuers.peek().is_some()
                && issuers.all(|(_, issuer_key)| self.0.contains(issuer_key))
        }) {
            self.0.insert(key.clone());
        }
        Ok(())
    }
}

/// Explains the refusal of a certificate below version 3, for which rustls has only a debug string.
pub fn check_certificate_version(certificate: &CertificateDer) -> Result<(), Error> {
    match parse_x509_certificate(certificate) {
        Ok((_, parsed)) if parsed.version() != X509Version::V3 => Err(Error::General(format!(
            "the certificate of {:?} is not of X.509 version 3; issue it again with an extension, \
             such as extendedKeyUsage",
            parsed.subject().to_string()
        ))),
        _ => Ok(()),
    }
}

/// Refuses a chain with a revoked certificate, and leaves all other checks to `chain_verifier`.
#[derive(Debug)]
pub struct RevocationVerifier {
    pub chain_verifier: Arc<dyn ClientCertVerifier>,
    pub revoked: RevokedCertificates,
}

impl ClientCertVerifier for RevocationVerifier {
    fn verify_client_cert(
        &self,
        end_entity: &CertificateDer,
        intermediates: &[CertificateDer],
        now: UnixTime,
    ) -> Result<ClientCertVerified, Error> {
        check_certificate_version(end_entity)?;
        let verified = self.chain_verifier.verify_client_cert(end_entity, intermediates, now)?;
        for certificate in iter::once(end_entity).chain(intermediates) {
            if self.revoked.contains(certificate).map_err(|_| CertificateError::BadEncoding)? {
                return Err(CertificateError::Revoked.into());
            }
        }
        Ok(verified)
    }

    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        self.chain_verifier.root_hint_subjects()
    }

    fn verify_tls12_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        self.chain_verifier.verify_tls12_signature(message, certificate, signature)
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        self.chain_verifier.verify_tls13_signature(message, certificate, signature)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        self.chain_verifier.supported_verify_schemes()
    }
}

#[cfg(test)]
mod tests {
    use rustls::pki_types::pem::PemObject;

    use super::{CertificateDer, check_certificate_version};

    /// The output of `openssl x509 -req` without extensions, in OpenSSL 3.0.
    const VERSION_1_PEM: &str = "\
-----BEGIN CERTIFICATE-----
MIHaMIGNAhRVPDZM2hfTgKp5RrqyuID4Q3uZSjAFBgMrZXAwEDEOMAwGA1UEAwwF
Z3Vlc3QwHhcNMjcwMTEwMDI1OTE0WhcNMjcwMjA5MDI1OTE0WjAQMQ4wDAYDVQQD
DAVndWVzdDAqMAUGAytlcAMhAJnnrqP+XrjBs8LSVeBbgV8zPrlzs1k/QZLppaQz
/Gu8MAUGAytlcANBAHy7JetIQD0pBDP/pwEmdBS6dhojZEr4mu20US6OhJsFfwQy
OdIMDpB3Q5tXjLlIyXvd4ezuESsgaqHXwFXHIgY=
-----END CERTIFICATE-----
";

    #[test]
    fn explains_refusal_of_version_1_certificate() {
        let certificate = CertificateDer::from_pem_slice(VERSION_1_PEM.as_bytes()).unwrap();

        let message = check_certificate_version(&certificate).unwrap_err().to_string();

        assert!(message.contains(r#""CN=guest" is not of X.509 version 3"#), "message={message}");
    }
}
