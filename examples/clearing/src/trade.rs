//! One trade, which settles by itself.

use crankworks::{Context, Error, Result, ensure};

use crate::account::Account;
use crate::net::Net;
use crate::terms::Terms;

#[crankworks::state]
#[derive(Default)]
pub struct Trade {
    terms: Option<Terms>,
    is_busted: bool,
}

#[crankworks::data]
#[serde(deny_unknown_fields)]
pub struct Amendment {
    qty: u32,
    price: u32,
}

#[crankworks::actor(vats = 1024)]
impl Trade {
    /// Moves the cash and the shares, and charges both firms the fee.
    #[public]
    async fn execute(ctx: Context<Self>, terms: Terms) -> Result<()> {
        terms.check()?;
        let earlier = ctx.with(|trade| trade.terms.replace(terms.clone()))?;
        ensure!(earlier.is_none(), "trade {} has been executed already", ctx.id());
        ctx.emit_to::<Account>(&[&terms.buyer, &terms.seller], "executed", &terms);
        let mut net = Net::default();
        net.add(&terms);
        net.post(ctx).await
    }

    /// Changes the size or the price. Each firm needs to afford only the difference.
    #[public]
    async fn amend(ctx: Context<Self>, Amendment { qty, price }: Amendment) -> Result<()> {
        let old = Self::standing_terms(ctx)?;
        let new = Terms { qty, price, ..old.clone() };
        new.check()?;
        ctx.emit_to::<Account>(&[&new.buyer, &new.seller], "amended", &new);
        let mut net = Net::default();
        net.reverse(&old);
        net.add(&new);
        ctx.with(|trade| trade.terms = Some(new))?;
        net.post(ctx).await
    }

    /// Reverses the trade for good. This fails if the buyer has sold the shares on, or the seller has spent the cash.
    #[public]
    async fn bust(ctx: Context<Self>) -> Result<()> {
        let terms = Self::standing_terms(ctx)?;
        ctx.with(|trade| trade.is_busted = true)?;
        ctx.emit_to::<Account>(&[&terms.buyer, &terms.seller], "busted", &terms);
        let mut net = Net::default();
        net.reverse(&terms);
        net.post(ctx).await
    }

    /// Its terms, if it has been executed and not busted.
    #[view]
    fn terms(&self) -> Option<Terms> {
        self.terms.clone().filter(|_| !self.is_busted)
    }

    fn standing_terms(ctx: Context<Self>) -> Result<Terms> {
        ctx.read(Self::terms)?
            .ok_or_else(|| Error::new(format!("trade {} does not stand", ctx.id())))
    }
}
