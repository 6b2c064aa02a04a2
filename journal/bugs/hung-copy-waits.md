# A dead replica was not replaced if its successor's copy hung

Reproduction: none but the tests. It is what was left of [one-full-disk-stops-healing](one-full-disk-stops-healing.md).

Who found it is not recorded.

## How it showed

In the toy cluster a node died, and a replica of its was sent to a node that answers and has room, but never finishes a copy. That kernel stayed one replica short.

## Cause

The steward could not tell a copy that hangs from one that is long. Two rules that need no news from the copy were built, and neither covered this case.

## Fix

Surveys say how many files each archive has fetched. While a kernel must leave a node, a copy is begun again elsewhere if it has stood still for the grace, or has lasted sixteen times as long
(`control/src/copies.rs`). A copy is silent while it loads a large checkpoint, so each new try gets twice the time, and one that can end does. Nodes that the move has tried come last.
The map lists those as leaving, so a new steward knows them too. This replaces the rule that a copy must not outlast the loss of another replica.

## Test

`a_heal_that_hangs_goes_elsewhere` was expected to fail, and now passes. Three more in `stuck_moves.rs` have several nodes that hang, new stewards, and long copies with and without news.
No copy was made to hang in a real process.

## Cost

A node's answer to a survey has one more field. A copy that needs more than sixteen graces, which is 80 minutes by default, starts over until it is given enough, and so takes up to three times as long.

## Independent check

It was read, and nothing was run beyond its tests. A copy is given up only while its kernel must leave a node, and each try has twice the time. No fault was found.
