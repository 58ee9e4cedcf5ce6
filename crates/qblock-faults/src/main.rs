use anyhow::Result;
use clap::Parser;
use qblock_faults::{LocalOptions, RecordOptions, record_cluster, run_local_cluster};

/// Checks the history of NBD requests to a cluster whose processes fail
#[derive(Parser)]
enum Command {
    /// Start a cluster on this machine, and inject seeded faults
    Local(LocalOptions),
    /// Use a running cluster, into which something else injects faults
    Record(RecordOptions),
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<()> {
    let report = match Command::parse() {
        Command::Local(options) => run_local_cluster(&options).await?,
        Command::Record(options) => record_cluster(&options).await?,
    };
    println!("{}", serde_json::to_string_pretty(&report)?);
    Ok(())
}
