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

## What remains

One `discard` of the Rust client can cover more stripes. The rest proceeds stripe by stripe, and can run out of rows. One write for all of them
would take about 20 KiB of memory per stripe, and 128 TiB has 2^27. Reserving rows by count, without keys, would avoid that; it was not built.

## Test

`tests/bugs/clients/large_trim_half_applied.py`, `tests/bugs/pressure/large_write_zeroes_half_applied.py`, and
`partial_writes::refuses_large_discard_*` in the simulator. `refuses_discard_whose_stripes_after_largest_write_lack_rows` is the expected failure for what remains.

## Cost

In a debug build on six local nodes, a trim of 4 GiB in a clone with two blocks per stripe took 0.5 s, and raised the gateway's peak memory by 84 MiB.
Each volume runs one such trim at a time; nothing bounds their sum. A snapshot of the volume waits for it. A full cluster now refuses the whole trim where it used to apply a part.
