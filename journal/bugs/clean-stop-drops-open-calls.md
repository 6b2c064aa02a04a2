# A node that gets SIGTERM hangs up, with no answer, on every call that needs more than about a second longer

**Open.** An independent check of the core found it, and no fix has landed. [Its reproduction](../../checks/known-bugs/tests/core/clean-stop-drops-open-calls.py) is expected to fail.

A node that gets SIGTERM hangs up, with no answer, on every call that needs more than about a second longer.

The calls are saved, and the node knows it: had their time limit come, it would have answered 202 with their ids. Instead the client sees a broken connection, which
means `unknown`. A caller without a key (plain curl) can neither poll nor repeat, and behind a proxy each is a 502. Every rolling restart does this to calls that wait.

Promise: N148, "On SIGTERM a node hands over its leaderships, answers open requests and takes a checkpoint" (docs/operations/running.md).
Takes: one SIGTERM, and a call that runs for a few seconds.
Cause: `live` in crates/server/src/server.rs waits FAREWELL_LIMIT (1 s) for clients and then goes on. Nothing tells the door to end what is open, as `Door::make_room` and a deadline do.
