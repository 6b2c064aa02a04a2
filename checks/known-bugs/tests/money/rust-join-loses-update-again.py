"""Two arms of an isolated join each add 100 by `cash = old + 100`. The request gets 200, and the wallet has 100.

It takes: plain use. The arm reads through a helper of the `#[actor]` block that takes `&Context`, or asks a getter
something else before it writes, or writes in a closure that has an inner `|it|`. docs/guide/sdk.md says that the check
sees "the fields that closures of `ctx.read` and `ctx.with` name in the `#[actor]` block", as all three do.
Cause: `context_name` and `Uses::add` in sdk-macros/src/field_uses.rs, and `end_loan` in sdk/src/arms.rs.
Control: `plain` has none of those, and conflicts.
"""

from kit import Live, built, end

READ, WRITE = "ctx.read(|it| it.cash)", "ctx.with(|it| it.cash = old + price)"
WAYS = {
    "plain": (READ, WRITE),
    "helper": ("Self::cash_of(&ctx)", WRITE),
    "getter": (READ, f"ctx.read(|it| it.is_open())?; {WRITE}"),
    "inner": (READ, "ctx.with(|it| { it.bills.retain(|it| *it > 0); it.cash = old + price })"),
}
METHOD = """
    #[public] #[isolated]
    async fn %s(ctx: Context<Self>) -> Result<()> {
        let add = |_| async move { let old = %s?; let price = ctx.actor::<Desk>("main").quote().await?; %s };
        join_all((0..2).map(add)).await.into_iter().collect()
    }
"""
SOURCE = """
use crankworks::{Context, Result, join_all};
#[crankworks::state] #[derive(Default)] pub struct Desk {}
#[crankworks::actor] impl Desk { #[view] fn quote(&self) -> u64 { 100 } }
#[crankworks::state] #[derive(Default)] pub struct Wallet { cash: u64, bills: Vec<u64> }
#[crankworks::actor]
impl Wallet {
    #[view] fn cash(&self) -> u64 { self.cash }
    fn is_open(&self) -> bool { self.bills.is_empty() }
    fn cash_of(ctx: &Context<Self>) -> Result<u64> { ctx.read(|it| it.cash) }
    %s
}
crankworks::app!("wallets": Desk, Wallet);
""" % "".join(METHOD % (name, *code) for name, code in WAYS.items())
cluster = Live("rust-join-loses-update-again", built("wallets", SOURCE), nodes=1)
seen = {
    way: (cluster.call(f"wallet/{way}/{way}")[0], cluster.read(f"wallet/{way}/cash"))
    for way in WAYS
}
assert seen["plain"][0] != 200, seen
end(int((200, 100) in seen.values()), f"statuses and cash after two additions of 100: {seen}")
