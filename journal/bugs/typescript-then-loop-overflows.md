# A loop through `then` overflowed the stack after about 100 turns

An independent check of the promises found it. In a transaction `then` calls its listener at once, so `price().then(() => next(left - 1))` nested four frames a turn.

Once 24 listeners are nested, one whose code is already running is put off until the others have returned, and the outermost `then` goes on with it. That cannot be told apart while those only return its promise.
If one of them begins other work first, as another arm would, the handler fails and says to use `await`. Always putting listeners off, as JavaScript does, would let arms take turns again.

`a_loop_through_then_does_not_grow_the_stack` shows it. Each listener costs a push and a pop.
