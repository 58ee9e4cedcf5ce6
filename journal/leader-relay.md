# Reaching the leader through a follower

## Problem

An independent model-run test dropped one link, from a gateway to the controllers' leader. A snapshot fenced the gateway, which could not attach again,
so each write got `EIO` after 60 s. Followers only named the leader. Every call to the leader had this fault, not only the attachment.

## Options

Only the last was built; the others are reasoning.

| Option | Verdict |
| --- | --- |
| The leader steps down | A second gateway with another failed link makes the leadership circle |
| A follower forwards single requests over a shared connection | The leader takes a closed connection for the end of a session, and a node's process for its connection. It would need both per request |
| Signed packets, as between nodes | Mailboxes, polls and a signature per frame protect against a relay that lies. A controller already holds the cluster state |
| A follower copies the frames of one connection to a link of its own | Chosen. No handler changes. The follower names the certificate that it has verified, and the leader checks roles and revocations for that name |

## When a client switches

A follower names a leader that has just failed a call, or whose poll is 0.5 s overdue. The client probes the leader for another 0.5 s, and then asks for the relay. It uses the relay only
if that opens before the probe's reply, so a leader that has merely stalled keeps its connections. The switch takes about 2 s, below the 4 s after which a holder is fenced.
The client probes the direct link every 5 to 10 s, and returns to it.

Nodes were not relayed at first, because every stall of the leader would make each open two more TLS connections. But one failed link then replaced all copies of a healthy node.
They now use the relay too. A heartbeat is no poll, so a node asks for it only after a failed call: it counts as down for a few seconds, and only a stall beyond the call timeout adds connections.
That load was not measured on a large cluster.

## Test

`leader_link::*` in the simulator, with the model of the log and with Raft; the unit tests in `rpc/src/controller_relay.rs`; `tests/bugs/transport/leader_link_stops_writes.py`.

## Cost

A relay passes on whole frames, so a client sees no progress while the follower receives a large state. A follower that is paused while it relays is a second fault: the client
needs a call timeout to leave it, and can be fenced meanwhile.
