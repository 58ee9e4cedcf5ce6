# An overwrite times out behind writes that are still progressing

**Found by** the simulator's `pending_limits::completes_overwrites_of_many_clients_that_wait_for_each_other_beyond_quorum_timeout`, after an unrelated change had shifted its schedule. Six other seeds passed.

**Symptom.** 24 clients overwrite four blocks each on full nodes whose disk operations take 3 s. One got `ENOSPC`, against promise 4.

**Cause.** An overwrite waits for other writes until 60 s after the node last freed a slot. A trace showed 69 s without that, in which the nodes kept storing the blocks of two-phase writes, with a compaction between them.

**Fix.** A block that the node writes also counts as progress. A node whose slots are held by writes that do nothing still refuses after 60 s.

**Test.** `staging::reports_written_block_as_progress_before_it_frees_a_slot`, with the mutant `space.written-block-is-progress`.
