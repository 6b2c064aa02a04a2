#!/usr/bin/env python3
"""After one 503, a server's true 409 ("the seat is taken") is retried until the timeout, and the request stalls (N133, N136).

No answer was lost, and the guide lists no retry after 409. Controls: 409 alone, and 402 after a 503.
"""

from _bank import Bank
from _stage import judge


def story() -> str | None:
    bank = Bank()
    assert bank.pay(409)[0]["result"] == 409 and bank.pay(503, 402)[0]["result"] == 402
    answer = bank.pay(503, 409)[0]
    return (
        None
        if answer.get("result") == 409
        else f"the actor never hears the 409, and the request is {answer['outcome']}"
    )


judge(story)
