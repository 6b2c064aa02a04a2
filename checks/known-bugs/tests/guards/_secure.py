"""A secure cluster of real nodes, with default limits, and a watch on their memory."""

from kit import *
import resource, socket, ssl, struct
from urllib.parse import quote

resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)


def run(*args):
    r = subprocess.run([BIN, *args], capture_output=True, text=True)
    assert r.returncode == 0, r.stderr
    return r.stdout.strip()


class Secure(Cluster):
    def __init__(s, name, app=None, extra=(), **more):
        super().__init__(f"target/bugs/{name}", base=18100, **more)
        clusters.append(s)
        s.keys = f"{s.dir}/keys"
        run("authority", "new", s.keys)
        s.extra = ["--join-secret", f"{s.keys}/join.secret", "--auto-init", *extra]
        # Each thread reserves address space, which a cap by RLIMIT_DATA would count.
        if "--run-threads" not in extra:
            s.extra += ["--run-threads", "2", "--io-threads", "2"]
        s.admin, s.contexts = s.token("admin", role="admin"), {}
        s.start()
        assert s.ready(), "the cluster did not start"
        if app:
            s.deploy(app)

    def token(s, principal, *scopes, role="client", flags=()):
        return run(
            "token",
            "new",
            "--authority",
            s.keys,
            "--principal",
            principal,
            "--role",
            role,
            *[x for it in scopes for x in ("--scope", it)],
            *flags,
        )

    def tls(s, protocol="http/1.1"):
        if protocol not in s.contexts:
            context = ssl.create_default_context(cafile=f"{s.keys}/ca.pem")
            context.set_alpn_protocols([protocol])
            s.contexts[protocol] = context
        return s.contexts[protocol]

    def connection(s, n=1, timeout=15):
        return http.client.HTTPSConnection("127.0.0.1", s.port(n), timeout=timeout, context=s.tls())

    def socket(s, n=1, protocol="http/1.1", buffer=None):
        plain = socket.socket()
        plain.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        if buffer:
            plain.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, buffer)
        plain.connect(("127.0.0.1", s.port(n)))
        return s.tls(protocol).wrap_socket(plain, server_hostname="127.0.0.1")

    def req(s, method, path, body=None, n=1, headers={}, timeout=15, token=None, over=None):
        try:
            c = over or s.connection(n, timeout)
            if isinstance(body, (dict, list)):
                body = json.dumps(body)
            c.request(
                method, path, body, {"Authorization": f"Bearer {token or s.admin}", **headers}
            )
            r = c.getresponse()
            t = r.read().decode(errors="replace")
            over or c.close()
            try:
                return r.status, json.loads(t)
            except ValueError:
                return r.status, t
        except (OSError, http.client.HTTPException) as e:
            over and over.close()
            return 0, repr(e)

    call, must, read, on = Live.call, Live.must, Live.read, Live.on

    def many(s, lines, **more):
        """One /v1/batch, of lines whose answers are small."""
        status, text = s.req(
            "POST", "/v1/batch", "".join(json.dumps(it) + "\n" for it in lines), timeout=60, **more
        )
        return (
            []
            if status != 200
            else [text]
            if isinstance(text, dict)
            else [json.loads(it) for it in text.splitlines()]
        )

    def all_of(s, lines, step=2000, **more):
        """Sends each line until it is taken."""
        lines = list(lines)
        stop = time.time() + 150
        while lines:
            part, lines = lines[:step], lines[step:]
            answers = s.many(part, **more)
            assert len(answers) == len(part) and time.time() < stop, answers[:1]
            again = [part[it["index"]] for it in answers if it["status"] in (429, 503)]
            lines += again
            again and time.sleep(0.1)
            assert all(it["status"] in (200, 202, 429, 503) for it in answers), [
                it for it in answers if it["status"] not in (200, 202, 429, 503)
            ][:1]

    def mib(s, n=1, field="VmRSS"):
        try:
            return (
                int(open(f"/proc/{s.p[n].pid}/status").read().split(field + ":")[1].split()[0])
                >> 10
            )
        except (OSError, IndexError, KeyError):
            return 0

    def alive(s):
        return [n for n, p in s.p.items() if p.poll() is None]

    def last_words(s, n=1, most=2):
        return [
            it[:220]
            for it in open(f"{s.dir}/n{n}.log", errors="replace").read().splitlines()
            if " INFO " not in it and not it.startswith((" ", "note", "stack"))
        ][-most:]

    def guard_memory(s, most):
        """Ends the script if a node passes so many MiB."""

        def watch():
            while True:
                for n in list(s.p):
                    if s.mib(n) > most:
                        end(2, f"node {n} passed {most} MiB, and was stopped")
                time.sleep(0.05)

        threading.Thread(target=watch, daemon=True).start()


