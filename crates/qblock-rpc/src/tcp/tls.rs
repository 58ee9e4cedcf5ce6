//! TLS settings, rebuilt whenever the credential files change.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use qblock_protocol::Role;
use rustls::client::Resumption;
use rustls::crypto::CryptoProvider;
use rustls::crypto::aws_lc_rs::{cipher_suite, default_provider, kx_group};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use rustls::server::{NoServerSessionStorage, WebPkiClientVerifier};
use rustls::version::TLS13;
use rustls::{ClientConfig, RootCertStore, ServerConfig};
use tokio::net::TcpStream;
use tokio_rustls::{Accept, Connect, TlsAcceptor, TlsConnector};

use crate::credentials::format_server_name;
use crate::{Credentials, CredentialsError};

pub(super) struct TlsConfigurations {
    credentials_directory: PathBuf,
    credentials: Credentials,
    connector: TlsConnector,
    acceptor: TlsAcceptor,
}

impl TlsConfigurations {
    pub(super) fn load(credentials_directory: &Path) -> Result<Self, CredentialsError> {
        let credentials = Credentials::load(credentials_directory)?;
        let mut roots = RootCertStore::empty();
        for certificate in CertificateDer::pem_slice_iter(credentials.authority_pem.as_bytes()) {
            roots.add(certificate?)?;
        }
        let roots = Arc::new(roots);
        let chain = vec![CertificateDer::from_pem_slice(credentials.identity_pem.as_bytes())?];
        let key = PrivateKeyDer::from_pem_slice(credentials.identity_pem.as_bytes())?;
        let provider = Arc::new(CryptoProvider {
            cipher_suites: vec![cipher_suite::TLS13_AES_128_GCM_SHA256],
            kx_groups: vec![kx_group::X25519],
            ..default_provider()
        });

        let mut client = ClientConfig::builder_with_provider(provider.clone())
            .with_protocol_versions(&[&TLS13])?
            .with_root_certificates(roots.clone())
            .with_client_auth_cert(chain.clone(), key.clone_key())?;
        let client_verifier = WebPkiClientVerifier::builder_with_provider(roots, provider.clone())
            .build()
            .map_err(|error| rustls::Error::General(error.to_string()))?;
        let mut server = ServerConfig::builder_with_provider(provider)
            .with_protocol_versions(&[&TLS13])?
            .with_client_cert_verifier(client_verifier)
            .with_single_cert(chain, key)?;
        // A resumed session would skip the check of the certificate's expiry time.
        client.resumption = Resumption::disabled();
        server.session_storage = Arc::new(NoServerSessionStorage {});
        server.send_tls13_tickets = 0;

        Ok(Self {
            credentials_directory: credentials_directory.into(),
            credentials,
            connector: Arc::new(client).into(),
            acceptor: Arc::new(server).into(),
        })
    }

    pub(super) fn start_client_handshake(
        &mut self,
        stream: TcpStream,
        expected_role: Role,
    ) -> Connect<TcpStream> {
        self.reload_if_changed();
        let server_name = format_server_name(expected_role).try_into();
        self.connector.connect(server_name.expect("server names are valid DNS names"), stream)
    }

    pub(super) fn start_server_handshake(&mut self, stream: TcpStream) -> Accept<TcpStream> {
        self.reload_if_changed();
        self.acceptor.accept(stream)
    }

    fn reload_if_changed(&mut self) {
        let directory = &self.credentials_directory;
        if Credentials::load(directory).is_ok_and(|credentials| credentials == self.credentials) {
            return;
        }
        match Self::load(directory) {
            Ok(reloaded) => {
                tracing::info!(?directory, "loaded renewed credentials");
                *self = reloaded;
            }
            Err(error) => tracing::warn!(%error, "keeping the previous credentials"),
        }
    }
}
