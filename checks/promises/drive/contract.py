"""The documented answers to odd and wrong requests, asked of a healthy cluster."""

import contextlib
import json
import socket
import subprocess
import time

from .client import lines_of
from .cluster import KEY_WINDOW_MS
from .market import fresh_key, uuid7
from .record import PATIENCE_S

LARGEST = 2**63 - 1


def _refused(status, code=None):
    body = {"outcome": "refused"} | ({"code": code} if code else {})
    return {"status": status, "content_type": "application/problem+json", "body": body}


def _result(result):
    return {"status": 200, "body": {"result": result}}


FAILED = {"status": 422, "body": {"outcome": "failed"}}
SETTLED, REJECTED = _result({"status": "settled"}), _result({"status": "rejected"})


class _Prober:
    def __init__(self, stage, promise):
        self.client, self.record, self.promise = stage.client, stage.record, promise

    def ask(self, what, expected, method, path, body=None, headers=None):
        seen = self.client.ask(method, path, body, headers)
        self.record.observe(self.promise, what, expected, seen)
        return seen

    def post(self, what, expected, target, body, key=None, **headers):
        text = body if isinstance(body, str) else json.dumps(body)
        return self.ask(what, expected, "POST", f"/v1/actors/{target}", text, {"Idempotency-Key": key or fresh_key()} | headers)

    def get(self, what, expected, path):
        return self.ask(what, expected, "GET", path)


def tidewater(stage):
    probe = _Prober(stage, "tidewater")
    for firm, cash, holdings in [("ada", 100, {"NONE": 0}), ("bob", 0, {"X": 5}), ("rich", LARGEST, {"X": 5}), ("full", 9, {"X": LARGEST})]:
        probe.post("a firm opens", {"status": 200}, f"firm/{firm}/open", {"cash": cash, "holdings": holdings})
    for buyer, seller in [("ada", "bob"), ("ada", "rich"), ("full", "bob"), ("ada", "nobody"), ("nobody", "bob"), ("rich", "rich")]:
        probe.post("a contract opens", {"status": 200}, f"contract/{buyer}-{seller}/open", {"buyer": buyer, "seller": seller, "symbol": "X"})
    for what, expected, contract, quantity, price in [
        ("the buyer is short", REJECTED, "ada-bob", 1, 101),
        ("the seller is short", REJECTED, "ada-bob", 6, 1),
        ("qty is 0", REJECTED, "ada-bob", 0, 1),
        ("the cost overflows", REJECTED, "ada-bob", 4, 2**62),
        ("the seller's cash would overflow", REJECTED, "ada-rich", 1, 1),
        ("the buyer's holding would overflow", REJECTED, "full-bob", 1, 1),
        ("the seller is not open", REJECTED, "ada-nobody", 1, 1),
        ("the buyer is not open", REJECTED, "nobody-bob", 1, 1),
        ("the contract is not open", FAILED, "nobody-nobody", 1, 1),
        ("a firm trades with itself", SETTLED, "rich-rich", 5, 0),
        ("all cash for all shares", SETTLED, "ada-bob", 5, 20),
        ("a negative amount", _refused(400), "ada-bob", -1, 1),
        ("an amount of 2^63", _refused(400), "ada-bob", 1, 2**63),
        ("a float", _refused(400), "ada-bob", 2.0, 1),
    ]:
        probe.post(what, expected, f"contract/{contract}/settle", {"qty": quantity, "price": price})
    probe.post("a prefix that names no firm", FAILED, "contract/nobody:stray/open", {"buyer": "ada", "seller": "bob", "symbol": "X"})
    probe.post("a branch cannot be called", {"body": {"outcome": "refused"}}, "firm/ada@branch-0/open", {"cash": 1, "holdings": {}})
    probe.post("a contract opens once", FAILED, "contract/ada-bob/open", {"buyer": "a", "seller": "b", "symbol": "X"})
    probe.get("a firm that is not open", FAILED, "/v1/actors/firm/nobody/balance")
    for firm, cash, holdings in [("ada", 0, {"X": 5}), ("bob", 100, {}), ("rich", LARGEST, {"X": 5}), ("full", 9, {"X": LARGEST})]:
        seen = probe.get("only the settled trades show", _result({"cash": cash, "open_holds": 0}), f"/v1/actors/firm/{firm}/balance")
        observed = seen["body"].get("result", {}).get("holdings", {})
        stage.record.observe("tidewater", "holdings of zero are left out", list(holdings.items()), list(observed.items()))


def keys(stage):
    probe, opening = _Prober(stage, "key-rules"), {"cash": 1, "holdings": {}}
    first = probe.post("a key of 255 bytes", {"status": 200}, "firm/keyed/open", opening, "k" * 255)
    probe.post("spacing and order do not matter", {"body": first["body"]}, "firm/keyed/open", '{ "holdings":{ },\n"cash":1}', "k" * 255)
    probe.post("another argument", _refused(409, "key_conflict"), "firm/keyed/open", {"cash": 2, "holdings": {}}, "k" * 255)
    probe.post("a key is scoped by its actor", {"status": 200}, "firm/keyed-too/open", {"cash": 2, "holdings": {}}, "k" * 255)
    probe.post("a key of 256 bytes", _refused(400), "firm/unkeyed/open", opening, "k" * 256)
    probe.post("a nap", {"status": 200}, "drill/keyed/nap", {"ms": 1}, "method")
    probe.post("another method", _refused(409, "key_conflict"), "drill/keyed/relay", {"path": [], "forward": False}, "method")
    old = uuid7(time.time() - 2 * KEY_WINDOW_MS / 1000)
    for key in (old, old.upper()):
        probe.post("an old UUIDv7", _refused(409, "key_expired"), "firm/unkeyed/open", opening, key)
    probe.post("a UUIDv7 from the future", {"body": {"outcome": "refused"}}, "firm/unkeyed/open", opening, uuid7(time.time() + 2 * KEY_WINDOW_MS / 1000))
    probe.post("a bad argument", _refused(400, "bad_argument"), "firm/unkeyed/open", {"cash": "much"}, "unspent")
    probe.post("refusals leave the key unspent and the firm unopened", {"status": 200}, "firm/unkeyed/open", opening, "unspent")
    probe.get("a request's outcome", {"body": first["body"]}, f"/v1/requests/{first['body'].get('request')}")
    for method, argument in [("relay", {"path": []}), ("nap", {"ms": 3_600_000})]:
        receipt = probe.post("an async call", {"status": 202}, f"drill/keyed/{method}", argument, f"async {method}", Prefer="respond-async")
        for _ in stage.nodes:
            probe.post("a later batch", {"status": 200}, "drill/keyed/relay", {"path": []})
            probe.post("a repeated 202 is the first", {"status": 202, "body": receipt["body"]}, f"drill/keyed/{method}", argument, f"async {method}", Prefer="respond-async")


