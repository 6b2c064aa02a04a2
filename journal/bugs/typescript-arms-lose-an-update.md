# Two arms of a TypeScript transaction lost an update

An independent check of the promises found it. Each arm was `Array.fromAsync(items, add)`, and the total was 1 after two additions.

The compiler makes each `await` in the source go on at once. Three kinds of wait had no such `await`: those inside `Array.fromAsync`, those of async generators, and those in code made from text.
Their continuations stayed in the engine's queue, and ran in the middle of another arm. The SDK now has its own `Array.fromAsync`, each step of an async generator runs at once, and `eval` and the `Function` constructors refuse text that waits, except in a workflow.

`the_arms_of_a_join_run_one_after_another_however_they_are_written` has the new ways. `eval` no longer sees local variables, which the bundler may rename anyway.

The first fix had the bundler turn async generators into `then`s. An independent check showed that its version cuts a `finally` short after a `break`, and loses items. `a_generator_that_is_left_early_runs_all_of_its_finally` shows that.
