# A loop through `then` overflowed the stack after about 100 turns

**Fixed.** An independent check of the promises found it.

- **It showed** as a handler that failed, and left nothing.
- **Cause.** In a transaction `then` calls its listener at once, so `price().then(() => next(left - 1))` nested four frames a turn.
- **A first fix was undone.** Once 24 listeners were nested, it put the next off. An independent check then read a field after such a loop, and got 23 for 30. To put every listener off, as JavaScript does, would let arms take turns again.
- **Fix.** A listener is put off only where no code can run in between. The compiler marks the functions that return a `then`, and the listeners that return a call (`compiler/tail-calls.mjs`).
  If those lead straight from one `then` to the next, the first makes the second as it gets control back.
- **Tests.** `a_loop_through_then_does_not_grow_the_stack`, in six forms. `each_turn_of_a_loop_through_then_runs_at_once` and `code_that_follows_a_turn_of_such_a_loop_sees_all_later_turns` guard the order.
- **Cost.** The SDK grew, and moved a waiting task's image from under 4,000 bytes to 4,075, which a test refused. Two shapes are now kept in the pristine heap, and it has 3,910.
- **What is left.** A turn that goes on after the next, or drops its promise, still nests. So does an `async` function that calls itself. Those are under the manual's limit of about 300 functions.
