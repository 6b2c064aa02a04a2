# Refused changes leave a split actor unreadable until it merges

Reproduction: `kernel/wide_shops::what_a_split_actor_was_asked_for_in_vain_costs_its_view_nothing_before_the_merge`

## How it showed

A split shop in TypeScript that owned nothing was asked for 16,000 different assets. Its view then ran out of fuel.

## Cause

Each refusal recalls its asset, which takes a row at the home and at every branch. [A branch's bound](balance-out-of-fuel.md) counts only the assets that it owns, but a view reads every row.

## Still open

The rows [now go with the merge](recalls-outlast-their-split.md), which comes when the actor is quiet, or by hand. To drop them sooner needs a message that ends the recall of an asset which nobody owns.
That changes the protocol and its model check, and was not tried for want of time. The test is expected to fail. No read is wrong, and changes go on.
