//! Every step that can come next, and what it does.
//!
//! The steps do what `asks.rs`, `delivery.rs` and `totals.rs` in `parts` do. Replies are left out: a task may go
//! on at any time after the home has decided, which allows more orders than a real reply would.

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use stateright::{Model, Property};

use super::memory::{ASSETS, BRANCHES, HOME, Memory, Rows, birth, place_of, unpack};
use super::rules::{Broken, require};
use super::world::{
    Amounts, Mistake, Reached, Read, Size, Step, Task, World, amounts_of, changes_of,
};
use crate::escrow::branch::{AskHome, Branch};
use crate::escrow::home::{Decision, Home, Request};
use crate::escrow::message::{Action, Changes, Message, Refusal, borrow_all};
use crate::escrow::shares::{Share, Shares};
use crate::escrow::side::Side;
use crate::escrow::status::{Stage, Status};
use crate::escrow::sums::{Part, Sums};

/// Long enough for any timer to be due, and for any recall to be allowed to end.
const TICK_MS: u64 = 10_000;

pub struct Explorer<const PAGE_BYTES: usize> {
    size: Size,
    reached: Vec<(Reached, AtomicBool)>,
}

impl<const PAGE_BYTES: usize> Model for Explorer<PAGE_BYTES> {
    type State = World;
    type Action = Step;

    fn init_states(&self) -> Vec<World> {
        let mut world = World { truth: self.size.opening.map(i128::from), ..World::default() };
        for (asset, amount) in changes_of(self.size.opening) {
            assert!(self.at_home(&mut world, |home| home.deposit(&[(&asset, amount)]).is_ok()));
        }
        vec![world]
    }

    fn actions(&self, world: &World, steps: &mut Vec<Step>) {
        let size = &self.size;
        let actions = &[Action::Apply, Action::Hold][..=usize::from(size.has_holds)];
        for part in (0..=HOME).filter(|_| world.changes < size.changes) {
            let takes = size.menu.iter().filter(|it| size.has_deadlines && part > 0 && it[0] < 0);
            steps.extend(takes.map(|&amounts| Step::BeginPatient { part, amounts }));
            for &action in actions {
                steps.extend(size.menu.iter().map(|&amounts| Step::Begin {
                    part,
                    action,
                    amounts,
                }));
            }
        }
        for (task, state) in world.tasks.iter().enumerate() {
            match state {
                Task::Waiting { lacks, .. } => {
                    steps.extend(lacks.is_none().then_some(Step::Retry(task)))
                }
                Task::Patient { lacks, sleeps_for, .. } => match sleeps_for {
                    Some(_) => steps.push(Step::GiveUp(task)),
                    None => steps.extend(lacks.is_none().then_some(Step::Retry(task))),
                },
                Task::Held { .. } => {
                    steps.extend([true, false].map(|commits| Step::EndHold { task, commits }));
                }
            }
        }
        for (place, (from, to, message)) in world.mail.iter().enumerate() {
            let is_first = world.mail[..place].last().is_none_or(|it| (it.0, it.1) != (*from, *to));
            let is_return = matches!(message, Message::Return { .. });
            if is_first || (is_return && self.makes(Mistake::ReturnOvertakes)) {
                steps.push(Step::Deliver(place));
            }
        }
        steps.extend((world.commands < size.commands).then_some(Step::SplitOrMerge));
        steps.extend((0..BRANCHES).filter(|it| world.pings[*it]).map(Step::Acknowledge));
        steps.extend((world.ticks < size.ticks).then_some(Step::Tick));
        let is_due = world.timers.first().is_some_and(|(at_ms, _)| *at_ms <= world.now_ms);
        steps.extend(is_due.then_some(Step::FireTimer));
        match &world.read {
            None => steps.extend(size.has_read.then_some(Step::BeginRead)),
            Some(Read { parts, .. }) if parts.iter().all(Option::is_some) => {
                steps.push(Step::ReadHome);
            }
            Some(Read { parts, .. }) => {
                steps.extend(
                    (0..parts.len()).filter(|it| parts[*it].is_none()).map(Step::ReadBranch),
                );
            }
        }
    }

