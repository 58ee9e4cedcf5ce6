# Migrating a stale guest lets it overwrite newer data

Found by an independent model-run test of the clients. Fixed.

## Symptom

A displaced or locked guest was migrated under libvirt, as when its hypervisor is evacuated. On the destination it overwrote its replacement's data, a revert or a new volume.
`volume transfer` without `--from` did the same, and so did a source that continued with its ID after a hand-over.

## Cause

The hook runs on the destination, and does not learn where the guest comes from. The leader took the only gateway that may write for the source, and the hook skipped a volume without one.

## Fix

A transfer without a source is refused unless only one gateway can have a guest of that export name, stale or not ([W6](../../docs/attachments.md), [options](../transfers-without-a-source.md)).
The hook also refuses a read-only disk whose name has had other data under a gateway's client.

## Test

`machine::access::tests::requested_transfers`, the simulator's `requested_transfers` and its schedules with the hook, `tests/bugs/migration/libvirt_hook_admits_stale_guest.py`,
`reader_migrates_across_revert.py`, and `scripts/qemu-guest/migrate-with-libvirt` with real libvirt.

## Cost

The rightful guest cannot migrate beside a stale claim either, until an unlock. By bare name, a migration waits 4 s and fails while any gateway is down, unless `volume transfer --from` precedes it.
With an ID, a request asks every gateway session once.
