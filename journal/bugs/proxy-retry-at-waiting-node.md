# A call that a proxy had repeated at a node with no cluster was reported as refused

**Fixed.** An independent check of the clients found it.

- **How it showed.** The first node died as its answer left, nginx repeated the call at a new node, and Python and TypeScript said `refused`.
- **The cause.** A client looked for signs of a proxy only in a response that named a cluster, which a waiting node cannot do.
- **The fix.** Any error without the option `crank-direct` has passed a proxy, and a waiting node now sends that option too. Through a proxy, `wrong_cluster`, `token_expired` and `token_revoked` count as `unknown` as well, since each can meet the second copy alone.
- **The test.** Five rows of the table in `client_cases.rs`, which the three clients and the command line all run.
- **The cost.** Behind a proxy, a call with a lapsed token is `unknown`. It still ends at once.
