//! A model of a group whose replicas run the real [`Rejoin`](super::Rejoin), for stateright.
//!
//! A step is a fault, a timeout, or an *exchange*: one replica speaks to another, and they answer
//! each other until done. Any message that is not part of the exchange is lost. A bounded number of
//! exchanges are cut short at any one message, which then strays: it may arrive at any later time,
//! and again and again. A pause or a partition is merely a stretch without some exchanges.
//!
//! `checks.rs` and `absences.rs` list the scenarios, and `journal/rejoin-model.md` what they came to.

mod absences;
mod checks;
mod group;
mod healing;
mod plan;
mod replica;
mod rule;
mod walk;

use std::collections::BTreeSet;

use stateright::{Model, Property};

use super::Disk;
use crate::NodeId;
use crate::rejoin::Standing;
use group::{Group, Letter};
use healing::Healing;
use plan::Plan;
use replica::{Entries, Replica, Role, Saved, Seat, end_of, last_of, node};
use rule::Rule;

const ONE_LEADER: &str = "a term has one leader";
const COMMITS_KEPT: &str = "no committed entry is lost or changed";
const NOT_OVERRATED: &str = "a leader that is heeded knows what its follower has lost";
const HEALS: &str = "once faults stop, all catch up and commit, even with the furthest halted";
const MAJORITY_GOES_ON: &str = "a majority that has caught up needs nobody else";
const DEMOTED_NOT_NEEDED: &str =
    "once a demotion is committed, a minority restarts without that member";

/// Where a search starts, and how far it may go.
#[derive(Debug, Clone)]
struct Scenario {
    plan: Plan,
    /// Start from blank disks, not with seat 0 leading and its first entry committed everywhere.
    is_new: bool,
    /// Steps taken before the search, free of charge.
    opening: Vec<Step>,
    budget: Budget,
    /// Who may restart, and who may campaign. Seats that are alike need not all be tried.
    restarting: &'static [Seat],
    campaigning: &'static [Seat],
    /// Whether one more disk may be bad at once than a minority of any voters. Old ones are then left out.
    exceeds_minority: bool,
    /// Whether any number of disks may be bad, so long as one good one holds every commit and the latest term.
    /// A group that demotes nobody loses nothing by that, so neither may one that does.
    spares_one: bool,
    /// Pairs that never speak during the search, the lower seat first.
    apart: &'static [(Seat, Seat)],
    checks_progress: bool,
    /// It is searched by random walks, not in full.
    is_walk: bool,
    broken: Option<Rule>,
}

/// How many more of each kind of step may be taken.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Hash)]
struct Budget {
    campaigns: u8,
    proposals: u8,
    changes: u8,
    restarts: u8,
    blackouts: u8,
    strays: u8,
}

#[derive(Debug, Clone, Hash, PartialEq)]
struct State {
    group: Group,
    left: Budget,
    /// Counted only on a walk, which would otherwise end at the first step that changes nothing.
    steps: u32,
}

#[derive(Debug, Clone, PartialEq)]
enum Step {
    Campaign(Seat),
    Propose(Seat),
    /// The leader names the members of the next stage.
    Change(Seat),
    Restart(Seat, Fate),
    /// Every replica restarts.
    Blackout,
    Exchange {
        opener: Opener,
        held_up: Option<usize>,
    },
}

/// What becomes of a disk at a restart.
#[derive(Debug, Clone, PartialEq)]
enum Fate {
    Kept,
    Wiped,
    Damaged,
    /// Swapped for a copy with these entries. Any log that ever was will do, which is more than
    /// could really happen, and needs no record of each disk's past.
    Old(Entries),
}

/// The first message of an exchange.
#[derive(Debug, Clone, Copy, PartialEq)]
enum Opener {
    Ask(Seat, Seat),
    Solicit(Seat, Seat),
    /// With how many entries.
    Append(Seat, Seat, usize),
    Stray(usize),
}

