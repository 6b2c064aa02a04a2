# In TypeScript, a list could be emptied and filled again from a stale copy

Reproduction: none but its test. It was left by [ts-stale-copy-smuggled](ts-stale-copy-smuggled.md).

Who found it is not recorded.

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

## Independent check

Nineteen more ways built (run): a loop of `pop`, `shift` or `splice`; an emptying under an `if`; a length that was kept in a variable; a new list that is not `[]`, or that is filled by another name; a new object or row
around the list; and `concat` or a spread in place of `push`. So did `push.apply`. All are now refused, and are in `mistakes/refills.ts`, beside the correct handlers that look like them.

A place now counts as emptied if it may have been, for the copies that were old by then. It is emptied by any value that is not made from what it holds, and by a loop that only drops items and that only its length bounds.
A later read of it is no longer taken for what the others have left there. The cost is that `if (isNewDay) this.list = []`, followed by a `push` of items from before the await, is refused. It builds if the list is first used, or is taken with `splice(0)`.
A first version also refused `if (isFull) { send(this.list); this.list = [] }`, and a loop that takes out batches. So a list that was used, or that a wait may follow, counts only if it is emptied on every way, as before.

A second check built 47 handlers before and after that change. Seven were newly refused. Four were ordinary: a log that is begun anew each day or when it is too long, and then given a line about the earlier one, and two capped queues.
So an emptying also counts only on every way if its condition asks more of the state than whether a list has items, and `if (isNewDay) this.list = []` builds if `isNewDay` comes from the state. `dropsByARule` was refused without that, and `rollsBackByARule` still is.
Of the other three, two do throw away what has arrived, and one empties a list only if it is empty.

## Where the line is

What is left removes items after it has read the list again, by a rule of its own or while it uses them. It then adds an old copy. Each of these is in `mistakes/refills.ts`, as correct code:

| Not refused | Correct, if | Loses a write, if |
|---|---|---|
| `while (list.length > most) list.shift()` | it makes room | `most` is 0 |
| `list.splice(0, count)`, or `filter` | it drops the batch that it has dealt with | that happens to be all |
| `while (list.length > 0) use(list.shift())` | `use` delivers the item | `use` only logs it |
| `if (isFull) { use(list); list.length = 0 }` | likewise | likewise |
| `if (this.day !== today) list.length = 0` | the old day's items may go | they may not |

No stale value takes anything's place there: the handler itself deletes what it can see, as it may with no await at all. Rust allows the same, and the guide says which forms are refused.
