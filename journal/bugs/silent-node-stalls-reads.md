# Silent node stalls reads, and `EIO` after a gateway pause

Both were found by an independent model-run test of 965defd.

## A read that races an overwrite waited 5 s for a silent node

Both live members had dropped the version that the read fetched, so the fetch waited for the third. The
[search for a committed successor](read-starvation.md) now starts after the hedge delay, beside the fetch. Giving up on
suspected nodes instead was rejected by reasoning: a slow node can hold the only copy of a pending version.

Tests: `racing_reads::reads_overwritten_block_without_waiting_for_silent_member` and `tests/bugs/history/silent_node_stalls_reads.py`,
whose slowest read took 0.06 to 0.21 s in three runs.

## Requests in flight during a gateway pause above 60 s got `EIO`

The timeout counted the pause, so the first failure on a connection that had been closed meanwhile was final. That applied to writes,
reads, block status and the attachment. `RetryDeadline` now counts at most 20 s between two attempts. Allowing just one more
attempt was rejected by reasoning: it can fail on a connection whose end the resumed process has not yet seen.

Tests: the three in `pauses` in the simulator's client tests, which failed before the fix, and `tests/bugs/history/long_gateway_pause.py`.

Cost: a request whose attempts each take over 20 s fails after three of them, which can be later than 60 s.
