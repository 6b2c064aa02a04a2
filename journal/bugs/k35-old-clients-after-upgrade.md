# After `crank upgrade`, the old `crank call` exits with 0 for a call that has not ended, and which then fails

**Open.** An independent check of the clients found it, and no fix has landed. [Its reproduction](../../checks/known-bugs/tests/clients/k35-old-clients-after-upgrade.py) is expected to fail.

K35. After `crank upgrade`, the old `crank call` exits with 0 for a call that has not ended, and which then fails. And a call that was made under a quoted key before the upgrade
runs again when it is repeated with the very same header.
Promise: D141 and D6 (keys carry over), N6.
Takes: an upgrade from format 5, with a client that was not upgraded first, or a key in double quotes.
Cause: crates/server/src/http/answer.rs gives 202 to clients that do not know its new meaning, and `key_in` in key.rs does not look for the key as format 5 stored it.
