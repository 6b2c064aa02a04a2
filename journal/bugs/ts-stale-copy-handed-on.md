# In TypeScript, a stale copy could be written back by another function

Reproduction: none but its test. It was left by [ts-stale-write-wins](ts-stale-write-wins.md).

Who found it is not recorded.

## How it showed

A handler gave `this.count` to a function that waited, logged the field, and wrote the copy plus one. A confirmed write was lost.

## Cause

A read after the await disarms the check at run time, and the build followed a copy only through the variables of one function.

## Fix

The build now looks at each write together with each chain of calls that leads to it (`compiler/origins.mjs`). It follows the value through parameters, results, closures, callbacks, members of
objects, and what is put in an array or a map. A copy that is stale and has come from another function is refused.

Nothing at run time can do this: a number carries no mark of where it came from, and the engine would have to be changed to give it one.

## Test

`mistakes/copies.ts`, with nine ways that are refused and nine that must build. The first is the function of the test that was expected to fail.

## Cost

A stale copy that another function writes is refused if any part of its field or table may have been read again.

## What it left

The build did not follow a copy through a bound function, a member of another class, a package, or more than five callers. [The fix of that](ts-stale-copy-smuggled.md) has replaced `origins.mjs`.

## Independent check

Of 32 handlers that use helpers, all of which built before, eight were refused. [That is fixed](ts-copies-misjudged.md), with a way round the check.
