# The test kit departs from the cluster

**Open.** An independent check of the clients and tools found it. `events()` lacks those of a transaction's far callees. A served 502 or 504, a malformed URL or a `Host` header gives a response, where a cluster gives `timeout` or `unsent`. The TypeScript kit sends NaN as null, and a `Map` as `{}`.

- **The cause.** `cli/src/test` and `typescript/kit` have their own code for these.
