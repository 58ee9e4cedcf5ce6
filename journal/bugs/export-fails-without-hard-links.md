# Export fails without hard links

Found by an independent model-run test of the operator's tools.

## Symptom

On a filesystem with neither hard links nor `RENAME_NOREPLACE`, an export to a new file failed at its end and deleted the image.

## Cause and fix

The fix of [the overwritten file](export-overwrites-new-file.md) introduced it: its rename needs one of the two. If that
rename fails and the path is still absent, a plain rename follows. On such a filesystem, a file that appears between these two
calls is replaced.

## Cost

The race on such filesystems that the fix describes.

## Test

`tests/bugs/backup/export_fails_without_hard_links.py`.