    fn next_state(&self, before: &World, step: Step) -> Option<World> {
        if before.broken.is_some() {
            return None;
        }
        let mut world = before.clone();
        let checked = || self.take(&mut world, step).and_then(|()| self.check(&world));
        world.broken = catch_unwind(AssertUnwindSafe(checked)).unwrap_or(Err(Broken::Panic)).err();
        // The order of the tasks means nothing.
        world.tasks.sort_by_key(|task| match *task {
            Task::Waiting { part, action, amounts, wants, lacks } => {
                (part, amounts, action as u8, wants, lacks)
            }
            Task::Patient { part, amounts, number, .. } => {
                (part, amounts, 2 + number, [false; 2], None)
            }
            Task::Held { part, amounts } => (part, amounts, u8::MAX, [false; 2], None),
        });
        (world != *before).then_some(world)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![Property::always("no rule is broken", |_, world: &World| world.broken.is_none())]
    }
}

impl<const PAGE_BYTES: usize> Explorer<PAGE_BYTES> {
    pub fn new(size: Size) -> Self {
        use Reached::*;
        let paths = [Short, Overflow, Page, Grant, RoomReturned, RecallEnded, ClosedBranch];
        let paths =
            paths.into_iter().chain([HoldEndedAtHome, Resplit, CoolMerge, ReadAgain, WrongSum]);
        let paths = paths.chain([
            Woken,
            AckAwaited,
            RecallOfOne,
            RefusedAtOnce,
            LentAhead,
            ShareAbsorbed,
            PausedMerge,
            Funded,
        ]);
        Self { size, reached: paths.map(|path| (path, false.into())).collect() }
    }

    pub fn reached(&self) -> Vec<Reached> {
        self.reached.iter().filter(|(_, seen)| seen.load(Relaxed)).map(|(path, _)| *path).collect()
    }

    /// Checks the rules that hold in every state.
    fn check(&self, world: &World) -> Result<(), Broken> {
        world.check_sums()?;
        let is_moving = world.parts[HOME].status.is_some_and(|it| it.stage == Stage::Moving);
        self.note(Reached::ShareAbsorbed, is_moving && world.has_handed_over(0));
        for task in &world.tasks {
            if let Task::Waiting { lacks: Some((asset, change)), .. }
            | Task::Patient { lacks: Some((asset, change)), .. } = *task
            {
                world.check_wait(asset, change)?;
            }
            if let Task::Patient { number, sleeps_for: Some(asset), .. } = *task {
                world.check_sleep(number, asset)?;
            }
        }
        if world.mail.is_empty() {
            // With nothing under way, a read is accepted at once and is exact.
            let parts: Vec<_> = world.parts.iter().map(|rows| self.read(*rows, world)).collect();
            let status = world.parts[HOME].status.unwrap_or_default();
            let sum = combine(status, &parts[HOME], &parts);
            require(sum == Some((world.truth, world.holds().count() as i64)), Broken::WrongRead)?;
        }
        Ok(())
    }

    fn take(&self, world: &mut World, step: Step) -> Result<(), Broken> {
        world.ticks += u64::from(step == Step::Tick);
        match step {
            Step::Begin { part, action, amounts } => {
                return self.begin(world, part, action, amounts);
            }
            Step::BeginPatient { part, amounts } => {
                world.changes += 1;
                self.try_patient(world, part, amounts, world.changes);
            }
            Step::Retry(task) | Step::GiveUp(task)
                if matches!(world.tasks[task], Task::Patient { .. }) =>
            {
                let Task::Patient { part, amounts, number, .. } = world.tasks.remove(task) else {
                    unreachable!()
                };
                match step {
                    Step::Retry(_) => self.try_patient(world, part, amounts, number),
                    _ => self.at_side(world, &borrow_all(&changes_of(amounts)), number, |it| {
                        it.leave_lines(0)
                    }),
                }
            }
            Step::Retry(task) | Step::GiveUp(task) => {
                let Task::Waiting { part, action, amounts, wants, .. } = world.tasks.remove(task)
                else {
                    unreachable!()
                };
                self.note(Reached::Woken, true);
                return self.decide(world, part, action, amounts, wants);
            }
            Step::EndHold { task, commits } => {
                let Task::Held { part, amounts } = world.tasks.remove(task) else { unreachable!() };
                self.end_hold(world, part, changes_of(amounts), commits);
            }
            Step::Deliver(place) => {
                let (from, to, message) = world.mail.remove(place);
                return self.deliver(world, from, to, message);
            }
            Step::SplitOrMerge => {
                let is_done = self.at_home(world, |home| home.lifecycle().split()).is_ok()
                    || self.at_home(world, |home| home.lifecycle().merge()).is_ok();
                world.commands += u8::from(is_done);
            }
            Step::Acknowledge(kernel) => world.pings[kernel] = false,
            // While it prepares a split the clock moves less, or that would be given up.
            Step::Tick if world.parts[HOME].status.is_some_and(|it| it.hot_ms.is_some()) => {
                world.now_ms += TICK_MS / 4;
            }
            Step::Tick => world.now_ms += TICK_MS,
            Step::FireTimer => {
                let (_, message) = world.timers.remove(0);
                self.note(Reached::AckAwaited, matches!(message, Message::Hot { .. }));
                return self.deliver(world, HOME, HOME, message);
            }
            Step::BeginRead => {
                let rows = world.parts[HOME];
                let parts = vec![None; rows.status.unwrap_or_default().branches as usize];
                let home = self.makes(Mistake::ReadHomeFirst).then_some(rows);
                world.read = Some(Read { parts, home, sums: vec![world.truth] });
            }
            Step::ReadBranch(number) => {
                let part = self.read(world.parts[number], world);
                world.read.as_mut().expect("a read has begun").parts[number] = Some(part);
            }
            Step::ReadHome => return self.end_read(world),
        }
        Ok(())
    }

