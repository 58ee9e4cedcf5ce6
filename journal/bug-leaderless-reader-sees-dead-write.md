# Leaderless reader sees dead write

Found by a model-run review of the journal of 965defd.

## Symptom

A gateway that reaches no leader reads a block from two members. The holder has died with an unacknowledged write on the third. That write later appears.
No acknowledged data is lost, and no read returns an older version.

## State

Open. These designs were examined, and none was built:

- Waiting for the third member breaks promise 3.
- A later reader that finds the write on one of two members must choose it, because the other copy of an acknowledged write can be on the third. So the first reader has to leave a promise
  on its two members that outranks the write.
- It does not know the write's sequence. A promise above the whole attach epoch would also stop a holder that is alive, which the reader cannot tell from a dead one, until the controllers return.
- A ballot with a generation per block, which a live holder could outrank, avoids that. It changes the disk format, and the promise needs a row for each unwritten block that is read, so reads
  of a full cluster would fail, against promise 3.

## Test

`tests/bugs/clients/leaderless_reader_sees_dead_write.py`, an expected failure.
