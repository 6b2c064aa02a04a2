# Requests that sent much at a reply filled a node's memory

**Fixed.** It covers K39, which an independent check of the guards showed on real nodes.

## How it showed

400 small requests each sent 8 MB to a paused actor after a reply, and the node aborted.

## Cause

A crank that a reply or a message began cannot be put off, so it [was let through](messages-under-way-have-no-bound.md).

## Fix

It fails if half a GiB of its own kind's messages wait, and it would add over 4 KiB more than it used up. An earlier attempt failed every such crank, which stalled small trades beside a flood. Those go on, and so do undos.

## Test

`kernel/backlogs::the_messages_that_requests_send_at_a_reply_are_bounded`.

## Cost

Behind such a flood, a paused actor or a kernel that is down can fail a large sender, and not only delay it.
