# After a vouch, TypeScript could not cancel a timer

Reproduction: `ts-cancelled-timer-fires`

Found by the review of `72f2b53`.

## How it showed

An order was paid and its timer cancelled, and it expired all the same.

## Cause

A reopened kernel gives very large numbers to its timers. The SDK passed them through a `number`, which holds 53 bits.

## Fix

A timer's number is read and written as a `bigint`, with all 64 bits. Whatever else the SDK reads as a `number` is a length, a count, a time, or an id of 32 bits. It never sees a task's number.

## Test

`deliveries::a_timer_is_cancelled_however_large_its_number`. It was seen to fail without the fix.

## Cost

None

## Independent check

The setting and cancelling of a timer were read, and nothing was found.
