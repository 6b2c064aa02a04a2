# A trace listed a cancelled timer as pending

Reproduction: `trace-cancelled-pending`

Found by the review of `72f2b53`.

## How it showed

After an outage, a timer was cancelled while it was overdue behind more than a batch's worth of others. Its request's trace listed it as pending for ever.

## Cause

A trace took an alarm for cancelled only if it was gone before it was due. After that, gone could also mean that it had rung.

## Fix

An observed delivery says which alarms it cancelled, and whether each had rung. One that had rung is still delivered, to no effect, so the trace goes on looking for it, but never lists it as pending.

## Test

`traces::a_timer_that_is_cancelled_while_overdue_behind_a_backlog_is_not_pending`. It failed with the fix taken out.

## Cost

None.

## Independent check

The scout's handling of cancelled alarms was read, with a window that is opened afresh in between. Nothing was found. No variant was run.
