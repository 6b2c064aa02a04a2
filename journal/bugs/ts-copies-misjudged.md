# In TypeScript, the build refused ordinary helpers, and let a copy pass that was read again between two awaits

Reproduction: none but its test. The refusals came with [ts-stale-copy-handed-on](ts-stale-copy-handed-on.md).

Found by an independent check of [ts-stale-copy-handed-on](ts-stale-copy-handed-on.md).

## How it showed

These built before that fix, and were refused after it:

- `const { cash } = this; await this.store(cash + 1)`, which writes before it waits.
- `load`, `save`, an await, and `save` again, though the same code builds if it has no helpers, and is checked as it runs.
- A reply that a helper returns, if the question was made from the field.

And a copy that was written after two awaits, with a read of the field between them, built. That read disarms the check at run time for a change during the first await.

## Cause

The await around a call counted as one before it. Any copy from another function was refused. A call's arguments counted as the origin of its reply. And only a read after the last await counted as a second read.

## Fix

The build counts the awaits between a read and the write, so any read with fewer than the copy is a second read (`compiler/copies.mjs`). A copy from another function is left to the check at run time, unless
some part of that field or table may be read again, by any name.

## Test

`mistakes/copies.ts`: `watched`, `awaitsTheWrite` and `takesAReply` were seen to be refused without the fix. `readInBetween` was seen to build; its lost write was not run. `readUnderAnotherName` must still be refused.

## Cost

A copy that a helper writes, with no second read, now throws when another delivery has changed the place, where it was refused by the build.

## Independent check

Copies were tried in loops, aliases, globals, classes and packages, and most of them built. [The analysis was replaced](ts-stale-copy-smuggled.md), and this file's cases hold unchanged under the new one.

Ordinary code was still refused by an older rule: `let book = this.book`, an await, and `book = this.book` again. A variable that is assigned anew is now left to that analysis, and to the freezing
of old objects. The case is `renews` in `mistakes/ordinary.ts`, and was seen to be refused before.
