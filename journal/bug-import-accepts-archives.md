# Import accepts archives

Found by an independent model-run test of 965defd.

## Symptom

Import takes pzstd, LZMA and fixed VHD files for raw images.

## State

Open. No fix has been attempted.

## Test

`tests/bugs/backup/import_accepts_archives.py`.
