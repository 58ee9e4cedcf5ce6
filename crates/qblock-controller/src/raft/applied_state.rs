//! The state after a prefix of the log, and its form in a snapshot.
//!
//! A log of an earlier format continues with its own commands, which Raft commits or discards as
//! usual. The first leader of this format then appends its conversion of the result, which replaces
//! the state on every controller.

use std::io;

use openraft::type_config::alias::{LogIdOf, StoredMembershipOf};
use openraft::{EntryPayload, StoredMembership};
use qblock_encoding::positional;
use qblock_migration::EarlierCatalog;
use qblock_protocol::guard;
use serde::{Deserialize, Serialize};

use super::TypeConfig;
use super::entry::{Entry, LogRecord};
use crate::encoding::{DecodeError, decode_or_convert, open_envelope};
use crate::machine::{Effect, StateMachine};

pub(super) type AppliedPosition = (Option<LogIdOf<TypeConfig>>, StoredMembershipOf<TypeConfig>);

/// It is a tuple in the encoding, so that a snapshot of every format starts with the position.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct AppliedState(#[serde(with = "positional")] pub AppliedPosition, pub Catalog);

#[derive(Default, Serialize, Deserialize)]
pub(super) struct Catalog {
    /// No record after this index has changed the state.
    pub change_index: u64,
    machine: StateMachine,
    /// Set until the leader's conversion. `machine` is then this controller's own conversion, and is
    /// not stored.
    #[serde(skip)]
    earlier: Option<EarlierCatalog>,
    #[serde(skip)]
    is_machine_outdated: bool,
}

/// Verifies a snapshot, and reads only its position.
pub(super) fn parse_position(bytes: &[u8]) -> Result<AppliedPosition, DecodeError> {
    let (_, body) = open_envelope(bytes)?;
    Ok(postcard::from_bytes(body).map_err(qblock_encoding::Error::from)?)
}

impl AppliedState {
    pub fn from_snapshot(bytes: &[u8]) -> Result<Self, DecodeError> {
        decode_or_convert(bytes, |format_version, body| {
            let (position, body) = postcard::take_from_bytes::<AppliedPosition>(body)?;
            let catalog = Catalog {
                change_index: position.0.map_or(0, |log_id| log_id.index),
                machine: StateMachine::default(),
                earlier: Some(EarlierCatalog::from_snapshot(format_version, body)?),
                is_machine_outdated: true,
            };
            Ok(Self(position, catalog))
        })
    }

    /// Returns `false` if the entry is a void effect.
    pub fn apply_entry(&mut self, Entry { log_id, payload }: Entry) -> io::Result<bool> {
        let Self((last_log_id, last_membership), catalog) = self;
        *last_log_id = Some(log_id);
        match payload {
            EntryPayload::Normal(record) => return catalog.apply_record(log_id.index, record),
            EntryPayload::Membership(membership) => {
                *last_membership = StoredMembership::new(Some(log_id), membership);
            }
            EntryPayload::Blank => {}
        }
        Ok(true)
    }
}

impl Catalog {
    pub fn needs_conversion(&self) -> bool {
        self.earlier.is_some()
    }

    /// Returns `None` if [`Self::update_machine`] must run first.
    pub fn get_machine(&self) -> Option<&StateMachine> {
        (!self.is_machine_outdated).then_some(&self.machine)
    }

    /// Converts on demand, because a conversion takes time in proportion to the whole state.
    pub fn update_machine(&mut self) {
        if let Some(earlier) = &self.earlier {
            self.machine = earlier.convert_state().into();
        }
        self.is_machine_outdated = false;
    }

    fn apply_record(&mut self, index: u64, record: LogRecord) -> io::Result<bool> {
        match record {
            LogRecord::EarlierCommand(bytes) => {
                assert!(
                    self.needs_conversion() || self.change_index == 0,
                    "a command of an earlier format follows an effect: index={index}"
                );
                let earlier = self.earlier.get_or_insert_default();
                earlier.replay_command(&bytes).map_err(io::Error::other)?;
                self.is_machine_outdated = true;
            }
            LogRecord::Effect { base_index, .. }
                if base_index < self.change_index && guard!("formats.voids-outdated-effect") =>
            {
                return Ok(false);
            }
            LogRecord::Effect { bytes, .. } => {
                let effect: Effect =
                    qblock_encoding::decode_value(&bytes).map_err(io::Error::other)?;
                assert!(
                    self.earlier.take().is_none() || effect.is_replacement(),
                    "changes precede the conversion: index={index}"
                );
                self.machine.apply_effect(effect);
                self.is_machine_outdated = false;
            }
        }
        self.change_index = index;
        Ok(true)
    }
}
