# A call from before `crank upgrade` cannot be found by its key in any way

**Open.** An independent check of the operator's tools found it, and no fix has landed. [Its reproduction](../../checks/known-bugs/tests/operator/earlier-key-cannot-be-traced.py) is expected to fail.

A call from before `crank upgrade` cannot be found by its key in any way. The manual's remedy for K76 does not exist.

docs/operations/upgrading-crank.md: "To find an earlier call, use `crank trace SOURCE --actor TYPE/ID --key KEY`". docs/limits.md: "Use `crank trace --key` on an export".
That command ends with "the history before the upgrade cannot be searched", and `crank-format-5 trace` has no --key. The control traces a key from after the upgrade.

Promise: D142. Takes: an upgrade. Cause: crates/audit/src/trace/key.rs, `request_with_key`, reads only batches after the seam.
