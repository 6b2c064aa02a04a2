//! Every step that can come next, and what it does.
//!
//! The steps do what `escrow/mod.rs` and `escrow/methods.rs` do in a guest, and `totals.rs` in the kernel. Replies are left out: a task may go
//! on at any time after the home has decided, which allows more orders than a real reply would.

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use stateright::{Model, Property};

use crate::branch::{AskHome, Branch};
use crate::home::{Decision, Home, Request};
use crate::memory::{ASSETS, HOME, Memory, Rows, place_of};
use crate::message::{Action, Changes, Message, Refusal};
use crate::rules::{Broken, require};
use crate::status::{Stage, Status};
use crate::store::{self, Store};
use crate::sums::{Page, Part, Split, Sums};
use crate::world::{
    Amounts, Mistake, Reached, Read, Size, Step, Task, World, amounts_of, changes_of,
};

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
            let amounts = [(&asset, amount.try_into().unwrap())];
            assert!(self.at_home(&mut world, |mut home| home.deposit(&amounts).is_ok()));
        }
        vec![world]
    }

    fn actions(&self, world: &World, steps: &mut Vec<Step>) {
        let size = &self.size;
        let actions = &[Action::Apply, Action::Hold][..=usize::from(size.has_holds)];
        for part in (0..=HOME).filter(|_| world.changes < size.changes) {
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
                Task::Waiting { .. } => steps.push(Step::Retry(task)),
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
        steps.extend((world.now_ms < size.ticks * TICK_MS).then_some(Step::Tick));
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
            Task::Waiting { part, action, amounts, lacking } => {
                (part, amounts, action as u8, lacking)
            }
            Task::Held { part, amounts } => (part, amounts, u8::MAX, None),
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
        let paths = paths.chain([Shares, PageOfRecalled, PageAfterMerge]);
        Self { size, reached: paths.map(|path| (path, false.into())).collect() }
    }

    pub fn reached(&self) -> Vec<Reached> {
        self.reached.iter().filter(|(_, seen)| seen.load(Relaxed)).map(|(path, _)| *path).collect()
    }

    /// Checks the rules that hold in every state.
    fn check(&self, world: &World) -> Result<(), Broken> {
        world.check_sums()?;
        for task in &world.tasks {
            if let Task::Waiting { action, amounts, .. } = *task {
                let (mut store, changes) =
                    (self.memory(world.parts[HOME], world), &changes_of(amounts));
                let request = Request {
                    action,
                    changes,
                    lacking: None,
                    recovery: None,
                    reverts: None,
                    stay_ms: 0,
                };
                let decision = Home::load(&mut store, u64::MAX).attempt(request);
                if decision == Decision::Wait && store.sent.is_empty() {
                    world.check_wait(amounts)?;
                }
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
        match step {
            Step::Begin { part, action, amounts } => {
                return self.begin(world, part, action, amounts);
            }
            Step::Retry(task) => {
                let Task::Waiting { part, action, amounts, lacking } = world.tasks.remove(task)
                else {
                    unreachable!()
                };
                return self.decide(world, part, action, amounts, lacking);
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
            Step::Tick => world.now_ms += TICK_MS,
            Step::FireTimer => {
                let (_, message) = world.timers.remove(0);
                if let Message::HandOut { from, .. } = &message {
                    let recall = world.parts[HOME].accounts[place_of(from)].recall;
                    self.note(Reached::PageOfRecalled, recall.is_some());
                    self.note(Reached::PageAfterMerge, world.commands > 1);
                }
                self.at_home(world, |home| home.receive(message));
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
            return self.decide(world, part, action, amounts, None);
        }
        let changes = changes_of(amounts);
        self.note(Reached::ClosedBranch, world.commands > 1 && world.parts[part].status.is_none());
        let attempt = |store: &mut _| Branch::load(store, part as u32).attempt(action, &changes);
        match self.crank(world, part, attempt) {
            (Ok(()), _) => world.accept(part, action, amounts),
            (Err(AskHome { lacking }), has_effects) => {
                world.post(
                    part,
                    HOME,
                    Message::Change { action, changes, lacking, recovery: 0, split: 0 },
                );
                require(!has_effects, Broken::RefusalHadEffects)?;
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
        lacking: Option<usize>,
    ) -> Result<(), Broken> {
        let (changes, asker) = (&changes_of(amounts), lacking.map(|place| (part as u32, place)));
        let request =
            Request { action, changes, lacking: asker, recovery: None, reverts: None, stay_ms: 0 };
        let attempt = |store: &mut _| Home::load(store, self.size.split_above).attempt(request);
        let (decision, has_effects) = self.crank(world, HOME, attempt);
        match &decision {
            Decision::Done => world.accept(part, action, amounts),
            Decision::Wait => world.tasks.push(Task::Waiting { part, action, amounts, lacking }),
            Decision::Refused(refusal) => {
                let is_short = matches!(refusal, Refusal::Short(_));
                self.note(if is_short { Reached::Short } else { Reached::Overflow }, true);
                world.check_refusal(refusal, amounts)?;
            }
        }
        require(has_effects == (decision == Decision::Done), Broken::RefusalHadEffects)
    }

    fn end_hold(&self, world: &mut World, part: usize, changes: Changes, commits: bool) {
        let end = |store: &mut _| Branch::load(store, part as u32).end_hold(&changes, commits);
        if part == HOME {
            self.at_home(world, |home| home.end_hold(&changes, commits, 0));
        } else if self.crank(world, part, end).0.is_err() {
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
            Message::Change { action, changes, lacking, .. } => {
                return self.decide(world, from, *action, amounts_of(changes), *lacking);
            }
            Message::EndHold { changes, commits, .. } => {
                self.end_hold(world, HOME, changes.clone(), *commits);
                return Ok(());
            }
            Message::Open { generation, recalled, .. } => {
                self.note(Reached::Resplit, *generation > 1);
                recalled.retain(|_| !self.makes(Mistake::OpenIgnoresRecalled));
            }
            Message::Shares { .. } => self.note(Reached::Shares, true),
            Message::Grant { asset, .. } => {
                let was_recalled = world.parts[to].accounts[place_of(asset)].recall.is_some();
                self.note(if was_recalled { Reached::RecallEnded } else { Reached::Grant }, true);
            }
            Message::Return { rights, .. }
                if self.makes(Mistake::EmptyReturnIsLost) && *rights == Default::default() =>
            {
                return Ok(());
            }
            Message::Return { rights, .. } => self.note(Reached::RoomReturned, rights.room > 0),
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
            _ => self.crank(world, to, |store| Branch::load(store, to as u32).receive(message)).0,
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
        let sent = sent.map(|store::Page { generation, number, holds, owned }| Page {
            generation,
            number,
            holds,
            owned,
        });
        let owned = changes_of(rows.accounts.map(|account| account.owned));
        Part { generation, pages, sent: sent.collect(), holds, owned }
    }

    fn at_home<T>(
        &self,
        world: &mut World,
        run: impl FnOnce(Home<'_, Memory<PAGE_BYTES>>) -> T,
    ) -> T {
        self.crank(world, HOME, |store| run(Home::load(store, self.size.split_above))).0
    }

    /// Runs some of the protocol at one part, and also says whether that had effects.
    fn crank<T>(
        &self,
        world: &mut World,
        part: usize,
        run: impl FnOnce(&mut Memory<PAGE_BYTES>) -> T,
    ) -> (T, bool) {
        let mut store = self.memory(world.parts[part], world);
        let result = run(&mut store);
        if let (Some(status), u64::MAX) = (&mut store.rows.status, self.size.split_above) {
            // Nothing reads these while the rule is off, and they would multiply the states.
            (status.changes, status.since_ms) = (0, 0);
        }
        if part != HOME && self.makes(Mistake::BranchForgetsRecall) {
            store.rows.accounts.iter_mut().for_each(|account| account.recall = None);
        }
        world.parts[part] = store.rows;
        world.timers.extend(store.timers);
        store.sent.into_iter().for_each(|(to, message)| world.post(part, to, message));
        (result, store.has_effects)
    }

    fn memory(&self, rows: Rows, world: &World) -> Memory<PAGE_BYTES> {
        Memory { rows, now_ms: world.now_ms, ..Memory::default() }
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
    let split =
        Split { generation: status.generation, branches: status.branches, pages: status.pages };
    let mut sums = Sums::default();
    (0..split.branches).try_for_each(|it| sums.add_branch(split, it, &branches[it as usize]))?;
    sums.add(home.holds, &home.owned);
    let amounts = ASSETS.map(|asset| sums.amounts.get(asset).copied().unwrap_or(0).into());
    sums.is_possible().then_some((amounts, sums.holds))
}
