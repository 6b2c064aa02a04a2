"""Promise 1: saved requests are never lost, and failed ones never half-applied."""

RECEIPT = ("result", "request", "kernel", "batch", "hash", "code", "outcome")


def saved(history):
    """Whatever was called saved keeps its request id, is never unheard of, and ends."""
    closed = history.of["end"]
    for request in history.requests.values():
        told = [each for each in request.attempts if "request" in each["body"]]
        if not told:
            continue
        forgotten = [each for each in request.attempts if each["op"] == "poll" and each["status"] == 404]
        if forgotten:
            yield f"saved, and then unheard of: {history.tell(forgotten[0])}"
        elif len(ids := {each["body"]["request"] for each in told}) > 1:
            yield f"{request} was saved as each of {sorted(ids)}"
        else:
            yield f"{request} was saved and never ended" if closed and not request.answer and request.name != "nap" else None


def all_or_nothing(history):
    for read, shown, _ in history.views:
        if read.get("closing"):
            due = {trade for trade in history.trades[read["actor"]].values() if trade.settled and trade.start < read["start"]}
            if shown != due:
                yield f"lacks {[str(each) for each in due - shown]}, has {[str(each) for each in shown - due]}: {history.tell(read)}"
            else:
                yield f"a hold is left: {history.tell(read)}" if read["body"]["result"].get("open_holds") else None


def refused_is_absent(history):
    """The evidence is requests that were only ever refused, or that were rejected or failed."""
    first_shown = {}
    for read, shown, _ in sorted(history.views, key=lambda view: view[0]["end"]):
        for trade in shown:
            first_shown.setdefault(trade, read)
    for request in history.requests.values():
        read = first_shown.get(request)
        if request.name == "settle" and request.answer and not request.settled:
            yield read and f"{request} ended as {request.result}, yet {history.tell(read)}"
        elif any(each["body"].get("outcome") == "refused" for each in request.attempts):
            yield f"{request} had only been refused, yet {history.tell(read)}" if read and read["end"] < request.possible_from else None


def one_answer(history):
    receipt = lambda attempt: [attempt["status"], *(attempt["body"].get(member) for member in RECEIPT)]
    for request in history.requests.values():
        for again in request.answers[1:]:
            yield None if receipt(again) == receipt(request.answer) else f"{history.tell(request.answer)}, and then {history.tell(again)}"
        for attempt in request.attempts:
            if attempt["status"] == 409:
                yield f"a fresh key, or its repeat, was turned away: {history.tell(attempt)}"
            elif attempt["op"] == "poll" and attempt["status"] == 202 and request.answer and request.answer["end"] < attempt["start"]:
                yield f"it had ended, and runs again: {history.tell(attempt)}"


def is_beyond_the_buyer(history, trade):
    cash = history.openings[f"firm/{history.openings[trade.actor].args['buyer']}"].args["cash"]
    return trade.args["qty"] * trade.args["price"] > 2 * cash


def right_answer(history):
    """The market is such that each call has one right answer, whatever the order."""
    for request in history.requests.values():
        if not request.answer:
            continue
        status, result, args = request.answer["status"], request.result or {}, request.args
        if request.name == "settle":
            right = result.get("status") == ("rejected" if is_beyond_the_buyer(history, request) else "settled")
        elif request.name == "open":
            right = status == (200 if history.openings[request.actor] is request else 422)
        elif request.name == "cry":
            right = status == 422 if args["chokes"] else result.get("word") == args["word"]
        elif request.name == "relay":
            right = result == {"hops": len(args["path"])}
        else:
            right = status == 200
        yield None if right else f"{args}: {history.tell(request.answer)}"
