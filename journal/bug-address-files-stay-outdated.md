# Address files stay outdated

Found by an independent model-run test of 965defd.

## Symptom

After one failed write, the address files stay outdated.

## State

Open. No fix has been attempted.

## Test

`tests/bugs/access/address_files_stay_outdated.py`.
