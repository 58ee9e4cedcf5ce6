# Export fails without hard links

Found by an independent model-run test of the operator's tools.

## Symptom

On a filesystem with neither hard links nor `RENAME_NOREPLACE`, an export to a new file failed at its end and deleted the image.

## Cause and fix

The fix of [the overwritten file](export-overwrites-new-file.md) introduced it: its rename needs one of the two. If that
rename fails, the export creates the file with `O_EXCL` and renames the image over it.

The first fix only checked that the path was absent, and replaced a file that appeared directly afterwards. On any filesystem it also replaced a file that had appeared
during the export and was still empty, and two exports could both replace one empty file. Now only an empty file from before the start is replaced, under a lock on it.

## Cost

On such a filesystem, a crash between the two calls leaves an empty file, which the next export replaces. An empty file that another process has locked needs `--force`.

## Test

`tests/bugs/backup/export_fails_without_hard_links.py` and `export_replaces_file_without_hard_links.py`; the tests of `image/writer.rs`.
