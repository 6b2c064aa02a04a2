# A workflow drew other values after waiting for a condition

- **Found by** an independent check of recovery.
- **It showed** as revoked requests, where nothing was lost.
- **Cause.** Values were handed out by counting a request's runs, and a wait could wake more or less often than at first.
- **Fix.** [Each step waits for its turn](../redo-by-steps.md), which brings its time and seed.
- **Test.** `oracle/tests/recovery.rs`, whose programs wait for conditions.
- **Cost.** None.
