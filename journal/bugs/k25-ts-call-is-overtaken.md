# In TypeScript, a later message overtakes an earlier call, if their list is typed `unknown[]` or goes to a combinator of the app's own

**Fixed.** An independent check of apps found it.

K25: in TypeScript, a later message overtakes an earlier call, if their list is typed `unknown[]` or goes to a combinator of the app's own.
And code that only asks whether a call has a `then` sends it.

Promises: B7, N74, N22. Takes: nothing but plain use. The control writes the same list inside `Promise.all`.
Cause: crates/typescript/compiler/lists.mjs orders only the lists that it can see, and the getter of `then` in crates/typescript/sdk/call.ts sends.

## Fix

The build refuses a helper that is begun after a call among a function's arguments, in a list or object there, in a list that is declared with a type, and in one that is pushed to. A read of `then` that is no call is compiled so that it sends nothing, in packages too: `value.then`, `value["then"]`, `const { then } = value` and `typeof value[name]`.

## Test

`mistakes/lists.ts`, and the ways `looked` and `read` in `no_message_overtakes_one_that_was_sent_or_awaited_before_it`.

## Cost

A call that is kept in an `unknown` is sent when it is awaited, as the manual says of every call. To fetch its `then` in any other way, as by `Reflect.get`, is what an `await` does, and counts as one.
