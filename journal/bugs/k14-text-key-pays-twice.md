# After a restore, a lost request under a text key pays twice

**Open.** An independent check of the operator's tools found it, and no fix has landed. [Its reproduction](../../checks/known-bugs/tests/operator/k14-text-key-pays-twice.py) is expected to fail.

K14. After a restore, a request from after the cut is sent again under its text key. The outside server gets its payment under a second key, and no incident is listed.
Promise: D144, and "the server must deduplicate by the key" in docs/guide/outside.md. Takes: a restore, and a client that repeats its key. The control uses a UUIDv7.
Cause: crates/kernel/src/messages/lineage.rs, `Lineage::of_request`, gives a text key a lineage from its batch.
