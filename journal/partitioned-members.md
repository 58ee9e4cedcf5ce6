# Reads while two members cannot reach each other

## Problem

Promise 3 says that a block is readable whenever the client reaches two members. With B down and no link
between A and C, reads got `EIO`. The simulator never saw it, because its availability check healed the
network first. The design review found two cases. Listing every call that a vote can wait for gave four:

| A member needs another node | For |
| --- | --- |
| Before it raises an absence floor | The partner's keys (R5) |
| After a restart | The partner's witness of its log (R9) |
| When a change lost its joining node and a voter | The Paxos round that aborts the change |
| When a gateway pushes a snapshot deletion, a revert or a changed replica set | A confirmation, because gateways may not cause drops |

## Options

| Option | Result |
| --- | --- |
| Resolve the one key instead of raising a floor | Covers the first case only, and stores a row per read, which a full node refuses |
| The reader relays each exchange: the listing, the witness, the abort | Three new protocols to keep equal to the direct ones. The node would have to believe a gateway about rollbacks and outcomes, and the fourth case cannot work that way at all. The next rule that calls a partner would reopen the fault |
| A restarted member votes without a comparison if no partner answers | Weakens rollback detection. Rejected |
| Tunnel TLS through the gateway | Needs an ordered, lossless stream, and the simulator's links are neither |
| The gateway carries signed frames (chosen) | One mechanism below every node-to-node call. No rule changes |

A link may already lose, repeat and reorder frames, so a relay needs no sequence numbers: a mailbox per relay
on the node, and a long poll by the gateway. Each packet is signed with the node's certificate key. The gateway
can read the frames, as it can all blocks, but cannot forge one. Each end of a link has a random identifier,
so a delayed comparison cannot reach a restarted node and count there.

A client relays only for 10 s after a failed quorum, a node prefers a direct connection, and a relayed link
closes after 30 s. A healthy cluster sends nothing for it.

## What failed

The abort still hung at first. Its calls give up after 1 s, before the connection's own timeout, so the silent
connection was never closed, and only a new connection can use the relay. A node now calls its partners while a
relay is on offer.

Two tests of write-back had separated the nodes to keep them from resolving a record, and the relay defeated
that. They now also drop relayed packets.

## Result

Half of the simulator's availability checks now drop all traffic between nodes, with the controllers and one node
down. In 4,000 schedules 1,291 checks did so, and none failed. Each of the four cases has a directed test.

The relay carries no traffic to controllers, so it did not cover an entry that only they and the gateway know.
[Signed updates](signed-entries.md) do, and have replaced the confirmation of the fourth case.

## A copy of a node's directory

The copy and the original each took the other's log position for proof of a rollback, and registered again
without end.

| Option | Result |
| --- | --- |
| The controllers refuse a registration until the old incarnation has been silent for 5 s | Delays every rejoin, and shows the node as down meanwhile |
| They remember displaced processes | A delayed heartbeat of a dead process looks like a duplicate, and a new leader remembers nothing |
| The process calls the address in the cluster map first (chosen) | An answer under its own name with another boot identifier is proof, with no timer. It costs one call per registration or change of address |

Two such processes that reach the controllers but not each other still displace each other until they do.
