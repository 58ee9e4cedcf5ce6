# A silent node delays a gateway's stored witnesses

Open. Found by an independent model-run test of 3896c2d. By the code, it is a regression of the [check for a restored cluster](bug-late-gateway-retires-restored-cluster.md).

## Symptom

All processes crashed directly after a write with two votes. One holder was restored with its credentials directory, and the other stayed down.
The writing gateway started 1 s before the restored node, and could reach it. Another gateway read the old content, which remained after the
second holder had started. The restored node detected its rollback 4.3 s after its start.

## Cause

`record_loaded_witness` delays the `Hello` to each node of the table until `detect_cluster_restore` has ended. One silent node makes that take 5 s,
or 1 s after another node's denial. Here it was a paused node without groups. A starting node waits only 500 ms for gateways.

No fix was attempted.

## Test

`tests/bugs/recovery/silent_node_delays_stored_witness.py` is the expected failure. It is intermittent: 25 of 27 runs showed the loss.
It passes if the unrelated node is killed instead of paused.
