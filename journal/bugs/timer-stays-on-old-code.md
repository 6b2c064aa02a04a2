# A deploy gets 200, but a timer that sets itself again runs the old code for ever, though the new version has its method and can take it unchanged

**Open.** An independent check of apps found it, and no fix has landed. [Its reproduction](../../checks/known-bugs/tests/apps/timer-stays-on-old-code.py) is expected to fail.

A deploy gets 200, but a timer that sets itself again runs the old code for ever, though the new version has its method and can take it unchanged.

Version 1 charges 100 at each tick. Version 2 charges 1, and also narrows `@internal tick` to `@internal("meter") tick`. Every meter that was running
goes on charging 100, through any number of ticks and a restart, while new ones charge 1. `crank apps` shows version 1 with no tasks, and there is no incident.
The same befalls a rollback of a version that had added a `@grant` to the method: the faulty code goes on.

The control deploys the new fee with the mark unchanged, and the next tick charges 1.

Promises: N82 and rule 2 of docs/guide/upgrades.md (a delivery runs on the active version unless that cannot take the message unchanged), D52, N91.
Takes: a repeating timer, and a deploy that changes who may call its method. No fault.
Cause: crates/kernel/src/apps/fit.rs, `stands_in`, demands every caller of the old method, and not this message's. A timer's caller is not even checked.
Old code then writes its next timer for itself (`addressee` in apps/route.rs), so the detour never ends.
