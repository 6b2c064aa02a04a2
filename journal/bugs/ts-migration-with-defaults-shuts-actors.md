# A TypeScript migration that reads the time and discards it shuts its actors

**Fixed.** An independent check of apps that follow the earlier manual found it. The fix for [a migration's false date](migration-sees-1970.md) caused it.

`up: (before) => ({ ...new Wallet(), ...before })` fails if an older field begins as `new Date()`. The build and the deploy accept it. Each actor that still has its old shape then answers 503 `migration_failed`.

**Cause.** `migrate` in `sdk/runtime/crank.ts` knows that the time was read, but not whether the result depends on it.

**Options.** Without the refusal, a migration that does use the date stores 1970 and says nothing, which is worse. To run it with two dates and compare would still pass one that asks whether today is within some period.
To give migrations the time of their deploy needs a new field in the ABI, and a time that is kept for each shape on each kernel. A placeholder that is left in the object could be tested for truth, and so give a wrong value in silence.

**Fix.** The build finds `{ ...new Wallet(), .. }` and `Object.assign(new Wallet(), ..)`. In a migration, a field whose first value there needs the time, chance or `ctx` gets a placeholder, as does one that is computed from it.
The expression throws, and names the field, unless it has overwritten them all. So no code of the app sees one. Any other reading of the time still fails, also in a constructor's body.

**Test.** `old_writes::a_migration_may_take_defaults_from_a_new_object_if_it_keeps_none_that_needs_the_date`.
