//! An enrollment token: a short-lived certificate with which a machine can only request its own.

use std::fs;
use std::path::Path;
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, anyhow};
use qblock_protocol::Role;
use qblock_rpc::Credentials;
use serde::{Deserialize, Serialize};

use super::client::get_authority_address;
use crate::output::write_output_file;
use crate::provisioning::Provisioner;
use crate::units::convert_to_unix_seconds;

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct EnrollmentToken {
    pub(super) authority: String,
    authority_pem: String,
    identity_pem: String,
}

impl EnrollmentToken {
    /// Creates a token that enrolls any number of processes with `role` until it expires.
    pub fn create(provisioner: &Provisioner, role: Role, lifetime: Duration) -> Result<Self> {
        let authority = get_authority_address(provisioner.directory())?.into();
        let unix_seconds = convert_to_unix_seconds(SystemTime::now());
        let name = format!("{role}-{unix_seconds:x}{:08x}", rand::random::<u32>());
        let Credentials { authority_pem, identity_pem } =
            provisioner.issue_credentials(Role::Token, &name, &[], lifetime)?;
        Ok(Self { authority, authority_pem, identity_pem })
    }

    pub fn load(path: &Path) -> Result<Self> {
        let text = fs::read_to_string(path).with_context(|| format!("cannot read {path:?}"))?;
        // The parser's own message would quote the key.
        toml::from_str(&text).map_err(|error| {
            anyhow!(
                "{path:?} is not a file from `qblock credentials create-token`: {}",
                error.message()
            )
        })
    }

    pub fn save(&self, path: &Path) -> Result<()> {
        write_output_file(path, toml::to_string(self)?.as_bytes())
    }

    pub fn to_credentials(&self) -> Credentials {
        Credentials {
            authority_pem: self.authority_pem.clone(),
            identity_pem: self.identity_pem.clone(),
        }
    }
}

/// Returns the Unix time at which a token was created, which is zero for one of an earlier release.
pub(super) fn parse_creation_seconds(token_name: &str) -> Option<u64> {
    Some(u64::from_str_radix(token_name.split_once('-')?.1, 16).ok()? >> u32::BITS)
}

/// Returns the role that a token enrolls. It is part of the name, which the certificate protects.
pub(super) fn parse_enrolled_role(token_name: &str) -> Option<Role> {
    Role::from_name(token_name.split_once('-')?.0)
}
