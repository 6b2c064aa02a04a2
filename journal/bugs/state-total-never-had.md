# `crank state` showed a split actor a total that it never had

- **Found by** an independent check of the operator's tools.
- **It showed** in 26 of 40 batches, while transactions moved amounts between a firm's branch and its home.
- **Cause.** The parts were added up without the commits that were on their way.
- **Fix.** Each part takes the decisions of its open transactions' roots at the same cut, as a snapshot's tables do. So does a whole actor at the end of a history.
- **Tests.** `a_split_purse_that_pays_itself_has_the_same_total_after_every_batch`, and `the_tables_of_a_cut_and_the_state_of_each_purse_agree_wherever_the_history_ends`.
- **Cost.** Such a part and its roots' kernels are replayed once more.
