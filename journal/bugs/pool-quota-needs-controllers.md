# Pool quotas need the controllers

Found by an independent model-run test of 4b6a304. 965defd has it too.

## Symptom

With the controllers down, a pool of 8 MiB stored 51 MiB and filled the cluster, so another volume got `ENOSPC`.

## Cause

Only the leader added up the nodes' usage, and gateways refused new blocks only once it had published that the pool was full.

## Options

| Option | Assessment |
| --- | --- |
| Refuse a limited pool's new blocks while the leader is silent | Breaks the promise that attached volumes work without controllers |
| Count each gateway's own new blocks | A gateway knows neither the usage before the outage nor that of other gateways |
| Gateways add up the nodes' usage while the leader is silent | Chosen |

## Fix

While the leader is silent or unconfirmed, and for 3 s afterwards, a client that holds a volume of a limited pool calls `GetPoolUsage` on every node. It scales
the replies by their groups, as the leader does, and the result replaces the published one. A sample of the nodes was rejected, because its error would refuse writes below the quota.

An independent model-run test of this fix showed that a gateway which was cut off only from the controllers kept enforcing a quota that had been raised. Each measurement
now also fetches the state of one node (`cut_off_gateway_keeps_old_pool_quota.py`).

## Cost

Up to 64 calls per second from each such gateway thread during an outage. Measuring starts after 3 s of silence, and takes 0.5 s for each 32 nodes, or 1.5 s if one is silent. A pool can
exceed its quota for that long: about 10 s with 600 nodes.

## Test

`tests/bugs/recovery/pool_quota_needs_controllers.py`, which failed before the fix.
