# After a rebuild, a debit that a helper makes inside `keep_on_failure` is no longer refunded

**Open.** An independent check of [the fix for kept fields](kept-field-sends-undo.md) found it.

With 96095e44 a field that was changed there was not kept, and its comment said so. It now is kept, as in TypeScript. The changelog has the step for upgrading, but nothing warns at the build.
