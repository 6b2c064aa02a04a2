# A Rust method returns an `Err` inside a tuple, a list or a struct

**Open.** An independent check of apps found it, and no fix has landed. [Its reproduction](../../checks/known-bugs/tests/apps/k36-nested-error-keeps-writes.py) is expected to fail.

K36: a Rust method returns an `Err` inside a tuple, a list or a struct. Its writes stay, and the call gets 200.

Promise: B3, D19. Takes: nothing but plain use. Cause: crates/sdk-macros/src/returned.rs looks only at the outermost type.
The error must be a type that can be sent, such as `String`. By reading, the SDK's own `Error` cannot be.
