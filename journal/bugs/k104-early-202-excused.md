# The simulator and the outside check excused an early 202

**Fixed.** Found by a review of the checks.

## How it showed

K104. The simulator let any number of calls get 202 early if a newcomer found a quarter of a door's places in use. The check of the promises timed each line of a batch by the whole batch.

## Cause

The simulator's judge knew neither which shard's door a call was at, nor how many places combined reads had. The check read a batch's answer in one piece.

## Fix

Each newcomer that finds all places of its own door taken now excuses one early 202, at that moment. The check notes when each line arrives.

## Test

A door that was made to give up places when half full fails seed 1. Without that, 300 seeds and all stories pass. A mock server that answers one line with 202 at once, and another after three seconds, has just the first objected to.

## Cost

None.
