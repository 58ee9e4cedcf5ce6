//! The seeded choice of faults. Each step stays within the fault model of `docs/guarantees.md`.

use std::fmt;
use std::time::Duration;

use rand::Rng;
use rand::rngs::SmallRng;
use rand::seq::{IndexedRandom, IteratorRandom, SliceRandom};

use super::process::{ProcessName, Role};

const MIN_STEP_DURATION: Duration = Duration::from_millis(100);
/// Exceeds the silence after which an attachment is taken over and a node is replaced.
const LONG_STEP_DURATION: Duration = Duration::from_secs(9);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fault {
    Kill,
    /// SIGTERM.
    Terminate,
    /// SIGSTOP.
    Pause,
    /// SIGKILL, and a restart with an empty data directory.
    Wipe,
    /// SIGKILL, and a restart with the data directory of a few seconds before.
    Rollback,
    /// SIGKILL, and the loss of unsynced sectors.
    PowerLoss,
    /// A power loss, after which one bit of the latest write is flipped.
    DamagedLastWrite,
    /// A power loss, after which one file has many flipped bits.
    BitFlips,
    HungDisk,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, clap::ValueEnum)]
pub enum FaultMix {
    /// Kill, terminate or pause any processes, or wipe or roll back one
    #[default]
    Processes,
    /// Kill, terminate or pause one node, and any other processes
    Restarts,
    /// Kill all gateways and controllers, one node and some that lag, and read without two nodes in turn
    Outages,
    /// Reboot machines while a rack is down, or restore one while another is down
    Reboots,
    /// Power losses, damage and hung disks, on FUSE filesystems that forget unsynced sectors
    Disks,
    /// Power losses after a second of ignored syncs. Such a run must fail
    IgnoredSyncs,
}

impl FaultMix {
    pub fn needs_volatile_disks(self) -> bool {
        matches!(self, Self::Disks | Self::IgnoredSyncs)
    }
}

impl Fault {
    pub fn is_power_loss(self) -> bool {
        matches!(self, Self::PowerLoss | Self::DamagedLastWrite | Self::BitFlips)
    }

    pub fn loses_data(self) -> bool {
        matches!(self, Self::Wipe | Self::Rollback | Self::DamagedLastWrite | Self::BitFlips)
    }
}

/// An operator command that starts replica set changes, and is undone after the faults.
#[derive(Clone, Copy, Debug)]
pub enum Relocation {
    ReduceQuota { node: ProcessName, percent: u64 },
    Drain { node: ProcessName },
}

/// Faults that start together and end together.
pub struct Step {
    pub relocation: Option<Relocation>,
    /// Time from `relocation` to the faults.
    pub delay: Duration,
    /// Nodes that are paused just before the faults, so that they miss the last writes.
    pub lagging_nodes: Vec<ProcessName>,
    pub lag: Duration,
    pub faults: Vec<(ProcessName, Fault)>,
    pub duration: Duration,
    /// Nodes that are the only absent one in turn, while all blocks are read without controllers.
    pub absent_nodes: Vec<ProcessName>,
}

