"""Promise 4: reads name the committed batch that they reflect.

Trades commute and each is visible by itself, so linearizability needs no search. It is enough that
an actor's reads grow with their batches, that batches follow real time, and that a read has every
trade that was confirmed before it began and none that was sent after it ended.
"""

import collections


def committed(history):
    for read, shown, nonsense in history.views:
        early = [str(trade) for trade in shown if trade.possible_from > read["end"]]
        undone = [str(trade) for trade in shown if trade.answer and not trade.settled]
        problem = nonsense or early and f"it shows {early} before they were sent" or undone and f"it shows {undone}, which did not settle"
        yield f"{problem}: {history.tell(read)}" if problem else None


def fresh(history):
    for read, shown, _ in history.views:
        if "min_batch" not in read:
            known = history.batch_named[read["body"]["kernel"]].before(read["start"])
            missing = [str(each) for each in history.trades[read["actor"]].values() if each.settled and each.answer["end"] < read["start"] and each not in shown]
            problem = missing and f"it lacks {missing}" or read["body"]["batch"] < known and f"batch {known} was already named"
            yield f"{problem}: {history.tell(read)}" if problem else None
    for attempt in history.attempts:
        if attempt["op"] == "read" and attempt["status"] == 422 and attempt.get("min_batch", float("inf")) > attempt["body"]["batch"]:
            yield f"an open actor is missing: {history.tell(attempt)}"


def _elsewhere(read):
    """The other kernels whose decisions a read lays over what is stored, each with its batch."""
    body = read["body"]
    return {each["kernel"]: each["batch"] for each in body.get("batches", []) if each["kernel"] != body["kernel"]}


def _is_no_older(read, other):
    """On every kernel that the other names. A plain read leaves out only kernels with nothing open at its actor, and one with `min_batch` also silent ones."""
    own, unnamed = _elsewhere(read), 0 if "min_batch" in read else float("inf")
    return read["body"]["batch"] >= other["body"]["batch"] and all(own.get(kernel, unnamed) >= batch for kernel, batch in _elsewhere(other).items())


def _conflict(read, shown, other, had):
    result, before = read["body"]["result"], other["body"]["result"]
    is_same_state = shown == had or _elsewhere(read) == _elsewhere(other) and _is_no_older(read, other)
    if read["body"]["batch"] == other["body"]["batch"] and is_same_state and result != before:
        return "one batch, two states"
    if result.get("notices", 0) < before.get("notices", 0) or not had <= shown and _is_no_older(read, other):
        return "a read that is no older has less"


def named_batch(history):
    by_actor = collections.defaultdict(lambda: collections.defaultdict(list))
    for read, shown, _ in history.views:
        by_actor[read["actor"]][read["body"]["batch"]].append((read, shown))
    for actor, by_batch in by_actor.items():
        others = []
        for batch, views in sorted(by_batch.items()):
            # Of reads that say the same, one stands for all.
            others += {repr((read["body"], "min_batch" in read)): (read, shown) for read, shown in views}.values()
            for read, shown in views:
                here = [each for each in history.trades[actor].values() if each.settled and each.answer["body"]["kernel"] == read["body"]["kernel"]]
                conflicts = (f"{problem}: {history.tell(other)} and {history.tell(read)}" for other, had in others if (problem := _conflict(read, shown, other, had)))
                if batch < read.get("min_batch", 0):
                    yield f"min_batch was {read['min_batch']}: {history.tell(read)}"
                elif conflict := next(conflicts, None):
                    yield conflict
                elif missing := [str(each) for each in here if each.answer["body"]["batch"] <= batch and each not in shown]:
                    yield f"{missing} had ended by that batch: {history.tell(read)}"
                elif ahead := [str(each) for each in shown if history.batch_named[read["body"]["kernel"]].before(each.start) >= batch]:
                    yield f"{ahead} were sent after that batch: {history.tell(read)}"
                else:
                    yield None
            # Every later read must have what this one has stored, so it stands for those that show no more.
            if stored := next((view for view in views if not _elsewhere(view[0])), None):
                others = [stored, *(view for view in others if not view[1] <= stored[1])]
