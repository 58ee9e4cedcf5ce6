# A witness that accepts no connection is not replaced

Found by an independent model-run test of the operator's tools.

## Symptom and cause

Three hosts got a fourth whose port was closed. Its heartbeats arrived, so it became every node's witness, and the failure of one other node then gave `EIO` for writes.
The leader counts such a node as up until the replacement's grace period has passed.

## Fix and test

For witness lists, a node is down once the link probes have failed to reach it for the node timeout. `tests/bugs/operator/unreachable_witness_is_not_replaced.py` shows it.
