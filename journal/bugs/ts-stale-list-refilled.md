# In TypeScript, a list could be emptied and filled again from a stale copy

Reproduction: none but its test. It was left by [ts-stale-copy-smuggled](ts-stale-copy-smuggled.md).

## How it showed

A handler copied a list, waited, and then did `this.list.length = 0; this.list.push(...old)`, or the same with `splice` or `this.list = []`. It built. Since it reads the field again, the check at run time does not
watch it, so it would overwrite what another delivery had added.

## Cause

The build took whatever is added to a list to replace nothing.

## Fix

It notes the lists that have been emptied since the last wait: by `length = 0`, by the assignment of `[]`, or by a `splice` of everything whose result is not used. What is then added to one is judged as a write of that list.

## Test

`refilled` in `mistakes/hidden.ts` has five ways, which all built without the fix. `putBack` has those that must still build.

## Cost

Some correct code is refused: one that keeps the present items elsewhere, empties the list, and adds the old copy in a call of its own. It builds if it takes the items with `splice(0)`.

## Where the line is

A list that loses items in another way, such as by `pop` in a loop or only under an `if`, is not taken for emptied. To drop some items and put a batch back is also what correct code does, and the build does not count items.
