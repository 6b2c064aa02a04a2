#!/usr/bin/env python3
"""Offered three times what it can settle for 20 s, a cluster answers in time only a fraction of what it can, leaves a third of the attempts unanswered instead of refused,
and hands leaderships round. Needs 8 cores: the nodes get six, and the generator its own two. Mark (bench/README.md): 80% of peak is settled meanwhile."""

from lib import *
import re, sys, threading


def end(code, words):
    print(words, flush=True)
    sys.exit(code)


def need(holds, what):
    if not holds:
        end(2, f"SET-UP FAILED: {what}")


cores = sorted(os.sched_getaffinity(0))
cut = len(cores) * 3 // 4


def run(*how):
    os.sched_setaffinity(0, cores[:cut])
    c = Cluster(
        "target/bugs/overload", nodes=3, kernels=64, base=20800, extra=["--run-threads", "2"]
    )
    c.start()
    os.sched_setaffinity(0, cores[cut:])
    need(c.ready(), "no cluster")
    c.deploy()
    counts = []

    def count():
        while c.p:
            found = re.findall(
                r"^crank_deliveries_total (\d+)",
                "".join(c.req("GET", "/metrics", n=n)[1] for n in (1, 2, 3)),
                re.M,
            )
            if len(found) == 3:
                counts.append((time.time(), sum(map(int, found))))
            time.sleep(0.5)

    threading.Thread(target=count, daemon=True).start()
    out = subprocess.run(
        [
            os.path.dirname(BIN) + "/tidewater",
            "load",
            "--url",
            ",".join(map(c.url, (1, 2, 3))),
            "--json",
            "--quiet",
            "--threads",
            "2",
            "--firms",
            "10000",
            "--contracts",
            "50000",
            "--skew",
            os.environ.get("SKEW", "uniform"),
            "--timeout-ms",
            "5000",
            *map(str, how),
        ],
        capture_output=True,
        text=True,
        timeout=280,
    ).stdout
    text = "".join(c.req("GET", "/metrics", n=n)[1] for n in (1, 2, 3))
    c.stop()
    report = json.loads(out)
    need("seconds" in report, out)
    print(
        how,
        {
            k: report[k]
            for k in (
                "ok",
                "findings",
                "settled_per_s",
                "p50_ms",
                "attempts_refused",
                "attempts_unknown",
                "longest_kernel_gap_ms",
            )
        },
        {
            k: sum(map(int, re.findall(rf'kind="{k}"}} (\d+)', text)))
            for k in ("too_slow", "forwarded_again", "stream_resent")
        },
        [it["settled"] for it in report["seconds"]],
        flush=True,
    )
    start, length = report["started_at_ms"] / 1000, len(report["seconds"])
    (t0, d0), (t1, d1) = (
        min(counts, key=lambda it: abs(it[0] - start - at)) for at in (length / 2, length)
    )
    print(
        f"  by the nodes' own count, {(d1 - d0) / max(t1 - t0, 0.1):.0f} deliveries a second in the second half",
        flush=True,
    )
    return report


full = run("--rate", 0, "--in-flight", 8192, "--warmup", 3, "--seconds", 8)
over = run("--rate", round(3 * full["offered_per_s"]), "--seconds", 20)
share = sum(it["settled"] for it in over["seconds"][10:]) / 10 / full["settled_per_s"]
end(
    1, f"BUG: in its last 10 s the overloaded cluster settled {share:.0%} of what it can"
) if share < 0.8 else end(0, f"OK: {share:.0%}")
