"""What the scripts about clients share: the two clients, a small app, nginx, and a relay that can drop bytes."""

from kit import *
import socket

sys.path.insert(0, "clients/python/src")
import crankworks

COUNTER = """
use std::time::Duration;
use crankworks::{Context, Result, ensure};
#[crankworks::state]
#[derive(Default)]
pub struct Counter { n: u64 }
#[crankworks::data]
pub struct Nap { ms: u64, fail: bool }
#[crankworks::actor]
impl Counter {
    #[public] fn add(&mut self, ctx: Context<Self>, n: u64) -> u64 { self.n += n; ctx.emit("added", &self.n); self.n }
    #[public] fn note(&mut self, text: String) -> u64 { self.n += 1; text.len() as u64 }
    #[view] fn n(&self) -> u64 { self.n }
    #[view] fn len(&self, names: Vec<String>) -> u64 { names.len() as u64 }
    #[view] fn ratio(&self, of: (f64, f64)) -> Option<f64> { Some(of.0 / of.1) }
    #[view] fn pairs(&self) -> std::collections::BTreeMap<(u8, u8), u8> { [((1, 2), 3)].into() }
    #[public] #[overlapping]
    async fn nap(ctx: Context<Self>, nap: Nap) -> Result<u64> {
        ctx.sleep(Duration::from_millis(nap.ms)).await;
        ensure!(!nap.fail, "it was told to fail");
        ctx.with(|it| { it.n += 1; it.n })
    }
}
crankworks::app!("tally": Counter);
"""


def counter():
    return built("tally", COUNTER)


def typescript(source, *arguments, timeout=170):
    """Runs a module that has `Client` and `CrankError`, and gives the JSON of its last line."""
    if not os.path.exists("target/bugs/ts-client/index.js"):
        if not os.path.isdir("clients/typescript/node_modules"):
            subprocess.run(["npm", "ci"], cwd="clients/typescript", check=True, capture_output=True)
        subprocess.run(
            ["npx", "tsc", "--outDir", os.path.abspath("target/bugs/ts-client")],
            cwd="clients/typescript",
            check=True,
        )
        open("target/bugs/ts-client/package.json", "w").write('{"type": "module"}')
    file = f"target/bugs/ts-client/run-{hashlib.sha256(source.encode()).hexdigest()[:8]}-{threading.get_ident()}.js"
    open(file, "w").write(
        'import { Client, CrankError, newKey } from "./index.js";\nconst argv = process.argv.slice(2);\n'
        + source
    )
    ran = subprocess.run(
        ["node", file, *map(str, arguments)], capture_output=True, text=True, timeout=timeout
    )
    assert ran.returncode == 0, ran.stderr[-3000:]
    return json.loads(ran.stdout.splitlines()[-1])


def nginx(http, name="nginx"):
    import grp, pwd

    at = os.path.abspath(f"target/bugs/{name}")
    os.makedirs(at, exist_ok=True)
    folders = "".join(
        f"{it}_temp_path {at}/{it}; " for it in ("client_body", "proxy", "fastcgi", "uwsgi", "scgi")
    )
    open(f"{at}/conf", "w").write(
        f"user {pwd.getpwuid(os.getuid())[0]} {grp.getgrgid(os.getgid())[0]}; daemon off; master_process off; "
        f"pid {at}/pid; error_log stderr; events {{ worker_connections 4096; }} http {{ access_log off; {folders} {http} }}"
    )
    p = subprocess.Popen(
        ["nginx", "-e", "stderr", "-c", f"{at}/conf"], stderr=open(f"{at}/log", "w")
    )
    time.sleep(1)
    assert p.poll() is None, open(f"{at}/log").read()
    return stop_at_end(p, at)


def stop_at_end(process, folder):
    """Has `end` stop a process."""
    clusters.append(
        type(
            "Process", (), {"dir": folder, "stop": lambda _: (process.terminate(), process.wait())}
        )()
    )
    return process


def spawn(work, *arguments):
    thread = threading.Thread(target=work, args=arguments, daemon=True)
    thread.start()
    return thread


class Relay:
    """Forwards a port. While `silent`, bytes vanish, and a connection that has lost any is closed afterwards."""

    def __init__(s, port, to):
        s.port, s.to, s.silent = port, to, False
        s.url = f"http://127.0.0.1:{port}"
        spawn(s.accept, socket.create_server(("127.0.0.1", port), backlog=1024))

    def accept(s, server):
        while True:
            near = server.accept()[0]
            try:
                far = socket.create_connection(("127.0.0.1", s.to))
            except OSError:
                near.close()
                continue
            for it in near, far:
                it.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            spawn(s.pump, near, far, False)
            spawn(s.pump, far, near, True)

    def passes(s, data, is_answer):
        return True

    def pump(s, source, sink, is_answer):
        lossy = False
        try:
            while data := source.recv(1 << 16):
                if s.silent:
                    lossy = True
                elif lossy or not s.passes(data, is_answer):
                    break
                else:
                    sink.sendall(data)
        except OSError:
            pass
        for it in source, sink:
            try:
                it.shutdown(socket.SHUT_RDWR)
            except OSError:
                pass
        source.close()


class Cuttable(Live):
    """A cluster whose nodes dial each other through relays."""

    def start(s, *nodes):
        every = range(1, s.n + 1)
        if not hasattr(s, "links"):
            s.links, s.flags = (
                {
                    (a, b): Relay(s.base + 100 + 10 * a + b, s.base + 10 + b)
                    for a in every
                    for b in every
                    if a != b
                },
                s.extra,
            )
        for a in nodes or every:
            s.extra = [
                *s.flags,
                "--via",
                ",".join(
                    f"127.0.0.1:{s.base + 10 + b}=127.0.0.1:{s.links[a, b].port}"
                    for b in every
                    if b != a
                ),
            ]
            super().start(a)

    def cut(s, node):
        for pair, link in s.links.items():
            link.silent = node in pair
