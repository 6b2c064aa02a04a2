//! Every order of events for a few transfers between two whole actors, with deposits, deadlines and withdrawals.
//!
//! The steps do what `side.rs` and `coordinator.rs` in `crank/transfers` do. Each side has channels of its own, which allows
//! more orders than lanes would.

use stateright::{Checker, Model, Property};

use super::LARGE_PAGE;
use super::memory::{ASSETS, Lines, Memory, Rows, birth, place_of};
use super::rules::{Broken, require};
use super::world::{Amounts, changes_of};
use crate::escrow::{
    Coordinator, Decision, Fate, Home, Order, Orders, Refusal, Side, Vote, borrow_all,
};

/// No transfer here needs as many rounds, unless two keep each other from their funds for ever.
const ROUNDS_MAX: u8 = 7;

#[derive(Clone, Copy)]
struct Market {
    /// By actor.
    opening: [Amounts; 2],
    /// Each transfer's changes at the first actor, and whether it has a deadline. The second gets the opposite. Oldest first.
    transfers: &'static [(Amounts, bool)],
    deposits: &'static [(usize, Amounts)],
    may_give_up: bool,
    mistake: Option<Mistake>,
}

#[derive(Debug, Clone, Copy, PartialEq)]
enum Mistake {
    ReleaseLeavesLines,
    AbortStaysInLines,
    AbortKeepsHold,
    WakeIsLost,
    TryPassesLines,
}

#[derive(Debug, Clone, Default, PartialEq, Eq, Hash)]
struct World {
    actors: [(Rows, Lines); 2],
    truth: [Amounts; 2],
    transfers: Vec<(Coordinator, [SideTask; 2])>,
    deposits: usize,
    broken: Option<Broken>,
}

#[derive(Debug, Clone, Default, PartialEq, Eq, Hash)]
struct SideTask {
    order: Option<Order>,
    /// On their way to the coordinator. An error is a refusal for good.
    votes: Vec<Result<Vote, Refusal>>,
    rounds: u8,
    /// The assets that it has lacked, until it ends.
    places: [bool; 2],
    sleeps_for: Option<usize>,
    is_woken: bool,
    holds: bool,
    /// Whether it has committed, once it has ended.
    end: Option<bool>,
}

#[derive(Debug, Clone, Copy, PartialEq)]
enum Step {
    Obey(usize, usize),
    Wake(usize, usize),
    Hear(usize, usize),
    Expire(usize),
    Withdraw(usize),
    Deposit,
}

impl Model for Market {
    type State = World;
    type Action = Step;

    fn init_states(&self) -> Vec<World> {
        let side = SideTask { order: Some(Order::Try), ..SideTask::default() };
        let begin = |it: &(_, bool)| (Coordinator::new(2, it.1), [side.clone(), side.clone()]);
        let mut world =
            World { transfers: self.transfers.iter().map(begin).collect(), ..World::default() };
        (0..2).for_each(|actor| self.deposit(&mut world, (actor, self.opening[actor])));
        vec![world]
    }

    fn actions(&self, world: &World, steps: &mut Vec<Step>) {
        for (transfer, (_, sides)) in world.transfers.iter().enumerate() {
            for (actor, side) in sides.iter().enumerate() {
                steps.extend(side.order.map(|_| Step::Obey(transfer, actor)));
                steps.extend(side.is_woken.then_some(Step::Wake(transfer, actor)));
                steps.extend(side.votes.first().map(|_| Step::Hear(transfer, actor)));
            }
            if self.may_give_up {
                steps.extend([Step::Expire(transfer), Step::Withdraw(transfer)]);
            }
        }
        steps.extend((world.deposits < self.deposits.len()).then_some(Step::Deposit));
    }

