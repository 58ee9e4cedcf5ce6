# Import accepts archives

Found by an independent model-run test of 965defd.

## Symptom

Import takes pzstd, LZMA and fixed VHD files for raw images.

## Cause and fix

Only some leading signatures were known. Skippable zstd frames, LZMA, lzip, 7z and the footer of a fixed VHD are now refused
too. A stream's footer cannot be read in advance, so a fixed VHD from a pipe is refused at its end, and the volume is deleted.

## Cost

A raw image that contains one of these signatures at its position is refused too.

## Test

`tests/bugs/backup/import_accepts_archives.py`; `tests/bugs/recovery/import_accepts_more_archives.py` for the pipe;
`refuses_real_archives_but_imports_real_filesystem` for `ar` and unusual `.lzma` files.
