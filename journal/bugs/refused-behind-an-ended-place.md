# A waiter was refused for an older one that was never made

- **Found by** an independent check of [the rule for deadlines](../cut-offs.md).
- **It showed** when an older change's root was down over both deadlines. The older one was a transfer, or lacked another asset. The younger was called short, and nobody was paid.
- **Cause.** A place that was covered at its deadline counted until its root ended.
- **Fix.** The home notes when it lets a place's change through, and until when that may commit. Any other place has ended at its deadline. [A transfer behind such a place still blames a healthy party](../cut-offs.md#limits).
- **Test.** `cut_offs::an_older_change_that_is_not_made_has_ended_at_its_deadline_though_it_was_covered`.
