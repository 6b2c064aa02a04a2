#!/usr/bin/env python3
"""A charge is made, its answer is lost, and the repeat gets 401 since a credential has lapsed (N136).

A server checks credentials before keys, so that says nothing of the first attempt. The actor hears a plain 401, and pays again.
Controls: the lost answer alone, the 401 alone, and 429 in its place.
"""

from _bank import CHARGE_AND_HANG_UP, Bank
from _stage import judge


def story() -> str | None:
    bank = Bank()
    assert (
        bank.pay(CHARGE_AND_HANG_UP, 200)[1]
        == bank.pay(401, 200)[1]
        == bank.pay(CHARGE_AND_HANG_UP, 429)[1]
        == 1
    )
    return (
        "one payment is charged twice, behind a 200"
        if bank.pay(CHARGE_AND_HANG_UP, 401, 200)[1] > 1
        else None
    )


judge(story)
