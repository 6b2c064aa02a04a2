# A TypeScript handler's other work was dropped when the handler returned

Reproduction: `ts-work-cut-short`

Found by the review of `72f2b53`.

## How it showed

After a caught `Promise.all`, or `forEach` with an `async` function, one side was credited, the other was never debited, and the client got 200.

## Cause

The task ended when the handler's own promise settled, whatever else still awaited a reply.

## Fix

The task goes on until no reply is awaited, and only then answers or forwards. The result is encoded when the handler returns. A failure
of the remaining work fails the request, with its undos. `ctx.undone` with work under way fails, since its claim would be false.

Waiting for everything would hold `Promise.race([call, ctx.sleep(hour)])` for an hour. So a sleep notes whether anything listens to it, and one
that only a decided race listens to is not waited for.

A call that is written and never sent was lost in the same places. The build now refuses one that is dropped by `forEach`, `map`, `void` or `&&`.
In Rust, `join` and `join_all` wait for every future, and a future is cancelled only if its author drops it.

## Test

`errands::a_handler_is_answered_for_only_once_all_its_work_has_ended`, and `mistakes/awaits.ts`. Both were seen to fail without the fix.

## Cost

A handler that leaves work behind is answered later. A sleep takes one more turn of the engine's queue.

## Independent check

A callback that is given by its name, as in `ids.forEach(poke)`, still dropped its calls (run). The build now refuses it, and `mistakes/awaits.ts` has the case.
The handling of races and sleeps was read, and nothing was found.

A call that was put in a variable, or pushed on an array, and never used was lost too (run). The build now refuses both: see `kept` in
`mistakes/awaits.ts`. A call that is used on some paths alone is allowed, since an undo that is not needed looks the same.
