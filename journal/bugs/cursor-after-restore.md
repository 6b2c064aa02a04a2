# A cursor from before a restore skipped new events

Reproduction: `cursor-after-restore`

Found by the review of `72f2b53`.

## How it showed

A reader had handled five events when its cluster was lost. The export had two. The restored cluster emitted four more, and the reader got only the last, with no error.

## Cause

A cursor is a number and an era, and a restore used the numbers again in the same era.

## Fix

Each restored kernel begins with a batch that every founder makes alike (`audit/src/sequel.rs`). Its command `Restored` shifts the era in the cursors of all
later events, by 32 bits of the new cluster's random id. So a cursor of a lost event matches none, even among several restores of one export, and gets 410. A
cursor from before the cut still works. A reopening would have changed the era too, but it makes every kernel wait for all others, and tells an audit that batches were lost.

## Test

`restores::a_cursor_from_after_the_cut_has_expired_in_every_other_future`.
It failed with the fix taken out.

## Cost

Formats: there is a new command, and the feed's record has a new field. A restored kernel has one batch more. After a reopening or a restore, a cursor that never existed
may get 410 where it got 400.

## Independent check

The code was read with a restore of a restored cluster, a reopening on either side, and a cursor beyond the new end in mind. Nothing was found, and nothing new was run.
