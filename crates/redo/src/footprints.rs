//! Which requests may be redone side by side.
//!
//! Two requests *conflict* if they, or anything that they cause, use one actor, and either changes it. Those must keep their order.
//!
//! Changes of amounts add up to the same in any order, so they count only at a *scarce* account: one actor's amount of one asset,
//! of which some change was refused. There a transaction's debit waits for [the credits that it needs](crate::waves). Whoever does
//! more than one plain debit or credit there, such as to hold an amount for a while, conflicts with all others.
//!
//! The first run gives each request's footprint, but for what it did in lost batches. A pass may find more. If it then turns out to
//! have run two requests that conflict out of their order, it is made again.

use crank_kernel::{AmountChange, HandlerLog, HandlerRun, RequestTag, Time, Uses};
use rayon::prelude::*;
use rustc_hash::{FxHashMap, FxHashSet};

use crate::by_request::ByRequest;
use crate::waves::{self, Claim, Mode};

/// What some batches' handlers have done.
#[derive(Default)]
pub struct Observed {
    accesses: Vec<(RequestTag, Access)>,
    /// The runs that are not part of a client's transaction, in order.
    pub other_runs: Vec<HandlerRun>,
    wakes: Vec<(RequestTag, Wake)>,
}

/// All that one request has done with one actor, or with one account.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
struct Access {
    /// A hash of its name.
    target: u64,
    uses: Uses,
    is_clients_root: bool,
    debits: bool,
    credits: bool,
    /// The name and the amount of its change of an account. If it makes several, it is exclusive.
    change: (u32, i64),
}

/// When a request's first timer or sleep is due.
#[derive(Clone, Copy)]
pub struct Wake {
    pub at: Time,
    pub is_sleep: bool,
}

/// All that each request is known to use.
#[derive(Default)]
pub struct Footprints {
    /// One for each request and target. Of transactions' accounts it has only the scarce ones.
    accesses: ByRequest<Access>,
    wakes: FxHashMap<RequestTag, Wake>,
    scarce: FxHashSet<u64>,
    /// The scarce accounts that have refused a credit.
    full: FxHashSet<u64>,
    caution: Caution,
}

/// How the amounts are ordered at accounts that have refused nothing. Each is slower than the one before.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Caution {
    #[default]
    NotAtAll,
    /// Plain debits wait for credits.
    Debits,
    /// All changes of one actor's amounts conflict.
    AllChanges,
}

/// Which conflicts count.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Among {
    Actors,
    ActorsAndAmounts,
}

impl Observed {
    /// Adds what is in a kernel's log.
    pub fn add(&mut self, log: &HandlerLog) {
        let mut accesses = Vec::with_capacity(log.runs.len() + log.amounts.len());
        for &run in &log.runs {
            let HandlerRun { request, actor: target, uses, .. } = run;
            let is_clients_root = run.answers_client && run.is_in_clients_transaction;
            accesses.push((request, Access { target, uses, is_clients_root, ..Access::default() }));
            self.wakes.extend(run.wakes_at.map(|at| (request, Wake { at, is_sleep: run.sleeps })));
            self.other_runs.extend((!run.is_in_clients_transaction).then_some(run));
        }
        for &AmountChange { request, account, amount, name, is_final, is_refused } in &log.amounts {
            let uses = Uses { is_exclusive: !is_final, is_refused, ..Uses::default() };
            let (debits, credits, change) = (amount < 0, amount >= 0, (name, amount));
            let access =
                Access { target: account, uses, debits, credits, change, is_clients_root: false };
            accesses.push((request, access));
        }
        accesses.sort_unstable_by_key(|(request, it)| (u64::from_ne_bytes(request.0), it.target));
        accesses.dedup_by(|next, kept| next.0 == kept.0 && kept.1.merge(&next.1));
        self.accesses.extend(accesses);
    }

    /// Each at least once.
    pub fn requests(&self) -> impl Iterator<Item = RequestTag> {
        self.accesses.iter().filter(|it| !it.1.is_account()).map(|it| it.0)
    }
}

impl Footprints {
    /// A transaction that has `failed` its trial does not do what the first run did, so its refusals and roll-backs say nothing of it.
    pub fn learn(&mut self, observed: &[&Observed], failed: &FxHashSet<RequestTag>) {
        let all = || observed.par_iter().flat_map(|it| &it.accesses);
        let refused = all().map(|it| it.1).filter(|it| it.is_account() && it.uses.is_refused);
        for access in refused.collect::<Vec<_>>() {
            self.scarce.insert(access.target);
            self.full.extend(access.credits.then_some(access.target));
        }
        let matters = |it: &Access| {
            !it.is_account()
                || it.uses.is_exclusive
                || self.caution > Caution::NotAtAll
                || self.scarce.contains(&it.target)
        };
        let own = |(request, mut access): (RequestTag, Access)| {
            if failed.contains(&request) {
                (access.uses.is_refused, access.uses.drops_changes) = (false, false);
            }
            (request, access)
        };
        let is_news = |(request, access): &(RequestTag, Access)| {
            !self.of(*request).any(|known| {
                let mut merged = known;
                merged.merge(access) && merged == known
            })
        };
        let news: Vec<_> =
            all().filter(|it| matters(&it.1)).copied().map(own).filter(is_news).collect();
        if !news.is_empty() {
            let mut accesses = std::mem::take(&mut self.accesses).into_all();
            accesses.par_extend(news);
            self.accesses = ByRequest::merging(accesses, Access::merge);
        }
        for &(request, wake) in observed.iter().flat_map(|it| &it.wakes) {
            let known = self.wakes.entry(request).or_insert(wake);
            *known = Wake { at: known.at.min(wake.at), is_sleep: known.is_sleep || wake.is_sleep };
        }
    }

