"""A till with the same methods in both languages, for the scripts about arms and successors."""

from kit import *

RUST = r"""
use std::time::Duration;
use crankworks::{Answer, Context, Map, Result, ensure, join, join_all};

#[crankworks::state]
pub struct Till { cash: i64, fee: i64, busy: i64, rows: Map<String, i64> }

async fn nap(ctx: Context<Till>, ms: u64) { ctx.sleep(Duration::from_millis(ms)).await }

#[crankworks::actor]
impl Till {
    #[public]
    fn open(cash: i64) -> Self { Self { cash, fee: 100, busy: 0, rows: Map::new() } }
    #[public]
    fn close(&self, ctx: Context<Self>) { ctx.destroy() }
    #[public]
    fn add(&mut self, cash: i64) { self.cash += cash; }
    #[internal]
    fn charge(&mut self, ctx: Context<Self>) { self.cash -= 100; ctx.undo_by(ctx.me().add(100)); }
    #[public]
    fn put(&mut self, (name, amount): (String, i64)) { self.rows.insert(&name, &amount); }
    /// Closes the till. Its undos run newest first, so they open it again and then put each row back.
    #[internal]
    fn retire(&mut self, ctx: Context<Self>) {
        for row in self.rows.iter() { ctx.undo_by(ctx.me().put(row)); }
        ctx.undo_by(ctx.me().open(self.cash));
        ctx.destroy();
    }
    /// Takes 100 for good, waits for a deal, and books the proceeds.
    #[public] #[overlapping]
    async fn invest(ctx: Context<Self>) -> Result<()> {
        ctx.with(|it| it.cash -= 100)?;
        ctx.actor::<Deal>(&ctx.id()).approval().await?;
        ctx.with(|it| it.cash += 110)
    }
    #[view]
    fn total(&self) -> i64 { self.cash + self.rows.iter().map(|it| it.1).sum::<i64>() }

    #[public] #[isolated]
    async fn mixed(ctx: Context<Self>, joined: bool) -> Result<()> {
        let slow = async { let old = ctx.read(|it| it.cash)?; nap(ctx, 200).await; ctx.with(|it| it.cash = old + 100) };
        let quick = async { nap(ctx, 10).await; ctx.with(|it| it.cash += 100) };
        if joined { let (a, b) = join(slow, quick).await; a.and(b) } else { slow.await?; quick.await }
    }
    #[public] #[isolated]
    async fn twice(ctx: Context<Self>, joined: bool) -> Result<()> {
        let arm = |ms| async move {
            let old = ctx.read(|it| it.cash)?;
            nap(ctx, ms).await;
            let fee = ctx.read(|it| it.fee)?;
            nap(ctx, 1).await;
            ctx.with(|it| it.cash = old + fee)
        };
        if joined { let (a, b) = join(arm(10), arm(300)).await; a.and(b) } else { arm(10).await?; arm(300).await }
    }
    #[public] #[isolated]
    async fn fees(ctx: Context<Self>, joined: bool) -> Result<()> {
        let arm = |payer| async move {
            let fee = ctx.read(|it| it.fee)?;
            let paid = ctx.actor::<Deal>(payer).echo(fee).await?;
            ctx.with(|it| it.cash += paid)
        };
        if joined { join_all(["a", "b"].map(arm)).await.into_iter().collect() } else { arm("a").await?; arm("b").await }
    }
    #[public] #[isolated]
    async fn counted(ctx: Context<Self>, joined: bool) -> Result<()> {
        let arm = |payer| async move {
            ctx.with(|it| it.busy += 1)?;
            let paid = ctx.actor::<Deal>(payer).echo(100).await?;
            ctx.with(|it| { it.busy -= 1; it.cash += paid })
        };
        if joined { join_all(["a", "b"].map(arm)).await.into_iter().collect() } else { arm("a").await?; arm("b").await }
    }
    /// Closes the till, waits for a deal, and takes a last fee if the till is there.
    #[public] #[overlapping]
    async fn leave(ctx: Context<Self>, closes: bool) -> Result<()> {
        if closes { ctx.destroy(); }
        ctx.actor::<Deal>(&ctx.id()).approval().await?;
        ctx.with(|it| it.cash -= 100)
    }
    /// Looks at the cash in a callee, and pays in the caller's next callee.
    #[public] #[isolated]
    async fn withdraw(ctx: Context<Self>, deal: String) -> Result<Answer<()>> {
        ensure!(ctx.read(|it| it.cash)? >= 100, "too little cash");
        Ok(ctx.me().relay(deal).forward())
    }
    #[internal]
    fn relay(ctx: Context<Self>, deal: String) -> Answer<()> { ctx.me().pay(deal).forward() }
    #[internal] #[overlapping]
    async fn pay(ctx: Context<Self>, deal: String) -> Result<()> {
        ctx.actor::<Deal>(&deal).approval().await?;
        ctx.with(|it| it.cash -= 100)
    }
}

#[crankworks::state]
#[derive(Default)]
pub struct Deal { verdict: Option<bool> }

#[crankworks::actor]
impl Deal {
    #[public]
    fn decide(&mut self, verdict: bool) { self.verdict = Some(verdict); }
    #[public]
    fn echo(amount: i64) -> i64 { amount }
    #[public] #[overlapping]
    async fn retire(ctx: Context<Self>) -> Result<()> {
        ctx.actor::<Till>(&ctx.id()).retire().await?;
        crankworks::bail!("a later step has failed")
    }
    #[public] #[overlapping]
    async fn approval(ctx: Context<Self>) -> Result<()> {
        ctx.wait_until(Duration::from_secs(600), |it| it.verdict.is_some()).await?;
        ensure!(ctx.read(|it| it.verdict)? == Some(true), "it was not approved");
        Ok(())
    }
    #[public] #[overlapping]
    async fn charge(ctx: Context<Self>) -> Result<()> {
        ctx.actor::<Till>(&ctx.id()).charge().await?;
        Self::approval(ctx).await
    }
}
crankworks::app!("tills": Till, Deal);
"""

