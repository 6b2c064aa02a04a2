# Four clients never returned to their site if their first address was down at the start

- **Found by** an independent check of the clients.
- **It showed** in Go, Java, Python and TypeScript, which stayed in the far site after their own was ready again.
- **Cause.** The silent first addresses replaced the nodes to which a client returns.
- **Fix.** A client returns to any address that it would rather use: the silent first ones, and from another site also its own.
- **Test.** Each client's test of sites, which now also runs behind a dead first address.
