# The audit of 0.2

There were two audits. [The second](#the-second-audit) is of the final code, and found no broken promise.

The first auditor, who wrote none of the product, listed the promises in the design, the README and `docs/`, and recorded client histories
under faults in three passes: on commits from 1f8e1d2 to a4ad4d0, on e4acc9b, and more briefly on 25fe311, the last change to product code. Figures are from
e4acc9b unless they name another commit. All builds used the `profiling` profile. `benchmarks/results/faults.jsonl` has each report, its commit and its seed.

**No run lost an acknowledged write or returned wrong data.** The first pass found one breach of promise 4, which a4ad4d0 fixes.
**Promise 3 was broken in one schedule,** and e4acc9b broke promise 2. The simulator found both, and this audit missed them: see the findings.

## Runs

| Faults | Runs, seconds of load | Faults or steps | Acknowledged writes | Reads | Snapshots |
| --- | --- | --- | --- | --- | --- |
| `processes` | 2, 438 | 45 | 53,501 | 348,311 | 111 |
| `outages` | 3, 493 | 53 | 48,364 | 818,065 | 38 |
| `disks` | 3, 553 | 76 | 96,196 | 856,344 | 175 |
| Upgrade from b706ca5 under load | 2, 271 | 28 | 29,117 | 179,851 | 36 |
| `--churn`, each fault and none | 6, 180 | 5 | 40,996 | 1,806 | |
| Combined faults under `record` | 4, 720 | 74 | 181,101 | 773,350 | 206 |
| Seven machines under `record` | 1, 165 | 11 | 63,814 | 152,622 | 52 |
| On 25fe311: `processes`, `disks`, an upgrade with `outages`, and partitions with 55 flattens | 5, 713 | 95 | 184,986 | 662,878 | 196 |

The control `ignored-syncs` failed as it must, in 4 of 4 runs of the first two passes. Most steps began with required copies at 70% to 95% of the quotas; nodes of 64 MiB
refuse new blocks at 80% to 85%. One `outages` run stayed below 20%. Most data directories were on tmpfs, and the machine was overloaded, so the times say
nothing about speed. The longest request took 32 s, including outages.

The harness has no partitions, and knows neither flatten nor dirty bitmaps. For the combined faults, each process ran under its own user in a private network
namespace, where routing rules cut chosen links. Beside `record`, four clients compared each sector with a model, while they took snapshots,
reverted, cloned, flattened and renamed. That program and the directed checks below are not in the repository.

| Combined fault | Count |
| --- | --- |
| A gateway and two nodes cut off from the controllers, and those nodes from the commands | 21 |
| A gateway and one to three nodes cut off from everything else | 11 |
| No link between any two nodes, and one node killed | 6 |
| A frozen ext4, or a node that runs a tenth of the time, and then another node silent, with unpaced clients | 13 |
| All controllers killed; other processes killed | 5; 7 |
| A drain or a wiped node, during which one of the partitions or kills began | 11 |

The seven virtual machines had 2 cores each: one for the gateways and clients, and six with two nodes of 256 MiB. They had four power losses of one
machine and two of all six, four partitions, one of them one-way, and a slow disk while another machine was silent. The cluster was full or nearly so
from the 65th second. The longest request took 20 s, and four writes got `EIO` when their attachment was taken over after a partition from all controllers.

## Promises and their evidence

These counts are from the runs on one machine.

| Promise | Evidence |
| --- | --- |
| 1: durable on two nodes | 168 power losses of nodes, which lost 40,740 unsynced sectors with those of the controllers. 20 more damaged the last write, and 16 flipped 400 bits. Directed: 10 times, a sector that changed on one of a write's two holders was damaged, and the other holder started late |
| 2: no older version; R5 | Every history is linearizable. 134,172 reads were checked for R5 |
| 3: readable with two members | 180 full reads during faults, 106 of them without controllers and one node. No recorded read failed, also without links between nodes |
| 4: a refusal changes nothing | No refused write was read |
| 4: overwrites and discards continue when full | Directed: with a node down, back or wiped; without controllers; after a snapshot's deletion; while another volume's snapshots race with its writes; on a filesystem smaller than the quota |
| 4: `ENOSPC` means full | No refusal under churn. Directed: 200 clones wrote and discarded 27 GiB on four nodes of 128 MiB without controllers. The largest table grew to 57 MiB, and shrank to the 23 MiB that hide the parent |
| 4: overload causes no error | Directed: 16 connections with 256 writes of 1 MiB or 1,024 discards of 32 MiB each, for which the gateway took 1 GiB; queues of over a minute behind a volume's limit. All 38 `EIO` for writes followed a takeover of their attachment |
| 5: only safe drops | A clean `fsck` and a full read after each run but the churn; no space in use after each such `local` run |
| Snapshots, clones, flatten, dirty bitmaps | 5,671 comparisons, 90 flattens and 1,014 bitmaps. The incremental backup of `docs/backup.md` equals its snapshot |
| Open volumes and locks | No stale write was acknowledged after 99 forced reverts. Directed: deletion, revert and rename were refused, and locks held, across restarts of the gateway and of all processes |
| A damaged or hung controller | Directed: 8 databases with flipped bits, and 30 snapshots while the leader's filesystem was frozen |
| Upgrade | Directed: two full, killed clusters of b706ca5 with snapshots, clones and patches, on full filesystems. Of 192 killed starts, 16 reached the migration. Every export was intact without each node in turn, and `qemu-io` with `reconnect-delay` continued. A third had full record tables |

The 13 scripts that reproduce the faults of b706ca5 pass on e4acc9b and 25fe311, in 18 variants. With a damaged last frame and the other holder down, a read
gets `EIO` until that holder returns, as R9 requires.

## Findings

| Finding | State |
| --- | --- |
| On a full cluster, an overwrite got `ENOSPC` if its blocks had been written before a snapshot that was since deleted. Gateway and node looked for the old copy in the head layer only. b706ca5 does the same. The harness missed it, because its mixed workload accepts every `ENOSPC` | Fixed by a4ad4d0 |
| A read during the end of a flatten could return discarded data. [The simulator found it](flatten.md) in 3 of a million schedules; 90 flattens under faults did not | Fixed by 25fe311 |
| After [a snapshot's deletion that no node has heard of](signed-entries.md), reads can get `EIO`. No partition of the audit cut all nodes off from the controllers while a gateway reached both | Fixed by signed updates |
| The manual extended R5 to every reader while the controllers have a leader. The reader's gateway must also reach that leader | Manual corrected |
| A controller whose filesystem is frozen is not reported. The health was `ok` after 35 s, while the other two committed every command | Fixed. A transaction of 10 s makes it count as down, and an idle controller writes every 5 s |
| A gateway that is cut off and has not heard of a snapshot offers no metadata context for it, and then opens it after the partition heals. Block status fails on that connection: 3 times in 2,260 comparisons | Fixed. Clients ignore the error of their selection, so opening the export now repeats it |
| On the seven machines, the usable space in `status` varied between 872 and 955 MiB with all nodes up, and stayed at 894 MiB for 26 s after the load | Fixed by dc977e9. In the second audit it was 709.8 MiB in 33 samples under faults, and unknown in 3 |
| The upgrade run could read a starting process's `pid` file before it was written | Fixed by 595d0e3 |

A wrong suspicion: the tables stayed at 23 MiB after the controllers returned, seven times what the hiding tombstones seemed to need. The check's own
discards had covered 56 MiB of the parent in each clone, not 8.

## Not audited

A physical power cut or failing disk; nodes above 4 GiB, or more than 12 of them; outages beyond 3 minutes; TLS for NBD, revocation and roles; the package,
monitor and dashboard; QEMU guests; the README in a fresh clone; the performance figures. The audit ran neither the simulator, the test suite nor the
mutants. With about an hour of recorded load, it is weak evidence against a rare fault.

## The second audit

Signed updates, floors, the vote collector and queue, witnesses, flow control, batched replica set changes and the store's index changed after the first audit.
Another auditor, who wrote none of the product, read the riskiest of those changes and repeated the method on release builds. The full pass ran on 4996379, and a
shorter one on 9a2ac9e, which has the last change to product code. `faults.jsonl` has each report. On one machine, data was on tmpfs and the cores were overloaded.

**No run lost an acknowledged write, returned wrong data or broke one of the five promises.**

| Commit | Faults | Runs, seconds of load | Faults or steps | Acknowledged writes | Reads | Snapshots |
| --- | --- | --- | --- | --- | --- | --- |
| 4996379 | `processes`, `disks`, `outages`, and an upgrade from b706ca5 | 4, 647 | 81 | 86,377 | 720,881 | 130 |
| 4996379 | `--churn`, each fault and none | 6, 180 | 5 | 88,032 | 1,679 | |
| 4996379 | Combined faults under `record` | 4, 690 | 56 | 233,377 | 1,422,747 | 179 |
| 9a2ac9e | `processes`, `disks`, and an upgrade with `outages` | 3, 376 | 55 | 82,400 | 588,949 | 108 |
| 9a2ac9e | Combined faults under `record` | 2, 330 | 32 | 195,360 | 764,211 | 130 |
| 9a2ac9e | Seven machines under `record` | 1, 180 | 12 | 44,720 | 192,928 | 59 |

The control `ignored-syncs` failed on both commits: once because groups lost their majority, and once with lost writes. The 13 reproduction scripts pass on both, in
18 variants. Shorter runs on 6314a92, which tested the audit's own programs, found nothing either.

Three of the six combined runs kept the cluster full. There, writers spent most of their time waiting for space, so the other three filled it to about 60% to 75% and
made 92% of the writes. Four model clients ran as in the first audit, and three more overwrote unshared blocks, for which any error counts. One run used keys that
b706ca5 had issued, whose curve differs. These programs are not in the repository.

| Combined fault, on both commits | Count |
| --- | --- |
| All nodes cut off from the controllers while the gateways reach both, during snapshots, deletions and reverts. The first audit lacked this | 7 |
| The same without any link between nodes, and one node killed | 12 |
| No link between nodes, and one node killed | 3 |
| A gateway and up to three nodes cut off from the controllers, or from everything else | 14 |
| A frozen ext4, or a node that runs a tenth of the time, and then another node silent | 17 |
| All controllers killed; up to five processes killed | 8; 10 |
| A drain, wipe or rollback, during which one of the partitions or kills began | 17 |

The seven virtual machines were laid out as before, with nodes of 192 MiB, and the cluster was nearly full from the 40th second. They had four power losses of one
machine and two of all six; four of these began during one of five partitions. One partition was one-way, one cut all links between the six, and one coincided with a slow
disk. No request got `EIO`, the longest took 21 s, and no power loss was taken for a rollback.

The counts below are from one machine. Directed checks ran on 4996379. Those marked with an asterisk also ran on 9a2ac9e.

| Promise | Evidence |
| --- | --- |
| 1: durable on two nodes | 155 power losses of nodes, which lost 17,807 unsynced sectors with those of the controllers; 9 damaged last writes and 11 files with flipped bits. Directed*: 20 times, a changed sector of one holder was damaged after a crash, and the other holder started late |
| 2: no older version; R5 | Every history is linearizable. 185,275 reads were checked for R5 |
| 3: readable with two members | No read failed in any partition, nor in 109 full reads during faults |
| 4: refusals and overwrites | No refused write was read. 89,224 overwrites of 1 MiB had no error under the combined faults. Directed*: overwrites on a full cluster with a node down, back or wiped, without controllers, and after a snapshot's deletion |
| 4: `ENOSPC` means full | No refusal under churn. Directed: 60 clones wrote and discarded 8.9 GiB on four nodes of 128 MiB, without controllers and across a node's crash |
| 4: overload causes no error | Directed: 16 connections with 256 writes of 1 MiB and 1,024 discards of 32 MiB each. All 9 `EIO` under faults were writes: 8 named a takeover, and one was in flight when a snapshot fenced its isolated gateway |
| 5: only safe drops | A clean `fsck` and a full read after each run but the churn |
| Snapshots, clones, flatten, dirty bitmaps | The model clients made 1,064 snapshots, 713 deletions, 136 flattens, 2,935 comparisons and 80 bitmaps |
| Open volumes and locks | No stale write was acknowledged after 242 forced reverts. Directed: an open volume could not be deleted, also after its gateway's crash |
| Upgrade | Directed*: full, killed clusters of b706ca5 with snapshots, a clone and patches, on full filesystems. 72 of 234 killed starts had written to a node's store. Every export was intact without each node in turn, and `qemu-io` with `reconnect-delay` continued. A cluster of 47b0809 passed the same check, and nodes of 100 GiB, whose default log has grown, opened too |
| The manual | Directed: the scripts of `docs/backup.md`, a rolling restart, `controller rebuild`, `group rebuild` and a pool's quota |
| The README | Its commands work in a fresh clone on two cores. The build took 25 minutes on those shared cores, with 19 minutes of CPU time, which includes restarting it at a later commit |

| Observation | State |
| --- | --- |
| On a full cluster under faults and overwrites, writes that needed new space waited up to 44 s for `ENOSPC`. The longest request of any kind took 77 s; the longest overwrite, 18 s | R2 permits waiting 60 s for space |
| The overloaded gateway peaked at 429 MiB on 6314a92 and 825 MiB on 4996379, with the same 16 connections | The cause of the difference was not examined. The manual limits its NBD input and cache, not its total |
| With a damaged last frame and the other holder down, a read gets `EIO` until that holder returns | As R9 requires |

The auditor was also the second reader of two changed tests, and accepts both. 0cf045c moves a test unchanged into its own process. 6bd24b4 replaces "above 100" by
exactly 99, which is 16 × 1.44⁵: it follows from the latency factor that d50dfa9 lowered on purpose, and now bounds the rate from both sides.

Not audited: everything under [Not audited](#not-audited) but the README; `scripts/check`; a rollback with hidden witnesses. The format 2 fixture was left to the test suite. With about 40 minutes of recorded load, this too is weak evidence against a rare fault.
