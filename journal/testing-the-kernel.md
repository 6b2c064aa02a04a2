# Knowing that the kernel's tests can fail

The tests in `crates/kernel/tests` were written from the public interface, before the kernel's code could be read. They
found no bug in it, which says nothing until they are shown to find some.

So 39 bugs were put in on purpose, each behind a switch in one build: 32 in the kernel (duplicates taken, gaps skipped,
lanes swapped, no rotation, no rollback, `failed` before its undo, a handle spent twice, the process id in the hash, pieces
of state forgotten by restore) and 7 in the sandbox.

Of the 37 that were applied at first, 34 were caught. The three that got through were all under backpressure:

| Bug | Why it was missed | What changed |
|---|---|---|
| Restore forgets what each vat has outstanding | Default quotas are never reached by a small run | Replay and settlement also run under cramped quotas, and count restores that found a vat parked |
| The outbox does not rotate | The receiver soon told the flood to wait, which let the bystander through anyway | Only the first refill of the window is let through |
| A message overtakes its vat's outbox | Only a slow receiver suspends a vat, and that test did not look at order | It does |

Now all 39 are caught, the sandbox's by its own tests. One more test written for the last of them did not catch it, and
was deleted.

Two wrong guesses. One drill cannot pile 500,000 messages on a firm, since the firm gets as much fuel as the drill and keeps
up, so the tests use ten. And random restores seldom land on a busy kernel: the first run had 3, which a counter in the test
exposed. Requests now come faster than the kernels take them.
