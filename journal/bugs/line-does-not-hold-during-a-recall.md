# A line does not hold during a recall

Found by an independent check of the kernel. **Open.** Both need a split actor with rights at a branch whose kernel is down. The causes are by reading.

**A younger change passes.** The firm has 100. An older change of 70 waits for the recall, with its place. A younger one of 31 is made at once from the home's rights, and the older is then refused as short. `Side::is_behind_others` checks nothing while rights are away. To try: go by what is free at the home, and wait for all rights if that does not cover the older places too.

**Late funds pay.** The firm has 100. A change of 90 is due 2 s before one of 50, and 100 more reach the home 2 s after both deadlines. Both are made once the branch is back. The older one's claim ends at its deadline, though it is paid later, so the younger sees neither that claim nor its debit. To try: keep the claim until the commit.

**Tests.** `a_younger_change_does_not_pass_one_that_waits_for_a_recall` and `late_funds_do_not_pay_behind_an_older_change_that_is_paid_after_its_deadline` are expected to fail.
