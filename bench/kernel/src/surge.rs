//! Sudden and uneven loads on kernels that each have only so much fuel a millisecond.
//!
//! Time is counted in rounds, and not read from a clock. In each round every kernel that has fuel left runs one batch, and its
//! packets arrive in the next. So every figure is the same on any machine, however busy that is. Fuel leaves out what it costs
//! to take in and send packets, so under callgrind this counts the instructions of one kernel too.

use std::collections::BTreeMap;

use anyhow::{Context, Result, bail, ensure};
use clap::{Args, ValueEnum};
use crank_kernel::{
    ActorId, Attempt, Batch, BatchIndex, Code, Finished, Input, Key, Notice, Outcome, Outputs,
    Request, Time,
};
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use serde_json::{Value, json};

use crate::callgrind;
use crate::exchange::{Contract, Exchange, cpu_time};
use crate::shares::Shares;

const ROUND_MS: u64 = 4;
/// Trades that take more rounds than this are counted with those that take so many.
const ROUNDS_MAX: u64 = 9;
const RETRY_MS: u64 = 100;
const LINE_MS: u64 = 200;
/// A run fails if its trades have not ended so long after the last was sent.
const DRAIN_MS_MAX: u64 = 120_000;
/// An idle actor has merged after this long.
const MERGED_MS: u64 = 40_000;
const STALL_MS: u64 = 4_000;
const PAUSE_AT_MS: u64 = 400;
const TURN_MS: u64 = 2_000;
const FIRMS: usize = 2_000;
/// So many firms at a time are on half of all sides, and the first of them on a sixth.
const HOT_FIRMS: usize = 5;
/// A hot firm sells all symbols, and any other a few.
const SYMBOLS: usize = 2_000;
const SYMBOLS_SOLD: usize = 8;
const PLENTY: i64 = 1 << 50;

/// A load, and the kernels that it meets.
#[derive(Args, Clone, Copy)]
#[command(next_help_heading = "The `surge` workload")]
pub struct Surge {
    /// What happens.
    #[arg(long, value_enum, default_value_t = Case::Cold)]
    case: Case,
    /// How many kernels there are.
    #[arg(long, default_value_t = 64)]
    pub kernels: u32,
    /// How many trades are sent each second.
    #[arg(long, default_value_t = 25_000)]
    rate: u64,
    /// Each kernel has so many times the fuel that an even share of the trades takes.
    #[arg(long, default_value_t = 2.0)]
    headroom: f64,
    /// The first hot firm's kernel is stopped for so many milliseconds, after the first 400.
    #[arg(long, default_value_t = 0)]
    pause_ms: u64,
    /// Each kernel runs a batch in one of so many rounds, at random, as on busy machines.
    #[arg(long, default_value_t = 1)]
    slowness: u32,
    /// Each trade is made under one of so many contracts, at random. Without this, each has its own.
    #[arg(long)]
    reused: Option<usize>,
    /// The kernel whose instructions callgrind counts. Without this, the first hot firm's.
    #[arg(long)]
    counted: Option<usize>,
}

#[derive(Clone, Copy, PartialEq, Eq, ValueEnum)]
enum Case {
    /// The full load meets whole firms.
    Cold,
    /// So it does, and the largest firm's kernel is stopped for the first four seconds.
    Stall,
    /// The hot firms have two thirds of what their trades need at worst, and a hundred more.
    Thin,
    /// Other firms are hot every two seconds, and contracts lie beside their buyers.
    Moving,
    /// The same, but contracts lie anywhere.
    MovingPlain,
    /// A sixth of the contracts lie beside the first firm, but it never trades and none is hot. That is `moving` without its escrows.
    Crowded,
    /// No firm is hot, and contracts lie beside their buyers.
    Uniform,
}

#[derive(Clone, Copy)]
struct Trade {
    contract: usize,
    due_ms: u64,
    buyer: usize,
    seller: usize,
    symbol: usize,
    qty: i64,
    price: i64,
}

/// Amounts by firm and symbol. Cash has no symbol.
type Amounts = BTreeMap<(usize, Option<usize>), i64>;

/// What the first hot firm's kernel has done in some span of time.
#[derive(Clone, Copy, Default)]
struct Work {
    fuel: u64,
    /// The part of that for which a leader would shorten its batches.
    flood_fuel: u64,
    deliveries: u64,
    sent_bytes: usize,
}

