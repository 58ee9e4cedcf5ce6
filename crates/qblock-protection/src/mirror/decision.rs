//! Whether a volume is the source of a replica (M1, M2, M7). The result depends only on the two entries.

use qblock_protocol::{LayerId, ReplicaRole, Successor, VolumeEntry, guard};

use super::plan::Pair;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Decision {
    /// The volume is the concern of another mirror, or needs nothing.
    Skip,
    /// With `requires_common_head`, the replica has diverged unless its head equals a snapshot of the source.
    Follow {
        requires_common_head: bool,
    },
    /// Like `Skip`, but the pool must not count as current.
    Warn(Conflict),
    Fail(Conflict),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub(super) enum Conflict {
    #[error(
        "it is writable at both sites; stop its guest at the site whose writes can go, and run \
         `qblock mirror resync` there"
    )]
    BothWritable,
    #[error(
        "its contents at the two sites have diverged, as after a forced promotion or a restore; run \
         `qblock mirror resync` at the site whose writes can go, which keeps them in a snapshot"
    )]
    Diverged,
    #[error(
        "its source is a replica too; mirror the site at which it is writable, or, if there is none, run \
         `qblock mirror promote --force` at the site with the latest content"
    )]
    SourceIsReplica,
    #[error(
        "its source was handed over in a planned switch, and can be outdated; mirror the site at which it \
         is writable, or, if there is none, run `qblock mirror promote --force` at the site with the \
         latest content"
    )]
    HandedOver,
    #[error(
        "it has no replica here, and an earlier release can have handed its source over; delete the source \
         if it is outdated, or else run `qblock mirror promote --force` there"
    )]
    UnknownSuccessor,
}

/// The facts about the target's cluster on which a decision depends.
#[derive(Clone, Copy)]
pub(super) struct TargetFacts {
    /// The value with which a handover would name the replica. `None` without one.
    pub successor: Option<Successor>,
    /// Whether the cluster's trash has a volume of the lineage.
    pub is_trashed: bool,
    /// Whether the replica can exist only because a clone needs it.
    pub is_parent: bool,
}

const FOLLOW: Decision = Decision::Follow { requires_common_head: false };