impl Model for Scenario {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        let mut group = Group::blank(&self.plan.without(self.broken), self.broken);
        if !self.is_new {
            let healing =
                Healing { up: group.seats().collect(), halted: None, has_caretaker: false };
            healing.found(&mut group);
        }
        for step in &self.opening {
            take(&mut group, step.clone());
        }
        vec![State { group, left: self.budget, steps: 0 }]
    }

    fn actions(&self, State { group, left, .. }: &State, steps: &mut Vec<Step>) {
        let mut openers: Vec<Opener> = (0..group.strays.len()).map(Opener::Stray).collect();
        for seat in group.seats() {
            let replica = group.replica(seat);
            let is_apart = |peer: Seat| self.apart.contains(&(seat.min(peer), seat.max(peer)));
            let peers = group.seats().filter(|&peer| peer != seat && !is_apart(peer));
            if !replica.rejoin.is_caught_up() {
                openers.extend(peers.clone().map(|peer| Opener::Ask(seat, peer)));
            }
            let members = replica.members();
            let peers = peers.filter(|&peer| members.contains(node(peer)));
            match &replica.role {
                Role::Follower => {}
                Role::Candidate { .. } => openers.extend(peers.map(|to| Opener::Solicit(seat, to))),
                Role::Leader { .. } => {
                    // It sends nothing shorter than what it knows to be committed.
                    for length in replica.saved.committed.max(1)..=replica.saved.entries.len() {
                        openers.extend(peers.clone().map(|to| Opener::Append(seat, to, length)));
                    }
                    steps.extend((left.proposals > 0).then_some(Step::Propose(seat)));
                    let is_ready =
                        |it: NodeId| group.replica(it.0 as Seat - 1).rejoin.is_caught_up();
                    let is_due = replica.may_change() && replica.members().learners().all(is_ready);
                    steps.extend((left.changes > 0 && is_due).then_some(Step::Change(seat)));
                }
            }
            if left.campaigns > 0 && self.campaigning.contains(&seat) && replica.may_campaign() {
                steps.push(Step::Campaign(seat));
            }
            if left.restarts > 0 && self.restarting.contains(&seat) {
                steps.extend(
                    self.fates(group, seat).into_iter().map(|fate| Step::Restart(seat, fate)),
                );
            }
        }
        steps.extend((left.blackouts > 0).then_some(Step::Blackout));
        for opener in openers {
            steps.push(Step::Exchange { opener, held_up: None });
            if left.strays > 0 {
                // A walk takes one step of many, so it does not pay to try each for its length.
                let sent =
                    if self.is_walk { 6 } else { exchange(&mut group.clone(), opener, None) };
                let first = if matches!(opener, Opener::Stray(_)) { 2 } else { 1 };
                steps.extend((first..=sent).map(|at| Step::Exchange { opener, held_up: Some(at) }));
            }
        }
    }

    fn next_state(&self, state: &State, step: Step) -> Option<State> {
        let State { mut group, mut left, steps } = state.clone();
        match step {
            Step::Campaign(_) => left.campaigns -= 1,
            Step::Propose(_) => left.proposals -= 1,
            Step::Change(_) => left.changes -= 1,
            Step::Restart(..) => left.restarts -= 1,
            Step::Blackout => left.blackouts -= 1,
            Step::Exchange { held_up, .. } => left.strays -= u8::from(held_up.is_some()),
        }
        take(&mut group, step);
        Some(State { group, left, steps: steps + u32::from(self.is_walk) })
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(ONE_LEADER, |_, state: &State| !state.group.had_rival_leaders),
            Property::always(COMMITS_KEPT, |_, state: &State| state.group.keeps_commits()),
            Property::always(NOT_OVERRATED, |_, state: &State| {
                state.group.replicas().all(|replica| !replica.was_overrated)
            }),
            Property::always(HEALS, |scenario: &Self, state: &State| {
                !scenario.checks_progress || scenario.heals(state.group.clone())
            }),
            Property::always(MAJORITY_GOES_ON, |scenario: &Self, state: &State| {
                !(scenario.checks_progress && scenario.plan.is_fixed())
                    || majority_goes_on(&state.group)
            }),
            Property::always(DEMOTED_NOT_NEEDED, |scenario: &Self, state: &State| {
                !scenario.checks_progress || scenario.voters_go_on(&state.group)
            }),
        ]
    }
}

impl Scenario {
    fn fates(&self, group: &Group, seat: Seat) -> Vec<Fate> {
        let mut fates = vec![Fate::Kept];
        let is_spent = |half: Vec<Seat>| {
            let others_bad = half.iter().filter(|&&it| it != seat && group.replica(it).is_bad);
            others_bad.count() >= (half.len() - 1) / 2 + usize::from(self.exceeds_minority)
        };
        let is_spared = |other| other != seat && group.holds_all_that_was_decided(other);
        if self.plan.halves().filter(|half| half.contains(&seat)).any(is_spent)
            && !(self.spares_one && group.seats().any(is_spared))
        {
            return fates;
        }
        fates.push(Fate::Wiped);
        // Damage differs from a wipe only where it could be taken for a new group's.
        if self.is_new || self.exceeds_minority {
            fates.push(Fate::Damaged);
        }
        if !self.exceeds_minority && group.replica(seat).saved.disk == Disk::Whole {
            let logs = group.written.iter();
            let prefixes =
                logs.flat_map(|log| (0..=log.len()).map(|length| log[..length].to_vec()));
            fates.extend(prefixes.collect::<BTreeSet<_>>().into_iter().map(Fate::Old));
        }
        fates
    }

