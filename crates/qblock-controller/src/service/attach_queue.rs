//! The order in which the writers of a multi-attach volume take turns.
//!
//! An `Attach` is a compare-and-swap on the epoch. Without a queue, the nearer sessions would raise
//! the epoch again before a distant one could use it.

use std::cell::RefMut;
use std::collections::{BTreeMap, VecDeque};
use std::rc::Rc;
use std::time::Duration;

use qblock_protocol::{Holder, VolumeId};
use tokio::sync::Notify;
use tokio::time::{Instant, timeout_at};

use super::HandlerResult;
use super::leader::Leader;

/// Time after a reply for which a session keeps its position without sending another `Attach`.
const RETRY_TIMEOUT: Duration = Duration::from_millis(500);

#[derive(Default)]
pub(super) struct AttachQueues {
    /// The waiting sessions of each volume, each with the time at which its position expires.
    queues: BTreeMap<VolumeId, VecDeque<(Holder, Instant)>>,
    changed: Rc<Notify>,
}

impl AttachQueues {
    /// Appends `session` unless it waits already. Its position lasts until `RETRY_TIMEOUT` after
    /// `reply_time`.
    pub fn insert_session(&mut self, volume_id: VolumeId, session: &Holder, reply_time: Instant) {
        let queue = self.queues.entry(volume_id).or_default();
        let expiry_time = reply_time + RETRY_TIMEOUT;
        match queue.iter_mut().find(|(other, _)| other == session) {
            Some((_, time)) => *time = expiry_time,
            None => queue.push_back((session.clone(), expiry_time)),
        }
        self.changed.notify_waiters();
    }

    pub fn remove_session(&mut self, volume_id: VolumeId, session: &Holder) {
        self.queues.entry(volume_id).or_default().retain(|(other, _)| other != session);
        self.changed.notify_waiters();
    }

    /// Returns the expiry of the volume's first session, unless that is `session`.
    fn find_predecessor_expiry(
        &mut self,
        volume_id: VolumeId,
        session: &Holder,
    ) -> Option<Instant> {
        let now = Instant::now();
        self.queues.retain(|_, queue| {
            queue.retain(|&(_, expiry_time)| now < expiry_time);
            !queue.is_empty()
        });
        let (first, expiry_time) = self.queues.get(&volume_id)?.front()?;
        (first != session).then_some(*expiry_time)
    }
}

impl Leader {
    /// Waits until `session` is first in the volume's queue, or asks it to repeat its request.
    pub async fn wait_for_attach_turn(
        &self,
        volume_id: VolumeId,
        session: &Holder,
        deadline: Instant,
    ) -> HandlerResult<()> {
        let queues = || RefMut::map(self.sessions.borrow_mut(), |table| &mut table.attach_queues);
        queues().insert_session(volume_id, session, deadline);
        let changed = queues().changed.clone();
        loop {
            let expiry_time = queues().find_predecessor_expiry(volume_id, session);
            let Some(expiry_time) = expiry_time else { return Ok(()) };
            if Instant::now() >= deadline {
                return Err(self.create_retry_error());
            }
            let _ = timeout_at(expiry_time.min(deadline), changed.notified()).await;
        }
    }
}
