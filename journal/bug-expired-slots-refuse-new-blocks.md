# Expired slots refuse new blocks

Found by an independent model-run test of 1c94b33. Open; no fix was attempted, and the cause comes from reading the code.

## Symptom

After three partitions of 8 s, nodes of 96 MiB gave `ENOSPC` at a fill of 70%, although the gateway's writes had completed. 965defd does not.

## Cause

The slots that [a silent gateway keeps](bug-silent-gateway-loses-reservations.md) add up for each connection, and stay for 65 s after the write.

## Test

`tests/bugs/history/expired_slots_refuse_new_blocks.py`, an expected failure.
