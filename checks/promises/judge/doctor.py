"""Shows that the judge can fail: each forgery plants one lie in a real record, and its rule must see it.

A forgery returns the event that it objects to (or `None`, to add one) and what to put in its place.
"""

import copy

from . import ALL_RULES, HARD_RULES, LOCKER_RULES, SCRIBE_RULES, History, hard, locker_lies, purses, scribe_lies, weigh

FORGERIES = [(rule, lie.__name__.replace("_", " "), lie) for rule, lies in (locker_lies.LIES | scribe_lies.LIES).items() for lie in lies]


def forges(*rules):
    def register(forgery):
        FORGERIES.extend((rule, forgery.__name__.replace("_", " "), forgery) for rule in rules)
        return forgery

    return register


def _changed(event, *path, to):
    forged = inner = copy.deepcopy(event)
    for step in path[:-1]:
        inner = inner[step]
    inner[path[-1]] = to(inner[path[-1]]) if callable(to) else to
    return event, forged


def _closing_summary(history):
    return next((read, min(shown, key=str)) for read, shown, _ in history.views if read.get("closing") and shown and read["name"] == "summary")


def _shift(read, trade, times):
    result = read["body"]["result"]
    moved = {"settled_qty": result["settled_qty"] + times * trade.args["qty"], "settled_count": result["settled_count"] + times}
    return _changed(read, "body", "result", to=result | moved)


def _without(history, read, trade):
    """A copy of a firm's read, which lacks one trade."""
    symbol, forged = trade.actor.split("/")[1], copy.deepcopy(read)
    sign, holdings = 1 if symbol in history.openings[read["actor"]].args["holdings"] else -1, forged["body"]["result"]["holdings"]
    holdings[symbol] = holdings.get(symbol, 0) + sign * trade.args["qty"]
    forged["body"]["result"]["cash"] -= sign * trade.args["qty"] * trade.args["price"]
    return forged


def _settled(history):
    return [each for each in history.requests.values() if each.settled]


def _closing_sink(history, firm=None):
    return next(each for each in reversed(history.reads) if each.get("closing") and each["body"]["result"].get("notices") and firm in (None, each["actor"]))


@forges("all-or-nothing", "fresh-reads", "named-batch")
def a_confirmed_trade_is_lost(history):
    return _shift(*_closing_summary(history), -1)


@forges("committed-reads")
def a_trade_is_applied_twice(history):
    return _shift(*_closing_summary(history), 1)


@forges("committed-reads")
def cash_moves_without_shares(history):
    return _changed(next(each for each in history.reads if each["name"] == "balance"), "body", "result", "cash", to=lambda cash: cash + 1)


@forges("all-or-nothing")
def a_hold_is_left(history):
    return _changed(_closing_sink(history), "body", "result", "open_holds", to=1)


@forges("refused", "committed-reads")
def a_refused_trade_settles(history):
    attempt = next(each for each in _settled(history) if len(each.attempts) == 1).answer
    return attempt, attempt | {"status": 503, "body": {"outcome": "refused"}}


@forges("refused", "right-answer")
def a_rejected_trade_settles(history):
    return _changed(_settled(history)[0].answer, "body", "result", "status", to="rejected")


@forges("saved", "still-running")
def a_saved_request_is_forgotten(history):
    return _changed(next(each for each in history.attempts if each["op"] == "poll" and each["status"] == 200), "status", to=404)


@forges("saved", "one-answer")
def a_key_runs_twice(history):
    return _changed(next(each for each in _settled(history) if each.answers[1:]).answers[1], "body", "request", to="another")


@forges("one-hash")
def a_replica_has_another_hash(history):
    return None, _changed(history.of["hash"][-1], "hash", to="00")[1]


@forges("one-hash")
def a_diverged_receipt_leaves(history):
    return None, _changed(_settled(history)[0].answer, "body", "hash", to="00")[1]


@forges("real-time")
def a_call_lands_in_the_past(history):
    return _changed(_settled(history)[-1].answer, "body", "batch", to=1)


@forges("replay")
def a_replay_differs(history):
    return _changed(next(each for each in history.of["replay"] if each["until"]), "report", "kernels", 0, "hash", to="00")


@forges("replay")
def an_export_stops_short(history):
    return _changed(history.of["replay"][0], "report", "kernels", 0, "batch", to=1)


@forges("notices")
def a_notice_comes_twice(history):
    return _changed(_closing_sink(history), "body", "result", "notices", to=lambda count: count + 1)


@forges("notices")
def notices_are_reordered(history):
    return _changed(_closing_sink(history), "body", "result", "notices_out_of_order", to=1)


