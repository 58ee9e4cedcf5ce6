# The clients of ended sessions

## Problem

A guest outlives its gateway's process, and reconnects with the same bytes as a new client. The controllers guessed its fate from what later
sessions of that gateway did with the volume. Each guess took another client for the guest in some history, or locked a gateway that had no guest.

## Decision

Only the gateway sees clients, so it reports their fate. It writes a file for every connection before it serves that (`client_files.rs`).
Its successor sends `ReportEndedSessions` with one state for each volume (`local_clients.rs`):

| State | Evidence | Effect on the ended session's record |
| --- | --- | --- |
| `Ended` | The files are complete, and each client's process has exited or has closed its new connection | It is not displaced, and an earlier displacement ends |
| `Reconnected` | A connection of that process or address was admitted | A transfer closes it |
| `Disconnected` | None | Any other gateway's attachment displaces it |
| `Running` | The client's process runs | It also survives another client's write |
| `Unobservable` | None, and the gateway cannot see the client's socket | It also refuses other gateways |

| Rejected option | Reason |
| --- | --- |
| Close the record when the client's process exits | That process can be a proxy's child or `nbd-client`, whose user remains |
| Identify loopback TCP clients through `/proc` | It would pass the tests and help no remote client |
| Count the close of a TCP reconnection as `Ended` | Another client of that address would lift a stale guest's displacement |
| A placeholder handle for TCP clients | The gateway does not learn which `volume unlock` should end it |

## Cost

A new connection waits for one file, on a hung system disk for 6 s. For a remote client that includes four syncs.
The files count as incomplete after a reboot, a failed write or a copy of the directory; the state is then at least `Disconnected`.