impl Step {
    pub fn generate(rng: &mut SmallRng, node_count: u32, mix: FaultMix) -> Self {
        let mut step = Self::generate_process_faults(rng, node_count);
        let nodes = || ProcessName::iter_all(node_count).filter(|name| name.role == Role::Node);
        let apply_to_all = |fault| {
            let choose_fault =
                |name: ProcessName| if name.role == Role::Gateway { Fault::Kill } else { fault };
            ProcessName::iter_all(node_count).map(|name| (name, choose_fault(name))).collect()
        };
        match mix {
            FaultMix::Processes => {}
            FaultMix::Reboots => unreachable!("mix={mix:?} has its own steps"),
            FaultMix::Restarts => {
                let first_node = step.iter_targets(Role::Node).next();
                step.faults.retain(|&(name, fault)| {
                    !fault.loses_data() && (name.role != Role::Node || Some(name) == first_node)
                });
            }
            FaultMix::Outages => {
                let lagging_count = *[0, 1, 1, 2].choose(rng).expect("the list is not empty");
                step.lagging_nodes = nodes().choose_multiple(rng, lagging_count);
                step.lag = Duration::from_millis(
                    *[5, 20, 300].choose(rng).expect("the list is not empty"),
                );
                step.absent_nodes = nodes().choose_multiple(rng, 2);
                step.absent_nodes.shuffle(rng);
                step.faults = apply_to_all(Fault::Kill);
                step.faults.retain(|&(name, _)| {
                    name.role != Role::Node || name == step.absent_nodes[0] || rng.random_bool(0.4)
                });
                step.duration = MIN_STEP_DURATION;
            }
            FaultMix::Disks => {
                let node = nodes().choose(rng).expect("the cluster has nodes");
                let node_faults =
                    [Fault::PowerLoss, Fault::DamagedLastWrite, Fault::BitFlips, Fault::HungDisk];
                let fault = *node_faults.choose(rng).expect("the list is not empty");
                if fault.is_power_loss() && rng.random_bool(0.7) {
                    step.faults = apply_to_all(Fault::PowerLoss);
                    step.duration = MIN_STEP_DURATION;
                }
                step.faults.retain(|&(name, fault)| name != node && !fault.loses_data());
                step.faults.push((node, fault));
            }
            FaultMix::IgnoredSyncs => step.faults = apply_to_all(Fault::PowerLoss),
        }
        step
    }

    fn generate_process_faults(rng: &mut SmallRng, node_count: u32) -> Self {
        let node = ProcessName { role: Role::Node, index: rng.random_range(0..node_count) };
        let relocation = match rng.random_range(0..10) {
            0..3 => Some(Relocation::ReduceQuota { node, percent: rng.random_range(50..90) }),
            3..5 => Some(Relocation::Drain { node }),
            _ => None,
        };
        let faults = if rng.random_bool(0.1) {
            ProcessName::iter_all(node_count).map(|name| (name, Fault::Kill)).collect()
        } else {
            Role::ALL.into_iter().flat_map(|role| choose_faults(rng, role, node_count)).collect()
        };
        let duration = if rng.random_bool(0.25) {
            LONG_STEP_DURATION
        } else {
            rng.random_range(MIN_STEP_DURATION..Duration::from_secs(2))
        };
        let delay = rng.random_range(Duration::ZERO..Duration::from_secs(2));
        let (lagging_nodes, lag, absent_nodes) = Default::default();
        Self { relocation, delay, lagging_nodes, lag, faults, duration, absent_nodes }
    }

    pub fn iter_targets(&self, role: Role) -> impl Iterator<Item = ProcessName> {
        self.faults.iter().map(|&(name, _)| name).filter(move |name| name.role == role)
    }
}

/// At most one process of a role loses its data, and only while the others of that role run.
fn choose_faults(rng: &mut SmallRng, role: Role, node_count: u32) -> Vec<(ProcessName, Fault)> {
    use Fault::{Kill, Pause, Rollback, Terminate, Wipe};
    let target_counts: &[usize] = match role {
        Role::Node => &[0, 1, 1, 1, 1, 1, 2, 3],
        Role::Controller => &[0, 0, 0, 0, 1, 1, 2, 3],
        Role::Gateway => &[0, 0, 0, 1, 1, 1, 2, 3],
    };
    let target_count = *target_counts.choose(rng).expect("the list is not empty");
    let faults: &[Fault] = match (role, target_count) {
        (Role::Node | Role::Controller, 1) => {
            &[Kill, Kill, Terminate, Pause, Pause, Wipe, Rollback]
        }
        _ => &[Kill, Kill, Terminate, Pause, Pause],
    };
    let targets = ProcessName::iter_all(node_count).filter(|name| name.role == role);
    (targets.choose_multiple(rng, target_count).into_iter())
        .map(|name| (name, *faults.choose(rng).expect("the list is not empty")))
        .collect()
}

impl fmt::Display for Step {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "duration={:.1?}", self.duration)?;
        self.faults.iter().try_for_each(|(name, fault)| write!(formatter, " {name}={fault:?}"))
    }
}
