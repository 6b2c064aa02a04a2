"""A till that is opened with 5,000 under rules 3 is destroyed, credited or debited in silence by work for its predecessor.

Takes: the program of 96095e44, in CRANK_PREVIOUS. The predecessor was destroyed before `crank rules 3`, while a request
held an undo for it or one of its handlers waited. The successor is made only after the switch.
Promises: D116, B2. journal/bugs/old-undo-hits-successor.md has it as fixed, and says that such a `destroy` left nothing to go by.
Cause: `prepare_lives_for` only begins to remember later destroys. But the name is vacant at the switch, and its constructor
runs under rules 3, so the kernel can tell that older undos and handlers are not this actor's.
Control: the `destroy` comes after the switch too.
"""

from _switch import play
from kit import end

*controls, destroyed, credited, debited = play(
    "successor-made-after-switch-is-hit",
    "drop deal:open | drop open deal:fail",
    "deal:debit | drop open deal:fail",
    "fee | drop open deal:approve",
    "drop deal:open drop | open deal:fail",
    "deal:debit drop | open deal:fail",
    "fee drop | open deal:approve",
)
if {it.cash for it in controls} != {5000}:
    end(2, f"the controls ended as {controls}")
cash = [it.cash for it in (destroyed, credited, debited)]
end(int(set(cash) != {5000}), f"new tills of 5000 have {cash}")
