# Three disk faults from which a controller did not recover

Found by an independent model-run test.

| Symptom | Cause | Fix |
| --- | --- | --- |
| After one `EIO`, an idle controller stayed hung and logged nothing | Only a write that Raft waited for stopped the instance. The periodic probe dropped its error | Every failed transaction ends the instance. After `EIO` or `ENOSPC` the controller opens and verifies its database again, and after any other error it exits |
| A new controller never joined while the former leader's disk hung | That one cannot store the next term, so it still called itself the leader, and the new one asked it first | A probe's reply names its sender as the leader only while a majority answers it |
| One flipped bit of the header stopped the controller at every start | redb reads the format version before the checksum, and asked for an upgrade | No release has written an earlier redb format, so that error counts as damage |

## Cost

A controller no longer exits after `EIO`. It logs the error every 2 s, as it already did when the error preceded its start.

## Test

`write_error_leaves_idle_controller_hung.py` in `tests/bugs/controllers`, `admits_empty_controller_while_disk_of_former_leader_hangs` in the simulator, and `opens_database_or_reports_damage_after_bit_flip_in_header`.
