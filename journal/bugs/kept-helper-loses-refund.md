# After a rebuild, a debit that a helper makes inside `keep_on_failure` is no longer refunded

**Fixed.** An independent check of [the second fix for kept fields](kept-field-sends-undo.md) found it, and that fix was undone. It has no test.

With 96095e44 a field that was changed there was not kept, and its comment said so. That fix kept it, as TypeScript does, and nothing warned at the build.
