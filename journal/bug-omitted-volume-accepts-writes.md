# A volume that a forced rebuild omits still accepts writes

Found by an independent model-run test of a lead from [an earlier fix](bug-rebuild-drops-attached-volume.md).

## Symptom

A volume was created and written while one of three nodes was down. `controller rebuild --force` read only that node, and omitted the volume.
After the other two had returned, `status` was `ok` and the connected client's write was acknowledged. After the gateway's restart, the export did not exist.

## Cause

A rebuild without a majority records no skipped identifier as deleted, and its fence refuses only entries of unknown volumes.
The gateway and the returning nodes already had the entry.

## Fix

A rebuild gives every entry a new revision, so an entry from before the rebuild, in a state that is complete after it, was omitted. Clients treat such a volume
as missing, and nodes refuse their writes to it. Nodes keep its entry and blocks, and a second rebuild restores it, under another name if a listed volume has its own.

| Option | Why it was rejected, by reasoning |
| --- | --- |
| Record the volume as deleted | The returning nodes would drop intact, acknowledged data |
| Refuse writes from the rebuild's first fence on | An interrupted rebuild would stop every attached volume |
| List the volume again when a node returns | The first node's entry can lack a snapshot or revert. After `group rebuild`, the volume would return with losses that no report listed |

## Limit

Open: the volume is unreadable until that second rebuild, and a group that moves before it does not copy its blocks. Two nodes and a gateway
that have all not yet received the rebuilt catalog still accept writes, which the second rebuild also restores.

## Cost

One comparison for each request.

## Test

`tests/bugs/recovery/omitted_volume_accepts_writes.py` failed before the fix; `--single-rebuild` is an expected failure.
Also `refuses_write_to_volume_that_rebuilt_state_omits` and `restores_omitted_volume_under_another_name_than_listed_volume`.
