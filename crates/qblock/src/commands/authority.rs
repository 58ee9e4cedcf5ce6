//! `qblock authority`.

use std::time::Duration;

use anyhow::Result;
use clap::Subcommand;

use super::GlobalOptions;
use crate::authority::serve_authority;
use crate::config_file::ConfigFileOption;
use crate::provisioning::{Provisioner, parse_lifetime};
use crate::service::listen_for_termination;
use crate::units::parse_address;

#[derive(Subcommand)]
pub enum Command {
    /// Serve enrollments and renewals from the directory that `cluster init` created
    Run {
        /// Address to listen on [default: `authority` in cluster.toml]
        #[arg(long, value_name = "HOST:PORT", value_parser = parse_address)]
        listen: Option<String>,
        /// Lifetime of new certificates; a process renews its own after half of it
        #[arg(long, default_value = "1year", value_parser = parse_lifetime)]
        lifetime: Duration,
        #[command(flatten)]
        _config: ConfigFileOption,
    },
}

impl Command {
    pub(super) async fn run(self, options: &GlobalOptions) -> Result<()> {
        let Self::Run { listen, lifetime, .. } = self;
        let provisioner = Provisioner::open(&options.get_cluster_path()?)?;
        tokio::select! {
            () = listen_for_termination()? => Ok(()),
            result = serve_authority(provisioner, listen.as_deref(), lifetime) => result,
        }
    }
}