TYPESCRIPT = r"""
import { actor, ctx, ensure, type Forward, internal, isolated, method, overlapping, view } from "crankworks";

async function both(joined: boolean, a: () => Promise<void>, b: () => Promise<void>): Promise<void> {
  if (joined) await Promise.all([a(), b()]);
  else { await a(); await b(); }
}

@actor
export class Till {
  fee = 100;
  busy = 0;
  constructor(public cash: number) {}
  @method static open(cash: number): Till { return new Till(cash); }
  @method close(): void { ctx.destroy(); }
  @method add(cash: number): void { this.cash += cash; }
  @internal charge(): void { ctx.undoBy(ctx.me(Till).add(100), () => (this.cash -= 100)); }
  @internal retire(): void { ctx.undoBy(ctx.me(Till).open(this.cash), () => ctx.destroy()); }
  @method @overlapping async invest(): Promise<void> {
    this.cash -= 100;
    await ctx.actor(Deal, ctx.id).approval();
    this.cash += 110;
  }
  @view total(): number { return this.cash; }

  @method @isolated async mixed(joined: boolean): Promise<void> {
    const slow = async () => { const old = this.cash; await ctx.sleep(200); this.cash = old + 100; };
    const quick = async () => { await ctx.sleep(10); this.cash += 100; };
    await both(joined, slow, quick);
  }
  @method @isolated async twice(joined: boolean): Promise<void> {
    const arm = (ms: number) => async () => {
      const old = this.cash;
      await ctx.sleep(ms);
      ensure(this.cash >= 0, "overdrawn");
      await ctx.sleep(1);
      this.cash = old + 100;
    };
    await both(joined, arm(10), arm(300));
  }
  @method @isolated async fees(joined: boolean): Promise<void> {
    const arm = (payer: string) => async () => {
      ensure(this.cash >= 0, "overdrawn");
      const paid = await ctx.actor(Deal, payer).echo(this.fee);
      this.cash += paid;
    };
    await both(joined, arm("a"), arm("b"));
  }
  @method @isolated async counted(joined: boolean): Promise<void> {
    const arm = (payer: string) => async () => {
      this.busy++;
      const paid = await ctx.actor(Deal, payer).echo(100);
      this.busy--;
      this.cash += paid;
    };
    await both(joined, arm("a"), arm("b"));
  }
  /** K3 itself, with a call for its wait. */
  @method @isolated async called(joined: boolean): Promise<void> {
    const arm = (payer: string) => async () => {
      const old = this.cash;
      const paid = await ctx.actor(Deal, payer).echo(100);
      this.cash = old + paid;
    };
    await both(joined, arm("a"), arm("b"));
  }
  @method @isolated async slept(joined: boolean): Promise<void> {
    const arm = async () => { this.busy++; await ctx.sleep(10); this.busy--; this.cash += 100; };
    await both(joined, arm, arm);
  }
  @method @overlapping async leave(closes: boolean): Promise<void> {
    if (closes) ctx.destroy();
    await ctx.actor(Deal, ctx.id).approval();
    this.cash -= 100;
  }
  @method @isolated async withdraw(deal: string): Promise<Forward<void>> {
    ensure(this.cash >= 100, "too little cash");
    return ctx.me(Till).relay(deal).forward();
  }
  @internal relay(deal: string): Forward<void> { return ctx.me(Till).pay(deal).forward(); }
  @internal @overlapping async pay(deal: string): Promise<void> {
    await ctx.actor(Deal, deal).approval();
    this.cash -= 100;
  }
}

@actor
export class Deal {
  verdict: boolean | null = null;
  @method decide(verdict: boolean): void { this.verdict = verdict; }
  @method @overlapping async retire(): Promise<void> {
    await ctx.actor(Till, ctx.id).retire();
    ensure(false, "a later step has failed");
  }
  @method echo(amount: number): number { return amount; }
  @method @overlapping async approval(): Promise<void> {
    await ctx.waitUntil(() => this.verdict !== null, 600_000);
    ensure(this.verdict === true, "it was not approved");
  }
  @method @overlapping async charge(): Promise<void> {
    await ctx.actor(Till, ctx.id).charge();
    await this.approval();
  }
}
"""
SOURCES = {"rust": RUST, "typescript": TYPESCRIPT}


