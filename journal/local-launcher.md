# Local launcher and fsck

## Addresses

A node's address must survive a restart: with the controllers down, nobody could learn a new one.
Several clusters must also run side by side. These options were compared by reasoning only.

| Option | Problem |
| --- | --- |
| Port 0 at every start | The address changes |
| Port 0 once, then stored | It lies in the ephemeral range, where another connection can take it while the node is down |
| A free low port on 127.0.0.1 | Another cluster can take the ports of a stopped one |
| Low ports on a random address in 127.0.0.0/8 (chosen) | Linux only, like the rest of the product |

## Is a process running?

`kill(pid, 0)` also succeeds for a zombie and for an unrelated process that reuses the identifier, and
`cluster down` would signal that one. A lock inside `data/` disappears when that directory is deleted.
The launcher therefore locks the `pid` file and passes it to the child as standard input: the kernel
releases the lock exactly when the child exits.

## Startup time

Measured once each, with the development profile, 64 MiB quotas and 25 racks, on 32 cores whose load
average was about 85 from other work:

| Nodes | `cluster up` | `cluster down` | One node's RSS; PSS |
| --- | --- | --- | --- |
| 100 | 2.8 s | 0.2 s | 22 MB; 4 MB |
| 1,000 | 34 s | 2.8 s | 31 MB; 13 MB |

We expected certificates and process creation to dominate, and write the directories from 32 threads.
In fact the directories took about 1 s, and all 1,000 nodes had registered after 8 s. The other 26 s
came after the 65,536 groups were placed, and were not profiled. `fsck` of that empty cluster took 6.5 s.

## Configuration files

Deriving both clap and serde on one struct makes every field optional and duplicates defaults and
validation. Instead the file's keys are turned into command line options before parsing, so each `run`
command declares its options once.

## fsck on a serving cluster

Collecting all copies in one table is impossible at 40 billion copies. fsck merges the three members'
sorted listings of one group and holds one page of each.

The members are not listed at one instant, so a write in flight looks like a missing copy. Repeating
the comparison would not converge on a block that is overwritten continuously. The second check
therefore asks whether each member now holds the version seen at first *or a later one*, which stays
true once it is true.

## When is the cluster full?

The first rule was "a group has fewer than two members with free space". That was a wrong guess: a client
reports out-of-space as soon as one member is full and cannot relocate, as happens when one of three
racks is smaller than the others. `status` now applies that condition, with R13's comparison for an
average group.
