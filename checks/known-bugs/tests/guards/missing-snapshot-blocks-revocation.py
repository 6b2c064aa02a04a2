"""A firm that keeps reading its own cash at a snapshot which does not exist stops the cluster's control: its token cannot be revoked, and the day
cannot be closed. Each such order waits 10 s and gets 503 or 504, at every node, while the firm's token goes on working. All kernels are healthy.

Promises: D102 (a token can be revoked within seconds), D105 (only the principal that fills a queue is refused), and the remedy in
docs/operations/security.md for a principal that slows others: "revoke its token".
Takes: Tidewater, three nodes that are 1 ms apart each way, default limits, a token for `firm/f1/*`, and 480 reads a second to each node, of the 10,000
that it may send. A dropped snapshot or a mistyped id will do. With no delay at all, such reads still hold each order for 6 to 12 s.
Cause: crates/server/src/http/snapshots/mod.rs, `find`, calls `Control::amend` for every unknown id, and `read_at` lets any client reach it. `amend_for`
(crates/server/src/cluster/control/mod.rs) holds the node's one `amending` lock through a linearizable read, so those run one at a time. Revocations,
closes, drains and the steward's healing (`steer`) queue for that same lock, and their deadline passes while they wait."""

from _secure import *

RATE, NODES = 480, (1, 2, 3)
proxy = subprocess.Popen(
    [
        sys.executable,
        os.path.join(os.path.dirname(os.path.abspath(__file__)), "_delay.py"),
        "1",
        *[f"{18120 + n}:{18110 + n}" for n in NODES],
    ],
    stdin=subprocess.PIPE,
)
c = Secure(
    "missing-snapshot",
    APP,
    nodes=3,
    kernels=2,
    extra=["--via", ",".join(f"127.0.0.1:{18110 + n}=127.0.0.1:{18120 + n}" for n in NODES)],
)


def steady(link, path, stop):
    def read():
        try:
            while True:
                link.answer()
        except OSError:
            pass

    threading.Thread(target=read, daemon=True).start()
    try:
        link.get(path, 2000)
        began, sent = time.time(), 0
        while not stop.is_set():
            sent += 1
            time.sleep(max(0, began + sent / (RATE / 2) - time.time()))
            if link.open < 2490:
                link.get(path)
    except OSError:
        pass


def round_(firm, query):
    c.must(f"firm/{firm}/open", {"cash": 5})
    token, stop = c.token(f"firm/{firm}", f"firm/{firm}/*"), threading.Event()
    links = [Http2(c, token, n) for n in NODES for _ in range(2)]
    for link in links:
        link.get(f"/v1/actors/firm/{firm}/cash")
        link.answer()
        link.statuses.clear()  # so that it is no stranger when its burst comes
    for link in links:
        threading.Thread(
            target=steady, args=(link, f"/v1/actors/firm/{firm}/cash{query}", stop), daemon=True
        ).start()
    time.sleep(14)
    assert until(lambda: all(link.statuses for link in links), 20), "no read was answered"
    seen = []
    for n, path, body in [
        (1, "/v1/snapshots", {"close": True}),
        *[(n, "/v1/revocations", {"principal": f"firm/{firm}"}) for n in NODES * 2],
    ]:
        began = time.time()
        status, answer = c.req("POST", path, body, n=n, timeout=60)
        seen.append((status, time.time() - began))
        print(
            f"  {path} at node {n}: {status} after {seen[-1][1]:.2f} s {answer.get('detail', '')}",
            flush=True,
        )
        if status == 200 and path == "/v1/revocations":
            break
    time.sleep(2)
    works = [c.req("GET", f"/v1/actors/firm/{firm}/cash", n=n, token=token)[0] for n in NODES]
    stop.set()
    print(f"  the firm's token then gets {works}", flush=True)
    return seen, works


print("reads of the present:")
seen, works = round_("f0", "")
if any(status != 200 or took > 3 for status, took in seen) or works != [401] * 3:
    end(2, "the control failed")
print("reads of a snapshot that does not exist:")
seen, works = round_("f1", "?snapshot=20270101T000000Z-000000000000")
failed, slowest = sum(status != 200 for status, _ in seen), max(took for _, took in seen)
end(
    int(bool(failed) or slowest > 5),
    f"{failed} of {len(seen)} orders of the admin failed beside one firm's reads, the slowest took {slowest:.0f} s, and the token then got {works}",
)