struct Run {
    surge: Surge,
    exchange: Exchange,
    trades: Vec<Trade>,
    books: Amounts,
    home: usize,
    start: Time,
    now_ms: u64,
    round_fuel: i64,
    /// Says which kernels run in a round.
    turns: SmallRng,
    /// Each kernel's fuel. A batch may overspend, and the next ones then wait.
    credits: Vec<i64>,
    /// With the number of the trade, if the input is one.
    inboxes: Vec<Vec<(Input, Option<usize>)>>,
    /// The trades that are under way: by when they are to be sent, then by their place in a kernel's log, and then by request.
    unsent: BTreeMap<u64, Vec<usize>>,
    attempts: BTreeMap<(usize, BatchIndex, u32), usize>,
    saved: BTreeMap<String, usize>,
    waits_ms: Vec<Option<u64>>,
    answered: usize,
    rejected: usize,
    /// How many would be, if each trade ended before the next began.
    rejected_in_turn: usize,
    refused: usize,
    stream_bytes: usize,
    /// Batches, packets with messages, those messages, and deliveries, on all kernels.
    counts: [u64; 4],
    shares: Shares,
    /// For each line of the report.
    work: Vec<Work>,
}

impl Surge {
    pub fn run(self, mut exchange: Exchange, count: usize) -> Result<()> {
        let trades = Vec::from_iter((0..count).map(|number| self.trade(number)));
        let books = self.opening(&trades);
        for firm in 0..FIRMS {
            let (cash, holdings) = owned_by(&books, firm);
            let opening = json!({"cash": cash, "holdings": holdings});
            exchange.answer("firm", &firm_id(firm), "open", &opening)?;
        }
        let contracts = BTreeMap::from_iter(trades.iter().map(|it| (it.contract, *it)));
        exchange.open_contracts(contracts.into_values().map(|it| self.contract(it)))?;
        let even_fuel = fuel_of_a_settlement(&mut exchange)? * self.rate / u64::from(self.kernels);
        let mut unsent = BTreeMap::<_, Vec<_>>::new();
        (0..count).for_each(|number| unsent.entry(trades[number].due_ms).or_default().push(number));
        let last = exchange.kernels.iter().map(|kernel| kernel.pressure().time.0).max();
        let mut run = Run {
            surge: self,
            home: exchange.home(&ActorId::new("firm", firm_id(0))),
            start: Time(last.unwrap_or(0) + 1000),
            now_ms: 0,
            round_fuel: ((even_fuel * ROUND_MS / 1000) as f64 * self.headroom) as i64,
            turns: SmallRng::seed_from_u64(1),
            credits: vec![0; exchange.kernels.len()],
            inboxes: vec![Vec::new(); exchange.kernels.len()],
            attempts: BTreeMap::new(),
            saved: BTreeMap::new(),
            waits_ms: vec![None; count],
            answered: 0,
            rejected: 0,
            rejected_in_turn: rejected_in_turn(books.clone(), &trades),
            refused: 0,
            stream_bytes: 0,
            counts: [0; 4],
            shares: Shares::new(exchange.kernels.len()),
            work: Vec::new(),
            exchange,
            trades,
            books,
            unsent,
        };
        callgrind::start();
        while run.answered < count {
            ensure!(run.now_ms < run.trades[count - 1].due_ms + DRAIN_MS_MAX, "it does not end");
            run.round()?;
        }
        let mut figures = run.report();
        run.check_books()?;
        if !callgrind::is_running() {
            run.merge(&mut figures)?;
        }
        println!("{figures}");
        run.check_books()
    }

    fn trade(self, number: usize) -> Trade {
        let mut own = SmallRng::seed_from_u64(!(number as u64));
        let contract = self.reused.map_or(number, |count| own.random_range(0..count));
        let mut random = SmallRng::seed_from_u64(contract as u64);
        let due_ms = number as u64 * 1000 / self.rate / ROUND_MS * ROUND_MS;
        let first = HOT_FIRMS * self.turn(due_ms);
        let [buyer, seller] = [(); 2].map(|()| match random.random_range(0..6) {
            _ if matches!(self.case, Case::Crowded | Case::Uniform) => {
                random.random_range(FIRMS / 2..FIRMS)
            }
            0 => first,
            1 | 2 => first + random.random_range(1..HOT_FIRMS),
            _ => random.random_range(FIRMS / 2..FIRMS),
        });
        let symbol = match seller < FIRMS / 2 {
            true => random.random_range(0..SYMBOLS),
            false => (seller * SYMBOLS_SOLD + random.random_range(0..SYMBOLS_SOLD)) % SYMBOLS,
        };
        let mut random = if self.reused.is_some() { own } else { random };
        let (qty, price) = (random.random_range(1..=100), random.random_range(1..=1000));
        Trade { contract, due_ms, buyer, seller, symbol, qty, price }
    }

