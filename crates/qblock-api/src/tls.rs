//! TLS for clients with a certificate of the cluster.

use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Context, Result};
use qblock_nbd::Socket;
use qblock_rpc::{CertificateInfo, Credentials};
use tokio_rustls::TlsAcceptor;
use tokio_rustls::rustls::pki_types::pem::PemObject;
use tokio_rustls::rustls::pki_types::{CertificateDer, PrivateKeyDer};
use tokio_rustls::rustls::sign::{CertifiedKey, SingleCertAndKey};
use tokio_rustls::server::TlsStream;

/// The files are read for each connection, so a renewal needs no restart.
#[derive(Clone, Debug)]
pub struct TlsSettings {
    /// Its authority issues the client certificates.
    pub cluster_directory: PathBuf,
    /// Has `server-cert.pem` and `server-key.pem`. Without it, the server presents its certificate of the cluster.
    pub server_directory: Option<PathBuf>,
}

impl TlsSettings {
    pub(crate) fn load_acceptor(&self) -> Result<TlsAcceptor> {
        let mut config = Credentials::load(&self.cluster_directory)?.create_server_config()?;
        if let Some(directory) = &self.server_directory {
            let load_key = || {
                let chain = CertificateDer::pem_file_iter(directory.join("server-cert.pem"))?;
                let key = PrivateKeyDer::from_pem_file(directory.join("server-key.pem"))?;
                let chain = chain.collect::<Result<_, _>>()?;
                anyhow::Ok(CertifiedKey::from_der(chain, key, config.crypto_provider())?)
            };
            let key = load_key().with_context(|| {
                format!("cannot use server-cert.pem and server-key.pem in {directory:?}")
            })?;
            config.cert_resolver = Arc::new(SingleCertAndKey::from(key));
        }
        Ok(Arc::new(config).into())
    }

    /// Returns the stream and the client's verified certificate.
    pub(crate) async fn accept_client(
        &self,
        socket: Socket,
    ) -> Result<(TlsStream<Socket>, CertificateInfo)> {
        let stream = self.load_acceptor()?.accept(socket).await?;
        let der = stream.get_ref().1.peer_certificates().and_then(<[_]>::first);
        let certificate = der.and_then(|der| CertificateInfo::from_der(der));
        Ok((stream, certificate.context("the certificate names no role")?))
    }
}
