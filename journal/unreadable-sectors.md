# Unreadable sectors

A read error in the record table or the log stopped the node, and then failed each of its restarts. A wrong
checksum in the same page made it rejoin under R9. A disk reports a bad sector far more often than it returns wrong
bytes, so the common fault was the one that needed an operator. 161bf55 changed that. The verdicts are reasoning.

| Question | Chosen | Rejected |
| --- | --- | --- |
| What is an unreadable page at recovery? | An invalid page. The existing rules then decide between a torn write and damage | Always damage. A power loss can tear a sector on several nodes at once, and two new incarnations cost a group its majority |
| What does a running node do with an unreadable table page? | It logs the page's rows again from memory, and compaction rewrites the page | Exiting, which copies the whole node for one sector. Ignoring it: latent damage on two members would surface together at the next power loss |
| Which errors mean a bad sector? | `EIO`, `ENODATA` and `EILSEQ`, twice in a row | Any error. A timeout or `ENOMEM` says nothing about the medium |
| What if the whole device fails to read? | The store does not open, and changes nothing | Rejoining. A loose cable on two nodes would discard two good copies |

The simulator injects unreadable pages. Of 30,000 schedules with this change, 29,806 passed and 194 ended at the
rollback limit. But 11 of 1,056,000 failed on 7ec0487. Zero pages are not written, and one read spanned them, so a bad
sector under a zero page outlasted each repair. Such a read is now repeated for the stored pages alone.

No test uses a real failing device. A controller whose database is unreadable still does not
start until its directory is emptied.
