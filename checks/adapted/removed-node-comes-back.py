#!/usr/bin/env python3
"""Whoever has a removed node's disk can put that node back into the cluster, and undo revocations, through any node that was down during the removal.
docs/operations/security.md says that a removed node cannot speak to the others. But a node that starts takes calls by its old map, believes any
peer's news of a later map, and the control plane then takes that map over from it. The thief has only identity.pem; the join secret was replaced.
On loopback the thief must win a race of a few milliseconds, so the script starts that node up to 15 times.
If it never wins, it holds the other nodes still for the first second of one more start, as a slow link would."""
from lib import *
import resource, socket, ssl, struct, sys, threading
resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)

sys.excepthook = lambda *error: (sys.__excepthook__(*error), print("SET-UP FAILED:", error[1]), sys.exit(2))
def setup_failed(why): print("SET-UP FAILED:", why); sys.stdout.flush(); sys.exit(2)
def run(*args):
    r = subprocess.run([BIN, *args], capture_output=True, text=True)
    return r.stdout.strip() if r.returncode == 0 else setup_failed(r.stderr)

class Secure(Cluster):
    """The same cluster with TLS and tokens. Every node is a seed, and all limits are the defaults."""
    def __init__(s, dir, extra=(), **more):
        super().__init__(dir, **more); s.keys = f"{dir}/keys"
        if not os.path.exists(s.keys): run("authority", "new", s.keys)
        s.extra = ["--join-secret", f"{s.keys}/join.secret", *extra]
        s.admin = s.token("admin", "--role", "admin")
    def token(s, principal, *flags): return run("token", "new", "--authority", s.keys, "--principal", principal, *flags)
    def tls(s, protocol="http/1.1"):
        context = ssl.create_default_context(cafile=f"{s.keys}/ca.pem"); context.set_alpn_protocols([protocol]); return context
    def req(s, method, path, body=None, n=1, headers={}, timeout=15, token=None):
        try:
            c = http.client.HTTPSConnection("127.0.0.1", s.port(n), timeout=timeout, context=s.tls())
            if isinstance(body, (dict, list)): body = json.dumps(body)
            c.request(method, path, body, {"Authorization": f"Bearer {token or s.admin}", **headers})
            r = c.getresponse(); t = r.read().decode(errors="replace"); c.close()
            try: return r.status, json.loads(t)
            except ValueError: return r.status, t
        except (OSError, http.client.HTTPException) as e: return 0, str(e)
    def up(s, app=None):
        s.start()
        if not s.ready(): setup_failed("the cluster did not start")
        try: app and s.deploy(app)
        except SystemExit as why: setup_failed(why)
    def megabytes(s, n=1): return int(open(f"/proc/{s.p[n].pid}/statm").read().split()[1]) * 4096 >> 20
SECRET = bytes.fromhex("b8fe6c3923a44bbe7c01812cf721ad1cded46de9839097db7240a4a4b7b3671fcb79e64eccc0e578825ad07dccff7221b8084674f743248ee03590e6813a264c"
                       "3c2852bb91c300cb88d0658b1b532ea371644897a20df94e3819ef46a9deacd8a8fa763fe39c343ff9dcbbc7c70b4f1d8a51e04bcdb45931c89f7ec9d9787364")
def xxh3(data):                                                # of exactly 128 bytes
    word, mask, h = lambda b, at: int.from_bytes(b[at:at + 8], "little"), 2**64 - 1, 128 * 0x9E3779B185EBCA87
    for n, at in enumerate((0, 112, 16, 96, 32, 80, 48, 64)):
        product = (word(data, at) ^ word(SECRET, 16 * n)) * (word(data, at + 8) ^ word(SECRET, 16 * n + 8)); h += (product ^ product >> 64) & mask
    h &= mask; h = (h ^ h >> 37) * 0x165667919E3779F9 & mask
    return h ^ h >> 32
def frame(payload): payload = payload.ljust(128, b"\0"); return struct.pack("<IIQ", 128, 128 ^ 0xFFFFFFFF, xxh3(payload)) + payload
def number(n): return bytes([n]) if n < 128 else bytes([n & 127 | 128]) + number(n >> 7)
def text(words): return number(len(words)) + words.encode()
def take(data, at):
    n = shift = 0
    while data[at] > 127: n |= (data[at] & 127) << shift; shift += 7; at += 1
    return n | data[at] << shift, at + 1

