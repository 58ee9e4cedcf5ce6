//! `qblock trash`.

use anyhow::{Result, ensure};
use clap::{ArgGroup, Subcommand};
use qblock_client::admin::{Admin, TrashedVolume, list_trashed_volumes};

use super::GlobalOptions;
use crate::output::{format_table, format_timestamp};
use crate::units::{format_size, parse_name};

#[derive(Subcommand)]
pub enum Command {
    /// List the deleted volumes that can be restored
    List,
    /// Bring a volume back, with its snapshots, pool and limits
    Restore {
        /// Its former name, or NAME/trash-ID if several volumes had that
        #[arg(value_parser = parse_name)]
        name: String,
        /// Give it this name instead
        #[arg(long = "as", value_name = "NEW_NAME", value_parser = parse_name)]
        new_name: Option<String>,
    },
    /// Delete volumes in the trash for good
    #[command(group = ArgGroup::new("volumes").required(true))]
    Purge {
        /// Its former name, or NAME/trash-ID if several volumes had that
        #[arg(value_parser = parse_name, group = "volumes")]
        name: Option<String>,
        /// Empty the trash of every pool
        #[arg(long, group = "volumes")]
        all: bool,
        /// Confirm the deletion
        #[arg(long)]
        yes: bool,
    },
}

impl Command {
    pub(super) async fn run(self, options: &GlobalOptions) -> Result<()> {
        let admin = options.connect_admin()?;
        let confirmation = match self {
            Self::List => {
                let mut volumes = admin.list_trash().await?;
                volumes.sort_by(|first, second| first.name.cmp(&second.name));
                return options.output.print_report(&volumes, |volumes| format_trash(volumes));
            }
            Self::Restore { name, new_name } => {
                let volume = admin.find_trashed_volume(&name).await?;
                let new_name = new_name.unwrap_or(volume.name);
                admin.restore_volume(volume.volume_id, &new_name).await?;
                format!("Restored volume {new_name:?}.")
            }
            Self::Purge { name, yes, .. } => {
                ensure!(yes, "a purge destroys the data of deleted volumes; add --yes to confirm");
                format!("Purged {} volume(s).", purge_volumes(&admin, name).await?)
            }
        };
        options.output.print_confirmation(confirmation)
    }
}

/// Purges the volume `name`, or all. Returns their number.
async fn purge_volumes(admin: &Admin, name: Option<String>) -> Result<usize> {
    let volumes = match name {
        Some(name) => vec![admin.find_trashed_volume(&name).await?],
        None => list_trashed_volumes(&*admin.fetch_state().await?),
    };
    for volume in &volumes {
        admin.purge_volume(volume.volume_id).await?;
    }
    Ok(volumes.len())
}

fn format_trash(volumes: &[TrashedVolume]) -> String {
    let rows = volumes.iter().map(|volume| {
        [
            volume.trash_name.clone(),
            volume.pool.clone().unwrap_or("-".into()),
            format_size(volume.size_bytes),
            volume.used_bytes.map_or("unknown".into(), format_size),
            format_timestamp(volume.deleted_unix_seconds),
            format_timestamp(volume.expires_unix_seconds),
        ]
    });
    format_table(["NAME", "POOL", "SIZE", "PURGE FREES", "DELETED", "EXPIRES"], rows)
}
