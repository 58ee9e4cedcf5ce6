# Entries that only a gateway knows

## Problem

A node votes only under the epochs of the request, so it needs the entries that the gateway has. It refused those that permit a drop
until a controller or another node had confirmed them. If it reached nobody who knew them, reads got `EIO` although the gateway reached
both members, against promise 3. The release has the same rule. Four schedules show it, and each is now a test in the simulator:

| Only the gateway knows | Schedule |
| --- | --- |
| A snapshot's deletion | The nodes are cut off from the controllers and the command, and the volume is attached again |
| A revert | The same, from the moment after its first fence |
| The outcome of a change | The two nodes that decided it die, and so do the controllers |
| The partners' addresses | Both members restart on new addresses, and receive no reply to their heartbeats. Each needs the other for its rollback check |

The random availability check missed them, because its reader was a new gateway without controllers. That knows only what nodes know.

## Options

Only the last was built. The others are reasoning.

| Option | Objection |
| --- | --- |
| Relay the confirmation to the controllers | Fails again if they stop after the gateway has heard from them |
| Take a gateway's word | The least code, and a thief with a gateway's key can already overwrite any block. But one message could then delete all snapshots or move all groups, which only an administrator may |
| Accept a gateway's word only while no controller answers | A thief can make the controllers unavailable |
| Vote under the gateway's entry, and drop nothing until it is confirmed | Nodes pass entries on, so three stored types need a flag. Catch-up and purges also consult the catalog, and would skip what a forged entry hides |
| The node stores the new epoch with its old snapshots | That entry has no revision of its own. A rebuild could prefer it, and restore a snapshot whose blocks other nodes have dropped |
| A controller's signature in each entry | Members, not controllers, author the outcome of a change. 65,536 signatures add 4 MB to each node's journal, and the data of 0.1.0 has none |
| A message authentication code per entry | Needs a key that all nodes share and that survives the upgrade, a rebuild and a revocation |
| **The sender signs each update, and the client keeps it** | The client needs memory for them |

## The rule

Every update that a controller or node sends to a client carries its signature, with the key and code of the relay. The client keeps, for each
node, group and volume, the update that last supplied its current value. If a node is still behind after the plain push, and after any failed quorum, the
client asks the node for its versions, and sends the updates that hold the newer ones. The node calls nobody.

| Concern | Answer |
| --- | --- |
| Stored formats, data of 0.1.0 | Unchanged. Nodes and controllers store no signature, and sign what they hold when they send it |
| Replay | Merging keeps the newer entry. A node takes only nodes, groups and volumes from such an update, as from a partner |
| Renewal | The signature includes its certificate, which is valid for half a lifetime after the renewal. After a failed quorum the members sign the group's entries again |
| Revocation | A revoked signer counts until the node's state is complete up to the revocation. Before that it can be the only signer of an earlier entry |
| Controller rebuild | An update of the lost controllers has lower revisions than the rebuilt state. A node without a map ignores signed updates, because empty controllers may have given it another node's identifier |
| Clusters without TLS | There are none. The networks of the tests have signatures of their own |
| Memory | One update can stay for a single entry. After 4 MiB of them, the session's next poll fetches the whole state, which replaces them all |
| An update can be the whole state | One push runs per connection. The requests that wait then find nothing missing |
| Attachments and new snapshots | They permit no drop and at first needed no signature, which allowed [invented revisions](bugs/unbounded-revisions.md) |

## Cost

I assumed P-256 keys and 25 µs per signature, and was wrong: the certificate library's default is P-384. `bench load` with 3,000 volumes of 1 MiB, on six local
nodes and eight gateways, showed it. The machine was busy, and the two builds differ in other commits too, so only the share of samples isolates the signatures.

| Two runs each | Before | Signed, P-384 |
| --- | --- | --- |
| CPU time of the leader's thread, s | 2.9, 2.9 | 5.0, 5.9 |
| Its samples in public-key code and hashes | 2%, 1% | 47%, 46% |

Processes now get P-256 keys, which match the 128 bits of the key exchange and the cipher. Existing certificates keep their keys until their renewal.
Medians of 201 calls, one run each on the busy machine, under a P-384 authority:

| Key | Sign 200 bytes | Verify them | Sign 1.3 MB | Signature with its certificate |
| --- | --- | --- | --- | --- |
| P-384 | 126 µs | 588 µs | 3.4 ms | 632 bytes |
| P-256 | 32 µs | 392 µs | 1.1 ms | 570 bytes |

The leader answers at most 4,000 polls a second for a change, so their signatures take at most an eighth of its thread, or half with an old key.
Heartbeats are not signed, so the number of nodes does not matter. That is a calculation; 1,000 nodes were not run.

## Checks

A third of the simulator's availability checks now cut the nodes off from the controllers, delete a snapshot of each volume and raise its attach epoch. Only the new gateway
hears of it, and in half of them the controllers then stop. Without the signed push, the fixed schedules fail at seed 22.
With it, 3,000 fresh schedules had no failure and made 668 such checks.
