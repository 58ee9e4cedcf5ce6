# Many snapshots, volumes and groups on one thread

## Problem

With hourly snapshots that are deleted and daily ones that stay, a write took 38 ms of node CPU time at 365
snapshots. Each commit checked every lower layer of its block. Each check listed all layers again and compared
every snapshot with each of them.

## Options

| Option | Why not, or why |
| --- | --- |
| Check only at a key's first commit | Still quadratic once per block and snapshot, which is every write after a snapshot |
| Leave hidden layers to the background sweep | The sweep walks the whole volume, and an overwrite would need a slot for longer |
| Cache a table of visible layers per volume | Grows with the square of the snapshots, and must follow the catalog |
| Examine only what the commit can change (chosen) | A layer at or below the next snapshot of the chain is seen from there whatever lies above. Usually no layer remains |

Reachability now walks upwards from the layer to the first snapshot or hiding record, with a binary search in the
catalog entry and a range search in the index. A test compares it with the definition on every history of seven
layers. One run of the rotation on real processes: 0.22, 0.20, 0.16 and 0.23 ms per write at 1, 30, 100 and 365
snapshots, and reads of another volume stayed at 0.5 to 0.7 ms.

## The same kind elsewhere

Found by reading every loop of the node. Their gains were not measured separately.

| Step | Grew with | Now |
| --- | --- | --- |
| A read unpacked all layers of its block | Layers | Stops at the first committed record |
| A listing sorted all layers of a stripe for each page, also a page of 16 | Layers, squared for a sweep | Iterates in key order up to its limit |
| Counting merged layers sorted the snapshots, for all volumes in one step | Snapshots times volumes | A subtraction, and a yield per 1,024 volumes |
| Volume usage sorted all layers of all volumes | The catalog | One volume at a time, with yields |
| Selecting and comparing digests | Groups | 512 groups per step and request |
| Selecting 16 repairs examined every queued group | Groups | 256 groups per step, for a plan of 256 repairs |
| `fsck` and scrub sorted all groups for each group | Groups, squared | Step through the identifiers |

Steps that still grow, by estimate: a journal snapshot encodes the whole cluster state at once (several
milliseconds at 65,536 groups or a full catalog), and a heartbeat sums the layers of all volumes in pools
(about 1 ms at the catalog's limit).
