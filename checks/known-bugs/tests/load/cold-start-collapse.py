#!/usr/bin/env python3
"""A load that is easy once a firm is split shuts that firm for tens of seconds if it comes while the firm is whole.
The split's own steps (probe, answers, pages of shares) each queue behind thousands of one-message lanes at the overloaded home, and while the
home is busy every request that names the firm gets 429, even beside a branch that has the rights.

Unchanged Tidewater, on 64 kernels. The largest firm's kernel has a node of its own, which stands for one small machine of many: it is held,
by SIGSTOP and SIGCONT every few milliseconds, to 2.5 times the CPU that an average kernel needs. The same market is traded twice, split by
hand and then cold. Both the rate and that node's CPU come from a measurement. Needs target/release/tidewater. CRANK_PORT moves the ports."""

from lib import *
import re, sys, threading, traceback

LOAD, BASE = (
    os.path.join(os.path.dirname(BIN), "tidewater"),
    int(os.environ.get("CRANK_PORT", 32000)),
)
KERNELS, HEADROOM, SLOW_MS, SLOW_SECONDS_MAX = (
    64,
    2.5,
    2000,
    6,
)  # docs/splitting.md has a split done in a second and a half
os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[:4])
cpu = lambda process: time.clock_gettime(~process.pid << 3 | 2)


def get(c, path):
    r = c.req("GET", path)
    assert r[0] == 200, r
    return r[1]


def throttle(process, cores, done):
    then, used, credit, runs = time.monotonic(), cpu(process), 0, True
    while not done.wait(0.002):
        now, total = time.monotonic(), cpu(process)
        credit = min(0.005, credit + (now - then) * cores - (total - used))
        then, used = now, total
        if runs != (credit > 0):
            runs = not runs
            process.send_signal(signal.SIGCONT if runs else signal.SIGSTOP)
    process.send_signal(signal.SIGCONT)


def watch(c, firm, home, seen, done):
    began = time.time()
    while not done.wait(1):
        traffic, state = (
            c.req("GET", f"/v1/kernels/{home}/traffic?most=3"),
            c.req("GET", f"/v1/state/firm/{firm}?most=1"),
        )
        if traffic[0] == 200:
            seen["backlog"] = max([seen["backlog"], *(it["backlog"] for it in traffic[1]["vats"])])
        if state[0] != 200:
            continue
        if state[1].get("branches"):
            seen.setdefault("split", round(time.time() - began))
        seen["probes"].update(
            round(int(ms) / 1000 - began, 1)
            for ms in re.findall(r'"probed_ms": (\d+)', json.dumps(state[1]))
        )


def trade(rate, seconds, by_hand, cores=None):
    """Trades on a fresh cluster, and gives the generator's report. With `cores`, the largest firm's kernel has no more than that."""
    c = Cluster(f"target/bugs/cold-start-{BASE}", nodes=1, kernels=KERNELS, base=BASE)
    c.start()
    assert c.ready()
    c.deploy()
    options = f"--firms 30000 --contracts 100000 --skew clearing --settle-only --seed 1 --timeout-ms 5000 --json --rate {rate} --seconds {seconds}"
    load = subprocess.Popen(
        [LOAD, "load", "--url", c.url(), *options.split()],
        stdout=subprocess.PIPE,
        stderr=subprocess.PIPE,
        text=True,
    )
    until = lambda pattern: next(line for line in load.stderr if re.search(pattern, line))
    done, seen, threads = threading.Event(), {"backlog": 0, "probes": set()}, []
    try:
        until("opening firms.* in ")
        load.send_signal(signal.SIGSTOP)
        prefix = re.search(r"firm/(\w{8})-", json.dumps(get(c, "/v1/kernels/0/traffic")))[1]
        firm = f"{prefix}-f0"
        home = get(c, f"/v1/route/firm/{firm}")["kernel"]
        if cores:
            assert c.crank("policy", "--balance", "false")[0] == 0
            c.start(2)
            assert c.ready()
            end = time.time() + 25
            while (it := c.kernel(home))["leader"] != 2 or it["wanted"] != [2] or it.get("leaving"):
                assert time.time() < end, it
                c.req("POST", f"/v1/kernels/{home}/move", {"from": 1, "to": 2})
                time.sleep(0.3)
            threads = [
                threading.Thread(target=throttle, args=(c.p[2], cores, done)),
                threading.Thread(target=watch, args=(c, firm, home, seen, done)),
            ]
        if by_hand:
            for n in range(5):
                assert c.req("POST", f"/v1/actors/firm/{prefix}-f{n}/split", "null")[0] == 200
            time.sleep(3)
        load.send_signal(signal.SIGCONT)
        until("^trading")
        before = cpu(c.p[1])
        for it in threads:
            it.start()
        until(rf"^ *{seconds} s |^waiting|^checking")
        seen["cpu_s"] = cpu(c.p[1]) - before
        done.set()
        report = json.loads(load.communicate(timeout=60)[0])
        assert not report["wrong"], report["findings"]
        return {**report, **seen}
    finally:
        done.set()
        [it.join() for it in threads if it.is_alive()]
        load.kill()
        load.wait()
        c.stop()
        shutil.rmtree(c.dir, ignore_errors=True)


def show(name, report):
    slow = sum(it["p99_ms"] > SLOW_MS for it in report["seconds"])
    lost = report["refused"] + report["unknown"]
    print(
        f"{name}: p99 {report['p99_ms']:.0f} ms, over {SLOW_MS} ms in {slow} of {len(report['seconds'])} seconds; {report['attempts_refused']} attempts refused, "
        f"{lost} trades given up; up to {report['backlog']} messages waited at the home"
    )
    print(
        f"  probes seen open began at seconds {sorted(report['probes'])}; first seen split at second {report.get('split', 'NEVER')}"
    )
    print(
        "  thousands settled each second:",
        *(round(it["settled"] / 1000) for it in report["seconds"]),
        flush=True,
    )
    return slow, lost


def main():
    most = trade(0, 5, by_hand=True)
    rate = round(
        min(most["settled_per_s"] * 0.55, 25_000)
    )  # a faster machine gives the small node less, since the quotas are fixed
    cores = HEADROOM * rate * most["cpu_s"] / most["settled"] / KERNELS
    print(
        f"this machine settles {most['settled_per_s']:.0f} a second; offering {rate}, with {cores:.3f} cores for the largest firm's kernel",
        flush=True,
    )
    assert show("split by hand", trade(rate, 12, by_hand=True, cores=cores)) == (0, 0), (
        "even the split firm cannot carry this load here"
    )
    slow, lost = show("cold", trade(rate, 40, by_hand=False, cores=cores))
    if slow <= SLOW_SECONDS_MAX:
        return 0, f"OK: the cold start had {slow} slow seconds"
    return (
        1,
        f"BUG: a load that the split firm carries had {slow} slow seconds and {lost} trades given up when it began cold",
    )


try:
    code, words = main()
except BaseException as error:
    traceback.print_exc()
    code, words = 2, f"SET-UP FAILED: {error!r}"
print(words)
sys.exit(code)
