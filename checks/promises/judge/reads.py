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


def named_batch(history):
    by_actor = collections.defaultdict(list)
    for read, shown, _ in history.views:
        by_actor[read["actor"]].append((read, shown))
    for actor, views in by_actor.items():
        views.sort(key=lambda view: view[0]["body"]["batch"])
        for (earlier, had), (read, shown) in zip(views[:1] + views, views):
            batch, result, before = read["body"]["batch"], read["body"]["result"], earlier["body"]["result"]
            here = [each for each in history.trades[actor].values() if each.settled and each.answer["body"]["kernel"] == read["body"]["kernel"]]
            if batch < read.get("min_batch", 0):
                yield f"min_batch was {read['min_batch']}: {history.tell(read)}"
            elif batch == earlier["body"]["batch"] and result != before:
                yield f"one batch, two states: {history.tell(earlier)} and {history.tell(read)}"
            elif not had <= shown or result.get("notices", 0) < before.get("notices", 0):
                yield f"a later batch has less: {history.tell(earlier)} and {history.tell(read)}"
            elif missing := [str(each) for each in here if each.answer["body"]["batch"] <= batch and each not in shown]:
                yield f"{missing} had ended by that batch: {history.tell(read)}"
            elif ahead := [str(each) for each in shown if history.batch_named[read["body"]["kernel"]].before(each.start) >= batch]:
                yield f"{ahead} were sent after that batch: {history.tell(read)}"
            else:
                yield None
