//! Completes deletion intents without waiting for the nodes' next heartbeats (R22).

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use qblock_protocol::message::control::MAX_CONTROL_WAIT;
use qblock_protocol::message::session::{FetchState, PushState};
use qblock_protocol::{
    GroupEntry, Member, QUORUM_SIZE, Revision, Role, VolumeId, guard, is_majority,
};
use qblock_rpc::Connection;
use tokio::time::timeout;

use super::HandlerResult;
use super::leader::Leader;
use crate::machine::Command;

impl Leader {
    /// Completes the intents of `volume_id` if one group stores them within `MAX_CONTROL_WAIT`. Otherwise
    /// a later call or tick does.
    ///
    /// Concurrent calls share one push. Consecutive pushes go to one group, which then lacks few changes.
    pub async fn complete_deletions(&self, volume_id: VolumeId) -> HandlerResult<()> {
        let has_intent = || {
            let machine = self.borrow_machine();
            machine
                .cluster()
                .get_volume(volume_id)
                .is_some_and(|it| !it.deletion_intents.is_empty())
        };
        if !has_intent() {
            return Ok(());
        }
        let store_intents = async {
            let lock = &self.replica.intent_push_lock;
            let is_queued = lock.try_lock().is_err();
            let mut previous_selector = lock.lock().await;
            if !has_intent() {
                return None;
            }
            let selector = previous_selector.take().filter(|_| is_queued);
            let selector = selector.unwrap_or(self.borrow_machine().cluster().revision());
            let revision = self.store_state_in_group(selector).await?;
            *previous_selector = Some(selector);
            Some((revision, previous_selector))
        };
        if let Ok(Some((revision, _guard))) = timeout(MAX_CONTROL_WAIT, store_intents).await {
            self.commit(Command::SetDistributedRevision(revision)).await?;
        } else {
            self.wait_until(|| !has_intent()).await;
        }
        Ok(())
    }

    /// Returns a revision up to which two members of one group have stored all changes.
    ///
    /// The intent's entry alone would not suffice. A rebuild could find it without the earlier flatten or
    /// deletion of a clone, and would list that clone without its parent's blocks.
    async fn store_state_in_group(&self, selector: Revision) -> Option<Revision> {
        let revision = self.borrow_machine().cluster().revision();
        let group = self.select_available_group(selector)?;
        let mut pushes = FuturesUnordered::from_iter(group.members.map(|it| self.push_state(it)));
        let mut stored_count = 0;
        while stored_count < guard!("R22.push-to-two-members", QUORUM_SIZE, else 1) {
            stored_count += usize::from(pushes.next().await?.is_some());
        }
        Some(revision)
    }

    /// Returns a group of which two members are up. The choice rotates with `selector`.
    fn select_available_group(&self, selector: Revision) -> Option<GroupEntry> {
        let machine = self.borrow_machine();
        let state = machine.cluster();
        let start_index = selector.get().checked_rem(state.group_count().into())? as usize;
        let groups = state.iter_groups().skip(start_index).chain(state.iter_groups());
        groups
            .map(|(_, &group)| group)
            .find(|group| is_majority(group.members.iter().filter(|&&it| machine.is_member_up(it))))
    }

    /// Has `member` store all changes that it lacks. Both calls use one connection, so that they reach
    /// one process.
    async fn push_state(&self, member: Member) -> Option<()> {
        let node = self.borrow_machine().get_current_node(member)?.clone();
        let connection = Connection::connect(&self.replica.network, &node.address, Role::Node);
        let name = connection.wait_until_connected().await.ok()?.name;
        let request = FetchState { known_revision: Revision::MAX };
        let known = connection.call(&request).await.ok()?.decode();
        let update = self.replica.create_update(known.revision).await;
        if name != node.name || known.history_id != update.history_id {
            return None;
        }
        connection.call(&PushState { update }).await.ok()
    }
}
