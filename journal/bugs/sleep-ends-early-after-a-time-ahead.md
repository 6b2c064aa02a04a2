# A sleep ended early by its actor's own clock

Reproduction: `sleep-ends-early-after-a-time-ahead`

Found by an independent check of [the rule for the time](../time-is-a-read.md), which had brought it in.

## How it showed

With one kernel 100 ms ahead, a sleep of 200 ms lasted 110 ms by `now_ms`.

## Cause

The actor had been shown the other kernel's time, and the sleep counted from its own kernel's.

## Fix

Sleeps and timeouts count from the time that the actor is shown.

## Test

`kernel/times::a_sleep_counts_from_the_time_that_its_actor_was_shown`

## Cost

Such a sleep is longer by the difference of the clocks.
