# Merging and transferring absence floors in batches

## Problem

A node's floors are a matrix of volumes and groups: 1,000 by 32,768 on six nodes with the default group count. Its journal has space for 32,768 single floors.
These operations visited each element, with a request or a journal entry for it. Tests with 256 groups never showed that.

| Operation | Before | Now |
| --- | --- | --- |
| Merging one volume | Two requests for each group | One paged request per partner, shared by up to 1,024 volumes |
| Joining one group | A request per member with every volume's floor, and an entry for each that differs from the joining node's | One request per member and batch, and one entry |
| A discard or block status of 1 GiB | 2,048 `RaiseFloor` requests and 1,024 certificates; for a discard also 2,048 `CheckReboot` requests | One `RaiseFloors` per member, and one certificate and check per replica set |
| Leaving one group, and each start for each foreign group | A pass over all volumes | One pass over the stored floors for all groups |

It caused [failed reads](bugs/floors-exhausted-by-many-volumes.md) and [a stalled replacement](bugs/floors-stall-replacement.md), which have the measurements.

## Merges

A merge excludes every local group that it has not listed, and keeps the single floors of those. It adds none, so it always fits.
A request that finds no space, or 1,024 listings in flight, has its volume merged first and waits for that.

Safety is that of a single floor (R5), for each pair of a listed group and a listed volume:

| A floor needs | In a merge |
| --- | --- |
| A partner that votes in the group's epoch, and has the floor's epoch as its fence | It checks both for every page, in the step that reads the page. One refusal removes the group from that partner's result, and the volume from the whole merge |
| That partner's fence and entries are durable | It waits for the journal and the listed keys |
| An entry here for each listed key, with the partner's committed records | The same function installs them, while this node votes in that epoch. A refusal of the store removes the group |
| Unchanged epochs here when the floor is stored | They are checked in the step that appends it |
| No other floor changes | Unlisted groups are excluded, also those that the node is joining. A group that it joins later is cleared |

Sets of excluded groups are no longer refused: a set is smaller than the exceptions that replaced it. Beyond a sixteenth of the snapshot area, the node merges all volumes again.
A set then remains only if some group has had no partner since it was stored. The next such pass needs twice the remaining size, so sets that must stay cause no loop.

## Joins

R8 had D take the higher floor of A and B. It now omits a floor F that the fences of both had reached before their listings.

1. A floor is a vote for the initial value. Without it, D reports the same value under ballot 0. That differs only for a key on which some member of the new set can report a record below F.
2. If A or B has an entry for the key, D stores one too. It merges their states with both floors, as before, so a dead writer's record on B still loses against A's floor.
3. Otherwise neither has an entry, and A, B and D all have a durable fence of at least F. So none accepts a ballot below F, and repair and adoption have no source for one. C's copies leave with C.
4. A restore of A or B to before that fence is detected. Each promises the activation later, with its position on its witnesses or on D, and gives no promise after a restart.
5. A reader that needs D's floor asks D to raise it, as on any member that has none.

If a fence is lower, D stores the floor as before. That lasts about one heartbeat, and only then can a join lack floor space.
D's own defaults would cover the group without any listing, so D clears them: one journal entry adds the group to every excluded set. A group's rebuild does the same, where it stored an exception for each volume.

## Listings of a client

`RaiseFloors` raises each floor as `RaiseFloor` does, and casts one vote, whose position covers them all. It is reported to the partners of each group.
A certificate depends only on the two positions, and the check for reboots only on the voter, the volume and the group's members. So the client does both once for all groups that share those.

## Options

| Option (reasoning) | Objection |
| --- | --- |
| A larger limit | The matrix of 3,000 volumes takes 24 MB even as bits |
| D keeps its own default for a joined group if both fences have reached it | Safe, and saves later listings, but it needs a second argument. After a replacement all three members answer, and reads need no floor |
| D merges each volume before it joins | The repair would again wait for floors |
| Skip groups with equal digests in a merge | Digests omit commit marks, which decide whether a lower layer is hidden. Small volumes would gain nothing |
| One fence vector per group, raised for all volumes at once | The smallest state, but a new format and rule beside the old one until the upgrade is finalized |

## Limits

- At cluster version 4, a merge takes a request per group and a join stores each floor. Requests wait for their merge there too.
- A merge lists all keys of its volumes. A request that finds no space waits for that, but merging starts at half of the limit.
- A merge skips suspected partners. The mutant of that clause was deleted, because its test passes without it at both versions. By reading, the test had detected only that no group was excluded.

## Runs

All used a debug build on a machine with a load of about 100 on 32 cores, so the times are upper bounds.

| Run | Result |
| --- | --- |
| 100 guests that trim 1 GiB each | 17 trims per second and at most 8 s with batched merges alone; about 100 and 3 s with `RaiseFloors` |
| 1,000 such guests | No error; at most 12 s |
| The stalled replacement with 3,000 volumes, three times | Two completed, in 70 and 125 s. The third stopped for 40 s with 7,254 groups left, and then 32,140 lacked a member. Its logs were lost, and the cause is unknown. Three quarters of a node's time went to testing each volume's floor for each group, which now tests the excluded sets instead. That change was not timed |
| `qblock-faults local` with 65,536 groups for 90 s: the default faults, reboots and outages | Passed |
| 400 fixed and 700 fresh schedules | Passed |
