//! TLS settings, rebuilt whenever the credential files change.

use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use qblock_protocol::Role;
use rustls::client::{Resumption, UnbufferedClientConnection};
use rustls::crypto::CryptoProvider;
use rustls::crypto::aws_lc_rs::{cipher_suite, default_provider, kx_group};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use rustls::server::{NoServerSessionStorage, UnbufferedServerConnection, WebPkiClientVerifier};
use rustls::version::TLS13;
use rustls::{ClientConfig, RootCertStore, ServerConfig};

use super::signature::MessageSigner;
use crate::credentials::format_server_name;
use crate::{Credentials, CredentialsError};

/// Shortest time between two reads of the credential files for a signature.
const SIGNER_RELOAD_INTERVAL: Duration = Duration::from_secs(1);

pub(super) struct TlsConfigurations {
    credentials_directory: PathBuf,
    credentials: Credentials,
    last_read_time: Instant,
    client: Arc<ClientConfig>,
    server: Arc<ServerConfig>,
    pub(super) signer: MessageSigner,
    pub(super) role: Role,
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
        let signer = MessageSigner {
            certificate: chain[0].clone(),
            key: provider.key_provider.load_private_key(key.clone_key())?,
            verifier: client_verifier.clone(),
            algorithms: provider.signature_verification_algorithms,
        };
        let mut server = ServerConfig::builder_with_provider(provider)
            .with_protocol_versions(&[&TLS13])?
            .with_client_cert_verifier(client_verifier)
            .with_single_cert(chain, key)?;
        // A resumed session would skip the check of the certificate's expiry time.
        client.resumption = Resumption::disabled();
        server.session_storage = Arc::new(NoServerSessionStorage {});
        server.send_tls13_tickets = 0;
        // For the record layer in `record.rs`.
        (client.enable_secret_extraction, server.enable_secret_extraction) = (true, true);

        Ok(Self {
            role: credentials.parse_certificate()?.identity.role,
            credentials_directory: credentials_directory.into(),
            credentials,
            last_read_time: Instant::now(),
            client: Arc::new(client),
            server: Arc::new(server),
            signer,
        })
    }

    pub(super) fn create_client(
        &mut self,
        expected_role: Role,
    ) -> io::Result<UnbufferedClientConnection> {
        self.reload_if_changed();
        let server_name = format_server_name(expected_role).try_into();
        let server_name = server_name.expect("server names are valid DNS names");
        UnbufferedClientConnection::new(self.client.clone(), server_name).map_err(io::Error::other)
    }

    pub(super) fn create_server(&mut self) -> io::Result<UnbufferedServerConnection> {
        self.reload_if_changed();
        UnbufferedServerConnection::new(self.server.clone()).map_err(io::Error::other)
    }

    /// A process can keep its connections for longer than a certificate's lifetime.
    pub(super) fn get_current_signer(&mut self) -> &MessageSigner {
        if self.last_read_time.elapsed() >= SIGNER_RELOAD_INTERVAL {
            self.reload_if_changed();
        }
        &self.signer
    }

    fn reload_if_changed(&mut self) {
        self.last_read_time = Instant::now();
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
