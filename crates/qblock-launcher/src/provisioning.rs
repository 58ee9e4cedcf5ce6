//! Creates a cluster's certificate authority, and a cluster directory for each process.

use std::fs;
use std::path::Path;
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, ensure};
use qblock_client::{ClusterDescription, ClusterDirectory};
use qblock_console::units::parse_duration;
use qblock_controller::choose_group_count;
use qblock_protocol::{ClusterId, Role};
use qblock_rpc::{CertificateAuthority, Credentials};

/// Lifetime of the first admin certificate and of all certificates of a local cluster.
pub const MAX_CERTIFICATE_LIFETIME: Duration = Duration::from_hours(10 * 366 * 24);

/// The directory that holds the key of the certificate authority.
pub struct Provisioner {
    authority: CertificateAuthority,
    directory: ClusterDirectory,
}

impl Provisioner {
    /// Creates a new cluster in `path`, which must be empty or absent, with admin credentials.
    ///
    /// The controllers are named `controller-0` and so on, in the order of their addresses.
    pub fn initialize(
        path: &Path,
        controller_addresses: &[String],
        initial_node_count: u32,
        group_count: Option<u32>,
        authority_address: Option<String>,
    ) -> Result<Self> {
        create_private_directory(path)?;
        let entries = fs::read_dir(path).with_context(|| format!("cannot read {path:?}"))?;
        ensure!(
            entries.flatten().all(|entry| entry.file_name() == "lost+found"),
            "cannot create a cluster in {path:?}, because it is not empty; pass a new or empty \
             directory as --cluster"
        );
        let description = ClusterDescription {
            group_count: group_count.unwrap_or(choose_group_count(initial_node_count as usize)),
            initial_node_count,
            authority: authority_address,
            controllers: (controller_addresses.iter().enumerate())
                .map(|(index, address)| (format!("controller-{index}"), address.clone()))
                .collect(),
        };
        let authority = CertificateAuthority::generate(ClusterId::new(rand::random()))?;
        authority.save(path)?;
        let expiry_time = SystemTime::now() + MAX_CERTIFICATE_LIFETIME;
        let credentials = authority.issue_credentials(Role::Admin, "admin", expiry_time)?;
        let directory = ClusterDirectory::create(path, &description, &credentials)?;
        Ok(Self { authority, directory })
    }

    pub fn open(path: &Path) -> Result<Self> {
        let directory = ClusterDirectory::open(path)?;
        let authority = CertificateAuthority::load(path).context(
            "issuing credentials needs the directory that `qblock cluster init` created",
        )?;
        Ok(Self { authority, directory })
    }

    pub fn directory(&self) -> &ClusterDirectory {
        &self.directory
    }

    pub fn issue_credentials(
        &self,
        role: Role,
        name: &str,
        pools: &[String],
        lifetime: Duration,
    ) -> Result<Credentials> {
        let expiry_time = SystemTime::now() + lifetime;
        Ok(self.authority.issue_credentials_with_pools(role, name, pools, expiry_time)?)
    }

    /// Returns a certificate for `public_key_pem`, as PEM.
    pub fn sign_key(
        &self,
        role: Role,
        name: &str,
        pools: &[String],
        public_key_pem: &str,
        lifetime: Duration,
    ) -> Result<String> {
        Ok(self.authority.sign_key(
            role,
            name,
            pools,
            public_key_pem,
            SystemTime::now() + lifetime,
        )?)
    }

    /// Writes a cluster directory with new credentials. An existing one must have the same owner.
    pub fn issue_directory(
        &self,
        role: Role,
        name: &str,
        pools: &[String],
        lifetime: Duration,
        output_directory: &Path,
    ) -> Result<ClusterDirectory> {
        open_owned_directory(
            output_directory,
            self.directory.certificate().cluster_id,
            role,
            name,
        )?;
        create_private_directory(output_directory)?;
        let credentials = self.issue_credentials(role, name, pools, lifetime)?;
        let issued =
            ClusterDirectory::create(output_directory, self.directory.description(), &credentials)?;
        // Nodes and controllers store the cluster map themselves.
        if matches!(role, Role::Admin | Role::Gateway) {
            issued.write_node_addresses(&self.directory.read_node_addresses())?;
        }
        Ok(issued)
    }
}

pub fn parse_lifetime(text: &str) -> Result<Duration, String> {
    let lifetime = parse_duration(text)?;
    if lifetime.is_zero() || lifetime > MAX_CERTIFICATE_LIFETIME {
        return Err("a certificate's lifetime must be above zero and at most 10 years".into());
    }
    Ok(lifetime)
}

/// Returns the cluster directory at `path`, if there is one. Fails if it has another owner.
pub fn open_owned_directory(
    path: &Path,
    cluster_id: ClusterId,
    role: Role,
    name: &str,
) -> Result<Option<ClusterDirectory>> {
    if !ClusterDirectory::exists(path) {
        return Ok(None);
    }
    let directory = ClusterDirectory::open(path)?;
    let certificate = directory.certificate();
    ensure!(
        (certificate.cluster_id, certificate.identity.role, directory.name())
            == (cluster_id, role, name),
        "{path:?} holds the credentials of another process or cluster ({:?}); choose another \
         directory",
        directory.name(),
    );
    Ok(Some(directory))
}

/// Like [`qblock_disk::create_private_directory`], with the path in the error.
pub fn create_private_directory(path: &Path) -> Result<()> {
    qblock_disk::create_private_directory(path)
        .with_context(|| format!("cannot create the directory {path:?}"))
}
