# A drain never ends while another node cannot write its `witness` file

Found by an independent model-run test of the operator's tools. It is open, and no fix was attempted.

## Symptom

With five nodes running and one credentials directory read-only, the drain of another node aborted and retried 21 groups for 90 s. It otherwise takes seconds.
`status` names the file, but gives a changed replica set or epoch as the drain's obstacle. I/O is not affected.

## Cause

By reading, `propose_activation` needs the certified promises of both remaining members, and that node cannot give one. The replacement of a dead node should wait too, which was not run.
The change could be deferred with its true reason, or the groups could leave that node as they leave a slow one.

## Test

`tests/bugs/open/drain_never_ends_beside_unwritable_witness_file.py` is an expected failure.
