# `crank what-if --check` passes a candidate that would have given other answers and other balances

**Fixed.** An independent check of the operator's tools found it.

`crank what-if --check` passes a candidate that would have given other answers and other balances.

A till is to pay 100 once, and two requests overlap. The deployed method is `@isolated`, so the second ends with `write_conflict`. The candidate marks it `@overlapping`, and would pay twice.
`what-if` says that it differs in 0 deliveries. The same goes for the opposite change, which is the usual fix for such a race: "what would this fix have done?" gets "nothing".
Real clusters show first that the two modules answer differently. The control is a candidate that pays 101, and is reported.

Promise: D97. Takes: plain use.
Cause: crates/kernel/src/crank/rehearsal.rs. `rehearse` runs the candidate with the recorded task's watch, and drops the one that the candidate asks for. `Conduct` does not compare it either.
Nor does it compare the undo mark, so a candidate that drops a `keepOnFailure` passes too.

**Fix.** `Conduct` also has whether a run becomes isolated, leaves a change with no undo, or promises to undo by hand, wherever that could matter later. `what-if` reports a candidate that differs in any of these.

**Test.** `a_candidate_differs_if_it_leaves_isolation_or_a_waiver_out`.
