# One volume on several cores

## Problem

Playback of 4K frames needs up to 1.7 GB/s from one volume. At 8c19da7f a cold sequential read gave 1.0 to 1.3 GB/s, over one connection or four.
All connections of a volume share one gateway thread, because its limits, claims and unresolved writes (R5) live there.

A profile of reads of 1 MiB at depth 16 over four connections, on tmpfs and a busy Xeon guest, at 1.3 GB/s:

| Thread | Share of a core | Largest parts |
| --- | --- | --- |
| The volume's worker | 97% | Writing NBD replies 50%, page checksums 23%, the read's logic 6% |
| Its one network thread | 70% | Receiving 33%, decrypting 25%, copying 21% |

## Options

| Option | Outcome |
| --- | --- |
| Serving a volume's reads on other workers | Not built. It moves the 6%, which are the hard part, and gains nothing on one connection |
| Writing large replies on the blocking pool | Chosen |
| More network threads | Chosen. One would be saturated at 1.9 GB/s |
| Hashing the pages on the network thread | Not built. The worker is no longer the limit |

A background write uses a duplicate of the socket, and the queue keeps its bytes until it has ended. Two users of the queue had assumed that a queued
byte is unsent: the probe of a TCP client, and the pause for a reload. Both now wait for that write. Connections with TLS still write on their worker.
