# A leaderless reader awaits a slow disk

Found by an independent model-run test of the data path. Open. It is a regression of the [partial fix for dead writes](bug-leaderless-reader-sees-dead-write.md).

## Symptom and cause

Without controllers, one member whose disk reads take 0.7 s makes every read through a gateway other than the holder take 0.7 s.
Such a reader awaits the third member for up to 1 s, and a member that replies in that time is never marked as slow.

## Options

No fix was built.

- Marking the member as slow after the hedge delay would skip it. A dead holder's write that only it holds could then appear after a read, which is a wrong answer.
- The nodes could report that the holder is still connected, so that two replies suffice. A dead host's connection stays open for seconds, though.

## Test

`tests/bugs/history/leaderless_reader_awaits_slow_disk.py` is an expected failure.
