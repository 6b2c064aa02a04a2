# A waiter that had just been paid counted twice

- **Found by** the test of [another fix](line-does-not-hold-during-a-recall.md).
- **It showed** as a change of 30 that was refused at its deadline, behind one of 70, at a firm that had 100.
- **Cause.** Both ran in one turn, by direct delivery. The older one's debit was made, but the message that gives up its place waited for the end of that turn.
- **Fix.** A root that leaves a line on its own kernel ends direct delivery.
- **Test.** `a_younger_change_does_not_pass_one_that_waits_for_a_recall`, with a change of 30.
