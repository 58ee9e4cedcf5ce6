# One monitor for the whole cluster

Operators need metrics of 600 nodes and their gateways, and no unauthenticated listener may leave loopback. The
options were compared by reasoning.

| Option | Cost |
| --- | --- |
| `/metrics` in every process | A second port and HTTPS certificates per disk, service discovery, and still an aggregator for the dashboard |
| Dashboard in the controllers | HTTP and JSON for 1,000 nodes on the thread that sends Raft heartbeats |
| **A separate process with a read-only role** | Gateway metrics pass through the leader, and are absent without one |

Heartbeats already carried the nodes' counters, so one status call returns them all. Per-volume figures cost one
entry per node and volume, 3 million at 1,000 nodes and 3,000 volumes. They are sampled only after someone asks,
and less often in larger clusters.

The leader computes the growth and repair rates from differences between each node's successive heartbeats. The
difference of the cluster's total would count every first report to a new leader as growth, and sampling twice in
`status` would make the command slow and the rate noisy.

## `full` must agree with `ENOSPC`

`status` first predicted fullness from free space, with a threshold of 2 MiB. A 32 MiB write can be refused with
far more free space than that, and the prediction only approximates the planner. A node now reports a final refusal in
an immediate heartbeat, until it has freed space or a minute has passed. The prediction remains for a cluster
that is full while nobody writes.
