# After an upgrade, a request that a vouch had given up was not recognised, and some calls to the outside had other keys

An independent check found both by reading. No run has shown them.

## Cause

A hash cannot be converted, so what goes into it must not change. Two inputs had:

- A kernel remembers the requests that lost batches passed on by a hash of their account's encoding, and that had gained a length byte. If two kernels had lost batches before the upgrade,
  and a peer made such a request's message anew after it, the message would have run a second time, with no incident.
- A lineage hashes the number of its kind, and the removal of one kind had renumbered forwards and repairs. After the restore of an old export, the outside would have seen a repeated call under a new key.

## Fix

Both hashes are as in format 5 again. Undos had also come to take a message's number, which moved the lineage of every later message. They count apart again.

Other differences stay, so such calls are now [withheld](upgrade-repeats-outside-call.md). A handler that had only registered an undo used to forward under its own lineage. Its undos now travel with the forward, and would share a lineage with the receiver's.

## Test

`signs_that_format_5_has_stored_still_name_their_requests` and `forwards_and_repairs_have_the_lineages_that_format_5_gave_them`.