class Tills(Live):
    def begin(s, path: str, args: object = None) -> str:
        """Makes a call that is to wait for a condition, and gives its request once it does."""

        def waiters() -> int:
            tasks = s.req("GET", "/v1/tasks")[1]["tasks"]
            return sum(w["for"] == "condition" for it in tasks for w in it["waits"])

        before = waiters()
        r = s.call(path, args, headers={"Prefer": "respond-async"})
        assert r[0] == 202, (path, r)
        request = r[1]["request"]
        assert until(lambda: waiters() > before, 20), s.req("GET", f"/v1/requests/{request}")
        return request

    def outcome(s, request: str) -> tuple[str, str | None]:
        path = f"/v1/requests/{request}"
        assert until(lambda: s.req("GET", path)[0] not in (0, 202, 429, 503, 504), 30)
        body = s.req("GET", path)[1]
        return body.get("outcome", "ok"), body.get("detail")

    def two_additions(s, method: str, joined: bool) -> tuple[str, int]:
        """Has a method add 100 twice to an empty till. Gives the outcome and the till's cash."""
        till = f"till/{method}-{joined}"
        s.must(f"{till}/open", 0)
        status, body = s.call(f"{till}/{method}", joined)
        seen = body.get("outcome", "ok"), s.read(f"{till}/total")
        print(f"{s.dir}, {method}, joined={joined}: {status} {seen} {body.get('detail', '')}")
        assert status != 202 and seen[0] not in ("unknown", "refused")
        return seen


def tills(lang: str) -> Tills:
    return Tills(f"tills-{lang}", built("tills", SOURCES[lang], lang), nodes=3, kernels=2)
