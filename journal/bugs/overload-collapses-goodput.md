# Offered three times what it can settle for 20 s, a cluster answers in time only a fraction of what it can, leaves a third of the attempts unanswered instead of refused, and hands leaderships round

**Open.** An independent check of heavy load found it, and no fix has landed. [Its reproduction](../../checks/known-bugs/tests/load/overload-collapses-goodput.py) is expected to fail.

Offered three times what it can settle for 20 s, a cluster answers in time only a fraction of what it can, leaves a third of the attempts unanswered instead of refused,
and hands leaderships round. Needs 8 cores: the nodes get six, and the generator its own two. Mark (bench/README.md): 80% of peak is settled meanwhile.

## What was tried

The simulator's `clients_that_wait_for_long_make_an_overload_no_worse` offers three times the capacity with the same patience of 5 s. Over 90% of the capacity is still finished, all else is refused,
and work is as usual two seconds later. But a refusal costs no time there, and on six shared cores it does. The floor of credits [now gives way](k57-starved-cluster-settles-little.md) on a starved machine.
