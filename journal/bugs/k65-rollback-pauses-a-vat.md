# After a rollback, one timer that changes a row with a new optional field pauses its vat

**Open.** An independent check of apps found it, and no fix has landed. [Its reproduction](../../checks/known-bugs/tests/apps/k65-rollback-pauses-a-vat.py) is expected to fail.

K65: after a rollback, one timer that changes a row with a new optional field pauses its vat. Every other actor of that pool is refused too.

Promise: D52 ("An upgrade pauses no traffic"). Takes: an optional field that is set in a row, a rollback, and a timer or message that changes that row.
The control does the same to a row in which the field is unset.
Cause: crates/kernel/src/crank/old_writes.rs, `refusal_for_field`, and crates/kernel/src/crank/upgrade.rs, `hold_back`.
