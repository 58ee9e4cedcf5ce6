# What the simulator found

Seeds depend on the commit, so each defect has a directed test instead. The longest run so far had
670,249 schedules shortly after 7e08b5b: 666,445 passed, 3,782 ended at the rollback detection limit
and 22 failed. Seven of those were defects 4 to 7, and the other 15 were limits or errors of the
checks. Defects 1 to 3 appeared in earlier runs.

## Defects in the product

| | Defect | Frequency | Fix |
| --- | --- | --- | --- |
| 1 | A duplicated request obtained a credit grant that its client never saw, so the slots stayed reserved until another request lacked space. | 6 of 3,000 | Nodes revoke idle credits even if they have space. |
| 2 | An empty store allocated no slots. If another program filled the filesystem first, the node had no write-back share, and reads failed with one other member down (promise 3). | 1 of 8,000 | A new store allocates both shares: 4 MiB more per idle node. |
| 3 | The bound on blocks that a full member misses ignored a member that was down, and overwrites of blocks that it had never stored (promise 3). | 1 of 8,000 | A per-client flag at first; the holders now enforce the bound. |
| 4 | A writer repeated a version above a resolution that had chosen the absent record. The store reused the old slot, and the resolution's late commit mark freed it after the vote. A write could be acknowledged with one copy (R1). | 3 of 670,000 | The store ignores that commit while the slot is in use. |
| 5 | A joining node was activated without a payload that a remaining member held below a pending record (R8). | 2 of 670,000 | It asks both remaining members for the version. |
| 6 | Failed writes released their share of the bound in defect 3 while their blocks were still pending (promise 3). | 1 of 670,000 | The bound on the holders, whose wait has a deadline. |
| 7 | A member confirmed a purge before the tombstone's commit mark was durable. After a crash it listed the old payload as committed predecessor, and the members that had purged copied it: discarded data returned (promise 2, R10). | 1 of 670,000 | Confirmation waits for durable commit marks. |

Defects 4 and 7 share a cause: a commit mark was treated as harmless because it is true. It is true,
but applying it late or losing it changes which payload a node keeps.

## Errors in the checks

- The search never released an initial value that no read returned, so writes to clones failed. The
  brute-force comparison had no initial values.
- A node ran for one more step after its disk lost power, and flagged intact payload as damaged.
- A node marks its own record committed when a partner has the same ballot, before that record is
  durable. Nothing is reported until it is, so only durable commits count as required now.
- A purge can remove a record while a reply that lists it waits for a sync.
- Two overlapping rollbacks could restore the newer state, and the final deletion could fail a running write.
- Schedules that require rollback detection restarted a node before the only witness, a gateway, had
  noticed the power loss. They now wait for that. The window is real: it is part of R9's limit.
- One history of 162 requests exceeded the search limit. It is undecided. Synthetic histories of 100
  mostly concurrent requests did not reproduce it in 2,000 attempts.
