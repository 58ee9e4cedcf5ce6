# Restored authority accepts revoked token

Found by an independent model-run test of the operator's tools.

## Symptom

With the admin directory restored from before the first node, empty controllers and no running node, a revoked token enrolled a gateway.

## Cause and fix

The fix of [the first enrollment](bug-first-node-cannot-enroll.md) took this state for a new cluster. Only nodes need to enroll
before the map exists, so a gateway's token is now refused until then.

## What remains

A revoked node token still enrolls in that state. The authority's files and the controllers then have exactly the content
that they had during the installation, when the same token had to be accepted, and no node runs to report otherwise.
An independent review refuted this as a proof: a connected gateway can know the old map, and an option that permits the first
enrollment, and is never stored, would also close the case. Neither is built.

## Test

`tests/bugs/access/restored_authority_accepts_revoked_token.py`; `--node` shows what remains.
