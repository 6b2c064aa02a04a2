# Fields inside `keep_on_failure`, in Rust

**Problem.** A step names an undo, and changes a field inside `keep_on_failure`. If that is a count of attempts, [the undo makes money](bugs/kept-field-sends-undo.md).
If it is the debit itself, made by a helper that also emits an event, [the undo is owed](bugs/kept-helper-loses-refund.md). The two programs differ only in their names, so no rule serves both.

**Chosen.** Such a step is refused. The closure's type says whether it can change anything: it is `UnwindSafe` unless it holds a `&mut` or a reference to a cell.
That holds wherever the closure is written, so no helper escapes it. A step fails only if it has such a closure, has named an undo, and ends with other fields than it found.
`#[actor]` clears the usual innocent closures, and can only narrow the refusal: what it does not understand is judged by its type.

| Option | Why not |
|---|---|
| Encode the state on entering and leaving the closure, through a pointer | The step holds a `&mut` to it, so that is undefined behaviour |
| Have `#[actor]` show the state around every such closure | It was built, and undone. It [broke borrows](bugs/kept-event-no-longer-builds.md), and [missed helpers](bugs/kept-field-still-sends-undo.md) |
| Demand `Fn` or `UnwindSafe` of the closure at the build | It refuses kept rows, and steps that have no undo |
| Count only the fields that the undo's method names | It drops the refund of books that record debits and credits in two fields, and misses a kept fee on the same field |
| Let the step succeed, and stall if its request fails | The mistake would show only at a rare failure, and a refund that is owed would wait for an operator |

**What it costs.** Some correct steps fail until their closure is wrapped in `AssertUnwindSafe`: one that sets a local variable, holds a `dyn`, or writes rows outside the actor's block.
So does one that calls `&mut self` methods there so often that over 1 MiB of fields have been compared before it names its undo.
In an actor that has undos, a closure that returns what such a method has borrowed [does not build](bugs/kept-borrow-no-longer-builds.md).

An atomic or a lock changes behind any reference. In an actor that stores one, every closure that borrows anything is in doubt. The macros know those types by their names,
so one behind an alias or an encoder of the app's own is not seen, and its change counts as the step's, as the comment of `keep_on_failure` has always said of fields.
