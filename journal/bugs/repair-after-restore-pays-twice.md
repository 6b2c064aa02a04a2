# After a restore, no repair is ever refused with `may_repeat`, so the retry of a dead letter pays an outside server a second time

**Open.** An independent check of the operator's tools found it, and no fix has landed. [Its reproduction](../../checks/known-bugs/tests/operator/repair-after-restore-pays-twice.py) is expected to fail.

After a restore, no repair is ever refused with `may_repeat`, so the retry of a dead letter pays an outside server a second time.

A payout asks an approver and then pays. It is not approved, and becomes a dead letter, which is in the backup. After the backup the operator retries it too early,
has it approved, and retries again, which pays. After the restore the letter is back. The operator has it approved and retries it, with no --accept-repeat.
The server gets the payment under a second Idempotency-Key. The control leaves out the early retry, and the server sees one key.

Promise: N147. docs/operations/incidents.md, "Repairs after a forced recovery or a restore": "The repair is then refused with 409 `may_repeat`". CHANGELOG.md says so too.
Takes: a restore, and an incident that needed two attempts, before it or after it. No client repeats anything.
Cause: crates/kernel/src/commands/remedy.rs, `may_repeat`, looks only at `eras.recoveries` and `eras.peers`. `Command::Restored`, in commands/obey.rs, sets neither.
