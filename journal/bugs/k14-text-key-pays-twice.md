# A lost request that was sent again paid an outside server under a new key

**Fixed.** It covers K14, K15 and K112. The check of the promises found it, and an independent check of the operator's tools showed it on real nodes.

## How it showed

After a restore, a client repeated a text key. The server had one payment under two keys, and no incident was listed.

## Cause

A call's key follows its request's lineage, which a text key does not fix, and its bytes, which may hold the time.

## Fix

By [one rule for all repeats](../repeats-after-a-loss.md), every restore and forced recovery begins the withholding that only the upgrade had. A UUIDv7 counts as old for 15 minutes beyond the loss, and any other key for one key window.

## Test

`kernel/lost_repeats::a_lost_request_calls_the_outside_again_only_with_consent`.

## Cost

Innocent calls wait too, until an operator ends the withholding on each kernel. Calls that only read or have their own keys do not.
