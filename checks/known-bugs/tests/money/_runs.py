"""Ledgers on two kernels, of which kernel 1 can be made to lose its last batches."""

from typing import Any

from kit import *

SOURCE = """
use std::time::Duration;
use crankworks::{Context, Leg, Result, join_all};

#[crankworks::state]
#[derive(Default)]
pub struct Ledger { cash: i64, paid: u64, is_stopped: bool }

#[crankworks::actor(split, moved_by(Ledger))]
impl Ledger {
    #[public] fn add(&mut self, cash: i64) { self.cash += cash; }
    #[public] fn stop(&mut self) { self.is_stopped = true; }
    #[public] fn fund(&mut self, ctx: Context<Self>, gold: u64) -> Result<()> { ctx.escrow().deposit([("gold", gold)]) }
    #[view] fn fee(&self) -> i64 { 5 }
    #[view] fn books(&self, ctx: Context<Self>) -> (i64, u64, u64) { (self.cash, self.paid, ctx.escrow().total("gold")) }

    /// A standing order, which pays 1 to each payee every two seconds.
    #[public]
    fn tick(&mut self, ctx: Context<Self>, payees: Vec<String>) {
        if self.is_stopped { return }
        for payee in &payees {
            self.cash -= 1;
            ctx.actor::<Ledger>(payee).take((1, ctx.now_ms())).send();
        }
        ctx.after(Duration::from_secs(2), |me| me.tick(payees));
    }
    #[internal] fn take(&mut self, dated: (i64, u64)) { self.cash += dated.0; }

    /// Has each member pay its dues to a club, in one of three ways.
    #[public]
    #[overlapping]
    async fn collect(ctx: Context<Self>, it: (Vec<String>, String, String)) -> Result<()> {
        let calls = it.0.iter().map(|member| ctx.actor::<Ledger>(member).pay((it.1.clone(), it.2.clone())));
        join_all(calls).await.into_iter().collect()
    }

    /// Has one member pay, and then gives it a bonus of 1, or none.
    #[public]
    #[overlapping]
    async fn collect_and_thank(ctx: Context<Self>, it: (String, String, bool)) -> Result<()> {
        let member = ctx.actor::<Ledger>(&it.0);
        member.pay((it.1, "call".into())).await?;
        if it.2 { member.add(1).await? }
        Ok(())
    }

    #[internal]
    #[overlapping]
    async fn pay(ctx: Context<Self>, it: (String, String)) -> Result<()> {
        ctx.sleep(Duration::from_secs(8)).await;
        let club = ctx.actor::<Ledger>(&it.0);
        match it.1.as_str() {
            "view" => { let fee = club.fee().await?; ctx.with(|it| it.cash -= fee)? }
            "call" => { ctx.with(|it| it.cash -= 5)?; club.add(5).await? }
            _ => { ctx.transfer([Leg::new::<Ledger>(&ctx.id(), &it.0, "gold", 5)]).await?; }
        }
        ctx.with(|it| it.paid += 1)
    }
}

crankworks::app!("runs": Ledger);
"""

Json = dict[str, Any]


class Ledgers(Live):
    def __init__(s, name: str, *extra: str) -> None:
        app = built("runs", SOURCE, crank="target/release/crank")
        super().__init__(
            f"{name}-{time.time_ns()}", app, nodes=6, kernels=2, extra=["--nodes", "6", *extra]
        )
        nodes = s.req("GET", "/v1/cluster")[1]["nodes"]
        process = {it["id"]: int(it["url"].rsplit(":", 1)[1]) - s.base for it in nodes}
        kept, doomed = ([process[it] for it in s.kernel(k)["wanted"]] for k in (0, 1))
        assert not set(kept) & set(doomed), (kept, doomed)
        *s.wiped, s.survivor = sorted(doomed)
        s.probe = s.on("ledger", 1, "probe")

    def stop_the_survivor(s) -> None:
        """Kernel 1 will lose all that it does from now on."""
        time.sleep(3)
        s.stop(s.survivor)
        assert until(lambda: s.call(f"ledger/{s.probe}/add", 0)[0] == 200, 30)

    def lose_the_rest(s) -> None:
        time.sleep(1)
        s.stop(*s.wiped)
        for n in s.wiped:
            shutil.rmtree(f"{s.dir}/n{n}")
        s.start(s.survivor, *s.wiped)
        assert until(lambda: s.crank("vouch", "--kernel", "1", "--accept-loss")[0] == 0, 90)
        assert s.ready()
        assert until(lambda: s.call(f"ledger/{s.probe}/add", 0)[0] == 200, 60)
        time.sleep(2)

    def books(s, *ledgers: str) -> list[list[int]]:
        return [s.read(f"ledger/{it}/books") for it in ledgers]

    def listed(s, kind: str = "stalled") -> dict[str, Json]:
        return {
            f"{k}:{it['number']}": it
            for k in (0, 1)
            for it in s.req("GET", f"/v1/kernels/{k}/{kind}")[1][kind.replace("-", "_")]
        }

    def show_all(s) -> None:
        for kind in ("stalled", "dead-letters"):
            for name, it in s.listed(kind).items():
                call = it["invocation"] or {}
                print(
                    " ",
                    kind,
                    name,
                    call.get("id"),
                    call.get("method"),
                    str(call.get("args"))[:90],
                    it["detail"][:110],
                    flush=True,
                )

    def call_again(s, name: str, incident: Json, *more: str) -> tuple[int, str]:
        call = incident["invocation"]
        said = s.crank(
            "incidents",
            "call",
            name,
            f"ledger/{call['id']}",
            call["method"],
            json.dumps(call["args"]),
            "--accept-repeat",
            *more,
        )
        print(f"repair of {name}: {said}"[:200], flush=True)
        return said

    def settle(s) -> None:
        time.sleep(1)
        assert until(lambda: s.req("GET", "/v1/tasks")[1].get("tasks") == [], 60)
        time.sleep(1)

    def saying(s, words: str, method: str) -> list[tuple[str, Json]]:
        listed = s.listed().items()
        return [
            it
            for it in listed
            if words in it[1]["detail"] and it[1]["invocation"]["method"] == method
        ]

    def lose_the_end_of(s, method: str, args: list[Any]) -> None:
        """Runs a request from kernel 0 to its end. Kernel 1 then goes back to where its members slept."""
        path = f"ledger/{s.on('ledger', 0, 'boss')}/{method}"
        assert s.call(path, args, headers={"Prefer": "respond-async"})[0] == 202
        s.stop_the_survivor()
        s.settle()
        s.lose_the_rest()
        s.settle()
