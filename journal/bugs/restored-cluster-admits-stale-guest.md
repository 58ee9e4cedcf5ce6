# A reissued volume identifier admits a stale guest

Found by an independent model-run test of the operator's procedures.

## Symptom

After a restore of the whole cluster, or a rebuild that gave up a second history, a lost volume's guest reconnected and overwrote another volume of that name.

## Cause

Both procedures issue a `VolumeId` again, and the gateway's client files identified a volume only by that.

## Fix

Each volume has a random `creation_id`, which is the identifier of the request that has created it. The client files have it, and a snapshot's creation time.

## Limits

By the code, and not tested: a guest of a volume that the backup contains can reconnect to its older content, and a gateway or Rust client that keeps running during the
restore keeps the lost volume's entry. The procedure therefore stops them all. A running client that knows any volume never follows another history.

## Test

`tests/bugs/recovery/restored_cluster_admits_stale_guest.py`.
