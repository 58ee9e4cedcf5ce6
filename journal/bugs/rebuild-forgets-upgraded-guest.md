# A guest that is idle since the upgrade overwrites its replacement

Found by an independent model-run test of the guests' failover. It had two causes, of which the rebuild is fixed.

## Symptom

A guest has only read, and is idle during the upgrade, `volume unlock --all` and a later `controller rebuild`. Its volume can then be deleted without `--force`.
After a failover, the stale guest overwrites the data of its stopped replacement.

## Causes

| Upgrade from | Cause | State |
| --- | --- | --- |
| 0.2.0 | The converted reader's record was not in the volume's entry, so the rebuild lost it | Fixed: the record becomes a claim, which the leader publishes to the nodes. The script passes with `--unlock`, and with `--unlock --delete` |
| 0.1.0 | That release recorded no reader. `unlock --all` states that none runs, and the guest runs through it | Open. The script fails alike without its rebuild |

The second is [a disconnected guest that runs through an unlock](../rank-1-review.md#a-guest-that-runs-through-an-unlock). Without the unlock, the replacement is refused.

## Test

`tests/bugs/clients/rebuild_forgets_upgraded_guest.py`. With `--unlock` it is an expected failure, because CI upgrades from 0.1.0.
