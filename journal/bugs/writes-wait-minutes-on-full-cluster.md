# Writes wait for minutes when a busy cluster fills

Found by an independent model-run test, with 608 nodes and 3,000 volumes, and then on one machine.

## Symptom

Without any fault, a new block had its reply after 35 to 88 s. A guest's reads, overwrites and trims waited behind such writes. Of 32 sequential
writes that were not aligned to blocks, each waited 3 s after the previous one.

## Cause

1. A node called a refusal "work in flight", with a timeout of 60 s, whenever the write would fit without the reservations. Those belonged to
   incoming relocations, or to the attempts of writes that another node refused. Free slots that it kept for older waiting writes counted too.
2. In a nearly full cluster some group is always moving, so every node expected reclamation, with a timeout of 20 s.
3. Each timeout began only after the wait for block locks, for the volume's queue and for the node's poll lock, and restarted with each better prospect.
   Waiting writes also held the gateway's NBD memory, so the requests behind them stayed in the socket and then waited in series.

## Fix

[A node promises only space that is being freed for the write, and waits are shared](../prompt-refusals.md). No message has changed.

## Cost

In a cluster above 90% of its write limits, a new block gets `ENOSPC` if a relocation takes 4 to 7 s to free its slot, instead of 20 s. While a gateway's guests keep
getting `ENOSPC`, a write does not wait for space that a deletion has yet to free. A block on a full member takes one more round trip while new blocks are being refused, unless it is known as an overwrite.

## Tests

`space::deadlines` in the simulator's client tests, and `tests/bugs/limits/writes_wait_for_space_in_series.py`.
