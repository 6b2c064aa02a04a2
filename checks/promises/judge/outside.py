"""Events come with no gap or repeat, and a call to the outside has one key and one answer.

A crier numbers all that it lets out and tells its caller the number, so the answers say what there must be.
"""

import collections


def _cries(history, kernel):
    return [each for each in history.requests.values() if each.name == "cry" and history.kernel_of[each.actor] == kernel]


def _truth(history, kernel):
    """The first reading of the whole feed after the books were closed."""
    closed = min((each["start"] for each in history.reads if each.get("closing")), default=float("inf"))
    return next((each for each in history.of["feed"] if each["kernel"] == kernel and each["after"] == "0" and each["whole"] and each["start"] > closed), None)


def _tell(history, feed):
    return f"[{history.scene(feed['at'])}, {feed['start']:.3f} to {feed['at']:.3f}] node {feed['node']}, kernel {feed['kernel']} after {feed['after']}"


def _is_what_was_emitted(history, kernel, events):
    """One event for each cry that succeeded, in its batch and in its crier's order, and no other."""
    due = {each.key: each for each in _cries(history, kernel) if each.result}
    numbers, batch = collections.Counter(), 0
    for event in events:
        actor, cry = f"{event['type']}/{event['id']}", due.pop(event["data"]["word"], None)
        if not cry:
            yield f"a repeat, or the event of no call that succeeded: {event}"
        elif (actor, event["data"], event["kernel"], event["batch"], event["frame"]) != (cry.actor, cry.result, kernel, cry.answer["body"]["batch"], event["cursor"]):
            yield f"{event} does not fit {history.tell(cry.answer)}"
        else:
            yield f"out of order: {event}" if event["data"]["number"] <= numbers[actor] or event["batch"] < batch else None
        numbers[actor], batch = event["data"]["number"], event["batch"]
    for cry in due.values():
        yield f"no event for {history.tell(cry.answer)}"


def events(history):
    for kernel in {each["kernel"] for each in history.of["feed"]}:
        if not (truth := _truth(history, kernel)):
            yield f"kernel {kernel}'s feed was not read at the close"
            continue
        yield from _is_what_was_emitted(history, kernel, truth["events"])
        places = {"0": 0} | {event["cursor"]: place for place, event in enumerate(truth["events"], 1)}
        cries = [each for each in _cries(history, kernel) if each.result]
        for feed in history.of["feed"]:
            if feed["kernel"] != kernel or not feed["status"]:
                continue
            first = places.get(feed["after"])
            if first is None or feed["status"] not in (200, 429, 503):
                yield f"a cursor that was given is not known ({feed['status']}): {_tell(history, feed)}"
            elif feed["events"] != truth["events"][first:first + len(feed["events"])]:
                yield f"{_tell(history, feed)} gave {[each['cursor'] for each in feed['events']]}, which is not how the feed goes on"
            elif feed["whole"] and not feed["follow"]:
                heard = {each["data"]["word"] for each in truth["events"][:first + len(feed["events"])]}
                missing = [each.key for each in cries if each.answer["end"] < feed["start"] and each.key not in heard]
                yield f"{_tell(history, feed)} ended without {missing}" if missing else None
            elif feed["events"]:
                yield None


def calls(history):
    """The server never repeats an answer, so a result shows which attempt was the one that counted."""
    errands = {each.key: each for each in history.requests.values() if each.name == "ask"}
    by_word, word_of = collections.defaultdict(list), {}
    for called in history.of["called"]:
        word = called["body"]["word"]
        by_word[word].append(called)
        if word_of.setdefault(called["key"], word) != word:
            yield f"two calls share a key: {called}"
        elif word not in errands or errands[word].possible_from > called["at"]:
            yield f"a call left for a request that was refused: {called}"
    for word, errand in errands.items():
        if errand.result:
            (sent, heard), made = errand.result, by_word[word]
            is_right = len({each["key"] for each in made}) == 1 and all(each["body"] == sent for each in made) and heard in [each["answer"] for each in made]
            yield None if is_right else f"the server saw {made}, yet {history.tell(errand.answer)}"


def numbers(history):
    """Each crier has given out 1, 2, 3, ... once each, so no call was lost, repeated or half taken back."""
    given = collections.defaultdict(list)
    for request in history.requests.values():
        if request.name in ("cry", "ask") and request.result:
            given[request.actor].append((request.result if request.name == "cry" else request.result[0])["number"])
    for crier, seen in given.items() if history.of["end"] else []:
        yield None if sorted(seen) == list(range(1, len(seen) + 1)) else f"{crier} gave out {sorted(seen)}"
