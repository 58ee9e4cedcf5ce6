# Flatten

## Problem

A golden image cannot be deleted while a clone inherits from it. The copy must run while the guest writes, survive the
death of any process, and never put an inherited block over a write or a discard.

## Where the copies go

The options were compared by reasoning.

| Option | Result |
| --- | --- |
| The holder copies into the head, under its block locks | It needs a job queue in the gateway, a second path for a detached volume, and a restart at each hand-over. The clone's snapshots still need the parent. The dirty bitmap marks every copied block |
| The command copies into the head, with a new conditional accept | The same for snapshots, and a second proposer competes with the guest for each key |
| The command copies into the clone's layer 0, which it seals first (chosen) | No guest writes there, so nothing has to be ordered. Every snapshot lies on layer 0, so one copy serves all. The dirty bitmap does not change |

A copy changes nothing that a reader sees. So it needs no progress record: a second run finds the copied blocks present
and skips them. A block is copied if the head or a snapshot has no record for it, and only the snapshots that lie on no
other snapshot need to be read.

Measured on three local nodes of a busy machine: the whole command took 1.19, 0.65 and 0.77 s for an idle clone of 128 MiB.

## What went wrong on the way

| Draft | Counterexample | Now |
| --- | --- | --- |
| Read the head, and skip what it has written | A snapshot is taken during the read, and the guest then overwrites the block. The snapshot loses it | The attach epoch is checked after the reads |
| Remove the parent without a new epoch | A slower flatten stores a block after the guest has discarded it and the tombstone was purged | The last step takes a new attach epoch |
| A snapshot's confirmed record is final | A gateway has cached "absent". Without the parent that reads as zeros | An absent record of a flattened volume is read again |
| A read of the parent cannot fail | The clone had no record, and the parent was deleted before its reply | The read starts again once the entry shows no parent |
| A read that succeeds is right | Found by the simulator, in 3 of a million schedules. The flatten ended during the read, and the tombstone that hid a parent's block was purged. The read fell through to the former parent, and returned discarded data | Every read starts again if the entry has lost its parent meanwhile |
| A volume that is not in the catalog was not flattened | Found by the simulator, in 1 of 1,134,000 schedules. A snapshot's read waited for another one while the flattened clone was deleted by force. It then trusted its cached "absent", and returned zeros | Such a record is read again, which fails |
| Each flatten numbers its own versions | Found by the simulator, in 1 of 2,500 schedules, with three flattens at once. A rejected write takes a higher ballot and keeps its version, so it replaced a committed version by a lower one. The content was the same, but repair and joins compare versions | All copies in one attach epoch have one version |

I had reasoned that equal content makes any order of versions harmless. It does for readers only.
