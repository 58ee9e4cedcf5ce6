# Cloned node probe misses original

Found by an independent model-run test of the operator's tools.

## Symptom

A copy of a running node's machine that resolves its host name to itself, or has no network at first, passes the duplicate probe.
The two then retire each other.

## State

Open.

## Test

`tests/bugs/access/cloned_node_probe_misses_original.py`.
