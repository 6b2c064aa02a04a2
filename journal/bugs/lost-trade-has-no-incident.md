# After a vouch, one leg of a trade stood, and no incident named it

Reproduction: `lost-trade-has-no-incident`, which was a kernel test and has no script

Who found it is not recorded.

## How it showed

A trade had ended when its buyer's kernel lost the batches with its leg. The seller kept the cash, so 200 had become 220, and nothing was listed.

## Cause

Only work in flight was looked for. Once a message was delivered and acknowledged, no kernel's state said anything of it.

## Fix

Each kernel keeps the last parcels of each stream, in both directions (`kernel/src/recovery/recent.rs`). A reopened kernel tells each peer the numbers of the frames that its lost batches
took in and sent. The peer lists those that had effects, with their arguments (`kernel/src/recovery/lost_work.rs`). The replies among them say which had none. This replaces
the record of lost task numbers.

No bounded record reaches back to every backup. What is too old gets one incident for each stream, which names the frames' numbers and the first lost batch. To name those one by one,
a node would have to read them from the history and feed them back in. That was not built.

## Test

`kernel/lost_books::a_trade_that_had_ended_in_the_lost_batches_is_right_or_listed`, which was expected to fail until now. In `lost_work`: `every_trade_is_whole_or_listed_and_no_leg_is_made_twice`,
`a_message_is_listed_once_whichever_end_has_lost_it_and_however_often`, `an_answer_from_lost_batches_is_listed_though_its_call_came_by_way_of_a_third_kernel` and
`messages_that_are_too_old_to_be_kept_are_listed_together`. All of them were seen to fail without the listing. The simulator now demands that what is left of each trade is whole or listed (`tidewater/losses.rs`). Without the listing, that failed at seed 9 of `--only majority-wipe`.

## Cost

A kernel keeps up to 4 MiB more, and a checkpoint may have to write all of that anew. Each packet with frames is copied once more. That was not timed.
A vouch can list some tens of thousands of incidents on each kernel, and one request may have several.

Checkpoints have the new sections `Recent` and `RecentMarks`. The frame `Loss`, an incident and the record of eras have other fields.

## Independent check

Two kernels were made to lose batches in turn. If the second lost the batches that had heard of the first loss, [nothing was listed](news-of-a-loss-is-lost.md). That is fixed.
By reading, what is too old to be kept always gets its incident, and a checkpoint gives back the kept parcels. The new tests restore one after every batch.
