# The test kit departs from the cluster

**Fixed.** An independent check of the clients and tools found it. `events()` lacks those of a transaction's far callees. A served 502 or 504, a malformed URL or a `Host` header gives a response, where a cluster gives `timeout` or `unsent`. The TypeScript kit sends NaN as null, and a `Map` as `{}`.

- **The cause.** `cli/src/test` and `typescript/kit` have their own code for these.
- **The fix.** Events are those that the kernels publish. A call goes through the node's own checks and verdict (`server/src/outbound/played.rs`). The TypeScript kit refuses what JSON would alter.
- **The test.** `a_test_hears_what_a_node_would_say`, and two cases of `what_a_test_would_overlook_fails_it`.
