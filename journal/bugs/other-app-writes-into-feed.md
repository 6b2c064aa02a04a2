# An app with no grant puts an event `settled` into the feed of another app's actor

**Open.** An independent check of earlier leads found it, and no fix has landed. [Its reproduction](../../checks/known-bugs/tests/leads/other-app-writes-into-feed.py) is expected to fail.

An app with no grant puts an event `settled` into the feed of another app's actor. Its call to that actor is refused.

The event names its true emitter in `type` and `id`, but the guide's reader filters by `topic` alone, and the receiving app cannot refuse it.

Promise: D58 (apps are kept apart unless there is a grant); the manual does not mention this way in. Takes: two apps in one cluster.
Cause: crates/kernel/src/crank/emit.rs, `recipients`, checks only the size of the type's name.
