# Reinstalled nodes cannot enroll

Found by an independent model-run test of the operator's tools; 0.2.0 does not have it.

## Symptom

After a power loss in which two hosts lost their system disks, `credentials enroll` failed with "no leader replied", and `status` offered to remove their intact nodes.

## Cause

The authority needed a [confirmed leader](bug-rolled-back-controllers-reuse-volume-id.md), and the leader waited for those nodes.

## Fix

The authority also takes the state of an unconfirmed leader. That leader updates no liveness, so a node counts as running if it has reported to it.
If no node has, the state may lack a revocation, and the token must be [newer than the authority's start](bug-restored-authority-accepts-revoked-token.md).

## Cost

If a majority of the controllers was rolled back to before a token's revocation, and only nodes that also missed it run, that token can enroll.

## Test

`tests/bugs/access/reinstalled_nodes_cannot_enroll.py`.
