# Large trim half applied

Found by an independent model-run test of 965defd.

## Symptom

On a full cluster, a trim or write-zeroes above 32 MiB was half applied and got `EIO`. No fault.

## Cause

Its stripes ran as independent requests. A partial block that a snapshot shares needs a slot, and was refused after other stripes had changed.

## Fix

Both partial blocks are one write, which precedes all others. It joins the queues of both blocks at once: locking them one after the
other could deadlock with a chain of requests between them.

Open: the tombstones of shared blocks need rows, which can still run out after the first stripe.

## Test

`tests/bugs/clients/large_trim_half_applied.py`, `tests/bugs/pressure/large_write_zeroes_half_applied.py`, and
`partial_writes::refuses_large_discard_*` in the simulator.
