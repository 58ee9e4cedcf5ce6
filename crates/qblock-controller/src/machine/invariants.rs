//! What every change of the cluster state must preserve. A violation is a bug, which stops the
//! controller before any other process can learn of the change.
//!
//! Only changes are checked, because a forced rebuild can restore entries that do not fit together.

use qblock_protocol::{
    ChangeOutcome, ClusterState, GroupEntry, NodeEntry, NodeMode, StateUpdate, VolumeEntry,
};

pub(super) fn assert_valid_update(state: &ClusterState, update: &StateUpdate) {
    for node in &update.nodes {
        state.get_node(node.node_id).inspect(|previous| assert_valid_node(previous, node));
    }
    for (group_id, group) in &update.groups {
        state.get_group(*group_id).inspect(|previous| assert_valid_group(previous, group));
    }
    for volume in &update.volumes {
        let volume_id = volume.volume_id;
        assert!(!state.is_volume_deleted(volume_id), "volume_id={volume_id} was deleted");
        match state.get_volume(volume_id) {
            Some(previous) => assert_valid_volume(previous, volume),
            None => assert!(
                volume.parent.is_none_or(|parent| {
                    let source = state.get_volume(parent.volume_id);
                    source.is_some_and(|source| {
                        source.snapshots.iter().any(|snapshot| snapshot.layer_id == parent.layer_id)
                    })
                }),
                "the parent snapshot does not exist: volume={volume:?}"
            ),
        }
    }
}

/// An earlier incarnation or a removed node never votes again (R9).
fn assert_valid_node(previous: &NodeEntry, next: &NodeEntry) {
    assert!(
        next.incarnation >= previous.incarnation
            && (previous.mode != NodeMode::Removed || next.mode == NodeMode::Removed),
        "a lost member returns: previous={previous:?} next={next:?}"
    );
}

/// Each change takes the next epoch, and only a decided outcome changes the members (R6).
fn assert_valid_group(previous: &GroupEntry, next: &GroupEntry) {
    let is_outcome = |outcome| {
        previous.apply_outcome(outcome) == Some(GroupEntry { revision: previous.revision, ..*next })
    };
    let is_valid = match previous.change {
        Some(_) => is_outcome(ChangeOutcome::Activate) || is_outcome(ChangeOutcome::Abort),
        None => next.epoch == previous.epoch.next() && next.members == previous.members,
    };
    assert!(is_valid, "invalid change of a group: previous={previous:?} next={next:?}");
}

fn assert_valid_volume(previous: &VolumeEntry, next: &VolumeEntry) {
    let has_new_holder = next.holder.is_some() && next.holder != previous.holder;
    let is_mark_new = next.unclean_epoch.is_some() && next.unclean_epoch != previous.unclean_epoch;
    let needs_new_epoch = has_new_holder
        || is_mark_new
        || (next.head_layer_id, next.parent) != (previous.head_layer_id, previous.parent);
    assert!(
        next.attach_epoch >= previous.attach_epoch && next.head_layer_id >= previous.head_layer_id,
        "an attach epoch or layer is reused: previous={previous:?} next={next:?}"
    );
    assert!(
        !needs_new_epoch || next.attach_epoch > previous.attach_epoch,
        "the change is not fenced (R3): previous={previous:?} next={next:?}"
    );
    assert!(
        previous.holder.is_none()
            || next.attach_epoch == previous.attach_epoch
            || next.unclean_epoch == Some(previous.attach_epoch),
        "an attachment ends without a detach or a mark (R5): previous={previous:?} next={next:?}"
    );
    assert!(
        next.claims.iter().all(|claim| {
            let was_stale =
                previous.find_claim(claim.claim_id).is_some_and(|it| it.state.is_stale());
            claim.state.is_stale() || !was_stale
        }),
        "a stale claim becomes active (W3): previous={previous:?} next={next:?}"
    );
    assert!(
        next.size_bytes >= previous.size_bytes || previous.is_incomplete,
        "a volume shrinks: previous={previous:?} next={next:?}"
    );
}

#[cfg(test)]
mod tests {
    use qblock_protocol::{AttachEpoch, Holder, LayerId, VolumeEntry};

    use super::assert_valid_volume;

    #[test]
    #[should_panic(expected = "not fenced")]
    fn panics_on_new_layer_under_same_attach_epoch() {
        let previous = VolumeEntry::default();

        assert_valid_volume(
            &previous,
            &VolumeEntry { head_layer_id: LayerId::new(1), ..previous.clone() },
        );
    }

    #[test]
    #[should_panic(expected = "without a detach or a mark")]
    fn panics_on_takeover_without_unclean_mark() {
        let holder = Some(Holder { name: "gateway".into(), session_id: 1 });
        let next = VolumeEntry { attach_epoch: AttachEpoch::new(1), ..VolumeEntry::default() };

        assert_valid_volume(&VolumeEntry { holder, ..VolumeEntry::default() }, &next);
    }
}