    fn next_state(&self, before: &World, step: Step) -> Option<World> {
        let mut world = before.clone();
        world.broken = self.take(&mut world, step).and_then(|()| self.check(&world)).err();
        (before.broken.is_none() && world != *before).then_some(world)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("no rule is broken", |_, world: &World| world.broken.is_none()),
            Property::sometimes("one is made after a wait", |_, world: &World| {
                world
                    .transfers
                    .iter()
                    .any(|(_, [side, _])| side.rounds > 1 && side.end == Some(true))
            }),
        ]
    }
}

impl Market {
    fn take(&self, world: &mut World, step: Step) -> Result<(), Broken> {
        match step {
            Step::Obey(transfer, actor) => return self.obey(world, transfer, actor),
            Step::Wake(transfer, actor) => {
                self.at_side(world, (transfer, actor), |side| side.wake_others());
                let side = &mut world.transfers[transfer].1[actor];
                (side.is_woken, side.sleeps_for) = (false, None);
                side.votes.push(Ok(Vote::Ready));
            }
            Step::Hear(transfer, actor) => match world.transfers[transfer].1[actor].votes.remove(0)
            {
                Ok(vote) => world.coordinate(transfer, |it| it.hear(actor as u32, vote))?,
                Err(why) => world
                    .coordinate(transfer, |it| it.decide(Fate::Refused(actor as u32, Some(why))))?,
            },
            Step::Expire(transfer) => world.coordinate(transfer, Coordinator::expire)?,
            Step::Withdraw(transfer) => {
                world.coordinate(transfer, |it| it.decide(Fate::Withdrawn))?
            }
            Step::Deposit => {
                self.deposit(world, self.deposits[world.deposits]);
                world.deposits += 1;
            }
        }
        Ok(())
    }

    fn obey(&self, world: &mut World, transfer: usize, actor: usize) -> Result<(), Broken> {
        let (at, amounts) = ((transfer, actor), self.amounts(transfer, actor));
        let mut side = world.transfers[transfer].1[actor].clone();
        match side.order.take().expect("it has one") {
            Order::Try => self.attempt(world, at, &mut side)?,
            Order::Release => {
                self.at_side(world, at, |side| side.release(0));
                if self.mistake == Some(Mistake::ReleaseLeavesLines) {
                    self.at_side(world, at, |side| side.leave_lines());
                    side.places = [false; 2];
                }
                side.holds = false;
                side.votes.push(Ok(Vote::Ready));
            }
            order => {
                let (commits, changes) = (order == Order::Commit, changes_of(amounts));
                if side.holds && (commits || self.mistake != Some(Mistake::AbortKeepsHold)) {
                    self.crank(world, actor, |it| {
                        Home::load(it, u64::MAX).end_hold(&borrow_all(&changes), commits, 0)
                    });
                }
                require(side.holds || !commits, Broken::Holds)?;
                (0..2).filter(|_| commits).for_each(|it| world.truth[actor][it] += amounts[it]);
                side.end = Some(commits);
            }
        }
        if let Some(commits) = side.end {
            if commits || self.mistake != Some(Mistake::AbortStaysInLines) {
                self.at_side(world, at, |side| side.leave_lines());
            }
            let rounds = side.rounds.min(2) * u8::from(commits);
            side = SideTask { votes: side.votes, rounds, end: side.end, ..SideTask::default() };
        }
        world.transfers[transfer].1[actor] = side;
        Ok(())
    }

