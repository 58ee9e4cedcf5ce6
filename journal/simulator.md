# Simulator and history checker

## Running the production code

The code is asynchronous, so each process is a tokio `LocalSet` on a paused clock: a pause stops
polling it and a crash drops it. An event loop over sans-I/O machines would be faster but would skip
the code that sequences them (reasoning, not built). The cost is tokio's 1 ms timer resolution.

The goal was 20 ms per schedule. Measured on a loaded machine: 34 ms of CPU (538,000 schedules in 304
CPU minutes), for about 8 s of virtual time. The profile is flat, with `memmove` first at 8%.

## Random faults were too weak

The first schedules passed almost at once, which suggested weak schedules rather than correct code.
To measure that, 21 conditions were removed from the product one at a time, in a build that was not kept.

| Removed condition | Independent faults, failures of 1,000 | With `PartialWrite`, of 1,500 |
| --- | --- | --- |
| Durability before a vote | 68 | not run |
| Last catch-up pass; both members in catch-up | 25; 16 | not run |
| Write-back | 19 | not run |
| Partner's keys before a floor; leaving member abstains | 8; 4 | not run |
| Joiner discards old entries; abort honors an accepted outcome; prepared ballot | 2 each | not run |
| Stable read | 4 | 29 |
| Absence floor | 0 | 8 |
| Own indeterminate write | 0 | 5 |
| Group epoch check | 0 | 3 |
| Durability before a read reply | 0 | 1 |

Seven were never detected in 1,500 schedules: promises and floors in catch-up, durability before an
activation, durable decision votes, blocked groups in the unclean pass, the refusal of unreachable
keys, and the unclean flag of a detach. Longer runs were not tried, so these need directed tests.

## The checker

A zone check per page is O(n log n), but zeros are not unique and it cannot see a torn block
(reasoning, not built). One exact search per block covers both. Its first version exceeded 2,000,000
states in 3 of 3,000 schedules, because an outage leaves dozens of requests concurrent. Three prunings
reduced that to 1 in 670,000: no step may fence an open request, no write may precede a request that
must end before the write's last reader starts, and unread writes go together with the write that
hides them. It agrees with brute force on 100,000 small histories.

A snapshot is a read at the seal, pinned between two attach epochs. Wall-clock intervals would be wrong
for it: a gateway that is not yet fenced can still add a write after the command has returned.
