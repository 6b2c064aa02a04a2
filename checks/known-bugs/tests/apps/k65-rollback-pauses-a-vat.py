"""K65: after a rollback, a message that changes a row with a new optional field is held back. Later ones from the same vat wait too, though they are for other actors.

Promise: D52 ("An upgrade pauses no traffic"). Takes: a pool, an optional field that is set in a row, and a rollback. The control's message goes first.
Cause: messages between two vats keep their order (crates/kernel/src/queue/mail/aside.rs, `must_follow`).
"""

from _cards import *

c = Cards(optional())
c.fill("plain", frozen=False)
c.fill("frozen")
c.roll()


def is_charged(cents: int) -> bool:
    c.must("deck/plain/chargeSoon")
    return until(lambda: c.read("deck/plain/all")["a"]["cents"] == cents, 10)


if not is_charged(99):
    end(2, "the control did not go on")
c.must("deck/frozen/chargeSoon")
end(0, "the other actor went on") if is_charged(98) else end(1, "the other actor's message waits")
