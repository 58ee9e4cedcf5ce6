# With slow syncs, new blocks that fit are delayed or refused

Found by an independent model-run test of full clusters. It is open, and no fix was attempted. 0.3.0 has it too.

## Symptom

Three nodes of 128 MiB took 700 ms per sync. 32 workers each trimmed 1 MiB and then wrote 1 MiB, so the data stayed within 96% of what the cluster had stored before.
In three of three runs, writes waited for up to 133 s, and some got `ENOSPC` with about 1,600 of 1,840 slots in use. Without the delay, the longest write took 2 s.

## Cause

Not traced. Trimmed slots may be freed late, while a new block's timeout, unlike an overwrite's, does not restart with progress.

## Test

None.
