//! Actors whose types are not what their spelling suggests.

#![allow(clippy::disallowed_types, reason = "an app may keep a hash map")]

use std::cell::Cell;
use std::collections::{BTreeMap, HashMap, HashSet};
use std::{fmt, mem};

use crankworks::{Answer, Context, Map};

/// An error that could as well be sent as a value.
#[crankworks::data]
#[derive(Debug)]
pub struct Short;

impl fmt::Display for Short {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("the account is short")
    }
}

impl std::error::Error for Short {}

type Paid<T> = Result<T, Short>;
type Cents = Paid<i64>;
type PassedOn = Paid<Answer<i64>>;

/// Each of its methods hides a `Result` behind an alias.
#[crankworks::state]
pub struct Account {
    cash: i64,
}

#[crankworks::actor]
impl Account {
    #[public]
    fn open(cash: i64) -> Paid<Self> {
        if cash < 0 { Err(Short) } else { Ok(Self { cash }) }
    }

    #[public]
    fn pay(&mut self, ctx: Context<Self>, to: String) -> Cents {
        self.cash -= 10;
        ctx.actor::<Self>(&to).credit(10).send();
        if self.cash < 0 { Err(Short) } else { Ok(self.cash) }
    }

    #[public]
    #[overlapping]
    async fn pay_later(ctx: Context<Self>, to: String) -> Paid<()> {
        ctx.yield_now().await;
        ctx.actor::<Self>(&to).credit(10).send();
        Err(Short)
    }

    #[public]
    fn ask(ctx: Context<Self>, whom: String) -> PassedOn {
        Ok(ctx.actor::<Self>(&whom).cash().forward())
    }

    #[internal]
    fn credit(&mut self, cents: i64) {
        self.cash += cents;
    }

    #[view]
    fn cash(&self) -> Cents {
        Ok(self.cash)
    }
}

/// Serde writes this, and cannot read it. A false schema hides that from the deploy.
#[crankworks::data]
#[serde(tag = "kind")]
enum Position {
    Open {
        #[schemars(with = "i64")]
        notional: Notional,
    },
}

type Notional = i128;

/// No schema says which numbers this takes.
#[crankworks::data]
#[serde(try_from = "u64")]
pub struct Lot(u64);

impl TryFrom<u64> for Lot {
    type Error = Short;

    fn try_from(qty: u64) -> Paid<Self> {
        if qty < 10 { Ok(Self(qty)) } else { Err(Short) }
    }
}

/// Serde reads a small sale as a purchase.
#[crankworks::data]
#[serde(untagged)]
#[allow(missing_docs, reason = "the names say it all")]
pub enum Order<T> {
    Buy { qty: Lot },
    Sell { qty: T },
    Cancel(String),
}

/// The same, with no parameter.
#[crankworks::data]
#[serde(untagged)]
enum PlainOrder {
    Buy { qty: Lot },
    Sell { qty: u64 },
}

/// A generic type that holds one.
#[crankworks::data]
#[serde(transparent)]
struct Ticket<T> {
    order: Order<T>,
}

/// The same enum with a lifetime, and with bounds of its own.
#[crankworks::data]
#[serde(untagged)]
enum BorrowedOrder<'a> {
    Buy { qty: Lot },
    Sell { qty: u64 },
    Cancel(&'a str),
}

#[crankworks::data]
#[serde(untagged, bound = "T: crankworks::Data")]
enum BoundOrder<T> {
    Buy { qty: Lot },
    Sell { qty: T },
}

/// One that holds itself must build too.
#[crankworks::data]
#[serde(untagged)]
#[allow(dead_code, reason = "it only has to build")]
enum Nested<T> {
    One(T),
    Many(Vec<Nested<T>>),
    Boxed { inner: Box<Self> },
}

/// It holds no such enum, so its parameter may borrow.
#[crankworks::data]
struct Page<T> {
    items: Vec<T>,
}

#[crankworks::data]
#[serde(tag = "kind")]
enum Book {
    Open { by_price: BTreeMap<u64, u8>, by_firm: BTreeMap<String, u8> },
}

#[crankworks::data]
#[serde(tag = "kind")]
enum TextBook {
    Open { by_price: BTreeMap<String, u8>, by_firm: BTreeMap<String, u8> },
}

fn order(side: String) -> Order<u64> {
    match side.as_str() {
        "buy" => Order::Buy { qty: Lot(5) },
        "sell" => Order::Sell { qty: 5 },
        _ => Order::Cancel(side),
    }
}

/// Its fields are of types that do not survive JSON.
#[crankworks::state]
#[derive(Default)]
pub struct Store {
    limit: Option<Option<u64>>,
    signed: Option<()>,
    serial: Cell<u64>,
    position: Option<Position>,
    positions: Map<u64, Position>,
    order: Option<Order<u64>>,
    orders: Map<u64, Order<u64>>,
}

#[crankworks::actor]
impl Store {
    #[public]
    fn set(&mut self) -> Option<()> {
        (self.limit, self.signed) = (Some(None), Some(()));
        self.signed
    }

    #[public]
    fn count(&self) {
        self.serial.set(self.serial.get() + 1);
    }

    #[public]
    fn count_in_a_closure(ctx: Context<Self>) -> crankworks::Result<()> {
        ctx.read(Self::count)
    }

    #[public]
    fn buy(&mut self, as_row: bool) {
        let position = Position::Open { notional: 20 };
        if as_row { self.positions.insert(&1, &position) } else { self.position = Some(position) }
    }

    #[public]
    fn order(&mut self, (side, as_row): (String, bool)) {
        let order = order(side);
        if as_row { self.orders.insert(&1, &order) } else { self.order = Some(order) }
    }

