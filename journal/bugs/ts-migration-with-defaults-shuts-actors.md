# A TypeScript migration that reads the time and discards it shuts its actors

**Open.** An independent check of apps that follow the earlier manual found it. The fix for [a migration's false date](migration-sees-1970.md) caused it.

`up: (before) => ({ ...new Wallet(), ...before })` fails if an older field begins as `new Date()`. The build and the deploy accept it. Each actor that still has its old shape then answers 503 `migration_failed`.

**Cause.** `migrate` in `sdk/runtime/crank.ts` knows that the time was read, but not whether the result depends on it.

**Why it stays.** Without the refusal, a migration that does use the date stores 1970 and says nothing, which is worse. To run it with two dates and compare would still pass one that asks whether today is within some period.
The changelog and the guide say how to write such a migration.

**Test.** `checks/known-bugs/tests/apps/ts-migration-with-defaults-shuts-actors.py` shows it.
