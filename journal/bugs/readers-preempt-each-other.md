# Readers preempt each other's resolution

Found by the simulator's extended schedules: seeds 2000003482 and 2000016927, 2 of 12,500.

## Symptom

With every node up, reads of one block got `EIO` after 60 s, and writes behind them did not end. The key's ballot had reached round 3,509.

## Cause

Each read of an unsettled key runs both Paxos phases under its own ballot, and retried within 250 ms. Dozens of reads had queued during a fault.
Their accepts waited for a window, which prepares do not need, so another reader's prepare always arrived first.

## Fix

From the key's second round on, a preempted reader waits for a random time of up to its attempt's duration times the rounds so far, and at most 5 s. All processes see the same round, so
they back off together. The reader keeps asking for a committed record meanwhile, and ends with the winner's.

One resolution per key and process was considered. Two gateways with many readers each would still have preempted each other.

## Cost

A preempted read can take longer than with an immediate retry. The limit of 5 s may be too low for about a thousand concurrent reads of one block; that was not tested.

## Test

`racing_reads::completes_concurrent_reads_that_must_all_resolve_one_block`. Its 48 reads got `EIO` at round 5,600, and now take 0.8 to 2.8 s.
