//! Steps that name an undo, and use `keep_on_failure` beside it.

#![allow(clippy::disallowed_types, reason = "one case is about an atomic")]

use std::cell::{Cell, RefCell};
use std::panic::AssertUnwindSafe;
use std::sync::atomic::{AtomicU32, Ordering};

use crankworks::{Context, Map, Result, bail};

const PRICE: i64 = 100;

#[crankworks::state]
#[derive(Default)]
pub struct Purse {
    cash: i64,
    tries: Vec<u64>,
    count: Cell<u64>,
    log: RefCell<Vec<u64>>,
    meter: Option<Meter>,
    notes: Map<u64, i64>,
}

#[crankworks::data]
#[derive(Default)]
pub struct Meter {
    count: AtomicU32,
}

/// It has no undo, so a kept closure may return what it has borrowed.
#[crankworks::state]
#[derive(Default)]
pub struct Label {
    text: String,
}

#[crankworks::actor]
impl Label {
    #[public]
    fn relabel(&mut self, ctx: Context<Self>) -> String {
        ctx.keep_on_failure(|| self.extend()).to_owned()
    }

    fn extend(&mut self) -> &str {
        self.text.push('x');
        &self.text
    }
}

fn count_elsewhere(purse: &mut Purse, ctx: Context<Purse>) {
    ctx.keep_on_failure(|| purse.tries.push(1));
}

#[crankworks::actor]
impl Purse {
    #[public]
    fn deposit(&mut self, amount: i64) {
        self.cash += amount;
    }

    #[public]
    #[overlapping]
    async fn regret(ctx: Context<Self>, way: String) -> Result<()> {
        ctx.me().charge(way).await?;
        bail!("no, after all")
    }

    #[public]
    #[isolated]
    async fn regret_in_closures(ctx: Context<Self>) -> Result<()> {
        ctx.keep_on_failure(|| ctx.with(|me| me.tries.push(1)))?;
        ctx.with(|me: &mut Self| {
            ctx.undo_by(ctx.me().deposit(PRICE));
            assert!(Self::cash(me) > 0 && me.tries.iter().all(|me| *me > 0));
            ctx.keep_on_failure(|| me.note(ctx));
            for it in &mut me.tries {
                ctx.keep_on_failure(|| me.notes.insert(it, &me.cash));
            }
            me.debit();
        })?;
        ctx.yield_now().await;
        bail!("no, after all")
    }

    #[internal]
    fn charge(&mut self, ctx: Context<Self>, way: String) {
        match &*way {
            "event" => ctx.keep_on_failure(|| ctx.emit("tried", &(self.cash, &way))),
            "row" => ctx.keep_on_failure(|| self.notes.insert(&0, &self.cash)),
            "nested_rows" => ctx.keep_on_failure(|| {
                self.notes.insert(&0, &self.notes.get(&1).unwrap_or(1));
                ctx.keep_on_failure(|| self.notes.remove(&1));
            }),
            "row_by_method" => (0..3).for_each(|_| ctx.keep_on_failure(|| self.note(ctx))),
            "moved" => {
                self.debit();
                ctx.undo_by(ctx.me().deposit(PRICE));
                return ctx.keep_on_failure(move || ctx.emit("tried", &self.cash));
            }
            "vouched" => ctx.keep_on_failure(AssertUnwindSafe(|| self.debit())),
            "push" => ctx.keep_on_failure(|| self.tries.push(1)),
            "insert" => ctx.keep_on_failure(|| self.tries.insert(0, 1)),
            "row_and_push" => ctx.keep_on_failure(|| {
                self.notes.insert(&0, &0);
                self.tries.push(1);
            }),
            "method" => ctx.keep_on_failure(|| self.deposit(-1)),
            "nested" => ctx.keep_on_failure(|| ctx.keep_on_failure(|| self.deposit(-1))),
            "function" => count_elsewhere(self, ctx),
            "cell" => ctx.keep_on_failure(|| self.count.set(1)),
            "ref_cell" => ctx.keep_on_failure(|| self.log.borrow_mut().push(1)),
            "atomic" => {
                let meter = &*self.meter.get_or_insert_default();
                ctx.keep_on_failure(|| meter.count.store(1, Ordering::Relaxed));
            }
            _ => unreachable!(),
        }
        if way != "vouched" {
            self.debit();
        }
        ctx.undo_by(ctx.me().deposit(PRICE));
    }

    fn debit(&mut self) {
        if self.cash >= PRICE {
            self.cash -= PRICE;
        }
    }

    fn note(&mut self, ctx: Context<Self>) {
        self.notes.insert(&0, &self.cash);
        ctx.emit("tried", &());
    }

    #[view]
    fn cash(&self) -> i64 {
        self.cash
    }
}
