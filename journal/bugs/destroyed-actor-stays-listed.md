# `crank actors` and a snapshot's `actors` table list an account that was destroyed, and one that never existed, for good

**Fixed.** An independent check of feeds and closes found it.

`crank actors` and a snapshot's `actors` table list an account that was destroyed, and one that never existed, for good.

Promises: N127 and N176. For the second, also D3: its request was answered `failed`.
Takes: no fault. The account has made one transfer before it is destroyed. The other was only named as payer in a transfer that was refused at its deadline.
Cause: the kernel keeps its own row `escrow_status` (`outlives_its_actor` in crates/kernel/src/parts/rows.rs). `list_actors` in
inspect/actor_list.rs and `actor_ids` in inspect.rs list every name that has any row.
Control: an account that is emptied with `apply` and destroyed is not listed.

**Fix.** Both lists ask `Rows::is_in_use`, which leaves out the rows that the kernel keeps of a destroyed actor. No result of a kernel changes.

**Test.** `a_request_stalls_if_the_escrow_that_it_changed_was_destroyed_which_is_then_not_listed`.
