# An existing volume is reported as missing

Found by the simulator's strict schedules: seed 1000016883.

## Symptom

After a power loss of the whole cluster, an open failed with "no volume is named" although the volume existed, and the leader had been running for 0.7 s.

## Cause

The open had begun without a leader, and took the catalog from the nodes. It waited only 250 ms after the first reply, which came from a node
that had not learned of the volume. A name that this catalog lacked counted as nonexistent.

The first guess was the documented limit that a new name needs one of two nodes. That limit permits a failure, but not this answer.

## Fix

If the name is missing, the open waits for every node's reply, and then asks the leader again. Without a leader the error is `NameUnconfirmed`, of kind `Io`.

## Cost

Without a leader, the open of a misspelled name takes several seconds more if a node or the controllers are silent.

## Test

`names::opens_volume_that_only_slow_nodes_know` and `names::reports_no_volume_as_missing_without_leader`.
