//! One request's life: entered in the books, sent, answered, checked.

use std::cell::Cell;
use std::collections::VecDeque;
use std::time::Duration;

use crank_client::api::Outcome;
use crank_client::{Answer, Attempts, Client, Error, Request};
use futures_util::{StreamExt, future, stream};
use parking_lot::Mutex;
use serde::de::DeserializeOwned;

use crate::actors::{self, Settlement, Status};
use crate::check::{
    Account, Books, Chains, ContractBook, End, Findings, FirmBook, Mark, Offer, Verdict, require,
};
use crate::crew::BULK_IN_FLIGHT;
use crate::market::Market;
use crate::traffic::Order;

/// The latest settlements of a sample are sent again at the close, to see that keys are kept.
const REPEATS_KEPT: usize = 1_000;
const REPEAT_ONE_IN: u32 = 64;
/// How often a worker looks for settlements in doubt.
const DOUBTS_PAUSE: Duration = Duration::from_millis(50);

/// All that the workers of a run share.
pub(crate) struct Floor<'a> {
    pub market: &'a Market,
    pub books: Books<'a>,
    pub findings: Findings,
    chains: Chains,
    /// Settlements that were given up with their outcome unknown.
    pub in_doubt: Mutex<VecDeque<Pending>>,
    pub to_repeat: Mutex<VecDeque<(Request, Answer)>>,
}

/// A settlement without a certain end yet.
pub(crate) struct Pending {
    request: Request,
    offered: Offered,
}

/// What a request's answer is checked against.
pub(crate) enum Expectation {
    Settlement(Offered),
    /// Boxed, or its snapshot would make every settlement's larger.
    Read(Box<(Snapshot, ReadMarks)>),
}

/// What the books said of a contract or a firm before a read of it was sent.
pub(crate) enum Snapshot {
    Summary(u32, ContractBook),
    Balance(u32, FirmBook),
    Cash(u32, Account),
}

/// The latest batches that answers had named by then.
pub(crate) struct ReadMarks {
    home: Option<Mark>,
    all: Vec<u64>,
}

type Sent = Result<Answer, Box<Error>>;

/// A settlement, as the books know it.
pub(crate) struct Offered {
    offer: Offer,
    mark: Option<Mark>,
    /// Whether it was given up once, so that a refusal no longer proves anything.
    doubted: bool,
}

/// How an order ended, for the figures.
#[derive(Debug, Clone, Copy)]
pub(crate) struct Ending {
    pub fate: Fate,
    pub attempts: Attempts,
    /// The kernel that answered.
    pub kernel: Option<u32>,
}

impl Ending {
    pub fn unanswered(fate: Fate, attempts: Attempts) -> Self {
        Self { fate, attempts, kernel: None }
    }
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Fate {
    Settled,
    Rejected,
    Read,
    Refused,
    Unknown,
    /// The answer was of no use. It is among the findings.
    Wrong,
}

impl<'a> Floor<'a> {
    pub fn new(market: &'a Market, alone: bool) -> Self {
        Self {
            market,
            books: Books::new(market, alone),
            findings: Findings::default(),
            chains: Chains::new(),
            in_doubt: Mutex::default(),
            to_repeat: Mutex::default(),
        }
    }

    /// Places an order, and waits for its end.
    pub async fn place(&self, client: &Client, order: Order) -> Ending {
        let (request, expectation) = self.begin(client, order);
        let result = client.send(&request).await.map_err(Box::new);
        self.end(request, expectation, result)
    }

    /// Enters an order in the books, and makes its request.
    pub fn begin(&self, client: &Client, order: Order) -> (Request, Expectation) {
        let Self { market, books, .. } = self;
        let (request, before) = match order {
            Order::Settle { contract, trade } => {
                let request = actors::settle(market.contract_id(contract), trade);
                let (offer, mark) = (books.offer(contract, trade), self.mark(client, &request));
                return (request, Expectation::Settlement(Offered { offer, mark, doubted: false }));
            }
            Order::Summary { contract } => (
                actors::summary(market.contract_id(contract)),
                Snapshot::Summary(contract, books.contract(contract)),
            ),
            Order::Balance { firm } => {
                (actors::balance(market.firm_id(firm)), Snapshot::Balance(firm, books.firm(firm)))
            }
            Order::Cash { firm } => {
                (actors::cash(market.firm_id(firm)), Snapshot::Cash(firm, books.cash(firm)))
            }
        };
        let marks = self.mark_read(client, &request);
        (request, Expectation::Read(Box::new((before, marks))))
    }

    /// Checks how a request has ended, and enters that.
    pub fn end(&self, request: Request, expectation: Expectation, result: Sent) -> Ending {
        let (before, marks) = match expectation {
            Expectation::Settlement(offered) => {
                return self.end_settlement(Pending { request, offered }, result);
            }
            Expectation::Read(read) => *read,
        };
        self.end_read(&request, &marks, result, |answer| match &before {
            Snapshot::Summary(contract, it) => {
                self.books.check_summary(*contract, it, &decode(answer)?)
            }
            Snapshot::Balance(firm, it) => self.books.check_balance(*firm, it, &decode(answer)?),
            Snapshot::Cash(firm, it) => self.books.check_cash(*firm, it, decode(answer)?),
        })
    }

