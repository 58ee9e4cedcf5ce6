# A leaderless reader awaits a slow disk

Found by an independent model-run test of the data path. It is a regression of the [partial fix for dead writes](leaderless-reader-sees-dead-write.md).

## Symptom and cause

Without controllers, one member whose disk reads take 0.7 s made every read through a gateway other than the holder take 0.7 s.
Such a reader awaited the third member for up to 1 s, and a member that replies in that time is never marked as slow.

## Fix

The reader needs only the third member's records, which are in memory. The slow requests were those that also asked it for pages. After the hedge delay,
the reader now replaces such a request by one for the records, and fetches the pages from another member. It still awaits all three records.

Rejected: marking the member as slow would skip it, and a dead holder's write that only it holds could then appear after a read.

Cost: up to three more requests for such a read.

## Test

`tests/bugs/history/leaderless_reader_awaits_slow_disk.py`: 20 of 20 reads waited before, and none after.
