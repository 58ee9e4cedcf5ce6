# Golden tests and fuzzing of the wire format

postcard has no field tags, so swapping two fields changes the format silently.

| Source of sample messages | Assessment (reasoning) |
| --- | --- |
| Written out for each method | About 60 methods, and a new variant is easily left out |
| `serde-reflection` | Identifies types by name, and the replies use many instances of `Result` and `Vote` |
| A `Deserializer` that generates values | Chosen: it reaches every variant and needs no derive in the product |

The golden file has one hash per request and reply, over 2,000 samples and the field and variant names.

Generated requests mostly fail the epoch check, so the handler fuzzer prefers the latest real request
of each method, taken from a running cluster, and replaces its integers. It sends a mutation only if it
still decodes. The first 150 seeds found nothing. 4,000 more, of 200 requests each, found two faults:

- `LocateBlock` visited every layer identifier up to the head, so a large one stalled the node.
- `RestoreState` accepted a state whose next node identifier overflowed, which panicked the
  controller's state machine at the next registration.

A later run found a third: a node whose map conflicted with the receiver's repeated a completed offer
without delay. It now counts as failed and backs off.

The Raft methods (150 to 161) have no golden hash, and their handlers, `RemoveController` and
`RequestCertificate` are not fuzzed: they do not run on the virtual clock. The store's fuzzer corrupts
pages without repairing checksums, so it tests the detection of damage and not the decoding behind it.
