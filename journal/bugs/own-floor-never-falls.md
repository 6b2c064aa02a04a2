# A voter waited for a demoted member, though the other voter had caught up

Reproduction: the test below. The wide search `wide_one_good_disk_in_an_absence` of the rejoin model found it.

## How it showed

Node 3 was demoted. Node 2 led, and logged a batch that it had yet to send. Node 1 restarted, and took that batch for its floor. Then node 2 came back on an older disk, heard nodes 1 and 3, and caught up.
Node 3 fell silent before node 1 had heard it. Node 1 kept its floor, which no log reached, so the two elected nobody until node 3 was back or node 1 restarted. Nothing was lost.

## Cause

A replica lowers its floor whenever later answers allow a lower one. But unless it had heard every member, it counted its own floor among those answers, so that floor could not fall.
Without a demotion, a replica of three always hears every member.

## Fix

It judges by its own log and not by its own floor (`Rejoin::judge`). That is the verdict that it would reach on the same answers if it had just started, and each such verdict is safe by itself.
A floor that a vouch has set still counts until the kernel has a leader, since it may rest on a replica that is no voter.

## Test

`holds_for_a_floor_that_the_other_voter_loses`. It was seen to fail without the fix.
The wide search, unchanged, now holds in all of its 9,017,139 states, and `wide_absence` in its 1,944,925. The other wide searches were not run again.

## Cost

None. No format or message has changed.

## Independent check

It was only read, and no fault was found. A replica's own floor counted only where a verdict rests on an overlap, and that needs either enough peers that have joined, whose floors still count, or every member.
All answers date from this start, and what it has promised since is in its log. A vouch's floor can fall only after a leader has been heard, as it already could if every member answered.
