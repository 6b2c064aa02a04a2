# Some correct Rust apps that use `keep_on_failure` no longer build

**Fixed.** An independent check of [the second fix for kept fields](kept-field-sends-undo.md) found it, and that fix was undone. It has no test.

They built with 96095e44. With that fix, the build fails if the closure names the state while a field is borrowed mutably, if another value has the state's name, or if it sets a local variable inside a step.
