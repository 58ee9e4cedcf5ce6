//! The options that every command takes.

use std::path::PathBuf;

use anyhow::{Context, Result};
use qblock_client::ClusterDirectory;
use qblock_client::admin::Admin;

use crate::output::OutputFormat;

#[derive(clap::Args)]
pub struct GlobalOptions {
    /// Directory with the cluster's addresses and credentials [default: ~/.local/share/qblock]
    #[arg(long, global = true, env = "QBLOCK_CLUSTER", value_name = "DIRECTORY")]
    pub cluster: Option<PathBuf>,
    #[command(flatten)]
    pub output: OutputFormat,
}

impl GlobalOptions {
    pub fn get_cluster_path(&self) -> Result<PathBuf> {
        let get_default = || Some(std::env::home_dir()?.join(".local/share/qblock"));
        self.cluster.clone().or_else(get_default).context("no home directory; pass --cluster")
    }

    pub fn open_directory(&self) -> Result<ClusterDirectory> {
        Ok(ClusterDirectory::open(&self.get_cluster_path()?)?)
    }

    pub fn connect_admin(&self) -> Result<Admin> {
        Ok(Admin::new(self.open_directory()?.connect(None)?))
    }
}
