//! A process's certificate and key, and the files that hold them.

use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::fs::{MetadataExt, fchown};
use std::path::{Path, PathBuf};
use std::time::SystemTime;

use percent_encoding::{NON_ALPHANUMERIC, percent_decode_str, utf8_percent_encode};
use qblock_protocol::{ClusterId, Role};
use rustls::pki_types::pem::{self, PemObject};
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use tempfile::NamedTempFile;
use x509_parser::extensions::GeneralName;
use x509_parser::parse_x509_certificate;
use x509_parser::x509::X509Name;

use crate::PeerIdentity;
use crate::authority::MAX_CLOCK_SKEW;

pub(crate) const AUTHORITY_CERTIFICATE_FILE: &str = "ca.pem";
/// Holds both the certificate and its key, so that one rename replaces them together.
const IDENTITY_FILE: &str = "identity.pem";
const POOL_URI_PREFIX: &str = "urn:qblock:pool:";

#[derive(Debug, thiserror::Error)]
pub enum CredentialsError {
    #[error("cannot access {path:?}: {error}")]
    Io { path: PathBuf, error: io::Error },
    #[error("cannot use {path:?}: {error}; restore the file, or issue new credentials")]
    InvalidFile { path: PathBuf, error: Box<CredentialsError> },
    #[error("malformed PEM credentials: {0}")]
    Pem(#[from] pem::Error),
    #[error("the certificate does not name a qblock cluster, role and process")]
    MalformedCertificate,
    #[error("unusable certificate or key: {0}")]
    Tls(#[from] rustls::Error),
    #[error("cannot issue a certificate: {0}")]
    Issue(#[from] rcgen::Error),
}

/// The fields of a process's certificate.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct CertificateInfo {
    pub cluster_id: ClusterId,
    pub identity: PeerIdentity,
    pub issue_time: SystemTime,
    pub expiry_time: SystemTime,
}

impl CertificateInfo {
    pub fn from_pem(pem: &str) -> Result<Self, CredentialsError> {
        Self::from_der(&CertificateDer::from_pem_slice(pem.as_bytes())?)
            .ok_or(CredentialsError::MalformedCertificate)
    }

    /// The subject is `O=cluster_id, OU=role, CN=name`, and each pool is an alternative name. Does not
    /// verify the signature.
    pub fn from_der(der: &[u8]) -> Option<Self> {
        let (_, certificate) = parse_x509_certificate(der).ok()?;
        let subject = certificate.subject();
        let role_name = subject.iter_organizational_unit().next()?.as_str().ok()?;
        let alternative_names = certificate.subject_alternative_name().ok()?;
        let pools =
            alternative_names.iter().flat_map(|it| &it.value.general_names).filter_map(|name| {
                let GeneralName::URI(uri) = name else { return None };
                Some(
                    percent_decode_str(uri.strip_prefix(POOL_URI_PREFIX)?)
                        .decode_utf8()
                        .ok()?
                        .into(),
                )
            });
        let identity = PeerIdentity {
            pools: pools.collect(),
            role: Role::from_name(role_name)?,
            name: subject.iter_common_name().next()?.as_str().ok()?.into(),
            certificate_serial: u64::try_from(&certificate.serial).ok()?,
        };
        let start_time = SystemTime::from(certificate.validity().not_before.to_datetime());
        let issue_time = start_time + MAX_CLOCK_SKEW;
        let expiry_time = certificate.validity().not_after.to_datetime().into();
        Some(Self { cluster_id: parse_cluster_id(subject)?, identity, issue_time, expiry_time })
    }
}

pub(crate) fn parse_cluster_id(subject: &X509Name<'_>) -> Option<ClusterId> {
    subject.iter_organization().next()?.as_str().ok()?.parse().ok().map(ClusterId::new)
}

pub(crate) fn format_pool_uri(pool_name: &str) -> String {
    format!("{POOL_URI_PREFIX}{}", utf8_percent_encode(pool_name, NON_ALPHANUMERIC))
}

/// Returns the TLS server name of every process with `role`. It is never resolved.
pub(crate) fn format_server_name(role: Role) -> String {
    format!("{role}.qblock.invalid")
}

/// Everything that a process needs to authenticate itself and its peers.
#[derive(Clone, PartialEq, Eq)]
pub struct Credentials {
    /// The certificate of the cluster's certificate authority.
    pub authority_pem: String,
    /// The process's certificate and private key.
    pub identity_pem: String,
}

impl Credentials {
    /// Reads `ca.pem` and `identity.pem` from `directory`.
    pub fn load(directory: &Path) -> Result<Self, CredentialsError> {
        let [authority_path, identity_path] =
            [AUTHORITY_CERTIFICATE_FILE, IDENTITY_FILE].map(|name| directory.join(name));
        let credentials = Self {
            authority_pem: read_pem_file(authority_path.clone())?,
            identity_pem: read_pem_file(identity_path.clone())?,
        };
        let name_file =
            |path| |error| CredentialsError::InvalidFile { path, error: Box::new(error) };
        (CertificateDer::from_pem_slice(credentials.authority_pem.as_bytes()).map_err(Into::into))
            .map_err(name_file(authority_path))?;
        (credentials.parse_certificate())
            .and_then(|_| Ok(PrivateKeyDer::from_pem_slice(credentials.identity_pem.as_bytes())?))
            .map_err(name_file(identity_path))?;
        Ok(credentials)
    }

    /// Replaces the credentials in `directory`. A running process uses them for new connections.
    pub fn save(&self, directory: &Path) -> Result<(), CredentialsError> {
        write_pem_file(directory.join(AUTHORITY_CERTIFICATE_FILE), &self.authority_pem)?;
        write_pem_file(directory.join(IDENTITY_FILE), &self.identity_pem)
    }

    pub fn parse_certificate(&self) -> Result<CertificateInfo, CredentialsError> {
        CertificateInfo::from_pem(&self.identity_pem)
    }
}

pub(crate) fn read_pem_file(path: PathBuf) -> Result<String, CredentialsError> {
    fs::read_to_string(&path).map_err(|error| CredentialsError::Io { path, error })
}

pub(crate) fn write_pem_file(path: PathBuf, pem: &str) -> Result<(), CredentialsError> {
    write_private_file(&path, pem.as_bytes()).map_err(|error| CredentialsError::Io { path, error })
}

/// Atomically and durably replaces `path` with a file that only its owner can read.
pub fn write_private_file(path: &Path, contents: &[u8]) -> io::Result<()> {
    let path = std::path::absolute(path)?;
    let directory = path.parent().ok_or(io::ErrorKind::IsADirectory)?;
    let mut file = NamedTempFile::new_in(directory)?;
    // A service must still be able to read a file that root has replaced.
    if let Ok(replaced) = fs::metadata(&path)
        && replaced.uid() == fs::metadata(directory)?.uid()
        && replaced.uid() != file.as_file().metadata()?.uid()
    {
        fchown(file.as_file(), Some(replaced.uid()), Some(replaced.gid()))?;
    }
    file.write_all(contents)?;
    file.as_file().sync_all()?;
    file.persist(&path)?;
    File::open(directory)?.sync_all()
}

#[cfg(test)]
mod tests {
    use std::time::{Duration, SystemTime};

    use qblock_protocol::{ClusterId, Role};
    use rand::rngs::SmallRng;
    use rand::seq::IndexedRandom;
    use rand::{Rng, SeedableRng};

    use crate::CertificateAuthority;

    #[test]
    fn reads_exactly_issued_pool_names() {
        let authority = CertificateAuthority::generate(ClusterId::new(1)).unwrap();
        let expiry_time = SystemTime::now() + Duration::from_hours(1);
        let parts = ["a", "A", "%", "%41", ":", ",", " ", "ü", "🎬", "urn:qblock:pool:"];
        for seed in 0..100 {
            let mut rng = SmallRng::seed_from_u64(seed);
            let pool_count = rng.random_range(0..4);
            let generate_name = |_| String::from_iter(parts.choose_multiple(&mut rng, 3).copied());
            let pools = Vec::from_iter((0..pool_count).map(generate_name));

            let credentials = authority
                .issue_credentials_with_pools(Role::Operator, "a", &pools, expiry_time)
                .unwrap();

            credentials.verify().unwrap();
            assert_eq!(
                credentials.parse_certificate().unwrap().identity.pools,
                pools,
                "seed={seed}"
            );
        }
    }
}
