# Silent node stalls reads

Found by an independent model-run test of 965defd.

## Symptom

With a silent node, a read that races an overwrite waits 5 s; a gateway pause above 60 s gives `EIO`.

## State

Open. No fix has been attempted.

## Test

`tests/bugs/history/silent_node_stalls_reads.py`, `tests/bugs/history/long_gateway_pause.py`.
