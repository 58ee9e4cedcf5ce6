//! `qblock credentials`: the certificates of processes on separate machines.

use std::path::PathBuf;
use std::time::{Duration, UNIX_EPOCH};

use anyhow::Result;
use clap::Subcommand;
use clap::builder::{PossibleValuesParser, TypedValueParser};
use qblock_protocol::Role;
use qblock_rpc::CertificateInfo;
use serde::Serialize;

use super::GlobalOptions;
use crate::output::{format_fields, format_timestamp};
use crate::provisioning::Provisioner;
use crate::units::{parse_duration, parse_label};

#[derive(Subcommand)]
pub enum Command {
    /// Write a cluster directory for one process or administrator, or renew its certificate
    Issue {
        #[arg(ignore_case = true, value_parser = create_role_parser())]
        role: Role,
        /// Name of the process, unique in the cluster
        #[arg(value_parser = parse_label)]
        name: String,
        /// Directory to write; pass it to the process as --cluster
        #[arg(long, value_name = "DIRECTORY")]
        output: PathBuf,
        /// Time after which the certificate expires
        #[arg(long, default_value = "5years", value_parser = parse_duration)]
        lifetime: Duration,
    },
    /// Show the certificate in the cluster directory
    Show,
}

fn create_role_parser() -> impl TypedValueParser<Value = Role> {
    PossibleValuesParser::new(["controller", "node", "gateway", "admin"])
        .try_map(|name| serde_json::from_value(name.to_lowercase().into()))
}

impl Command {
    pub(super) fn run(self, options: &GlobalOptions) -> Result<()> {
        let directory = match self {
            Self::Show => options.open_directory()?,
            Self::Issue { role, name, output, lifetime } => {
                let provisioner = Provisioner::open(&options.get_cluster_path()?)?;
                provisioner.issue_directory(role, &name, lifetime, &output)?
            }
        };
        print_certificate(options, directory.certificate())
    }
}

/// The 64-bit identifiers are strings, because many JSON parsers round large numbers.
#[derive(Serialize)]
struct CertificateReport<'a> {
    name: &'a str,
    role: Role,
    cluster_id: String,
    serial: String,
    expires_unix_seconds: u64,
}

fn print_certificate(options: &GlobalOptions, certificate: &CertificateInfo) -> Result<()> {
    let report = CertificateReport {
        name: &certificate.identity.name,
        role: certificate.identity.role,
        cluster_id: certificate.cluster_id.to_string(),
        serial: certificate.identity.certificate_serial.to_string(),
        expires_unix_seconds: certificate.expiry_time.duration_since(UNIX_EPOCH)?.as_secs(),
    };
    options.output.print_report(&report, |report| {
        format_fields([
            ("Name", report.name.into()),
            ("Role", format!("{:?}", report.role).to_lowercase()),
            ("Cluster", report.cluster_id.clone()),
            ("Serial", report.serial.clone()),
            ("Expires", format_timestamp(report.expires_unix_seconds)),
        ])
    })
}