    fn attempt(
        &self,
        world: &mut World,
        at: (usize, usize),
        side: &mut SideTask,
    ) -> Result<(), Broken> {
        side.rounds += 1;
        require(side.rounds < ROUNDS_MAX && side.sleeps_for.is_none(), Broken::Restless)?;
        let may_take = [0, 1].map(|asset| self.may_take(world, at, asset));
        let passes = self.mistake == Some(Mistake::TryPassesLines) && side.rounds == 1;
        let (changes, waits) = (changes_of(self.amounts(at.0, at.1)), self.transfers[at.0].1);
        let (changes, birth) =
            (&borrow_all(&changes), (waits && !passes).then(|| birth(at.0 as u8)));
        match self.crank(world, at.1, |it| Side::new(it, u64::MAX, changes, birth).attempt(0)) {
            Decision::Refused(Refusal::Short(asset)) => {
                require(!may_take[place_of(asset)], Broken::WrongRefusal)?;
                if waits {
                    self.at_side(world, at, |side| side.join_line(asset));
                    (side.places[place_of(asset)], side.sleeps_for) = (true, Some(place_of(asset)));
                    side.votes.push(Ok(Vote::Short(asset.into())));
                } else {
                    side.end = Some(false);
                    side.votes.push(Err(Refusal::Short(asset.into())));
                }
            }
            decision => {
                require(decision == Decision::Done && may_take == [true; 2], Broken::Overtaken)?;
                side.holds = true;
                side.votes.push(Ok(Vote::Held));
            }
        }
        Ok(())
    }

    fn check(&self, world: &World) -> Result<(), Broken> {
        for (actor, (rows, lines)) in world.actors.iter().enumerate() {
            let sides = || world.transfers.iter().map(|it| &it.1[actor]);
            require(rows.accounts.map(|it| it.owned()) == world.truth[actor], Broken::Ownership)?;
            require(world.truth[actor].iter().all(|it| *it >= 0), Broken::Range)?;
            let holds = sides().filter(|side| side.holds).count() as i64;
            require(rows.status.unwrap_or_default().holds() == holds, Broken::Holds)?;
            let has_lines = [0, 1].map(|asset| sides().any(|side| side.places[asset]));
            require(rows.accounts.map(|it| it.has_line()) == has_lines, Broken::LeftOver)?;
            require(has_lines.contains(&true) || *lines == Lines::default(), Broken::LeftOver)?;
            for (transfer, side) in sides().enumerate().filter(|(_, side)| !side.is_woken) {
                let may_go =
                    side.sleeps_for.is_some_and(|it| self.may_take(world, (transfer, actor), it));
                require(!may_go, Broken::NeedlessWait)?;
            }
        }
        for (_, sides @ [first, second]) in &world.transfers {
            require(first.end.zip(second.end).is_none_or(|it| it.0 == it.1), Broken::HalfMade)?;
            if sides.iter().all(|it| it.order.is_none() && it.votes.is_empty() && !it.is_woken) {
                require(first.end == second.end, Broken::HalfMade)?;
                require(!first.holds && !second.holds, Broken::Holds)?;
                let sleeps = first.sleeps_for.or(second.sleeps_for).is_some();
                require(first.end.is_some() || sleeps, Broken::NeedlessWait)?;
            }
        }
        Ok(())
    }

    /// The rule for lines, by the model's own record.
    fn may_take(&self, world: &World, (transfer, actor): (usize, usize), asset: usize) -> bool {
        let need = |transfer| -self.amounts(transfer, actor)[asset].min(0);
        let goes_first = |other: &usize| {
            let side = &world.transfers[*other].1[actor];
            side.holds || self.transfers[transfer].1 && *other < transfer && side.places[asset]
        };
        let taken: i64 = (0..self.transfers.len()).filter(goes_first).map(need).sum();
        need(transfer) == 0 || need(transfer) <= world.truth[actor][asset] - taken
    }

    fn amounts(&self, transfer: usize, actor: usize) -> Amounts {
        self.transfers[transfer].0.map(|it| if actor == 0 { it } else { -it })
    }

    fn deposit(&self, world: &mut World, (actor, amounts): (usize, Amounts)) {
        for asset in 0..2 {
            let amount = [(ASSETS[asset], amounts[asset])];
            assert!(
                self.crank(world, actor, |it| Home::load(it, u64::MAX).deposit(&amount).is_ok())
            );
            world.truth[actor][asset] += amounts[asset];
        }
    }

