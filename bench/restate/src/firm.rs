//! A firm's cash and shares, laid out as suits Restate.
//!
//! Restate sends an object's whole state with each invocation, and logs each key that is set. So a
//! small firm is one key, and a large one has its shares in pages, of which a delivery decodes and
//! rewrites one. Unlike the real firm, this one only counts its holds, and trusts the contract to
//! repeat the leg when it closes one.

use std::collections::BTreeMap;

use bytes::Bytes;
use restate_sdk::prelude::*;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::adapter::failure;

const BOOKS: &str = "books";
const SYMBOLS_A_PAGE: usize = 64;

pub struct Firm;

#[derive(Default, Serialize, Deserialize)]
struct Books {
    cash: Account,
    open_holds: u64,
    /// How many pages the shares are in. With none, they are in `shares`.
    pages: usize,
    shares: Page,
}

type Page = BTreeMap<String, Account>;

#[derive(Default, Serialize, Deserialize)]
struct Account {
    owned: i64,
    outgoing: i64,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Leg {
    pub symbol: String,
    pub cash: i64,
    pub shares: i64,
}

/// A whole trade, as its first firm sees it.
#[derive(Serialize, Deserialize)]
pub struct Exchange {
    pub leg: Leg,
    pub second: String,
}

/// The result of `balance`, and without its counts the argument of `open`.
#[derive(Default, Serialize, Deserialize)]
#[serde(default)]
pub struct Balance {
    cash: i64,
    holdings: BTreeMap<String, i64>,
    open_holds: u64,
    notices: u64,
    notices_out_of_order: u64,
}

#[derive(Clone, Copy)]
enum Step {
    Hold,
    Commit,
    Release,
    /// A hold and its commit at once.
    Apply,
}

/// The keys that a step has changed, not yet written.
struct Changed {
    books: Books,
    page: Option<(Page, String)>,
}

#[restate_sdk::object(name = "firm")]
impl Firm {
    #[handler]
    async fn open(&self, ctx: ObjectContext<'_>, opening: Json<Balance>) -> HandlerResult<()> {
        if ctx.get::<Bytes>(BOOKS).await?.is_some() {
            return Err(failure("already open").into());
        }
        let Balance { cash, holdings, .. } = opening.0;
        let (cash, pages) = (Account { owned: cash, outgoing: 0 }, holdings.len() / SYMBOLS_A_PAGE);
        let mut books = Books { cash, pages, ..Books::default() };
        let mut pages = BTreeMap::<String, Page>::new();
        for (symbol, owned) in holdings {
            let page = books.page_of(&symbol).map(|name| pages.entry(name).or_default());
            page.unwrap_or(&mut books.shares).insert(symbol, Account { owned, outgoing: 0 });
        }
        for (name, page) in &pages {
            ctx.set(name, encode(page));
        }
        ctx.set(BOOKS, encode(&books));
        Ok(())
    }

    #[handler]
    async fn hold(&self, ctx: ObjectContext<'_>, leg: Json<Leg>) -> HandlerResult<bool> {
        take(Step::Hold, &ctx, leg.0).await
    }

    #[handler]
    async fn commit(&self, ctx: ObjectContext<'_>, leg: Json<Leg>) -> HandlerResult<bool> {
        take(Step::Commit, &ctx, leg.0).await
    }

    #[handler]
    async fn release(&self, ctx: ObjectContext<'_>, leg: Json<Leg>) -> HandlerResult<bool> {
        take(Step::Release, &ctx, leg.0).await
    }

    /// Makes this firm's leg if the second firm makes the other. The object's lock serves as the hold.
    #[handler]
    async fn exchange(&self, ctx: ObjectContext<'_>, trade: Json<Exchange>) -> HandlerResult<bool> {
        let Exchange { leg, second } = trade.0;
        if second == ctx.key() {
            let both_given = Leg { cash: -leg.cash.abs(), shares: -leg.shares.abs(), ..leg };
            return Ok(prepare(Step::Apply, &ctx, both_given).await?.is_some());
        }
        let opposite = Leg { symbol: leg.symbol.clone(), cash: -leg.cash, shares: -leg.shares };
        let Some(changed) = prepare(Step::Apply, &ctx, leg).await? else { return Ok(false) };
        let settled = ctx.object_client::<FirmClient>(second).decide(Json(opposite)).call().await?;
        if settled {
            changed.write(&ctx);
        }
        Ok(settled)
    }

