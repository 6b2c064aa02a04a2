# Some correct Rust apps that use `keep_on_failure` no longer build

**Open.** An independent check of [the fix for kept fields](kept-field-sends-undo.md) found it.

They built with 96095e44. The build fails if the closure names the state while a field is borrowed mutably, if another value has the state's name, or if it sets a local variable inside a step.
