# An isolated method acted on a row that had been changed

Reproduction: `isolated-method-misses-confirmed-row`

Found by an independent check of clients' records.

## How it showed

A card's blocking was confirmed, its `Commit` was held up by a cut, and an `#[isolated]` method paid 7 s later with no conflict.

## Cause

A write overtakes such a method only when its part commits, and the method went on beside a part that had locked only rows.

## Fix

A task that watches its actor checks the lock on that actor's whole state, whenever it goes on.

## Test

`kernel/decided::its_row_overtakes_an_isolated_workflow`

## Cost

It waits while any part has written that actor.
