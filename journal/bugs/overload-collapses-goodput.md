# Offered three times what it can settle for 20 s, a cluster answers in time only a fraction of what it can, leaves a third of the attempts unanswered instead of refused, and hands leaderships round

**Open.** An independent check of heavy load found it, and no fix has landed. [Its reproduction](../../checks/known-bugs/tests/load/overload-collapses-goodput.py) is expected to fail.

Offered three times what it can settle for 20 s, a cluster answers in time only a fraction of what it can, leaves a third of the attempts unanswered instead of refused,
and hands leaderships round. Needs 8 cores: the nodes get six, and the generator its own two. Mark (bench/README.md): 80% of peak is settled meanwhile.
