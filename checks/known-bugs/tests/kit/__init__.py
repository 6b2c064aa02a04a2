"""What these scripts share. Run them with checks/known-bugs/run, from the project's root."""

from lib import *
import hashlib, itertools, sys, threading, traceback

HERE, clusters = os.path.dirname(os.path.realpath(__file__)), []


def end(code, words):
    for c in clusters:
        c.stop()
        os.environ.get("KEEP") or shutil.rmtree(c.dir, ignore_errors=True)
    print(("OK:", "BUG:", "SET-UP FAILED:")[code], words, flush=True)
    os._exit(code)


sys.excepthook = lambda *e: (traceback.print_exception(*e), end(2, repr(e[1])))


def until(test, limit):
    stop = time.time() + limit
    while not (seen := test()) and time.time() < stop:
        time.sleep(0.2)
    return seen


def build(file, edit=lambda source: source):
    """Builds a .rs or .ts source, given by its full path or by its name in this folder."""
    name, ending = os.path.basename(file).split(".")
    return built(
        name,
        edit(open(os.path.join(HERE, file)).read()),
        "rust" if ending == "rs" else "typescript",
    )


def built(name, source, lang="rust", crank=BIN):
    """Builds a source with `crank build`. The module is kept in target/apps for as long as the source and `crank` stay the same."""
    crank = os.path.abspath(crank)
    kept = f"target/apps/{name}-{hashlib.sha256((source + crank + str(os.path.getmtime(crank))).encode()).hexdigest()[:12]}.wasm"
    if not os.path.exists(kept):
        parent = f"target/bugs/apps-{os.path.basename(crank)}-{lang}"
        folder = f"{parent}/{name}"
        os.makedirs(parent, exist_ok=True)
        if not os.path.isdir(folder):
            subprocess.run(
                [crank, "new", name, "--lang", lang], cwd=parent, check=True, capture_output=True
            )
        shutil.rmtree(f"{folder}/tests", True)
        open(f"{folder}/src/" + ("lib.rs" if lang == "rust" else "counter.ts"), "w").write(source)
        made = subprocess.run([crank, "build"], cwd=folder, capture_output=True, text=True)
        assert made.returncode == 0, print(made.stderr[-6000:])
        shutil.copy(f"{folder}/target/apps/{name}.wasm", kept)
    return kept


class Live(Cluster):
    def __init__(s, name, app, **options):
        super().__init__(f"target/bugs/{name}", base=18100, **options)
        clusters.append(s)
        s.start()
        assert s.ready()
        s.deploy(app)

    def call(s, path, args=None, **more):
        return s.req("POST", f"/v1/actors/{path}", json.dumps(args), **more)

    def must(s, path, args=None, **more):
        r = s.call(path, args, **more)
        assert r[0] == 200, (path, r)
        return r[1]["result"]

    def read(s, path, **more):
        r = s.req("GET", f"/v1/actors/{path}", **more)
        assert r[0] == 200, (path, r)
        return r[1]["result"]

    def on(s, type, kernel, stem):
        return next(
            id
            for id in (f"{stem}{i}" for i in itertools.count())
            if s.req("GET", f"/v1/route/{type}/{id}")[1]["kernel"] == kernel
        )

    def incidents(s):
        return sum(
            len(s.req("GET", f"/v1/kernels/{k}/{it}")[1][it.replace("-", "_")])
            for k in range(s.k)
            for it in ("stalled", "dead-letters")
        )

    def attempt(s, label, path, wallet, funds, args=None):
        """Funds a wallet and makes a call that is to fail. Gives its outcome, what the wallet has gained, and how many incidents it has left."""
        s.must(f"wallet/{wallet}/refund", funds)
        before, listed = s.read(f"wallet/{wallet}/cash"), s.incidents()
        r = s.call(path, wallet if args is None else args)
        time.sleep(1)
        seen = r[1].get("outcome"), s.read(f"wallet/{wallet}/cash") - before, s.incidents() - listed
        print(
            f"{label}: {r[0]} {seen[0]} ({r[1].get('detail')}); the wallet has {seen[1]:+}; {seen[2]} incidents",
            flush=True,
        )
        return seen


CLEAN = ("failed", 0, 0)
