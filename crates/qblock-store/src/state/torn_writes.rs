//! Last writes of format 1 whose blocks are invalid, which either a crash or later damage explains.

use qblock_protocol::{Ballot, BlockKey, Record, Version};

use super::State;
use crate::WriteError;
use crate::format::{PendingPayload, PendingVersion};
use crate::index::CopyKey;

impl State {
    /// Raises the ballot of `version` with `Ballot::to_possibly_torn`, if a writer has proposed it and
    /// no other copy is known to be durable.
    pub fn mark_possibly_torn(&mut self, key: BlockKey, version: Version) {
        let Ok(mut edit) = self.start_edit(CopyKey::for_entry(key)) else { return };
        let base = edit.new.base;
        if let Some(pending) = edit.new.find_pending(version).cloned() {
            if pending.ballot.round > 0
                || pending.is_replicated
                || pending.accepted_ballot != pending.ballot
            {
                return;
            }
            let ballot = pending.ballot.to_possibly_torn(self.salt);
            edit.new.put_pending(PendingVersion { ballot, accepted_ballot: ballot, ..pending });
        } else if base.record.version == version
            && base.ballot.round == 0
            && !base.is_committed
            && !base.is_replicated
        {
            edit.new.base.ballot = base.ballot.to_possibly_torn(self.salt);
        } else {
            return;
        }
        self.apply_reportable_edit(edit);
    }

    pub fn discard_torn_version(
        &mut self,
        key: BlockKey,
        ballot: Ballot,
    ) -> Result<(), WriteError> {
        let mut edit = self.start_edit(CopyKey::for_entry(key))?;
        let state = edit.new.get_state();
        if state.ballot != ballot || !ballot.is_possibly_torn() || state.is_committed {
            return Ok(());
        }
        edit.new.base.prepared = edit.new.base.prepared.max(ballot);
        if edit.new.base.ballot == ballot {
            edit.replace_base(
                PendingVersion::new(Ballot::ZERO, Record::ABSENT, false, PendingPayload::None),
                false,
            );
        } else {
            edit.new.pending.retain(|pending| pending.accepted_ballot != ballot);
        }
        self.apply_reportable_edit(edit);
        Ok(())
    }
}
