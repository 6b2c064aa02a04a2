# A forced recovery could lose a confirmed cancel

**Fixed.** Found by a review of the limits.

## How it showed

K118. A request was cancelled and refunded in batches that were lost. If the peer had forgotten the undo, the request went on, and a second cancel refunded it again.

## Cause

Only the undos that peers still kept were named to the reopened kernel.

## Fix

[The census](k16-fast-clock-runs-twice.md) names those in their histories too, so the task stalls. A cancel that sent no peer an undo is like any confirmed write that `--accept-loss` gives up: no surviving byte shows it, and all that it did is gone with it.

## Test

`a_lost_cancel_refunds_once_though_the_peer_has_forgotten_the_undo`.

## Cost

That of the census.
