# `volume usage` shows no growth once the cluster is full

Found by an independent model-run test that followed "When the cluster is full" in the operator's guide.

## Cause

The command measured the growth for one second after its start. The guide sends the operator there when no volume can grow any more.

## Fix

Each node samples its volumes every 10 s, and keeps the differences of the last minute. Time in which it is full does not count, so the minute before remains however late the operator comes.
Without `--interval`, the command reports that history. It needs cluster version 5.

The bytes that gateways have written in the last minute were rejected as a substitute: they include overwrites, and expire.

## Cost

A node whose copies have changed lists its volumes' layers every 10 s, in batches. That was not measured. A restart of a node loses its history, and the monitor still measures the present growth.

## Tests

`tests/bugs/pressure/usage_shows_no_growth_once_cluster_is_full.py`, and `reports_growth_of_last_minute_in_which_nodes_were_not_full` in the simulator's client tests.
