# Large trim half applied

Found by an independent model-run test of 965defd.

## Symptom

On a full cluster, a trim or write-zeroes above 32 MiB is half applied and gets `EIO`. No fault.

## State

Open. No fix has been attempted.

## Test

`tests/bugs/clients/large_trim_half_applied.py`, `tests/bugs/pressure/large_write_zeroes_half_applied.py`.
