# A saved request is run again by a version that cannot take it

**Fixed.** An independent check of the kernel found it.

An order with `maxPrice: 10` had its 202, and waited for funds. After a rollback to a version without that field it bought at 50. After a deploy that retired its method, such a request failed as `unknown_method`. The same calls as messages are right.

A client's `Start` named no module, and admission noted none, so each later run went to the active version.

**The fix.** `note_admitted` names the active module in the request's letter, so its later runs are routed like a message's, also to a retired method. That costs one more encoding of the letter, for a request that outlasts its first run.
A request that format 7 admitted names no module, and runs on the active one.

**The tests** are `a_saved_request_keeps_its_whole_argument_across_a_rollback` and `a_saved_request_outlasts_the_retirement_of_its_method`. Both failed before.
