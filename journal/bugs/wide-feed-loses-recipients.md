# Three clients dropped an event's recipients

**Found by** an independent check of the clients.

**How it showed.** The events of `*/*` had none in Go, Java and Python.

**Cause.** Their `Event` had no such member.

**Fix.** It has. TypeScript's type names it too.

**Test.** `clients/cases.json`, which also has `revoked` and `compensated` for all five.
