//! The copy of the gateways' names and of their guests' former volume names that the nodes store.

use std::collections::BTreeMap;

use super::open_volumes::OpenRecord;
use super::{Command, StateMachine, Usage};
use crate::state::{GatewayTable, Role};

/// Each change sends the whole table to every process. Beyond this, it omits the oldest volumes.
const MAX_FORMER_NAME_COUNT: usize = 4096;

impl Command {
    /// A record that another command ends stays in the table until the next of these, which only restricts.
    pub(super) fn may_change_gateway_table(&self) -> bool {
        match self {
            Self::Version3(command) => command.may_change_gateway_table(),
            command => matches!(
                command,
                Self::SetGatewayPresence { .. }
                    | Self::SetOpenVolumes { .. }
                    | Self::SetClientStates(_)
                    | Self::AdministerAs { .. }
                    | Self::PlaceGroups(_)
                    | Self::FinishUpgrade(_)
            ),
        }
    }
}

impl StateMachine {
    pub(super) fn update_gateway_table(&mut self) {
        if !self.is_version_3 || !self.are_groups_placed() || self.check_not_lost().is_err() {
            return;
        }
        let mut former_names: BTreeMap<_, _> = (self.open_volumes.iter_all_records())
            .filter_map(|(session, volume_id, record)| {
                let name = record.former_name.clone()?;
                Some(((volume_id, session.clone()), name))
            })
            .collect();
        while former_names.len() > MAX_FORMER_NAME_COUNT {
            former_names.pop_first();
        }
        let table = GatewayTable { names: self.list_known_gateway_names(), former_names };
        if table != self.cluster().gateways().value {
            self.state.publish_gateways(table);
        }
    }

    /// Each gateway counts as shut down until it reports. A session that is alive corrects its records.
    pub(super) fn restore_gateway_table(&mut self) {
        let GatewayTable { mut names, former_names } = self.cluster().gateways().value.clone();
        let is_removed =
            |name: &str| self.state.cluster().revocations().contains(Role::Gateway, name);
        names.retain(|name| !is_removed(name));
        self.stopped_gateway_names = names;
        for ((volume_id, session), name) in former_names {
            if is_removed(&session.name) {
                continue;
            }
            let record = OpenRecord::new(true, Usage::Displaced);
            self.open_volumes.insert_record(session.clone(), volume_id, record);
            self.open_volumes.retain_records(volume_id, |other, record| {
                if *other == session {
                    record.former_name = Some(name.clone());
                }
                true
            });
        }
    }
}
