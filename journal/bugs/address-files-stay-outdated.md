# Address files stay outdated

Found by an independent model-run test of 965defd.

## Symptom

After one failed write, the address files stay outdated.

## Cause and fix

The list of controllers changed in memory before its write, so a failed write was never repeated; that of the nodes had no retry.
Both are now repeated with each process report until they succeed. Writing the node addresses with every report was rejected:
a process with an old map would keep overwriting a newer file. No cost.

## Test

`tests/bugs/access/address_files_stay_outdated.py`.
