# The upgrade from 0.1.0 forgets an idle guest

Found by an independent model-run test of the operator's tools.

## Symptom

After the upgrade, an idle guest's volume was reverted without `--force`, and the guest wrote over the result.

## Cause

Release 0.1.0 has no open records, and the upgrade took their absence for evidence that every volume was closed.

## Fix

[`FinishUpgrade`](upgrade-forgets-writer.md) makes every volume of such a state count as open on every known gateway. That ends with
`volume unlock` or, unless the volume is multi-attach, when a gateway attaches it.

At first only the controllers stored this mark, so `controller rebuild` lost it. It is now `has_unrecorded_guests` in the volume's entry. A forced deletion
gives every known gateway a record of the name, so a new volume of that name needs `volume unlock` before its first write.

## Cost

A volume that was not written since the upgrade needs `volume unlock` before a rename or an unforced deletion or revert. A forced revert or detach locks every gateway.

## Known gateways

Rebuilt controllers at first knew only the gateways that had reached them since, and a forced command locked no other. They now take the names from the
[gateway table](rebuild-forgets-unwritten-guest.md).

## Controllers that are lost during the upgrade

A rebuild still lost the mark if no node had stored it, which failed 6 of 28 concurrent runs of the test. A wait in the test hid that, and was removed.
A node now sets the mark itself when it reads an entry of version 1. The test had mostly passed because QEMU reconnected before the revert, so it now pauses the guest.
With that pause, `--without-controllers` failed 2 of 3 runs before the fix, and none of 6 after it.

## Test

`tests/bugs/recovery/rebuild_forgets_guest_of_restarted_gateway.py --upgrade`, also with `--rebuild`, and `counts_volume_of_format_version_1_as_open_until_unlock` in `qblock-controller`.