@forges("notices", "delayed")
def a_notice_to_an_unreachable_kernel_is_dropped(history):
    kernel = next(each for each in history.of["outage"] if history.scene(each["at"]) == "kill_majority")["kernels"][0]
    firm = next(each["actor"] for each in history.reads if each["body"]["result"].get("notices") and each["body"]["kernel"] == kernel)
    return _changed(_closing_sink(history, firm), "body", "result", "notices", to=lambda count: count - 1)


@forges("fresh-reads")
def a_deposed_leader_reads(history):
    first, last = next(each for each in history.reads if "min_batch" not in each), history.reads[-1]
    return None, first | {"start": last["start"], "end": last["end"]}


@forges("named-batch")
def min_batch_is_ignored(history):
    return history.reads[0], history.reads[0] | {"min_batch": history.reads[0]["body"]["batch"] + 1}


@forges("named-batch")
def a_read_excuses_the_lack_of_a_stored_trade_by_its_batches(history):
    read, trade = next(
        (read, trade) for read, shown, _ in history.views if read.get("closing") and "batches" not in read["body"]
        for trade in shown if trade.answer["body"]["kernel"] != read["body"]["kernel"]
    )
    forged = _without(history, read, trade)
    forged["body"]["batches"] = [{"kernel": trade.answer["body"]["kernel"], "batch": 1}]
    return None, forged


@forges("only-diverged")
def a_sound_replica_halts(history):
    return _changed(next(each for each in history.of["status"] if each["kernels"]), "kernels", 0, "replicas", 0, "state", to="halted")


@forges("clocks")
def a_timer_fires_early(history):
    nap = next(each for each in history.requests.values() if each.name == "nap" and each.result)
    return _changed(nap.answer, "body", "result", "until_ms", to=nap.result["from_ms"])


@forges("no-silence")
def a_request_hangs(history):
    return None, history.reads[0] | {"status": None, "broken": "silent", "body": {}}


@forges("shape")
def a_timeout_is_called_refused(history):
    return _changed(next(each for each in history.attempts if each["status"] == 503), "status", to=504)


@forges("recovers")
def the_run_is_cut_short(history):
    return _changed(history.of["end"][0], "kind", to="scene ends")


def _followed(history):
    return next(each for each in history.of["feed"] if each["follow"] and each["events"][1:])


@forges("events")
def a_resumed_feed_skips_one(history):
    return _changed(_followed(history), "events", to=lambda events: events[1:])


@forges("events")
def a_feed_repeats_one(history):
    return _changed(_followed(history), "events", to=lambda events: events[:1] + events)


@forges("events")
def a_feed_shows_what_was_never_committed(history):
    return _changed(_followed(history), "events", -1, "data", "word", to="another")


@forges("events")
def a_feed_ends_before_an_answered_event(history):
    return _changed(next(each for each in reversed(history.of["feed"]) if each["whole"] and each["events"]), "events", to=lambda events: events[:-1])


@forges("events")
def a_cursor_is_forgotten(history):
    return _changed(_followed(history), "status", to=410)


def _answered(history, name):
    return next(each for each in history.requests.values() if each.name == name and each.result and len(each.attempts) == 1)


@forges("events", "right-answer")
def a_failed_call_emits(history):
    attempt = _answered(history, "cry").answer
    return attempt, attempt | {"status": 422, "body": {"outcome": "failed"}}


@forges("events", "numbers")
def an_answered_call_is_lost_and_its_number_used_again(history):
    attempt = _answered(history, "cry").answer
    return None, attempt | {"key": "lost"}


def _called(history):
    word = _answered(history, "ask").key
    return next(each for each in history.of["called"] if each["body"]["word"] == word)


@forges("calls-out")
def a_retry_has_another_key(history):
    return None, _called(history) | {"key": "another"}


@forges("calls-out")
def a_call_leaves_from_a_batch_that_is_replaced(history):
    return None, _changed(_called(history), "body", "number", to=lambda number: number + 1)[1]


@forges("calls-out")
def a_refused_request_calls_out(history):
    attempt = _answered(history, "ask").answer
    return attempt, attempt | {"status": 503, "body": {"outcome": "refused"}}


@forges("calls-out")
def an_answer_is_made_up(history):
    return _changed(_answered(history, "ask").answer, "body", "result", 1, to=0)


def _saga(history, type, status, is_chosen=lambda saga: True):
    return next(each for each in history.requests.values() if each.actor.startswith(f"{type}/") and each.answer and each.answer["status"] == status and is_chosen(each))


