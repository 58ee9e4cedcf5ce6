# Witness file of another history

Found by an independent model-run test of the recovery procedures. It was a regression of the witness file.

## Symptom

All processes started once with empty data directories, and then with their intact ones. Every node reported a rollback, and all groups lost their majority.

## Cause

The second history issued the same node identifiers and incarnations. The file named the cluster, but not the history.

## Fix

The file also stores the history, and a witness of another one is ignored. Such a start still overwrites the earlier witness.

## Cost

The history in each witness file.

## Test

`tests/bugs/recovery/witness_file_of_other_history.py`.
