# A loop through `then` overflows the stack after about 100 turns

**Open.** An independent check of the promises found it. In a transaction `then` calls its listener at once, so `price().then(() => next(left - 1))` nests four frames a turn. The handler fails, and leaves nothing.

A fix was built and undone. Once 24 listeners were nested, it put off one whose code was already running until the others had returned. An independent check then read a field after such a loop, and got 23 for 30, with a 200.
A wrong answer is worse than a failure. To put every listener off, as JavaScript does, would let arms take turns again.

`a_loop_through_then_does_not_grow_the_stack` is expected to fail, and `each_turn_of_a_loop_through_then_runs_at_once` guards against that fix.
