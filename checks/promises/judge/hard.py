"""The rules of the hard cases. Keys expire there, so a request may stay in doubt, and must then be whole or absent."""

import collections
import itertools
import json
import re

from .requests import RECEIPT, is_beyond_the_buyer

ONCE, ABSENT = [1, 0], [0, 0]
NO_TIMEOUT_MS = 3600 * 1000


def _steps(teller, plan):
    yield teller, plan
    for part in plan["parts"]:
        yield from _steps(f"{teller.split('/')[0]}/{part['to']}", part["plan"])


def _sagas(history):
    return [each for each in history.requests.values() if each.name == "run"]


def _closing_tallies(history):
    return {each["actor"]: each["tallies"] for each in history.of["tallies"]}


def _flaw_of_saga(history, saga, closing):
    steps = list(_steps(saga.actor, saga.args))
    tallies = {plan["tag"]: closing[teller].get(plan["tag"], ABSENT) for teller, plan in steps}
    is_whole, is_undone = all(each == ONCE for each in tallies.values()), all(each in (ABSENT, [1, 1]) for each in tallies.values())
    must_fail = any(plan["fails"] for _, plan in steps)
    may_fail = must_fail or history.was_cancelled(saga) or any(part["timeout_ms"] < NO_TIMEOUT_MS for _, plan in steps for part in plan["parts"])
    may_be_whole, may_be_undone = is_whole and not must_fail, is_undone and may_fail
    is_absent = all(each == ABSENT for each in tallies.values())
    if saga.answer:
        is_right = {200: may_be_whole, 422: may_be_undone, 500: False}[saga.answer["status"]]
    elif saga.possible_from == float("inf"):
        is_right = is_absent
    else:
        is_right = may_be_whole or may_be_undone or is_absent and not any(each["status"] == 202 for each in saga.attempts)
    return None if is_right else f"done and undone: {tallies}, after {[history.tell(each) for each in saga.attempts[-3:]]}"


def sagas(type):
    """A saga is whole if it succeeded and undone if it failed, both at the close and as soon as it is answered. None stalls."""

    def rule(history):
        closing = _closing_tallies(history)
        own = [each for each in _sagas(history) if each.actor.startswith(f"{type}/")]
        planned = {(teller, plan["tag"]) for saga in own for teller, plan in _steps(saga.actor, saga.args)}
        for saga in own if closing else []:
            yield _flaw_of_saga(history, saga, closing)
        for teller, tallies in closing.items():
            if teller.startswith(f"{type}/") and (strays := [tag for tag in tallies if (teller, tag) not in planned]):
                yield f"{teller} has counted {strays}, which nobody asked for"
        for seen in history.of["tally"]:
            if seen["actor"].startswith(f"{type}/"):
                answer = history.requests[seen["actor"], seen["key"]].answer
                is_right = seen["tally"] == ONCE if answer["status"] == 200 else seen["tally"] in (ABSENT, [1, 1])
                yield None if is_right else f"a step was at {seen['tally']} after {history.tell(answer)}"

    return rule


def _flaws_of_trades(history):
    """By trade: its contract and both its firms show it at the close, or none does, as its answer says. Only a true shortfall rejects it."""
    closing = {read["actor"]: (shown, nonsense) for read, shown, nonsense in history.views if read.get("closing")}
    sides = collections.defaultdict(dict)
    for actor, (shown, nonsense) in closing.items():
        for trade in history.trades[actor].values():
            sides[trade][actor] = nonsense or trade in shown
    flaws = {}
    for trade, shows in sides.items():
        allowed = [trade.settled] if trade.answer else [False] if trade.possible_from == float("inf") else [False, True]
        is_right = any(set(shows.values()) == {each} for each in allowed)
        is_right &= not trade.answer or history.was_cancelled(trade) or trade.answer["status"] == 200 and trade.settled != is_beyond_the_buyer(history, trade)
        flaws[trade] = None if is_right else f"{trade} is shown by {shows}, after {history.tell(trade.answer or trade.attempts[-1])}"
    return flaws


def split_books(history):
    yield from _flaws_of_trades(history).values()
    for read in history.reads:
        if read.get("closing") and read["body"]["result"].get("open_holds"):
            yield f"a hold is left: {history.tell(read)}"


def had_a_late_copy(history, request):
    """Whether it was answered while a copy waited for longer than keys are kept."""
    kept_s = 1.5 * history.of["begin"][0]["key_window_s"]
    return request.answer and any(each["start"] < request.answer["end"] < each["end"] - kept_s for each in request.attempts)


def late_copies(history):
    closing, trades = _closing_tallies(history), _flaws_of_trades(history)
    for request in history.requests.values() if closing else []:
        if had_a_late_copy(history, request):
            if len(ids := {each["body"]["request"] for each in request.answers}) > 1:
                yield f"{request} ran as each of {sorted(ids)}"
            elif request.name in ("run", "settle"):
                yield _flaw_of_saga(history, request, closing) if request.name == "run" else trades[request]


