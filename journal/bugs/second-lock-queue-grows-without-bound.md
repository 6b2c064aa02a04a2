# The queue at a second lock had no bound

- **Found by** an independent check of the limits.
- **It showed** when 25 s of overload admitted 600 s of work.
- **Cause.** Admission saw only a request's first call to another kernel.
- **Fix.** Once a transaction meets a full queue, its method goes on trial. See [the design](../waits-and-budgets.md).
- **Test.** `later_hops::the_queue_at_a_second_lock_is_bounded`.
- **Cost.** Meanwhile such requests get no early 202. A lock's queue holds 200 ms of work, where it held a second's.
