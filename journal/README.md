# Journal

Each entry records one design decision, measurement or review: the problem, the options, and what failed. It describes the code of its time;
[docs/](../docs) describes the present one. **Replaced** marks an entry whose mechanism no longer exists, and **partly replaced** names the part that does not.

The files in [bugs/](bugs) describe single bugs, and are not listed. [The known issues](../docs/known-issues.md) link to the open ones.

## Block protocol

- [block-protocol](block-protocol.md): Where records live, and why each key is a Paxos register.
- [lessons-from-other-systems](lessons-from-other-systems.md): What other systems do about quorums, garbage and full disks.
- [unclean-detach](unclean-detach.md): Pending records and absence floors after a writer's death.
- [floors-in-batches](floors-in-batches.md): Merging and transferring absence floors for many volumes and groups at once (R5, R8).
- [reserved-epoch](reserved-epoch.md): How a restarted gateway fences its previous process without a leader.
- [resolution-delay](resolution-delay.md): How long a node waits before it resolves a live writer's record.
- [partitioned-members](partitioned-members.md): Reads while two members cannot reach each other.
- [signed-entries](signed-entries.md): Entries that only a gateway knows reach the nodes with a signature.
- [client-write-path](client-write-path.md): Ordering, merging and the version cache of the client's writes. **Partly replaced:** the acknowledgement on the second vote, by [certificates](certificates.md).
- [read-copies](read-copies.md): Cached copies in the reader's rack, for boot storms.

## Rollbacks, rebuilds and restores

- [certificates](certificates.md): A decision needs three votes, or two with stored positions (R20).
- [reads-without-witnesses](reads-without-witnesses.md): What a read may do while the witnesses are unreachable.
- [positions-on-leader](positions-on-leader.md): The controllers store a position that silent witnesses cannot.
- [unchanged-blocks](unchanged-blocks.md): How a discard that sends no accept survives a restore.
- [outcome-of-a-change](outcome-of-a-change.md): Which outcomes of a replica set change need no witnesses, and the window in which reads wait.
- [confirming-a-start](confirming-a-start.md): When a restarted or rebooted node may vote (R9).
- [rollback-witnesses](rollback-witnesses.md): A timed wait for gateways and partners that hold a node's position. **Replaced** by [confirming-a-start](confirming-a-start.md) and [certificates](certificates.md).
- [losses](losses.md): Doubtful blocks give `EIO` after a group's rebuild (R21).
- [controller-recovery](controller-recovery.md): Controllers that lose their disks, and their rebuild from the nodes.
- [controller-database-checks](controller-database-checks.md): Damage and rollback of a controller's database.
- [two-revision-deletions](two-revision-deletions.md): Deletion intents, and `--abandon` in place of a forced rebuild (R22).
- [restore-starts-a-history](restore-starts-a-history.md): A restore of the whole cluster starts a new history (R23).

## Who may write

- [claims-in-the-catalog](claims-in-the-catalog.md): Attachment IDs and claims in the volume's entry (W1 to W9).
- [claims-in-the-gateway](claims-in-the-gateway.md): How the gateway and the client keep and report their claims.
- [idle-guests-by-bare-name](idle-guests-by-bare-name.md): What protects a guest that has no connection and no ID.
- [review-of-late-writes](review-of-late-writes.md): Which late, dropped and repeated writes no protocol can avoid.
- [attachments](attachments.md): The attach epoch, its hand-over and the unclean mark. **Partly replaced:** the protection after forced commands, by [claims-in-the-catalog](claims-in-the-catalog.md).
- [fences-and-open-volumes](fences-and-open-volumes.md): The fence precedes a snapshot or revert; open volumes and locks. **Partly replaced:** open records and locks, by [claims-in-the-catalog](claims-in-the-catalog.md); the replay of old commands, by [logged-effects](logged-effects.md).
- [clients-of-ended-sessions](clients-of-ended-sessions.md): A file per connection, and recognition of the client's process. **Replaced** by [claims-in-the-gateway](claims-in-the-gateway.md).
- [lost-clients](lost-clients.md): A durable record per lost TCP address. **Replaced** by [claims-in-the-gateway](claims-in-the-gateway.md).
- [transfers-without-a-source](transfers-without-a-source.md): When the libvirt hook may migrate a guest, and when its transfer ends.

## Space

