# A Rust step that keeps a field still has its undo sent, though it has changed nothing else

**Fixed.** An independent check of [the fix for kept fields](kept-field-sends-undo.md) found it.

It took a debit that is taken back after the kept change, a `keep_on_failure` on a scratch copy of the state, or a local closure in an `async` method. The second case came with a fix that has been undone.

**Fix.** The check no longer depends on what `#[actor]` can read. [The first bug's file](kept-field-sends-undo.md) has it, and its tests.
