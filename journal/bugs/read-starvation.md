# Read starvation

Found by an independent model-run test of 965defd.

## Symptom

A guest overwrote one page at queue depth 1. A gateway with 10 ms of added delay read another page of that block, and got `EIO`
after 60 s with all nodes up.

## Cause

The second phase of a read names one version: it fetches it, or writes it back. A member drops a version when its successor commits,
and rejects its ballot earlier. If the writer's round trip is the shorter one, every attempt fails that way. One such block also
repeated the other 15 of its stripe.

## Fix

The highest ballot in the first majority is at least that of anything committed before the read. Every committed record at or above it
was thus the latest at some instant of the read. When the second phase fails or exceeds the hedge delay, the reader sends
`ReadCommitted` to the voters (`quorum/src/successor.rs`). Each returns its committed record with the pages in one step, also below
a pending version. The reader takes the first that is stable (R5), from the same epochs, and not below the bound in layer and
ballot. A writer that overtook the read has committed that version and marked it on a majority, and further writes only raise it.

Asking every voter for pages in a retry was rejected by reasoning: the highest record can be pending, and its write-back is then
overtaken too. A whole block for a patch (`build_whole_block`) is also fetched by version, but under the writer's own block lock.

The new method changed the wire fuzzer's draws, which then overflowed the sum of a reported latency histogram. That is fixed too.

## Tests

`racing_reads` in the simulator's client tests (both failed before the fix), `read_rules` in the protocol crate, and
`tests/bugs/history/read_starvation.py`.

## Cost

A new method in wire format 4. An overtaken block takes up to one more round trip, in which up to three members send its pages.
