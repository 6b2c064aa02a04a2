# A dead letter is dropped because others came by way of the same actor

Reproduction: `kernel/quotas::a_letter_is_kept_though_other_requests_have_left_many_by_way_of_the_same_sender`

Who found it is not recorded.

## How it showed

Thirteen requests each had one relay leave a dead letter of 1 MB. A payer's small letter from that relay was then dropped, though the kernel had room for 500 MiB more. It was counted, and a replay finds it, but it cannot be retried.

## Cause

A kernel keeps 12 MiB of letters for each sending actor of a principal, and in an open cluster everybody is one principal. There are such bounds for one request too, and [for all admitted work](late-letter-dropped-with-flood.md).

## Fix

No letter is dropped any more, and the work that makes them is bounded instead (`kernel/src/admin/dead_letters.rs`). At 64 MiB from one principal's calls of one method of one actor, those calls are refused. They count towards
their method for only 16 MiB, so one actor's flood does not shut that method for the other actors, which is what the sender's bound was for.

Work that was admitted cannot be refused. At 256 MiB it is *stopped*: a crank that would set a timer or send a one-way message is [put off](own-flood-fails-a-request.md) or, if a message began it, fails.
A one-way message that fails so becomes a letter itself, and can be retried. So the messages that are under way can still become letters, but make no new ones.

To park the sending or the receiving vat was rejected, since one principal could then stop an actor that all share.

## Test

That test, which was expected to fail until now. `requests_that_were_admitted_together_wait_while_there_are_far_too_many_letters` checks the stop, by way of one actor and of many, and that all of them end well once letters are closed. It failed with the stop taken out.
Three older tests demanded that letters be dropped or that a whole method be refused, and [were changed](../replaced-tests.md#letters-that-are-never-dropped).

## Cost

Availability: calls that have left 64 MiB of letters by way of one actor are refused until an operator acts, where they used to go on and lose their letters. Memory: a kernel keeps the letters of all messages that were
under way when their requests were stopped. Those [are bounded only in part](messages-under-way-have-no-bound.md).
Undos and repairs are not stopped, or an operator could not retry the letters that fill the room.

The failure of a call whose caller has ended is listed too, but has no message and names no request, so nobody can be refused for it. Beyond 12 MiB for one vat those are still only counted. Nothing of them could have been retried.

Format and protocol: the limits that a kernel tells its peers name whom to refuse and whom to stop, by method and by actor.

## Independent check

Two holes were reproduced: [retried-letter-escapes-the-stop](retried-letter-escapes-the-stop.md), which is fixed, and [messages-under-way-have-no-bound](messages-under-way-have-no-bound.md), which is fixed in part.

By reading, the stop reaches only the calls of one principal and method that have left more than their share of letters, and spares the escrow's own messages and timers.
The failures that are only counted are no lost data: they hold no message and left no effect, and a replay gives each of them.