class Http2:
    """Just enough of HTTP/2 to keep many GETs open on one connection."""

    def __init__(s, cluster, token, n=1, window=(1 << 31) - 1):
        import hpack

        s.socket, s.token, s.next, s.decoder, s.statuses, s.open = (
            cluster.socket(n, "h2"),
            token,
            1,
            hpack.Decoder(),
            {},
            0,
        )
        s.socket.sendall(
            b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n"
            + s.frame(4, 0, 0, struct.pack(">HI", 4, window))
            + s.frame(8, 0, 0, struct.pack(">I", 1 << 30))
        )
        s.input, s.taken = s.socket.makefile("rb"), 0

    def frame(s, kind, flags, stream, body):
        return struct.pack(">I", len(body))[1:] + struct.pack(">BBI", kind, flags, stream) + body

    def get(s, path, count=1):
        import hpack

        if getattr(s, "path", None) != path:
            fields = [
                (":method", "GET"),
                (":scheme", "https"),
                (":authority", "127.0.0.1"),
                (":path", path),
                ("authorization", f"Bearer {s.token}"),
            ]
            s.path, s.head = (
                path,
                hpack.Encoder().encode(
                    [hpack.NeverIndexedHeaderTuple(*it) for it in fields], huffman=False
                ),
            )
        s.socket.sendall(b"".join(s.frame(1, 5, s.next + 2 * i, s.head) for i in range(count)))
        s.next += 2 * count
        s.open += count

    def answer(s):
        """Reads until one more answer is complete."""
        while True:
            head = s.input.read(9)
            if len(head) < 9:
                raise OSError("closed")
            kind, flags, body = head[3], head[4], s.input.read(int.from_bytes(head[:3], "big"))
            if kind in (4, 6) and not flags & 1:
                s.socket.sendall(s.frame(kind, 1, 0, body if kind == 6 else b""))
            if kind == 1:
                s.status = int(dict(s.decoder.decode(body))[":status"])
                s.statuses[s.status] = s.statuses.get(s.status, 0) + 1
            if kind == 0:
                s.taken += len(body)
            if s.taken > 1 << 26:
                s.socket.sendall(s.frame(8, 0, 0, struct.pack(">I", s.taken)))
                s.taken = 0
            if kind == 3 or kind in (0, 1) and flags & 1:
                s.open -= 1
                return


class Asker(threading.Thread):
    """Keeps so many GETs open, and reads every answer at once."""

    def __init__(s, cluster, token, path, count, n=1, rate=None):
        super().__init__(daemon=True)
        s.link, s.path, s.count, s.goes_on, s.rate = (
            Http2(cluster, token, n),
            path,
            count,
            True,
            rate,
        )
        s.start()

    def run(s):
        try:
            s.link.get(s.path, s.count)
            began, sent = time.time(), 0
            while s.link.open:
                s.link.answer()
                sent += 1
                if s.rate and s.goes_on:
                    time.sleep(max(0, began + sent / s.rate - time.time()))
                if s.goes_on and s.link.status != 401:
                    s.link.get(s.path)
        except OSError:
            pass


def statuses(askers):
    all = {}
    for it in askers:
        for status, count in list(it.link.statuses.items()):
            all[status] = all.get(status, 0) + count
    return all


def guarded():
    return built(
        "guarded",
        open(os.path.join(os.path.dirname(os.path.abspath(__file__)), "_guarded.rs")).read(),
    )


class Victim(threading.Thread):
    """Another principal, which makes ten small calls a second, and notes each one's status and time."""

    def __init__(s, cluster, path, args=None, n=1):
        super().__init__(daemon=True)
        s.c, s.call, s.seen, s.goes_on = cluster, (path, args), [], True
        s.more = dict(token=cluster.token("exchange", "*/*/*"), over=cluster.connection(n, 30))
        s.start()

    def run(s):
        while s.goes_on:
            began = time.time()
            status, answer = s.c.call(*s.call, **s.more)
            s.seen.append((status, time.time() - began, answer))
            time.sleep(0.1)

    def stop(s):
        s.goes_on = False
        s.join()
        times = sorted(it[1] for it in s.seen)
        bad = [it for it in s.seen if it[0] != 200]
        s.failed, s.median, s.slowest = len(bad), times[len(times) // 2], times[-1]
        first = (
            f" (first: {bad[0][0]} {bad[0][2].get('detail') if isinstance(bad[0][2], dict) else bad[0][2]})"
            if bad
            else ""
        )
        return f"{len(s.seen) - len(bad)} of another principal's calls succeeded and {len(bad)} did not{first}; median {s.median * 1000:.0f} ms, slowest {s.slowest * 1000:.0f} ms"