def _retallied(history, saga, to):
    return _changed([each for each in history.of["tallies"] if each["actor"] == saga.actor][0], "tallies", saga.args["tag"], to=to)


def _spoils_sagas(type, *rules):
    @forges(*rules)
    def a_failed_saga_keeps_an_effect(history):
        return _retallied(history, _saga(history, type, 422), [1, 0])

    @forges(*rules)
    def a_saga_loses_an_effect(history):
        return _retallied(history, _saga(history, type, 200), [0, 0])

    @forges(*rules)
    def a_saga_is_answered_before_its_undo(history):
        return _changed(next(each for each in history.of["tally"] if each["actor"].startswith(type) and each["tally"] == [1, 1]), "tally", to=[1, 0])


_spoils_sagas("teller", "sagas", "recoveries")
_spoils_sagas("clerk", "typescript")


def _under_way(history, to):
    scene = history.of["under way"][0]
    saga = next(each for each in scene["sagas"] if not each["key"].startswith("key-") and scene["tallies"][each["actor"]].get(each["args"]["tag"]) == [1, 0])
    return _changed(scene, "tallies", saga["actor"], saga["args"]["tag"], to=to)


@forges("losses")
def a_step_runs_again_after_a_recovery(history):
    return _under_way(history, [2, 0])


@forges("losses")
def a_saga_is_cut_in_two_and_not_listed(history):
    return _under_way(history, [0, 1])


@forges("late-copies")
def a_late_copy_runs_again(history):
    saga = _saga(history, "teller", 200, lambda saga: hard.had_a_late_copy(history, saga))
    return _retallied(history, saga, [2, 0])


@forges("short-keys")
def a_repeat_runs_as_another_request(history):
    return _changed(next(each for each in history.requests.values() if each.answers[1:]).answers[1], "body", "request", to="another")


@forges("rollbacks")
def old_code_misreads_a_message(history):
    return _retallied(history, _saga(history, "clerk", 200, lambda saga: saga.key in history.of["rolled back"][0]["keys"]), [0, 0])


@forges("split-books")
def a_contract_lacks_a_trade_that_its_firms_made(history):
    return _shift(*_closing_summary(history), -1)


@forges("split-reads")
def a_read_has_a_trade_but_not_one_that_ended_before_it_began(history):
    """The read is stretched over both trades, so it is neither stale nor early, and only their order is wrong."""
    read, first = next(
        (read, first) for read, shown, _ in history.views if "batches" in read["body"]
        for first in shown if first.answer and any(first.answer["end"] < second.start for second in shown)
    )
    return read, _without(history, read, first) | {"start": first.start}


@forges("frozen-firms")
def a_paused_firm_spends(history):
    read = next(reads[1] for reads in hard.reads_of_frozen_firms(history) if reads[1:])
    return _changed(read, "body", "result", "cash", to=lambda cash: cash - 1)


def _logbook(history):
    vat = history.of["command"][0]["vat"]
    return [each for each in history.of["logbook"] if each["kernel"] == history.kernel_of[vat]][0]


@forges("commands-once")
def commands_take_effect_twice(history):
    return _changed(_logbook(history), "logbook", to=lambda lines: lines * 2)


@forges("commands-once")
def a_command_takes_effect_after_a_later_one(history):
    return _changed(_logbook(history), "logbook", to=lambda lines: [line | {"batch": -line["batch"]} for line in lines])


def _cancel(history, code):
    return next(sent[0] for sent in history.cancels.values() if len(sent) == 1 and sent[0]["status"] and sent[0]["body"].get("code") == code)


@forges("cancels")
def a_cancelled_request_succeeds(history):
    cancel = _cancel(history, "already_ended")
    return cancel, cancel | {"status": 200, "body": {}}


@forges("cancels")
def a_refused_cancel_takes_effect(history):
    cancel = _cancel(history, None)
    return cancel, cancel | {"status": 409, "body": {"code": "too_late", "outcome": "refused"}}


@forges("split-books")
def a_cancelled_trade_is_counted(history):
    trade = next(each for each in history.requests.values() if each.name == "settle" and history.was_cancelled(each))
    return _shift(next(each for each in history.reads if each.get("closing") and each["actor"] == trade.actor), trade, 1)


def _renoted(history, kind, is_chosen, to):
    plan, step = next((plan, step) for plan, _, step, note in purses.taken(history, kind) if is_chosen(step, note[0]))
    return _changed(plan.answer, "body", "result", step["tag"], to=to)


@forges("purse-books", "transfers")
def a_refused_transfer_is_made(history):
    is_plain = lambda step, is_made: is_made and all(payer != payee and asset.startswith("plenty") for payer, payee, asset, _ in step["legs"])
    return _renoted(history, "transfer", is_plain, lambda note: [False, *note[1:]])