    fn begin(
        &self,
        world: &mut World,
        part: usize,
        action: Action,
        amounts: Amounts,
    ) -> Result<(), Broken> {
        world.changes += 1;
        if part == HOME {
            return self.decide(world, part, action, amounts, [false; 2]);
        }
        let changes = changes_of(amounts);
        self.note(Reached::ClosedBranch, world.commands > 1 && world.parts[part].status.is_none());
        let list = &borrow_all(&changes);
        match self.crank(world, part, |it| Branch::load(it, part as u32).attempt(action, list)) {
            Ok(()) => world.accept(part, action, amounts),
            Err(AskHome { wants }) => {
                let change = Message::Change { action, changes, wants, recovery: 0, split: 0 };
                world.post(part, HOME, change);
            }
        }
        Ok(())
    }

    fn decide(
        &self,
        world: &mut World,
        part: usize,
        action: Action,
        amounts: Amounts,
        wants: [bool; 2],
    ) -> Result<(), Broken> {
        let (changes, places) =
            (changes_of(amounts), Vec::from_iter((0..2).filter(|it| wants[*it])));
        let (changes, asker) = (&borrow_all(&changes), Some((part as u32, &places[..])));
        let request = Request { action, changes, wants: asker, waited_ms: 0 };
        let (mail, before) = (world.mail.len(), world.parts[HOME]);
        match self.at_home(world, |home| home.attempt(request)) {
            Decision::Done => world.accept(part, action, amounts),
            Decision::Wait(change) => {
                let (asset, change) = change.unwrap_or_default();
                let lacks = Some((place_of(asset), change));
                self.note(Reached::RecallOfOne, world.mail.len() == mail + 1);
                world.tasks.push(Task::Waiting { part, action, amounts, wants, lacks });
            }
            Decision::Refused(refusal) => {
                let is_short = matches!(refusal, Refusal::Short(_));
                self.note(if is_short { Reached::Short } else { Reached::Overflow }, true);
                let was_never_lent = before.accounts.iter().all(|it| *it == it.without_loans());
                let is_split = before.status.is_some_and(|it| it.branches > 0);
                self.note(Reached::RefusedAtOnce, is_split && was_never_lent);
                world.check_refusal(&refusal.into_owned(), amounts)?;
            }
        }
        Ok(())
    }

    /// Its transaction takes the hold at once, and leaves it to the part that has asked.
    fn try_patient(&self, world: &mut World, part: usize, amounts: Amounts, number: u8) {
        let (changes, had_lines) = (changes_of(amounts), world.lines != Default::default());
        let changes = &borrow_all(&changes);
        let request = Request { action: Action::Hold, changes, wants: None, waited_ms: 0 };
        let decision = match self.at_side(world, changes, number, |it| it.yield_to_others()) {
            Some(decision) => decision,
            None => self.at_home(world, |home| home.attempt(request)),
        };
        let (lacks, sleeps_for) = match decision {
            Decision::Wait(change) => {
                let (asset, change) = change.unwrap_or_default();
                (Some((place_of(asset), change)), None)
            }
            Decision::Refused(Refusal::Short(asset)) => {
                self.at_side(world, changes, number, |it| it.join_line(asset));
                (None, Some(place_of(asset)))
            }
            decision => {
                self.at_side(world, changes, number, |it| it.leave_lines(0));
                if decision == Decision::Done {
                    self.note(Reached::Funded, had_lines && world.lines == Default::default());
                    world.accept(part, Action::Hold, amounts);
                }
                return;
            }
        };
        world.tasks.push(Task::Patient { part, amounts, number, lacks, sleeps_for });
    }

