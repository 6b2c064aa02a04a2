# A Rust method returns an `Err` inside a tuple, a list or a struct

**Fixed.** An independent check of apps found it.

K36: a Rust method returns an `Err` inside a tuple, a list or a struct. Its writes stay, and the call gets 200.

Promise: B3, D19. Takes: nothing but plain use. Cause: crates/sdk-macros/src/returned.rs looks only at the outermost type.
The error must be a type that can be sent, such as `String`. By reading, the SDK's own `Error` cannot be.

**Fix.** A method that may write is refused when its module is deployed or tested, if its result's schema has a `Result` anywhere. Views may still return such types.

**Test.** `a_result_is_refused_wherever_it_hides`.

The reproduction now ends at its deploy, which is refused. That test is as strict.