    #[public]
    fn is_purchase(order: Order<u64>) -> bool {
        matches!(order, Order::Buy { .. })
    }

    #[public]
    #[overlapping]
    async fn write_order(ctx: Context<Self>, side: String) -> Order<u64> {
        ctx.yield_now().await;
        order(side)
    }

    /// Says whether an order arrives as a purchase.
    #[public]
    #[overlapping]
    async fn pass(
        ctx: Context<Self>,
        (side, as_result): (String, bool),
    ) -> crankworks::Result<bool> {
        let other = ctx.actor::<Self>("other");
        if as_result {
            Ok(Self::is_purchase(other.write_order(side).await?))
        } else {
            other.is_purchase(order(side)).await
        }
    }

    #[public]
    #[overlapping]
    async fn pass_untyped(ctx: Context<Self>, side: String) -> crankworks::Result<bool> {
        ctx.call("store", "other", "is_purchase", &order(side)).await
    }

    #[public]
    #[overlapping]
    async fn sell_untyped(ctx: Context<Self>, qty: u64) -> crankworks::Result<bool> {
        ctx.call("store", "other", "is_purchase", &&PlainOrder::Sell { qty }).await
    }

    /// Says whether a sale arrives as a purchase, if it is sent in some way whose type has no decoder at hand.
    #[public]
    #[overlapping]
    async fn sell_as(ctx: Context<Self>, (way, qty): (String, u64)) -> crankworks::Result<bool> {
        let (store, other, method) = ("store", "other", "is_purchase");
        match way.as_str() {
            "generic" => ctx.call(store, other, method, &Order::Sell { qty }).await,
            "held" => ctx.call(store, other, method, &Ticket { order: Order::Sell { qty } }).await,
            "borrowed" => ctx.call(store, other, method, &BorrowedOrder::Sell { qty }).await,
            "bound" => ctx.call(store, other, method, &BoundOrder::Sell { qty }).await,
            _ => ctx.call(store, other, "sale", &qty).await.map(Self::is_purchase),
        }
    }

    #[public]
    fn announce(ctx: Context<Self>, side: String) {
        ctx.emit("sides", &Page { items: vec![side.as_str()] });
    }

    #[public]
    fn echo(book: Book) -> Book {
        book
    }

    /// Gives a `Book` as TypeScript writes it, with every key as text.
    #[internal]
    fn book_as_text() -> TextBook {
        let keyed = |count| BTreeMap::from([("7".to_owned(), count)]);
        TextBook::Open { by_price: keyed(1), by_firm: keyed(2) }
    }

    #[public]
    #[overlapping]
    async fn fetch_book(ctx: Context<Self>) -> crankworks::Result<Book> {
        ctx.call("store", "other", "book_as_text", &()).await
    }

    #[internal]
    fn forward_book(ctx: Context<Self>) -> Answer<Book> {
        ctx.call("store", "third", "book_as_text", &()).forward()
    }

    #[public]
    #[overlapping]
    async fn fetch_forwarded_book(ctx: Context<Self>) -> crankworks::Result<Book> {
        ctx.actor::<Self>("other").forward_book().await
    }

    #[view]
    fn sale(qty: u64) -> &'static Order<u64> {
        Box::leak(Box::new(Order::Sell { qty }))
    }

    #[view]
    fn show(&self) -> String {
        format!("{:?}", (self.limit, self.signed, self.serial.get(), self.positions.iter().count()))
    }
}

/// Its collections have another order each time that they are read.
#[crankworks::state]
#[derive(Default)]
pub struct Wallet {
    paid: HashSet<u64>,
    rates: Map<u64, HashMap<u64, u64>>,
    notes: Notes,
}

/// Serde does not say that this is a hash map, so it is not sorted.
#[crankworks::data]
#[derive(Default)]
pub struct Notes {
    #[serde(flatten)]
    all: HashMap<String, u64>,
}

#[crankworks::actor]
impl Wallet {
    #[public]
    fn pay(&mut self, count: u64) {
        self.paid.extend(0..count);
        self.rates.insert(&count, &(0..count).map(|it| (it, it)).collect());
    }

    #[public]
    fn note(&mut self) {
        self.notes.all.extend((0..20).map(|it| (it.to_string(), it)));
    }

    #[public]
    #[overlapping]
    async fn pay_and_fail(ctx: Context<Self>, count: u64) -> crankworks::Result<()> {
        ctx.me().pay(count).await?;
        crankworks::bail!("it was meant to fail")
    }

    #[public]
    fn begin_again(&mut self, ctx: Context<Self>) {
        ctx.destroy();
        self.pay(1);
    }

    #[public]
    #[overlapping]
    async fn take_rates(ctx: Context<Self>, how: String) -> crankworks::Result<usize> {
        let mut other = Self::default();
        match how.as_str() {
            "take" => other.rates = ctx.with(|it| mem::take(&mut it.rates))?,
            "swap" => ctx.with(|it| mem::swap(it, &mut other))?,
            _ => ctx.with(|it| other.paid = mem::take(&mut it.paid))?,
        }
        Ok(other.paid.len())
    }

    #[public]
    fn read_json(text: String) -> f64 {
        serde_json::from_str(&text).unwrap()
    }

    #[public]
    fn write_json(ctx: Context<Self>, divisor: f64) {
        drop(ctx.fetch("PUT", "http://example.com").json(&[None, Some(0.0 / divisor)]));
    }
}

mod shop;
mod till;

crankworks::app!("quirks": shop::Shop, till::Till, Account, Store, Wallet);
