# The manual's first, exact repair made a payment again that was listed as standing

**Fixed.** An independent check of the operator's tools found it.

A repair was kept from repeating what a peer lists only if its incident had the lineage of the lost run, and that depended on the incident's words. A call that was given up as it was delivered had other words.
So had a call whose answer may be untrue.

The rule no longer depends on the words: the first exact repair of any stalled incident never overrides a peer's listing. Only `not delivered` is excepted, since that listing is what the operator decides on there.
The call of an incident that says `this goes on` cannot be made again from it, since that incident stands apart from its request. Both other kinds also have the lost run's lineage now, so their repairs are answered as the first run was, and do not stall.

`a_first_exact_repair_runs_nothing_again_that_is_listed_as_standing` tries every incident of the request, and `nor_does_that_of_a_call_whose_answer_may_be_untrue` has one lost kernel. The first paid twice before the fix.

Such a repair may now end in a `not delivered` incident, on which the operator decides once more.