    fn turn(self, at_ms: u64) -> usize {
        let moves = matches!(self.case, Case::Moving | Case::MovingPlain);
        if moves { (at_ms / TURN_MS) as usize % (FIRMS / 2 / HOT_FIRMS) } else { 0 }
    }

    fn contract(self, Trade { contract: number, buyer, seller, symbol, .. }: Trade) -> Contract {
        let beside = match self.case {
            Case::Moving | Case::Uniform => Some(buyer),
            Case::MovingPlain => None,
            Case::Crowded => Some(if number.is_multiple_of(6) { 0 } else { buyer }),
            _ => [buyer, seller].into_iter().find(|firm| *firm >= HOT_FIRMS),
        };
        let prefix = beside.map(|firm| firm_id(firm) + ":").unwrap_or_default();
        let id = format!("{prefix}c{number}");
        Contract { id, buyer: firm_id(buyer), seller: firm_id(seller), symbol }
    }

    fn opening(self, trades: &[Trade]) -> Amounts {
        let turns = 1 + trades.iter().map(|trade| self.turn(trade.due_ms)).max().unwrap_or(0);
        let all = |firm| (0..SYMBOLS).map(move |symbol| ((firm, Some(symbol)), 0));
        let mut needs: Amounts = (0..turns * HOT_FIRMS).flat_map(all).collect();
        let mut sums = Amounts::new();
        for (account, change) in trades.iter().flat_map(|trade| trade.changes()) {
            let sum = sums.entry(account).or_default();
            *sum += change;
            if change < 0 {
                let need = needs.entry(account).or_default();
                *need = (-*sum).max(*need);
            }
        }
        for ((firm, _), amount) in &mut needs {
            let is_thin = self.case == Case::Thin && *firm < HOT_FIRMS;
            *amount = if is_thin { *amount * 2 / 3 + 100 } else { PLENTY };
        }
        needs
    }
}

impl Trade {
    fn changes(&self) -> [((usize, Option<usize>), i64); 4] {
        let Self { buyer, seller, symbol, qty, price, .. } = *self;
        let (cash, symbol) = (qty * price, Some(symbol));
        [
            ((buyer, None), -cash),
            ((seller, symbol), -qty),
            ((seller, None), cash),
            ((buyer, symbol), qty),
        ]
    }
}

impl Run {
    fn round(&mut self) -> Result<()> {
        self.work.resize(1 + (self.now_ms / LINE_MS) as usize, Work::default());
        for number in self.unsent.remove(&self.now_ms).unwrap_or_default() {
            self.send(number)?;
        }
        let mut packets = Vec::new();
        for kernel in 0..self.inboxes.len() {
            let Some(outputs) = self.run_batch(kernel)? else { continue };
            let sent_bytes: usize = outputs.packets.iter().map(|it| it.messages.len()).sum();
            self.stream_bytes += sent_bytes;
            let frames = outputs.packets.iter().map(|it| u64::from(it.count)).filter(|it| *it > 0);
            let more = [1, frames.clone().count() as u64, frames.sum(), outputs.deliveries];
            self.counts.iter_mut().zip(more).for_each(|(count, more)| *count += more);
            if let Some(work) = self.work.last_mut().filter(|_| kernel == self.home) {
                work.fuel += outputs.fuel_used;
                work.flood_fuel += outputs.flood_fuel;
                work.deliveries += outputs.deliveries;
                work.sent_bytes += sent_bytes;
            }
            packets.extend(outputs.packets);
        }
        for packet in packets {
            self.inboxes[packet.to.0 as usize].push((Input::Packet(packet), None));
        }
        self.now_ms += ROUND_MS;
        Ok(())
    }

