//! Random schedules of guests, operator commands and faults, each drawn from one seed.

use std::time::Duration;

use qblock_nbd::ListenerKind;
use qblock_protocol::Method;
use qblock_protocol::message::block::Accept;
use qblock_protocol::message::control::{
    Administer, AttachWriter, FetchLatestState, ReportClaims, ReportConnections,
};
use qblock_protocol::message::session::PushSignedState;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use super::driver::{Driver, SLOT_COUNT};
use super::{Fleet, FleetOptions, GATEWAY_COUNT, Naming};
use crate::network::draw_duration;
use crate::{Failure, Report};

/// From this seed on, a schedule runs NBD guests on the production gateway.
pub const FIRST_FLEET_SEED: u64 = 3_000_000_000;
/// From this seed on, half of the schedules migrate as the libvirt hook does.
pub const FIRST_HOOK_SEED: u64 = FIRST_FLEET_SEED + 300;
const STEP_COUNT: usize = 70;
/// Time in which a request or command without faults completes.
const SETTLE_DELAY: Duration = Duration::from_millis(200);
/// Time after which the leader takes a gateway for silent, and a failover is complete.
const FAILOVER_DELAY: Duration = Duration::from_secs(6);

/// The methods at whose messages the next step can start.
const TRIGGER_METHOD_IDS: &[u16] = &[
    Accept::ID,
    Administer::ID,
    AttachWriter::ID,
    AttachWriter::ID,
    FetchLatestState::ID,
    PushSignedState::ID,
    ReportClaims::ID,
    ReportClaims::ID,
    ReportConnections::ID,
];

/// An action has no effect if it is impossible, or would break a condition of the guarantee.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Action {
    StartQemu,
    StartLibnbdClient,
    AttachAndStartQemu,
    Write,
    Read,
    InspectExport,
    ShutDownGuest,
    StartMigration,
    FinishMigration,
    Revert,
    ReplaceVolume,
    ReplaceSnapshot,
    Resize,
    StartQemuWithSameId,
    StartSnapshotReader,
    /// The proxy stalls before the write, or before its reply.
    WriteIntoStall,
    ResumeConnection,
    KillGuest,
    AbandonConnection,
    CloseAtProxy,
    AbortMigration,
    PauseGateway,
    BlockControllers,
    BlockGroup,
    BlockControlReplies,
    RestoreGateway,
    RestartGateway,
    StopGateway,
    ReloadGateway,
    RebootHost,
    ToggleControllers,
    ChangeLeader,
    /// Loss, delay, reordering and duplication of all messages.
    DegradeNetwork,
    StopNode,
    /// Makes requests wait in the gateway.
    LimitRequestRate,
    RemoveFaults,
    DetachByForce,
    Unlock,
    RebuildControllers,
    /// A migration under the libvirt hook, which names no source and is also tried for a stale guest.
    RequestMigration,
    /// The hook requests a transfer, and no QEMU follows.
    AbandonMigration,
}

/// Each action with its relative weight.
const FAULT_FREE_ACTIONS: &[(Action, u32)] = &[
    (Action::StartQemu, 6),
    (Action::StartLibnbdClient, 2),
    (Action::AttachAndStartQemu, 2),
    (Action::Write, 14),
    (Action::Read, 3),
    (Action::InspectExport, 1),
    (Action::ShutDownGuest, 3),
    (Action::StartMigration, 4),
    (Action::FinishMigration, 5),
    (Action::Revert, 1),
    (Action::ReplaceVolume, 1),
    (Action::ReplaceSnapshot, 1),
    (Action::Resize, 1),
    (Action::ReloadGateway, 3),
];
const FAULT_ACTIONS: &[(Action, u32)] = &[
    (Action::StartQemuWithSameId, 2),
    (Action::StartSnapshotReader, 1),
    (Action::WriteIntoStall, 4),
    (Action::ResumeConnection, 4),
    (Action::KillGuest, 3),
    (Action::AbandonConnection, 2),
    (Action::CloseAtProxy, 2),
    (Action::AbortMigration, 1),
    (Action::PauseGateway, 2),
    (Action::BlockControllers, 3),
    (Action::BlockGroup, 1),
    (Action::BlockControlReplies, 2),
    (Action::RestoreGateway, 4),
    (Action::RestartGateway, 3),
    (Action::StopGateway, 1),
    (Action::RebootHost, 1),
    (Action::ToggleControllers, 2),
    (Action::ChangeLeader, 1),
    (Action::DegradeNetwork, 2),
    (Action::StopNode, 1),
    (Action::LimitRequestRate, 1),
    (Action::RemoveFaults, 2),
    (Action::DetachByForce, 1),
    (Action::Unlock, 2),
    (Action::RebuildControllers, 3),
];

