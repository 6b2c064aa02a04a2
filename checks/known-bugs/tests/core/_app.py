"""The app that these scripts share."""

RUST = """
use crankworks::{Context, Map, Result, ensure};
use std::time::Duration;
#[crankworks::state]
#[derive(Default)]
pub struct Reg { n: u64, log: Map<u64, String>, sent: Map<String, u64>, got: Map<String, u64>, bad: u64, blobs: Map<u64, String> }
#[crankworks::data]
pub struct Put { id: String, to: Option<String>, pad: Option<String>, big: Option<u64> }
#[crankworks::data]
pub struct Note { from: String, seq: u64, pad: String }
#[crankworks::actor]
impl Reg {
    #[public] fn put(&mut self, ctx: Context<Self>, p: Put) -> (u64, String) {
        self.n += 1; self.log.insert(&self.n, &p.id);
        if let Some(pad) = &p.pad { self.blobs.insert(&(self.n % 50), pad); if self.n % 7 == 0 { self.blobs.remove(&((self.n / 7) % 50)); } }
        if let Some(to) = p.to {
            let seq = self.sent.get(&to).unwrap_or(0) + 1; self.sent.insert(&to, &seq);
            ctx.actor::<Reg>(&to).note(Note { from: ctx.id(), seq, pad: p.pad.unwrap_or_default() }).send();
        }
        (self.n, "x".repeat(p.big.unwrap_or(0) as usize))
    }
    #[internal] fn note(&mut self, m: Note) {
        let last = self.got.get(&m.from).unwrap_or(0);
        if m.seq != last + 1 { self.bad += 1; }
        self.got.insert(&m.from, &m.seq);
    }
    #[public] fn add(&mut self, n: u64) -> u64 { self.n += n; self.n }
    #[public] fn fail(&mut self, p: String) -> Result<()> { self.bad += 1000; ensure!(p.is_empty(), "no {} {}", p, self.n); Ok(()) }
    #[public] fn spin(&mut self, n: u64) -> u64 { let mut x = 1u64; for i in 0..n { x = x.wrapping_mul(6364136223846793005).wrapping_add(i) ^ (x >> 7); } self.n += 1; x }
    #[public] #[overlapping] async fn nap(ctx: Context<Self>, ms: u64) -> Result<u64> { ctx.sleep(Duration::from_millis(ms)).await; ctx.with(|r| { r.n += 1; r.n }) }
    #[public] #[overlapping] async fn via(ctx: Context<Self>, p: Put) -> Result<(u64, String)> { let to = p.to.clone().unwrap(); ctx.actor::<Reg>(&to).put(Put { to: None, ..p }).await }
    #[view] fn n(&self) -> u64 { self.n }
    #[view] fn top(&self) -> (u64, Option<String>) { (self.n, self.log.get(&self.n)) }
    #[view] fn page(&self, from: u64) -> Vec<(u64, String)> { self.log.range(from..).take(3000).collect() }
    #[view] fn mail(&self) -> (u64, Vec<(String, u64)>, Vec<(String, u64)>) { (self.bad, self.sent.iter().collect(), self.got.iter().collect()) }
}
crankworks::app!("core": Reg);
"""
