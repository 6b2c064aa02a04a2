"""An app whose timers and messages can flood a kernel, and a watch on a node's memory."""

from kit import *

SOURCE = """
use std::time::Duration;
use crankworks::{Context, Result, bail};
#[crankworks::state]
#[derive(Default)]
pub struct Post { ticks: u64, is_over: bool }
#[crankworks::actor]
impl Post {
    #[view] fn ticks(&self) -> u64 { self.ticks }
    #[view] fn is_over(&self) -> bool { self.is_over }

    #[public] fn flood(&mut self, ctx: Context<Self>, plan: (u64, u64)) {
        for _ in 0..plan.0 { ctx.after(Duration::from_millis(500), |me| me.launch()); }
        ctx.after(Duration::from_millis(plan.1), |me| me.finish());
    }
    #[public] fn launch(&mut self, ctx: Context<Self>) { if !self.is_over { self.ticks += 1; ctx.me().circle("x".repeat(1_000_000)).send(); } }
    #[public] fn circle(&mut self, ctx: Context<Self>, load: String) { if !self.is_over { ctx.me().circle(load).send(); } }
    #[public] fn finish(&mut self, ctx: Context<Self>) { self.is_over = true; ctx.me().take(String::new()).send(); }

    #[public] fn later(&mut self, ctx: Context<Self>, ms: u64) { ctx.after(Duration::from_millis(ms), |me| me.take(String::new())); }
    #[public] fn take(&mut self, _load: String) {}

    #[public] fn report(&mut self, ctx: Context<Self>, way: Vec<String>) {
        for _ in 0..50 { ctx.after(Duration::from_secs(3), |me| me.tick(way.clone())); }
    }
    #[public] fn tick(&mut self, ctx: Context<Self>, way: Vec<String>) {
        self.ticks += 1;
        ctx.actor::<Post>(&way[0]).pass((way[1..].to_vec(), "x".repeat(3500))).send();
        ctx.after(Duration::from_millis(50), |me| me.tick(way));
    }
    #[public] fn pass(&mut self, ctx: Context<Self>, it: (Vec<String>, String)) {
        if let [next, rest @ ..] = &it.0[..] { ctx.actor::<Post>(next).pass((rest.to_vec(), it.1)).send(); }
    }

}
crankworks::app!("tally": Post);
"""


def mib(c: Live, n: int = 1) -> int:
    with open(f"/proc/{c.p[n].pid}/status") as status:
        return int(status.read().split("VmRSS:")[1].split()[0]) >> 10


def pause(c: Live, actor: str, verb: str = "pause") -> None:
    answer = c.req("POST", f"/v1/vats/{verb}", {"vat": f"post/{actor}"})
    assert answer[0] == 200, answer
