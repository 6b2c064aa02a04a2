# A split actor after lost batches

Holds are no longer forgotten, and `owned` is no longer simply added up: see [vouch-settles-unpaid](bugs/vouch-settles-unpaid.md) and
[vouch-repeats-a-merge](bugs/vouch-repeats-a-merge.md). This is the first design.

**The problem.** The home counts its branches' answers, and each account records the rights that were lent. A forced recovery loses or repeats
messages and puts parts back in time, so a count never reaches zero, rights exist twice or not at all, and a sum may stay negative.
About one simulator seed in 1,000 did not work again.

**The options.** Making every message safe to lose and to repeat would need numbers, retries and timers on the ordinary path, and would
still not mend a part that went back in time. A command for operators would leave them to find the harmed actors. We chose one
separate merge that trusts nothing but `owned`, in `recovery.rs`. The kernel starts it, since only the kernel knows of the loss.

**What was not obvious.**

- A count cannot number the recoveries, since it goes back with the home. Batch time does not.
- To tell the parts that have a status is not enough. A branch's `Open` may still wait in the queue, from a home that has forgotten it.
- A home that is whole must recover too if it has ever split, since its merge may have ended on repeated messages just before it heard.
- A `deposit` cannot wait, so it must not be judged by rights that are yet to be corrected. A firm whose opening was lost could not be
  opened again (seed 6810 with only `majority-wipe`).
- An account does not tell holds from lent rights, so both are forgotten. To keep amounts in range when an old hold ends would work only until the
  next split. So a hold carries the number of the last recovery, which is all that the ordinary path pays.

**How it is checked.** `lost_splits.rs` among the kernel's tests puts kernels back at chosen and at random points. The simulator makes new trades after
each reopening, and compares the balances. The model check does not lose batches.
