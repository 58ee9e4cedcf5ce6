//! Who may write to a volume: attachments, claims and transfers (W1 to W6).
//!
//! A client that opens `NAME/ID` is identified by the ID. For a bare name, which is `NAME` or
//! `NAME@SNAPSHOT`, the gateway is the identity, and the catalog keeps a claim for it.

use std::fmt;
use std::iter::once;
use std::str::FromStr;

use qblock_encoding::is_default;
use serde::{Deserialize, Serialize};
use shell_words::quote;

use super::{ClusterState, Holder, VolumeEntry};
use crate::{ClaimId, LayerId, Revision, VolumeId, guard};

/// Random identifier of an attachment. Its text form is 16 hexadecimal digits.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(transparent)]
pub struct AttachmentId(u64);

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{0:?} is not an attachment ID, which has 16 hexadecimal digits")]
pub struct InvalidAttachmentId(String);

impl AttachmentId {
    pub const fn new(value: u64) -> Self {
        Self(value)
    }

    /// Returns `NAME/ID`.
    pub fn format_export_name(self, volume_name: &str) -> String {
        format!("{volume_name}/{self}")
    }
}

impl fmt::Display for AttachmentId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:016x}", self.0)
    }
}

impl FromStr for AttachmentId {
    type Err = InvalidAttachmentId;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let is_valid = text.len() == 16 && text.bytes().all(|byte| byte.is_ascii_hexdigit());
        let value = u64::from_str_radix(text, 16).ok().filter(|_| is_valid);
        value.map(Self).ok_or_else(|| InvalidAttachmentId(text.into()))
    }
}

/// Makes `NAME/ID` valid on one gateway until it is revoked (W1).
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Attachment {
    pub attachment_id: AttachmentId,
    pub gateway_name: String,
    /// Revision of the command that gave the ID to this gateway. An older connection is outdated (W7).
    pub revision: Revision,
}

/// Permits one hand-over for a live migration (W6).
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Transfer {
    /// `None` if the volume was closed.
    pub source_name: Option<String>,
    pub destination_name: String,
    pub revision: Revision,
    /// Whether the destination has requested it, and the leader has not seen a connection there. It then expires.
    #[serde(default, skip_serializing_if = "is_default")]
    pub awaits_connection: bool,
}

/// The source or abandoned destination of a transfer, until its guest's process is known to have ended (W6).
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MigrationSource {
    /// `None` for the bare name.
    pub attachment_id: Option<AttachmentId>,
    pub gateway_name: String,
    /// The session that had the guest's connection. Only it can report that connection's end.
    pub session_id: Option<u64>,
    /// Whether the hook lets a guest boot on the transfer's destination, because this source had no
    /// connection at an operator's transfer.
    #[serde(default, skip_serializing_if = "is_default")]
    pub permits_boot: bool,
}

impl MigrationSource {
    pub fn get_session(&self) -> Option<Holder> {
        Some(Holder { name: self.gateway_name.clone(), session_id: self.session_id? })
    }
}

/// The data to which an export name resolved.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ExportTarget {
    pub volume_id: VolumeId,
    pub creation_id: u64,
    /// `None` for the head.
    pub snapshot_layer_id: Option<LayerId>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ClaimState {
    /// May write once no other owner's writer is connected and responsive.
    Reader,
    Writer,
    /// Has handed over, or its transfer was withdrawn. A transfer to it makes it a `Reader`.
    Standby,
    /// Never writes again. Its owner ends it once it has no reconnecting and no lost client.
    Displaced,
    /// Never writes again. Only an unlock ends it, and its owner's report of the end is ignored.
    Locked,
}

impl ClaimState {
    /// Returns whether the claim may write, and so makes the volume open.
    pub fn is_active(self) -> bool {
        matches!(self, Self::Reader | Self::Writer)
    }

    /// Returns whether the claim never writes again.
    pub fn is_stale(self) -> bool {
        matches!(self, Self::Displaced | Self::Locked)
    }
}

impl fmt::Display for ClaimState {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.serialize(formatter)
    }
}

