# Paused reader sees dead write

Found by two independent model-run tests of 965defd.

## Symptom

A dead gateway's write appeared after a read by a gateway that had only been paused, and could always reach the leader.

| Cause | Fix |
| --- | --- |
| The reader counted its own pause as the leader's silence, and skipped the check of the holder | `leader_contact.rs` detects a pause and restarts the silence. The first read after it fetches the catalog |
| The cached entry had no holder, and the read continued after the nodes had supplied one | A read that reveals an unchecked holder is repeated after the check |

A holder that dies during its first write, before the reader's poll and both other members have learned of the attachment, was [fixed later](reader-misses-holder.md).

## Cost

Without a leader, reads of a volume that another gateway holds wait up to 3 s again after each pause. A timer runs twice a second.

## Test

`tests/bugs/history/paused_reader_sees_dead_write.py` and `reader_misses_new_holder.py`; the three tests `fencing::hides_dead_holders_write_*`.
