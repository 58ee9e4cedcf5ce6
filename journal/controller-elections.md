# Elections on slow disks and failed links

Independent model-run tests found three states in which a majority of the controllers ran and nothing could be changed:
[slow disks](bugs/slow-disks-prevent-election.md), and [two leaders that could not serve](bugs/leader-that-cannot-serve-keeps-term.md).
The fixes had two constraints: an ordinary failover must not become slower, and a loaded machine must not cause more elections.

## What openraft 0.10.2 does

Read in its source:

- The election timeout of 0.6 to 1 s starts when a vote changes in memory, before it is stored. The core handles no message while it stores a vote or purges its log.
- A vote is stored twice on each controller: when it is cast, and when the candidate has won.
- One heartbeat per follower is in flight. The first one of a term can wait for the flush of the term's first entry.
- A leader never steps down. A transfer of the leadership ends its heartbeats for good, and after a timeout it campaigns with a pre-vote.

## Options for slow disks

| Option | Result |
| --- | --- |
| Longer election timeouts | Not built: the lease grows with them, and so does every failover |
| Exponential backoff | Not built: each failed term costs several slow transactions, and the right delay is known locally |
| No pre-vote while a vote is being stored; no wait for the second write | Leaders were elected, but with 600 ms per sync often in 2 or 3 terms. With five controllers and 1 s, one run created no volume in 60 s. A follower timed out while the leader waited for its reply |
| Also no pre-vote while an append waits for the disk | One term in each of 32 runs. Chosen |

In the simulator, from the kill of the leader to a new one that serves, with three controllers and two seeds:

| Sync | One slow follower | All slow |
| --- | --- | --- |
| 300 ms | 2.2 and 3.4 s | 2.8 and 3.4 s |
| 600 ms | 5.2 s | 6.4 s |
| 1 s | 6.6 and 7.3 s | 9.3 and 9.9 s |
| 1.5 s | 4.6 and 6.3 s | 8.9 and 14.3 s |

On fast disks, 40 failovers took 1.523 to 1.818 s before and after the first version of the change, with medians of 1.655 and 1.654 s.

A commit waits 5 s, so a much slower disk is useless although it can vote. It now counts as hung after two transactions of 4 s. One would have flagged a single stall of a busy machine.
The flush of witnesses, once a second, made each commit on a slow disk wait for another transaction. Above 500 ms per transaction they now wait for the next write, or the probe every 5 s.

## Options for a leader without a quorum

| Option | Result |
| --- | --- |
| `quorum_loss_probe_interval` | Not built. By openraft's documentation, a leader whose last quorum is 1 s old is silent for at least 2 s. Any stall of 1 s would force an election, where it now takes 1.6 s |
| Step down whenever the quorum is lost | Not built: a leader whose followers restart would lose a term that it can resume at once |
| Step down after 2 s in which some follower answers and no quorum does | Chosen. A stall of the leader or of all followers does not meet that condition |

## Options for a leader that accepts no connection

| Option | Result |
| --- | --- |
| It connects to its own address | Not built: that fails behind some NATs, and passes a firewall |
| A follower that cannot connect campaigns | Not built: one failed link would depose a working leader, and a cycle of them would do so forever |
| It asks its followers to connect, and hands over only to one that works better | Chosen. It costs one handshake per 4 s on a leader that accepts no other connection |

The successor must be able to open connections to a majority. With one of three controllers down as well, none can, and the leader keeps its term.
