# A view of two totals never answered once its actor had split

Reproduction: `two-totals-never-answer`

Found by the review of `72f2b53`.

## How it showed

On an idle, healthy cluster, every read of a view that calls `total` twice ended in 503 `timeout`.

## Cause

The kernel asked for all assets once it saw the second. But the next pass runs the plain view as a check, which asks for the first asset, and the node took
that for a change of mind. The earlier fix had been tested without the node.

## Fix

A pass goes on if what it reads covers what the check asks for (`BranchRead::covers`), and all assets cover any one.

## Test

`combined::tests::a_view_that_asks_for_one_asset_and_then_for_all_is_answered`. It fails if `covers` demands the same argument.

## Cost

None.

## Independent check

The reproduction no longer shows the bug, and the test fails if `covers` demands the same argument.
