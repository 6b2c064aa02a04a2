use crankworks::{Context, Map, Result};

#[crankworks::state]
#[derive(Default)]
pub struct Till {
    cash: u64,
    sales: Map<u64, u64>,
}

#[crankworks::actor]
impl Till {
    #[public]
    #[overlapping]
    async fn add(ctx: Context<Self>) -> Result<()> {
        let cash = ctx.with(|till| &mut till.cash)?;
        ctx.yield_now().await;
        *cash += 1;
        Ok(())
    }

    #[public]
    #[overlapping]
    async fn count(ctx: Context<Self>) -> Result<usize> {
        let sales = ctx.read(|till| till.sales.iter())?;
        ctx.yield_now().await;
        Ok(sales.count())
    }
}

fn main() {}
