# An old task that takes a row out, does other work and puts it back pauses its vat

Reproduction: none but its test. It came with the fix of [old-task-carries-a-value](old-task-carries-a-value.md).

Found by an independent check of [old-task-carries-a-value](old-task-carries-a-value.md).

## How it showed

A task from before an upgrade took a frozen card out of its map, changed the root value, awaited a call and would then have put the card back. It was held back until a version with `may_drop` was deployed, though it drops nothing.

## Cause

While a row is out, any ask but a read, a removal or a sleep counts as a way to carry it off.

## A fix that was undone

For a while, such a task was held back only when it answered, ended or failed with the row still out, or if what it wrote or sent contained the row's very bytes. An independent check showed that [this lost new fields](old-task-sweeps-a-row-away.md).
Only the hold of a task that fails has stayed.

## What no fix can reach

Up to its next await, a task that will put the row back makes the same asks as one that has carried off a changed copy and will never end: it reads, removes, writes or sends some other value, and waits.
That crank must be held back for both or for neither, and a pause loses nothing.

## Test

The way `ask and put back` of `kernel/new_fields` demands the hold, and that the task ends once the migration has a `may_drop`.
