"""An app whose accounts run the steps that a call lists, and ways to read feeds, keys and snapshots."""

from kit import *
import urllib.parse

RUST = r"""
use std::time::Duration;
use crankworks::{Answer, Context, Leg, LogLevel, Map, Result, bail};

/// One step. `sub` is the steps of a call, a message or a timer.
#[crankworks::data]
#[derive(Default)]
#[serde(default)]
pub struct Op { op: String, to: String, ids: Vec<String>, s: String, n: i64, ms: u64, sub: Vec<Op> }

#[crankworks::state]
#[derive(Default)]
pub struct Acct { n: i64, rows: Map<String, String> }

async fn steps(ctx: Context<Acct>, ops: Vec<Op>) -> Result<Answer<String>> {
    let (mut holds, mut out) = (Vec::new(), String::new());
    for Op { op, to, ids, s, n, ms, sub } in ops {
        let asset = if s.is_empty() { "cash".to_string() } else { s.clone() };
        let wait = Duration::from_millis(ms);
        match op.as_str() {
            "emit" => ctx.keep_on_failure(|| ctx.emit("own", &(s, "x".repeat(n as usize)))),
            "emit_to" => { let ids: Vec<&str> = ids.iter().map(|it| &**it).collect(); ctx.keep_on_failure(|| ctx.emit_to::<Acct>(&ids, "told", &(s, "x".repeat(n as usize)))) }
            "add" => ctx.with(|it| { it.n += n; ctx.undo_by(ctx.me().bump(-n)); })?,
            "put" => ctx.with(|it| it.rows.insert(&to, &s))?,
            "remove" => ctx.with(|it| it.rows.remove(&to))?,
            "deposit" => ctx.escrow().deposit([(asset, n as u64)])?,
            "apply" => ctx.escrow().apply([(asset, n)]).await?,
            "undoable" => ctx.escrow().apply_undoable([(asset, n)]).await?,
            "until" => ctx.escrow().until(ctx.now_ms() + ms).apply_undoable([(asset, n)]).await?,
            "until_hold" => holds.push(ctx.escrow().until(ctx.now_ms() + ms).hold([(asset, n)]).await?),
            "hold" => holds.push(ctx.escrow().hold([(asset, n)]).await?),
            "commit" => holds.pop().unwrap().commit_undoable().await,
            "release" => holds.pop().unwrap().release().await,
            "transfer" => {
                let legs: Vec<Leg> = ids.windows(2).map(|it| Leg::new::<Acct>(&it[0], &it[1], &asset, n as u64)).collect();
                if ms > 0 { ctx.transfer(legs).until(ctx.now_ms() + ms).await? } else { ctx.transfer(legs).await? }
            }
            "call" => { ctx.actor::<Acct>(&to).run(sub).await?; }
            "near" => { ctx.nearest::<Acct>(&to).run(sub).await?; }
            "try" => { let call = ctx.actor::<Acct>(&to).run(sub); let _ = if ms > 0 { call.timeout(wait).await } else { call.await }; }
            "timed" => { ctx.actor::<Acct>(&to).run(sub).timeout(wait).await?; }
            "send" => ctx.actor::<Acct>(&to).run(sub).send(),
            "forward" => return Ok(ctx.actor::<Acct>(&to).run(sub).forward()),
            "timer" => { ctx.after(wait, |me| me.run(sub)); }
            "sleep" => ctx.sleep(wait).await,
            "yield" => ctx.yield_now().await,
            "wait" => { ctx.wait_until(wait, |it| it.n >= n).await?; }
            "split" => ctx.escrow().split()?,
            "merge" => ctx.escrow().merge().await?,
            "destroy" => ctx.destroy(),
            "final" => ctx.point_of_no_return(),
            "log" => ctx.log(LogLevel::Info, s),
            "say" => out = s + &"y".repeat(n as usize),
            _ => bail!("failed on purpose: {s}"),
        }
    }
    Ok(Answer::Value(out))
}

#[crankworks::actor(split, moved_by(Acct))]
impl Acct {
    #[public]
    #[overlapping]
    async fn run(ctx: Context<Self>, ops: Vec<Op>) -> Result<Answer<String>> { steps(ctx, ops).await }
    #[public]
    fn bump(&mut self, n: i64) { self.n += n; }
    #[view]
    fn n(&self) -> i64 { self.n }
    #[view]
    fn cash(&self, ctx: Context<Self>) -> u64 { ctx.escrow().total("cash") }
    #[view]
    fn total(&self, ctx: Context<Self>, asset: String) -> u64 { ctx.escrow().total(&asset) }
    #[view]
    fn totals(&self, ctx: Context<Self>, asset: String) -> u64 { ctx.escrow().totals().of(&asset) }
}
crankworks::app!("acct": Acct);
"""


