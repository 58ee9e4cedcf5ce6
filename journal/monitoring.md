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

## Unknown is not zero

An operator's trial found a dashboard that looked healthy exactly when its sources were missing. Every figure that needs the
leader or a silent node is now an `Option`, from `Status` to the page, and a metric without a value is absent.

| Question | Options | Choice |
| --- | --- | --- |
| Which gateways should be running? | The leader's memory, as before: the alert resolved at each election. The volumes' holders: misses a gateway without writers. The monitor's memory: `status` would not know | A set of names in the Raft state. A report adds a name, and SIGTERM or revocation removes it, so a hypervisor in maintenance is no fault |
| Growth after a deletion | Net change over a minute, as before: "No growth" for a minute. The sum of increases: writing and trimming look like a runaway guest. The median of the seconds: misses bursts | The change since the window's minimum. Each node's repaired bytes are subtracted, up to its own increase |
| Free space | A third of the nodes' sum: too high if one rack has most of it | The largest amount of which each failure domain holds at most one copy |
| A refresh that keeps focus and selection | A framework, which the page would have to ship | A 20-line update in place. A table with selected text pauses and says so, because its rows change order |

`QblockSlowWrites` could never fire: the code followed an earlier version of the encoder, which wrote `f64::MAX` as `+Inf`.
The test had only checked that the rules' metric names exist. It now waits for the alerts in a real Prometheus.
