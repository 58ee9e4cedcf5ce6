# Speed at full size

## Questions that need separate machines

On one machine a round trip takes 0.05 ms and no member is ever much slower than another, so it cannot answer these:

1. With 608 nodes on 32 machines and 3,008 volumes, where does the time of a write go in a40134b7, against 965defd and the echo service?
2. What do certificates, staging, pacing and the CPU affinity each cost, when one cluster switches them off in turn?
3. What does each change gain there, and do the final p50, p99 and peak reach those of 965defd in three alternating runs?
4. How long do requests wait when that cluster fills under 1 GB/s, also with a machine lost?

32 machines of 4 cores are the size at which an independent model-run test measured the slowdown.
