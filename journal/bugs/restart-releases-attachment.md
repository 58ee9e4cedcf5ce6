# Restart releases attachment

Found by an independent model-run test of 965defd.

## Symptom

A SIGTERM restart hands the volume to a stale guest on another gateway.

## Cause

Only the attachment identified the writer. SIGTERM releases it, and an `Attach` without a holder asked nobody. The same
held after a snapshot or a reader had fenced a paused holder.

## Fix

An attach marks the session's open record as `Writer`, which outlasts the attachment. Another gateway's `Attach` first asks
that session and the later sessions of its gateway, and fails if one has the volume open. A revert or forced detach overrides
the mark. A record alone refuses nothing, because a rebooted hypervisor would then block the failover of its guests.

## Test

`tests/bugs/clients/restart_releases_attachment.py`, and `refuses_other_gateway_while_fenced_writer_has_volume_open`
in `crates/qblock-sim/tests/client/open_volumes.rs`.

## Cost

A takeover within 4 s of a planned stop waits for the rest of that time. If a paused gateway returns before the guest's
replacement has written, the replacement gets `EPERM` until the old guest is stopped or detached by force.
