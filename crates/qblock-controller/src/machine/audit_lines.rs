//! The lines of the audit trail that no leader is known to have written to its log.
//!
//! A command and its line are in one entry, so the next leader writes the line if this one fails.

use qblock_audit::{Event, Outcome};
use qblock_protocol::message::control::{AdminCommand, VolumeCommand};

use super::{CommandResult, Output, StateMachine};

/// Further lines are dropped, so that a leader with a blocked log still runs commands.
const MAX_LINE_COUNT: usize = 8192;

impl StateMachine {
    /// Returns the concatenated lines above `sequence`, and the sequence of the last one.
    pub fn join_audit_lines(&self, sequence: u64) -> Option<(String, u64)> {
        let lines = self.audit_lines.range(sequence + 1..);
        let (&last_sequence, _) = lines.clone().next_back()?;
        Some((lines.map(|(_, line)| line.as_str()).collect(), last_sequence))
    }

    pub fn has_audit_lines_up_to(&self, sequence: u64) -> bool {
        self.audit_lines.range(..=sequence).next().is_some()
    }

    pub(super) fn add_audit_line(&mut self, line: String) {
        if self.audit_lines.len() < MAX_LINE_COUNT {
            self.last_audit_sequence += 1;
            self.audit_lines.insert(self.last_audit_sequence, line);
        }
    }

    pub(super) fn remove_audit_lines(&mut self, last_sequence: u64) {
        self.audit_lines = self.audit_lines.split_off(&(last_sequence + 1));
    }
}

/// Returns `None` if `command` has neither changed the state nor been refused.
pub(crate) fn format_command_line(
    event: &Event,
    command: &AdminCommand,
    result: &CommandResult,
) -> Option<String> {
    match (result, command) {
        // A forced revert detaches and locks before its fence.
        (
            Ok(Output::FenceRequired(_)),
            AdminCommand::Volume { command: VolumeCommand::Revert { is_forced: true, .. }, .. },
        ) => Some(event.format_outcome(Outcome::Partial)),
        (Ok(Output::FenceRequired(_) | Output::HolderRequired { .. }), _) => None,
        _ => Some(event.format_result(result.as_ref())),
    }
}