- [credits](credits.md): Slots that a node reserves for gateways in advance (R2).
- [lasting-reservations](lasting-reservations.md): Why no timeout or restart ends a reservation (R2).
- [waiting-for-space](waiting-for-space.md): Fairness among writes that wait for space; a full record table. **Partly replaced:** space for overwrites after a snapshot's deletion, by [layer-overwrites](layer-overwrites.md).
- [write-back-space](write-back-space.md): Space for a reader's write-back on a full node. **Replaced** by [pending-limits](pending-limits.md).
- [pending-limits](pending-limits.md): Limits on a partner's unreplicated versions (R15).
- [row-grants](row-grants.md): Rows that a node keeps free for the keys that it misses (R16).
- [rows-and-slots](rows-and-slots.md): The record table and the slots share the quota.
- [layer-overwrites](layer-overwrites.md): Overwrites and discards on a full node after a snapshot's deletion.
- [missing-copies](missing-copies.md): Space that is kept for missing third copies (R18).
- [reclamation](reclamation.md): Freeing a deleted volume's copies without a scan.
- [pools](pools.md): Pool quotas, and the space of snapshots.
- [state-size-estimate](state-size-estimate.md): One estimate of the catalog's size for controllers and nodes.
- [prompt-refusals](prompt-refusals.md): Why writes waited for minutes on a full cluster, and what bounds the wait.

## Node and store

- [slots-or-segment-log](slots-or-segment-log.md): Fixed slots against a segment log, both built and measured.
- [node-store-log](node-store-log.md): The log, the record table and compaction.
- [node-store-memory-and-space](node-store-memory-and-space.md): The index, and files that follow the quota. **Partly replaced:** the index, by [large-node](large-node.md); the rows for tombstones, by [rows-and-slots](rows-and-slots.md).
- [large-node](large-node.md): Memory, restart time and stalls with 60 million copies.
- [patches-or-whole-blocks](patches-or-whole-blocks.md): When a small write is logged as a patch.
- [borrowed-log](borrowed-log.md): A log that grows into free slots.
- [torn-or-damaged](torn-or-damaged.md): Telling a torn write from a damaged one (R17). **Partly replaced:** silently giving up a damaged version after a lost disk, by [losses](losses.md).
- [row-digest](row-digest.md): Proving that the record table matches the log (R19).
- [unreadable-sectors](unreadable-sectors.md): A read error counts as an invalid page.
- [hung-disks](hung-disks.md): Detecting a disk that completes no I/O.
- [node-structure](node-structure.md): One owner for each piece of a node's state.

## Placement and repair

- [placement](placement.md): The initial placement of the groups.
- [group-count](group-count.md): The default number of groups.
- [replica-set-change](replica-set-change.md): Replacing one member of a replica set (R6 to R8). **Partly replaced:** its rollback detection, by [confirming-a-start](confirming-a-start.md); the reads after a rebuild, by [losses](losses.md).
- [relocation-planner](relocation-planner.md): How a node chooses which groups to move, and where (R13).
- [growth](growth.md): Balancing groups as well as bytes after nodes are added, with few replica sets.
- [repair](repair.md): Finding and copying the writes that a member has missed.
- [repair-pacing](repair-pacing.md): The pace of a replacement under client load.
- [missed-copies](missed-copies.md): Why a healthy cluster at saturation missed third copies.

## Controllers, formats and security

- [state-distribution](state-distribution.md): How nodes and gateways receive the cluster state. **Partly replaced:** the nodes' positions in the controllers, by [confirming-a-start](confirming-a-start.md).
- [leader-relay](leader-relay.md): Reaching the leader through a follower.
- [logged-effects](logged-effects.md): The Raft log holds effects, not commands. **Partly replaced:** whole volume entries, by [catalog-deltas](catalog-deltas.md).
- [catalog-deltas](catalog-deltas.md): Updates and logs omit a volume's unchanged snapshots; the catalog's limit is a size.
- [tagged-encoding](tagged-encoding.md): A field mask before each stored struct.
- [api-and-operators](api-and-operators.md): Where an operator's limits are enforced, repeated HTTP requests, and the libvirt hook.
- [access-control](access-control.md): Revocation, enrollment and renewal of certificates.
- [controller-elections](controller-elections.md): Elections on slow disks, and leaders that cannot serve.
- [cluster-version-5](cluster-version-5.md): What waits for the finalization of an upgrade from 0.3.0.

## Volume features and tools

