//! The administrators behind the changes that outlast a rebuild.
//!
//! Controllers that have lost state accept an administrator whose revocation they have lost.

use std::collections::{BTreeMap, BTreeSet};

use qblock_protocol::message::control::AdminCommand;
use qblock_protocol::{ClusterState, Revocations, Role};
use serde::{Deserialize, Serialize};

use super::{AdminRequest, CommandResult, StateMachine};

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Authors {
    names_by_revocation: BTreeMap<(Role, String), BTreeSet<String>>,
    setting_author_names: BTreeSet<String>,
}

impl Authors {
    /// Omits each of `revocations` whose authors are all revoked in `rebuilt`.
    pub fn filter_revocations(
        &self,
        revocations: &Revocations,
        rebuilt: &ClusterState,
    ) -> Revocations {
        let mut authorized = Revocations::default();
        for (role, name) in revocations.iter() {
            let author_names = self.names_by_revocation.get(&(role, name.to_owned()));
            if author_names.is_none_or(|names| names.iter().any(|it| is_authorized(it, rebuilt))) {
                authorized.insert(role, name);
            }
        }
        authorized
    }

    fn record_revocation(&mut self, role: Role, name: String, author_name: String) {
        self.names_by_revocation.entry((role, name)).or_default().insert(author_name);
    }

    pub fn are_settings_authorized(&self, rebuilt: &ClusterState) -> bool {
        self.setting_author_names.iter().all(|name| is_authorized(name, rebuilt))
    }
}

fn is_authorized(author_name: &str, state: &ClusterState) -> bool {
    !state.revocations().contains(Role::Admin, author_name)
}

impl StateMachine {
    pub(super) fn apply_authored_request(
        &mut self,
        author_name: String,
        request: AdminRequest,
    ) -> CommandResult {
        let command = request.request.command.clone();
        let output = self.apply_admin_request(request)?;
        let authors = &mut self.authors;
        match command {
            AdminCommand::ChangeSetting(_) => _ = authors.setting_author_names.insert(author_name),
            AdminCommand::Revoke { role, name } => {
                authors.record_revocation(role, name, author_name)
            }
            command => {
                for name in command.get_removed_node_names() {
                    authors.record_revocation(Role::Node, name.clone(), author_name.clone());
                }
            }
        }
        Ok(output)
    }
}