    #[handler]
    async fn decide(&self, ctx: ObjectContext<'_>, leg: Json<Leg>) -> HandlerResult<bool> {
        take(Step::Apply, &ctx, leg.0).await
    }

    #[handler]
    async fn cash(&self, ctx: SharedObjectContext<'_>) -> HandlerResult<i64> {
        Ok(decode::<Books>(ctx.get(BOOKS).await?)?.cash.owned)
    }

    #[handler]
    async fn balance(&self, ctx: SharedObjectContext<'_>) -> HandlerResult<Json<Balance>> {
        let Books { cash, open_holds, pages, mut shares } = decode(ctx.get(BOOKS).await?)?;
        for page in 0..pages {
            shares.extend(decode::<Page>(ctx.get(&page.to_string()).await?)?);
        }
        let holdings = shares.into_iter().map(|(symbol, account)| (symbol, account.owned));
        let holdings = holdings.filter(|&(_, owned)| owned != 0).collect();
        Ok(Json(Balance { cash: cash.owned, holdings, open_holds, ..Balance::default() }))
    }
}

/// Takes one step with a leg, unless the firm is short.
async fn take(step: Step, ctx: &ObjectContext<'_>, leg: Leg) -> HandlerResult<bool> {
    Ok(prepare(step, ctx, leg).await?.map(|changed| changed.write(ctx)).is_some())
}

async fn prepare(step: Step, ctx: &ObjectContext<'_>, leg: Leg) -> HandlerResult<Option<Changed>> {
    let mut books: Books = decode(ctx.get(BOOKS).await?)?;
    let mut page = None;
    if let Some(name) = books.page_of(&leg.symbol) {
        page = Some((decode::<Page>(ctx.get(&name).await?)?, name));
    }
    let shares = page.as_mut().map_or(&mut books.shares, |(page, _)| page);
    let shares = shares.entry(leg.symbol).or_default();
    if !(books.cash.take(step, leg.cash) && shares.take(step, leg.shares)) {
        return Ok(None);
    }
    books.open_holds = books.open_holds.wrapping_add_signed(step.holds());
    Ok(Some(Changed { books, page }))
}

impl Changed {
    fn write(self, ctx: &ObjectContext<'_>) {
        if let Some((page, name)) = &self.page {
            ctx.set(name, encode(page));
        }
        ctx.set(BOOKS, encode(&self.books));
    }
}

impl Step {
    /// By how much it changes the number of holds.
    fn holds(self) -> i64 {
        match self {
            Self::Hold => 1,
            Self::Commit | Self::Release => -1,
            Self::Apply => 0,
        }
    }
}

impl Books {
    fn page_of(&self, symbol: &str) -> Option<String> {
        let hash = symbol.bytes().fold(0, |hash, byte| hash * 131 % 65_521 + usize::from(byte));
        hash.checked_rem(self.pages).map(|page| page.to_string())
    }
}

impl Account {
    fn take(&mut self, step: Step, change: i64) -> bool {
        self.outgoing += step.holds() * (-change).max(0);
        self.owned += if matches!(step, Step::Commit | Step::Apply) { change } else { 0 };
        self.outgoing <= self.owned
    }
}

fn encode(value: &impl Serialize) -> Bytes {
    postcard::to_stdvec(value).expect("books are plain data").into()
}

fn decode<T: DeserializeOwned>(bytes: Option<Bytes>) -> Result<T, TerminalError> {
    let bytes = bytes.ok_or_else(|| failure("not open"))?;
    postcard::from_bytes(&bytes).map_err(|error| failure(&error.to_string()))
}
