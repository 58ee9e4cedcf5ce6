# Parents stop a mirror, or lose their protection

Found by an independent model-run test.

## Symptom

Every reverse cycle failed after the deletion of a flattened clone's parent, or beside a clone of a replica's snapshot. 65 generations of clone and flatten stopped a mirror. The replica of a protected parent outside the pool was unprotected.

## Cause

Each cycle tried to copy every ancestor, also into a writable volume, and a clone had no other way to the second site. Only the pool's volumes got their settings.

## Fix

A parent is copied only for a clone's new replica, or after a loss. If the second site cannot take it, or has 64 ancestors, the clone is copied whole and needs its full size there (M6). A parent's protection is copied too.

## Cost

See [the terms](../mirror-terms.md#cost). [The rules](../../docs/mirror-rules.md) define M1 to M7.

## Test

`tests/bugs/mirror/reverse_mirror_fails_on_deleted_parent.py`, and `clones.rs` in `qblock-sim/tests/client/mirror/`.
