# An affordable change of a split actor was never decided while others traded

Reproduction: `recalls-chase-each-other`

Found by the review of `72f2b53`.

## How it showed

A trade needed most of a split firm's cash and most of its shares. It was not decided in 60 s on a healthy cluster, and settled as soon as all other trading stopped.

## Cause

Each try kept at the home only the assets that were lacking then. One that had come was handed out again 100 ms later, before the next try. So two recalls took turns.

The same could happen to a single asset. It stayed for 100 ms beyond the time at which the next try was due, and on a kernel whose tries were all later than that it was gone each time.

## Fix

A change that waits keeps all of its recalled assets at the home (`escrow/home.rs` and `home.ts`). It keeps them until its next try, and then for as long again as it has waited so far, up to 30 s.
So each asset is recalled for it only once, and a delay that recurs is soon allowed for.

A count of the waiting changes in each account was considered. A handler that drops its change would leave that count wrong until the merge.

## Test

`kernel/busy_shops`: `a_change_that_needs_two_recalls_is_decided_while_others_trade` and `a_change_is_decided_while_others_trade_though_each_of_its_tries_is_late`.
Both run in both languages, and both were seen to fail with the Rust SDK as it was.

## Cost

After a long wait an asset stays at the home for up to 30 s more, and its changes are no faster than a whole actor's meanwhile. No format changes.

## Independent check

Both tests were seen to fail in TypeScript too, with its half of the fix taken out. Reading found no way for a waiting change to lose an asset again, short of a try that is over 30 s late.
