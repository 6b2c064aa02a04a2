# A TypeScript step that debits, keeps a field and takes the debit back is refunded

**Open.** An independent check of [the fix for idle steps](ts-idle-step-still-undone.md) found it.

The parts of a step before and after a kept change are compared one by one, and each is a change.
