# A TypeScript method drops repeated instructions with a `Set` of `payee + text`

**Open.** An independent check of the manual found it, and no fix has landed. [Its reproduction](../../checks/known-bugs/tests/user/ts-set-keeps-duplicates.py) is expected to fail.

A TypeScript method drops repeated instructions with a `Set` of `payee + text`. If the text is long, the `Set` does not find an equal
string, and the same instruction is paid again behind a 200. There is no `==`, so this is not ts-long-strings-are-unequal. A `Map` does the same.

Promise: N62, N63. Takes: plain use, with a key that is joined by `+` or a template from a part of over 512 characters.
Cause: the pinned engine, quickjs-wasi 3.11.1 (crates/typescript/tools/package.json), is quickjs-ng 0.18.0, whose `map_hash_key` hashes
a rope otherwise than the equal flat string. Upstream mended that in 4441fba, which is in 0.19.0 and so in quickjs-wasi 3.12.0.
