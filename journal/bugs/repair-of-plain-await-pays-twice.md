# The repair of an awaited call paid twice, and was not refused

**Fixed.** An independent check of the operator's tools found it. It covers K17.

## How it showed

An order awaited a bank, which paid 5 on another kernel and then lost its batches. The manual's repair needed no consent, and the payee had 10.

## Cause

`may_repeat` asked for the failure kind `Stalled`. Both SDKs end an uncaught failure as an actor's error.

## Fix

By [one rule for all repeats](../repeats-after-a-loss.md), the repair of any stalled task needs consent once a kernel has heard of a forced recovery, whatever its failure says.

## Test

`kernel/lost_repeats::the_repair_of_a_call_that_was_awaited_needs_consent`.

## Cost

Repairs of stalled tasks need `--accept-repeat` for good in such a cluster. With it, a repair can still pay twice.
