//! `qblock credentials`: the certificates of processes on separate machines.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Result, ensure};
use clap::Subcommand;
use clap::builder::{PossibleValuesParser, TypedValueParser};
use qblock_audit::{Event, Outcome};
use qblock_protocol::Role;
use qblock_protocol::message::control::{AdminCommand, ControlError};
use qblock_rpc::CertificateInfo;
use serde::Serialize;

use super::GlobalOptions;
use crate::authority::{EnrollmentToken, describe_certificate, enroll_process, renew_certificate};
use crate::output::{format_fields, format_list, format_table, format_timestamp};
use crate::provisioning::{Provisioner, parse_lifetime};
use crate::units::{convert_to_unix_seconds, parse_label, parse_name};

const ENROLLED_ROLES: &[&str] = &["node", "gateway"];
const ISSUED_ROLES: &[&str] = &["controller", "node", "gateway", "monitor", "operator", "admin"];
const ALL_ROLES: &[&str] =
    &["controller", "node", "gateway", "monitor", "operator", "admin", "token"];

#[derive(Subcommand)]
pub enum Command {
    /// Write a cluster directory for one process, operator or administrator, or renew its certificate
    Issue {
        #[arg(ignore_case = true, value_parser = create_role_parser(ISSUED_ROLES))]
        role: Role,
        /// Name of the process, unique in the cluster
        #[arg(value_parser = parse_label)]
        name: String,
        /// A pool whose volumes the operator manages; repeat it for several
        #[arg(long, value_parser = parse_name)]
        pool: Vec<String>,
        /// Directory to write; pass it to the process as --cluster
        #[arg(long, value_name = "DIRECTORY")]
        output: PathBuf,
        /// Time after which the certificate expires
        #[arg(long, default_value = "5years", value_parser = parse_lifetime)]
        lifetime: Duration,
    },
    /// Write a file with which any number of machines can enroll until it expires
    CreateToken {
        #[arg(ignore_case = true, value_parser = create_role_parser(ENROLLED_ROLES))]
        role: Role,
        #[arg(long, value_name = "FILE")]
        output: PathBuf,
        /// Time after which the token expires
        #[arg(long, default_value = "24h", value_parser = parse_lifetime)]
        lifetime: Duration,
    },
    /// Obtain a cluster directory with a token. Does nothing if it has an unexpired certificate
    Enroll {
        /// Name of the process, unique in the cluster
        #[arg(value_parser = parse_label)]
        name: String,
        /// File that `credentials create-token` wrote
        #[arg(long, value_name = "FILE")]
        token: PathBuf,
        /// Directory to write; pass it to the process as --cluster
        #[arg(long, value_name = "DIRECTORY")]
        output: PathBuf,
    },
    /// Have the authority renew the certificate in the cluster directory now
    Renew,
    /// Permanently refuse every certificate with this role and name
    Revoke {
        #[arg(ignore_case = true, value_parser = create_role_parser(ALL_ROLES))]
        role: Role,
        #[arg(value_parser = parse_label)]
        name: String,
        /// Confirm that the name can never be used again
        #[arg(long)]
        yes: bool,
    },
    /// List the running processes with their certificates' expiry times, and the revoked names
    List,
    /// Show the certificate in the cluster directory
    Show,
}

fn create_role_parser(names: &'static [&str]) -> impl TypedValueParser<Value = Role> {
    PossibleValuesParser::new(names)
        .try_map(|name| Role::from_name(&name.to_lowercase()).ok_or("unknown role"))
}

impl Command {
    pub(super) async fn run(self, options: &GlobalOptions) -> Result<()> {
        let open_provisioner = || Provisioner::open(&options.get_cluster_path()?);
        let directory = match self {
            Self::Show => options.open_directory()?,
            Self::Issue { role, name, pool: pools, output, lifetime } => {
                if (role == Role::Operator) == pools.is_empty() {
                    let message =
                        "an operator needs at least one --pool, and no other role takes it";
                    return Err(ControlError::InvalidValue(message.into()).into());
                }
                let directory =
                    open_provisioner()?.issue_directory(role, &name, &pools, lifetime, &output)?;
                record_certificate(options, directory.certificate()).await;
                directory
            }
            Self::CreateToken { role, output, lifetime } => {
                let token = EnrollmentToken::create(&open_provisioner()?, role, lifetime)?;
                token.save(&output)?;
                let certificate = token.to_credentials().parse_certificate()?;
                record_certificate(options, &certificate).await;
                return print_certificate(options, &certificate);
            }
            Self::Enroll { name, token, output } => {
                enroll_process(&EnrollmentToken::load(&token)?, &name, &output).await?
            }
            Self::Renew => {
                renew_certificate(&options.open_directory()?).await?;
                options.open_directory()?
            }
            Self::Revoke { role, name, yes } => return revoke_name(options, role, name, yes).await,
            Self::List => return print_identities(options).await,
        };
        print_certificate(options, directory.certificate())
    }
}

