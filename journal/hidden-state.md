# State outside the checkpoint

**Problem.** `Mail::sent_up_to` was meant to be zero between cranks, but a repair raised it outside any crank. It was not saved, so a restored replica
diverged. The tests compared only the *outputs* of restored kernels, which differ only if the workload goes on to use the stray value.

**Decision.** Compare the state itself. Every part's `list` takes the part apart with a pattern that has no `..`, so the compiler demands a class for each
field. Saved fields are listed as records. Derived fields, and those that must be empty between batches, are listed by value. The rest are passed over with a reason.
`Kernel::difference` compares a live kernel with a restored one in the first two classes. A stray value now fails in the batch that leaves it behind.

Restoring production kernels after every batch would also rule the fault out, but costs as much as the state is large.

**What it does not prove.** It checks the states that tests reach. A field that is passed over is taken on its comment: heat, the fault drill, a candidate module,
the places of the scrub, the lists of changes, the layout of pages and hash tables, the sandbox's cache, and a task's hint for prefetching. For those the
comparison of outputs is still the only check.
