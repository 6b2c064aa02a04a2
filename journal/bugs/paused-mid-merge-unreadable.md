# A firm that was paused while it merged could not be read

Reproduction: `paused-mid-merge-unreadable`

Found by the review of `72f2b53`.

## How it showed

Each read of such a firm ran for its whole time limit and got 503, until the firm was resumed. The documents say that a paused vat can be read.

## Cause

A closing branch deletes its accounts as it sends them. While they waited in the paused home's queue they were at no part, so the view asked to read again.

## Fix

The branch keeps a copy of each page that it sends, until the home says that it has taken that page over. The home counts the pages that it has. A read adds
the copies that the home lacks, so no read has to wait for a merge any more. Nothing but reads uses the copies.

An actor that is paused during a recovery from lost batches is [another case](paused-through-a-vouch-unreadable.md).

## Test

`kernel/shops::an_actor_that_is_paused_at_any_moment_of_a_merge_can_be_read`, in both languages. It fails with the Rust SDK as it was. The escrow's model checks
every order of a read and a merge, and that no copy is left behind.

## Cost

A merge takes one more message and one more row for each page. The escrow has the new map `escrow_pages` and the message `absorbed`, its status has `pages`, and
the result of `escrow_part` has `pages` and `sent` in place of `is_moving`.

## Independent check

The reproduction no longer shows the bug, and the test fails with the Rust SDK as it was. Nothing more was found by reading.
