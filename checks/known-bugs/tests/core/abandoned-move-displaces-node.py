"""The copies of a move that was given up displace the nodes that have run since, and confirmed calls are gone in silence.

Takes: a move that no other member hears of. While the cluster is stopped, the folders of nodes 4, 5 and 6 are copied and tried at new
addresses. The move is given up, and the cluster goes on with the original folders. Then either
- "return": a new machine that was only cut off, here by SIGSTOP, comes back. The running node exits, and asks to be emptied; or
- "boot": the new machines boot while the three nodes are down. Nodes 1, 2 and 3 know of their later starts, and let the copies in.

Promises: N141; docs/internals/rejoin.md, a start "refuses if its node runs, or has since run elsewhere"; then B2.
Cause: `Incarnation::restarted`, in crates/server/src/cluster/control/incarnations.rs, adds one to `disk` at a new address, even if no
member hears of it. That outranks every later start of the original, also in `latest > self.previous` of join/original.rs.
Control: "boot" with copies that were never tried. They are refused."""

from kit import *

HOSTS = (4, 5, 6)
COPIES = tuple(n + 20 for n in HOSTS)


def story(way: str) -> tuple[int, int]:
    """Gives how many of the real nodes were displaced, and how many confirmed calls are gone."""
    c = Live("abandoned", APP, nodes=6, kernels=2)
    kernel = next(k for k in (0, 1) if sorted(c.kernel(k)["wanted"]) == list(HOSTS))
    firms = [c.on("firm", kernel, f"f{i}-") for i in range(20)]
    time.sleep(2)
    c.stop(sig=signal.SIGTERM)
    for n, copy in zip(HOSTS, COPIES):
        subprocess.run(["cp", "-a", f"{c.dir}/n{n}", f"{c.dir}/n{copy}"], check=True)
    if way == "return":
        c.start(COPIES[0])
        time.sleep(3)
        c.p[COPIES[0]].send_signal(signal.SIGSTOP)
    elif way == "boot":
        for copy in COPIES:
            c.start(copy)
            time.sleep(2)
            c.stop(copy, sig=signal.SIGTERM)
    c.start()
    assert until(lambda: all(c.req("GET", "/readyz", n=n)[0] == 200 for n in range(1, 7)), 60)
    for firm in firms:
        c.must(f"firm/{firm}/open", {"cash": 100, "holdings": {}})
    time.sleep(2)
    if way == "return":
        c.p[COPIES[0]].send_signal(signal.SIGCONT)
    else:
        c.stop(*HOSTS)
        c.start(*COPIES)
        time.sleep(8)
        c.start(*HOSTS)
    time.sleep(8)
    exits = {n: p.poll() for n, p in c.p.items() if p.poll() is not None}
    reads = [c.req("GET", f"/v1/actors/firm/{firms[0]}/cash")]
    if reads[0][0] < 500:
        reads = [c.req("GET", f"/v1/actors/firm/{firm}/cash") for firm in firms]
    displaced, gone = [n for n in HOSTS if n in exits], sum(400 <= r[0] < 500 for r in reads)
    states = [it["state"] for it in c.kernel(kernel)["replicas"]]
    print(f"{way}: exits {exits}; {states}; {gone} of 20 firms are gone; {brief(reads[0])}")
    for n in displaced[:1]:
        print(" ", open(f"{c.dir}/n{n}.log").read().splitlines()[-1], flush=True)
    c.stop()
    return len(displaced), gone


if story("control") != (0, 0):
    end(2, "copies that were never tried did harm too")
displaced, gone = map(sum, zip(story("return"), story("boot")))
if displaced or gone:
    end(
        1,
        f"copies of an abandoned move displaced {displaced} nodes; {gone} confirmed calls are gone",
    )
end(0, "the nodes that had run since kept their places")
