# A call under a text key is repeated after the key window, and runs again, though a look-up of that key still gives its first answer

**Open.** An independent check of the clients found it, and no fix has landed. [Its reproduction](../../checks/known-bugs/tests/clients/k113-late-repeat-runs-again.py) is expected to fail.

K113. A call under a text key is repeated after the key window, and runs again, though a look-up of that key still gives its first answer. A UUIDv7 is refused.
Promise: D6 and "at most once for each key", which docs/limits.md bounds by the window under "What no fix can reach".
Takes: a repeat after the window, which is 5 s here and a day by default.
Cause: crates/kernel/src/crank/admit/door.rs, `look_up_key`, knows only the kernel's own keys, and no node asks the index (crates/index/src/key_search.rs).
