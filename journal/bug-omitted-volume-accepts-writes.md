# A volume that a forced rebuild omits still accepts writes

Found by an independent model-run test of a lead from [an earlier fix](bug-rebuild-drops-attached-volume.md).

## Symptom

A volume was created and written while one of three nodes was down. `controller rebuild --force` read only that node, and omitted the volume.
After the other two had returned, `status` was `ok` and the connected client's write was acknowledged. After the gateway's restart, the export did not exist.

## Cause

Inferred from that fix, not traced: a rebuild without a majority records no skipped identifier as deleted, and its fence refuses only entries of unknown volumes.
The gateway and the returning nodes already have the entry.

## Fix

Open. No fix was attempted.

## Test

`tests/bugs/recovery/omitted_volume_accepts_writes.py` is an expected failure. It showed the bug in 10 of 10 runs, and passes with `--control`.
