# An arm of a `Promise.all` removes the wrong item from a list, with 200

**Fixed.** An independent check of apps that follow the earlier manual found it. The fix for [K3](k3-join-loses-update.md) caused it.

Arms of an isolated method each read a list, await, and change it in place. `list.splice(list.indexOf(item), 1)` removed the last item. `shift`, `unshift`, `sort` and spreads stalled the request.

**Cause.** To tell `lid.coins = old + 100` from `lid.coins += 100`, `arms.ts` wrapped each object that another arm had changed in a new proxy at every read. No two were equal, and writes put them into the state.

**Fix.** The proxies are gone, so an arm has the same objects as any other code. Two ways to keep the check were rejected without being built:

- One proxy for each object, unwrapped as it is stored. An object that the handler makes and stores would still have two identities, and a spread would still carry proxies into the state.
- Getters and setters on the objects themselves. Identity would hold, but the engine takes any value with a getter for changed, so an arm that only reads would have a change with no undo.

**Test.** `lost_updates::javascript_does_the_same_in_an_arm_as_outside` compares the results and the stored state of 19 operations. It failed before the fix.

**Cost.** An overwrite of a member of a field is no longer a conflict, so that part of K3 is open again. Its case moved from `both_hold_in_typescript` to a test that is expected to fail. Rows and whole fields are still checked.
