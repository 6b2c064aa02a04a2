# A TypeScript `waitUntil` sleeps to its timeout although its condition holds, if its own handler has changed a field and changed it back in that crank

**Fixed.** An independent check of apps found it.

Two jobs in one `Promise.all` take turns by a `busy` field. The first sets it, awaits `ctx.escrow.apply`, which needs no further crank, and clears it.
The second has looked in between, and waits for `!this.busy`. A read shows `busy` as false, but the request stays open for the whole timeout, here an hour,
or until some other call writes the actor's fields. The control also counts its jobs in a field, and ends at once.

Promise: D124 (a wait is true once its condition holds, and no wake-up is lost), N62.
Takes: nothing but plain use.
Cause: crates/typescript/sdk/runtime/state.ts, `save`, sends the fields only at the end of the crank, and only if they differ from the stored ones. The condition
has seen other values. So `wake_readers` in crates/kernel/src/crank/conditions.rs finds no write after the look.

## Fix

The SDK notes the fields that a condition has seen, if the handler had touched them. If the crank would end with others, it looks again (`lookAgain` in `task.ts`).

## Test

`a_condition_holds_once_its_own_handler_has_changed_a_field_back` in `crates/typescript/tests/typescript/stores.rs`.

## Cost

A look that follows an assignment, or the use of an object in the fields, encodes the fields.

An independent check found that the first fix, which compared with the stored bytes, missed new and upgraded actors.
