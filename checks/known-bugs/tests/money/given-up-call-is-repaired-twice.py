"""Two exact repairs debit an actor twice for one call.

A request has a member pay, and then gives it a bonus. A forced recovery loses both, and lists the payment at each end.
The operator repairs each incident, and the payment is made twice.

It takes: one forced recovery, and a request that calls one actor twice.
Cause: nothing records what another repair has done.
"""

from _runs import *

c = Ledgers("given-up-call-is-repaired-twice")
member, club = c.on("ledger", 1, "ada"), c.on("ledger", 1, "club")
has_bonus = "control" not in sys.argv
c.lose_the_end_of("collect_and_thank", [member, club, has_bonus])
assert c.books(member, club) == [[0, 0, 0]] * 2
for words, method in [("is gone", "add"), ("may be untrue", "pay"), ("not delivered", "pay")]:
    for incident in c.saying(words, method):
        assert c.call_again(*incident)[0] == 0
        c.settle()
        print(f"after the repair of `{words}`:", c.books(member, club))
exact = [[has_bonus - 5, 1, 0], [5, 0, 0]]
assert c.books(member, club) == exact
[given_up] = c.saying("given up", "pay")
c.call_again(*given_up)
c.settle()
if c.books(member, club) != exact:
    end(1, f"the member was debited twice: the books are {c.books(member, club)}, not {exact}")
end(0, "the payment was made once")
