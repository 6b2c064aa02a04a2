# A close succeeded while cash was on its way to another actor

Found by [an independent check](../checking-closes-and-feeds.md). It is fixed.

## How it shows

A handler takes 10 out of its escrow, has another actor put them in, and ends. A close then found no trade open, and its cash was 10 short, if

- the credit was a one-way message whose handler waited for something first;
- that message had failed, and lay among the dead letters;
- or the credit was a call that had timed out, and was still queued or running.

Tidewater does none of this.

## Cause

Only replies and forwards said that their request had changed an escrow. A one-way message counted only while it was queued, and a call not at all.

## Fix

A task that has changed an escrow says so in each later call, and in each message to another actor. The receiver's task and a dead letter inherit that. The flag's bit was
in every letter already. `in_flight` now lists dead letters too.

So a close now also waits for a mere notice from such a task. Timers, messages to the same actor, retries and calls that fail after their caller has ended
were left out at first, and [now count too](../closing-the-day.md#knowing-that-a-trade-is-open).

## Test

`cuts::a_trade_is_open_*`, and `cuts::a_message_whose_sender_moved_no_amount_opens_no_trade_by_waiting_or_failing`.
