# An increment after a loss succeeds, but no restore accepts it

Found by an independent model-run test of the operator's tools.

## Symptom and cause

A group's rebuild added a loss to a golden image. `snapshot send --from` of its clones still exited with 0, so the backup recipe deleted the base and continued. A restore then refused that increment and all later ones.
A loss changes the identity of every earlier snapshot of the volume and its clones, and the stored streams have the former one. The send failed only if it read a doubtful block.

## Fix

`send` refuses a base of the same volume that precedes its latest loss. Adding the ancestors' losses to the listing was rejected: the send would succeed again after `loss accept`, or once the blocks are overwritten.

## Cost

The sender cannot tell when the base was sent. So snapshots from before a loss can be sent again only as full streams. A clone's increment from its parent stays possible, and no stored chain of the recipe has one. The mirror compares the identities itself.

## Test

`protection::losses::copies_no_lost_block_and_uses_no_base_that_loss_has_changed` on real processes. It had expected that send to succeed, and now shows the receiver's refusal for a parent and for an existing volume, and the failure of an increment that reads a lost block. An independent review asked for the last two.