def short_keys(history):
    """Every repeat was sent within the key window, so a request has one answer, however long any copy of it waited."""
    receipt = lambda attempt: [attempt["status"], *(attempt["body"].get(member) for member in RECEIPT)]
    for request in history.requests.values():
        for again in request.answers[1:]:
            yield None if receipt(again) == receipt(request.answer) else f"{history.tell(request.answer)}, and then {history.tell(again)}"


def rollbacks(history):
    """The evidence is sagas whose messages were written by the new version, and delivered after the rollback."""
    closing, held = _closing_tallies(history), {key for each in history.of["rolled back"] for key in each["keys"]}
    for saga in _sagas(history) if closing else []:
        if saga.key in held:
            yield _flaw_of_saga(history, saga, closing)


def split_reads(history):
    """Each firm's reads and trades have one order that follows real time. The evidence is the reads that added up branches.

    A firm only gains trades, so its reads must be a chain of sets. That fixes the order but for ties: the trades that a
    set adds, then its reads, and last the trades that no read shows. Nothing may end before something earlier has begun.
    """
    by_firm = collections.defaultdict(list)
    for read, shown, nonsense in history.views:
        if read["name"] == "balance" and "min_batch" not in read and not nonsense:
            by_firm[read["actor"]].append((read, frozenset(shown)))
    for firm, views in by_firm.items():
        had, latest_start = frozenset(), 0
        views.sort(key=lambda view: (len(view[1]), sorted(map(str, view[1]))))
        for shown, alike in itertools.groupby(views, key=lambda view: view[1]):
            reads = [read for read, _ in alike]
            if not had <= shown:
                yield f"another read has {[str(each) for each in had - shown]}, and no more trades than {history.tell(reads[0])}"
            elif early := [str(each) for each in shown - had if each.answer and each.answer["end"] < latest_start]:
                yield f"{early} had ended before a trade or a read began that is shown sooner than {history.tell(reads[0])}"
            latest_start = max([latest_start, *(each.possible_from for each in shown - had)])
            for read in reads:
                if read["end"] < latest_start:
                    yield f"it ended before a trade that it shows, or a read that shows less, began: {history.tell(read)}"
                elif "batches" in read["body"]:
                    yield None
            had, latest_start = shown, max(latest_start, *(read["start"] for read in reads))
        if missed := [str(each) for each in history.trades[firm].values() if each.settled and each not in had and each.answer["end"] < latest_start]:
            yield f"no read of {firm} shows {missed}"


def reads_of_frozen_firms(history):
    for frozen in history.of["frozen"]:
        yield [each for each in history.reads if each["actor"] == frozen["actor"] and frozen["start"] < each["start"] and each["end"] < frozen["at"]]


def frozen_firms(history):
    """From a pause's confirmation until the resume is sent, every read of the firm gives the same."""
    for reads in reads_of_frozen_firms(history):
        for read in reads[1:]:
            yield None if read["body"]["result"] == reads[0]["body"]["result"] else f"{history.tell(reads[0])}, and then {history.tell(read)}"


def commands_once(history):
    """A command is in the logbook once if it was confirmed, never if it was refused, and never behind one that was given after its answer."""
    places = collections.defaultdict(list)
    for book in history.of["logbook"]:
        for place, line in enumerate(sorted(book["logbook"], key=lambda line: line["batch"])):
            places[line["note"], book["kernel"]].append(place)
    commands = history.of["command"] if history.of["logbook"] else []
    logged = lambda command: places[command["note"], history.kernel_of[command["vat"]]]
    for command in commands:
        allowed = [1] if command["status"] == 200 else [0] if command["body"].get("outcome") == "refused" else [0, 1]
        later = [each for each in commands if each["vat"] == command["vat"] and each["start"] > command["end"]]
        if len(logged(command)) not in allowed:
            yield f"it is logged {len(logged(command))} times: {command}"
        elif undone := [each for each in later if logged(each) and logged(each) < logged(command)]:
            yield f"{command} took effect after {undone[0]}"
        else:
            yield None


def after_a_recovery(history):
    """All that is asked after a recovery is as right as ever, whatever the lost batches have left behind."""
    if any(each["was_recovered"] for each in history.of["end"]):
        for rule in (sagas("teller"), sagas("clerk"), split_books):
            yield from rule(history)


def under_way(history):
    """Across a recovery no step is done or undone twice, and a saga that is neither whole nor undone is named by an incident."""
    for scene in history.of["under way"]:
        listed = set(re.findall(r"\bt\d+\b", json.dumps(scene["incidents"])))
        for saga in scene["sagas"]:
            tallies = {plan["tag"]: scene["tallies"][teller].get(plan["tag"], ABSENT) for teller, plan in _steps(saga["actor"], saga["args"])}
            is_sound = all(each == ONCE for each in tallies.values()) or all(each in (ABSENT, [1, 1]) for each in tallies.values())
            if any(max(each) > 1 for each in tallies.values()):
                yield f"a step ran twice: {tallies} of {saga}"
            else:
                yield None if is_sound or listed & set(tallies) else f"it is cut in two, and not listed: {tallies} of {saga}"
