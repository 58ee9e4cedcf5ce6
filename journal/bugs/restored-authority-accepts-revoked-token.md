# Restored authority accepts revoked token

Found by an independent model-run test of the operator's tools.

## Symptom

With the admin directory restored from before the first node, empty controllers and no running node, a revoked token enrolled a gateway.

## Cause and fix

The fix of [the first enrollment](first-node-cannot-enroll.md) took this state for a new cluster. Only nodes need to enroll
before the map exists, so a gateway's token is now refused until then.

A revoked node token still enrolled, because the authority's files and the controllers then have exactly the content that they
had during the installation. An independent review refuted that as a proof: the permission for the first enrollment need not be stored.
Before the map exists, the authority now accepts only a token that was created after its own process started. A restore always
starts a new process. The token's name carries its creation time, which comes from the clock of the same machine.

Rejected: an option for the first enrollment, which would stay in the systemd unit; and the creation time of the key's file, which
the restore of a machine's image preserves.

## Cost

If the authority restarts during an installation, or starts after `create-token`, the operator needs a new node token. The refusal says so.

## Test

`tests/bugs/access/restored_authority_accepts_revoked_token.py`, also with `--node`.
