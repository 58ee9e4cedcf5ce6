//! The seeded choice of faults. Each step stays within the fault model of `docs/guarantees.md`.

use std::fmt;
use std::time::Duration;

use rand::Rng;
use rand::rngs::SmallRng;
use rand::seq::{IndexedRandom, IteratorRandom};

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
}

impl Fault {
    pub fn loses_data(self) -> bool {
        matches!(self, Self::Wipe | Self::Rollback)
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
    pub faults: Vec<(ProcessName, Fault)>,
    pub duration: Duration,
}

impl Step {
    pub fn generate(rng: &mut SmallRng, node_count: u32) -> Self {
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
        Self { relocation, delay, faults, duration }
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
