"""Real `crank node` processes on loopback, for scripts that are run from the project's root. Ends only what it started."""

import http.client, json, os, shutil, signal, subprocess, time, atexit

BIN = os.environ.get("CRANK_BIN", "target/release/crank")
APP = os.environ.get("CRANK_APP", "target/apps/tidewater.wasm")
PROBE = os.environ.get(
    "CRANK_PROBE", "target/apps/probe.wasm"
)  # the kernel's tests build it from crates/kernel/tests/probe


class Cluster:
    def __init__(s, dir, nodes=3, kernels=1, base=8900, extra=(), fresh=True, env=None):
        s.dir, s.n, s.k, s.base, s.extra, s.p, s.env = (
            dir,
            nodes,
            kernels,
            base,
            list(extra),
            {},
            env,
        )
        if fresh:
            shutil.rmtree(dir, ignore_errors=True)
        os.makedirs(dir, exist_ok=True)
        atexit.register(s.stop)

    def port(s, n):
        return s.base + n

    def url(s, n=1):
        return f"http://127.0.0.1:{s.port(n)}"

    def start(s, *nodes):
        seeds = ",".join(f"127.0.0.1:{s.base + 10 + i}" for i in range(1, s.n + 1))
        for n in nodes or range(1, s.n + 1):
            s.p[n] = subprocess.Popen(
                [
                    BIN,
                    "node",
                    "--seeds",
                    seeds,
                    "--kernels",
                    str(s.k),
                    "--data-dir",
                    f"{s.dir}/n{n}",
                    "--http",
                    f"127.0.0.1:{s.port(n)}",
                    "--advertise",
                    f"127.0.0.1:{s.base + 10 + n}",
                    *s.extra,
                ],
                stderr=open(f"{s.dir}/n{n}.log", "a"),
                stdout=subprocess.DEVNULL,
                env=s.env,
            )

    def stop(s, *nodes, sig=signal.SIGKILL):
        for n in nodes or list(s.p):
            p = s.p.pop(n, None)
            if p:
                p.send_signal(sig)
                p.wait()

    def req(s, method, path, body=None, n=1, headers={}, timeout=15):
        try:
            c = http.client.HTTPConnection("127.0.0.1", s.port(n), timeout=timeout)
            if isinstance(body, (dict, list)):
                body = json.dumps(body)
            c.request(method, path, body, headers)
            r = c.getresponse()
            t = r.read().decode()
            try:
                return r.status, json.loads(t)
            except ValueError:
                return r.status, t
        except OSError as e:
            return 0, str(e)

    def ready(s, limit=60):
        end = time.time() + limit
        while time.time() < end:
            if all(s.req("GET", "/readyz", n=n, timeout=2)[0] == 200 for n in s.p):
                return True
            time.sleep(0.2)
        return False

    def deploy(s, app=APP):
        for _ in range(10):
            r = s.req("POST", "/v1/apps", open(app, "rb").read(), timeout=60)
            if r[0] == 200:
                return
        raise SystemExit(r)

    def kernel(s, k=0, n=1):
        return s.req("GET", "/v1/cluster", n=n)[1]["kernels"][k]

    def show(s, k=0, n=1):
        K = s.kernel(k, n)
        print("  leader", K["leader"])
        for r in K["replicas"]:
            print(
                "   ",
                {
                    x: r.get(x)
                    for x in (
                        "node",
                        "state",
                        "batch",
                        "committed",
                        "term",
                        "checkpoint",
                        "history",
                        "reason",
                    )
                },
            )

    def crank(s, *a, timeout=120):
        r = subprocess.run(
            [BIN, *a, "--url", s.url(next(iter(s.p)))],
            capture_output=True,
            text=True,
            timeout=timeout,
        )
        return r.returncode, (r.stdout + r.stderr).strip()


def brief(r):
    return r[0], (r[1].get("outcome"), r[1].get("detail"), r[1].get("result")) if isinstance(
        r[1], dict
    ) else r[1]
