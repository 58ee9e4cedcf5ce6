//! `qblock block`.

use anyhow::Result;
use clap::Subcommand;
use qblock_client::admin::BlockLocation;
use qblock_protocol::BlockIndex;

use super::GlobalOptions;
use crate::output::{format_fields, format_list, format_table};
use crate::units::parse_name;

#[derive(Subcommand)]
pub enum Command {
    /// Show a block's version, its replica set, and its copies on all nodes
    Locate {
        #[arg(value_name = "NAME[@SNAPSHOT]", value_parser = parse_name)]
        name: String,
        /// The byte offset divided by 65536
        block_index: u32,
    },
}

impl Command {
    pub(super) async fn run(self, options: &GlobalOptions) -> Result<()> {
        let Self::Locate { name, block_index } = self;
        let (volume_name, snapshot_name) = name.split_once('@').unzip();
        let location = (options.connect_admin()?)
            .locate_block(volume_name.unwrap_or(&name), snapshot_name, BlockIndex::new(block_index))
            .await?;
        options.output.print_report(&location, format_location)
    }
}

fn format_location(location: &BlockLocation) -> String {
    let version = match &location.version {
        Some(version) if location.is_discarded => format!("{version} (discarded)"),
        Some(version) => version.clone(),
        None => "none (unwritten)".into(),
    };
    let summary = format_fields([
        ("Stored in", format!("{}, layer {}", location.volume, location.layer_id)),
        ("Version", version),
        ("Group", format!("{} at epoch {}", location.group_id, location.group_epoch)),
        ("Replica set", format_list(&location.replica_set)),
        ("Unreachable nodes", format_list(&location.unreachable_nodes)),
    ]);
    let rows = location.copies.iter().map(|copy| {
        let class = format!("{:?}", copy.class).to_lowercase();
        let note = if copy.is_damaged { " (damaged)" } else { "" };
        [copy.node.clone(), class, format!("{}{note}", copy.version)]
    });
    format!("{summary}\n\n{}", format_table(["NODE", "CLASS", "VERSION"], rows))
}
