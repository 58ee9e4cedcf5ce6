# Cloned controller

Found by an independent model-run test of 965defd.

## Symptom

A copy of a controller makes the running one discard its database, or stays as a learner.

## Cause

A copy has the original's Raft identifier and a later boot count, so its first probe was proof that the original had been
rolled back. An empty copy was added as a learner, and nothing removed a learner whose admission had failed.

## Fix

Before a controller reveals any disk position, it calls every address that its name has in `cluster.toml`, in its Raft
membership and in its options (`raft/duplicate.rs`). It exits if another process answers under that name. The leader makes the
same check before each admission, and removes a learner that has not asked to join for 30 s.

A copy that cannot reach the original looks like a moved disk and takes its place. The original then discards its database.

## Cost

A controller's start takes up to 2 s longer if one of its earlier addresses drops packets.

## Test

`tests/bugs/access/cloned_controller.py`, also with `--empty`, and
`refuses_second_process_of_running_controller_with_or_without_its_data`.
