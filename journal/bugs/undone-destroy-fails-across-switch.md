# A request that is open at `crank rules 3` stalls if it has to undo a `destroy`

**Fixed.** An independent check of [the fix for old undos](old-undo-hits-successor.md) found it.

A till of 1,000 was left with 900, or was gone, though either rules alone undo all of it.

**Cause.** The kernel remembered only that a name had been destroyed since the switch. That stayed true once the `destroy` was undone, and an old undo's own `destroy` counted too.

**Fix.** It remembers which life has ended, and old undos reach the actor whenever it has that life again. A name that an old undo has emptied, or that was empty at the switch, is theirs while nobody else has it (`tasks/turnover.rs`).

**Tests.** `an_old_undo_reaches_an_actor_whose_destroy_has_been_undone` and `an_old_destroy_is_undone_once_its_successor_has_been`. Both stalled without the fix.
