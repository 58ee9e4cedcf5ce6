# Fixed slots or a payload segment log

Problem: half of the main workload's bytes are patches, and the slot store writes a patch twice unless
it is overwritten while in the log. A segment log writes everything once, but must clean. A model
with uniform writes and greedy cleaning predicted write amplification of 1.3, 3.6 and 10.8 at 50%, 85%
and 95% full. Skew could make that much better, so I built one: `experiments/segment-log`.

## The segment log

It maps 4 KiB pages, so a patch needs no merge. It has group commit with four frames in flight, a
checksum per page, recovery (tested through 100 power losses), separate segments for new and cleaned
pages, and three concurrent cleaners. It leaves out ballots, pending versions, deletion and index
checkpoints, all of which favors it. Its index takes 128 bytes per block, against a target of 32.

The other engine is the product's store, called as a node calls it, with its payload cache off. Each
runs on one thread with io_uring and direct I/O, without a network.

## Method

```sh
cargo run --release --manifest-path experiments/segment-log/Cargo.toml
```

Quota 2 GiB; the sizes, skew and three writes per read of `bench pressure`; every read is verified.
A request for a block in use is drawn again. After the fill and one overwrite of the live size come
2 s at depth 32, then 2 s at 1,500 requests per second (about 45 MB/s). The engines alternate.

Measured at `bff7c57` on a 32-core AMD EPYC virtual machine with one virtio disk. **Builds and tests
shared the cores and the disk** (load average 15 to 175). The byte ratios repeat within 3%;
throughput varies up to 2.5x and p99 by more. `benchmarks/results/slots-or-segment-log.csv` has
every figure.

## Results

| Fill | Engine | Write MB/s, depth 32 | Its p99, ms | p99 at 1,500/s, ms | Disk bytes written per client byte |
| --- | --- | --- | --- | --- | --- |
| 50% | Slots | 279, 263, 269 | 9.5, 11.2, 9.1 | 3.9, 34.8, 3.1 | 1.42, 1.43, 1.43 |
| 50% | Log | 297, 201, 252 | 10.2, 16.4, 12.2 | 9.7, 38.2, 10.3 | 1.10, 1.09, 1.10 |
| 85% | Slots | 185, 300, 271 | 14.7, 8.9, 9.5 | 14.5, 8.9, 3.2 | 1.46, 1.45, 1.45 |
| 85% | Log | 94, 93, 157 | 104.4, 41.9, 21.0 | 30.2, 31.7, 9.4 | 2.75, 2.72, 2.75 |
| 94% | Slots | 92, 172, 230 | 40.7, 17.1, 29.1 | 73.4, 1272.9, 10.1 | 1.46, 1.45, 1.46 |
| 94% | Log | 80, 76, 117 | 53.3, 47.7, 30.0 | 24.5, 11.9, 5.8 | 5.56, 5.51, 5.42 |

The log's cleaner also reads as many bytes as the engine writes. In the slower, later phase the
ratios were 1.5 to 1.7 for slots, and 1.2, 3.1 and 6.4 for the log, which had therefore probably not
reached its steady state.

- At 50% the log writes a quarter fewer bytes, and throughput is equal within the noise.
- At 85% and 94% slots write 1.9 and 3.8 times fewer bytes, and had the higher throughput in all six pairs.
- At 94% and the fixed rate, the log had the lower p99 in all three pairs. In one of them the slot
  store fell more than a second behind. I did not find the cause. An extra run of that seed on a
  quieter machine gave 314 MB/s and 4.1 ms, which points at other load but does not prove it.

## Tuning the log

Bytes written per client byte at depth 32, one run each, with 1 MiB segments unless stated:

| Cleaning policy | 85% of 512 MiB | 94% of 2 GiB |
| --- | --- | --- |
| Greedy | 3.52 | 7.45 |
| Cost-benefit | 2.93 | 6.22 |
| Cost-benefit, 2 MiB segments | | 7.54 |
| Cost-benefit with the square root of the age (used above) | 2.97 | 5.47 |

Larger segments probably lose because the eight that are kept free take more of the little spare space.

## Decision

Slots stay. The main job runs at 85% to 94% full, where their cost does not depend on the fill.
Skew and a better policy gave the log about a quarter less amplification than greedy cleaning, not the
factor of two to four that it needed.
