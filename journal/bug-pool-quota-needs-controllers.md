# Pool quotas need the controllers

Found by an independent model-run test of 4b6a304. 965defd has it too. **Open.**

## Symptom

With the controllers down, a pool of 8 MiB stored 51 MiB and filled the cluster, so another volume got `ENOSPC`.

## Cause

Only the leader adds up the nodes' usage, and gateways refuse new blocks only once it has published that the pool is full.

## Options

None was implemented.

| Option | Assessment |
| --- | --- |
| Refuse a limited pool's new blocks while the leader is silent | Breaks the promise that attached volumes work without controllers |
| Count each gateway's own new blocks | A gateway knows neither the usage before the outage nor that of other gateways |
| Gateways add up the nodes' usage while the leader is silent | Should work. It needs a request that gateways may send, and polls from each gateway to the nodes. Left for lack of time |

## Test

`tests/bugs/recovery/pool_quota_needs_controllers.py`, an expected failure.
