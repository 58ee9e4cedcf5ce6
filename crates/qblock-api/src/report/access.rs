//! The report of who uses a volume.

use std::collections::BTreeSet;

use qblock_console::output::format_list;
use qblock_protocol::{ClaimState, VolumeEntry};
use serde::Serialize;
use utoipa::ToSchema;

/// Who uses a volume.
#[derive(Serialize, ToSchema)]
pub struct AccessReport {
    /// The gateway or other client that has the attach epoch.
    holder: Option<String>,
    /// The gateways and other clients that have an attachment or an active claim.
    open_on: Vec<String>,
    pub locked_gateways: Vec<String>,
    displaced_gateways: Vec<String>,
    /// If set, no other gateway may write by bare name until an unlock.
    permitted_gateways: Option<Vec<String>>,
    pub attachments: Vec<AttachmentReport>,
    claims: Vec<ClaimReport>,
    transfer: Option<TransferReport>,
}

#[derive(Serialize, ToSchema)]
pub struct AttachmentReport {
    /// `NAME/ID`.
    pub export_name: String,
    pub gateway: String,
}

#[derive(Serialize, ToSchema)]
struct ClaimReport {
    export_name: String,
    /// The name of a gateway or other client.
    client: String,
    /// `reader`, `writer`, `standby`, `displaced` or `locked`.
    #[schema(value_type = String)]
    state: ClaimState,
}

#[derive(Serialize, ToSchema)]
struct TransferReport {
    from: Option<String>,
    to: String,
}

impl AccessReport {
    pub fn new(volume: &VolumeEntry) -> Self {
        let list_names = |state| {
            let claims = volume.claims.iter().filter(|claim| claim.state == state);
            Vec::from_iter(BTreeSet::from_iter(claims.map(|claim| claim.owner.name.clone())))
        };
        let attachments = volume.attachments.iter().map(|attachment| AttachmentReport {
            export_name: attachment.attachment_id.format_export_name(&volume.name),
            gateway: attachment.gateway_name.clone(),
        });
        let claims = volume.claims.iter().map(|claim| ClaimReport {
            export_name: match &claim.snapshot_name {
                Some(snapshot_name) => format!("{}@{snapshot_name}", volume.name),
                None => volume.name.clone(),
            },
            client: claim.owner.name.clone(),
            state: claim.state,
        });
        Self {
            holder: volume.holder.as_ref().map(|holder| holder.name.clone()),
            open_on: Vec::from_iter(BTreeSet::from_iter(volume.iter_user_names().cloned())),
            locked_gateways: list_names(ClaimState::Locked),
            displaced_gateways: list_names(ClaimState::Displaced),
            permitted_gateways: volume.permitted_gateways.clone().map(Vec::from_iter),
            attachments: attachments.collect(),
            claims: claims.collect(),
            transfer: (volume.transfer.clone())
                .map(|it| TransferReport { from: it.source_name, to: it.destination_name }),
        }
    }

    pub fn describe_state(&self) -> String {
        let attached_names = Vec::from_iter(self.attachments.iter().map(|it| it.gateway.clone()));
        let mut parts = vec![match (attached_names.as_slice(), self.open_on.as_slice()) {
            ([], []) => "closed".into(),
            ([], names) => format!("open on {}", format_list(names)),
            (names, _) => format!("attached to {}", format_list(names)),
        }];
        parts.extend(self.transfer.iter().map(|transfer| format!("transfer to {}", transfer.to)));
        for (label, names) in
            [("displaced", &self.displaced_gateways), ("locked", &self.locked_gateways)]
        {
            parts.extend((!names.is_empty()).then(|| format!("{label} on {}", format_list(names))));
        }
        parts.extend(self.permitted_gateways.iter().map(|_| "awaits an unlock".into()));
        parts.join(", ")
    }

    pub fn describe_attachments(&self) -> String {
        let items =
            self.attachments.iter().map(|it| format!("{} on {}", it.export_name, it.gateway));
        format_list(&Vec::from_iter(items))
    }

    pub fn describe_claims(&self) -> String {
        let items = self
            .claims
            .iter()
            .map(|it| format!("{} on {} ({})", it.export_name, it.client, it.state));
        format_list(&Vec::from_iter(items))
    }
}
