"""An isolated method whose arms each collect 100 and add it with `+=` stalls half done at every call, with no other client.

On 96095e44 it gets 200 and leaves 200. No arm holds a value that it later writes back.
Takes: plain use, in Rust or TypeScript, with a module that is built anew. Before its call, each arm reads a field (`fees`; in Rust
one that nobody writes), or counts itself as busy (`counted`), which is the guide's "write first and then call".
Promise: N30 ("An isolated method's own writes cause no conflict").
Cause: `check_write` in crates/sdk/src/arms.rs, and `write` in crates/typescript/sdk/runtime/arms.ts. They take any read before
a wait for a stale one, and fail the second arm after the first has committed.
Control: the same arms awaited in turn.
"""

from _tills import *

failed = []
for lang in SOURCES:
    c = tills(lang)
    for method in ("fees", "counted"):
        assert c.two_additions(method, False) == ("ok", 200), "the control failed"
        if (seen := c.two_additions(method, True)) != ("ok", 200):
            failed.append(f"{lang} {method} {seen}")
    c.stop()
end(int(bool(failed)), f"these sound joins did not leave 200: {failed}")
