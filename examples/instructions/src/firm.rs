//! A firm, which owns cash and shares.

use std::collections::BTreeMap;

use crankworks::{Context, Result, ensure};

use crate::batch::Batch;
use crate::instruction::Instruction;

/// All that it owns is in its escrow.
#[crankworks::state]
pub struct Firm {}

#[crankworks::actor(split, moved_by(Instruction, Batch))]
impl Firm {
    /// Opens the firm, with so much of each asset.
    #[public]
    fn open(ctx: Context<Self>, assets: BTreeMap<String, u64>) -> Result<Self> {
        ctx.escrow().deposit(assets)?;
        Ok(Self {})
    }

    /// Pays in. That wakes the instructions which are queued for these assets, oldest first.
    #[public]
    async fn deposit(ctx: Context<Self>, assets: BTreeMap<String, u32>) -> Result<()> {
        ensure!(ctx.exists(), "there is no firm `{}`", ctx.id());
        let changes = assets.into_iter().map(|(asset, amount)| (asset, i64::from(amount)));
        Ok(ctx.escrow().apply(changes).await?)
    }

    /// Agrees to an instruction. It is the firm's method, so a token's scope can say who speaks for the firm.
    #[public]
    async fn affirm(ctx: Context<Self>, instruction: String) -> Result<()> {
        ensure!(ctx.exists(), "there is no firm `{}`", ctx.id());
        ctx.actor::<Instruction>(&instruction).affirm().await
    }

    /// How much it has of an asset.
    #[view]
    fn balance(&self, ctx: Context<Self>, asset: String) -> u64 {
        ctx.escrow().total(&asset)
    }
}
