# Stale page passes checksum

Found by an independent model-run test of 965defd.

## Symptom

With the other copy order, old pages that end in their own CRC-32C, as ext4's do, pass as current.

## State

Open. No fix has been attempted.

## Test

`tests/bugs/disks/stale_page_passes_checksum.py`.
