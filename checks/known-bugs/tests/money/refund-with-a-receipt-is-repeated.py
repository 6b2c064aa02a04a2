"""A stalled request refunds a wallet twice, though it has made the undo's very call itself.

Takes: plain use. The refund's own change has no undo, but it also calls a tally, which has one for its own count.
Promises: B3, and docs/guide/sdk.md: a request that stalls "does not repeat what it has already done with no undo".
Cause: `Mark::answer_calls` forgets a call that has brought any undo, even another actor's, and though the call's own change has none.
Control: a refund that calls no tally.
"""

from _wallets import RUST, TYPESCRIPT
from kit import Live, built, end

SOURCES = {
    "typescript": TYPESCRIPT.replace(
        "  @internal book(",
        """  @internal bill(): void { ctx.undoBy(ctx.me(Wallet).repay(100), () => (this.funds -= 100)); }
  @internal @overlapping async repay(cents: number): Promise<void> {
    this.funds += cents;
    await ctx.actor(Wallet, "tally").book(1);
  }
  @internal book(""",
    ).replace(
        'if (step == "event")',
        """if (step == "bill") await wallet.bill();
      if (step == "repay") await wallet.repay(100);
      if (step == "event")""",
    ),
    "rust": RUST.replace(
        "#[internal] fn book(",
        """#[internal] fn bill(&mut self, ctx: Context<Self>) { self.funds -= 100; ctx.undo_by(ctx.me().repay(100)); }
    #[internal] #[overlapping]
    async fn repay(ctx: Context<Self>, cents: i64) -> Result<()> {
        ctx.with(|it| it.funds += cents)?;
        ctx.actor::<Wallet>("tally").book(1).await
    }
    #[internal] fn book(""",
    ).replace(
        "_ => ctx.emit",
        '"bill" => wallet().bill().await?, "repay" => wallet().repay(100).await?, _ => ctx.emit',
    ),
}
gains = {}
for language, source in SOURCES.items():
    cluster = Live("refund-with-a-receipt", built("wallets", source, language), nodes=1, kernels=2)
    if cluster.attempt("control", "deal/d/run", "charge-refund", 1000)[1]:
        end(2, "the control failed")
    gains[language] = cluster.attempt(language, "deal/d/run", "bill-repay", 1000)[1]
    cluster.stop()
end(int(any(gains.values())), f"the wallets have gained {gains}")
