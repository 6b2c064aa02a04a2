# A Rust app with no undo no longer builds, if a kept closure returns a borrow

**Fixed.** An independent check of [the refusal of kept fields](../kept-fields.md) found it.

`#[actor]` compared the state after a closure whose result still borrowed it mutably.

**Fix.** It compares nothing in an actor that names no undo. In one that does, the closure must return a copy, and the changelog says so. To leave the comparison out there would fail the step at its call instead.

**Test.** `Label::relabel` in the kernel's test app `bank` must build.
