# A request that changed nothing ends as `stalled`

**Fixed.** An independent check of undo found it.

K78. A step with no undo took a row out and put it back, or stored it with its members in another order. That marked its request, since any write did.

**Fix.** Under rules 3 such a step's rows are compared with what it found, as they are for a step with an undo. Another order of a record's members still stalls the request, since it may be a queue's.

**Tests.** `a_row_that_is_put_back_gets_nothing_refunded`.

The third case of K78, a callee that answers with a call still open, is no bug. That call may take effect after the request has ended, so `failed` could be false. `a_callee_that_answers_with_a_call_open_makes_a_later_failure_stall` shows one that does.

A step with an undo is under [the same rule](../idle-steps.md).
