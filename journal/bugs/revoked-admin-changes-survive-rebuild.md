# A revoked administrator's changes survive a rebuild

Found by an independent model-run test of the operator's tools. The [fix for lost revocations](revocation-lost-by-rebuild.md) caused it.

## Symptom and cause

Empty controllers that start before the nodes know no revocation, so they accepted a revoked administrator's `config set` and
`gateway remove`. `controller rebuild` then made both permanent.

## Fix

The controllers record the author of each revocation and setting. A rebuild omits a revocation whose authors are all revoked in the
rebuilt state. If an author of a setting is, it takes all settings from the nodes.

Refusing these commands before the map exists was rejected: a token must be revocable during the installation, and rolled-back
controllers have a map.

## Limit

Until the rebuild, such controllers cannot know the revocation. If that administrator revokes the operator's name on them, the operator
has to empty them again.

## Cost

The controllers store an author with each revocation and setting.

## Test

`tests/bugs/recovery/revoked_admin_changes_survive_rebuild.py`.