def http(stage):
    probe, node = _Prober(stage, "http"), stage.nodes[0]
    probe.post("not JSON", _refused(400, "bad_json"), "drill/odd/nap", "{")
    probe.post("two values", _refused(400), "drill/odd/nap", '{"ms":1} 2')
    probe.post("a member twice", _refused(400), "drill/odd/nap", '{"ms":1,"ms":1}')
    probe.post("too deep", _refused(400), "drill/odd/nap", "[" * 5000 + "]" * 5000)
    probe.post("too large", _refused(413, "too_large"), "drill/odd/nap", '{"ms":1}' + " " * 2**20)
    probe.post("any content type", {"status": 200}, "drill/odd/nap", {"ms": 1}, **{"Content-Type": "image/png"})
    probe.post("an unknown type", _refused(404, "unknown_type"), "ghost/odd/nap", {})
    probe.post("an unknown method", _refused(404, "unknown_method"), "drill/odd/ghost", {})
    for method in ("make", "check", "escrow", "notice"):
        probe.post("a method that is not public", _refused({"one of": [403, 404]}), f"firm/ada/{method}", {})
    probe.get("a method is not a view", {"body": {"outcome": "refused"}}, "/v1/actors/firm/odd/open?args=%7B%22cash%22:1%7D")
    probe.ask("another verb", _refused(405), "DELETE", "/v1/actors/firm/ada/balance")
    probe.get("an unknown request", _refused({"one of": [400, 404]}), "/v1/requests/nonsense")
    probe.ask("not a module", _refused(400, "bad_module"), "POST", "/v1/apps", "nonsense")
    for path in ("/healthz", "/readyz", "/metrics", "/v1/apps"):
        probe.get(path, {"status": 200}, path)
    probe.get("the app is described", {"body": {"paths": {"/v1/actors/contract/{id}/settle": {}}}}, "/openapi.json")
    early = stage.client.exchange(node, "GET", f"/v1/actors/firm/ada/balance?min_batch={10**12}")
    stage.record.observe("http", "a read of a batch that never comes is refused", _refused(503), early)

    lines = ["nonsense", "", '{"type":"firm","id":"ada","view":"balance","odd":1}', '{"type":"ghost","id":"a","view":"b"}']
    answers = lines_of(stage.client.insist(lambda node: stage.client.exchange(node, "POST", "/v1/batch", "\n".join(lines))))
    expected = [[0, 400], [1, 400], [2, {"one of": [404, 503]}]]
    stage.record.observe("http", "each bad line gets its own error", expected, sorted([each["index"], each["status"]] for each in answers))

    preface = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n\0\0\0\4\0\0\0\0\0"
    stage.record.observe("http", "HTTP/2 is answered with SETTINGS", [4], list(_first_bytes(stage, node, preface)[3:4]))
    stage.record.observe("http", "what is not HTTP gets a 400", "400", _first_bytes(stage, node, b"\1\2\3 ?\r\n\r\n")[9:12].decode("latin-1"))


def _first_bytes(stage, node, data):
    with contextlib.suppress(OSError), socket.create_connection(stage.client.address(node), PATIENCE_S) as connection:
        connection.sendall(data)
        return connection.makefile("rb").read(12)
    return b""


def commands(stage):
    for expected, arguments in [
        ({"exit": 0}, ["status"]),
        ({"exit": 0}, ["call", "firm/cli", "open", '{"cash": 3, "holdings": {}}']),
        ({"exit": 1}, ["call", "firm/cli", "open", '{"cash": 3, "holdings": {}}']),
        ({"exit": 0, "report": {"result": {"cash": 3}}}, ["read", "firm/cli", "balance"]),
        ({"exit": 1, "report": {"code": "not_halted"}}, ["repair", "--node", stage.groups[0][0], "--kernel", 0]),
        ({"exit": 1}, ["replay", stage.cluster.folder / "nowhere"]),
        ({"exit": 2}, ["repair"]),
    ]:
        stage.record.observe("commands", f"crank {arguments[0]}", expected, stage.cluster.crank(*arguments))
    twin = stage.cluster.command(1) + ["--peer-listen", "127.0.0.1:0"]
    twin[twin.index("--http") + 1] = "127.0.0.1:0"
    status = subprocess.run(twin, capture_output=True, env=stage.cluster.environment, timeout=PATIENCE_S).returncode
    stage.record.observe("commands", "a folder that is in use is refused", {"exit": 1}, {"exit": status})


def everything(stage):
    for part in (tidewater, keys, http, commands):
        part(stage)
