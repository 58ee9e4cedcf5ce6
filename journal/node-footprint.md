# CPU time and memory of a lightly loaded node

## Problem

With 1,000 nodes a request cost 2.9 times the CPU time that it costs with 6, against a target of 2, and an
idle node had 35 MB resident, against 25. Neither had been profiled.

The experiments used 8-core virtual machines and the code that became `9405ba1`, `4c8076f` and `12f2399`,
with a temporary switch for each variant. Smaller clusters kept the rates of `bench footprint` per node and
per gateway: nine writes a second reach each node. `docs/scale.md` has the figures at full size.

## Where the CPU time goes

`strace` showed 36 calls of `epoll_wait` per second in one of 1,000 nodes, for 13 reads of a socket. The
others were disk completions and timers. tokio's timer wheel wakes the thread twice for a timer beyond
64 ms. `perf` gave a flat profile: 9% in the context switch, 5% in notifying the virtual disk, 2.7% in
`epoll_wait`, and no other function above 2%. Decryption and checksums together had 2.3%.

So the cost follows the number of wake-ups, at about 200 µs each. Trivial functions such as the vDSO's
wrapper rank above the checksum, which points to cold caches and TLBs; the machines have no performance
counters to confirm that. A node among six is woken thousands of times a second and stays warm.

Wrong guess: the load itself was all that we measured. During the measurement the nodes were still opening
connections to their partners, with 3% of the samples in P-384 and X25519 alone, and the run rebalanced
807 MB. The benchmark now warms up for 30 s instead of 5.

Successive runs of one variant differed by over 10%, so we ran three clusters of 100 nodes side by side on
each of three machines. Cells are microseconds per request. Each cluster has its own controllers, so the
figures are higher than with 1,000 nodes.

| Variant | Machine 1 | Machine 2 | Machine 3 | Change |
| --- | --- | --- | --- | --- |
| Before | 3,804 | 3,539 | 3,112 | |
| Aligned timers and fewer lazy syncs (kept) | 3,319 | 3,025 | 2,610 | -14% |
| Also commit marks that wait 500 ms instead of 20 | 3,133 | 2,803 | 2,465 | Another -6% |

| Attempt | Its own gain | Decision |
| --- | --- | --- |
| Periodic tasks end their intervals together with the heartbeat's | 29% of an idle node's CPU time (300 nodes, four machines), about 3% under load | Kept |
| The lazy sync waits 1 s instead of 200 ms, and only for entries that no later frame has proven | The remaining 11%, by subtraction. Alone and in successive runs, 6% | Kept. A power cut loses more commit marks, which partners supply |
| Commit marks wait longer for a request to share | 6% | Rejected. Marks free overwritten slots and relay the witnesses of R9. The gain also needs two writes a second on a connection, which the benchmark's 1 MiB volumes have and large volumes lack |
| `codegen-units = 1` | 4% in one side-by-side run, and 17% less code | Rejected. The build took 10 minutes instead of 3.5 on a busy machine |
| Credits outlast the 2 s return interval | Not built; about 5% by counting messages | A reservation fence invalidates a credit after 6 s, so it would need a refresh message instead of the return |

A write that arrives alone wakes each member for the request, the disk's completion and the commit mark.
Only the last can be removed without delaying the reply.

## Memory

Of 31 MB in one node, 15.7 were the shared executable and libraries, and 15.6 the heap.

| Change | Resident memory of a mean node |
| --- | --- |
| Adjacent equal map entries share one allocation | 3 MB less with 65,536 groups (computed). A group that changes gets its own again, so the map can grow to 88 bytes per group instead of 64 |
| The same, with 300 nodes | 31.6 to 32.7 MB |
| After 10 s without a request, free the payload cache and the buffer pool | 29.6 to 31.0 MB |
| Also call `mi_collect` | 23.4 MB |

We expected the allocator to return freed memory after its purge delay of 1 s. It checks that delay only
every 10,000 allocations on its slow path, which an idle node takes very long to make. The last row also
starts its 25 s of settling after the verification instead of before it. With 1,000 nodes and the larger release
build, the result is 27.8 MB.

## A regression that was none

At 7f063ad a request cost 2.9 times as much with 1,000 nodes as with 6, against 2.07 at 48492f0, and an idle node had 30.8 MB resident
instead of 27.8. The two runs were on different guests. The cost with 1,000 nodes had risen by 8%, and the one with 6 had
fallen by 24%, so most of the change was in the denominator.

We then alternated two commits on 14 cores, with `--nodes 6,100 --warm-up 15s --duration 6s`:

| | 9ca45ab | 9ddc5f0 |
| --- | --- | --- |
| CPU per request with 6 nodes, µs | 967, 852 | 769, 814 |
| With 100 nodes | 1,321; 1,603 | 1,073; 1,385 |
| Idle node among 100: RSS, MB | 30.4, 30.4 | 32.2, 31.8 |
| Its PSS | 11.1, 11.1 | 10.8, 10.4 |
| Its CPU time per second, ms | 0.63, 0.38 | 0.83, 0.85 |
| Code in the executable, MB | 22.9 | 24.9 |

Requests became cheaper at both sizes. RSS grew with the executable, which all processes share, and private memory did not grow.
The idle CPU time differs here, but not at full size:

| 1,000 nodes, each commit on another guest | 48492f0 | 7f063ad | a34f55c |
| --- | --- | --- | --- |
| CPU per request, ms; with 6 nodes | 2.25; 1.09 | 2.43; 0.83 | 1.89; 0.77 |
| Idle cores of all nodes | 0.48 | 0.66 | 0.46 |
| Idle node: RSS; PSS, MB | 27.8; 9.2 | 30.8; 9.2 | 29.9; 9.0 |

Ten nodes were last measured at 48492f0: 1.27 ms per request.
