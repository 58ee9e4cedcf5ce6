# Large trim half applied

Found by an independent model-run test of 965defd.

## Symptom

On a full cluster, a trim or write-zeroes above 32 MiB was half applied and got `EIO`. No fault.

## Cause

Its stripes ran as independent requests. A partial block that a snapshot shares needs a slot, and was refused after other stripes had changed.
A directed test found the same with rows: each tombstone over a lower layer or a parent is a new key.

## Fix

The blocks that can need space are one write, which precedes all others: both partial blocks and, in a volume with layers or a parent, the stored
blocks of up to 4,097 stripes. That covers every NBD request. The write joins the queues of all its blocks at once, because locking them one after the
other could deadlock with a chain of requests between them.

## Beyond 4,097 stripes

One `discard` of the Rust client can cover more stripes, and the rest could run out of rows. The client now reads their records first. The first write has the stripes
with a block of a snapshot or parent, and the others need no space. If more than 4,097 stripes have such a block, the client counts their tombstones for each node, and gives `ENOSPC` before any change
unless those rows are free. If other writes take them afterwards, the remaining stripes wait. The first version refused every such request, which 965defd had served.

| Option (reasoning) | Verdict |
| --- | --- |
| One write for all stripes | About 20 KiB of memory per stripe, and 128 TiB has 2^27 |
| Reserve rows by count | Needs a reservation that outlives connections and replica set changes. Not built |
| Create the keys as absent records first | A purge removes them before the second pass |
| Check the free space first, or let the table grow into the recovery reserve | Neither is a reservation, and neither helps with a member down |

## Test

`tests/bugs/clients/large_trim_half_applied.py` and `tests/bugs/pressure/large_write_zeroes_half_applied.py`. In the simulator, `partial_writes::refuses_large_discard_*` and `refuses_discard_*`, and `discards_more_shared_stripes_than_largest_write`.

## Cost

In a debug build on six local nodes, a trim of 4 GiB in a clone with two blocks per stripe took 0.5 s, and raised the gateway's peak memory by 84 MiB.
Each volume runs one such trim at a time; nothing bounds their sum. A snapshot of the volume waits for it. A full cluster now refuses the whole trim where it used to apply a part.
A discard of over 4 GiB of shared stripes reads its records twice.
