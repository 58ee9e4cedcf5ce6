//! Which guests are stale although a rebuild of the controllers has lost their open records.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

/// With this many writers, every gateway differs from one of them.
const MAX_WRITER_COUNT: usize = 2;

/// A volume's attachments since one rebuild of the controllers.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Takeovers {
    writer_names: BTreeSet<String>,
    /// The sessions whose open records have decided on their displacement by those writers.
    recorded_session_ids: BTreeSet<u64>,
}

impl Takeovers {
    pub fn count_writers(&self) -> usize {
        self.writer_names.len()
    }

    pub fn has_other_writer(&self, gateway_name: &str) -> bool {
        self.writer_names.iter().any(|name| name != gateway_name)
    }

    pub fn add_writer(&mut self, name: &str, recorded_session_ids: impl Iterator<Item = u64>) {
        if self.writer_names.len() < MAX_WRITER_COUNT && self.writer_names.insert(name.into()) {
            self.recorded_session_ids.extend(recorded_session_ids);
        }
    }
}