    /// Sends a settlement again.
    pub async fn settle(&self, client: &Client, pending: Pending) -> Ending {
        let result = client.send(&pending.request).await.map_err(Box::new);
        self.end_settlement(pending, result)
    }

    fn end_settlement(&self, pending: Pending, result: Sent) -> Ending {
        let answer = match result {
            Ok(answer) => answer,
            Err(error) => return Ending::unanswered(self.give_up(pending, &error), error.attempts),
        };
        let Pending { request, offered: Offered { offer, mark, .. } } = pending;
        let mut fate = Fate::Wrong;
        let verdict = decode(&answer).and_then(|Settlement { status, reason }| {
            let end;
            (fate, end) = match status {
                Status::Settled => (Fate::Settled, End::Settled),
                Status::Rejected => (Fate::Rejected, End::Rejected),
            };
            self.books.end(offer, end)?;
            require!(reason.is_some() == (end == End::Rejected), "{status:?} for {reason:?}");
            self.chains.check_call(mark, &answer)
        });
        self.judge(&request, verdict);

        let Answer { attempts, kernel, .. } = answer;
        if attempts.total() > 0 || rand::random_ratio(1, REPEAT_ONE_IN) {
            let mut to_repeat = self.to_repeat.lock();
            to_repeat.truncate(REPEATS_KEPT - 1);
            to_repeat.push_front((request, answer));
        }
        Ending { fate, attempts, kernel }
    }

    /// Runs `trading`, and meanwhile sends the settlements in doubt again. They cannot wait for the close,
    /// since a long run outlasts the time for which the cluster keeps their keys.
    pub async fn resolve_doubts_during(&self, client: &Client, trading: impl Future<Output = ()>) {
        let is_trading = Cell::new(true);
        let oldest = || is_trading.get().then(|| self.in_doubt.lock().pop_front())?;
        let resolve = async {
            while is_trading.get() {
                tokio::time::sleep(DOUBTS_PAUSE).await;
                let doubts = stream::iter(std::iter::from_fn(oldest));
                let sent = doubts.map(|pending| self.settle(client, pending));
                sent.buffer_unordered(BULK_IN_FLIGHT).count().await;
            }
        };
        let trade = async {
            trading.await;
            is_trading.set(false);
        };
        future::join(trade, resolve).await;
    }

    fn give_up(&self, mut pending: Pending, error: &Error) -> Fate {
        let fate = self.fate_of(&pending.request, error);
        match fate {
            Fate::Refused if !pending.offered.doubted => {
                self.judge(&pending.request, self.books.end(pending.offered.offer, End::Refused));
            }
            Fate::Refused | Fate::Unknown => {
                pending.offered.doubted = true;
                self.in_doubt.lock().push_back(pending);
            }
            _ => {}
        }
        fate
    }

    pub async fn read<T: DeserializeOwned>(
        &self,
        client: &Client,
        request: Request,
        check: impl FnOnce(&T) -> Verdict,
    ) -> Ending {
        let marks = self.mark_read(client, &request);
        let result = client.send(&request).await.map_err(Box::new);
        self.end_read(&request, &marks, result, |answer| check(&decode(answer)?))
    }

    fn end_read(
        &self,
        request: &Request,
        marks: &ReadMarks,
        result: Sent,
        check: impl FnOnce(&Answer) -> Verdict,
    ) -> Ending {
        match result {
            Ok(answer) => {
                let verdict = check(&answer).and(self.chains.check_read(marks.home, &answer));
                self.judge(request, verdict.and(self.chains.check_batches(&marks.all, &answer)));
                Ending { fate: Fate::Read, attempts: answer.attempts, kernel: answer.kernel }
            }
            Err(error) => Ending::unanswered(self.fate_of(request, &error), error.attempts),
        }
    }

    fn mark_read(&self, client: &Client, request: &Request) -> ReadMarks {
        ReadMarks { home: self.mark(client, request), all: self.chains.mark_all() }
    }

    /// Our requests are all sound, so only errors that pass are excused.
    fn fate_of(&self, request: &Request, error: &Error) -> Fate {
        if !error.problem.is_transient() {
            self.judge(request, Err(error.to_string()));
            return Fate::Wrong;
        }
        if error.outcome() == Outcome::Refused { Fate::Refused } else { Fate::Unknown }
    }

    fn mark(&self, client: &Client, request: &Request) -> Option<Mark> {
        client.known_kernel(request.actor()).map(|kernel| self.chains.mark(kernel))
    }

    pub fn judge(&self, request: &Request, verdict: Verdict) {
        if let Err(finding) = verdict {
            let (actor, key) = (request.actor(), request.idempotency_key());
            let key = key.map(|key| format!(" (key {key})")).unwrap_or_default();
            self.findings.add(format!("{}/{}{key}: {finding}", actor.actor_type, actor.id));
        }
    }
}

fn decode<T: DeserializeOwned>(answer: &Answer) -> Verdict<T> {
    answer.decode().map_err(|error| format!("{error} in {:?}", answer.result))
}
