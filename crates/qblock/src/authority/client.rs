//! Requests to the certificate authority.

use std::convert::Infallible;
use std::future::pending;
use std::path::Path;
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, anyhow, ensure};
use qblock_client::ClusterDirectory;
use qblock_protocol::Role;
use qblock_protocol::message::authority::{CertificateGrant, RequestCertificate};
use qblock_rpc::{CertificateInfo, Connection, Credentials, PrivateKey, TcpNetwork};
use tokio::task::spawn_blocking;
use tokio::time::{sleep, timeout};

use super::token::{EnrollmentToken, parse_enrolled_role};
use crate::provisioning::{create_private_directory, open_owned_directory};

const REQUEST_TIMEOUT: Duration = Duration::from_secs(60);
const MIN_CHECK_INTERVAL: Duration = Duration::from_secs(1);
const MAX_CHECK_INTERVAL: Duration = Duration::from_hours(1);
const CHECKS_PER_LIFETIME: u32 = 100;

/// Writes the cluster directory of the process `name`, unless it has a valid certificate.
pub async fn enroll_process(
    token: &EnrollmentToken,
    name: &str,
    output_directory: &Path,
) -> Result<ClusterDirectory> {
    let token_certificate = token.to_credentials().parse_certificate()?;
    let role = parse_enrolled_role(&token_certificate.identity.name).context("invalid token")?;
    let existing =
        open_owned_directory(output_directory, token_certificate.cluster_id, role, name)?;
    let now = SystemTime::now();
    if let Some(existing) = existing
        && Credentials::load(existing.path())?.verify().is_ok()
    {
        return Ok(existing);
    }
    ensure!(
        token_certificate.expiry_time > now,
        "the token has expired; create another with `qblock credentials create-token`"
    );
    create_private_directory(output_directory)?;
    let token_directory = tempfile::tempdir_in(output_directory)?;
    token.to_credentials().save(token_directory.path())?;
    let (credentials, grant) =
        request_credentials(token_directory.path(), &token.authority, role, name).await?;
    let description = toml::from_str(&grant.description_toml)?;
    let directory = ClusterDirectory::create(output_directory, &description, &credentials)?;
    directory.write_node_addresses(&grant.node_addresses)?;
    Ok(directory)
}

/// Replaces the key and certificate in `directory`.
pub async fn renew_certificate(directory: &ClusterDirectory) -> Result<()> {
    let (path, role) = (directory.path().to_owned(), directory.certificate().identity.role);
    let address = get_authority_address(directory)?;
    let (credentials, _) = request_credentials(&path, address, role, directory.name()).await?;
    Ok(spawn_blocking(move || credentials.save(&path)).await??)
}

/// Renews the certificate whenever half of its lifetime has passed, if there is an authority.
pub async fn run_renewal(directory: &ClusterDirectory) -> Infallible {
    if directory.description().authority.is_none() {
        return pending().await;
    }
    loop {
        let mut certificate = read_current_certificate(directory).await;
        if SystemTime::now() >= certificate.issue_time + compute_lifetime(&certificate) / 2 {
            match renew_certificate(directory).await {
                Ok(()) => tracing::info!("renewed the certificate"),
                Err(error) => tracing::warn!("cannot renew the certificate: {error:#}"),
            }
            // The new lifetime can be much shorter.
            certificate = read_current_certificate(directory).await;
        }
        let interval = compute_lifetime(&certificate) / CHECKS_PER_LIFETIME;
        sleep(interval.clamp(MIN_CHECK_INTERVAL, MAX_CHECK_INTERVAL)).await;
    }
}

fn compute_lifetime(certificate: &CertificateInfo) -> Duration {
    certificate.expiry_time.duration_since(certificate.issue_time).unwrap_or_default()
}

/// Reads the file on another thread, because the caller's thread can serve requests.
pub async fn read_current_certificate(directory: &ClusterDirectory) -> CertificateInfo {
    let reader = directory.clone();
    (spawn_blocking(move || reader.read_current_certificate()).await)
        .unwrap_or_else(|_| directory.certificate().clone())
}

pub(super) fn get_authority_address(directory: &ClusterDirectory) -> Result<&str> {
    directory.description().authority.as_deref().with_context(|| {
        format!(
            "cluster.toml in {:?} has no address for `qblock authority run`; add the line \
             authority = \"HOST:PORT\" at its top",
            directory.path()
        )
    })
}

/// Generates a key and has it signed, authenticating with the files in `credentials_directory`.
async fn request_credentials(
    credentials_directory: &Path,
    address: &str,
    role: Role,
    name: &str,
) -> Result<(Credentials, CertificateGrant)> {
    let key = PrivateKey::generate()?;
    let request =
        RequestCertificate { role, name: name.into(), public_key_pem: key.to_public_pem() };
    // A renewal runs on a thread that serves requests. After this read, the files are cached.
    let path = credentials_directory.to_owned();
    let authority_pem = spawn_blocking(move || Credentials::load(&path)).await??.authority_pem;
    let network = TcpNetwork::open(credentials_directory)?;
    let call = Connection::connect(&network, address, Role::Admin).call(&request);
    let reply = async { anyhow::Ok(timeout(REQUEST_TIMEOUT, call).await??) };
    let grant = (reply.await.context("no reply from `qblock authority run`")?)
        .map_err(|reason| anyhow!("the authority refused the certificate: {reason}"))?;
    let credentials = key.into_credentials(&authority_pem, &grant.certificate_pem);
    credentials.verify().context(
        "the new certificate is not valid here, so it was not stored; compare the clocks of this \
         machine and of `qblock authority run`",
    )?;
    Ok((credentials, grant))
}
