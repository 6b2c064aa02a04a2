//! Which steps may be redone side by side.
//!
//! Two steps *conflict* if they are of one request, or if they use one actor and either changes it. Those must keep their order.
//!
//! Changes of amounts add up to the same in any order, so they count only at a *scarce* account: one actor's amount of one asset,
//! of which some change was refused. There a transaction's debit waits for [the credits that it needs](crate::waves). Whoever does
//! more than one plain debit or credit there, such as to hold an amount for a while, conflicts with all others.
//!
//! The first run gives each step's footprint, but for what was done in lost batches. A pass finds that. If it then turns out to
//! have run two steps that conflict out of their order, it is made again. What cannot be put down to one step of the script,
//! such as a lost step's work or a workflow's hold, counts for all steps of its request.

use crank_kernel::{AmountChange, HandlerRun, LogEntries, RequestTag, Uses};
use rayon::prelude::*;
use rustc_hash::FxHashSet;

use crate::by_key::ByKey;
use crate::script::Script;
use crate::waves::{self, Claim, Mode, Unit};

/// What some batches' handlers have done.
#[derive(Default)]
pub struct Observed {
    /// Each with its [owner](HandlerRun::owner) and its request.
    accesses: Vec<((u64, RequestTag), Access)>,
    /// The name of each transaction on several kernels, and that of its step.
    pub transactions: Vec<(u64, u64)>,
}

/// All that one step has done with one actor, or with one account.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
struct Access {
    /// A hash of its name.
    target: u64,
    uses: Uses,
    debits: bool,
    credits: bool,
    /// The name and the amount of its change of an account. If it makes several, it is exclusive.
    change: (u32, i64),
}

/// All that each step is known to use.
#[derive(Default)]
pub struct Footprints {
    /// One for each target, by a step's name or a request's tag. Of transactions' accounts it has only the scarce ones.
    accesses: ByKey<Access>,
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
    /// Takes the runs and the amounts out of a kernel's log.
    pub fn take_from(&mut self, log: &mut LogEntries) {
        let mut accesses = Vec::with_capacity(log.runs.len() + log.amounts.len());
        for HandlerRun { request, owner, actor: target, uses } in std::mem::take(&mut log.runs) {
            accesses.push(((owner, request), Access { target, uses, ..Access::default() }));
        }
        for it in std::mem::take(&mut log.amounts) {
            let AmountChange { request, account: target, amount, is_final, is_refused, .. } = it;
            let uses = Uses { is_exclusive: !is_final, is_refused, ..Uses::default() };
            let (debits, credits, change) = (amount < 0, amount >= 0, (it.name as u32, amount));
            let owner = if is_final { it.owner } else { request.to_u64() };
            accesses.push(((owner, request), Access { target, uses, debits, credits, change }));
        }
        accesses.sort_unstable_by_key(|((owner, _), it)| (*owner, it.target));
        accesses.dedup_by(|next, kept| next.0 == kept.0 && kept.1.merge(&next.1));
        self.accesses.extend(accesses);
        let steps = log.steps.iter();
        self.transactions.extend(steps.filter_map(|it| Some((it.transaction?, it.head.name))));
    }

    /// Each at least once.
    pub fn requests(&self) -> impl Iterator<Item = RequestTag> {
        self.accesses.iter().filter(|it| !it.1.is_account()).map(|it| it.0.1)
    }
}

impl Footprints {
    /// A step that has `failed` its trial does not do what the first run did, so its refusals and roll-backs say nothing of it.
    pub fn learn(&mut self, observed: &[&Observed], script: &Script, failed: &FxHashSet<u64>) {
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
        let steps =
            ByKey::new(observed.par_iter().flat_map(|it| &it.transactions).copied().collect());
        let own = |((owner, request), mut access): ((u64, RequestTag), Access)| {
            let step = steps.last(owner).copied().unwrap_or(owner);
            if failed.contains(&step) {
                (access.uses.is_refused, access.uses.drops_changes) = (false, false);
            }
            (script.place_of(step).map_or(request.to_u64(), |_| step), access)
        };
        let is_news = |(key, access): &(u64, Access)| {
            !self.of(*key).any(|known| {
                let mut merged = known;
                merged.merge(access) && merged == known
            })
        };
        let news: Vec<_> =
            all().filter(|it| matters(&it.1)).copied().map(own).filter(is_news).collect();
        if !news.is_empty() {
            let mut accesses = std::mem::take(&mut self.accesses).into_all();
            accesses.par_extend(news);
            self.accesses = ByKey::merging(accesses, Access::merge);
        }
    }

    /// It must then learn all that was observed once more.
    pub fn set_caution(&mut self, caution: Caution) {
        self.caution = caution;
    }

    pub fn actors_of(&self, step: Unit) -> impl Iterator<Item = u64> {
        let all = self.of(step.name).chain(self.of(step.request));
        all.filter(|it| !it.is_account()).map(|it| it.target)
    }

    /// For steps in their order, the first wave in which each can run. One that does not run is given as nothing.
    pub fn waves(&self, steps: &[Option<Unit>]) -> Vec<u32> {
        let mut waves = Vec::with_capacity(steps.len());
        self.place(steps, Among::ActorsAndAmounts, |first_free| {
            waves.push(first_free);
            first_free
        });
        waves
    }

    /// Whether these waves keep every two steps that conflict in their order.
    pub fn allows(&self, steps: &[Option<Unit>], waves: &[u32], among: Among) -> bool {
        let (mut waves, mut is_allowed) = (waves.iter().copied(), true);
        self.place(steps, among, |first_free| {
            let wave = waves.next().expect("each step has one");
            is_allowed &= wave >= first_free;
            wave
        });
        is_allowed
    }

    fn place(&self, steps: &[Option<Unit>], among: Among, choose: impl FnMut(u32) -> u32) {
        let claims = |(place, step): (usize, &Option<Unit>)| {
            (*step).into_iter().flat_map(move |Unit { name, request, chain }| {
                let keys = [request].into_iter().chain((name != request).then_some(name));
                let modes = keys.flat_map(move |key| self.modes(key, among));
                let modes = modes.chain([(request, Mode::Exclusive)]);
                modes.map(move |(target, mode)| Claim { place, chain, target, mode })
            })
        };
        let claims: Vec<_> =
            steps.par_iter().enumerate().with_min_len(256).flat_map_iter(claims).collect();
        waves::assign(steps.len(), &claims, choose);
    }

    fn modes(&self, key: u64, among: Among) -> impl Iterator<Item = (u64, Mode)> {
        let accesses = self.accesses.of(key).iter().map(|it| it.1);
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

    fn of(&self, key: u64) -> impl Iterator<Item = Access> {
        self.accesses.of(key).iter().map(|it| it.1)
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
            (self.debits, self.credits) =
                (self.debits | other.debits, self.credits | other.credits);
        }
        self.target == other.target
    }
}
