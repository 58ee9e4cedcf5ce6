# Refused writes stall other volumes

Found by an independent model-run test of the core; 965defd has the same cause.

## Symptom

On a full cluster, one guest's refused writes, half overwrite and half new, delayed each overwrite of another volume by 3 s.

## Cause

A node judges each stripe alone. The stripe that fitted kept its precedence for the overwrite share, although the other could not succeed.

## Fix

After a refusal for which no node expects space, the client asks for no precedence.

## Cost

None is known.

## Test

`outages::overwrites_block_on_full_cluster_while_partly_new_write_of_other_volume_is_refused`.
