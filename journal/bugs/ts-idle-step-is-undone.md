# A TypeScript step that changes nothing still registers its undo

**Fixed.** An independent check of apps found it.

A TypeScript step that changes nothing still registers its undo. So a `failed` request erases another request's confirmed write, or makes something.

1. A desk books as the guide's does, but in a list: `ctx.undoBy(cancel(name), () => { if (!this.booked.includes(name)) this.booked.push(name) })`.
   The method is `@isolated`, and awaits a check first. Two requests book "ada" at once. The quicker one books her and gets 200. The slower
   one changes nothing, and its caller then fails. Its undo is sent all the same, and cancels the confirmed booking. There is no incident.
2. With no concurrency: `ctx.undoBy(giveBack(), () => { this.coupon = undefined })` on a cart with no coupon. If the handler has looked at
   any object field before, the undo is sent, and the `failed` request leaves a coupon that the cart never had.

Neither step writes a row, or changes what is stored, so this is not K19. The controls are the same calls, one after the other, and with no look at the list.

Promises: N24 and `ctx.undoBy` ("If it changes no field and writes no row, the undo is dropped"), D21, B2, B3.
Takes: nothing but plain use.
Cause: crates/typescript/sdk/runtime/state.ts, `takeChange`, asks `$js_has_changed` in crates/typescript/src/glue.wat, which compares the bytes
of `JS_WriteObject`. (1) Once a handler is overtaken, `guardIfOvertaken` has put proxies in its fields. The engine cannot write those, and its failure
counts as a change. `Ask::Undo` is no conflict, so the crank commits. (2) Those bytes differ for a member that is absent and one that is `undefined`.

**Fix.** `ctx.undoBy` compares the fields before and after its callback as they would be stored, and leaves the rows to [the kernel](k19-absent-row-keeps-undo.md). An overtaken handler counts as having changed nothing, since a write would have failed it.

**Test.** `nor_has_a_typescript_step_that_changes_nothing`.

**Cost.** An `undoBy` may copy the fields twice. [Some idle steps](ts-idle-step-still-undone.md) needed a second fix.
