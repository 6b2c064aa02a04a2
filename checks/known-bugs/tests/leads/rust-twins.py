"""The Rust twins of old-write-to-fields-is-dropped and unset-field-pauses-old-task.

1. After a rollback, `disable` gets 200. After rolling forward the user still has the trial: `merge` was never asked. The control is the same value in a row.
2. A deploy that only adds an `Option`, which is set nowhere, makes an older task pause its vat. The control is the same task before that deploy.

Promises: D52, N89, B2, N86. Takes: a migration, and a rollback or an old task. No fault.
Cause: 1. crates/sdk/src/root.rs, `write_back`. 2. crates/kernel/src/crank/old_writes.rs, `survives_round_trip`.
"""

from kit import *

SOURCE = r"""
#![allow(unused)]
use crankworks::{Context, Map, Migration, OldWrites, Result};
#[crankworks::data] pub struct First { enabled: bool }
#[crankworks::data] pub struct Second { access: u8 }
#[crankworks::data] pub struct Dollars { dollars: u64 }
#[crankworks::state] #[derive(Default)] pub struct Gate { is_open: bool }
#[crankworks::actor] impl Gate {
    #[internal] #[overlapping] async fn pass(ctx: Context<Self>) -> Result<bool> { ctx.wait_until(std::time::Duration::from_secs(600), |it| it.is_open).await }
    #[public] fn open(&mut self) { self.is_open = true } }
crankworks::app!("twins": User, Team, Gate, Wallet);
"""
WALLET = r"""{
    #[public] fn add(&mut self, dollars: u64) { self.UNIT += dollars * RATE }
    #[public] #[overlapping] async fn add_later(ctx: Context<Self>) -> Result<()> { ctx.actor::<Gate>(&ctx.id()).pass().await?; ctx.with(|it| it.UNIT += 7 * RATE) }
    #[view] fn cash(&self) -> u64 { self.UNIT / RATE } }"""
ONE = r"""
#[crankworks::state] #[derive(Default)] pub struct User { enabled: bool }
#[crankworks::actor] impl User { #[public] fn disable(&mut self) { self.enabled = false } }
#[crankworks::state] #[derive(Default)] pub struct Team { users: Map<u8, First> }
#[crankworks::actor] impl Team { #[public] fn disable(&mut self) { self.users.insert(&1, &First { enabled: false }); } }
#[crankworks::state] #[derive(Default)] pub struct Wallet { dollars: u64 }
#[crankworks::actor] impl Wallet """ + WALLET.replace("UNIT", "dollars").replace("RATE", "1")
MIGRATION = r"""
pub struct NAME;
impl Migration for NAME { const MAP: Option<&'static str> = WHERE; type Before = First; type After = AFTER;
    fn up(it: First) -> Result<AFTER> { Ok(AFTER { access: if it.enabled { 2 } else { 0 } }) }
    fn down(it: AFTER) -> Result<First> { Ok(First { enabled: it.access == 2 }) } }
impl OldWrites for NAME { fn merge(_: AFTER, written: First) -> Option<AFTER> { Self::up(written).ok() } }"""
TWO = (
    "".join(
        MIGRATION.replace("NAME", a).replace("WHERE", b).replace("AFTER", t)
        for a, b, t in (("Fields", "None", "User"), ("Rows", 'Some("users")', "Second"))
    )
    + r"""
#[crankworks::state] #[derive(Default)] pub struct User { access: u8 }
#[crankworks::actor(migrations(Fields))] impl User {
    #[public] fn disable(&mut self) { self.access = 0 } #[public] fn trial(&mut self) { self.access = 1 } #[view] fn shown(&self) -> u8 { self.access } }
#[crankworks::state] #[derive(Default)] pub struct Team { users: Map<u8, Second> }
#[crankworks::actor(migrations(Rows))] impl Team {
    #[public] fn disable(&mut self) { self.users.insert(&1, &Second { access: 0 }); } #[public] fn trial(&mut self) { self.users.insert(&1, &Second { access: 1 }); }
    #[view] fn shown(&self) -> u8 { self.users.get(&1).unwrap().access } }
#[crankworks::state] #[derive(Default)] pub struct Wallet { cents: u64, /*NOTE*/ }
pub struct Cents;
impl Migration for Cents { type Before = Dollars; type After = Wallet;
    fn up(it: Dollars) -> Result<Wallet> { Ok(Wallet { cents: it.dollars * 100, ..Default::default() }) }
    fn down(it: Wallet) -> Result<Dollars> { Ok(Dollars { dollars: it.cents / 100 }) } }
impl OldWrites for Cents {}
#[crankworks::actor(migrations(Cents))] impl Wallet """
    + WALLET.replace("UNIT", "cents").replace("RATE", "100")
)
one, two, three = (
    built("twins", SOURCE + it)
    for it in (ONE, TWO, TWO.replace("/*NOTE*/", "note: Option<String>"))
)
c = Live("twins", one, nodes=3)
for id in "early", "late":
    assert c.call(f"wallet/{id}/add_later", headers={"Prefer": "respond-async"})[0] == 202
c.deploy(two)


def roll():
    assert c.crank("rollback", "twins")[0] == 0


def disabled(actor):
    c.must(f"{actor}/trial")
    roll()
    status = c.call(f"{actor}/disable")[0]
    roll()
    return status, c.read(f"{actor}/shown")


def goes_on(id):
    c.must(f"gate/{id}/open")
    return until(lambda: c.read(f"wallet/{id}/cash") == 107, 6)


for id in "early", "late":
    c.must(f"wallet/{id}/add", 100)
if disabled("team/a") != (200, 0) or not goes_on("early"):
    end(2, "the control failed")
first = disabled("user/ada")
c.deploy(three)
second = goes_on("late")
r = c.call("wallet/late/add", 1)
end(
    int(first == (200, 1) or not second),
    f"`disable` got {first[0]} and left access {first[1]}; the old task went on: {second}, and a new call gets {r[0]} {r[1].get('code')}",
)