    /// Whether the voters heal by themselves, if a demotion is committed, no leader has begun to undo it, and every
    /// majority of them holds one that has caught up.
    fn voters_go_on(&self, group: &Group) -> bool {
        let stage = last_of(&group.committed).stage;
        let members = self.plan.stage(stage).expect("an entry names a stage of the plan");
        let is_undone = group.written.iter().any(|log| last_of(log).stage > stage);
        let up: Vec<_> = members.voters.iter().copied().map(replica::seat).collect();
        let have_restarted =
            members.is_quorum(|node| !group.replica(replica::seat(node)).rejoin.is_caught_up());
        let is_due =
            members.demoted.is_some() && !members.is_joint() && !is_undone && !have_restarted;
        !is_due || Healing { up, halted: None, has_caretaker: false }.succeeds(&mut group.clone())
    }

    /// Beyond a minority it may instead stay shut and say so, and must heal once it is recovered.
    fn heals(&self, mut group: Group) -> bool {
        let furthest = group.seats().max_by_key(|&seat| end_of(&group.replica(seat).saved.entries));
        let healing = Healing {
            up: group.seats().collect(),
            halted: furthest.filter(|_| self.plan.halves().all(|half| half.len() > 1)),
            has_caretaker: self.broken != Some(Rule::Caretaker),
        };
        if healing.succeeds(&mut group) {
            return true;
        }
        let is_shut = |replica: &Replica| matches!(replica.rejoin.standing(), Standing::Shut(_));
        (self.exceeds_minority || self.spares_one) && group.replicas().any(is_shut) && {
            let mut recovered = self.recover(&group);
            let installed = recovered.replica(0).saved.entries.clone();
            Healing { halted: None, ..healing }.succeeds(&mut recovered)
                && recovered.committed.starts_with(&installed)
        }
    }

    /// The next generation, whose every replica begins with the furthest log as committed.
    fn recover(&self, group: &Group) -> Group {
        let logs = group.replicas().map(|it| &it.saved.entries);
        let entries = logs.max_by_key(|it| end_of(it)).cloned().unwrap_or_default();
        let (term, committed) = (last_of(&entries).term, entries.len());
        let saved =
            replica::Saved { term, vote: None, entries, committed, disk: super::Disk::Whole };
        let mut recovered = Group::blank(&self.plan, self.broken);
        group.seats().for_each(|seat| recovered.act(seat, |it| it.restart(Some(saved.clone()))));
        recovered
    }
}

fn majority_goes_on(group: &Group) -> bool {
    let majority = group.seats().len() / 2 + 1;
    let caught_up = group.seats().filter(|&seat| group.replica(seat).rejoin.is_caught_up());
    let up: Vec<Seat> = caught_up.rev().take(majority).collect();
    up.len() < majority
        || Healing { up, halted: None, has_caretaker: false }.succeeds(&mut group.clone())
}

fn take(group: &mut Group, step: Step) {
    match step {
        Step::Campaign(seat) => group.act(seat, Replica::campaign),
        Step::Propose(seat) => group.act(seat, Replica::propose),
        Step::Change(seat) => group.act(seat, Replica::change),
        Step::Restart(seat, fate) => restart(group, seat, fate),
        Step::Blackout => group.seats().for_each(|seat| restart(group, seat, Fate::Kept)),
        Step::Exchange { opener, held_up } => _ = exchange(group, opener, held_up),
    }
}

fn restart(group: &mut Group, seat: Seat, fate: Fate) {
    let swapped = match fate {
        Fate::Kept => None,
        Fate::Wiped => Some(Saved::default()),
        Fate::Damaged => Some(Saved { disk: Disk::Damaged, ..Saved::default() }),
        Fate::Old(entries) => {
            let term = last_of(&entries).term;
            Some(Saved { term, entries, disk: Disk::Whole, ..Saved::default() })
        }
    };
    group.act(seat, |replica| {
        replica.restart(swapped);
        replica.wait();
    });
}

/// Runs an exchange, and returns how many messages it took.
fn exchange(group: &mut Group, opener: Opener, held_up: Option<usize>) -> usize {
    let (from, to, message) = match opener {
        Opener::Ask(from, to) => (from, to, group.act(from, |replica| replica.ask(to))),
        Opener::Solicit(from, _) if group.replica(from).leads() => return 0,
        Opener::Solicit(from, to) => (from, to, group.replica(from).address(to, 0)),
        Opener::Append(from, to, length) => (from, to, group.replica(from).address(to, length)),
        Opener::Stray(which) => return group.exchange(group.strays[which].clone(), held_up),
    };
    message.map_or(0, |message| group.exchange(Letter { from, to, message }, held_up))
}