/// What a claim on the head knows of clients that reconnect by themselves. It never decreases (W2).
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum ClientHistory {
    #[default]
    NeverReconnecting,
    /// The claim has had such a client, so the end of its gateway's process can have lost one.
    Reconnecting,
    /// The claim has lost such a client. A later connection can be another one's, so only an unlock ends it.
    Lost,
}

/// Records that the clients of one gateway, or one session of another client, use a bare name (W2).
///
/// A gateway's claim stays with the name, also if that gets another target (W4). Any other client
/// never reconnects, so its claim stays with the volume and ends with it. If it is read-only or stale, or
/// the volume is incomplete, it also ends once its session is silent and disconnected.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Claim {
    pub claim_id: ClaimId,
    /// The session that reported the claim last.
    pub owner: Holder,
    pub is_gateway: bool,
    /// Whether the owner is no gateway, and has declared that it never writes.
    pub is_read_only: bool,
    /// The part of the export name after `@`.
    pub snapshot_name: Option<String>,
    pub target: ExportTarget,
    /// Revision at which the claim was recorded, or of the latest transfer to it. An older connection
    /// is outdated (W7). A claim that was stale at its report has the revision of its open (W5).
    pub revision: Revision,
    pub state: ClaimState,
    #[serde(default, skip_serializing_if = "is_default")]
    pub client_history: ClientHistory,
    /// Whether a client of this gateway has opened the head while another owner held it and had it open. Its
    /// cache can be outdated, so it writes only as a transfer's destination (W3).
    #[serde(default, skip_serializing_if = "is_default")]
    pub overlaps_writer: bool,
}

impl Claim {
    pub fn is_head(&self) -> bool {
        self.snapshot_name.is_none()
    }

    /// Returns whether a client of this claim can try to write.
    pub fn is_writable(&self) -> bool {
        self.is_head() && !self.is_read_only
    }

    /// Returns whether `session` may use and end the claim. All sessions of a gateway may.
    pub fn is_owned_by(&self, session: &Holder, is_gateway: bool) -> bool {
        self.is_gateway == is_gateway
            && if is_gateway { self.owner.name == session.name } else { self.owner == *session }
    }
}

/// The identity under which a connection writes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum WriterId {
    Attachment(AttachmentId),
    Claim(ClaimId),
}

/// Why the catalog refuses an export name or a write. Each message names the command to run.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum AccessRefusal {
    #[error(
        "attachment {attachment_id} of volume {name:?} was revoked or never issued; stop the guest \
         that uses it, and get a new export name from `qblock volume attach {} --gateway GATEWAY`",
        quote(.name)
    )]
    AttachmentRevoked { name: String, attachment_id: AttachmentId },
    #[error(
        "this attachment of volume {name:?} belongs to gateway {gateway_name:?}; run `qblock volume \
         transfer` before a migration, or `qblock volume attach --force` for a failover"
    )]
    OtherGateway { name: String, gateway_name: String },
    #[error(
        "volume {name:?} is attached to {gateway_names:?}, so its bare name can only read; use the \
         export name that `qblock volume info {0}` shows, or run `qblock volume detach {0}`",
        quote(.name)
    )]
    Attached { name: String, gateway_names: Vec<String> },
    #[error(
        "the claim of {client_name:?} on volume {name:?} is {state}, because its clients can be stale; \
         stop the old guests on each gateway that `qblock volume info {0}` lists, and run `qblock volume \
         unlock {0}`",
        quote(.name)
    )]
    StaleClaim { name: String, client_name: String, state: ClaimState },
    #[error(
        "the claim of {client_name:?} on volume {name:?} is on standby after a hand-over or a withdrawn \
         transfer; run `qblock volume transfer {0} --to {1}` before a migration there, or stop its guest \
         and run `qblock volume unlock {0}`",
        quote(.name), quote(.client_name)
    )]
    HandedOver { name: String, client_name: String },
    #[error(
        "the claim under which volume {name:?} was opened has ended, after an unlock or another writer; open the volume again"
    )]
    ClaimEnded { name: String },
    #[error(
        "a client of {gateway_name:?} used the name {name:?} for other data, and can reconnect; stop \
         it and the volume's other old guests, and run `qblock volume unlock {}`",
        quote(.name.split('@').next().unwrap_or_default())
    )]
    NameReused { name: String, gateway_name: String },
    #[error(
        "volume {name:?} can have a stale guest on {gateway_name:?} from before an upgrade or a \
         restore; stop the guests that were replaced, and run `qblock volume unlock {}` or `qblock \
         volume unlock --all`",
        quote(.name)
    )]
    GatewayNotPermitted { name: String, gateway_name: String },
    #[error(
        "volume {name:?} is a replica, to which only its mirror writes; clone one of its snapshots, or \
         run `qblock mirror promote {}`",
        quote(.name)
    )]
    Replica { name: String },
    #[error("volume {name:?} is receiving a snapshot; wait for that, and open it again")]
    Receiving { name: String },
}

