# A slow partner blocks the start after a power loss

Found by an independent model-run test at the default group count.

## Symptom

Four nodes lost power, and one returned behind a link with a round trip of 600 ms. The other three did not vote for 80 s. With that node dead, they voted after 1 s.

## Cause

A start awaits the adoption from every partner that answers. That took one round trip for each 256 groups, even empty ones: 128 in series. Only silence ended the wait.

## Fix

A request holds 256 KiB of digests instead of 256 groups. All groups of a nearly empty node fit one.

Round trips still grow with the data, so the wait is also bounded. A partner that falls silent costs three call timeouts, or 15 s. The start now stops waiting after three
such intervals in which all partners together return fewer than ten listings per second. The adoption is then repeated in the background, and the partner counts after it.

| Option (reasoning) | Objection |
| --- | --- |
| Await only the comparison of positions | Witnesses would confirm two restored members before a healthy third has supplied their last second's writes |
| A fixed limit | Healthy nodes of 4 TB can list for minutes after a power loss under load, and would lose that protection |
| A rate for each partner | A hundred healthy partners share this node's thread, and would all seem slow |

## Safety

A partner whose adoption is abandoned is in the state of one whose listing has timed out: it does not count, and the records adopted so far stay. No rule for voting changes, so nothing changes within the fault model.
Beyond it, two members that are restored at once miss a write that the third has not supplied when both are confirmed, as the guarantees say. That can now also happen if the third answers, but that slowly.

Cost: that case. A slow partner can still delay a start by 15 to 20 s, whereas one that refuses connections costs 1 s.

## Test

In the simulator, `rollback::adopts_with_one_request_per_partner_if_groups_have_few_entries` and `awaits_slow_listings_no_longer_than_those_of_silent_partner`.
On real processes, `tests/bugs/floors/slow_partner_blocks_start_after_power_loss.py`.

The original script passes with a debug build on an overloaded machine: the read took 8, 6 and 5 s with round trips of 600, 900 and 2,000 ms.
