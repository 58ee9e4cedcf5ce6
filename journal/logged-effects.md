# The Raft log holds effects, not commands

## Problem

A controller replays its log at each start, and followers apply it at other times than the leader. With commands in the log, a fix of the
state machine changes what old entries do. Format 3 had 23 branches on `is_version_3` for that reason, and reading its logs now takes a
frozen copy of the whole machine: about 6,000 lines in `qblock-migration`. A rolling upgrade makes it worse, because two builds apply the same entry.

## Options

| Option | Result |
| --- | --- |
| A logic version in each entry | This is `is_version_3` again, once for each fix |
| Snapshot at each start or stop | Helps no lagging follower and no uncommitted suffix, and a killed process takes none |
| The leader commits its whole state after an upgrade | The new leader has itself replayed old entries with new logic. It could apply a deletion that was refused |
| Each controller stores the effects when it applies a command | A reply precedes that write on the followers, so a new leader can still compute another result |
| A byte difference of the encoded state | Time in proportion to the state for each command, and it depends on the encoding's version |
| **The leader runs the command on a copy, and logs the changed entries** | Chosen |

Only the first and the last are correct.

## Design

- The cluster state already changed through `StateUpdate`s, so those are recorded. The other tables are compared with the applied state.
  A macro defines the struct and its difference together, so a new table cannot be forgotten. A command that replaces the state logs all of it.
- One entry is in flight, and the commands that wait share the next. The base of the comparison is then the applied state, and no third copy is needed.
- An effect names the index from which it was computed. It is void if another change lies between, as after a change of leader.
- An effect is larger than its command: 600 snapshots of one volume log about 26 MB, because each holds the whole entry. The log is therefore compacted by size too.

## Cost

The leader keeps a second copy of the state, which shares the entries. A command that arrives during a commit waits for it. Throughput was not measured with a release build.

## Earlier logs

Controllers stop with different, partly uncommitted suffixes. Converting each one's log locally cannot work: no controller knows alone what is committed, and a log
shows more about 0.2.0's guests than a snapshot does. So the old entries stay as opaque records, Raft settles them, and the first leader logs its conversion.

The first draft let that conversion issue a revision, because its claims differ from those that nodes derive from the same entries. That could hide a rollback
of the controllers from the nodes. The conversion now keeps the revision, and the leader publishes all entries once the nodes have confirmed it.

Format 3 took the only gateway that had a volume of 0.2.0 open for its writer. That gateway's guest can be a stale one whose replacement has stopped, so
the conversion permits only a recorded holder.
