# Failed export completes pipe

Found by an independent model-run test of 965defd.

## Symptom

A failed export still sends every byte, so an import from its pipe accepts a mixed image.

## State

Fixed. An export checks its consistency before it sends the last byte, not after. The cost is not measured, and no independent test has examined the fix.

## Test

`tests/bugs/backup/failed_export_completes_pipe.py`.
