"""Clusters of either release, and the operator's commands. Everything lies in target/bugs."""

from kit import *
import http.server, random, uuid

NEW, OLD = os.path.abspath(BIN), os.path.abspath("target/release/crank-format-5")
OLD_APP = "target/apps/format-5/tidewater.wasm"


def place(name):
    return os.path.abspath(f"target/bugs/{name}")


def run(*words, timeout=200):
    r = subprocess.run(list(map(str, words)), capture_output=True, text=True, timeout=timeout)
    return r.returncode, (r.stdout + r.stderr).strip()


def passes(*words, **more):
    code, said = run(*words, **more)
    assert code == 0, (words, said)
    return said


def uuid7(ahead_s=0):
    return str(
        uuid.UUID(
            int=int((time.time() + ahead_s) * 1000) << 80
            | 7 << 76
            | random.getrandbits(12) << 64
            | 2 << 62
            | random.getrandbits(62)
        )
    )


class Nodes(Live):
    zones = 0

    def __init__(s, name, program=NEW, base=18100, **options):
        Cluster.__init__(s, place(name), base=base, **options)
        s.program = program
        clusters.append(s)

    def start(s, *nodes):
        seeds = ",".join(f"127.0.0.1:{s.base + 10 + i}" for i in range(1, s.n + 1))
        for n in nodes or range(1, s.n + 1):
            s.p[n] = subprocess.Popen(
                [
                    s.program,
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
                    *([f"--zone=z{n % s.zones}"] if s.zones else []),
                ],
                stderr=open(f"{s.dir}/n{n}.log", "a"),
                stdout=subprocess.DEVNULL,
                env={**os.environ, "CRANK_AUTO_INIT": "true", **(s.env or {})},
            )
        return s

    def serves(s, limit=60):
        """Whether all of its nodes become ready. It gives up as soon as one has exited."""

        def look():
            return "exited" if any(p.poll() is not None for p in s.p.values()) else s.ready(0.3)

        return until(look, limit) is True

    def up(s, *apps):
        s.start()
        assert s.serves(), s.log()
        for app in apps:
            s.deploy(app)
        return s

    def log(s, n=1, lines=6):
        return "".join(open(f"{s.dir}/n{n}.log").readlines()[-lines:]).strip()

    def crank(s, *words, **more):
        return run(s.program, *words, "--url", s.url(min(s.p)), **more)

    def do(s, *words, **more):
        return passes(s.program, *words, "--url", s.url(min(s.p)), **more)

    def upgrade(s, name, *flags, lost=(), extra=(), meanwhile=lambda steps, exchange: None):
        """The manual's procedure for separate machines. Gives the new cluster, not started, the worst status, and what the cluster's step said."""
        new, exchange = (
            Nodes(name, base=s.base, nodes=s.n, kernels=s.k, extra=extra),
            place(name + "-exchange"),
        )
        shutil.rmtree(exchange, ignore_errors=True)
        folders = lambda n: (
            ["--lost", str(n), "--host", "127.0.0.1"]
            if n in lost
            else [f"{s.dir}/n{n}", f"{new.dir}/n{n}"]
        )
        steps = [
            subprocess.Popen(
                [NEW, "upgrade", "node", "--exchange", exchange, *folders(n)],
                stdout=subprocess.PIPE,
                stderr=subprocess.STDOUT,
                text=True,
            )
            for n in range(1, s.n + 1)
        ]
        threading.Thread(target=meanwhile, args=(steps, exchange), daemon=True).start()
        code, said = run(NEW, "upgrade", "cluster", "--exchange", exchange, *flags)
        for step in steps:
            words = step.communicate(timeout=120)[0]
            if step.returncode and not code:
                code, said = step.returncode, words
        shutil.rmtree(exchange, ignore_errors=True)
        return new, code, said

    def upgraded(s, *words, **more):
        new, code, said = s.upgrade(*words, **more)
        assert code == 0, said
        return new


def payments(port=18999):
    """A server that notes the path and the key of each POST."""
    got = []

    class Handler(http.server.BaseHTTPRequestHandler):
        def do_POST(s):
            got.append((s.path, s.headers["Idempotency-Key"]))
            s.send_response(200)
            s.send_header("Content-Length", "0")
            s.end_headers()

        def log_message(*_):
            pass

    threading.Thread(
        target=http.server.ThreadingHTTPServer(("127.0.0.1", port), Handler).serve_forever,
        daemon=True,
    ).start()
    return got


def lose_batches(c, work):
    """On 6 nodes with 2 kernels: kernel 0 loses two disks, and its third goes back to before `work`. It is then recovered by force."""
    assert sorted(c.kernel(0)["wanted"]) == [1, 2, 3]
    time.sleep(1)
    c.stop(1, sig=signal.SIGTERM)
    shutil.copytree(f"{c.dir}/n1", f"{c.dir}/old")
    c.start(1)
    assert c.ready()
    work()
    time.sleep(1)
    c.stop(1, 2, 3)
    for n in 1, 2, 3:
        shutil.rmtree(f"{c.dir}/n{n}")
    shutil.move(f"{c.dir}/old", f"{c.dir}/n1")
    c.start(1, 2, 3)
    time.sleep(8)
    assert until(lambda: c.crank("vouch", "--kernel", "0", "--accept-loss")[0] == 0, 40)
