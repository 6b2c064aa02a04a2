"""A cluster uses the operator's own intermediate authority, as the manual allows. When that runs out, the Python client and curl fail on
every node at once. Until then and afterwards, the metric says that 30 days are left, `crank status` is green, and no node logs a word.
`crank` itself goes on trusting the expired authority, so the operator sees a healthy cluster.

Promise: N205, N210, N151 (`CrankCertificateNotRenewed`). Takes: `crank authority new --cert --key`, and the passing of time.
Cause: `Identity::validity` in crates/trust/src/identity.rs reads only `chain[0]`, and `Authority::sign` in authority.rs issues
certificates that outlast their issuer. `from_blocks` does not look at the issuer's dates, so it also adopts one that has expired."""

from kit import *
import re, ssl

sys.path.insert(0, "clients/python/src")
sys.path.insert(0, "clients/python")
import crankworks

LIFE = 40


def sh(*words, **more):
    return subprocess.run(words, capture_output=True, text=True, **more)


def attempt(name, base, days, faked):
    c = Cluster(f"target/bugs/{name}", base=base, env={**os.environ, "CRANK_AUTO_INIT": "true"})
    clusters.append(c)
    d = c.dir
    key = [
        "-newkey",
        "ec",
        "-pkeyopt",
        "ec_paramgen_curve:P-256",
        "-nodes",
        "-addext",
        "keyUsage=critical,keyCertSign",
    ]
    sh(
        "faketime",
        "-f",
        "-2d",
        "openssl",
        "req",
        "-x509",
        *key,
        "-keyout",
        f"{d}/root.key",
        "-out",
        f"{d}/root.pem",
        "-subj",
        "/CN=Root",
        "-days",
        "3650",
        check=True,
    )
    made = time.time()
    sh(
        "faketime",
        "-f",
        faked,
        "openssl",
        "req",
        "-x509",
        *key,
        "-keyout",
        f"{d}/own.key",
        "-out",
        f"{d}/own.pem",
        "-subj",
        "/CN=Clearing",
        "-days",
        str(days),
        "-CA",
        f"{d}/root.pem",
        "-CAkey",
        f"{d}/root.key",
        check=True,
    )
    open(f"{d}/chain.pem", "w").write(open(f"{d}/own.pem").read() + open(f"{d}/root.pem").read())
    adopted = sh(
        BIN, "authority", "new", f"{d}/keys", "--cert", f"{d}/chain.pem", "--key", f"{d}/own.key"
    )
    assert adopted.returncode == 0, adopted.stderr
    token, ca = (
        sh(
            BIN,
            "token",
            "new",
            "--authority",
            f"{d}/keys",
            "--principal",
            "admin",
            "--role",
            "admin",
        ).stdout.strip(),
        f"{d}/keys/ca.pem",
    )
    c.extra = ["--join-secret", f"{d}/keys/join.secret"]
    c.start()
    urls = [f"https://127.0.0.1:{c.port(n)}" for n in (1, 2, 3)]

    def crank(*words):
        return sh(BIN, *words, "--url", urls[0], "--ca-cert", ca, "--token", token)

    assert (
        until(lambda: crank("deploy", APP).returncode == 0, 30)
        and crank("call", "firm/ada", "open", '{"cash": 1}').returncode == 0
    )

    def look(label):
        try:
            crankworks.Client(urls, token=token, ca_cert=ca, timeout_s=3).read(
                "firm", "ada", "balance"
            )
            python = "served"
        except crankworks.Error as error:
            python = str(error)[:170]
        link = http.client.HTTPSConnection(
            "127.0.0.1", c.port(1), context=ssl._create_unverified_context()
        )
        link.request("GET", "/metrics", headers={"Authorization": f"Bearer {token}"})
        left = min(
            map(
                float,
                re.findall(
                    r"^crank_\w*expires_seconds\S* (\S+)", link.getresponse().read().decode(), re.M
                ),
            )
        )
        status = crank("status")
        warned = bool(re.search("certificate|authority|expire", status.stdout + status.stderr))
        print(
            f"{label}: Python: {python}; curl exits with {sh('curl', '-s', '--cacert', ca, urls[0] + '/healthz').returncode}; "
            f"the metric has {left / 86400:.1f} days; crank status exits with {status.returncode}, and warns: {warned}",
            flush=True,
        )
        return python == "served", warned or left < 86400

    return c, look, made


c, look, _ = attempt("authority-long", 18100, 365, "-1h")
if look("control, an authority with a year left") != (True, False):
    end(2, "the control failed")
c.stop()
c, look, made = attempt("authority-short", 18200, 1, f"-{86400 - LIFE}")
served, warned = look(f"{made + LIFE - time.time():.0f} s before it runs out")
if time.time() > made + LIFE or not served:
    end(2, "the cluster did not serve in time")
if warned:
    end(0, "the operator is told that the authority runs out")
time.sleep(made + LIFE + 3 - time.time())
served, _ = look("3 s after")
end(2, "the authority did not run out") if served else end(
    1, "clients are shut out of every node, with no warning before or after"
)
