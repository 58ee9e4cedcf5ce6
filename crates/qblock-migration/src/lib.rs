//! Reads the catalogs, Raft logs and node journals of formats 1 to 3.
//!
//! `state`, `request`, `machine` and `journal` are frozen copies from the last release of format 3.
//! They share only the integer identifiers with the live code, and must never change. `conversion`
//! turns their values into the live types, and follows those.

mod conversion;
pub mod journal;
mod machine;
mod request;
mod state;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use postcard::from_bytes;
use qblock_protocol::StateUpdate;
use serde::{Deserialize, Serialize};

pub use self::conversion::{ConvertedCatalog, transcode};
use self::machine::{Command, StateMachine, StateMachineV1, StateMachineV2};

/// The versions of the catalog and journal formats that this crate reads.
pub const FORMAT_VERSIONS: RangeInclusive<u32> = 1..=3;

/// The part of a controller's metadata by which controllers detect a rollback.
#[derive(Deserialize)]
pub struct DiskPositions {
    pub history: DiskHistory,
    pub witnesses: BTreeMap<u64, request::LogPosition>,
}

#[derive(Serialize, Deserialize)]
pub struct DiskHistory {
    earlier_boots: Vec<request::LogPosition>,
    position: request::LogPosition,
}

/// A controller's state after a prefix of its log.
#[derive(Clone, Debug, Default)]
pub struct EarlierCatalog(StateMachine);

impl EarlierCatalog {
    /// `bytes` is the state machine in a Raft snapshot.
    pub fn from_snapshot(format_version: u32, bytes: &[u8]) -> postcard::Result<Self> {
        Ok(Self(match format_version {
            1 => from_bytes::<StateMachineV1>(bytes)?.into(),
            2 => from_bytes::<StateMachineV2>(bytes)?.into(),
            _ => from_bytes(bytes)?,
        }))
    }

    /// Gives the command in `bytes` the effect that it had in its release, which can be a refusal.
    pub fn replay_command(&mut self, bytes: &[u8]) -> postcard::Result<()> {
        let _ = self.0.apply_command(from_bytes(bytes)?);
        Ok(())
    }

    /// Two controllers with equal states can get different results, because a log shows more about
    /// the guests of formats 1 and 2 than a snapshot. One controller must convert for all.
    pub fn convert_state(&self) -> ConvertedCatalog {
        conversion::convert_catalog(self.0.clone())
    }
}

/// Checks that [`EarlierCatalog::replay_command`] can decode `bytes`.
pub fn check_command(bytes: &[u8]) -> postcard::Result<()> {
    from_bytes::<Command>(bytes).map(drop)
}

/// Converts the cluster state in a backup file.
pub fn convert_backup(format_version: u32, bytes: &[u8]) -> postcard::Result<StateUpdate> {
    let update = match format_version {
        1 => from_bytes::<state::StateUpdateV1>(bytes)?.into(),
        2 => from_bytes::<state::StateUpdateV2>(bytes)?.into(),
        _ => from_bytes(bytes)?,
    };
    Ok(conversion::convert_update(update, None))
}