    fn send(&mut self, number: usize) -> Result<()> {
        let trade @ Trade { qty, price, .. } = self.trades[number];
        let actor = ActorId::new("contract", self.surge.contract(trade).id);
        let inbox = &mut self.inboxes[self.exchange.home(&actor)];
        let key = Key::Uuid((1 << 48 | number as u128).to_be_bytes());
        let argument = serde_cbor_2::to_vec(&json!({"price": price, "qty": qty}))?;
        let request = Request::new("", &key, actor.address(), "settle", &argument);
        inbox.push((Input::Request(request), Some(number)));
        Ok(())
    }

    /// Runs a kernel, if it has both work and fuel.
    fn run_batch(&mut self, number: usize) -> Result<Option<Outputs>> {
        let (kernel, credit) = (&mut self.exchange.kernels[number], &mut self.credits[number]);
        *credit = (*credit).min(0) + self.round_fuel;
        let (time, pressure) = (Time(self.start.0 + self.now_ms), kernel.pressure());
        let is_due = pressure.runnable || pressure.next_due.is_some_and(|due| due <= time);
        let is_home = number == self.home;
        let is_stalled = self.surge.case == Case::Stall && self.now_ms < STALL_MS;
        let is_paused = (PAUSE_AT_MS..PAUSE_AT_MS + self.surge.pause_ms).contains(&self.now_ms);
        let is_stopped = is_home && (is_stalled || is_paused)
            || !self.turns.random_ratio(1, self.surge.slowness);
        if *credit <= 0 || is_stopped || !is_due && self.inboxes[number].is_empty() {
            return Ok(None);
        }
        let (inputs, trades): (_, Vec<_>) = self.inboxes[number].drain(..).unzip();
        let batch = Batch { time, fuel: *credit as u64, seed: 1, inputs, ..Batch::default() };
        let mut run = || kernel.run(&batch);
        let before = cpu_time();
        let is_counted = number == self.surge.counted.unwrap_or(self.home);
        let outputs = if is_counted { callgrind::count(run) } else { run() }?;
        self.shares.add(number, &batch, &outputs, cpu_time() - before);
        *credit -= outputs.fuel_used as i64;
        for (position, trade) in (0..).zip(trades) {
            self.attempts.extend(trade.map(|trade| ((number, outputs.batch, position), trade)));
        }
        outputs.notices.iter().try_for_each(|notice| self.hear(number, notice))?;
        Ok(Some(outputs))
    }

    fn hear(&mut self, kernel: usize, notice: &Notice) -> Result<()> {
        let mut trade_of = |Attempt { batch, position }: Attempt| {
            self.attempts.remove(&(kernel, batch, position)).context("no such attempt")
        };
        match notice {
            Notice::Saved(attempt, request) => {
                self.saved.insert(request.to_string(), trade_of(*attempt)?);
            }
            Notice::Refused(attempt, problem) if problem.code == Code::Overloaded => {
                self.unsent.entry(self.now_ms + RETRY_MS).or_default().push(trade_of(*attempt)?);
                self.refused += 1;
            }
            Notice::Finished(Finished { request, outcome: Outcome::Returned(result), .. }) => {
                let number = self.saved.remove(&request.to_string()).context("no such request")?;
                self.waits_ms[number] = Some(self.now_ms + ROUND_MS - self.trades[number].due_ms);
                self.answered += 1;
                if serde_cbor_2::from_slice::<Value>(result)?["status"] != "settled" {
                    ensure!(self.surge.case == Case::Thin, "a trade with ample funds was rejected");
                    self.rejected += 1;
                    return Ok(());
                }
                for (account, change) in self.trades[number].changes() {
                    *self.books.entry(account).or_default() += change;
                }
            }
            other => bail!("a wrong answer: {other:?}"),
        }
        Ok(())
    }

