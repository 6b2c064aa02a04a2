# A leader that was hemmed in got the lead back every 24 s

**Fixed.** This is K67, which the fix of [another bug](leaders-never-stay.md) had left.

## How it showed

A kernel whose preferred leader was behind a cut link served for only half of the time.

## Cause

Its reluctance doubles if it fails again soon. But it fails only after it has waited for its followers, which took just longer than that.

## Fix

That wait no longer counts. The rest of K67 is no bug: the first wait is for followers that load, and messages [do not vanish in a rhythm](flapping-links.md) over TCP.

## Test

`a_leader_that_stays_hemmed_in_is_tried_ever_more_seldom`.

## Cost

After a long cut, the preferred leader may stay a follower for up to 26 minutes.