impl Pair<'_> {
    /// The target's entry must have been read before the source's (M3).
    pub fn decide_direction(&self, facts: TargetFacts) -> Decision {
        let source = self.source;
        if !source.is_original() && guard!("M1.replica-is-no-source") {
            return self.skip_replica(Conflict::SourceIsReplica, facts);
        }
        let has_unknown_successor = source.successor.is_none() && source.may_have_handed_over();
        let Some(target) = self.target else {
            return match self.may_create_replica(facts) {
                true => FOLLOW,
                false if has_unknown_successor && !facts.is_trashed => {
                    Decision::Warn(Conflict::UnknownSuccessor)
                }
                false => Decision::Skip,
            };
        };
        let Some(role) = target.get_role() else {
            // After a planned switch, the mirror of the other direction takes over.
            return match source.replica {
                Some(_) => Decision::Skip,
                None => Decision::Fail(Conflict::BothWritable),
            };
        };
        if source.successor.is_some() && guard!("M2.source-feeds-only-successor") {
            let is_successor = source.successor == facts.successor;
            let is_first_copy = self.is_handed_to_third_site() && !self.has_mirrored_head();
            return match role {
                _ if source.term != target.term => self.skip_replica(Conflict::HandedOver, facts),
                ReplicaRole::Synchronized if is_successor => Decision::Skip,
                ReplicaRole::Following | ReplicaRole::Orphaned if is_successor || is_first_copy => {
                    FOLLOW
                }
                _ => self.skip_replica(Conflict::HandedOver, facts),
            };
        }
        // An earlier release has synchronized every site that copied a snapshot after the demotion.
        if has_unknown_successor
            && !target.is_demoted()
            && find_demotion_layer(source).is_some_and(|layer_id| self.has_other_link(layer_id))
        {
            return self.skip_replica(Conflict::HandedOver, facts);
        }
        match role {
            ReplicaRole::Resyncing if has_unknown_successor => Decision::Fail(Conflict::HandedOver),
            ReplicaRole::Resyncing => FOLLOW,
            _ if guard!("M1.term-orders-sites") => self.compare_terms(target),
            _ => FOLLOW,
        }
    }

    fn compare_terms(&self, target: &VolumeEntry) -> Decision {
        let source = self.source;
        let is_ordered = match target.is_demoted() {
            true => self.is_source_later(),
            false => source.get_promotion_count() >= target.get_promotion_count(),
        };
        if !is_ordered {
            let is_reversed = source.is_demoted() && target.is_demoted();
            return match is_reversed && self.reverse_sites(target).is_source_later() {
                true => Decision::Skip,
                false => Decision::Fail(Conflict::Diverged),
            };
        }
        if target.term.is_none() && !target.is_demoted() {
            return match self.has_unknown_mirror_snapshot() {
                true => Decision::Fail(Conflict::Diverged),
                false => FOLLOW,
            };
        }
        let is_same_branch = (source.term.zip(target.term))
            .is_some_and(|(first, second)| first.branch_id == second.branch_id);
        let is_copied = !target.is_demoted() || target.successor.is_some();
        let requires_common_head =
            !(is_same_branch && is_copied) && guard!("M1.branch-needs-common-head");
        Decision::Follow { requires_common_head }
    }

    /// Returns whether the source was promoted after the demotion of the target.
    fn is_source_later(&self) -> bool {
        let (source, Some(target)) = (self.source, self.target) else { return false };
        let counts = [source, target].map(VolumeEntry::get_promotion_count);
        if counts[0] != counts[1] || target.term.is_some() {
            return counts[0] > counts[1];
        }
        // Without a term, the evidence is a snapshot of the demoted target that precedes the source's demotion.
        let end_layer_id = find_demotion_layer(source).unwrap_or(source.head_layer_id);
        self.iter_copies().any(|(layer_id, copy)| {
            layer_id < end_layer_id
                && find_demotion_layer(target).is_some_and(|id| copy.layer_id >= id)
        })
    }

    /// A volume that can be outdated must not return to a cluster that has deleted its later content.
    pub fn may_create_replica(&self, facts: TargetFacts) -> bool {
        let source = self.source;
        (source.is_original() && !source.may_have_handed_over())
            || (!facts.is_trashed && (self.is_handed_to_third_site() || !source.is_original()))
            || !guard!("M2.source-feeds-only-successor")
    }

    pub fn is_handed_to_third_site(&self) -> bool {
        self.source.successor.is_some_and(|successor| successor.cluster_id != self.cluster_ids[1])
    }

    /// Fails if the replica expects its next content from this mirror, and would otherwise count as current.
    fn skip_replica(&self, conflict: Conflict, facts: TargetFacts) -> Decision {
        let is_expected =
            self.target.and_then(|it| it.replica).is_some_and(|replica| match replica.role {
                ReplicaRole::Following | ReplicaRole::Synchronized => {
                    replica.link_id == self.link_id
                        && (self.has_mirrored_head() || !facts.is_parent)
                }
                ReplicaRole::Resyncing => self.has_mirrored_head(),
                ReplicaRole::Orphaned | ReplicaRole::Demoted { .. } => false,
            });
        // The replica of an orphan becomes one too.
        let is_orphaned = self.source.get_role() == Some(ReplicaRole::Orphaned);
        match is_expected && !is_orphaned && guard!("M7.skipped-replica-fails-cycle") {
            true => Decision::Fail(conflict),
            false => Decision::Skip,
        }
    }
}

/// Every snapshot from this layer on has the final content of the demoted `volume`.
pub(super) fn find_demotion_layer(volume: &VolumeEntry) -> Option<LayerId> {
    match volume.get_role()? {
        ReplicaRole::Demoted { head_layer_id } => Some(head_layer_id),
        _ => None,
    }
}
