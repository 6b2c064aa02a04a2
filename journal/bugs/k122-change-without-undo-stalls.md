# A change with no undo leaves a failed request `stalled`

**No bug.** An independent check of the promises listed it, since the brief says that failed requests are never half applied.

K122. Such a request is never called `failed`. It is `stalled` and listed, as promise D4 says, and `undo_property` checks that.

No rule could do without that third outcome: another server may have acted, and an undo may itself be refused. To refuse every change that has no undo before a wait would break promises D4 and N26,
and every sound method that is called last, such as the guide's `receive`. A callee cannot know whether its caller will fail.
