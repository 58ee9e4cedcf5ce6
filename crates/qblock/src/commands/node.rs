//! `qblock node`.

use anyhow::{Context, Result, ensure};
use clap::{Args, Subcommand};
use qblock_client::admin::AdminError;
use qblock_protocol::NodeMode;
use qblock_protocol::message::control::{AdminCommand, HoldScope, NodeCommand};

use super::GlobalOptions;
use super::fsck::create_progress_display;
use super::node_service::{RunArguments, run_node};
use super::status::format_node_table;
use crate::units::{format_size, parse_label, parse_name, parse_quota};

#[derive(Subcommand)]
pub enum Command {
    /// Run a storage node in the foreground, under the name in its certificate
    Run(RunArguments),
    /// List the nodes and their space
    List,
    /// Change the most bytes that a node stores; it relocates what no longer fits
    SetQuota {
        #[arg(value_parser = parse_name)]
        node: String,
        #[arg(value_parser = parse_quota)]
        size: u64,
    },
    /// Start moving all of a node's required copies to other nodes
    Drain(NodeSelection),
    /// Return a draining node to service
    CancelDrain(NodeSelection),
    /// Let rebooted nodes vote although a partner is down, if their machines were not restored
    Confirm {
        #[arg(required = true, value_name = "NODE", value_parser = parse_name)]
        nodes: Vec<String>,
        /// State that none of the machines was restored from an image. Without it, nothing is changed
        #[arg(long)]
        yes: bool,
    },
    /// Remove drained or failed nodes for good, and revoke their certificates
    Remove {
        #[arg(required = true, value_name = "NODE", value_parser = parse_name)]
        nodes: Vec<String>,
        /// Remove them even if that leaves blocks with fewer than two reachable copies
        #[arg(long)]
        force: bool,
    },
}

#[derive(Args)]
#[group(required = true, multiple = false)]
pub struct NodeSelection {
    #[arg(value_parser = parse_name)]
    node: Option<String>,
    /// Select every node with this host label
    #[arg(long, value_parser = parse_label)]
    host: Option<String>,
}

impl Command {
    pub(super) async fn run(self, options: &GlobalOptions) -> Result<()> {
        let confirmation = match self {
            Self::Run(arguments) => return run_node(options, arguments).await,
            Self::List => {
                let nodes = options.connect_admin()?.fetch_status().await?.nodes;
                return options.output.print_report(&nodes, |nodes| format_node_table(nodes));
            }
            Self::SetQuota { node, size } => {
                check_min_quota(options, &node, size).await?;
                let command = NodeCommand::SetQuota { quota_bytes: size };
                options.connect_admin()?.change_node(&node, command).await?;
                format!("Set the quota of {node:?} to {}.", format_size(size))
            }
            Self::Drain(selection) => {
                let names = change_nodes(options, selection, NodeCommand::Drain).await?;
                format!("Draining {names}. `qblock node list` shows when it is drained.")
            }
            Self::CancelDrain(selection) => {
                let names = change_nodes(options, selection, NodeCommand::CancelDrain).await?;
                format!("Returned {names} to service.")
            }
            Self::Confirm { nodes, yes } => return confirm_nodes(options, nodes, yes).await,
            Self::Remove { nodes, force } => return remove_nodes(options, nodes, force).await,
        };
        options.output.print_confirmation(confirmation)
    }
}

/// Returns the quoted names of the nodes.
async fn change_nodes(
    options: &GlobalOptions,
    selection: NodeSelection,
    command: NodeCommand,
) -> Result<String> {
    let (admin, mut names) = (options.connect_admin()?, Vec::from_iter(selection.node));
    if let Some(scope) = selection.host.map(HoldScope::Host) {
        let state = admin.fetch_state().await?;
        let nodes =
            state.iter_nodes().filter(|it| it.mode != NodeMode::Removed && scope.contains(it));
        names.extend(nodes.map(|node| node.name.clone()));
        ensure!(!names.is_empty(), "no node is in {scope}; see `qblock node list`");
    }
    let mut storage_result = Ok(());
    for (index, name) in names.iter().enumerate() {
        match admin.change_node(name, command).await {
            // The change is in effect, so the other nodes get it too.
            result @ Err(AdminError::ChangeNotStored { .. }) => storage_result = result,
            Err(error) if index > 0 => {
                return Err(error)
                    .context(format!("only {:?} of {names:?} have changed", &names[..index]));
            }
            result => result?,
        }
    }
    storage_result?;
    Ok(Vec::from_iter(names.iter().map(|name| format!("{name:?}"))).join(", "))
}

async fn confirm_nodes(options: &GlobalOptions, names: Vec<String>, yes: bool) -> Result<()> {
    ensure!(
        yes,
        "nothing was changed; pass --yes if none of these machines was restored from an image, \
         snapshot or backup, because a restored one would then return old data"
    );
    options.connect_admin()?.confirm_nodes(&names).await?;
    options.output.print_confirmation(format!("Confirmed the current start of {names:?}."))
}

async fn remove_nodes(options: &GlobalOptions, names: Vec<String>, is_forced: bool) -> Result<()> {
    let confirmation = match &names[..] {
        [name] => format!("Removed {name:?} and revoked its certificate."),
        names => format!("Removed {names:?} and revoked their certificates."),
    };
    ensure!(
        is_forced || names.len() == 1,
        "without --force, remove one node at a time, because each removal checks the remaining copies"
    );
    let admin = options.connect_admin()?;
    if is_forced {
        admin.run_command(AdminCommand::RemoveNodes { names }).await?;
    } else {
        admin.check_copies_before_removal(&names[0], create_progress_display()).await?;
        admin.change_node(&names[0], NodeCommand::Remove { is_forced }).await?;
    }
    options.output.print_confirmation(confirmation)
}

async fn check_min_quota(options: &GlobalOptions, name: &str, quota_bytes: u64) -> Result<()> {
    let nodes = options.connect_admin()?.fetch_status().await?.nodes;
    let min_bytes =
        nodes.iter().rfind(|node| node.name == name).map_or(0, |node| node.min_quota_bytes);
    ensure!(
        quota_bytes >= min_bytes,
        "node {name:?} needs a quota of at least {}MiB, because its log, record table, catalog \
         and recovery reserve cannot shrink; `qblock node drain` moves all its copies",
        min_bytes.div_ceil(1 << 20)
    );
    Ok(())
}