def app():
    return built("acct", RUST)


def O(op, **more):
    return dict(op=op, **more)


def q(text):
    return urllib.parse.quote(text, safe="")


def feed(c, id, after=None, n=1, timeout=40):
    """All of a feed so far: its status (or that of its last frame), its events and its last cursor."""
    r = c.req(
        "GET",
        f"/v1/feeds/acct/{q(id)}?follow=false" + (f"&after={q(after)}" if after else ""),
        n=n,
        timeout=timeout,
    )
    if r[0] != 200:
        return r[0], r[1], after
    events, status = [], 0
    for frame in r[1].split("\n\n"):
        f = dict(line.partition(": ")[::2] for line in frame.split("\n"))
        if f.get("event") == "error":
            return json.loads(f["data"])["status"], json.loads(f["data"]), after
        if "data" in f:
            events.append(json.loads(f["data"]))
        after = f.get("id", after)
        if frame == ": end":
            status = 200
    return status, events, after


def look_up(c, id, key, n=1):
    return c.req("GET", f"/v1/keys/acct/{q(id)}/{q(key)}", n=n)


def run(c, id, ops, key=None, n=1, headers={}, **more):
    return c.req(
        "POST",
        f"/v1/actors/acct/{q(id)}/run",
        json.dumps(ops),
        n=n,
        headers={**headers, **({"Idempotency-Key": key} if key else {})},
        **more,
    )


def close(c, n=1, close=True):
    return c.req("POST", "/v1/snapshots", {"close": close}, n=n)


def metric(c, name, n):
    return next(
        (
            float(l.split()[-1])
            for l in str(c.req("GET", "/metrics", n=n)[1]).splitlines()
            if l.startswith(name)
        ),
        None,
    )


FEW_THREADS = ["--run-threads", "2", "--node-threads", "1", "--io-threads", "1"]


def closed(c, name):
    """Runs `crank snapshot --close`. Gives its words, and the cash in its `balances`, or None if it was refused for open trades."""
    import duckdb

    folder = f"{c.dir}/{name}"
    code, said = c.crank("snapshot", folder, "--close")
    if code:
        assert "trades_open" in said, said
        return said, None
    return said, int(
        duckdb.sql(
            f"select coalesce(sum(amount), 0) from '{folder}/balances/*.parquet' where asset = 'cash'"
        ).fetchall()[0][0]
    )


class Clock:
    """The wall clock of all nodes that are started with its `env`. It needs a C compiler."""

    def __init__(s, name="clock"):
        os.makedirs("target/bugs", exist_ok=True)
        s.file = os.path.abspath(f"target/bugs/{name}")
        open(s.file, "wb").write(bytes(8))
        subprocess.run(
            ["cc", "-shared", "-fPIC", "-x", "c", "-", "-o", s.file + ".so"],
            check=True,
            text=True,
            input="""
            #include <fcntl.h>
            #include <sys/mman.h>
            #include <sys/syscall.h>
            #include <time.h>
            #include <unistd.h>
            static volatile long *ahead;
            __attribute__((constructor)) static void begin(void) { ahead = mmap(0, 8, PROT_READ, MAP_SHARED, open("%s", O_RDONLY), 0); }
            int clock_gettime(clockid_t id, struct timespec *t) { int r = syscall(SYS_clock_gettime, id, t); if (id == CLOCK_REALTIME && ahead) t->tv_sec += *ahead; return r; }"""
            % s.file,
        )
        s.env = {**os.environ, "LD_PRELOAD": s.file + ".so"}

    def set(s, seconds):
        with open(s.file, "r+b") as file:
            file.write(int(seconds).to_bytes(8, sys.byteorder, signed=True))
