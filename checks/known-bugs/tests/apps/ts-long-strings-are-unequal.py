"""In a TypeScript actor, `==` says that two equal strings differ, if one was joined with `+` from a part of over 512 characters.

An inbox refuses a letter that it has just had: `ensure(this.last != from + text)`. A repeat of 600 characters gets 200, and is counted twice.
The control, of 400 characters, is refused. `===` is right for both, and so is Node.js.

Promises: N62, N63 (an actor and its packages run as the language says), D121 (a stored value comes back equal).
Takes: nothing but plain use.
Cause: the engine that crates/typescript/tools/package.json pins, quickjs-wasi 3.11.1. By its behaviour, `js_eq_slow` does not know that a rope is a string.
"""

from kit import *

SOURCE = r"""
import { actor, ensure, method } from "crankworks";
@actor export class Inbox {
  last = "";
  count = 0;
  @method post({ from, text }: { from: string; text: string }): number {
    ensure(this.last != from + text, "we have just had this letter");
    this.last = from + text;
    return ++this.count;
  }
}
"""
c = Live("inbox", built("inbox", SOURCE, "typescript"), nodes=3)
twice = lambda length: [
    c.call(f"inbox/{length}/post", {"from": "ada", "text": "x" * length})[0] for _ in range(2)
]
if (seen := twice(400)) != [200, 422]:
    end(2, f"the control got {seen}")
seen = twice(600)
assert seen in ([200, 422], [200, 200]), seen
end(int(seen[1] == 200), f"a letter of 600 characters and its repeat got {seen}")
