//! TLS with mandatory client certificates.

use std::error::Error;
use std::io::ErrorKind;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use rustls::crypto::aws_lc_rs;
use rustls::pki_types::PrivateKeyDer;
use rustls::pki_types::pem::{self, PemObject};
use rustls::server::WebPkiClientVerifier;
use rustls::{RootCertStore, ServerConfig};
use tokio_rustls::TlsAcceptor;
use tokio_rustls::server::TlsStream;
use tokio_util::either::Either;

use super::revocation::{RevocationVerifier, RevokedCertificates, check_certificate_version};

/// A connection before or after `OPT_STARTTLS`.
pub type Stream<S> = Either<S, Box<TlsStream<S>>>;

#[derive(Debug, thiserror::Error)]
#[error("cannot load the NBD TLS file {path:?}: {reason}")]
pub struct TlsError {
    path: PathBuf,
    reason: Box<dyn Error + Send + Sync>,
}

pub fn get_socket<S>(stream: &mut Stream<S>) -> &mut S {
    match stream {
        Either::Left(socket) => socket,
        Either::Right(tls_stream) => tls_stream.get_mut().0,
    }
}

/// Loads a credentials directory in the layout that QEMU and libnbd use: `ca-cert.pem`,
/// `server-cert.pem`, `server-key.pem` and, optionally, `ca-crl.pem`.
///
/// The acceptor admits only clients with an unrevoked certificate issued by `ca-cert.pem`.
pub fn load_tls_acceptor(directory: &Path) -> Result<TlsAcceptor, TlsError> {
    let provider = Arc::new(aws_lc_rs::default_provider());
    let mut revoked = load_file(directory, "ca-crl.pem", |path| match path.symlink_metadata() {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(RevokedCertificates::default()),
        _ => Ok(RevokedCertificates::from_lists(&read_pem_objects(path)?)?),
    })?;
    let chain_verifier = load_file(directory, "ca-cert.pem", |path| {
        let mut roots = RootCertStore::empty();
        let authorities = read_pem_objects(path)?;
        revoked.add_subordinates(&authorities)?;
        for certificate in authorities {
            // The file may include an intermediate authority, which its issuer can revoke.
            if !revoked.contains(&certificate)? {
                roots.add(certificate)?;
            }
        }
        Ok(WebPkiClientVerifier::builder_with_provider(roots.into(), provider.clone()).build()?)
    })?;
    let key =
        load_file(directory, "server-key.pem", |path| Ok(PrivateKeyDer::from_pem_file(path)?))?;
    let mut config = load_file(directory, "server-cert.pem", |path| {
        let chain = read_pem_objects(path)?;
        check_certificate_version(&chain[0])?;
        // TLS 1.2 cannot update its keys, so rustls closes its connections after 2^24 records.
        Ok(ServerConfig::builder_with_provider(provider)
            .with_protocol_versions(&[&rustls::version::TLS13])?
            .with_client_cert_verifier(Arc::new(RevocationVerifier { chain_verifier, revoked }))
            .with_single_cert(chain, key)?)
    })?;
    // NBD clients do not resume sessions.
    config.send_tls13_tickets = 0;
    Ok(Arc::new(config).into())
}

fn load_file<T>(
    directory: &Path,
    file_name: &str,
    load: impl FnOnce(&Path) -> Result<T, Box<dyn Error + Send + Sync>>,
) -> Result<T, TlsError> {
    let path = directory.join(file_name);
    load(&path).map_err(|reason| TlsError { path, reason })
}

fn read_pem_objects<T: PemObject>(path: &Path) -> Result<Vec<T>, pem::Error> {
    let objects = T::pem_file_iter(path)?.collect::<Result<Vec<T>, _>>()?;
    if objects.is_empty() { Err(pem::Error::NoItemsFound) } else { Ok(objects) }
}
