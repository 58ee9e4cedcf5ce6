# Credits on the node

## Problem

A write takes one round trip only if the gateway holds reservations in advance (R2). Each credit is a
real slot. At 94% full, a 256 MiB node has about 118 slots left below the write limit, to be shared
by every gateway. A paused gateway must not keep them. This entry is reasoning, checked by the tests
in `crates/qblock-node/tests/requests`.

## How many to grant

| Option | Consequence |
| --- | --- |
| A fixed window per connection | A few dozen idle connections fill a small node. |
| Free space divided by the number of connections | Connections that only read dilute the share of the few writers. |
| A quarter of the slots that the connection could get, up to its request | Built. No count of writers is needed, the total converges below the free space, and each refill applies the current limit. |

The last 32 slots are never granted, so staged writes always find them. Tested: at 94% of 256 MiB,
one connection's credits cover 20 successive 1 MiB overwrites.

## How to take them back

| Option | Consequence |
| --- | --- |
| Let credits expire silently | The client still relies on them. Its accept can then be refused for space after another block of the request was accepted, which R2 forbids. |
| A recall message | Built later, as a long poll that a client keeps open while it has credits. A paused client does not answer, so a timeout is needed as well. |
| Close the connection | Built first. Credits already end with their connection, and the client already handles that. |

Since R15 a closed connection's slots must be retained, which [stalled writes](write-back-space.md#stalls).
A refusal for space therefore recalls all credits. The node closes a connection only if it has ignored
that for 1 s and has had no grant for 2 s.

A live client returns idle credits by itself, but the simulator showed that it
cannot return a grant that it never received. Credits unused for 16 s are therefore always revoked.

## Wrong guesses

- The first design freed the slots of spent credits when the request that reported them ended. A
  client spends the credits of all stripes before it sends the first, and messages can be reordered,
  so later accepts lost their reservation. Spent slots now wait in a pool for 2 s.
- "ReclamationForecast is expected" first counted all reserved slots. A request larger than the free space then
  counted its own staged blocks, and would have waited for its whole timeout before `ENOSPC`.
- A patch that is refused for lack of its base keeps its slot, because the whole block follows.
