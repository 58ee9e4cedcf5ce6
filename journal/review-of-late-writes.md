# Review of late writes

An independent model-run review tried to refute five rows of [the cases that stay](idle-guests-by-bare-name.md#cases-that-stay), and the argument for [writes after a takeover](bugs/paused-gateway-writes-after-takeover.md).
An argument stands if every protocol that avoids the case must fail or delay a request in a second history, which has no such fault and gives the server the same bytes.
The arguments that are marked **new** were written in this review.

| Case | Verdict |
| --- | --- |
| A dead client's write behind a stalled proxy | Stands |
| An unanswered write before `NBD_CMD_DISC` | Stands |
| A client of a volume that was deleted before the upgrade | Stands |
| A resent write on a multi-attach volume | One reason was wrong, and the conclusion stands (**new**) |
| A reader without a leader, on another gateway | One reason was wrong, and the conclusion stands (**new**) |
| The same on the dead writer's restarted gateway | Refuted, and fixed by [the reserved epoch](reserved-epoch.md) |
| The old gateway's writes after a takeover | Refuted and fixed for reachable groups. Stands for the others |

## A dead client's write behind a stalled proxy

The second history has two live libnbd connections: the newer one writes a range, and then the older one does.

| Attempt | Why it fails |
| --- | --- |
| Advertise no multi-conn, and close the older connection as for an ID | It prevents the overwrite, and fails the second history. fio and two separate tools use several connections whatever the flag says |
| Only protect a connection that started after the older one's last request | An idle live connection has that property too |
| Reply first, and make the write visible at the connection's next request | A live client can read the range through its other connection directly after the reply |
| Require a TLS key update as proof of a live client | A peer need not answer one before its next request, and this client awaits a reply. Plain connections have none |

The write was never answered, so the history is linearizable. An ID states that one client uses the name, which excludes the second history.
`late_and_dropped_writes.py --no-resend --silent-host --id` checks that.

## An unanswered write before `NBD_CMD_DISC`

NBD requires a server to handle the outstanding requests, and advises a client to await them first. In the second history the client sent the write, disconnected and opened the newer
connection, and the network delayed the older one's bytes. The server would have to know whether the write was sent after the newer one's reply.
It could learn that only by draining each older connection before it acknowledges a write, which a silent peer would block. A probe comes too late: the socket is closed in both histories.
A client that reads its replies gets `EIO`, so nothing acknowledged is lost. `disconnect_drops_overlapping_write.py` checks that the acknowledged byte stays, and that an awaited write applies.

## A client of a volume that was deleted before the upgrade

The earlier release would serve that client the new volume too, and kept no record of it. In the second history the same handshake comes from a client of the new volume.
Refusing every bare-name open until the unlock, as after a restore, was considered. It refuses rightful reads of acknowledged blocks, and leaves the case: the last writer's gateway must keep serving its guests,
and the unlock precedes the gateways' start. The operator's statement is the only evidence either way. `upgraded_guest_reads_replaced_volume.py --early` checks that such a client cannot write before the unlock.

## A resent write on a multi-attach volume

"Either order is right" is wrong if the original took effect. Another guest can read it, overwrite it, and then read it again, because the resend applies a second time.
`failover::applies_resent_write_for_all_guests_of_multi_attach_volume` shows that by bare name, and also with an ID that is not revoked.

**New.** In the second history the reply arrived just before the crash, and the guest later writes the same bytes again. The gateway cannot have recorded whether its reply arrived, and QEMU reuses its cookies, so the bytes and the stored state are equal.
Skipping the write loses an acknowledged one there. Failing it fails a rightful guest after every crash, and does not help: a paused QEMU repeats the write when it is resumed.
So a resend is a second write. The guests must order their writes to one range, as they must without a crash, or revoke the failed guest's ID.

## A reader without a leader

"Only a new attach epoch can exclude that write" is wrong: [writes in two phases, or generations within an attachment](bugs/leaderless-reader-sees-dead-write.md), would too.

**New.** Let the reader reach B and C, and nothing else. By promise 3 it returns the old content. In the first history the holder is dead, and its accepts are delayed. In the second it is healthy, reaches every process, and starts the write after the read.
B and C receive the same messages in both. They must refuse the accept in the first, so they refuse it in the second, unless the write was announced in an earlier round trip.
Every such protocol therefore gives a healthy holder's write a second round trip: always, or after each read of a cut-off gateway, which must also sync on two members.
The late write is linearizable, and breaks none of the five promises. `fencing::keeps_dead_holders_write_once_reader_without_leader_has_seen_it` checks that.

The second history does not exist if the reader is the holder's own gateway after a restart, because that gateway knows that the holder is dead.

## The old gateway's writes after a takeover

The first write waited 2 s for one attempt of the push. Three kinds of group missed the fence although the new gateway could reach them:

- Two members needed over 2 s.
- Two members were restarting, so the only call failed at once.
- The 2 s included the wait for an earlier takeover's push. Beside one unavailable group, a second volume's push could start only as its own time ended. This follows from the code.

The wait now ends by the members' results (W8). A member that the leader lists as up is awaited while its call makes progress, and a failed call is repeated for 5 s. One that it lists as down keeps the 2 s.
Healthy takeovers are unchanged. Beside a group with two silent members, the first write can wait for two pushes, of 2 s each if the leader lists them as down.

The rest stands. The old gateway and two members that nobody else reaches have the state of an outage of the controllers, in which an established writer must continue.

| Attempt | Why it fails |
| --- | --- |
| The takeover waits for every group | One unavailable group blocks the failover of every volume |
| The holder needs a lease | An outage of the controllers stops all writes, and a vote depends on a clock |
| The new writer discards or refuses such blocks | Their writes were acknowledged (promises 1 and 3) |
| Witnesses refuse the positions of a fenced epoch | The two members have accepted the write by then, and three members need no witness |

`fencing::keeps_write_of_cut_off_holder_after_takeover_until_new_holder_reads_its_group` checks that such a write is kept, and that the new writer's first read ends them.

## Second review

Another independent model-run review tried to refute the arguments that the first had added.

| Case | Verdict | Attempt |
| --- | --- | --- |
| A resent write on a multi-attach volume | Stands | Refuse a QEMU for good once it has lost a connection, as an ID's revocation does. That stops every guest at each restart of its gateway. qblock applies each request once, so the history of the requests stays linearizable |
| A reader without a leader | No wrong answer | The argument shows a cost, not an impossibility: a second round trip breaks no promise. But the write had no reply, so the history is linearizable, and promise 2 excludes the case |
| The old gateway's writes after a takeover | Stands | Look for an order that no crash could give. The old guest can use only groups that the new one has not, so all its requests can precede the new guest's |
