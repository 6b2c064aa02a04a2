# An outside answer that takes over half of the timeout is never heard

**Open.** An independent check of the clients found it, and no fix has landed. [Its reproduction](../../checks/known-bugs/tests/clients/slow-answer-never-heard.py) is expected to fail.

A healthy server takes 17 s to make a report. `ctx.fetch` with its default timeout of 30 s never gets it: the node hangs up after 15 s, asks again, hangs up again,
and the call fails with `timeout`. No page says that an answer must come within half of the timeout.
Promise: N133 and docs/guide/outside.md (a call lasts "until the call's timeout: 30 seconds by default"), N219 (up to ten minutes, of which only five can be used).
Takes: plain use.
Cause: crates/server/src/outbound/attempts.rs, `Call::attempt`, drops an attempt at `patience / 2`, where it could leave it open beside the next.
