# While followers loaded behind a cut link, the lead changed hands every two seconds

Reproduction: `checks/promises/run --cluster roomy --fault cut_between_leaders`, on a busy machine.

Found by [the check of the promises](../checking-the-promises.md).

## How it showed

In [a full run](../checking-the-promises.md#the-failure-on-a9fa1a2), a group of five had one link cut and three followers restarted. They took 5 to 17 seconds to load their kernels.
Meanwhile the lead went back and forth between two nodes, so the fault never saw both of its leaders stay. No answer was wrong.

## Cause

A leader that can take no input, and cannot hear some follower, is hemmed in and hands over. That was meant for followers that are halted or full.
It also fired as soon as the first of several restarted followers had loaded. The successor heard everyone, found the preferred leader ready, and
handed back after two election timeouts. Two more, and that one was hemmed in again.

It is older than `72f2b53`: `succession.rs` had not changed since. It needs more than three replicas, since in a group of three one ready follower makes a majority.

## Fix

A leader that hears a sound majority, of which some are only not ready yet, waits for them for up to 30 election timeouts.
A leader that does give way for being hemmed in then declines the lead for as long, like one that was slow or stuck.

## Test

`a_leader_stays_while_its_followers_load` and `a_leader_whose_followers_never_load_gives_way_and_is_not_given_the_lead_back_at_once`, in the node's tests.
Without the fix they saw 8 and 9 handovers in 15 seconds, for 0 and 1.

The fault itself is unchanged. It was run with and without the fix, side by side on four busy cores. Without, it failed as before, after 25 cuts.
With it, it passed three times in a row, in 9 cuts. On `secure`, where the quick run has it, it passed four times in a row, in 7 cuts.
Nobody else has tried to break this fix.

## Cost

Behind a cut link, a kernel whose followers load now waits for a majority that its leader can hear, for up to 24 seconds. Before, it served for part of that time.
A leader that stays hemmed in is still given the lead again every 24 seconds, and loses it again. No format changed.

## Independent check

The change was read, and nothing was run. Both waits are bounded, and they affect only when a leader hands over. No fault was found.
