"""What a token may do, worked out from the manual's sentences alone."""

from typing import Any

from .lockers import Verdicts, counts_at

FOR_STRANGERS = {"/", "/console.css", "/console.js", "/healthz", "/readyz", "/readyz/traffic"}
OF_ACTORS = ("/v1/actors", "/v1/batch", "/v1/state", "/v1/feeds", "/v1/events", "/v1/history")
FOR_ADMINS = ("/v1/apps", "/v1/tokens", "/v1/revocations")
FOR_CLIENTS = ("/v1/actors", "/v1/batch", "/v1/requests")


def covers(scopes: list[str], target: str) -> bool:
    """A target without a name is covered by a scope for any name of that actor."""

    def fits(pattern: str, part: str) -> bool:
        return part.startswith(pattern[:-1]) if pattern.endswith("*") else part == pattern

    return any(all(map(fits, scope.split("/"), target.split("/"))) for scope in scopes)


def scopes(history: Any) -> Verdicts:
    counts = counts_at(history, "guarded")
    for each in history.of["access"]:
        may = covers(each["scopes"], each["target"])
        # A request's id names no actor, so one beyond the scopes may just not be found.
        refusals = (403, 404) if each["way"] in ("poll", "look-up", "cancel") else (403,)
        if each["status"] not in ((200,) if may else refusals):
            yield f"{each['scopes']} got {each['status']} for a {each['way']} of {each['target']}"
        elif each["word"] and counts.get(each["word"], 0) != may:
            yield f"{each['word']} is counted {counts.get(each['word'], 0)} times after {each}"
        else:
            yield None
    for each in history.of["shown"]:
        wrong = [it for it in each["shown"] if not covers(each["scopes"], it)]
        if each["way"] == "actors":
            unlisted = {f"locker/{it}" for it in each["lockers"]} - set(each["shown"])
            wrong += [it for it in unlisted if covers(each["scopes"], it)]
        yield f"the {each['way']} for {each['scopes']} are wrong about {wrong}" if wrong else None


def _barred(method: str, route: str) -> set[str]:
    barred = set() if route in FOR_STRANGERS else {"stranger"}
    if route.startswith(OF_ACTORS):
        barred.add("operator")
    if route.startswith(("/v1/state", "/v1/history", "/v1/kernels", "/v1/node/", "/v1/logs")):
        barred.add("client")
    # A batch may hold nothing but reads.
    if method != "get" and route != "/v1/batch":
        barred |= {"auditor"} if route.startswith(FOR_CLIENTS) else {"auditor", "client"}
        barred |= {"operator"} if route.startswith(FOR_ADMINS) else set()
    return barred


def roles(history: Any) -> Verdicts:
    for each in history.of["guard"]:
        let_in = _barred(each["method"], each["route"]) & set(each["roles"])
        for role, status in each["refusals"].items():
            if status != (401 if role == "stranger" else 403):
                let_in.add(role)
        yield f"{sorted(let_in)} must be refused: {each}" if let_in else None
