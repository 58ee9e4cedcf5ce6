//! `qblock scheduler`.

use anyhow::Result;
use clap::Subcommand;
use qblock_client::admin::Admin;
use qblock_protection::run_scheduler;
use qblock_protocol::Role;

use super::GlobalOptions;
use crate::config_file::ConfigFileOption;
use crate::process_report::ProcessReporter;
use crate::service::{listen_for_termination, open_service_directory};

#[derive(Subcommand)]
pub enum Command {
    /// Create and delete the snapshots of all schedules, and purge expired volumes from the trash
    Run(ConfigFileOption),
}

impl Command {
    pub(super) async fn run(self, options: &GlobalOptions) -> Result<()> {
        let mut termination = Box::pin(listen_for_termination()?);
        let directory = open_service_directory(&options.get_cluster_path()?, Role::Admin)?;
        loop {
            let cluster = directory.connect(None)?;
            let reporter = ProcessReporter::new(&directory, cluster.clone());
            tokio::select! {
                () = &mut termination => break reporter.report_shutdown().await,
                () = run_scheduler(Admin::new(cluster)) => tracing::warn!("discarding the cached cluster state"),
                error = reporter.clone().run() => return Err(error),
            }
        }
        Ok(())
    }
}
