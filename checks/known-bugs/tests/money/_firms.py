"""Two firms on two kernels. The payee's kernel can be made to lose its last batches."""

from typing import Any

from kit import *

SOURCE = """
use std::time::Duration;
use crankworks::{Context, Leg, Result};

#[crankworks::state]
#[derive(Default)]
pub struct Firm { is_stopped: bool }

#[crankworks::actor(split, moved_by(Firm))]
impl Firm {
    #[public]
    fn fund(&mut self, ctx: Context<Self>, cash: u64) -> Result<()> { ctx.escrow().deposit([("cash", cash)]) }

    /// Pays each invoice as soon as there is cash for it.
    #[public]
    #[overlapping]
    async fn pay(ctx: Context<Self>, invoices: Vec<(String, u64)>) -> Result<()> {
        for (to, cash) in invoices {
            ctx.transfer([Leg::new::<Firm>(&ctx.id(), &to, "cash", cash)]).until(ctx.now_ms() + 600_000).await?;
        }
        Ok(())
    }

    /// Has a firm pay a fee, waits so many seconds, and fails.
    #[public]
    #[overlapping]
    async fn order(ctx: Context<Self>, it: (String, u64)) -> Result<()> {
        ctx.actor::<Firm>(&it.0).charge().await?;
        ctx.sleep(Duration::from_secs(it.1)).await;
        crankworks::bail!("declined")
    }

    #[internal]
    #[overlapping]
    async fn charge(ctx: Context<Self>) -> Result<()> {
        ctx.escrow().apply_undoable([("cash", -5)]).await?;
        ctx.sleep(Duration::from_secs(10)).await;
        Ok(())
    }

    /// A standing order, which tries to buy from a firm every two seconds.
    #[public]
    fn tick(&mut self, ctx: Context<Self>, seller: String) {
        if self.is_stopped { return }
        ctx.actor::<Firm>(&ctx.id()).buy(seller.clone()).send();
        ctx.after(Duration::from_secs(2), |me| me.tick(seller));
    }

    #[public]
    fn stop(&mut self) { self.is_stopped = true; }

    #[internal]
    #[overlapping]
    async fn buy(ctx: Context<Self>, seller: String) -> Result<()> {
        ctx.transfer([Leg::new::<Firm>(&ctx.id(), &seller, "cash", 1)]).await?;
        crankworks::bail!("sold out")
    }

    #[view]
    fn cash(&self, ctx: Context<Self>) -> u64 { ctx.escrow().total("cash") }
}

crankworks::app!("firms": Firm);
"""

Json = dict[str, Any]


class Firms(Live):
    def __init__(s, name: str) -> None:
        super().__init__(name, built("firms", SOURCE), nodes=6, kernels=2, extra=["--nodes", "6"])
        s.payer, s.payee = s.on("firm", 0, "ada"), s.on("firm", 1, "bob")
        s.must(f"firm/{s.payer}/fund", 1)
        s.must(f"firm/{s.payee}/fund", 1)
        nodes = s.req("GET", "/v1/cluster")[1]["nodes"]
        process = {it["id"]: int(it["url"].rsplit(":", 1)[1]) - s.base for it in nodes}
        kept, doomed = ([process[it] for it in s.kernel(k)["wanted"]] for k in (0, 1))
        assert not set(kept) & set(doomed), (kept, doomed)
        *s.wiped, s.survivor = sorted(doomed)

    def stop_the_survivor(s) -> None:
        """The payee's kernel will lose all that it does from now on."""
        time.sleep(3)
        s.stop(s.survivor)
        assert until(lambda: s.call(f"firm/{s.payee}/fund", 0)[0] == 200, 30)

    def lose_the_rest(s, tasks_end: bool = True) -> None:
        time.sleep(1)
        s.stop(*s.wiped)
        for n in s.wiped:
            shutil.rmtree(f"{s.dir}/n{n}")
        s.start(s.survivor, *s.wiped)
        assert until(lambda: s.crank("vouch", "--kernel", "1", "--accept-loss")[0] == 0, 90)
        assert s.ready()
        assert not tasks_end or until(lambda: s.req("GET", "/v1/tasks")[1].get("tasks") == [], 60)
        time.sleep(3)

    def cash(s) -> tuple[int, int]:
        return s.read(f"firm/{s.payer}/cash"), s.read(f"firm/{s.payee}/cash")

    def stalled(s) -> dict[str, Json]:
        return {
            f"{k}:{it['number']}": it
            for k in (0, 1)
            for it in s.req("GET", f"/v1/kernels/{k}/stalled")[1]["stalled"]
        }

    def show_all(s) -> None:
        for name, it in s.stalled().items():
            print(name, it["detail"], it["invocation"], "undos:", it["undos"], flush=True)

    def remedy(s, *words: str) -> None:
        said = s.crank("incidents", *words, "--accept-repeat")
        time.sleep(1)
        print(*words, str(said)[:200], s.cash(), flush=True)