    /// Prints a line for each span of time, and gives the figures of the whole run.
    fn report(&self) -> Value {
        println!("from ms  p99 ms  the home's kernel: % of its fuel  deliveries  KiB sent");
        let p99_ms = |waits: &[Option<u64>]| {
            let mut waits = Vec::from_iter(waits.iter().flatten().copied());
            waits.sort_unstable();
            waits.get(waits.len() * 99 / 100).copied().unwrap_or(0)
        };
        let first_at = |ms| self.trades.partition_point(|trade| trade.due_ms < ms);
        for (from_ms, work) in (0..).step_by(LINE_MS as usize).zip(&self.work) {
            let p99_ms = p99_ms(&self.waits_ms[first_at(from_ms)..first_at(from_ms + LINE_MS)]);
            let (percent, kib) = (self.percent_of_fuel(work), work.sent_bytes >> 10);
            println!("{from_ms:7} {p99_ms:7} {percent:33} {:11} {kib:9}", work.deliveries);
        }
        let count = self.trades.len();
        let [batches, packets, frames, deliveries] = self.counts.map(|it| it as f64 / count as f64);
        println!(
            "a trade: {batches:.2} batches, {packets:.2} packets, {frames:.2} frames, {deliveries:.2} deliveries"
        );
        // A trade is answered in the round of its last batch. With fuel to spare, it has a batch in each.
        let mut by_rounds = BTreeMap::<u64, usize>::new();
        for wait_ms in self.waits_ms[count / 2..].iter().flatten() {
            *by_rounds.entry((wait_ms / ROUND_MS).min(ROUNDS_MAX)).or_default() += 1;
        }
        json!({
            "last_half_by_rounds": by_rounds,
            "p99_ms": p99_ms(&self.waits_ms),
            "last_half_p99_ms": p99_ms(&self.waits_ms[count / 2..]),
            "refused": self.refused,
            "rejected": self.rejected,
            "rejected_in_turn": self.rejected_in_turn,
            "shares": self.shares.report(count),
            "home_deliveries": self.work.iter().map(|it| it.deliveries).sum::<u64>(),
            "home_fuel": self.work.iter().map(|it| it.fuel).sum::<u64>(),
            "home_flood_fuel": self.work.iter().map(|it| it.flood_fuel).sum::<u64>(),
            "stream_bytes_each": self.stream_bytes / count,
        })
    }

    fn percent_of_fuel(&self, work: &Work) -> u64 {
        100 * work.fuel * ROUND_MS / LINE_MS / self.round_fuel as u64
    }

    /// Lets the firms cool and merge.
    fn merge(&mut self, figures: &mut Value) -> Result<()> {
        let (first, end_ms, bytes) = (self.work.len(), self.now_ms + MERGED_MS, self.stream_bytes);
        while self.now_ms < end_ms {
            self.round()?;
        }
        let work = &self.work[first..];
        figures["merge_home_fuel"] = work.iter().map(|it| it.fuel).sum::<u64>().into();
        figures["merge_peak_percent"] = work.iter().map(|it| self.percent_of_fuel(it)).max().into();
        figures["merge_stream_kib"] = ((self.stream_bytes - bytes) >> 10).into();
        Ok(())
    }

    fn check_books(&self) -> Result<()> {
        for firm in 0..FIRMS {
            let (found, (cash, holdings)) =
                (self.exchange.balance(&firm_id(firm))?, owned_by(&self.books, firm));
            let is_right =
                found["cash"] == cash && found["holdings"] == holdings && found["open_holds"] == 0;
            ensure!(is_right, "firm {firm} should have {cash} and {holdings}, but has {found}");
        }
        Ok(())
    }
}

fn rejected_in_turn(mut books: Amounts, trades: &[Trade]) -> usize {
    let is_rejected = |trade: &&Trade| {
        let changes = trade.changes();
        let is_short = changes.iter().any(|it| books.get(&it.0).unwrap_or(&0) + it.1 < 0);
        for (account, change) in changes.into_iter().filter(|_| !is_short) {
            *books.entry(account).or_default() += change;
        }
        is_short
    };
    trades.iter().filter(is_rejected).count()
}

/// As long as those of the load generator.
fn firm_id(firm: usize) -> String {
    format!("5eed5eed-f{firm}")
}

/// A firm's cash and holdings.
fn owned_by(books: &Amounts, firm: usize) -> (i64, Value) {
    let shares = books.range((firm, Some(0))..(firm + 1, None)).filter(|(_, qty)| **qty != 0);
    let holdings = shares.filter_map(|((_, symbol), qty)| Some((format!("S{}", (*symbol)?), *qty)));
    (books.get(&(firm, None)).copied().unwrap_or(0), holdings.collect())
}

fn fuel_of_a_settlement(exchange: &mut Exchange) -> Result<u64> {
    ["a", "b"].into_iter().try_for_each(|firm| exchange.open_firm(firm, 0..1))?;
    let contract = Contract { id: "a:c".into(), buyer: "a".into(), seller: "b".into(), symbol: 0 };
    exchange.open_contracts([contract].into_iter())?;
    let before = exchange.spent.fuel;
    exchange.answer("contract", "a:c", "settle", &json!({"price": 1, "qty": 1}))?;
    Ok(exchange.spent.fuel - before)
}
