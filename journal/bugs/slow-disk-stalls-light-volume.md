# One slow disk stalls a light volume

Found by an independent model-run test.

## Symptom

Each sync of one node of three took 1 to 3 s. A volume that wrote 80 KiB/s stalled for up to 35 s, although two healthy members had its writes. A hung disk cost 0.03 s.

## Cause

A write with a certificate waited without a limit once its volume had more than 128 KiB of third copies queued. The burst of 2 MiB applied only after the volume had been idle on that connection,
which it never was. The node permitted 256 skips, which the heavier volumes used. Because its disk completed operations, it never counted as silent.

## Fix

A wait for a third copy exists only to bound the node's repair debt, so it must be short, and must help the node. The copy is now skipped without a permit:

- after 2 s, for every write;
- at once, if the member is slow and the volume writes under 125 blocks per second to the average node. The write's own wait counts as the member's latency, so this also ends a wait after 200 ms if the member is only four times slower than its partners;
- at once, if the member is slow and takes over 1.5 s, although the windows have limited its load.

A heavy volume's rate excludes the time in which it waits, or the node would make it light by slowing it.

| Attempt | What failed |
| --- | --- |
| A rate for each connection, from the writes whose third copy lags | It has no history when a disk becomes slow, so eight heavy volumes started as light: a debt of 942 blocks against a limit of 512, and 703 with a smaller burst. We first blamed the 2 s, which skipped nothing there |
| Every volume's rate excludes its waits | One wait made an open-loop volume of 20 writes per second heavy for good: 653 ms beside a disk of 50 ms |

## Cost

The debt of a slow node can exceed its limit, by the light volumes' writes and by one queue depth of each heavy volume in 2 s. It never exceeds that of a dead node.

## Test

`sim/flow slow_member::`, and `tests/bugs/stalls/slow_disk_stalls_light_volume.py`. With a link of 1 MiB/s, the longest heavy write took 15.9 s before, and now takes under 2.5 s.
