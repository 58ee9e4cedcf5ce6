# Distributing the cluster state, and what the leader keeps in memory

## Problem

1,000 nodes and all gateway threads need each change of a state with 65,536 groups and thousands of
volumes. One leader thread serves them and also runs Raft. All figures here are estimates; none was measured.

## Decisions

**Nodes pull with their heartbeat; client sessions hold a long poll.** Pushing each revision would turn
3,000 attaches into 3 million messages. With pulls, a node's cost is one message a second at any rate of
change, and a node that needs an entry sooner gets it from the client that uses it. Polls are answered for a
state change at most 4,000 times a second in total. A request to a holder bypasses that limit.

**Updates come from the last 256 revisions.** Scanning for newer entries touches about 5,000 entries with
3,000 volumes, which is harmless, but 100,000 at the catalog's limit, which at 5,000 replies a second is more
than one core. A process that is further behind still gets a scan. Scans run one at a time with a yield
between them: after the placement all nodes ask for the whole map at once, and seconds of uninterrupted
encoding would cost the leader its term.

**Heartbeats are not logged.** Space reports, session liveness and the progress of the background pass are
soft state that a new leader collects again. Only conclusions are logged: liveness changes, and one batch of
witnesses per tick. Batching of commands is left to openraft and the storage task's group commit.

**A new or stalled leader draws no conclusion from silence.** Its timers start when it starts listening, and
again if it misses its own tick. Otherwise a paused leader would declare every node down on resuming.

**A witness is kept per boot.** The first idea was the highest position per node. A node rolled back from
(boot 3, sequence 100) restarts as (boot 4, sequence 51), which is higher and would replace the evidence
before the node has seen it, if one reply is lost. The last four boots are kept instead.

**Operator commands carry a request identifier.** Commands by name are not idempotent under delay: a
duplicate `create` after a `delete` brings the volume back. Compare-and-swap on the revision would make
3,000 concurrent clones conflict with each other. The last 16,384 results are replicated instead. Refusals
are recorded too, or the duplicate of a refused `delete` could succeed later.

**"An outage of several racks" means a silent majority in two racks.** Counting any silent node would pause
replacement whenever two of 600 nodes are down. Nodes that are already replaced everywhere do not count.
When a pause or hold ends, the grace period starts again, or the last rack to power up would be replaced at
once.

**Lowering a space limit lowers those below it.** Strict validation refused `high_water 90%` followed by
`low_water 88%`, which is the order in which an operator types them.

## A burst of changes

When 58 gateways attached 3,016 volumes on 600 nodes, the leader lost its term in three runs of five, and the attachments took 9 to 15 s.

**Wrong guess.** [We had blamed](studio-time.md#the-leader-loses-its-term-when-all-gateways-attach) the whole map in each reply to `FetchLatestState`. The call counts of the last such run refute that. Each gateway had one thread, which
polled and so was current. The leader answered all 235 of those calls in the first second, and then only 156 to 239 heartbeats per second for three seconds.

116 reports of claims had changed 3,016 volumes in as many revisions. By reading, each of the 600 nodes then needed all of them. Such an update came from the last 256 revisions,
so it bypassed the queue of the scans, and one turn of the event loop could encode dozens. No profile confirms this.

| Rule | Reason |
| --- | --- |
| An update of over 256 entries waits in the queue, like a scan | Its cost depends on its entries, not its revisions |
| Requests that wait together share one encoded and signed update | The first has usually the oldest revision, so its update serves all |
| Only an update that was created after the request's arrival | A cache by revision would rarely hit during the burst, and a fence can change an entry without a revision |
| It spans at most twice the needed revisions, and only an empty process gets the whole state | One new process must not cause 600 copies of the catalog |
| After each creation the queue pauses for as long as that took | Raft keeps half of the thread, and more requests share the next one |

A second thread would also have protected Raft, but not saved the work, and the simulator could not run it.

| One run each | 8950e675 | With sharing |
| --- | --- | --- |
| `bench footprint --nodes 600 --gateways 58` on tmpfs: controllers' CPU time for the attachments | 6.9 s | 4.4 s |
| Their duration, with that machine's cores saturated by the nodes | 7.1 s | 7.9 s |
| 60 machines, 3,000 volumes: until the median and the last machine have attached | Not run on these machines | 1.7 and 2.8 s, in the first term |

## The nodes' share of a burst

On 32 machines, a40134b7 then attached 3,008 volumes in 3.4 s, against 1.4 s for 965defd, and kept its leader. The nodes were the busy processes, not the leader.

**Method.** 100 nodes of 320 MiB on tmpfs had 65,536 groups and 15 gateways of 8 threads. 3,000 guests connected, wrote 4 KiB each and waited for 3 s. We summed the processes' CPU time, and each socket's bytes by
the roles of its ends. The machine's load was 60 to 180, so durations mean nothing, and late replies exaggerate each cause that grows with them.

| Build | Nodes' CPU time, s | Gateways' | Loopback, MB | Of that between nodes |
| --- | --- | --- | --- | --- |
| 965defd | 21 | 17 | 186 | |
| a40134b7, three runs | 55, 66, 70 | 29, 31, 32 | 620, 719, 866 | 484 in the last |
| With the last four changes below, two runs | 59, 81 | 25, 45 | 670, 942 | 448 in the last |
| With all six, two runs, the first beside the last of a40134b7 | 32, 39 | 18, 24 | 363, 327 | 4, 3 |

| Change | Evidence |
| --- | --- |
| A periodic comparison asks for no state while heartbeats are answered, in a cluster of over eight nodes | Each `DigestReply` had all changes since the sender's revision, and a round calls all partners at once. This is nearly the whole gain. Joins, returned nodes and nodes without a leader still ask |
| A late claim is offered to six groups before all nodes | In the worst run, the opens alone took 694,000 packets instead of 70,000, and each thread connected to each node. Not measured by itself |
| A new authority has a P-256 key | Verifying a pushed update fell from 9 to 4% of a node's samples. Each handshake saves the same check twice |
| A node estimates the state's size only near its limit, and not for each changed volume | From 7.6 to 2.2% of its samples |
| A poll's update does not replace the small proof of the same entry | `handle_push_signed_state` fell from 11.5 to 5.3%, with the key's share. Its own gain was not isolated |
| The tagged serializer appends short values without `memcpy`; the leader creates no delta of a volume without snapshots | `create_delta` had 3% of the controllers' samples. Encoding still has 15%, so the serializer's gain is within the noise |

**Wrong guess.** We took the large proofs for the cause, and the first four changes moved no total. Counting bytes by the roles of each socket found the comparisons.

**Rejected.** Omitting the state in small clusters too gains nothing, and delays the changes that a partner could supply. It also made `layer_space::creates_snapshot_after_discard_that_delays_it_beyond_drain_timeout`
fail with `WritesStalled`, whose disks take 2.5 s for each request. We did not trace that failure.

**What remains.** Each node and gateway thread still receives two revisions of each volume, for its claim and its writer: 160 MB of the 363. Each pair of a thread and a node needs a handshake.
With 3,000 attached volumes and no requests, the leader used 5% of a core, a node 1.7 ms per second, and a gateway thread 1.4 ms. 965defd used 6%, 1.9 and 0.9 ms.