    fn at_side<'n, T>(
        &self,
        world: &mut World,
        changes: &[(&'n str, i64)],
        number: u8,
        run: impl FnOnce(&mut Side<'_, 'n, Memory<PAGE_BYTES>>) -> T,
    ) -> T {
        let (split_above, birth) = (self.size.split_above, Some(birth(number)));
        self.crank(world, HOME, |store| run(&mut Side::new(store, split_above, changes, birth)))
    }

    fn end_hold(&self, world: &mut World, part: usize, changes: Changes, commits: bool) {
        let list = &borrow_all(&changes);
        let end = |store: &mut _| Branch::load(store, part as u32).end_hold(list, commits, 0);
        if part == HOME {
            self.at_home(world, |home| home.end_hold(list, commits, 0));
        } else if self.crank(world, part, end).is_err() {
            self.note(Reached::HoldEndedAtHome, true);
            return world.post(part, HOME, Message::EndHold { changes, commits, recovery: 0 });
        }
        if commits {
            world.accept(part, Action::Apply, amounts_of(&changes));
        }
    }

    fn deliver(
        &self,
        world: &mut World,
        from: usize,
        to: usize,
        mut message: Message,
    ) -> Result<(), Broken> {
        match &mut message {
            Message::Change { action, changes, wants, .. } => {
                let wants = [0, 1].map(|place| wants.iter().flatten().any(|it| *it == place));
                return self.decide(world, from, *action, amounts_of(changes), wants);
            }
            Message::Hot { .. } => {
                let is_whole = |world: &World| world.parts[HOME].status.unwrap().branches == 0;
                let was_whole = is_whole(world);
                self.at_home(world, |home| home.receive(message));
                let has_split = was_whole && !is_whole(world);
                return require(!has_split || !world.pings.contains(&true), Broken::EarlySplit);
            }
            Message::EndHold { changes, commits, .. } => {
                self.end_hold(world, HOME, changes.clone(), *commits);
                return Ok(());
            }
            Message::Open { generation, shares, is_wide, .. } => {
                self.note(Reached::Resplit, *generation > 1);
                let listed = unpack(shares);
                self.note(Reached::LentAhead, *is_wide && listed != [Share::UNLISTED; 2]);
                if self.makes(Mistake::OpenIgnoresWithheld) {
                    let all = ASSETS.map(String::from).into_iter().zip(listed);
                    *shares = Shares::new(all.filter(|it| it.1 != Share::WITHHELD), u64::MAX);
                }
            }
            Message::Grant { .. } => {
                self.note(
                    if world.has_recalled { Reached::RecallEnded } else { Reached::Grant },
                    true,
                );
            }
            Message::Recall { .. } => world.has_recalled = self.size.ticks > 0,
            Message::Return { generation, .. } if self.makes(Mistake::ReturnIsNotCounted) => {
                *generation = 0;
            }
            Message::Return { rights, .. } => self.note(Reached::RoomReturned, rights.room > 0),
            Message::MergeNext { .. } => self.note(Reached::PausedMerge, true),
            Message::Close => self.note(Reached::CoolMerge, world.commands == 0),
            Message::Absorb { accounts, holds } => {
                self.note(Reached::Page, holds.is_none());
                if self.makes(Mistake::AbsorbTwice) && accounts.iter().any(|it| it.1.owned != 0) {
                    accounts.extend(accounts.clone());
                }
                if self.makes(Mistake::AbsorbDropsHolds) {
                    *holds = holds.map(|_| 0);
                }
            }
            _ => {}
        }
        match to {
            HOME => self.at_home(world, |home| home.receive(message)),
            _ => self.crank(world, to, |store| Branch::load(store, to as u32).receive(message)),
        }
        Ok(())
    }

    /// A read that must start again is simply over: one that begins later has to show at least as much.
    fn end_read(&self, world: &mut World) -> Result<(), Broken> {
        let Read { parts, home, sums } = world.read.take().expect("a read has begun");
        let rows = home.unwrap_or(world.parts[HOME]);
        let status = rows.status.unwrap_or_default();
        if parts.len() < status.branches as usize {
            return Ok(());
        }
        let parts = Vec::from_iter(parts.into_iter().flatten());
        let Some((sum, _)) = combine(status, &self.read(rows, world), &parts) else {
            self.note(
                if status.stage == Stage::Steady { Reached::WrongSum } else { Reached::ReadAgain },
                true,
            );
            return Ok(());
        };
        require(sums.contains(&sum) && sum.iter().all(|it| *it >= 0), Broken::WrongRead)
    }

    fn read(&self, rows: Rows, world: &World) -> Part {
        let (store, Status { generation, pages, holds, .. }) =
            (self.memory(rows, world), rows.status.unwrap_or_default());
        let sent = store.pages().filter(|_| !self.makes(Mistake::ReadIgnoresMoving));
        let owned = changes_of(rows.accounts.map(|account| account.owned()));
        Part { generation, pages, sent: sent.collect(), holds, owned }
    }

    fn at_home<T>(
        &self,
        world: &mut World,
        run: impl FnOnce(Home<'_, Memory<PAGE_BYTES>>) -> T,
    ) -> T {
        self.crank(world, HOME, |store| run(Home::load(store, self.size.split_above)))
    }

    /// Runs some of the protocol at one part.
    fn crank<T>(
        &self,
        world: &mut World,
        part: usize,
        run: impl FnOnce(&mut Memory<PAGE_BYTES>) -> T,
    ) -> T {
        let mut store = self.memory(world.parts[part], world);
        for (ticket, task) in (0..).zip(&world.tasks).filter(|_| part == HOME) {
            if let Task::Waiting { lacks: Some((asset, change)), .. }
            | Task::Patient { lacks: Some((asset, change)), .. } = *task
            {
                store.waiters.push((asset, change, (ticket, 0)));
            }
        }
        store.lines = std::mem::take(&mut world.lines);
        let result = run(&mut store);
        world.lines = store.lines;
        for (ticket, task) in (0..).zip(&mut world.tasks).filter(|_| part == HOME) {
            if let Task::Patient { number, sleeps_for, .. } = task {
                sleeps_for.take_if(|_| store.woken.contains(number));
            }
            if let Task::Waiting { lacks, .. } | Task::Patient { lacks, .. } = task
                && !store.waiters.iter().any(|it| it.2 == (ticket, 0))
                && !self.makes(Mistake::WakeIsLost)
            {
                *lacks = None;
            }
        }
        if let (Some(status), u64::MAX) = (&mut store.rows.status, self.size.split_above) {
            // Nothing reads these while the rule is off, and they would multiply the states.
            (status.changes, status.since_ms) = (0, 0);
        }
        // Each size says by its amounts which assets a wide actor hands out.
        store.rows.status.iter_mut().for_each(|status| status.usual_bits = 0);
        if part == HOME && self.makes(Mistake::HomeForgetsShares) {
            store.rows.shares = store.rows.shares.map(|_| Default::default());
        }
        for account in &mut store.rows.accounts {
            if part != HOME
                && *account != Default::default()
                && self.makes(Mistake::BranchStaysBorrower)
            {
                account.borrow(Default::default());
            } else if part == HOME && self.makes(Mistake::HomeForgetsBorrower) {
                *account = account.without_loans();
            }
        }
        (world.parts[part], world.pings) = (store.rows, store.pings);
        world.timers.extend(store.timers);
        store.sent.into_iter().for_each(|(to, message)| world.post(part, to, message));
        result
    }

    fn memory(&self, rows: Rows, world: &World) -> Memory<PAGE_BYTES> {
        Memory { rows, now_ms: world.now_ms, pings: world.pings, ..Memory::default() }
    }

    fn makes(&self, mistake: Mistake) -> bool {
        self.size.mistake == Some(mistake)
    }

    fn note(&self, path: Reached, is_reached: bool) {
        let seen = &self.reached[path as usize].1;
        if is_reached && !seen.load(Relaxed) {
            seen.store(true, Relaxed);
        }
    }
}

/// The amounts and holds of a home and its branches. Gives nothing if they must be read again.
fn combine(status: Status, home: &Part, branches: &[Part]) -> Option<([i128; 2], i64)> {
    let split = status.split();
    let mut sums = Sums::default();
    (0..split.branches).try_for_each(|it| sums.add_branch(split, it, &branches[it as usize]))?;
    sums.add(home.holds, &home.owned);
    let amounts = ASSETS.map(|asset| sums.amounts.get(asset).copied().unwrap_or(0).into());
    sums.is_possible().then_some((amounts, sums.holds))
}
