# A Rust step that keeps only a row or an event fails at every call

**Fixed.** An independent check of [the refusal of kept fields](../kept-fields.md) found it.

`#[actor]` did not clear a `move` closure, nor any in a `ctx.with` that gave its parameter a type, passed it to a function or used its name again. And the SDK stopped comparing after 256 KiB, so 50 kept rows failed once their actor had 5 KB of fields.

**Fix.** Those forms are cleared. A step that has named its undo compares for as long as it has fuel, and any other up to 1 MiB.

**Test.** `one_that_keeps_only_events_and_rows_is_undone_exactly` has those forms. The reproduction showed that they failed without the fix. The bound has no test of its own.
