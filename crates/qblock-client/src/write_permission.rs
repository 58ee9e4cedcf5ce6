//! The one question of the write path: may this handle write now (W1, W3, W7)?
//!
//! The answer depends only on the volume's entry and the claim's validity, so an admitted handle is
//! examined again only when one of them has changed.

use std::rc::Rc;

use qblock_protocol::message::control::ControlError;
use qblock_protocol::{AccessRefusal, VolumeEntry, guard};
use tokio::time::Instant;

use crate::attachment::Attachment;
use crate::claim::Validity;
use crate::handle::{HandleState, Identity};
use crate::volume_state::VolumeState;
use crate::{RequestStamp, VolumeError};

pub(crate) enum WritePermission<'a> {
    Granted(Rc<Attachment>),
    /// The leader must decide on this request's handle.
    NeedsAttach(&'a RequestStamp),
}

impl VolumeState {
    /// Stamps a request of `handle` that arrives now.
    pub fn create_stamp(&self, handle: &Rc<HandleState>) -> RequestStamp {
        RequestStamp {
            handle: Rc::clone(handle),
            identity: handle.identity.borrow().clone(),
            takeover_count: self.attachment.takeover_count.get(),
            arrival_time: Instant::now(),
        }
    }

    /// The common case of [`Self::check_permission`].
    pub fn find_admitted_attachment(&self, stamps: &[&RequestStamp]) -> Option<Rc<Attachment>> {
        let (state, attachment) = (self.context.cluster.state(), self.attachment.get_latest()?);
        let entry = state.get_volume(self.volume_id)?;
        let is_admitted = |stamp: &&RequestStamp| {
            stamp.handle.admitted_revision.get() == Some(entry.revision)
                && stamp
                    .identity
                    .as_claim()
                    .is_none_or(|claim| claim.validity.get() == Validity::Valid)
                && self.is_request_current(stamp)
        };
        (attachment.epoch == entry.attach_epoch && stamps.iter().all(is_admitted))
            .then_some(attachment)
    }

    pub fn check_permission<'a>(
        &self,
        stamps: &[&'a RequestStamp],
    ) -> Result<WritePermission<'a>, VolumeError> {
        let entry = self.context.get_volume(self.volume_id)?;
        self.observe_takeover(&entry);
        stamps.iter().try_for_each(|stamp| self.check_request(stamp, &entry))?;
        let Some(attachment) = self.get_attachment() else {
            return Ok(WritePermission::NeedsAttach(stamps[0]));
        };
        if let Some(stamp) = stamps.iter().find(|stamp| self.must_repeat_attach(stamp, &entry)) {
            return Ok(WritePermission::NeedsAttach(stamp));
        }
        for RequestStamp { handle, identity, .. } in stamps {
            handle.is_writer.set(true);
            handle.admitted_revision.set(Some(entry.revision));
            identity.as_claim().inspect(|claim| claim.record_writer(handle));
        }
        Ok(WritePermission::Granted(attachment))
    }

    fn is_request_current(&self, stamp: &RequestStamp) -> bool {
        !stamp.is_abandoned() && stamp.takeover_count == self.attachment.takeover_count.get()
    }

    fn check_request(&self, stamp: &RequestStamp, entry: &VolumeEntry) -> Result<(), VolumeError> {
        let RequestStamp { handle, identity, .. } = stamp;
        self.check_identity(identity, entry).map_err(ControlError::AccessRefused)?;
        if !self.is_request_current(stamp) {
            let holder = entry.holder.as_ref().filter(|&holder| *holder != self.context.holder);
            return Err(VolumeError::StaleRequest {
                holder_name: holder.map(|holder| holder.name.clone()),
            });
        }
        // Its sender can have died, and its successor can have written elsewhere and returned.
        let grant_revision =
            entry.find_grant_revision(identity.get_writer_id(), &self.context.holder.name);
        if guard!("W7.close-after-transfer")
            && (handle.is_reconnecting || identity.as_claim().is_none())
            && handle.open_revision.get().is_some_and(|revision| Some(revision) < grant_revision)
        {
            return Err(VolumeError::StaleHandle);
        }
        Ok(())
    }

    fn check_identity(
        &self,
        identity: &Identity,
        entry: &VolumeEntry,
    ) -> Result<(), AccessRefusal> {
        let client_name = &self.context.holder.name;
        let result = entry.check_writer(identity.get_writer_id(), client_name);
        let Some(claim) = identity.as_claim() else { return result };
        match result {
            Err(AccessRefusal::ClaimEnded { .. }) if !claim.is_reported() => {
                if self.context.is_gateway() {
                    entry.check_gateway_permitted(client_name)?;
                }
            }
            result => result?,
        }
        claim.check_validity(client_name)
    }

    /// A new handle can be the successor of a guest that ran under another claim, which it must displace.
    fn must_repeat_attach(&self, stamp: &RequestStamp, entry: &VolumeEntry) -> bool {
        let (holder, is_gateway) = (&self.context.holder, self.context.is_gateway());
        guard!("W3.first-write-attaches")
            && !stamp.handle.is_writer.get()
            && stamp.identity.as_claim().is_some()
            && !entry.is_multi_attach
            && (entry.iter_head_claims()).any(|claim| {
                claim.is_writable()
                    && !claim.state.is_stale()
                    && !claim.is_owned_by(holder, is_gateway)
            })
    }
}
