"""The app of `_money.py`, with a few more methods of `Deal`."""

from _money import RUST, Money
from kit import Live, built

METHODS = r"""
    /// Makes transfers one after another, with a sleep before them and one after.
    #[internal] #[overlapping]
    async fn pay(ctx: Context<Self>, (before, legs, after): (u64, Vec<Move>, u64)) -> Result<()> {
        ctx.sleep(Duration::from_millis(before)).await;
        for it in &legs { ctx.transfer([leg(it)]).await?; }
        ctx.sleep(Duration::from_millis(after)).await;
        Ok(())
    }
    #[public] #[overlapping]
    async fn pay_all_and_fail(ctx: Context<Self>, arms: Vec<(u64, Vec<Move>, u64)>) -> Result<()> {
        let calls = arms.into_iter().map(|it| ctx.actor::<Deal>("clerk").pay(it));
        crankworks::join_all(calls).await.into_iter().collect::<Result<()>>()?;
        bail!("a later step has failed")
    }
    /// As `watch`, but each round forwards to the next.
    #[public] #[overlapping]
    async fn poll(ctx: Context<Self>, other: String) -> Result<Answer<()>> {
        if ctx.actor::<Deal>(&other).is_decided().await? { return Ok(Answer::Value(())); }
        Ok(ctx.me().poll(other).forward())
    }
    #[public] #[overlapping]
    async fn insist(ctx: Context<Self>, it: Move) { while ctx.transfer([leg(&it)]).await.is_err() {} }
    #[public] #[overlapping]
    async fn drain(ctx: Context<Self>, firm: String) -> Result<()> {
        for _ in 0..150 { ctx.nearest::<Firm>(&firm).change([("cash".into(), -1)].into()).await?; }
        Ok(())
    }
    #[public] #[overlapping]
    async fn cross(ctx: Context<Self>) { ctx.point_of_no_return(); ctx.sleep(Duration::from_millis(1500)).await }
    #[public] #[overlapping]
    async fn work(ctx: Context<Self>, arms: Vec<(String, String, String)>) -> Result<()> {
        let arm = async |(worker, way, other): (String, String, String)| {
            let worker = ctx.actor::<Deal>(&worker);
            match &*way {
                "poll" => worker.poll(other).await,
                "insist" => worker.insist((other, "b".into(), "gold".into(), 1)).await,
                "drain" => worker.drain(other).await,
                "cross" => worker.cross().await,
                _ => worker.watch(other).await,
            }
        };
        crankworks::join_all(arms.into_iter().map(arm)).await.into_iter().collect()
    }
"""


class Rounds(Money):
    def __init__(self, name: str, **options: object) -> None:
        app = built("rounds", RUST.replace("impl Deal {", "impl Deal {" + METHODS))
        Live.__init__(self, name, app, **{"nodes": 3, "kernels": 3, **options})