- [data-protection](data-protection.md): Snapshot streams, schedules, the trash and mirroring, as clients of the cluster.
- [nbd-gateway](nbd-gateway.md): The NBD server's threads and connections, resent requests, import and export.
- [gateway-reload](gateway-reload.md): Replacing a gateway's executable under its connections; online growth; the test-only next version.
- [flatten](flatten.md): Copying a clone's inherited blocks while its guest writes.
- [dirty-bitmaps](dirty-bitmaps.md): Listing the changed blocks between two snapshots.
- [many-snapshots](many-snapshots.md): A request's cost with many snapshots, volumes and groups.
- [monitoring](monitoring.md): One monitor for the whole cluster.
- [local-launcher](local-launcher.md): The local cluster's addresses and processes, and `fsck`.
- [mirror-terms](mirror-terms.md): Terms and handovers decide which site has the latest content.

## Flow control

- [flow-control](flow-control.md): Windows per volume and per connection.
- [standing-queues](standing-queues.md): Windows that cost nothing without a standing queue.
- [waits-behind-slow-members](waits-behind-slow-members.md): The order of third copies and required requests, and a gateway's memory under overload.
- [needed-slow-member](needed-slow-member.md): Writes that need a slow member after a machine's loss.
- [silent-members](silent-members.md): A search for requests that wait for a silent member although two others answer.
- [lagging-member](lagging-member.md): Commit marks and a backlog limit for a lagging member. **Partly replaced:** the backlog limit, by [flow-control](flow-control.md).
- [write-pacing](write-pacing.md): Sending a large write in consecutive parts. **Replaced** by [flow-control](flow-control.md).

## Speed

- [rpc-transport](rpc-transport.md): The RPC layer, its TLS records and its boundary with the simulator.
- [write-path](write-path.md): The node's write path and its roofline.
- [write-latency](write-latency.md): Where a write's time goes, and huge pages.
- [write-trace](write-trace.md): The stages of a healthy write, typical and slowest, and what delays single nodes.
- [deferred-write-back](deferred-write-back.md): The tail near saturation, write-back that waits for a congested disk, and the attempts that failed.
- [disk-tail](disk-tail.md): The disk's share of the p99, and scheduling changes that did not help.
- [disk-time](disk-time.md): The device's limits, the product's share of them, and a log that was half its size. **Partly replaced:** the rule for a lone block, by [depth-one](depth-one.md).
- [write-back-requests](write-back-requests.md): A model of designs with fewer write-back requests, none of which was built.
- [first-writes](first-writes.md): Short first writes to slots, against the stalls of a host's page cache, and their cost to an import.
- [depth-one](depth-one.md): The stages of a lone write, polling that paused, and a block that follows its frame.
- [disk-bytes-and-passes](disk-bytes-and-passes.md): A `stat` that cost each frame a pass, cheaper proofs, further layouts, and nodes of 2 GiB.
- [cpu-and-wake-ups](cpu-and-wake-ups.md): The first CPU profiles, wake-ups and the read path.
- [copies-and-polling](copies-and-polling.md): Memory copies, page faults and busy polling.
- [request-path](request-path.md): The CPU floor of a request, and running it to completion.
- [gateway-path](gateway-path.md): The gateway's request path, driven by replies.
- [read-ahead](read-ahead.md): Prefetches for sequential readers, confirmed at each request.
- [one-volume-on-several-cores](one-volume-on-several-cores.md): Further threads for the copies and ciphers of one reading volume.
- [transport-costs](transport-costs.md): Faster page checksums, when the network thread pays, and why fewer copies and allocations did not.
- [where-the-cpu-time-goes](where-the-cpu-time-goes.md): The CPU time of a write by stage, and why the node stays one thread.
- [closed-loop-writes](closed-loop-writes.md): Why large writes, imports and 4 KiB writes were slower than in 0.2.0, and the release profile.
- [paced-writes](paced-writes.md): Sending large writes in parts, and why that first showed no gain.
- [third-vote](third-vote.md): How long a write waits for its third vote, and the round that replaces it.
- [witness-round](witness-round.md): What certificates cost on separate machines, and the wait and witnesses by each host's latency.
- [packets-per-request](packets-per-request.md): The packets, syncs and wake-ups of one request in a large cluster.
- [background-work](background-work.md): What a node's periodic tasks and its partners' calls cost.
- [expansion-order](expansion-order.md): Which pending patches a node expands into whole blocks.
- [two-vote-latency](two-vote-latency.md): Why a write with two votes needs two syncs in series, and what each costs.
- [node-footprint](node-footprint.md): CPU time and memory of a lightly loaded node.

