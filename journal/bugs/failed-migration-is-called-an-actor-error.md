# A migration that failed on another kernel was called `actor_error`

- **Found by** an independent check of the core.
- **It showed** as 422 `actor_error` for a transaction that gets 503 `migration_failed` on one kernel.
- **Cause.** Its key was spent when it left its kernel, so it could not be refused. It was held back, and then failed with the kind of a handler's error.
- **Fix.** It fails with the migration's own kind, which is 422 `migration_failed`. Its key stays spent.
- **Test.** `upgrades::callees::its_failed_migration_holds_a_timer_back_until_it_is_mended`.
