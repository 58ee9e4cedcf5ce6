# A late gateway retires a restored cluster while a voter is down

Found by an independent model-run test of the [first fix](bug-late-gateway-retires-restored-cluster.md).

## Symptom and cause

`detect_cluster_restore` decides 5 s after one consistent reply, and for good. Both voters of the gateway's last writes are then retired, the second
when it returns, and reads give `EIO`.

## Fix

Open; none was attempted. The decision could wait for each node that has a row, while the other voter abstains.

## Test

`tests/bugs/history/late_gateway_retires_cluster_with_voter_down.py`, an expected failure.