    /// It must then learn all that was observed once more.
    pub fn set_caution(&mut self, caution: Caution) {
        self.caution = caution;
    }

    pub fn wake_of(&self, request: RequestTag) -> Option<Wake> {
        self.wakes.get(&request).copied()
    }

    /// Whether a request has begun a transaction, which has no effect until it is decided.
    pub fn is_transaction(&self, request: RequestTag) -> bool {
        self.of(request).any(|it| it.is_clients_root)
    }

    pub fn actors_of(&self, request: RequestTag) -> impl Iterator<Item = u64> {
        self.of(request).filter(|it| !it.is_account()).map(|it| it.target)
    }

    /// The accounts from which a workflow has asked to take something.
    pub fn debits_of(&self, request: RequestTag) -> impl Iterator<Item = u64> {
        self.of(request).filter(|it| it.debits).map(|it| it.target)
    }

    pub fn changes_amounts(&self, request: RequestTag) -> bool {
        self.of(request).any(|it| it.uses.changes_amounts)
    }

    pub fn was_refused(&self, request: RequestTag) -> bool {
        self.of(request).any(|it| it.uses.is_refused)
    }

    /// For requests in their order, the first wave in which each can run. One that does not run is given as nothing.
    pub fn waves(&self, requests: &[Option<RequestTag>]) -> Vec<u32> {
        let mut waves = Vec::with_capacity(requests.len());
        self.place(requests, Among::ActorsAndAmounts, |first_free| {
            waves.push(first_free);
            first_free
        });
        waves
    }

    /// Whether these waves keep every two requests that conflict in their order.
    pub fn allows(&self, requests: &[Option<RequestTag>], waves: &[u32], among: Among) -> bool {
        let (mut waves, mut is_allowed) = (waves.iter().copied(), true);
        self.place(requests, among, |first_free| {
            let wave = waves.next().expect("each request has one");
            is_allowed &= wave >= first_free;
            wave
        });
        is_allowed
    }

    fn place(&self, requests: &[Option<RequestTag>], among: Among, choose: impl FnMut(u32) -> u32) {
        let claims = |(place, request): (usize, &Option<RequestTag>)| {
            let own = request.map(|it| self.modes(it, among)).into_iter().flatten();
            own.map(move |(target, mode)| Claim { place, target, mode })
        };
        let claims: Vec<_> =
            requests.par_iter().enumerate().with_min_len(256).flat_map_iter(claims).collect();
        waves::assign(requests.len(), &claims, choose);
    }

    fn modes(&self, request: RequestTag, among: Among) -> impl Iterator<Item = (u64, Mode)> {
        let accesses = self.accesses.of(request).iter().map(|it| it.1);
        let drops_changes = accesses.clone().any(|it| it.uses.drops_changes);
        let has_amounts = among == Among::ActorsAndAmounts;
        accesses.filter_map(move |access| {
            let Access { target, uses, change: (_, amount), .. } = access;
            let is_plain = !uses.is_exclusive && !uses.is_refused && !drops_changes;
            let orders_amounts = has_amounts && self.caution == Caution::AllChanges;
            let mode = match access.is_account() {
                false if uses.is_exclusive || orders_amounts && uses.changes_amounts => {
                    Mode::Exclusive
                }
                false => Mode::Read,
                true if !has_amounts => return None,
                true if is_plain && !self.full.contains(&target) => Mode::Change(amount),
                true if self.scarce.contains(&target) => Mode::Exclusive,
                true => return None,
            };
            Some((target, mode))
        })
    }

    fn of(&self, request: RequestTag) -> impl Iterator<Item = Access> {
        self.accesses.of(request).iter().map(|it| it.1)
    }
}

impl Access {
    fn is_account(&self) -> bool {
        self.debits || self.credits
    }

    /// Adds another, and says so, if that has the same target.
    fn merge(&mut self, other: &Self) -> bool {
        if self.target == other.target {
            self.uses = self.uses.and(other.uses);
            self.uses.is_exclusive |= self.change != other.change;
            self.is_clients_root |= other.is_clients_root;
            (self.debits, self.credits) =
                (self.debits | other.debits, self.credits | other.credits);
        }
        self.target == other.target
    }
}