c = Secure("target/bugs/removed-node-comes-back"); c.up()
os.makedirs(f"{c.dir}/member"); shutil.copy(f"{c.keys}/join.secret", f"{c.dir}/member")          # nodes 4 and 5 are no seeds
c.extra = ["--join-secret", f"{c.dir}/member/join.secret"]
for n in (4, 5):
    c.start(n)
    if not c.ready(): setup_failed(f"node {n} did not join")
c.req("POST", "/v1/policy", {"balance": False}); time.sleep(3)
stolen, old_admin = shutil.copy(f"{c.dir}/n4/identity.pem", f"{c.dir}/stolen.pem"), c.token("bob", "--role", "admin")
c.stop(4); c.stop(5, sig=signal.SIGTERM)
for path, body in [("/v1/nodes/4/expel", None), ("/v1/revocations", {"principal": "bob"})]:
    if not any(c.req("POST", path, body)[0] == 200 or time.sleep(1) for _ in range(20)): setup_failed(path)
run("authority", "rotate-secret", c.keys); time.sleep(3)
state = lambda: ([node["id"] for node in c.req("GET", "/v1/nodes")[1]["nodes"]], [c.req("GET", "/v1/token", n=n, token=old_admin)[0] for n in (1, 2, 3)])
print("after the removal, the nodes are %s, and the revoked admin's token gets %s" % state())

context = c.tls(); context.set_alpn_protocols([]); context.load_cert_chain(stolen)
def greet(node, charter):
    s = context.wrap_socket(socket.create_connection(("127.0.0.1", c.base + 10 + node), 5), server_hostname="node.crank.invalid")
    s.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    s.sendall(b"crank\0\6\0" + frame(b"\0" + charter + number(4) + number(1 << 62) + b"\1\1" + text("x") + b"\0" + number(node) + b"\0\1\0\0")); file = s.makefile("rb")
    hello = file.read(struct.unpack("<I", file.read(24)[8:12])[0]); at = 1 + hello[0]
    for _ in range(9): at = take(hello, at)[1]
    charter = hello[:at]; at = take(hello, at)[1]
    at = take(hello, take(hello, at)[1])[1]                    # past the incarnation's disk and start, to its boot
    return s, file, charter, take(hello, at)[0], hello[-1] == 1
*_, charter, _, is_dismissed = greet(1, text("x") + b"\1" * 9)
if not is_dismissed: setup_failed("node 1 has not heard of the removal")
later = number(1_000_000)
node_4_is_active = later + b"\0" + number(4) + text(f"127.0.0.1:{c.base + 14}") + text("https://thief") + text("") + text("1") + b"\x63\0"
NEWS = b"\2\0\2" + node_4_is_active + later + b"\3" + text("revoked/principal/bob") + b"\0"

def intrude():
    end = time.time() + 20
    while time.time() < end:
        try: s, file, _, boot, is_dismissed = greet(5, charter); break
        except (OSError, struct.error): time.sleep(.001)
    else: setup_failed("node 5 does not start")
    if is_dismissed: return
    answers = b"".join(frame(b"\4" + number((boot + n) % 2**64) + NEWS) for n in range(8))           # answers to its first questions
    try:
        s.sendall(b"!" + answers)
        for _ in range(15):                                    # adapted: also claim a later map, so that it asks the thief itself
            s.sendall(frame(b"\3\1\0" + later)); time.sleep(.05); s.sendall(answers)
    except OSError: pass
    time.sleep(.3)
shutil.copytree(f"{c.dir}/n5", f"{c.dir}/n5-as-it-was"); others = list(c.p.values())
for attempt in range(1, 17):
    if attempt == 16: [p.send_signal(signal.SIGSTOP) for p in others]; threading.Timer(1, lambda: [p.send_signal(signal.SIGCONT) for p in others]).start()
    c.start(5); intrude()
    if attempt == 16 or "thief" in str(c.req("GET", "/v1/cluster", n=5)): break
    c.stop(5); shutil.rmtree(f"{c.dir}/n5"); shutil.copytree(f"{c.dir}/n5-as-it-was", f"{c.dir}/n5")
time.sleep(8); nodes, statuses = state()
print(f"after start {attempt} of node 5, node 1 says that the nodes are {nodes}, and the revoked admin's token gets {statuses}")
is_back = not greet(1, charter)[-1]
c.stop(); shutil.rmtree(c.dir, ignore_errors=True)
print("BUG: the removed node is a member again" + ", and a revoked admin is let in" * (200 in statuses) if is_back else "OK: it stayed out")
sys.exit(int(is_back))
