"""Promise 3: messages arrive exactly once, in order. Firms count the notices of floods."""

import collections


def _floods(history):
    floods = collections.defaultdict(list)
    for request in history.requests.values():
        if request.name == "flood":
            floods[f"firm/{request.args['firm']}"].append(request)
    return floods


def _miscount(history, read, floods):
    result = read["body"]["result"]
    most = sum(flood.args["count"] for flood in floods if flood.possible_from < read["end"])
    if result["notices_out_of_order"]:
        return f"notices out of order: {history.tell(read)}"
    if result["notices"] > most or read.get("closing") and result["notices"] != most:
        return f"{most} notices were sent: {history.tell(read)}"
    return None


def once_in_order(history):
    floods = _floods(history)
    for read in history.reads:
        if read["actor"] in floods:
            yield _miscount(history, read, floods[read["actor"]])


def delayed(history):
    """The evidence is floods that were confirmed while their firm's kernel had no majority."""
    for firm, floods in _floods(history).items():
        closing = [read for read in history.reads if read["actor"] == firm and read.get("closing")]
        outages = [each for each in history.of["outage"] if history.kernel_of[firm] in each["kernels"]]
        for flood in floods:
            if closing and flood.answer and any(
                each["start"] < flood.start and flood.answer["end"] < each["at"] and flood.answer["node"] in each["nodes"] for each in outages
            ):
                yield _miscount(history, closing[-1], floods)
