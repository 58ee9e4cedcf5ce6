# A volume that a forced rebuild omits still accepts writes

Found by an independent model-run test of a lead from [an earlier fix](rebuild-drops-attached-volume.md).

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
| List the volume again when the first node returns | The first node's entry can lack a snapshot or revert. After `group rebuild`, the volume would return with losses that no report listed |

That left the volume unreadable until a second rebuild, and a group that moved before it did not copy its blocks.

- Nodes now report omitted entries in their heartbeats. Once no group has two members that are neither lost nor have reported, the leader lists the latest entry, fenced as in a
  rebuild. Those are the members that an unforced rebuild would read. `group rebuild` needs every node, so its report normally includes the volume.
- A joining node fetches the entry of each unknown volume that a member lists, and copies its blocks. No test covers that.

## Limit

Open: a clone stays omitted if the rebuild has listed its parent without the clone's snapshot. The rebuilt entry has replaced the parent's on every node, and later writes can have
dropped the snapshot's blocks, so the clone would return wrong data. Keeping those blocks would mean that no volume frees a lower layer after any forced rebuild.

## Cost

One comparison for each request, and one scan of the catalog on each node after a start or rebuild.

## Test

`tests/bugs/recovery/omitted_volume_accepts_writes.py` failed before each fix; `--clone` is an expected failure. Also `refuses_write_to_volume_that_rebuilt_state_omits`,
`restores_omitted_volume_under_another_name_than_listed_volume` and `adopts_latest_entry_of_omitted_volume_once_two_members_have_reported`.

## Review

An independent model-run review did not uphold the limit as stated. Lower layers would have to be kept only until the absent members have reported or are lost, which is
the condition that the adoption already awaits. That costs space for that time, and the parent's entry would have to be merged.