/// Sequences of actions, slots and gateways that independent draws rarely give. Schedules mutate them.
#[rustfmt::skip]
const BASE_SEQUENCES: &[&[(Action, usize, usize)]] = {
    use Action::{
        AbandonConnection, BlockControllers, CloseAtProxy, FinishMigration, InspectExport, KillGuest,
        PauseGateway, Read, RebuildControllers, RemoveFaults, ReplaceVolume, RestartGateway, ResumeConnection, Revert,
        ShutDownGuest, StartMigration, StartQemu, Unlock, Write, WriteIntoStall,
    };
    &[
        // A dead guest's write waits in a proxy, and its successor migrates away, writes and returns.
        &[
            (StartQemu, 0, 0), (WriteIntoStall, 0, 0), (KillGuest, 0, 0), (StartQemu, 0, 0),
            (StartMigration, 0, 1), (FinishMigration, 0, 0), (Write, 0, 0), (StartMigration, 0, 0),
            (ResumeConnection, 0, 0), (FinishMigration, 0, 0), (Write, 0, 0),
        ],
        // The original of a resent write arrives after the next write.
        &[
            (StartQemu, 0, 0), (WriteIntoStall, 0, 0), (AbandonConnection, 0, 0), (Write, 0, 0),
            (ResumeConnection, 0, 0),
        ],
        // An idle guest loses its connection, and outlives its replacement.
        &[
            (StartQemu, 0, 0), (Write, 0, 0), (CloseAtProxy, 0, 0), (StartQemu, 1, 1),
            (Write, 1, 0), (ShutDownGuest, 1, 0), (RestartGateway, 0, 0), (Write, 0, 0),
        ],
        // A guest starts without a leader, and its gateway restarts.
        &[
            (BlockControllers, 0, 0), (StartQemu, 0, 0), (RestartGateway, 0, 0), (StartQemu, 1, 1),
            (Write, 1, 0), (ShutDownGuest, 1, 0), (RemoveFaults, 0, 0), (Write, 0, 0),
        ],
        // A write waits in a paused gateway during a failover and an unlock.
        &[
            (StartQemu, 0, 0), (Write, 0, 0), (PauseGateway, 0, 0), (Write, 0, 0),
            (StartQemu, 1, 1), (Write, 1, 0), (ShutDownGuest, 1, 0), (Unlock, 0, 0),
            (RemoveFaults, 0, 0),
        ],
        // A guest is cut off during a revert and the reuse of its volume's name.
        &[
            (StartQemu, 0, 0), (Write, 0, 0), (CloseAtProxy, 0, 0), (Revert, 0, 0), (Write, 0, 0),
            (RestartGateway, 0, 0), (ReplaceVolume, 0, 0), (Write, 0, 0),
        ],
        // A guest's gateway is silent while the controllers are rebuilt and the guest is replaced.
        &[
            (StartQemu, 0, 0), (PauseGateway, 0, 0), (RebuildControllers, 0, 0), (StartQemu, 1, 1),
            (Write, 1, 0), (ShutDownGuest, 1, 0), (RebuildControllers, 0, 0),
            (RestartGateway, 0, 0),
        ],
        // A guest restarts under the attach epoch of its predecessor, beside a guest that has only read.
        &[
            (StartQemu, 0, 0), (Write, 0, 0), (StartQemu, 1, 1), (ShutDownGuest, 0, 0),
            (StartQemu, 0, 0), (Write, 0, 0), (RebuildControllers, 0, 0), (ShutDownGuest, 0, 0),
            (Write, 1, 0),
        ],
        // A migrated guest hangs before its first write, and is replaced on the source.
        &[
            (StartQemu, 0, 0), (Write, 0, 0), (StartMigration, 0, 1), (FinishMigration, 0, 0),
            (StartQemu, 1, 0), (Write, 1, 0), (Write, 0, 0),
        ],
        // A guest migrates to a gateway that has an older guest.
        &[
            (StartQemu, 1, 1), (StartQemu, 0, 0), (StartMigration, 0, 1), (Write, 0, 0),
            (Write, 1, 0),
        ],
        // A guest starts without a leader beside a writer.
        &[
            (StartQemu, 0, 0), (Write, 0, 0), (BlockControllers, 0, 1), (StartQemu, 1, 1),
            (Read, 1, 0), (Write, 0, 0), (ShutDownGuest, 0, 0), (RemoveFaults, 0, 0), (Write, 1, 0),
        ],
        // Other clients come and go while an idle guest has no connection.
        &[
            (StartQemu, 0, 0), (Write, 0, 0), (RestartGateway, 0, 0), (InspectExport, 0, 0),
            (StartQemu, 1, 1), (Write, 1, 0), (ShutDownGuest, 1, 0), (InspectExport, 0, 0),
        ],
        // A failover interrupts a migration.
        &[
            (StartQemu, 0, 0), (Write, 0, 0), (StartMigration, 0, 1), (RestartGateway, 0, 0),
            (Write, 0, 0), (FinishMigration, 0, 0), (PauseGateway, 0, 1), (StartQemu, 1, 0),
            (Write, 1, 0), (ShutDownGuest, 1, 0), (RemoveFaults, 0, 0), (Write, 0, 0),
        ],
    ]
};

