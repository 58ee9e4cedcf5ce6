# Lost clients

## Problem

A gateway knows a TCP client only by its address. Three mechanisms tracked such a client after its connection had ended: the previous process's files, a list of
reset clients in memory, and the controllers' records. Each took some other connection from the address for the reconnection, or had no end at all.
Six bugs came from that, in both directions.

## Decision

One durable record for each address and target (`lost_clients.rs`). It replaces the list in memory.

| Event | Effect |
| --- | --- |
| A timeout, a reset, or the end of the gateway's process | Creates the record |
| A close without `NBD_CMD_DISC`, by a writer that can be QEMU | Creates a record that does not refuse a reused name |
| A connection from the address writes for the first time, after the old one's last acknowledgement | Ends it, or keeps it from being created |
| `volume unlock` after the loss | Ends it |
| Any other connection, or a restart | None |

While it exists, the address gets errors for another target of that name, and cannot write after another gateway's attachment unless a transfer names this gateway.

A write counts because it is the guest's or its replacement's. A gateway does not fence two of its own clients from each other, so a returning guest can overwrite that write anyway.
The controllers end their record on the same evidence. On a multi-attach volume, whose writers coexist, only an unlock counts.

The entry's `unlock_count` dates an unlock. A client of an ended process has the count of its open, so the entry also has `sessions_open_at_unlock`: if its session is there,
the unlock preceded the loss or was for another gateway.

| Rejected option | Reason |
| --- | --- |
| A record in the controllers for each close without `NBD_CMD_DISC` | It cannot be limited to an address, and its commit would race with the next command |
| Date the unlock by its revision | After a restore of the whole cluster, no unlock would apply for a long time |
| Count a reading connection that ends with `NBD_CMD_DISC` | `qemu-img info` is one |

## Cost

- A client that reconnects after a reset or restart and never writes keeps its record, as does every client of a snapshot or multi-attach volume. The reuse of its export's name needs `volume unlock`.
- After a TCP guest was killed and the volume was written elsewhere, a guest that starts at its address without a transfer needs `volume unlock`.
- A gateway that is down from an unlock until the volume's deletion needs an unlock of the new volume.

## What remains

A stale guest can write while a transfer to its gateway is pending, if the controllers have no record of it. The migrating guest has the same address and sends the same bytes.
