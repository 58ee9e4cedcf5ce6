//! The cluster's certificate authority.

use std::path::Path;
use std::time::{Duration, SystemTime};

use qblock_protocol::{ClusterId, Role};
use rcgen::{
    BasicConstraints, CertificateParams, DistinguishedName, DnType, ExtendedKeyUsagePurpose, IsCa,
    Issuer, KeyPair, KeyUsagePurpose, SanType, SubjectPublicKeyInfo,
};
use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::PemObject;

use crate::credentials::{
    AUTHORITY_CERTIFICATE_FILE, format_pool_uri, format_server_name, parse_cluster_id,
    read_pem_file, write_pem_file,
};
use crate::{Credentials, CredentialsError};

const AUTHORITY_KEY_FILE: &str = "ca-key.pem";
const AUTHORITY_LIFETIME: Duration = Duration::from_hours(30 * 365 * 24);
/// Certificates are valid from this long ago, so that a machine with a slow clock accepts them.
pub(crate) const MAX_CLOCK_SKEW: Duration = Duration::from_hours(7 * 24);

/// Issues the certificates of one cluster.
pub struct CertificateAuthority {
    cluster_id: ClusterId,
    certificate_pem: String,
    issuer: Issuer<'static, KeyPair>,
}

impl CertificateAuthority {
    pub fn generate(cluster_id: ClusterId) -> Result<Self, CredentialsError> {
        let PrivateKey(key) = PrivateKey::generate()?;
        let mut parameters = CertificateParams::default();
        let expiry_time = SystemTime::now() + AUTHORITY_LIFETIME;
        set_common_fields(&mut parameters, cluster_id, "qblock certificate authority", expiry_time);
        parameters.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
        parameters.key_usages = vec![KeyUsagePurpose::KeyCertSign, KeyUsagePurpose::CrlSign];
        let certificate_pem = parameters.self_signed(&key)?.pem();
        Ok(Self { cluster_id, certificate_pem, issuer: Issuer::new(parameters, key) })
    }

    /// Reads `ca.pem` and `ca-key.pem` from `directory`.
    pub fn load(directory: &Path) -> Result<Self, CredentialsError> {
        let certificate_pem = read_pem_file(directory.join(AUTHORITY_CERTIFICATE_FILE))?;
        let key = KeyPair::from_pem(&read_pem_file(directory.join(AUTHORITY_KEY_FILE))?)?;
        let certificate = CertificateDer::from_pem_slice(certificate_pem.as_bytes())?;
        let cluster_id = x509_parser::parse_x509_certificate(&certificate)
            .ok()
            .and_then(|(_, certificate)| parse_cluster_id(certificate.subject()))
            .ok_or(CredentialsError::MalformedCertificate)?;
        Ok(Self {
            cluster_id,
            certificate_pem,
            issuer: Issuer::from_ca_cert_der(&certificate, key)?,
        })
    }

    pub fn save(&self, directory: &Path) -> Result<(), CredentialsError> {
        write_pem_file(directory.join(AUTHORITY_KEY_FILE), &self.issuer.key().serialize_pem())?;
        write_pem_file(directory.join(AUTHORITY_CERTIFICATE_FILE), &self.certificate_pem)
    }

    /// Generates a key and a certificate for it.
    pub fn issue_credentials(
        &self,
        role: Role,
        name: &str,
        expiry_time: SystemTime,
    ) -> Result<Credentials, CredentialsError> {
        self.issue_credentials_with_pools(role, name, &[], expiry_time)
    }

    /// Like [`Self::issue_credentials`], for an operator.
    pub fn issue_credentials_with_pools(
        &self,
        role: Role,
        name: &str,
        pools: &[String],
        expiry_time: SystemTime,
    ) -> Result<Credentials, CredentialsError> {
        let key = PrivateKey::generate()?;
        let certificate_pem =
            self.sign_key(role, name, pools, &key.to_public_pem(), expiry_time)?;
        Ok(key.into_credentials(&self.certificate_pem, &certificate_pem))
    }

    /// Returns a certificate for `public_key_pem` with a random serial number, as PEM.
    pub fn sign_key(
        &self,
        role: Role,
        name: &str,
        pools: &[String],
        public_key_pem: &str,
        expiry_time: SystemTime,
    ) -> Result<String, CredentialsError> {
        let key = SubjectPublicKeyInfo::from_pem(public_key_pem)?;
        let mut parameters = CertificateParams::new([format_server_name(role)])?;
        for pool in pools {
            parameters.subject_alt_names.push(SanType::URI(format_pool_uri(pool).try_into()?));
        }
        set_common_fields(&mut parameters, self.cluster_id, name, expiry_time);
        parameters.distinguished_name.push(DnType::OrganizationalUnitName, role.to_string());
        parameters.key_usages = vec![KeyUsagePurpose::DigitalSignature];
        parameters.extended_key_usages =
            vec![ExtendedKeyUsagePurpose::ClientAuth, ExtendedKeyUsagePurpose::ServerAuth];
        Ok(parameters.signed_by(&key, &self.issuer)?.pem())
    }
}

/// A new key that has no certificate yet.
pub struct PrivateKey(KeyPair);

impl PrivateKey {
    /// P-256 is as strong as the key exchange and the cipher, and several times faster than
    /// the default P-384. The controllers' leader signs up to 4,000 updates per second, and each
    /// handshake and each signed update verifies a signature of the authority.
    pub fn generate() -> Result<Self, CredentialsError> {
        Ok(Self(KeyPair::generate_for(&rcgen::PKCS_ECDSA_P256_SHA256)?))
    }

    pub fn to_public_pem(&self) -> String {
        self.0.public_key_pem()
    }

    pub fn into_credentials(self, authority_pem: &str, certificate_pem: &str) -> Credentials {
        let identity_pem = format!("{certificate_pem}{}", self.0.serialize_pem());
        Credentials { authority_pem: authority_pem.into(), identity_pem }
    }
}

fn set_common_fields(
    parameters: &mut CertificateParams,
    cluster_id: ClusterId,
    name: &str,
    expiry_time: SystemTime,
) {
    parameters.distinguished_name = DistinguishedName::new();
    parameters.distinguished_name.push(DnType::OrganizationName, cluster_id.to_string());
    parameters.distinguished_name.push(DnType::CommonName, name);
    parameters.serial_number = Some(rand::random_range(1..1u64 << 63).into());
    parameters.not_before = (SystemTime::now() - MAX_CLOCK_SKEW).into();
    parameters.not_after = expiry_time.into();
}
