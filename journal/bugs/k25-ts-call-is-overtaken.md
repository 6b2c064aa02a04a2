# In TypeScript, a later message overtakes an earlier call, if their list is typed `unknown[]` or goes to a combinator of the app's own

**Open.** An independent check of apps found it, and no fix has landed. [Its reproduction](../../checks/known-bugs/tests/apps/k25-ts-call-is-overtaken.py) is expected to fail.

K25: in TypeScript, a later message overtakes an earlier call, if their list is typed `unknown[]` or goes to a combinator of the app's own.
And code that only asks whether a call has a `then` sends it.

Promises: B7, N74, N22. Takes: nothing but plain use. The control writes the same list inside `Promise.all`.
Cause: crates/typescript/compiler/lists.mjs orders only the lists that it can see, and the getter of `then` in crates/typescript/sdk/call.ts sends.
