//! Checks the voters on whose replies a discard leaves blocks of an unclean volume unchanged (R20).
//!
//! A read without witnesses can have committed a dead writer's record on one of them and on the silent
//! member. If that voter was then restored, the record outranks the floors, and no accept replaces it.

use std::rc::Rc;

use futures::future::try_join_all;
use qblock_protocol::message::block::VoteHeader;
use qblock_protocol::message::position::CheckReboot;
use qblock_protocol::{AttachEpoch, NodeId};

use crate::{Cluster, QuorumError};

impl Cluster {
    /// Succeeds if none of `voter_ids` can have lost a vote that outranks the ballots after
    /// `unclean_epoch`. Call it after their replies under `header`.
    pub async fn check_reboots(
        self: &Rc<Self>,
        header: VoteHeader,
        unclean_epoch: AttachEpoch,
        voter_ids: impl Iterator<Item = NodeId>,
    ) -> Result<(), QuorumError> {
        let (VoteHeader { group_id, volume_id, .. }, request) =
            (header, CheckReboot { header, unclean_epoch });
        let checks = voter_ids.map(async |voter_id| {
            let call = async {
                let connection = self.connect_node(voter_id)?;
                self.call_with_state(&connection, &request, &[group_id], &[volume_id]).await
            };
            match call.await {
                Ok(false) => Ok(()),
                Ok(true) => Err(QuorumError::UncomparedReboot {
                    header,
                    voter_name: self.format_node_name(voter_id),
                }),
                Err(source) if source.is_unknown_method() => Ok(()),
                Err(source) => Err(QuorumError::NoQuorum { group_id, source }),
            }
        });
        try_join_all(checks).await.map(drop)
    }
}
