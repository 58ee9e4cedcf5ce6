# The monitor keeps an abandoned state

Found by an independent model-run test of the operator's tools.

## Symptom and cause

After a restore of the whole cluster, a monitor that had kept running listed deleted volumes and reported `degraded`, while `status` said `ok`.
Its cached entries had higher revisions than the restored ones, so no update replaced them.

## Fix

The monitor discards its cache and connects again if a confirmed leader has a lower revision or another history.
It misses a restore after which the cluster passes the cached revision within one sample of 3 s, or while the monitor is cut off.

## Cost

The dashboard's charts start again, and an HTTP request at that instant is reset.

## Test

`tests/bugs/recovery/monitor_keeps_abandoned_state.py`, which counted 21 volumes instead of 1 before the fix.
