# In a TypeScript actor, `==` says that two equal strings differ, if one was joined with `+` from a part of over 512 characters

**Open.** An independent check of apps found it, and no fix has landed. [Its reproduction](../../checks/known-bugs/tests/apps/ts-long-strings-are-unequal.py) is expected to fail.

In a TypeScript actor, `==` says that two equal strings differ, if one was joined with `+` from a part of over 512 characters.

An inbox refuses a letter that it has just had: `ensure(this.last != from + text)`. A repeat of 600 characters gets 200, and is counted twice.
The control, of 400 characters, is refused. `===` is right for both, and so is Node.js.

Promises: N62, N63 (an actor and its packages run as the language says), D121 (a stored value comes back equal).
Takes: nothing but plain use.
Cause: the engine that crates/typescript/tools/package.json pins, quickjs-wasi 3.11.1. By its behaviour, `js_eq_slow` does not know that a rope is a string.
