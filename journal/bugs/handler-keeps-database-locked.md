# A handler keeps the controller's database locked

Found by an independent model-run test. It is probably also why `access/controller_exits_on_disk_fault.py` once failed in CI, whose logs were lost.

## Symptom

A controller whose filesystem had been full never opened its database again, and did not exit. It logged `Database already open` every 2 s.

## Cause

The router detached each handler that had to wait. A Raft or probe handler waits for the first probe round of its Raft instance.
If a write failed during that round, the instance ended and the round with it. The handler then waited forever, and its reference to the storage kept redb's lock.

## Fix

- The controller serves through `Router::serve_scoped`, so the end of an instance cancels its handlers.
- The end of an instance closes the database explicitly. openraft also detaches tasks that refer to the storage, and the lock no longer depends on any of them.

A node keeps detached handlers. It drops its router while its disk hangs, but its store lives on, and a cancelled handler could leave a change of it half done.
The authority's router lives as long as its process. No other server reopens a resource within one process.

One `LocalSet` per instance was rejected by reading: the TCP layer lazily spawns tasks that all instances share, and would have lost them.

## Cost

None is known.

## Test

`tests/bugs/controllers/write_error_during_first_probe_locks_database.py`, `releases_resource_of_pending_handler_when_scoped_server_is_dropped` and `unlocks_closed_database_that_task_still_refers_to`.
