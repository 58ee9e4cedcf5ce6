//! A gateway's claim stays with its name, to which its clients reconnect (W4).
//!
//! Each function publishes the new location of the claims before they leave the previous one.

use qblock_protocol::{Claim, ClaimState, VolumeEntry, guard};

use super::set_claim_state;
use crate::machine::StateMachine;

impl StateMachine {
    /// Moves the gateways' claims to the gateway table. The caller must publish the rename or deletion
    /// of `volume` next.
    pub(in crate::machine) fn retire_claims(&mut self, volume: &mut VolumeEntry) {
        let mut table = self.cluster().gateways().value.clone();
        let claims = volume.claims.extract_if(.., |claim| claim.is_gateway);
        let claims =
            Vec::from_iter(claims.map(|claim| Claim { state: ClaimState::Displaced, ..claim }));
        if guard!("W4.claim-stays-with-name") {
            merge_claims(table.former_claims.entry(volume.name.clone()).or_default(), claims);
        }
        if volume.permitted_gateways.is_some() {
            table.restricted_names.insert(volume.name.clone());
        }
        (volume.transfer, volume.unfinished_transfer) = (None, None);
        self.publish_gateway_table(table);
    }

    /// Publishes `volume`, which has a new name, with the claims of that name.
    pub(in crate::machine) fn publish_named_volume(&mut self, mut volume: VolumeEntry) {
        let table = &self.state.cluster().gateways().value;
        if !table.former_claims.contains_key(&volume.name)
            && !table.restricted_names.contains(&volume.name)
        {
            return self.state.publish_volumes([volume]);
        }
        let mut table = table.clone();
        merge_claims(
            &mut volume.claims,
            table.former_claims.remove(&volume.name).unwrap_or_default(),
        );
        if table.restricted_names.remove(&volume.name) {
            volume.permitted_gateways = Some([].into());
        }
        self.state.publish_volumes([volume]);
        self.publish_gateway_table(table);
    }

    /// Completes the moves that a rebuild of the controllers has found half done.
    pub(in crate::machine) fn restore_former_claims(&mut self) {
        let table = &self.cluster().gateways().value;
        let names = table.former_claims.keys().chain(&table.restricted_names);
        let volumes = names.filter_map(|name| self.state.find_volume(name));
        for volume_id in Vec::from_iter(volumes.map(|volume| volume.volume_id)) {
            let volume = self.cluster().get_volume(volume_id).expect("the name has a volume");
            self.publish_named_volume(VolumeEntry::clone(volume));
        }
    }
}

/// Adds each of `added` whose gateway has no claim on that export yet.
fn merge_claims(claims: &mut Vec<Claim>, added: Vec<Claim>) {
    for claim in added {
        if !claims.iter().any(|other| {
            other.is_owned_by(&claim.owner, true) && other.snapshot_name == claim.snapshot_name
        }) {
            claims.push(claim);
        }
    }
}

/// Precedes the deletion of a snapshot.
pub(in crate::machine) fn retire_snapshot_claims(volume: &mut VolumeEntry, snapshot_name: &str) {
    if volume.permitted_gateways.is_some() && guard!("W4.restricted-snapshot-name-is-reserved") {
        volume.reserved_snapshot_names.insert(snapshot_name.into());
    }
    volume.claims.retain_mut(|claim| {
        let is_selected = claim.snapshot_name.as_deref() == Some(snapshot_name);
        if is_selected {
            set_claim_state(claim, ClaimState::Displaced);
        }
        claim.is_gateway || !is_selected
    });
}
