"""Promise 2: one order, with the same hashes on every replica and in a replay."""

import collections


def _hashes(history):
    """Every hash that was given for each batch, and who gave it.

    A replica that was made to diverge may give its own hash when asked for its own. A client's
    receipt has no such excuse.
    """
    given = collections.defaultdict(list)
    for attempt in history.attempts:
        if "hash" in (body := attempt["body"]):
            given[body["kernel"], body["batch"]].append((body["hash"], f"a receipt from node {attempt['node']}"))
    own = [(each["node"], each["kernel"], each, each) for each in history.of["hash"]]
    for status in history.of["status"]:
        own += [(each["node"], kernel["id"], each, status) for kernel in status["kernels"] for each in kernel["replicas"] if each["hash"] and each["batch"]]
    for node, kernel, claim, event in own:
        if not history.was_made_to_diverge(node, kernel, event["start"], event["at"]):
            given[kernel, claim["batch"]].append((claim["hash"], f"node {node}'s {event['kind']} in {history.scene(event['at'])}"))
    return given


def one_hash(history):
    for (kernel, batch), given in _hashes(history).items():
        if len(given) > 1:
            yield f"kernel {kernel} batch {batch}: {dict(given)}" if len(dict(given)) > 1 else None


def real_time(history):
    """A request lands after every batch that had been named when it was first sent."""
    for request in history.requests.values():
        for attempt in request.attempts:
            if "batch" in (body := attempt["body"]):
                known = history.batch_named[body["kernel"]].before(request.start)
                yield f"batch {known} was already named: {history.tell(attempt)}" if body["batch"] <= known else None


def replay(history):
    given, deliveries = _hashes(history), {}
    for run in history.of["replay"]:
        if run["exit"] != 0 or not run["report"]["ok"]:
            yield f"the replay failed: {run}"
            continue
        if not run["until"] and {each["kernel"] for each in run["report"]["kernels"]} != set(history.batch_named):
            yield f"the replay leaves out a kernel: {run}"
        for end in run["report"]["kernels"]:
            place = end["kernel"], end["batch"]
            if end["batch"] != run["until"] if run["until"] else end["batch"] < history.batch_named[end["kernel"]].before(run.get("since", run["at"])):
                yield f"the replay stops at the wrong batch: {run}"
            elif deliveries.setdefault(place, end["deliveries"]) != end["deliveries"]:
                yield f"two replays count different deliveries: {end}"
            elif place in given:
                yield None if set(dict(given[place])) == {end["hash"]} else f"the replay gives {end}, the cluster gave {dict(given[place])}"