@forges("purse-books")
def a_purse_keeps_a_hold(history):
    return _changed(history.of["purse"][0], "holds", to=1)


@forges("purse-books")
def a_mark_is_not_undone(history):
    return _changed(history.of["purse"][0], "marks", to=lambda marks: dict.fromkeys(marks, 1))


@forges("transfers")
def a_transfer_gives_up_early(history):
    return _renoted(history, "transfer", lambda step, is_made: is_made and step["ms"], lambda note: [False, note[1], note[1]])


@forges("transfers")
def a_transfer_is_late_at_its_deadline(history):
    plan, _, step, (_, began_ms, _) = next(each for each in purses.taken(history, "transfer") if each[3][0] and each[2]["ms"])
    late = {step["tag"]: [False, began_ms, began_ms + step["ms"]], f"{step['tag']} late": [True, 0, 0]}
    return _changed(plan.answer, "body", "result", to=lambda notes: notes | late)


@forges("plans")
def a_plan_stalls(history):
    return _changed(next(purses.taken(history, "transfer"))[0].answer, "status", to=500)


@forges("conditions")
def a_wait_misses_its_mark(history):
    return _renoted(history, "await mark", lambda _, holds: holds, lambda note: [False, note[1], note[2] + 10**7])


@forges("look-ups")
def a_settled_trade_is_not_found(history):
    return _changed(next(each for each in reversed(history.of["look-up"]) if each["status"] == 200), "status", to=404)


def _resumed(history):
    return next(each for each in history.of["firm's feed"] if each["events"] and not each["anew"])


@forges("feeds")
def a_firm_misses_a_settlement(history):
    return _changed(_resumed(history), "events", to=lambda events: events[1:])


@forges("feeds")
def a_firm_hears_of_a_settlement_twice(history):
    return _changed(_resumed(history), "events", to=lambda events: events[:1] + events)


@forges("closes")
def a_close_shows_half_a_transfer(history):
    close, actor = next((each, actor) for each in history.of["closed books"] for actor in each["books"] if actor.startswith("purse/") and history.scene(each["end"]) != "close_books")
    return _changed(close, "books", actor, "result", "amounts", "plenty-0", to=lambda amount: amount - 1)


def _answers_in_an_outage(promise):
    def a_trade_settles_in_an_outage(history):
        outage = next(each for each in history.of["outage"] if each["promise"] == promise)
        answer = next(each.answer for each in _settled(history) if each.answer["op"] == "call" and history.kernel_of[each.actor] in outage["kernels"])
        return None, answer | {"key": "forged", "node": outage["nodes"][0], "start": outage["start"] + 1e-6, "end": outage["at"] - 1e-6}

    forges(promise)(a_trade_settles_in_an_outage)


def _sees_otherwise(promise):
    def something_else_is_seen(history):
        seen = next(each for each in history.of["observation"] if each["promise"] == promise and isinstance(each["expected"], dict))
        return _changed(seen, "observed", next(iter(seen["expected"])), to="forged")

    forges(promise)(something_else_is_seen)


for _promise in ("no-majority", "no-agreement", "bad-disks", "lost-disks", "full-disks", "dead-machines"):
    _answers_in_an_outage(_promise)
# Every rule without a forgery so far rests on observations alone.
for _promise in ALL_RULES.keys() - {rule for rule, _, _ in FORGERIES}:
    _sees_otherwise(_promise)


def _is_caught(rule, forgery, history):
    try:
        genuine, forged = forgery(history)
    except (StopIteration, IndexError):
        return False  # This record has nothing of the kind to falsify. Another may.
    events = [forged if each is genuine else each for each in history.events] + ([] if genuine else [forged])
    fresh = set(weigh(rule, [History(history.name, events)])[1]) - set(weigh(rule, [history])[1])
    return any("lacks what this rule needs" not in complaint for complaint in fresh)


def examine(histories, rules):
    """Like a rule: yields `None` for each lie that was caught."""
    for rule, name, forgery in FORGERIES:
        if rule in rules:
            suited = [history for history in histories if (history.is_hard, history.has_lockers, history.has_scribes) == (rule in HARD_RULES, rule in LOCKER_RULES, rule in SCRIBE_RULES)]
            yield None if any(_is_caught(rule, forgery, history) for history in suited) else f"`{rule}` does not notice that {name}"
    for rule in rules:
        yield None if weigh(rule, [History("empty", [])])[1] else f"`{rule}` passes with no evidence"
