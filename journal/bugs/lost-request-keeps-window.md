# A lost request kept its window while the calls behind it were cancelled

**Found by** the simulator, with seed 2110002386 on dd7846f.

**Symptom.** A discard failed as indeterminate after 65 s, although the faults had ended 0.3 s after its start. A snapshot was refused with `WritesStalled`.

**Cause.** The network dropped the accepts to two members, on connections that stayed open and had a window of one request. A lost request expired only when some call on its
connection reached its timeout of 5 s. But each change of the group epoch cancels a write's calls and starts new ones. The replacement of a wiped member caused the first changes.
After that, the third member accepted the tombstone, the nodes resolved and purged it, the purge raised the epoch, and the writer sent the tombstone again. No call lasted 5 s.

It was not reproduced with real processes. TCP loses no single frame of an open connection, the windows are larger, and periodic purges are an hour apart instead of 500 ms.

**Fix.** While a call is queued, the connection's timeout check also expires the requests that have made no progress for three times that call's timeout, whatever the call's age.

**Rejected without a trial.** Expiry after one timeout. It would send the queued calls to a silent node just before their own timeout, which restarts it and delays the connection's close.

**Cost.** This stall still lasts 15 to 20 s. A node that is silent for 15 s while every call is cancelled early receives another window of requests.

**Test.** `frees_windows_of_lost_requests_while_epoch_changes_cancel_calls` in `crates/qblock-sim/tests/findings.rs`. Without the fix it fails with the seed's error.
`repeats_lost_requests_after_call_timeout_while_epoch_changes_cancel_calls` is an expected failure for the remaining stall.
