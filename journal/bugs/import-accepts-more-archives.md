# Import accepts more archives

Found by an independent model-run test of the operator's tools.

## Symptom and cause

Import took a legacy LZ4 file, a V7 tar archive and a fixed VHD from a pipe for raw images. The first signature was missing, the
second format has none, and only a file's footer was read.

## Fix

It recognizes that signature and the checksum of a tar header. It checks a stream's footer after the last byte, and then deletes the incomplete volume.

## Cost

A stream with such a footer is refused only after it has been written.

## Test

`tests/bugs/recovery/import_accepts_more_archives.py`.
