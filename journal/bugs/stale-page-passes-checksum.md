# Stale page passes checksum

Found by an independent model-run test of 965defd.

## Symptom

One node was restored from files copied while it ran, `store.data` first. Old pages that end in their own CRC-32C, as ext4's do, were
returned as current, and `fsck` was clean.

## Cause

The page checksum was a CRC-32C, which is the same for every page that ends in its own CRC-32C. A valid checksum therefore did not
show which version a slot held.

## Fix

New pages get 32 bits of XXH3. Verification also accepts the CRC-32C, so stored pages stay readable without being rewritten.

A join also compares a hash of each copy that it already holds with a remaining member's, and replaces the copy if they differ. That
covers the pages of earlier releases.

The first plan was to refetch all payloads at a rejoin. That alone leaves the old pages readable until the rejoin ends, and for good
in surplus and cached copies.

## Test

`restore::detects_older_page_that_ends_in_its_own_crc` in `crates/qblock-store/tests/store/`, where all test pages now end in their
CRC-32C; `replaces_surplus_copy_with_valid_checksums_and_other_content_before_activation` in the simulator; `tests/bugs/disks/stale_page_passes_checksum.py`
and `stale_page_passes_legacy_checksum.py`.

## Cost

A damaged page passes with a probability of 2^-31, whatever the damage; the CRC detected every error of a few bits. A page of an
earlier release takes both hashes to verify. The effect on throughput was not measured. A rejoin makes the remaining members read the blocks
that the node already holds.

## Pages of earlier releases

Two versions of a page that an earlier release wrote still have one checksum, and a fallback read or a repair could fetch the old one from a
restored node before its rejoin. With read errors on the other members, 430 of 480 pages were old.

A node that has lost an incarnation now refuses `ReadCopy` for the groups that it has not joined since, and drops its cached copies. A
rebuild uses such a copy, through `ReadUnverifiedCopy`, only if no current member supplies one. Refusing only CRC-32C pages was rejected,
because a stale row can also report a page as zeros. `stale_page_passes_legacy_checksum.py --read-errors` is the test; none covers the cached copies.

## A join without another copy

If both other members could not read a block during the join itself, the restored copy was kept or copied unverified. Repair then spread it to both of them.

Dropping that copy was rejected: after most restores it is right, and it can be the last one. So the join fails while the block's current version has only such a copy, and that can have
checksums of 0.2.0 or earlier. The group keeps two members until one can read the block, it is overwritten, or the restored node is emptied; the node's log names the block.
The tests are `delays_rejoin_with_legacy_copy_that_no_member_can_verify` and `delays_replacement_from_legacy_copy_that_no_member_can_verify`.
