"""Failures that no caller hears of: those that are made on purpose stay listed, and faults add none."""

import json

from .market import fresh_key

# More than one page of them.
DEAD_LETTERS = 130
ADDRESSEE = "never-opened"


def send_dead_letters(stage):
    flood = json.dumps({"firm": ADDRESSEE, "count": DEAD_LETTERS, "spin": 0})
    sent = stage.client.ask("POST", "/v1/actors/drill/undeliverable/flood", flood, {"Idempotency-Key": fresh_key()})
    stage.record.observe("incidents", "notices are sent to a firm that is not open", {"status": 200}, sent)


def _dead_letters(stage, kernel):
    letters, query = [], ""
    while page := stage.client.ask("GET", f"/v1/kernels/{kernel}/dead-letters{query}")["body"]["dead_letters"]:
        letters += page
        query = f"?after={page[-1]['number']}"
    return letters


def look_for_incidents(stage):
    observe, home = stage.record.observe, stage.traffic.market.locate(f"firm/{ADDRESSEE}")
    notices = [{"invocation": {"type": "firm", "id": ADDRESSEE, "args": {"number": number}}} for number in range(DEAD_LETTERS)]
    for kernel in stage.groups:
        observe("incidents", f"kernel {kernel}'s dead letters, once each and in order", notices if kernel == home else [], _dead_letters(stage, kernel))
        for listing in ("stalled", "parked"):
            observe("incidents", f"nothing is {listing} on kernel {kernel}", {listing: []}, stage.client.ask("GET", f"/v1/kernels/{kernel}/{listing}")["body"])
