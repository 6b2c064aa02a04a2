# A vouch that lost nothing made a request stall, by listing it

Reproduction: none with real nodes. The tests below show it. An independent check of [answered-without-a-gap](answered-without-a-gap.md) found it.

## How it showed

A request with an argument of 900 kB set timers until it held nearly all that one request may. Without a vouch it succeeded. After a vouch that lost nothing it was listed with `this goes on`, and then stalled at its limit.

Also, to retry such an incident was refused with the advice to make the calls that the task owes. The request goes on to make those itself, so an operator who followed that would have made a leg twice.

## Cause

The incident keeps the argument, and its bytes were counted against the very request that it names. In all else it was treated like a stalled task.

## Fix

The incident is counted apart from its request (`kernel/src/recovery/doubt.rs`). It still counts for the same principal, method and actor, so memory stays bounded. The refusal now says that nothing is owed, and so does `docs/operations/incidents.md`.

## Test

`kernel/lost_doubts` has one for each. Both were seen to fail without the fix. An independent check read the fix, and ran those tests. It found no fault in the counting, in a repair's account, or in when a doubt is forgotten.
It noted that such an incident is known by its first words. If an app's own failure begins with `this goes on` and stalls, a retry is refused as it should be, but with the advice to discard it. That was not run, or changed.

## Cost

No format or message has changed, but the state after a batch that lists such a request has. Until they are discarded, these incidents take from their principal's share of a kernel's 512 MiB, as all stalled tasks do.
