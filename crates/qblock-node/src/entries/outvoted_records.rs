//! Restores a committed record that was outvoted after an undetected rollback of its other holder (R9).
//!
//! A resolution proposes the highest record of a majority, so its version is never below one that was
//! committed under a lower ballot. Such a proposal proves that a member has lost a vote.

use qblock_protocol::{Ballot, BallotRejected, BlockKey, Content, Record, RecordKind};
use qblock_store::{AcceptKind, Reservation};

use super::Entries;

impl Entries {
    /// Fails if `record` would replace a later version that is committed and intact on this node.
    /// `ballot` must not be below the key's accepted ballot.
    ///
    /// The node then accepts that version again directly above `ballot`, and so below every later
    /// write. The next resolution that includes this node commits it on the others.
    pub fn check_version_order(
        &self,
        key: BlockKey,
        ballot: Ballot,
        record: Record,
    ) -> Result<(), BallotRejected> {
        // A flatten's retry can follow another flatten's later version, which has the same content.
        if ballot.is_write() {
            return Ok(());
        }
        let is_outvoted = |committed: &Record| {
            record.version < committed.version
                && match committed.kind {
                    RecordKind::Payload => self.store.has_payload(key, committed.version),
                    // The other members may have purged it (R10).
                    _ => record.kind != RecordKind::Absent,
                }
        };
        let committed = self.store.get_committed_record(key).map(|(_, committed)| committed);
        let Some(committed) = committed.filter(is_outvoted) else { return Ok(()) };
        let promise = ballot.to_next_round(self.cluster.generate_random());
        let (kind, slot) = (AcceptKind::Replicated, &mut Reservation::default());
        // After a refusal, the next comparison of digests repeats this.
        let result = self.store.accept_as(kind, key, promise, committed, &Content::Omitted, slot);
        tracing::warn!(
            %key, version = %committed.version, older_version = %record.version, ?result,
            "restoring a committed version that a rolled-back member has lost; reads may have missed it"
        );
        self.events.resolution_needed.notify_one();
        Err(BallotRejected { promise })
    }
}