/// Like `BASE_SEQUENCES`, for schedules with the libvirt hook.
#[rustfmt::skip]
const HOOK_SEQUENCES: &[&[(Action, usize, usize)]] = {
    use Action::{
        AbandonMigration, BlockControllers, FinishMigration, PauseGateway, Read, RemoveFaults, ReplaceVolume,
        RequestMigration, RestartGateway, Revert, StartQemu, StartQemuWithSameId, Write,
    };
    &[
        // A replaced guest is evacuated.
        &[
            (StartQemu, 0, 0), (Write, 0, 0), (PauseGateway, 0, 0), (StartQemu, 1, 2), (Write, 1, 0),
            (RemoveFaults, 0, 0), (RequestMigration, 0, 1), (FinishMigration, 0, 0), (Write, 0, 0),
        ],
        // So is one that has started beside the writer, or that the controllers do not know.
        &[
            (StartQemu, 0, 0), (Write, 0, 0), (BlockControllers, 0, 2), (StartQemu, 1, 2), (Read, 1, 0),
            (Write, 0, 0), (RequestMigration, 1, 1), (FinishMigration, 1, 0), (Write, 1, 0),
        ],
        // A guest migrates after a revert, and after the reuse of its volume's name.
        &[
            (StartQemu, 0, 0), (Write, 0, 0), (Revert, 0, 0), (RequestMigration, 0, 1),
            (FinishMigration, 0, 0), (Write, 0, 0), (ReplaceVolume, 0, 0), (RequestMigration, 0, 2),
            (FinishMigration, 0, 0), (Write, 0, 0),
        ],
        // A second guest starts on the destination of an abandoned migration.
        &[
            (StartQemu, 0, 0), (Write, 0, 0), (AbandonMigration, 0, 1), (RestartGateway, 0, 2),
            (Write, 0, 0), (Read, 0, 0), (StartQemuWithSameId, 1, 1), (Write, 1, 0), (Write, 0, 0),
            (RequestMigration, 0, 2), (FinishMigration, 0, 0), (Write, 0, 0),
        ],
    ]
};

#[derive(Clone, Copy, Debug)]
pub(super) struct Step {
    pub action: Action,
    /// Selects the guest.
    pub slot_index: usize,
    pub gateway_index: usize,
    /// Its bits select among the forms of the action.
    pub variant: u8,
    /// Time until the next step. What this one has started continues meanwhile.
    pub delay: Duration,
    /// A method, and whether its reply is meant. Such a message ends the delay.
    pub trigger: Option<(u16, bool)>,
}

#[derive(Clone, Debug)]
pub struct FleetSchedule {
    options: FleetOptions,
    steps: Vec<Step>,
}

fn pick_item<T: Copy>(rng: &mut SmallRng, items: &[T]) -> T {
    *items.choose(rng).expect("items is not empty")
}

fn draw_step(rng: &mut SmallRng, actions: &[(Action, u32)], slot_count: usize) -> Step {
    let (action, _) =
        *actions.choose_weighted(rng, |(_, weight)| *weight).expect("a weight is positive");
    let delay = match rng.random_range(0..100) {
        0..15 => Duration::ZERO,
        15..35 => draw_duration(rng, SETTLE_DELAY),
        35..80 => SETTLE_DELAY,
        80..90 => draw_duration(rng, FAILOVER_DELAY * 2),
        90..99 => FAILOVER_DELAY,
        _ => draw_duration(rng, Duration::from_secs(70)).max(FAILOVER_DELAY),
    };
    let trigger = rng.random_bool(0.25).then(|| (pick_item(rng, TRIGGER_METHOD_IDS), rng.random()));
    let (slot_index, gateway_index) =
        (rng.random_range(0..slot_count), rng.random_range(0..GATEWAY_COUNT));
    Step { action, slot_index, gateway_index, variant: rng.random(), delay, trigger }
}

