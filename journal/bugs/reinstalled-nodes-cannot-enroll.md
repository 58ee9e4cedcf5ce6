# Reinstalled nodes cannot enroll

Found by an independent model-run test of the operator's tools; 0.2.0 does not have it.

## Symptom

After a power loss in which two hosts lost their system disks, `credentials enroll` failed with "no leader replied", and `status` offered to remove their intact nodes.

## Cause

The authority needed a [confirmed leader](rolled-back-controllers-reuse-volume-id.md), and the leader waited for those nodes.

## Fix

The authority also takes the state of an unconfirmed leader. That leader updates no liveness, so a node counts as running if it has reported to it.

## Cost

The state may lack a revocation, so the token must be [newer than the leader's election](rolled-back-controllers-accept-revoked-token.md).

## Test

`tests/bugs/access/reinstalled_nodes_cannot_enroll.py`.