## Measurements

- [baseline](baseline.md): The first working commit, and the gains since.
- [results-of-0.1](results-of-0.1.md): Release 0.1.0 against its targets and Ceph.
- [results-of-0.2](results-of-0.2.md): Release 0.2.0 against 0.1.0.
- [results-of-0.3](results-of-0.3.md): Release 0.3.0 against 0.2.0 and Ceph.
- [results-of-0.4](results-of-0.4.md): Release 0.4.0 on one machine, and the obstacle for each target.
- [cost-of-fixes](cost-of-fixes.md): What the witness file's sync before each vote and the gateways' witness tables cost. **Partly replaced:** both mechanisms, by [certificates](certificates.md).
- [cost-of-certificates](cost-of-certificates.md): Latency, CPU time and disk requests with certificates, against 0.2.0.
- [node-size-and-host-cache](node-size-and-host-cache.md): Why the benchmark's nodes have 1 GiB, when the host's cache stalls the disk, and the main figure against 0.2.0 at that size.
- [position-reports](position-reports.md): Which holders receive a node's position, and what that costs in a large cluster.
- [node-handlers](node-handlers.md): What a node's handlers and background tasks add to a request.
- [scale](scale.md): The first runs with 1,000 nodes and 60 machines.
- [studio-run](studio-run.md): 600 nodes on 60 machines, against an echo service.
- [studio-time](studio-time.md): Where the time of the studio run goes, by phase and by machine.
- [full-size](full-size.md): Why 608 nodes were slower than in 0.2.0, what each change gained, and what stands in the way.

## Testing

- [simulator](simulator.md): Running the production code on a virtual clock; the history checker.
- [simulated-guests](simulated-guests.md): Simulating the gateway, its guests and Raft; named guards.
- [simulator-findings](simulator-findings.md): The defects that the simulator has found.
- [release-checks](release-checks.md): The schedules, upgrades, earlier examples and installations that checked 0.3.0.
- [mutation-checks](mutation-checks.md): Showing that the tests detect a missing rule. **Partly replaced:** many text anchors, by the guards of [simulated-guests](simulated-guests.md).
- [wire-fuzzing](wire-fuzzing.md): Golden tests and fuzzing of the wire format.
- [fault-testing](fault-testing.md): Faults on real processes, and the first audit.
- [tests-against-0.1](tests-against-0.1.md): Whether the regression tests fail on 0.1.0.
- [intermittent-failures](intermittent-failures.md): Causes of tests that failed intermittently.
- [repeated-rust-tests](repeated-rust-tests.md): Repeating the Rust tests under load.
- [intermittent-bug-scripts](intermittent-bug-scripts.md): Races in the bug scripts.

## Model-run audits and reviews

- [specification-audit](specification-audit.md): The code against the NBD specification, Linux I/O, openraft and rustls.
- [final-audit](final-audit.md): The promises of 0.1.0 and their evidence.
- [audit-of-0.2](audit-of-0.2.md): The promises of 0.2.0 and their evidence.
- [review-of-0.2](review-of-0.2.md): One write, one read and one drop of 0.2.0, traced through the code.
- [caveats-against-promises](caveats-against-promises.md): Whether the manual's caveats break a promise.
- [refused-write-audit](refused-write-audit.md): Whether a shortage of space can half apply a refused write.
- [operator-trial](operator-trial.md): Following the manual on separate machines.
- [review-of-final-test-changes](review-of-final-test-changes.md): The test changes between 9041da57 and 408f3343.
- [review-of-load-independent-tests](review-of-load-independent-tests.md): The changes that made tests independent of load.
- [review-of-0.3-test-changes](review-of-0.3-test-changes.md): The test changes and the upgrade of 0.3.0.
- [review-of-0.3](review-of-0.3.md): Attempts to refute the last protocol changes and the impossibility arguments of 0.3.0.
- [review-of-adoption-and-pacing](review-of-adoption-and-pacing.md): Attempts to refute the changes since 8c19da7f, and their changed tests.
- [review-of-release-test-changes](review-of-release-test-changes.md): The last test changes before 0.3.0.
- [review-of-0.4-test-changes](review-of-0.4-test-changes.md): Whether each test that 0.4.0 changed is as strict as before.
- [rank-1-review](rank-1-review.md): Each known way to lose data or answer wrongly, with its test, argument or remaining fix.
- [review-of-speed-changes](review-of-speed-changes.md): The rules and tests that changed with the work on speed and on the default size.
