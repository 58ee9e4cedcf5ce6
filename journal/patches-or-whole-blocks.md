# Logged patches or whole blocks

Problem: a patch is written twice, to the log and later to its slot. Rewriting the block writes
16 pages once, but must first read the unchanged ones. By bytes alone the switch belongs at 8 pages.

Measured at 654c747 on the workload of `qblock bench pressure`, with the machine and method of
`write-path.md`. Latencies are in ms at 180 MB/s, one figure per 2 s sample.

| Largest patch | Who reads the rest | Saturation, MB/s | p50 | p99 | Log and compaction bytes per client byte | Disk reads per write |
| --- | --- | --- | --- | --- | --- | --- |
| **15 pages (default)** | | 340 | 1.57 | 6.8 | 3.1 | 0.3 |
| 12 | Gateway | 411 | 1.75, 2.19 | 6.8, 8.6 | 2.3 | 0.4 |
| 8 | Gateway | 438 | 2.64, 2.43 | 10.1, 9.2 | 1.5 | 0.5 |
| 8 | Each node | 343 | 2.37, 2.16 | 9.0, 8.4 | 1.5 | 1.0 |
| No patches | Gateway | 214 | 6.33 | 17.2 | 0.2 | 1.6 |

Three more samples of the default had a p99 of 24 to 32. One followed the overload without patches,
and two fell in the unexplained slow period. An earlier series at 205 MB/s, with a 15 MiB log and
bursty compaction, favored rewriting: p99 15.2 and 17.2 for 15 pages, 11.7 and 13.8 for 12, and 12.2
and 12.7 for 8.

The default stays at 15. The main figure depends on p99, and a limit of 8 puts a read before 18% of
the small writes. On separate machines that read is also a network round trip. A limit of 12 raises
saturation by a fifth, and suits a cluster whose disks are the limit.

Wrong guess: the node is the better place for the rewrite, since it saves that round trip. But all
three members then read the block, and disk requests are the scarce resource. The node therefore
rewrites only when the log's share for pending patches is full, where the alternative is a refusal
and a second transfer.

Select the gateway's limit with `--max-patch-pages` or `QBLOCK_MAX_PATCH_PAGES`, and the node's with
`NodeConfig::max_logged_patch_pages`.