/// A few actions at a time reach deeper states than a mix of all of them.
fn draw_steps(
    rng: &mut SmallRng,
    mut actions: Vec<(Action, u32)>,
    start_action: Action,
) -> Vec<Step> {
    let share = pick_item(rng, &[0.3, 0.5, 0.8]);
    actions.retain(|(action, _)| {
        matches!(action, Action::Write | Action::RestoreGateway | Action::ResumeConnection)
            || rng.random_bool(share)
    });
    actions.push((start_action, 6));
    if rng.random_bool(0.4) {
        actions.extend([(Action::StartMigration, 12), (Action::FinishMigration, 15)]);
    }
    let slot_count = pick_item(rng, &[1, 2, 2, SLOT_COUNT]);
    (0..STEP_COUNT).map(|_| draw_step(rng, &actions, slot_count)).collect()
}

fn mutate_sequence(
    rng: &mut SmallRng,
    sequences: &[&[(Action, usize, usize)]],
    actions: &[(Action, u32)],
    start_action: Action,
) -> Vec<Step> {
    let mut steps = Vec::new();
    for &(action, slot_index, gateway_index) in pick_item(rng, sequences) {
        let action = if action == Action::StartQemu { start_action } else { action };
        let mut step = Step { action, slot_index, gateway_index, ..draw_step(rng, actions, 1) };
        if rng.random_bool(0.85) {
            step.trigger = None;
            step.delay = match action {
                Action::RebuildControllers | Action::Revert | Action::ReplaceVolume => {
                    FAILOVER_DELAY * 2
                }
                _ if action == start_action => FAILOVER_DELAY,
                _ => pick_item(rng, &[SETTLE_DELAY, FAILOVER_DELAY]),
            };
        }
        steps.push(step);
    }
    for _ in 0..rng.random_range(0..10) {
        steps.insert(rng.random_range(0..=steps.len()), draw_step(rng, actions, 2));
    }
    steps
}

impl FleetSchedule {
    pub fn generate(seed: u64) -> Self {
        let rng = &mut SmallRng::seed_from_u64(!seed);
        let is_fault_free = rng.random_bool(0.15);
        let mut options = FleetOptions {
            seed,
            naming: pick_item(rng, &[Naming::BareName, Naming::BareName, Naming::Id]),
            listener_kind: pick_item(
                rng,
                &[ListenerKind::Unix, ListenerKind::Loopback, ListenerKind::Remote],
            ),
            is_multi_attach: !is_fault_free && rng.random_bool(0.08),
            uses_raft: rng.random_bool(0.1),
            is_fault_free,
        };
        let start_action = match options.naming {
            Naming::Id => Action::AttachAndStartQemu,
            Naming::BareName => Action::StartQemu,
        };
        let actions =
            [FAULT_FREE_ACTIONS, if is_fault_free { &[] } else { FAULT_ACTIONS }].concat();
        let mut steps = match !is_fault_free && rng.random_bool(0.4) {
            true => mutate_sequence(rng, BASE_SEQUENCES, &actions, start_action),
            false => draw_steps(rng, actions.clone(), start_action),
        };
        let has_rebuild = steps.iter().any(|step| step.action == Action::RebuildControllers);
        options.uses_raft |= has_rebuild && rng.random_bool(0.3);
        if seed >= FIRST_HOOK_SEED && rng.random_bool(0.5) {
            if !is_fault_free && rng.random_bool(0.4) {
                steps = mutate_sequence(rng, HOOK_SEQUENCES, &actions, start_action);
            }
            for step in steps.iter_mut().filter(|step| step.action == Action::StartMigration) {
                let is_abandoned = !is_fault_free && rng.random_bool(0.2);
                step.action =
                    if is_abandoned { Action::AbandonMigration } else { Action::RequestMigration };
            }
        }
        Self { options, steps }
    }

    pub fn run(&self) -> Result<Report, Failure> {
        Fleet::try_run(self.options, async |fleet| Driver::new(fleet).run_steps(&self.steps).await)
    }

    /// Removes steps for as long as the schedule still fails at `location`.
    pub fn minimize_steps(&mut self, location: &str) {
        let mut previous_count = usize::MAX;
        while std::mem::replace(&mut previous_count, self.steps.len()) > self.steps.len() {
            for length in [8, 2, 1] {
                for index in (0..self.steps.len()).step_by(length).rev() {
                    let mut candidate = self.clone();
                    candidate.steps.drain(index..self.steps.len().min(index + length));
                    if candidate.run().is_err_and(|failure| failure.location == location) {
                        *self = candidate;
                    }
                }
            }
        }
    }
}

impl std::fmt::Display for FleetSchedule {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "{:?}", self.options)?;
        self.steps.iter().try_for_each(|step| write!(formatter, "\n  {step:?}"))
    }
}
