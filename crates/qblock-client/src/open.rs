//! Resolving an export name, and opening it with or without the leader (W1, W2, W4, W5).

use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use qblock_protocol::message::control::ControlError;
use qblock_protocol::{AccessRefusal, ExportTarget, VolumeEntry, guard};
use tokio::time::{sleep, timeout};

use crate::claim::{LocalClaim, Validity};
use crate::handle::{HandleState, Identity};
use crate::session::POLL_RETRY_DELAY;
use crate::{Client, ErrorKind, ExportDescription, ExportName, Volume, VolumeError};

/// Time after which an open does without a leader that replies but commits nothing.
const OPEN_REPORT_TIMEOUT: Duration = Duration::from_secs(5);
/// Time for which an open beside another holder waits for a leader, because it could otherwise never write.
const ELECTION_TIMEOUT: Duration = Duration::from_secs(4);

#[derive(Clone, Copy, Default)]
struct OpenOptions {
    is_reconnecting: bool,
    allows_incomplete: bool,
    requires_own_receive: bool,
}

impl Client {
    /// Opens the volume `NAME`, the read-only snapshot `NAME@SNAPSHOT`, or `NAME/ID` if that is attached to
    /// this client's name. It takes no attach epoch.
    ///
    /// A bare name stays open in the catalog until the handle is dropped and the client has reported that,
    /// which [`Volume::close`] waits for. After a crash, it stays open until `qblock volume unlock`.
    ///
    /// If another client holds the volume and does not answer, this waits a few seconds and fences it.
    /// Without a leader it needs a majority of one group, and beside another holder it can then only read.
    pub async fn open_volume(&self, export_name: &str) -> Result<Volume, VolumeError> {
        self.open_within_timeout(&ExportName::parse(export_name)?, OpenOptions::default()).await
    }

    /// Like [`Self::open_volume`], but also opens a volume whose import is unfinished.
    pub async fn open_incomplete_volume(&self, name: &str) -> Result<Volume, VolumeError> {
        let options = OpenOptions { allows_incomplete: true, ..OpenOptions::default() };
        self.open_within_timeout(&ExportName::parse(name)?, options).await
    }

    /// Opens the volume only while it has an unfinished receive of this session (M5). That is checked after
    /// the claim's report, and every end of a receive displaces the claims, so the handle writes to nothing else.
    pub async fn open_received_volume(&self, name: &str) -> Result<Volume, VolumeError> {
        let options = OpenOptions {
            allows_incomplete: true,
            requires_own_receive: true,
            is_reconnecting: false,
        };
        self.open_within_timeout(&ExportName::parse(name)?, options).await
    }

    /// Like [`Self::open_volume`], for a gateway's connection. `is_reconnecting` is whether its client
    /// reconnects and resends its requests by itself. It fails at once without a leader and a majority.
    pub async fn open_export(
        &self,
        name: &ExportName,
        is_reconnecting: bool,
    ) -> Result<Volume, VolumeError> {
        self.open_handle(name, OpenOptions { is_reconnecting, ..OpenOptions::default() }).await
    }

    /// Fails as [`Self::open_export`] does, and creates no claim.
    pub async fn describe_export(
        &self,
        name: &ExportName,
    ) -> Result<ExportDescription, VolumeError> {
        let has_leader = self.fetch_leader_state().await;
        let (entry, target) = self.fetch_export(name, OpenOptions::default(), has_leader).await?;
        Ok(ExportDescription::new(&entry, target))
    }

    /// Waits for a majority as a read does, unless the client has never reached the cluster.
    async fn open_within_timeout(
        &self,
        name: &ExportName,
        options: OpenOptions,
    ) -> Result<Volume, VolumeError> {
        let mut backoff = self.context().create_backoff(self.context().compute_deadline());
        loop {
            let result = self.open_handle(name, options).await;
            let is_outage = matches!(result, Err(VolumeError::ClusterUnreachable(_)))
                && self.cluster().state().group_count() > 0;
            if !is_outage || !backoff.wait_for_retry().await {
                return result;
            }
        }
    }

    async fn open_handle(
        &self,
        name: &ExportName,
        options: OpenOptions,
    ) -> Result<Volume, VolumeError> {
        let mut has_leader = self.fetch_leader_state().await;
        let mut may_wait_for_election =
            name.attachment_id.is_none() && name.snapshot_name.is_none();
        let mut backoff = self.context().create_backoff(self.context().compute_deadline());
        let mut is_claim_outdated = false;
        loop {
            // A leader that keeps answering without recording the claim must not be flooded.
            if is_claim_outdated && has_leader {
                sleep(backoff.next_delay()).await;
            }
            let (entry, target) = self.fetch_export(name, options, has_leader).await?;
            if !has_leader && may_wait_for_election && self.has_rival_holder(&entry) {
                may_wait_for_election = false;
                has_leader = self.wait_for_leader().await;
                continue;
            }
            let context = self.context();
            let identity = match name.attachment_id {
                Some(attachment_id) => Identity::Attachment(attachment_id),
                None => Identity::Claim(context.acquire_claim(name, &entry, target)),
            };
            let handle = HandleState::new(
                context,
                target.volume_id,
                identity.clone(),
                options.is_reconnecting,
            );
            let state = self.get_volume_state(&entry);
            let volume =
                Volume::new(self.clone(), Rc::clone(&state), Rc::clone(&handle), &entry, target);
            if has_leader {
                if let Some(claim) = identity.as_claim().filter(|claim| !claim.is_reported()) {
                    has_leader =
                        timeout(OPEN_REPORT_TIMEOUT, context.report_claims()).await == Ok(true);
                    // Until the report was committed, nothing prevented a rename or deletion.
                    if !has_leader
                        || claim.validity.get() == Validity::Ended
                        || self.find_export(name, options)?.1 != target
                    {
                        is_claim_outdated = true;
                        continue;
                    }
                }
                handle.open_revision.set(Some(context.get_volume(target.volume_id)?.revision));
            } else {
                context.claims.add_undated_handle(&handle);
                if let Some(claim) = identity.as_claim() {
                    self.record_leaderless_open(claim, &entry).await;
                }
            }
            if !volume.is_read_only() {
                self.fence_silent_holder(&state).await;
                // The leader has not recorded whether the holder continues beside this client (W3).
                if let Some(claim) =
                    identity.as_claim().filter(|_| has_leader && context.is_gateway())
                    && let Ok(entry) = context.get_volume(target.volume_id)
                    && self.has_rival_holder(&entry)
                    && self.cluster().has_unchecked_holder(&entry)
                    && guard!("W3.unchecked-holder-displaces-open")
                {
                    self.record_leaderless_open(claim, &entry).await;
                }
            }
            return Ok(volume);
        }
    }

