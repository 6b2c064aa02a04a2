# A request that is `failed` makes another lose 100: that one stalls with "till/b does not exist", though the till does

**Fixed.** An independent check found it.

A request that is `failed` makes another lose 100: that one stalls with "till/b does not exist", though the till does.

On 96095e44 it gets 200.
Takes: plain use, in Rust or TypeScript. A handler waits at an actor. Another request destroys the actor with an undo, and fails.
Promise: B3 and D3 (a failed request leaves no effect), N32.
Cause: crates/kernel/src/tasks/lives.rs. The undo of a `destroy` gives the life back to undos, but tasks stay `Outlived` for good.
Control: the same handler, with no failed request beside it.

**Fix.** The undo of a `destroy` names the handlers that were waiting, and takes their marks off.

**Test.** `a_destroy_that_is_undone_in_several_calls_leaves_the_actor_and_its_handlers_as_they_were`.
