# Rollback hidden by restarts

Found by a model-run review of the code of 965defd. It was not shown on real processes.

## Symptom

A restored node that restarts 256 times before a witness reaches it votes with its old disk. A controller needs 32 restarts.

## Cause

Both keep a bounded list of their boots, and accepted any witness from before that list.

## Fix

Sequences increase across boots, so such a witness must not exceed the sequence of the oldest listed boot. A rollback still
passed if the forgotten boots had written as much as was lost, which 300 restarts do in the simulator.

Such a position now confirms no start of a node. An unconfirmed start with a full list reports an additional first boot that matches no position, so a holder keeps what it has stored.
The node's own check lacks that boot, so it keeps its incarnation. No message changes, and a holder of 0.3.0 behaves alike.

| Rejected by reasoning | Why |
| --- | --- |
| The position ends the incarnation | Two intact members in a restart loop would lose their group |
| Keep every boot since the last confirmation | The list is in each report and in the journal, and would have no bound |

A controller is unchanged. To it, a forgotten boot equals a witness that is down, which it tolerates: after a reboot it is unconfirmed, so
[the nodes confirm the leader's state](rolled-back-controllers-reuse-volume-id.md). That is by reading.

## Cost

A rebooted node that starts 256 times without reaching its position holders needs `qblock node confirm`.

## Test

`waits_after_restore_and_more_restarts_than_it_lists` and `votes_after_more_restarts_than_it_lists_once_its_start_is_confirmed` in the simulator;
`detects_rollback_after_more_boots_than_it_keeps` and `reports_position_as_lost_only_outside_the_boot_history`.
