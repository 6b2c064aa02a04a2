# Through Varnish with its stock settings, a read gives the old value after a confirmed call, and a look-up says that a confirmed call was never admitted

**Open.** An independent check of the clients found it, and no fix has landed. [Its reproduction](../../checks/known-bugs/tests/clients/cache-serves-stale-reads.py) is expected to fail.

Through Varnish with its stock settings, a read gives the old value after a confirmed call, and a look-up says that a confirmed call was never admitted. That lasts two minutes.
Promise: D35 (a read is linearizable), D136, with N98 (every client works through a proxy).
Takes: an open cluster behind a proxy that caches as RFC 9111 allows. A token would make it pass requests on. docs/guide/http.md does not tell users to turn caching off.
Cause: answers to GET have no `Cache-Control` (`router` in crates/server/src/http/mod.rs), so a 200 or 404 may be kept. Only events and the console say `no-store`.
Needs varnishd on the path.
