//! Writes new ranges and discards old ones at full speed, so that the live data stays constant while
//! tombstones accumulate. After one fault, no write may be refused.

use std::collections::VecDeque;
use std::ops::Range;
use std::slice;

use anyhow::{Result, ensure};
use futures::future::try_join_all;
use qblock_history::{Outcome, PAGE_BYTES, PAGES_PER_BLOCK};
use qblock_nbd::Address;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use rustix::process::Signal;
use tokio::time::{Instant, sleep};
use tokio::try_join;

use crate::command::CommandLine;
use crate::injection::{Process, ProcessName, Role};
use crate::local::{ClusterOptions, REPLICA_COUNT};
use crate::recorder::Recorder;
use crate::run::Report;
use crate::session::{Session, WriteKind};
use crate::workload::WorkloadOptions;

const WRITER_COUNT: usize = 4;
const VOLUME_PAGE_COUNT: u64 = 1 << 28;

#[derive(Clone, Copy, Debug, clap::ValueEnum)]
pub enum ChurnFault {
    None,
    Kill,
    Pause,
    Drain,
    /// Lowers a node's quota to 24 MiB
    Quota,
    /// Kills all controllers
    Controllers,
}

/// Runs the writers on a started cluster, with `fault` from an eighth of the duration on.
pub async fn check_churn(
    command_line: &CommandLine,
    gateways: &[Address],
    cluster: &ClusterOptions,
    &WorkloadOptions { seed, duration, .. }: &WorkloadOptions,
    fault: ChurnFault,
    fill_percent: u64,
) -> Result<Report> {
    let recorder = &Recorder::new();
    let live_bytes =
        cluster.quota.as_u64() * u64::from(cluster.nodes) / REPLICA_COUNT * fill_percent / 100;
    let max_page_count = live_bytes / (WRITER_COUNT * PAGE_BYTES) as u64;
    let mut sessions = Vec::new();
    for index in 0..WRITER_COUNT {
        let name = format!("churn-{index}");
        command_line.create_volume(&name, &format!("volume create {name} --size 1TiB")).await?;
        let device = recorder.add_device(&name, VOLUME_PAGE_COUNT);
        let session =
            Session::new(recorder, &device, slice::from_ref(&gateways[index % gateways.len()]));
        // Attaching needs the controllers, so it precedes the fault.
        session.write_pages(0..1, WriteKind::Trim).await?;
        sessions.push(session);
    }
    let deadline = Instant::now() + duration;
    let writers = (sessions.iter().zip(seed..))
        .map(|(session, seed)| run_writer(session, seed, max_page_count, deadline));
    let inject_later = async {
        sleep(duration / 8).await;
        recorder.log_event(format_args!("injecting fault={fault:?}"));
        let node =
            ProcessName { role: Role::Node, index: (seed % u64::from(cluster.nodes)) as u32 };
        inject_fault(command_line, node, fault).await
    };
    try_join!(try_join_all(writers), inject_later)?;
    recorder.check_history()?;
    Ok(Report::new(recorder, seed, duration.as_secs(), None))
}

async fn run_writer(
    session: &Session<'_>,
    seed: u64,
    max_page_count: u64,
    deadline: Instant,
) -> Result<()> {
    let rng = &mut SmallRng::seed_from_u64(seed);
    let write_pages = async |pages: Range<u64>, kind| {
        let outcome = session.write_pages(pages.clone(), kind).await?;
        let name = &session.device.export_name;
        ensure!(
            outcome == Outcome::Acknowledged,
            "write of pages={pages:?} of {name}: {outcome:?}"
        );
        Ok(())
    };
    let (mut live_extents, mut end) = (VecDeque::new(), 0);
    while Instant::now() < deadline {
        let pages = end..end + rng.random_range(1..=16) * PAGES_PER_BLOCK as u64;
        end = pages.end;
        write_pages(pages.clone(), WriteKind::Data).await?;
        live_extents.push_back(pages);
        while let Some(pages) =
            live_extents.pop_front_if(|pages| end - pages.start > max_page_count)
        {
            write_pages(pages.clone(), WriteKind::Trim).await?;
        }
    }
    let discarded_samples = (0..64).map(|_| rng.random_range(0..end)).map(|page| page..page + 1);
    for pages in discarded_samples.chain(live_extents) {
        session.read_pages(pages).await?;
    }
    Ok(())
}

async fn inject_fault(
    command_line: &CommandLine,
    node: ProcessName,
    fault: ChurnFault,
) -> Result<()> {
    let send_signal = |name, signal| Process { command_line, name }.send_signal(signal);
    let run_command =
        async |arguments: String| command_line.run_command(&arguments).await.map(drop);
    match fault {
        ChurnFault::None => Ok(()),
        ChurnFault::Kill => send_signal(node, Signal::KILL),
        ChurnFault::Pause => send_signal(node, Signal::STOP),
        ChurnFault::Drain => run_command(format!("node drain {node}")).await,
        ChurnFault::Quota => run_command(format!("node set-quota {node} 24MiB")).await,
        ChurnFault::Controllers => (ProcessName::iter_all(0))
            .filter(|name| name.role == Role::Controller)
            .try_for_each(|name| send_signal(name, Signal::KILL)),
    }
}
