# An undo from before `crank rules 3` reaches a successor that was made afterwards

**Fixed.** An independent check of [the first fix](undo-hits-successor.md) found it.

A till that was opened anew with 500 had 600, behind a `failed`. Such an undo names no life, and so fitted any actor.

**Fix.** A kernel that has actors as it switches remembers each later `destroy`. An undo with no life fails at such a name. A `destroy` before the switch is [another matter](successor-made-after-switch-is-hit.md).

**Test.** `an_undo_from_before_the_switch_reaches_its_own_actor_but_no_later_successor`.

**Cost.** A small record for each on such a kernel, with room for at least 65,536. Beyond that it remembers only the type, and every old undo for that type stalls its request.
