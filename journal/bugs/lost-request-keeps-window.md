# A lost request kept its window while the calls behind it were cancelled

**Found by** the simulator, with seed 2110002386 on dd7846f.

**Symptom.** A discard failed as indeterminate after 65 s, although the faults had ended 0.3 s after its start. A snapshot was refused with `WritesStalled`.

**Cause.** The network dropped the accepts to two members, on connections that stayed open and had a window of one request. A lost request expired only when some call on its
connection reached its timeout of 5 s. But each change of the group epoch cancels a write's calls and starts new ones. The replacement of a wiped member caused the first changes.
After that, the third member accepted the tombstone, the nodes resolved and purged it, the purge raised the epoch, and the writer sent the tombstone again. No call lasted 5 s.

It was not reproduced with real processes. TCP loses no single frame of an open connection, the windows are larger, and periodic purges are an hour apart instead of 500 ms.

**First fix.** While a call was queued, the timeout check also expired the requests that had made no progress for three times that call's timeout. The stall still lasted 15 to 20 s.

**Rule.** A request's timeout does not depend on its caller. A cancelled call loses its callback, and stays in the connection's table while it holds or awaits a window.
The factor of three is deleted. A node that is silent for 5 s now also loses a connection whose calls were all cancelled.

**Test.** `repeats_lost_requests_after_call_timeout_while_epoch_changes_cancel_calls` in `crates/qblock-sim/tests/findings.rs`, with the mutant `flow.cancelled-call-keeps-timeout`.
