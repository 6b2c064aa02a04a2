"""Actors and trades, chosen so that any read says exactly which trades it reflects.

Each contract has a symbol of its own, and its nth trade is for 4^n shares. Written in base 4, a
holding or a `settled_qty` then has one digit for each trade: 0 if it is absent, 1 if it was applied
once, and more if it was applied again.
"""

import collections
import itertools
import random
import time
import uuid

from .client import call

TRADES_A_CONTRACT = 24
SHARES = 4**TRADES_A_CONTRACT
CASH = 2**58
FIRMS, CONTRACTS = 6, 36
# Few contracts trade at once, so that reads and trades keep meeting on the same actors.
CONTRACTS_AT_ONCE = 12


def uuid7(at_s):
    return str(uuid.UUID(int=int(at_s * 1000) << 80 | 7 << 76 | 2 << 62 | uuid.uuid4().int >> 66))


def fresh_key():
    return uuid7(time.time()) if random.random() < 0.5 else f"key-{uuid.uuid4().hex}"


class Market:
    def __init__(self, client):
        self.client = client
        self.trades, self.actors, self.kernel_of = collections.deque(), [], {}
        # By firm: the symbol of each trade that is lined up for it, whether it buys, and the trade.
        self.legs = collections.defaultdict(list)
        self._numbers = itertools.count()

    def locate(self, actor):
        route = self.client.insist(lambda node: self.client.exchange(node, "GET", f"/v1/route/{actor}"))["body"]
        self.client.record.add("route", actor=actor, kernel=route["kernel"])
        self.kernel_of[actor] = route["kernel"]
        return route["kernel"]

    def name_on(self, type, kernel):
        """A new actor's name, on that kernel."""
        while self.locate(actor := f"{type}/{type[0]}{next(self._numbers)}") != kernel % len(self.client.cluster.kernels):
            pass
        return actor

    def open(self, actor, args):
        self.client.finish(call(actor, "open", args, fresh_key()))
        self.actors.append(actor)

    def extend(self):
        """Opens more firms and contracts, spread over the kernels, and lines up their trades."""
        firms = [self.name_on("firm", kernel) for kernel in range(FIRMS)]
        contracts = {self.name_on("contract", kernel): random.sample(firms, 2) for kernel in range(CONTRACTS)}
        for firm in firms:
            self.open(firm, {"cash": CASH, "holdings": {id_of(each): SHARES for each, sides in contracts.items() if sides[1] == firm}})
        for contract, (buyer, seller) in contracts.items():
            self.open(contract, {"buyer": id_of(buyer), "seller": id_of(seller), "symbol": id_of(contract)})
        for first in range(0, CONTRACTS, CONTRACTS_AT_ONCE):
            for number in range(TRADES_A_CONTRACT):
                for contract in list(contracts)[first:first + CONTRACTS_AT_ONCE]:
                    quantity = 4**number
                    # One trade in ten is beyond the buyer, so the seller's hold has to be released.
                    price = 4 * CASH // quantity if random.random() < 0.1 else random.randint(1, 9)
                    trade = {"qty": quantity, "price": price}
                    for firm, is_buyer in zip(contracts[contract], (True, False)):
                        self.legs[firm].append((id_of(contract), is_buyer, trade))
                    self.trades.append((contract, trade, contracts[contract]))


def id_of(actor):
    return actor.split("/")[1]
