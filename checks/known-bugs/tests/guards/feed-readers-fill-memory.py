"""One firm that opens its own feed a few dozen times, and reads slowly, makes a node take gigabytes. Under a cap on memory the node aborts.
Each stream that is behind takes about 120 MiB. One that has read everything, and only follows, keeps about 45 MiB until it ends.

Promises: D105 and docs/operations/security.md (a principal may have "64 MiB of unread answers, or 1 MiB on one stream"), D34.
Takes: Tidewater, 16 kernels, default limits, a token for `firm/f1/*`, and 200,000 settlements in that firm's feed. No fault. A principal may open 75 streams.
Cause: crates/server/src/http/feeds/mod.rs. `open` charges a stream as 1 MiB. But `Merge` (crates/index/src/merge.rs, HELD_BYTES) gives 8 MiB of
records in a round, `Reader::next` makes 45 MiB of frames of them, and `pass_on` copies those into one chunk. Frames and chunks wait for the client,
and none is counted by `hold_unread`. And `open` moves `first`, the frames of the first round, into the stream's task, which never drops them."""

from _secure import *

ROOM, MANY = 2048, 70
c = Secure("feed-readers", APP, nodes=1, kernels=16)
c.guard_memory(4000)
for firm in ("f1", "f2"):
    c.must(f"firm/{firm}/open", {"cash": 10**12, "holdings": {"ACME": 10**12}})
c.all_of(
    {
        "type": "contract",
        "id": f"c{i}",
        "method": "open",
        "args": {"buyer": "f1", "seller": "f2", "symbol": "ACME"},
    }
    for i in range(2000)
)
c.all_of(
    {"type": "contract", "id": f"c{i % 2000}", "method": "settle", "args": {"qty": 1, "price": 1}}
    for i in range(200_000)
)
token = c.token("firm/f1", "firm/f1/*")
time.sleep(3)
resource.prlimit(c.p[1].pid, resource.RLIMIT_DATA, ((c.mib(field="VmData") + ROOM) << 20,) * 2)


def followers(count, after, reads):
    before, peak, streams, taken = c.mib(), 0, [], 0
    while len(streams) < count and c.alive():
        try:
            s = c.socket(buffer=None if reads else 4096)
            streams.append(s)
            s.settimeout(20)
            s.sendall(
                f"GET /v1/feeds/firm/f1?after={after} HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer {token}\r\n\r\n".encode()
            )
            taken += s.recv(12).endswith(b"200")
            s.settimeout(0.7)
            while reads and s.recv(1 << 20):
                pass
            time.sleep(0.02 if after == "now" else 0.4)
        except OSError:
            time.sleep(0.05)
        peak = max(peak, c.mib() - before)
    time.sleep(3)
    kept = c.mib() - before
    print(
        f"{taken} streams from `{after}` that read {'everything' if reads else 'nothing'}: the node grew by {peak} MiB, "
        + (f"and still has {kept} more" if c.alive() else f"and died: {c.last_words()}"),
        flush=True,
    )
    for s in streams:
        s.close()
    return taken, peak


taken, peak = followers(MANY, "now", False)
if not taken or peak > 100 or not c.alive():
    end(2, "the control failed")
prompt, kept = followers(12, "0", True)
assert prompt
time.sleep(3)
slow, peak = followers(MANY, "0", False)
assert slow
if not c.alive():
    end(
        1,
        f"{slow} slow streams of one firm's own feed killed a node that had {ROOM} MiB to spare; {prompt} that read everything took {kept} MiB",
    )
end(int(max(peak, kept) > 512), f"one firm's streams made the node grow by {max(peak, kept)} MiB")
