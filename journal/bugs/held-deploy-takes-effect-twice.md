# A rollback that waited at a paused node took effect a second time

**Fixed.** The simulator found it, with seed 1799509497001648 at `eee49915`.

**How it showed.** A node was paused with an `Activate` in its socket. The operator repeated that elsewhere, with the same key. When the node woke, the key was forgotten, and the copy was obeyed too.
It could even undo a later deploy, if it was itself the repeat.

**Cause.** A leader logs no command that has waited for half a key window, except for the steps of a deploy, which are dated from its beginning. The kernel checked only that nothing had overtaken them since that date.

**Fix.** Under rules 3, the kernel looks in its logbook for an equal command whose key was kept at that date and may be forgotten now. If there is one, the copy does nothing, and is `overtaken` if a later command has undone that one.

**Test.** `commands::a_copy_that_was_held_up_until_its_key_is_forgotten_does_nothing`, which failed without the fix.

**Cost.** A deploy that takes over 7½ minutes, or half a shorter key window, is refused once if the same module was activated just one window before and has been replaced since.
