# One firm that lists contracts, and does not read the answers, makes a node take 3 GB

**Open.** An independent check of the guards found it, and no fix has landed. [Its reproduction](../../checks/known-bugs/tests/guards/unread-lists-fill-memory.py) is expected to fail.

One firm that lists contracts, and does not read the answers, makes a node take 3 GB. Under a cap on memory the node aborts. No request is refused.

Promises: D105 and docs/operations/security.md (a principal may have "64 MiB of unread answers", and "a request that is not for an actor" counts
as a hundredth of its rate), D34.
Takes: Tidewater, default limits, the manual's own token (`firm/f1/*` and `contract/*/settle`), 10,000 contracts with UUIDs as ids, and two HTTP/2
connections. No fault.
Cause: crates/server/src/http/lists/actors.rs. The route has `Need::Read`, so `Allowance::admit` counts it as one small request, and a principal may have
5,000 open. `list` returns its JSON directly, and not through `actors::respond`, so `hold_unread` never sees the 400 KB (up to 2.5 MB) of a page.
