# A TypeScript method adds to an entry of a record, under a key that it has joined from two strings

**Open.** An independent check of the manual found it, and no fix has landed. [Its reproduction](../../checks/known-bugs/tests/user/ts-record-misses-its-key.py) is expected to fail.

A TypeScript method adds to an entry of a record, under a key that it has joined from two strings. The call gets 200, but a look-up
of an equal key in the same method finds nothing, so a second addition starts from 0 and the first is lost.

Promise: N62, N63. Takes: plain use, though rare: a function returns a string that it has used as a property's name, and the caller appends to it.
Cause: the pinned engine, quickjs-wasi 3.11.1 (crates/typescript/tools/package.json), is quickjs-ng 0.18.0, whose `JS_ConcatString2`
appends in place to an interned string. Upstream mended that in 5da8258, which is in 0.19.0 and so in quickjs-wasi 3.12.0.
