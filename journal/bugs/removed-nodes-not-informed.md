# Removed nodes are not informed

Found by an independent model-run test of the [fix for removed nodes](removed-nodes-serve-old-data.md).

## Symptom

With the controllers down, two removed nodes served old data although running nodes knew of the removal and could reach them.

## Cause

Only the eight nodes with the next identifiers called a removed node, and they can share a host or rack. No node called one that
0.2.0 or 0.1.0 had removed. Three more processes with the same knowledge did not pass it on: a gateway; a node that the removed
one could connect to, but not the reverse; and any caller that reached only the first of the two nodes, if its removal had needed no `--force`.

## Fix

`quorum/src/removed_nodes.rs` covers both directions.

- Every node and every client calls each such node every 200 ms, unless a current node answers at its address. A gateway cannot
  sign the entry, so its call only ends the node's incarnation, as its witness could. The node then never votes again.
- A starting node that reaches no majority of the controllers calls every node of its map before it votes. It abstains if one refuses
  its certificate.
- The mark is inverted: the liveness `Down` of a removed node now means that no call is needed. The removals of earlier releases
  have `Dead`, so they need no migration. A forced removal also marks the nodes that were removed earlier from the same groups.

## Cost

Five connection attempts per second from each node and gateway thread to each such address, until another node takes it. That
includes every node that an earlier release removed. Without controllers, a starting node opens one connection to every other
node, and votes up to 1 s later if one that is not its partner is silent.

Rejected: callers selected per rack, or only those without a leader. Either leaves a running process that knows and does not tell.

## What remains

Two removed nodes A and B and a gateway G with their map still serve old data if they exchange no message in time with a
controller, node or gateway that knows of the removal. Take a group with the members A, B and C.

1. A, B and G stop. Nothing else happens. All other processes stop. A, B and G start, and G reads a block.
2. The same, but while A, B and G are stopped, the operator removes A and B by force, rebuilds the group, and a guest overwrites the block.

In execution 1, two of three members are reachable, so promise 3 requires the stored content, without controllers and after any
delay. In execution 2, A, B and G have the same disks, the same clocks and the same messages, so they return that content too,
which breaks promise 2. Every way out changes one of the premises:

| Change | Why it fails |
| --- | --- |
| A lease, or a confirmation by C or a controller after a start | Execution 1 gets no answer, against promise 3 |
| A file on the gateway, or a wait before the rebuild | G was stopped throughout, for any length of time |
| The rebuild waits for every gateway, or revokes the silent ones | A and B do not learn of the revocation, so they still serve G. G can also be new, with credentials that `credentials issue` made without the controllers |
| The rebuild waits for A or B | It exists for the case in which both are lost, and a lost node looks like a stopped one |

So `--force` is the operator's statement that the disk will not return. The monitor and the commands also know of a removal, and
call nobody: the monitor's role may change nothing, and a command does not keep running.

An independent model-run review proposed a rebuild into new identifiers. The argument uses only that a client asks G for the name N, and that a write to N was acknowledged
in execution 2:

| Rebuild into | Result |
| --- | --- |
| New group, volume or history identifiers, under the name N | G resolves N in the catalog of A and B, so nothing that A, B or G see changes |
| A new name, and N can be deleted or reused | G still serves N: a deleted volume, or the wrong one |
| A new name, and N is never written, deleted or reused | The old data is a right answer. But a large volume has stripes in every group, so every guest would need another export name, and N stays unavailable for good |

So promises 2 and 3 hold together only if no affected name is ever recovered. An operator comes close by renaming the listed volumes before their next write.

## Test

`tests/bugs/recovery/removed_nodes_not_informed.py`, also with `--upgrade`; `removed_nodes_serve_old_data.py --isolated`, in
which only a gateway knows; `tests/bugs/history/removed_nodes_behind_firewall.py`. All fail without the fix.
`removed_nodes_serve_old_data.py --isolated --without-gateway` is execution 2, and an expected failure.

## Review

An independent model-run review could not refute the two executions: A, B and G have the same inputs in both, and promises 2 and 3 require different replies. Every
alternative that it considered needs a message from a fourth process, a lease, or an export name that is never written again.