/// The authority's key alone issues a certificate, so a leader's refusal cannot undo that.
async fn record_certificate(options: &GlobalOptions, certificate: &CertificateInfo) {
    let action = describe_certificate(certificate);
    let record =
        async { anyhow::Ok(options.connect_admin()?.record_action(action.clone()).await?) };
    if let Err(error) = record.await {
        tracing::warn!(%error, "the controllers have not recorded the certificate");
        Event::from_action(&action).record(Outcome::Ok);
    }
}

pub(super) async fn revoke_name(
    options: &GlobalOptions,
    role: Role,
    name: String,
    is_confirmed: bool,
) -> Result<()> {
    let own_identity = options.open_directory()?.certificate().identity.clone();
    ensure!(
        (own_identity.role, &own_identity.name) != (role, &name),
        "a certificate cannot revoke itself; use another admin's directory as --cluster"
    );
    ensure!(
        is_confirmed,
        "revoking {role} {name:?} stops it, and its name can never be used again; add --yes to \
         confirm"
    );
    let confirmation = format!("Revoked every certificate of {role} {name:?}.");
    let admin = options.connect_admin()?;
    admin.run_command(AdminCommand::Revoke { role, name }).await?;
    admin.push_revocations().await;
    options.output.print_confirmation(confirmation)
}

#[derive(Serialize)]
struct IdentityReport {
    role: Role,
    name: String,
    state: &'static str,
    host: Option<String>,
    version: Option<String>,
    expires_unix_seconds: Option<u64>,
}

async fn print_identities(options: &GlobalOptions) -> Result<()> {
    let admin = options.connect_admin()?;
    let processes = admin.fetch_processes().await?.into_iter().map(|process| IdentityReport {
        role: process.role,
        name: process.name,
        state: if process.is_running { "running" } else { "stopped" },
        host: Some(process.report.host),
        version: Some(process.report.version),
        expires_unix_seconds: Some(process.report.certificate_expires_unix_seconds),
    });
    let state = admin.fetch_state().await?;
    let revoked = state.revocations().iter().map(|(role, name)| IdentityReport {
        role,
        name: name.into(),
        state: "revoked",
        host: None,
        version: None,
        expires_unix_seconds: None,
    });
    options.output.print_report(&Vec::from_iter(processes.chain(revoked)), |identities| {
        let rows = identities.iter().map(|identity| {
            [
                identity.role.to_string(),
                identity.name.clone(),
                identity.state.into(),
                identity.host.clone().unwrap_or_default(),
                identity.version.clone().unwrap_or_default(),
                identity.expires_unix_seconds.map(format_timestamp).unwrap_or_default(),
            ]
        });
        format_table(["ROLE", "NAME", "STATE", "HOST", "VERSION", "EXPIRES"], rows)
    })
}

/// The 64-bit identifiers are strings, because many JSON parsers round large numbers.
#[derive(Serialize)]
struct CertificateReport<'a> {
    name: &'a str,
    role: Role,
    /// Those of an operator.
    pools: &'a [String],
    cluster_id: String,
    serial: String,
    expires_unix_seconds: u64,
}

fn print_certificate(options: &GlobalOptions, certificate: &CertificateInfo) -> Result<()> {
    let report = CertificateReport {
        name: &certificate.identity.name,
        role: certificate.identity.role,
        pools: &certificate.identity.pools,
        cluster_id: certificate.cluster_id.to_string(),
        serial: certificate.identity.certificate_serial.to_string(),
        expires_unix_seconds: convert_to_unix_seconds(certificate.expiry_time),
    };
    options.output.print_report(&report, |report| {
        let pools = (!report.pools.is_empty()).then(|| ("Pools", format_list(report.pools)));
        format_fields(
            [
                ("Name", report.name.into()),
                ("Role", report.role.to_string()),
                ("Cluster", report.cluster_id.clone()),
                ("Serial", report.serial.clone()),
                ("Expires", format_timestamp(report.expires_unix_seconds)),
            ]
            .into_iter()
            .chain(pools),
        )
    })
}