impl VolumeEntry {
    /// Resolves the head or a snapshot's name. Returns `None` if that snapshot does not exist.
    pub fn find_target(&self, snapshot_name: Option<&str>) -> Option<ExportTarget> {
        let snapshot_layer_id = match snapshot_name {
            Some(name) => Some(self.find_snapshot(name)?.layer_id),
            None => None,
        };
        let Self { volume_id, creation_id, .. } = *self;
        Some(ExportTarget { volume_id, creation_id, snapshot_layer_id })
    }

    pub fn find_attachment(&self, attachment_id: AttachmentId) -> Option<&Attachment> {
        self.attachments.iter().find(|attachment| attachment.attachment_id == attachment_id)
    }

    pub fn find_claim(&self, claim_id: ClaimId) -> Option<&Claim> {
        self.claims.iter().find(|claim| claim.claim_id == claim_id)
    }

    pub fn iter_head_claims(&self) -> impl Iterator<Item = &Claim> {
        self.claims.iter().filter(|claim| claim.is_head())
    }

    /// Returns the pending transfer if its destination is `gateway_name`.
    pub fn find_transfer_to(&self, gateway_name: &str) -> Option<&Transfer> {
        self.transfer.as_ref().filter(|transfer| transfer.destination_name == gateway_name)
    }