    fn at_side(
        &self,
        world: &mut World,
        (transfer, actor): (usize, usize),
        run: impl FnOnce(&mut Side<'_, '_, Memory<LARGE_PAGE>>),
    ) {
        let changes = changes_of(self.amounts(transfer, actor));
        let birth = self.transfers[transfer].1.then(|| birth(transfer as u8));
        self.crank(world, actor, |it| {
            run(&mut Side::new(it, u64::MAX, &borrow_all(&changes), birth))
        });
    }

    fn crank<T>(
        &self,
        world: &mut World,
        actor: usize,
        run: impl FnOnce(&mut Memory<LARGE_PAGE>) -> T,
    ) -> T {
        let (rows, lines) = std::mem::take(&mut world.actors[actor]);
        let mut store = Memory { rows, lines, ..Memory::default() };
        let result = run(&mut store);
        for woken in store.woken.into_iter().filter(|_| self.mistake != Some(Mistake::WakeIsLost)) {
            world.transfers[usize::from(woken)].1[actor].is_woken = true;
        }
        // Nothing reads these here, and they would multiply the states.
        store.rows.status.iter_mut().for_each(|it| (it.changes, it.usual_bits) = (0, 0));
        store.rows.status.take_if(|it| *it == Default::default());
        world.actors[actor] = (store.rows, store.lines);
        result
    }

    /// Gives the first rule that was broken.
    fn explore(self) -> Option<Broken> {
        let checker = self.checker().threads(2).spawn_dfs().join();
        println!("{} states for {:?}", checker.unique_state_count(), self.transfers);
        let Some(path) = checker.discovery("no rule is broken") else {
            checker.assert_properties();
            return None;
        };
        let broken = path.last_state().broken;
        println!("{broken:?} after {:?}", path.into_actions());
        broken
    }
}

impl World {
    fn coordinate(
        &mut self,
        transfer: usize,
        step: impl FnOnce(&mut Coordinator) -> Orders,
    ) -> Result<(), Broken> {
        let (coordinator, sides) = &mut self.transfers[transfer];
        for (side, order) in step(coordinator) {
            let side = &mut sides[side as usize];
            // Only a wake that crosses an abort is answered when no vote is open, and that answer is dropped.
            let has_open_vote = side.order.is_none() && side.end.is_none();
            require(has_open_vote || order == Order::Abort, Broken::Restless)?;
            side.order = if has_open_vote { Some(order) } else { side.order };
        }
        Ok(())
    }
}

/// Both need the same amounts at both actors, which suffice for one of them until the deposits come.
const RIVALS: Market = Market {
    opening: [[3, 0], [0, 2]],
    transfers: &[([-3, 2], true), ([-2, 1], true)],
    deposits: &[(0, [2, 0]), (1, [0, 1])],
    may_give_up: true,
    mistake: None,
};

/// The oldest needs the most, and the youngest goes the other way and pays for it.
const QUEUE: Market = Market {
    opening: [[1, 0], [3, 0]],
    transfers: &[([-3, 0], true), ([-1, 0], true), ([3, 0], true)],
    deposits: &[],
    ..RIVALS
};

#[test]
fn transfers_are_whole_and_in_order_and_never_stuck() {
    let passing = &[([-3, 2], true), ([-2, 1], true), ([-1, 1], false)];
    for market in [RIVALS, QUEUE, Market { transfers: passing, may_give_up: false, ..RIVALS }] {
        assert_eq!(market.explore(), None);
    }
}

#[test]
fn planted_mistakes_in_transfers_are_found() {
    for (market, mistake, broken) in [
        (RIVALS, Mistake::ReleaseLeavesLines, Broken::Restless),
        (RIVALS, Mistake::AbortStaysInLines, Broken::LeftOver),
        (RIVALS, Mistake::AbortKeepsHold, Broken::Holds),
        (RIVALS, Mistake::WakeIsLost, Broken::NeedlessWait),
        (QUEUE, Mistake::TryPassesLines, Broken::Overtaken),
    ] {
        assert_eq!(
            Market { mistake: Some(mistake), ..market }.explore(),
            Some(broken),
            "{mistake:?}"
        );
    }
}
