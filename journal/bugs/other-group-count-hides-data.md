# Other group count hides data

Found by an independent model-run test of 965defd.

## Symptom

Nodes with another `group_count` are accepted. After a drain most data gives `EIO`, with health `ok` and a clean `fsck`.

## Cause

A node took `group_count` from its `cluster.toml`, and nothing compared it with the cluster map. It filed the blocks that it
copied under other groups, where no request looks for them. Correcting the file made the store refuse its directory.

## Fix

The controllers refuse to register a node with another value. A node also stops if its stored map, or the first one that it
receives, has another number of groups. The store no longer compares
the value with its superblock: only the index in memory depends on it, so correcting the file recovers the blocks. On a cluster
that 965defd had drained onto three such nodes, `fsck` then counted all 512 blocks instead of 80, and all read correctly.

The first attempt (9cd4086) fetched the state before each first registration. It was undone because
`completes_overwrites_that_stay_pending_for_several_pending_timeouts` failed with it; that failure was not diagnosed.

## Cost

An existing node with a wrong value does not start until its file is corrected.

## Test

`tests/bugs/access/other_group_count_hides_data.py` and `refuses_other_group_count_and_keeps_data_until_it_is_corrected`.