    /// Returns whether the holder is another client, whose writes nothing can fence without a leader.
    fn has_rival_holder(&self, entry: &VolumeEntry) -> bool {
        let own = self.holder();
        !entry.is_multi_attach
            && entry.holder.as_ref().is_some_and(|holder| match self.context().is_gateway() {
                true => holder.name != own.name,
                false => holder != own,
            })
    }

    async fn wait_for_leader(&self) -> bool {
        let look_up_state = async {
            while !self.fetch_leader_state().await {
                sleep(POLL_RETRY_DELAY).await;
            }
        };
        timeout(ELECTION_TIMEOUT, look_up_state).await.is_ok()
    }

    async fn record_leaderless_open(&self, claim: &LocalClaim, entry: &VolumeEntry) {
        claim.record_leaderless_open(entry.revision);
        if guard!("W5.open-beside-holder-is-displaced")
            && claim.snapshot_name.is_none()
            && self.has_rival_holder(entry)
        {
            claim.displace_claim();
        }
        tokio::join!(biased; self.context().store_claim(claim), self.update_announcements());
    }

    /// Looks up a name in the state from the leader, else in that of all reachable processes.
    async fn fetch_export(
        &self,
        name: &ExportName,
        options: OpenOptions,
        has_leader: bool,
    ) -> Result<(Arc<VolumeEntry>, ExportTarget), VolumeError> {
        if has_leader {
            return self.find_export(name, options);
        }
        if guard!("W5.open-asks-majority") || self.find_export(name, options).is_err() {
            self.context().fetch_majority_state().await.map_err(VolumeError::ClusterUnreachable)?;
        }
        // One group can lack a new volume, snapshot, ID or transfer.
        let may_be_new = || {
            self.find_export(name, options).is_err_and(|error| {
                error.kind() == ErrorKind::NotFound || name.attachment_id.is_some()
            })
        };
        if may_be_new() {
            self.cluster().refresh_state_until(|| !may_be_new()).await;
        }
        // Only the leader's state shows that a name does not exist.
        if may_be_new() && !self.fetch_leader_state().await {
            return match self.find_export(name, options) {
                Err(error @ VolumeError::Refused(ControlError::VolumeIncomplete { .. })) => {
                    Err(error)
                }
                Err(_) => Err(VolumeError::NameUnconfirmed { name: name.to_string() }),
                Ok(export) => Ok(export),
            };
        }
        self.find_export(name, options)
    }

    fn find_export(
        &self,
        name: &ExportName,
        options: OpenOptions,
    ) -> Result<(Arc<VolumeEntry>, ExportTarget), VolumeError> {
        let ExportName { volume_name, snapshot_name, attachment_id } = name;
        let entry = (self.cluster().state().find_volume(volume_name).cloned())
            .ok_or_else(|| ControlError::VolumeNotFound { name: volume_name.clone() })?;
        if entry.is_deleting() {
            return Err(ControlError::BeingDeleted { name: volume_name.clone() }.into());
        }
        let target = entry.find_target(snapshot_name.as_deref()).ok_or_else(|| {
            let (name, snapshot_name) =
                (volume_name.clone(), snapshot_name.clone().unwrap_or_default());
            ControlError::SnapshotNotFound { name, snapshot_name }
        })?;
        if entry.is_incomplete && !options.allows_incomplete {
            return Err(ControlError::VolumeIncomplete { name: volume_name.clone() }.into());
        }
        if entry.receive.is_some() && snapshot_name.is_none() && !options.allows_incomplete {
            return Err(ControlError::VolumeReceiving { name: volume_name.clone() }.into());
        }
        if options.requires_own_receive
            && guard!("M5.open-needs-own-receive")
            && entry.receive.as_ref().is_none_or(|receive| receive.owner != *self.holder())
        {
            return Err(ControlError::from_rolled_back_receive(volume_name).into());
        }
        match *attachment_id {
            Some(attachment_id) if guard!("W1.handshake-checks-id") => {
                entry.check_attachment(attachment_id, &self.holder().name)
            }
            Some(_) => Ok(()),
            None => (self.check_restore_lock(&entry))
                .and_then(|()| self.context().check_claim_target(name, target)),
        }
        .map_err(ControlError::AccessRefused)?;
        Ok((entry, target))
    }

    /// Refuses a gateway's bare name between a restore of the whole cluster and the volume's unlock, because
    /// its guest can have seen later content (R23).
    fn check_restore_lock(&self, entry: &VolumeEntry) -> Result<(), AccessRefusal> {
        let is_restored = self.cluster().state().gateways().value.locks_new_volumes;
        if guard!("R23.refuse-bare-name") && is_restored && self.context().is_gateway() {
            entry.check_gateway_permitted(&self.holder().name)?;
        }
        Ok(())
    }
}
