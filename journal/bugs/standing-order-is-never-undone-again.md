# After a forced recovery, every later failure of a standing order stalls

**Open.** An independent check of [the fix for lost credits](lost-credit-is-taken-back.md) found it, and that fix caused it.

**Cause.** A reopened kernel refuses the undos of each request that its lost batches worked for. A timer that sets itself again belongs to one request for ever, and an undo does not say when its change was made.

**Why the fix stays.** Each such failure has an incident that lists the undo, and a retry sends it. Without the fix, a request is `failed` and its payee has lost its own cash. To date each undo was not tried.

**Test.** Its reproduction is expected to fail.
