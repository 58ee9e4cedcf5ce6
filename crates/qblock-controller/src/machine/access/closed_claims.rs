//! The ended claims whose gateway can still have a guest (W2).
//!
//! A reconnected guest that writes and exits looks like a tool that does so beside an idle guest. Such a claim
//! therefore ends, so that orderly commands need no unlock. A failover or a forced command brings it back as stale.

use qblock_protocol::{Claim, ClaimId, ClaimState, VolumeEntry, guard};

/// Makes stale claims in `state` of the selected closed claims.
pub(in crate::machine) fn restore_closed_claims(
    volume: &mut VolumeEntry,
    state: ClaimState,
    is_selected: impl Fn(&Claim) -> bool,
) {
    for claim in volume.closed_claims.extract_if(.., |claim| is_selected(claim)) {
        // The owner repeats its report of the end if the reply is lost.
        let claim_id = ClaimId::new(claim.claim_id.get().wrapping_add(1));
        if guard!("W2.closed-claim-returns") {
            volume.claims.push(Claim { claim_id, state, ..claim });
        }
    }
}

/// Passes the history of each closed claim to its gateway's next claim on the head.
pub(super) fn reopen_closed_claims(volume: &mut VolumeEntry) {
    for claim in volume.claims.iter_mut().filter(|claim| claim.is_head()) {
        let is_predecessor = |closed: &mut Claim| claim.is_owned_by(&closed.owner, true);
        let predecessor = volume.closed_claims.extract_if(.., is_predecessor).next();
        if let Some(closed) = predecessor {
            claim.client_history = closed.client_history;
        }
    }
}
