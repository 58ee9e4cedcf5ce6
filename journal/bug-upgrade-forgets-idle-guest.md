# The upgrade from 0.1.0 forgets an idle guest

Found by an independent model-run test of the operator's tools.

## Symptom

After the upgrade, an idle guest's volume was reverted without `--force`, and the guest wrote over the result.

## Cause

Release 0.1.0 has no open records, and the upgrade took their absence for evidence that every volume was closed.

## Fix

[`FinishUpgrade`](bug-upgrade-forgets-writer.md) makes every volume of such a state count as open on every known gateway. That ends with
`volume unlock` or, unless the volume is multi-attach, when a gateway attaches it.

## Cost

A volume that was not written since the upgrade needs `volume unlock` before a rename or an unforced deletion or revert. A forced revert or detach locks every gateway.

## Limit

Open: only the controllers store this mark, so `controller rebuild` loses it. A flag in the volume's entry would keep it; that was not attempted.
A forced deletion also ends it, so the guest can write to a new volume of that name.

## Test

`tests/bugs/recovery/rebuild_forgets_guest_of_restarted_gateway.py --upgrade`, and `counts_volume_of_format_version_1_as_open_until_unlock` in `qblock-controller`.
`--upgrade --rebuild` is expected to fail.

## Review

An independent model-run review found no argument that this cannot be fixed. Nodes store each volume's entry, so the flag would survive a rebuild; the forced
deletion also needs a record of the name.
