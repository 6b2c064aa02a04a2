"""Tokens with scopes drawn at random try every way to an actor, and each role tries every route."""

import json
import re

from .desk import Desk, Event, side_by_side

LOCKERS = ("ann", "anna", "an", "bob")
TOKENS = 8


def _draw(desk: Desk) -> str:
    types = ["locker", "locker", "lock*", "*", "lock", "porter"]
    names = ["*", "*", "put", "p*", "pu", "contents", "@put", "@*"]
    return "/".join(map(desk.chance.choice, (types, [*LOCKERS, "ann*", "a*", "*"], names)))


def _events(seen: Event) -> list[str]:
    lines = re.findall(r"^data: ?(.*)$", seen["body"].get("text", ""), re.MULTILINE)
    events = [each for each in map(json.loads, lines) if "topic" in each]
    return sorted({f"{each['type']}/{each['id']}/@{each['topic']}" for each in events})


def _use(desk: Desk, lockers: list[Event], scopes: list[str]) -> None:
    principal = desk.name("client")
    narrow, wide = (desk.bearer(principal, "client", each) for each in (scopes, ["*/*/*"]))

    def ask(path: str, method: str = "GET") -> Event:
        return desk.ask(method, path, Authorization=narrow)

    def note(way: str, target: str, seen: Event, word: str = "") -> None:
        status = seen["status"]
        desk.record.add("access", scopes=scopes, way=way, target=target, status=status, word=word)

    def in_batch(line: Event) -> Event:
        def attempt(node: int) -> Event:
            headers, body = {"Authorization": narrow}, json.dumps(line) + "\n"
            seen = desk.client.exchange(node, "POST", "/v1/batch", body, headers)
            return dict(seen, status=seen["body"].get("status"), wants_result=True)

        return dict(desk.client.insist(attempt))

    def show(way: str, shown: list[str]) -> None:
        desk.record.add("shown", scopes=scopes, way=way, shown=shown, lockers=LOCKERS)

    for address in lockers:
        actor, line = f"locker/{address['locker']}", {"type": "locker", "id": address["locker"]}
        put, view = f"{actor}/put", f"{actor}/contents"
        one, other = desk.parcel(address), desk.parcel(address)
        note("call", put, desk.call(actor, "put", one, Authorization=narrow), one["word"])
        call = line | {"method": "put", "args": other, "key": other["word"]}
        note("call in a batch", put, in_batch(call), other["word"])
        note("read", view, ask(f"/v1/actors/{view}"))
        note("read in a batch", view, in_batch(line | {"view": "contents"}))
        own = desk.call(actor, "put", desk.parcel(address), Authorization=wide)
        request = f"/v1/requests/{own['body']['request']}"
        note("repeat", put, desk.call(actor, "put", own["args"], own["key"], Authorization=narrow))
        note("poll", put, ask(request))
        note("look-up", put, ask(f"/v1/keys/{actor}/{own['key']}"))
        parcel = desk.parcel(address, porter=desk.name("p"))
        waiting = desk.call(actor, "linger", parcel, Authorization=wide, Prefer="respond-async")
        desk.await_count("scopes", parcel)
        cancel = f"/v1/requests/{waiting['body']['request']}/cancel"
        note("cancel", f"{actor}/linger", ask(cancel, "POST"))
        note("feed", f"{actor}/@put", ask(f"/v1/feeds/{actor}?topic=put&follow=false"))
        show("feed", _events(ask(f"/v1/feeds/{actor}?follow=false")))
    for kernel in desk.cluster.kernels:
        show("events", _events(ask(f"/v1/events?kernel={kernel}&after=0&follow=false")))
    tasks = ask("/v1/tasks")["body"].get("tasks", [])
    show("tasks", [f"{each['actor']}/{each['method']}" for each in tasks])
    listed = ask("/v1/actors/locker?limit=10000")["body"].get("ids", [])
    show("actors", [f"locker/{each}" for each in listed])


def _keep_principals_apart(desk: Desk, address: Event) -> None:
    owner, other = (desk.bearer(desk.name("client"), "client", ["*/*/*"]) for _ in range(2))
    actor, parcel = f"locker/{address['locker']}", desk.parcel(address, porter=desk.name("p"))
    deed = desk.call(actor, "linger", parcel, Authorization=owner, Prefer="respond-async")
    desk.await_count("scopes", parcel)
    request, observe = f"/v1/requests/{deed['body']['request']}", desk.record.observe
    look_up = f"/v1/keys/{actor}/{deed['key']}"
    for method, path in [("GET", request), ("POST", f"{request}/cancel"), ("GET", look_up)]:
        seen = desk.ask(method, path, Authorization=other)
        observe("scopes", f"another principal tries {path}", {"status": 404}, seen)
    tasks = desk.ask("GET", "/v1/tasks", Authorization=other)
    observe("scopes", "it sees none of the owner's tasks", {"body": {"tasks": []}}, tasks)
    same = desk.call(actor, "put", desk.parcel(address), deed["key"], Authorization=other)
    observe("scopes", "it has that key for itself", {"status": 200}, same)
    desk.call(f"porter/{parcel['porter']}", "release")
    ended = desk.call(actor, "linger", parcel, deed["key"], Authorization=owner)
    observe("scopes", "the owner's request is untouched", {"status": 200}, ended)


def _try_routes(desk: Desk) -> None:
    """Only those who must be refused are tried, so nothing changes unless a guard fails."""
    bearers = {role: desk.bearer(role, role) for role in ("auditor", "operator")}
    bearers |= {"client": desk.bearer("client", "client", ["*/*/*"]), "stranger": "Bearer x"}
    blanks = {"type": "locker", "id": "bob", "name": "put", "app": "none", "order": "repair"}
    for route, methods in desk.ask("GET", "/openapi.json")["body"]["paths"].items():
        path = re.sub(r"{(\w+)}", lambda blank: blanks.get(blank[1], "99"), route)
        for method in methods.keys() & {"get", "post", "delete"}:
            roles = methods[method]["x-roles"] + ["stranger"] * (not methods[method]["security"])
            refusals = {
                role: desk.ask(method.upper(), path, Authorization=bearer)["status"]
                for role, bearer in bearers.items()
                if role not in roles
            }
            desk.record.add("guard", method=method, route=route, roles=roles, refusals=refusals)


def try_scopes_and_roles(desk: Desk) -> None:
    lockers = [desk.open(locker) for locker in LOCKERS]
    drawn = [[_draw(desk) for _ in range(desk.chance.randint(1, 3))] for _ in range(TOKENS - 1)]
    fixed = ["locker/ann/*", "locker/bob/@put"]
    side_by_side(lambda scopes: _use(desk, lockers, scopes), [fixed, *drawn])
    _keep_principals_apart(desk, lockers[0])
    _try_routes(desk)
    for locker in LOCKERS:
        desk.counts(locker, "guarded")
