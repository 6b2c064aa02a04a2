# The packet that told of a loss pushed out the message that it had to find

Reproduction: none with real nodes. The test below shows it. An independent check of [unacknowledged-call-runs-again](unacknowledged-call-runs-again.md) found it.

## How it showed

Lost batches had sent a peer nearly as much as it keeps. The news of the loss was dropped once, and came again in one packet with a message's second run. That message took effect twice.
The only incident was the one for messages that are too old to be listed.

## Cause

The peer's tally had said that it had forgotten nothing, so the reopened kernel ran all that came again. But the peer kept the new packet, in place of its oldest, before it searched them.
A packet can have 256 KiB, which with eight kernels is all the room of a stream.

## Fix

A packet that tells of a loss pushes out nothing (`kernel/src/recovery/recent.rs`). The next one makes room.

## Test

`kernel/lost_work::a_first_run_is_not_forgotten_as_the_news_of_its_loss_comes_in`. It was seen to fail without the fix.

## Cost

A stream's share can be passed by that packet. No format changed.

## Independent check

It was read what else can come between a tally and the news. Only a log that ends in uncommitted batches has messages there, and a second run among them leaves the first run's incident open.
That reading found [another bug of such a log](uncommitted-message-dropped.md).