    /// Iterates over the gateways on which `attachment` is valid: its own, and a transfer's destination.
    pub fn iter_gateway_names<'a>(
        &'a self,
        attachment: &'a Attachment,
    ) -> impl Iterator<Item = &'a String> {
        let transfer = (self.transfer.as_ref())
            .filter(|transfer| transfer.source_name.as_ref() == Some(&attachment.gateway_name));
        once(&attachment.gateway_name).chain(transfer.map(|transfer| &transfer.destination_name))
    }

    /// Checks that `NAME/ID` is valid on `gateway_name` (W1).
    pub fn check_attachment(
        &self,
        attachment_id: AttachmentId,
        gateway_name: &str,
    ) -> Result<(), AccessRefusal> {
        let get_name = || self.name.clone();
        let attachment = (self.find_attachment(attachment_id))
            .ok_or_else(|| AccessRefusal::AttachmentRevoked { name: get_name(), attachment_id })?;
        if guard!("W1.id-is-bound-to-gateway")
            && !self.iter_gateway_names(attachment).any(|name| name == gateway_name)
        {
            let gateway_name = attachment.gateway_name.clone();
            return Err(AccessRefusal::OtherGateway { name: get_name(), gateway_name });
        }
        Ok(())
    }

    /// Returns whether an unlock would let a gateway write that cannot now.
    pub fn is_restricted(&self) -> bool {
        self.permitted_gateways.is_some()
            || self.claims.iter().any(|claim| !claim.state.is_active())
    }

    /// Iterates over the gateways and other clients that have an attachment or an active claim. A name
    /// can occur several times.
    pub fn iter_user_names(&self) -> impl Iterator<Item = &String> {
        let claims = self.claims.iter().filter(|claim| claim.state.is_active());
        (self.attachments.iter().flat_map(|attachment| self.iter_gateway_names(attachment)))
            .chain(claims.map(|claim| &claim.owner.name))
    }

    /// Checks that this entry lets the gateway or client `client_name` write as `writer_id`. It also
    /// needs the attach epoch, which another owner's connected writer can refuse it.
    pub fn check_writer(
        &self,
        writer_id: WriterId,
        client_name: &str,
    ) -> Result<(), AccessRefusal> {
        let claim_id = match writer_id {
            WriterId::Attachment(id) => return self.check_attachment(id, client_name),
            WriterId::Claim(claim_id) => claim_id,
        };
        self.check_receiver(self.find_claim(claim_id))?;
        let name = || self.name.clone();
        if guard!("W1.id-excludes-bare-name") && !self.attachments.is_empty() {
            let gateway_names = self.attachments.iter().map(|it| it.gateway_name.clone()).collect();
            return Err(AccessRefusal::Attached { name: name(), gateway_names });
        }
        let claim = (self.find_claim(claim_id))
            .filter(|claim| claim.is_writable() && claim.owner.name == client_name)
            .ok_or_else(|| AccessRefusal::ClaimEnded { name: name() })?;
        self.check_claim_state(claim)?;
        if claim.is_gateway { self.check_gateway_permitted(client_name) } else { Ok(()) }
    }

    /// Checks that `claim` is active.
    pub fn check_claim_state(&self, claim: &Claim) -> Result<(), AccessRefusal> {
        let get_names = || (self.name.clone(), claim.owner.name.clone());
        match claim.state {
            ClaimState::Reader | ClaimState::Writer => Ok(()),
            ClaimState::Standby => {
                let (name, client_name) = get_names();
                Err(AccessRefusal::HandedOver { name, client_name })
            }
            state @ (ClaimState::Displaced | ClaimState::Locked) => {
                let (name, client_name) = get_names();
                Err(AccessRefusal::StaleClaim { name, client_name, state })
            }
        }
    }

    /// Checks `gateway_name` against `permitted_gateways`.
    pub fn check_gateway_permitted(&self, gateway_name: &str) -> Result<(), AccessRefusal> {
        if guard!("W3.permitted-gateways")
            && self.permitted_gateways.as_ref().is_some_and(|names| !names.contains(gateway_name))
        {
            let (name, gateway_name) = (self.name.clone(), gateway_name.into());
            return Err(AccessRefusal::GatewayNotPermitted { name, gateway_name });
        }
        Ok(())
    }

    /// Returns the revision below which a connection of `writer_id` on `gateway_name` is outdated (W7).
    pub fn find_grant_revision(&self, writer_id: WriterId, gateway_name: &str) -> Option<Revision> {
        let transfer = self.find_transfer_to(gateway_name);
        transfer.map(|transfer| transfer.revision).or_else(|| match writer_id {
            WriterId::Attachment(id) => self.find_attachment(id).map(|it| it.revision),
            WriterId::Claim(claim_id) => self.find_claim(claim_id).map(|claim| claim.revision),
        })
    }
}

impl ClusterState {
    /// Finds the claim of a gateway on a bare name, also if no volume has that name now.
    ///
    /// A claim moves between a volume's entry and the gateway table, which can arrive separately. Its
    /// absence therefore counts only in the entry that had it, or if [`Self::revision`] has reached
    /// [`Self::highest_revision`].
    pub fn find_gateway_claim(
        &self,
        gateway_name: &str,
        volume_name: &str,
        snapshot_name: Option<&str>,
    ) -> Option<&Claim> {
        let current_claims = self.find_volume(volume_name).map(|volume| &volume.claims);
        let former_claims = self.gateways().value.former_claims.get(volume_name);
        current_claims.into_iter().chain(former_claims).flatten().find(|claim| {
            claim.is_gateway
                && claim.owner.name == gateway_name
                && claim.snapshot_name.as_deref() == snapshot_name
        })
    }

    /// Iterates over all claims, each with the volume name that it belongs to.
    pub fn iter_claims(&self) -> impl Iterator<Item = (&String, &Claim)> {
        (self.iter_volumes().map(|volume| (&volume.name, &volume.claims)))
            .chain(&self.gateways().value.former_claims)
            .flat_map(|(name, claims)| claims.iter().map(move |claim| (name, claim)))
    }
}
