//! `qblock upgrade`.

use anyhow::{Result, ensure};
use clap::Subcommand;
use qblock_protocol::message::upgrade::{UpgradeReadiness, UpgradeStatus};

use super::GlobalOptions;
use crate::output::format_table;

#[derive(Subcommand)]
pub enum Command {
    /// Show the active cluster version, and the processes that block the next one
    Status,
    /// Activate the formats of the installed release, after which there is no rollback
    Finalize {
        /// Confirm that the previous release can no longer run
        #[arg(long)]
        yes: bool,
        /// Do not wait for processes that are down. They can return only with the new release
        #[arg(long)]
        ignore_down: bool,
    },
}

impl Command {
    pub(super) async fn run(self, options: &GlobalOptions) -> Result<()> {
        let admin = options.connect_admin()?;
        let status = admin.fetch_upgrade_status().await?;
        let Self::Finalize { yes, ignore_down } = self else {
            return options.output.print_report(&status, format_status);
        };
        let version = status.cluster_version;
        if has_state(&status, UpgradeReadiness::Current)
            && !has_state(&status, UpgradeReadiness::Ready)
        {
            // An earlier finalization can have failed before the nodes stored it.
            admin.store_leader_state().await?;
            let message =
                format!("Nothing to finalize: no process supports a version above {version}.");
            return options.output.print_confirmation(message);
        }
        ensure!(
            yes,
            "nothing was changed; pass --yes to give up the rollback to the previous release"
        );
        admin.finalize_upgrade(version.next(), ignore_down).await?;
        options.output.print_confirmation(format!("The cluster version is {}.", version.next()))
    }
}

fn has_state(status: &UpgradeStatus, state: UpgradeReadiness) -> bool {
    status.processes.iter().any(|process| process.state == state)
}

fn format_status(status: &UpgradeStatus) -> String {
    let rows = status.processes.iter().map(|process| {
        [
            process.name.clone(),
            process.role.to_string(),
            process.version.clone().unwrap_or("-".into()),
            process.cluster_versions.map_or("-".into(), |range| range.to_string()),
            format!("{:?}", process.state).to_lowercase(),
        ]
    });
    let next_step = if status.can_finalize {
        "Every process supports the next one; run `qblock upgrade finalize --yes`."
    } else if has_state(status, UpgradeReadiness::Ready) {
        "The next one needs every process to be ready."
    } else {
        "No process has reported support for a later one."
    };
    let table = format_table(["NAME", "ROLE", "RELEASE", "CLUSTER VERSIONS", "STATE"], rows);
    format!("The cluster version is {}. {next_step}\n\n{table}", status.cluster_version)
}
