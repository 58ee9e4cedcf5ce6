//! TLS settings, rebuilt whenever the credential files change.

use std::path::Path;
use std::sync::{Arc, Mutex};
use std::time::Duration;
use std::{io, thread};

use qblock_protocol::Role;
use rustls::client::{Resumption, UnbufferedClientConnection};
use rustls::crypto::CryptoProvider;
use rustls::crypto::aws_lc_rs::{cipher_suite, default_provider, kx_group};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, UnixTime};
use rustls::server::{NoServerSessionStorage, UnbufferedServerConnection, WebPkiClientVerifier};
use rustls::version::TLS13;
use rustls::{ClientConfig, RootCertStore, ServerConfig};

use super::signature::MessageSigner;
use crate::credentials::format_server_name;
use crate::{Credentials, CredentialsError, PeerIdentity};

/// Time between two reads of the credential files.
const RELOAD_INTERVAL: Duration = Duration::from_secs(1);

pub(super) struct TlsConfigurations {
    client: Arc<ClientConfig>,
    server: Arc<ServerConfig>,
    pub(super) signer: MessageSigner,
    pub(super) identity: PeerIdentity,
}

impl TlsConfigurations {
    fn new(credentials: &Credentials) -> Result<Self, CredentialsError> {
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
            identity: credentials.parse_certificate()?.identity,
            client: Arc::new(client),
            server: Arc::new(server),
            signer,
        })
    }

    pub(super) fn create_client(
        &self,
        expected_role: Role,
    ) -> io::Result<UnbufferedClientConnection> {
        let server_name = format_server_name(expected_role).try_into();
        let server_name = server_name.expect("server names are valid DNS names");
        UnbufferedClientConnection::new(self.client.clone(), server_name).map_err(io::Error::other)
    }

    pub(super) fn create_server(&self) -> io::Result<UnbufferedServerConnection> {
        UnbufferedServerConnection::new(self.server.clone()).map_err(io::Error::other)
    }
}

/// The configurations of the latest valid credential files.
///
/// A thread reads the files, so that a slow directory delays no request. It ends after the last clone is dropped.
#[derive(Clone)]
pub(super) struct CurrentTls(Arc<Mutex<Arc<TlsConfigurations>>>);

impl CurrentTls {
    pub(super) fn open(directory: &Path) -> Result<Self, CredentialsError> {
        let mut credentials = Credentials::load(directory)?;
        let current = Arc::new(Mutex::new(Arc::new(TlsConfigurations::new(&credentials)?)));
        let (directory, weak_current) = (directory.to_owned(), Arc::downgrade(&current));
        let mut reload = move |current: &Mutex<_>| {
            let loaded = Credentials::load(&directory)?;
            if loaded != credentials {
                let configurations = Arc::new(TlsConfigurations::new(&loaded)?);
                *current.lock().expect("no holder panics") = configurations;
                credentials = loaded;
                tracing::info!(?directory, "loaded renewed credentials");
            }
            Ok::<_, CredentialsError>(())
        };
        thread::spawn(move || {
            let mut had_failed = false;
            while let () = thread::sleep(RELOAD_INTERVAL)
                && let Some(current) = weak_current.upgrade()
            {
                let result = reload(&current);
                if let Err(error) = &result
                    && !had_failed
                {
                    tracing::warn!(%error, "keeping the previous credentials");
                }
                had_failed = result.is_err();
            }
        });
        Ok(Self(current))
    }

    pub(super) fn get(&self) -> Arc<TlsConfigurations> {
        self.0.lock().expect("no holder panics").clone()
    }
}

impl Credentials {
    /// Returns the settings of a server that presents this certificate, and admits those of its cluster.
    pub fn create_server_config(&self) -> Result<ServerConfig, CredentialsError> {
        Ok(Arc::unwrap_or_clone(TlsConfigurations::new(self)?.server))
    }

    /// Checks that the key matches the certificate, and that peers accept that at this machine's time.
    pub fn verify(&self) -> Result<(), CredentialsError> {
        let signer = TlsConfigurations::new(self)?.signer;
        signer.verifier.verify_client_cert(&signer.certificate, &[], UnixTime::now())?;
        Ok(())
    }
}
