# K49: the time that a refusal takes might betray a split firm's cash

**No bug.** An independent check of [learn-cash-without-a-trade](learn-cash-without-a-trade.md) suspected it, since a recall comes before the refusal.

A home cannot know what its branches have been paid, so it recalls their rights however large the demand is. `kernel/trades::a_refusal_takes_the_same_steps_however_much_the_other_firm_has`
counts the same batches and deliveries for a firm with no cash, for one that is short by one, and for one that is short by 2⁴⁰.
The first refusal takes longer than the next. That shows only whether rights were lent.
