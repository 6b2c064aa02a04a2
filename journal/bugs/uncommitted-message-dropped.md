# After a vouch, a payment left its sender and reached nobody, with no incident

Reproduction: none with real nodes. The test below shows it. An independent check of [waiting-task-written-off](waiting-task-written-off.md) found it.

## How it showed

The surviving log was a deposed leader's, and ended in a batch that was never committed. That batch took 100 from one actor and sent it to another kernel. The lost batches had sent that kernel other
messages under the same numbers. After the vouch the 100 was gone, and only those other messages were listed.

## Cause

The reopened kernel took its own message for delivered, since the peer had its number. It compared only the checksum of the peer's last message, and so saw no fork at all if the peer had more messages than
it had sent. Where it did see one, it reported the peer's messages and dropped its own.

## Fix

A tally has the checksums of the frames whose acks do not survive (`kernel/src/recovery/evidence.rs`). The reopened kernel finds the first that differs (`kernel/src/streams/stream/losses.rs`). From there on the peer's messages
are orphans, and its own are written off, so that an operator can retry them. Its replies are sent again.

## Test

`kernel/lost_nothing::a_message_is_listed_if_a_peer_has_another_under_its_number`. It was seen to fail without the fix.

## Independent check

The fork was not seen if the peer had forgotten the frames in question, and the incident for messages that are too old did not cover their numbers. That was reproduced, and is fixed: a message that the peer can neither confirm
nor deny is listed with the words `this may never have left`. It is not written off, since it has mostly been delivered. A caller that still waits learns the truth from the roll call.
`kernel/lost_traces::a_message_is_listed_if_a_peer_has_forgotten_what_it_had_under_its_number` was seen to fail without this.

By reading: if the peer has lost those frames, its own news of that loss has them listed by their numbers, as messages whose effects are gone. That is true of a fork too.

A second check reproduced two siblings. [One](unsent-message-listed-twice.md) and [the other](uncommitted-ack-hides-a-fork.md) are both fixed.

## Cost

A tally has the checksums in place of one, and a stream's position has none.
