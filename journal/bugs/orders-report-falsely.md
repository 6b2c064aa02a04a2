# Operators' commands said what was not so

Reproduction: `orders-report-falsely`

Found by the review of `72f2b53`.

## How it showed

`crank move replica` and `move leader` to a node that was down exited with 0, and said that the kernel was there. `crank nodes remove --no-wait` failed, and the
node was never removed.

## Cause

The commands waited until nothing moved, and healing had meanwhile undone the order. A removal was two orders, a drain and a removal, and only the waiting
command joined them. So Ctrl-C lost the second too.

## Fix

Each command that waits checks at every look that the map still wants what it ordered, and fails if not. That covers `replicas`, `drain` and `remove` as well, which a later order can replace.

A removal is one order. A node that holds replicas becomes `removing`, and the steward removes it once it holds none. A seed that is being removed no longer counts as one
that can renew certificates. The waiting command turns to other nodes if the one that it asks has stopped, since that may be the one removed.

## Test

`operations::an_order_that_is_given_up_says_so_and_a_removal_ends_with_nobody_waiting` does what the reproduction does. It fails against the programs from before the fix.

The scenario `growing_moves_only_what_the_newcomers_take_and_shrinking_only_what_they_hold` demanded that the removal of a node with replicas is refused.
It now demands that the node is not removed until it holds nothing, and the toy cluster checks that of every removal.

## Cost

The map has one more standing. `POST /v1/nodes/N/remove` of a node with replicas answers 200 where it answered 409.

## Independent check

The reproduction no longer shows it (run). The new removal could take the last issuer of certificates: see [last-issuer-drains-away](last-issuer-drains-away.md).
