# A line did not hold during a recall

Found by an independent check of the kernel. Both need a split actor with rights at a branch whose kernel is down.

**A younger change passed.** The firm has 100. An older change of 70 waits for the recall, with its place. A younger one of 31 was made at once from the home's rights, and the older was then refused as short.

- **Cause.** While rights were away, no line was consulted. A transfer did not even take a place.
- **Fix.** The home goes by what it has. If that does not cover the older places too, the change takes a place and waits for all rights. It is also woken when the oldest place is covered, or the line ends. To wait again wakes nobody, so nothing spins.
- **Not chosen.** To sleep in the line would let later messages pass a change that lacks nothing. To wait for an amount would leave it waiting once an older place has gone.

**Late funds paid.** The firm has 100. A change of 90 is due 2 s before one of 50, and 100 more reach the home 2 s after both deadlines. Both were made once the branch was back.

- **Cause.** The older one's root gave up its claim at its deadline, though it was paid later. So the younger saw neither that claim nor its debit.
- **Fix.** A root keeps the claim while its last try waits for that home's recall.

**Cost.** While a branch is down, a change with a deadline waits behind one that the home cannot pay alone. A transfer with a deadline that needs a recall makes one more attempt.

**Tests.** In `cut_offs.rs`: `a_younger_change_does_not_pass_one_that_waits_for_a_recall`, `nor_if_either_is_a_transfer`, `those_behind_it_cost_nothing_while_they_wait_and_go_on_once_the_home_has_enough` and `late_funds_do_not_pay_behind_an_older_change_that_is_paid_after_its_deadline`.
