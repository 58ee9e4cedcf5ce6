# Late and dropped writes

Found by a model-run review of the journal of 965defd.

## Symptom

A write delayed in a proxy overwrites newer data; a reader without controllers sees a dead write appear; writes before `NBD_CMD_DISC` are dropped.

## State

Open. No fix has been attempted.

## Test

`tests/bugs/clients/late_and_dropped_writes.py`.
