# Writes that need a slow member

## Problem

On 600 nodes, the longest write at the peak took 1.2 to 1.7 s after the loss of a machine. Some machines there lose up to 60% of their time to the hypervisor.

## Method

`experiments/slow-and-lost-hosts.patch` adds a simulator test that prints every call of the longest writes. Its run has 36 nodes on 9 hosts, and 96 clients with one request of the main mix in flight.
One host runs for 1 to 20 ms and pauses for 1 to 120 ms. After 3 s another host is cut off. Each row is one run with the same seed, and includes the rows above it.

| | Longest write before the loss, ms | After it: p99 | Longest |
| --- | --- | --- | --- |
| Before | 191 | 344 | 1,767 |
| Whole stripes, the idle path's window, and no wait for an overdue third vote | 177 | 245 | 703 |
| A lone request needs no window | 190 | 249 | 633 |

Without a slow host, the loss raised the longest write of a smaller run only from 41 to 66 ms. So no timeout causes these waits. The loss makes the slow member *required*, and every round trip to it can meet a pause.

## Causes

| Wait | Evidence | Now |
| --- | --- | --- |
| A paced write of 1 MiB has eight parts. The slow node's grant is below one part, so they took eight round trips | 1.4 s of the 1,767 ms | A stripe stays whole if a member's grant is under 512 KiB or its latency over 25 ms, unless the volume already waits for that member |
| With one request per second, each reply is an interval of the path window. One pause therefore counted as a standing queue, and left 256 KiB | Two parts per round trip | An interval in which the connection was idle does not lower the window |
| The wait for the third vote is at least as long as the second vote took, although the slow voter explains that time | 300 ms for the lost member | No wait if the third member's host is three times faster than both that time and the voter's host |
| A required request waited for the replies to its volume's third copies | 146 ms, and over 1 s in a more overloaded run | After 25 ms, a volume's only required write is sent beyond the windows, one at a time |

The first three changes were measured only together. The last one's gain is within the variation between runs; its test shows the mechanism.

## Rejected by argument

- **Required requests ignore the third copies in flight.** Every write is required when it is submitted, so nothing would limit the third copies.
- **The windows admit all parts of one write together.** That sends the same bytes as a whole stripe, in eight messages with up to eight certificates.

## What remains

The longest write is still 440 ms above that without a loss. It is three or four round trips to the slow member, of 100 to 380 ms each: the stage, the accept, a second phase (R15) and the positions.

Beside a node that pauses for 180 ms of every 200, each of those steps can likewise meet a pause. Two waits then push a step into the next pause: the 20 ms for a silent third member's reservation,
and the wait for the third vote of a member that has just fallen silent. The longest light write of such a run took 376 ms before these changes, and 377 after them, so the target of 200 ms is still missed.
