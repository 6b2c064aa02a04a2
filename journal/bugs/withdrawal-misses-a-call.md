# A paused actor can still keep a failed workflow's undos waiting

**Open.** It was found by reading the code of [the withdrawal of calls](../all-undos-or-none.md).

A call that times out is looked for once, in its callee's lane and among the open transactions of that kernel. It is not found if a handler has forwarded it, if it lies deep in a very long lane,
or if the paused vat is so full that its sender keeps it in an outbox. The workflow then waits for the resume before it undoes, and the other parties' reservations stay until then. No answer is wrong.

A fix would repeat the search as a cancel does, and let the sender's own kernel drop a call that has not left it.
