# A wrong clock empties the trash

Found by an independent model-run test of the reports.

## Symptom and cause

A clock that was eight days ahead for 6 s, on the machine of the leader and the scheduler, purged a trash of seven days. So did a leader's clock that was behind at the deletion.
The expiry was one reading of a wall clock, compared with another. By reading, a restored cluster also purged its trash at once.

## Options

| Option | Result |
| --- | --- |
| Two readings some minutes apart | A clock stays wrong until someone notices, and the reading at the deletion remains single |
| A majority of the controllers' clocks | Needs a new message, and one wrong time server defeats it |
| Count the time on the leaders' monotonic clocks, as for maintenance holds | Chosen |

## Fix

A purge for expiry needs both the wall clock and a measured age of at least the retention (`service/trash_ages.rs`). The leader records the ages in a Raft table once a minute,
and only while an unexpired volume is in the trash. The key includes the deletion's revision, so a second deletion starts from zero.

The other readings of a wall clock delete nothing for good. A wrong leader names one snapshot wrongly, which retention counts like any other. Tokens and certificates can be issued again.

## Cost

Every error now keeps data longer: by the time without a leader, by up to a minute for each change of leader, and by a whole retention after a controller rebuild or an upgrade.
Under cluster version 4 the table cannot be stored, so each leader starts from zero. `trash purge` frees the space at any time.
A scheduler that is refused waits as long as the volume is overdue, up to an hour, so that a large trash does not flood the audit trail.
An independent test found that this delay outlasted a restoration, and kept the volume from its schedule. It now ends then (`tests/bugs/operator/restored_volume_gets_no_scheduled_snapshot.py`).

## Test

`trash::*` in the controller's tests.
