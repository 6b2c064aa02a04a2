# A method that an app has retired, or has rolled back, still runs for every new call from another app

**Open.** An independent check of apps found it, and no fix has landed. [Its reproduction](../../checks/known-bugs/tests/apps/retired-method-open-to-other-apps.py) is expected to fail.

A method that an app has retired, or has rolled back, still runs for every new call from another app.

`ledger` grants `take` to `shop`, and then deploys a version that retires it. Clients get 404 at once. But a new request to `shop`, made after that
deploy's 200 and after a restart of every node, calls `take`, gets 200, and moves money with the old code. No active version has that method or any grant.
The same holds after `crank rollback` of the version that added the method. So neither step takes a faulty method out of service.

The control keeps the method and drops only its grant, and the call is refused.

Promises: N83 (only queued messages and timers still run a retired method), D58 (no call without a grant), N91, and rule 2 of docs/guide/upgrades.md
("Every other delivery runs on the active version").
Takes: two apps, and a deploy or a rollback. No fault.
Cause: crates/kernel/src/apps/resolve.rs, `resolve_anew`, falls back to every kept release for any caller that is no client, even when the message was
written for the active module (`addressee` in apps/route.rs), which lacks the method. The old module is kept for ever, as a converter.
