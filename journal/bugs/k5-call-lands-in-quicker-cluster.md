# A call went to the quicker of two clusters (K5)

**Fixed.** It was shown by an independent check of the clients. The wanted address answered 400 ms later.

- **The cause.** Other addresses were awaited for 250 ms.
- **The fix.** They are awaited for 5 s, or for one once most have answered, and at most for half of the time limit.
- **What is left.** An address that is silent for longer is passed over, as N97 promises. Until it answers, a client sees just what it would see of a dead node of the one cluster, so any rule that refused here would let one dead node stop every new client. [Other rules](../addresses.md) were weighed.
- **The test.** The table in `client_cases.rs`, which the three clients and the command line all run. `a_client_that_lists_two_clusters_calls_neither_however_slow_one_is` is expected to fail.
- **The cost.** A client with a silent address starts that much later.
