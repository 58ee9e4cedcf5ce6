# Positions on the leader

## Problem

A read stored its voters' positions only on the two voters once their witnesses were silent for a second, although a leader ran. A restore of one voter could then undo a read that promise 3 had not forced to proceed.

## Rule

Witnesses confirm a start only after it has merged the leader's state (R9). A position in the node's entry therefore exposes a restore as a majority of witnesses would.
If the witnesses are silent, the voter has the leader commit its position. If no leader replies to the voter, the reader tries. Only then does the read proceed without either.

- The entry is a position holder like any other. The request carries the voter's list of starts, and a position outside it is never replaced.
- The reader's attempt counts only if the voter is still in that boot after the commit. A later start could have merged the state before it.
- A thread has one request in flight, and repeats it until a leader replies. So only the first read waits for a silent leader, 1 s on the voter and 1 s on the reader, and no read misses a leader that has returned.
- A rebuild drops the position, because no witness counts until a confirmed start has reported again.
- The read still sends no commit mark, and no write uses a controller.

| Rejected by argument | Why |
| --- | --- |
| Wait until the leader has replaced the witnesses | It takes 5 s and needs a bound. The leader replaces no witness that only the voter and the reader cannot reach, so that bound would end in the same wrong answer |
| The leader makes the present witnesses stop counting | It needs no stored field. But a node that then loses power needs the operator, although its log is intact |
| A table of the controllers instead of the entry | It saves a map update per commit, but every unconfirmed start needs another call that checks the leader's majority |

The cost is one Raft commit and one changed entry for each new position, while two witnesses of a voter are silent and a third member is down. That was not measured.
`recovery_model.py` does not model the entry. The simulator tests are in `certificates/leader.rs`.
