# A new writer waits for a leader

Found by an independent model-run [review of the test changes](../review-of-final-test-changes.md). This release introduced it, and it is open.

## Symptom

A volume is attached, and a client of another gateway has it open. While the controllers have no leader, the first write of a new connection to the holder
gets no reply, although C9 promises that attached volumes keep working. It completes when a leader returns. By the code, it gets `EIO` after 60 s.

## Cause

That is the cost of [the fix for a guest that hangs while its gateway runs](failover-skips-new-attachment.md). The other client can be a stale guest,
which must be displaced before its replacement's write is acknowledged, and only the controllers record that. The holder cannot tell it from a reader.

## Why it is open

Without the wait, the stale guest overwrote acknowledged writes. No other fix was attempted.

## Test

`tests/bugs/clients/leaderless_writer_waits.py` is an expected failure. It waits for 8 s, and then resumes the controllers. With `--control`, which has no reader, it passes.
