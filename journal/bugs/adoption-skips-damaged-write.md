# The adoption skips a write whose block has a damaged page

Found by an independent model-run [review](../review-of-0.3.md#a-damaged-third-copy), in the simulator. Fixed from cluster version 5 on, except in a clone.

## Symptom

Two members were restored from images of their last second. The third had an acknowledged write of part of a block without its commit mark, and another page of that block was damaged there.
Reads returned the previous content.

## Cause

The adoption read the whole block from the third member, and skipped the version if that failed.

## Fix

It then asks for the version's intact pages (`ReadPartialCopy`). For a patch, it adds the other pages from its own copy of the base. For a version in its own slot, it takes each damaged page from its own copy of that key
or of the layer below, if that page has the version's checksum.

Letting the third member fetch the base needs no new message. It was rejected because a silent member would make the outer call time out, and the start would never count that partner.

## What remains

The first write to a clone's block copies its other pages from the parent, which is in another group. A node that does not vote yet does not read that.
If a written page is damaged, [no protocol with one sync does better](../confirming-a-start.md#a-damaged-third-copy).

## Test

`keeps_unmarked_patch_of_damaged_base_after_two_restores` and `keeps_unmarked_write_whose_slot_has_damaged_unchanged_page_after_two_restores`.

## Cost

One call and up to 16 page reads for each damaged or torn pending version that a rebooted node finds. No request path changes.
