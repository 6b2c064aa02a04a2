//! A model check on the real kernels: every order in which a few requests, reads, cancels and packets can arrive.
//!
//! Each batch takes one input and runs until nothing is left to do. A kernel's state is named by the inputs that it has had,
//! so two orders that differ only between kernels reach one state, and each batch is really run only once.
//!
//! Links keep their order and lose nothing, since streams see to that. Bare acks, and timers that no program has set,
//! come only when nothing else can happen.

use std::collections::{BTreeMap, HashMap, HashSet, VecDeque};
use std::rc::Rc;

use crank_kernel::{Batch, Incident, Input, Kernel, Notice, Outputs, Packet, Time};

use crate::app::Records;
use crate::cluster::{AMPLE_FUEL, START, populate, run_traced};
use crate::generator::WAIT_MS_MAX;
use crate::reader::{dead_letters, home};
use crate::recorder::{Purpose, Recorder};
use crate::story::Action;
use crate::{App, Story, Violation};

/// An interleaving with more steps than this will never end.
const STEPS_MAX: usize = 400;
/// Idle kernels are at rest if nothing falls due before this time.
const HORIZON: Time = Time(START.0 + 60_000);

/// Tries every interleaving of the story's last actions, which are those at its latest step, and judges each.
/// Earlier actions only set the scene, each in one way. It gives the number of states, and prints an interleaving that fails.
pub fn explore(app: &App, story: &Story) -> Result<usize, Violation> {
    let kernels = populate(app, story.kernels, &story.population);
    let batches = kernels
        .iter()
        .enumerate()
        .map(|(index, kernel)| Ran::new(index, kernel, Outputs::default(), 0));
    let start = State {
        kernels: batches.map(Rc::new).collect(),
        links: BTreeMap::new(),
        acks: BTreeMap::new(),
        begun: vec![None; story.actions.len()],
        recorder: Recorder::new(&story.population),
    };
    let (batches, visited, trail) = Default::default();
    let mut explorer = Explorer { app, story, batches, visited, trail };
    explorer.visit(&start).inspect_err(|_| explorer.print_trail())?;
    Ok(explorer.visited.len())
}

struct Explorer<'a> {
    app: &'a App,
    story: &'a Story,
    /// Every batch that was run, by the number of the state before it, and its input.
    batches: HashMap<(usize, Move), Rc<Ran>>,
    visited: HashSet<Name>,
    /// The way to the state that is being visited.
    trail: Vec<Made>,
}

/// A step of an interleaving.
enum Made {
    /// This kernel has run this batch.
    Batch(usize, Box<Batch>),
    /// The action with this index has read.
    Read(usize),
}

/// A kernel after a batch.
struct Ran {
    /// No other state of any kernel has it.
    number: usize,
    records: Records,
    outputs: Outputs,
    dead_letters: Vec<Incident>,
    /// How many answers and events it has put out so far.
    news: usize,
}

/// What clients could know when an action began, which decides what real time demands of it. For a read, also its answer.
type Knowledge = Vec<usize>;

/// What tells a state from all others: the number of each kernel's, and the actions that have begun.
type Name = (Vec<usize>, Vec<Option<Knowledge>>);

/// A packet, as the batch that has put it out and its place there.
type Sent = (Rc<Ran>, usize);

#[derive(Clone)]
struct State {
    kernels: Vec<Rc<Ran>>,
    /// By sender and receiver.
    links: BTreeMap<(u32, u32), VecDeque<Sent>>,
    /// Likewise, the latest packet that is only an ack.
    acks: BTreeMap<(u32, u32), Sent>,
    begun: Vec<Option<Knowledge>>,
    recorder: Recorder,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
enum Move {
    /// The story's action with this index.
    Act(usize),
    /// A link delivers the packet at this place of the batch with this number.
    Deliver((u32, u32), usize, usize),
    /// A kernel runs a batch with no input, at this time.
    Idle(usize, u64),
}

impl Explorer<'_> {
    fn visit(&mut self, state: &State) -> Result<(), Violation> {
        if !self
            .visited
            .insert((state.kernels.iter().map(|it| it.number).collect(), state.begun.clone()))
        {
            return Ok(());
        }
        if self.trail.len() > STEPS_MAX {
            return Err(Violation {
                rule: "the kernels never come to rest",
                detail: String::new(),
            });
        }
        let moves = self.moves(state);
        if moves.is_empty() {
            let kernels = self.restore(state);
            return state.recorder.clone().judge(&Vec::from_iter(&kernels), self.now());
        }
        for next in moves {
            let next = self.make(state.clone(), next)?;
            self.visit(&next)?;
            self.trail.pop();
        }
        Ok(())
    }

    fn moves(&self, state: &State) -> Vec<Move> {
        let deliver =
            |(link, (ran, place)): (&(u32, u32), &Sent)| Move::Deliver(*link, ran.number, *place);
        let idle = |horizon: Time| {
            state.kernels.iter().enumerate().filter_map(move |(index, ran)| {
                let pressure = ran.outputs.pressure;
                let time = if pressure.runnable { Some(START) } else { pressure.next_due };
                time.filter(|time| *time <= horizon).map(|time| Move::Idle(index, time.0))
            })
        };
        let heads = state.links.iter().filter_map(|(link, packets)| Some((link, packets.front()?)));
        let mut moves = Vec::from_iter(heads.map(deliver).chain(idle(Time(START.0 + WAIT_MS_MAX))));

        let actions = &self.story.actions;
        let first_last =
            actions.iter().position(|it| it.0 == actions[actions.len() - 1].0).unwrap_or(0);
        let is_open = |index: &usize| state.begun[*index].is_none();
        let ack = state.acks.iter().map(deliver).next();
        if (first_last..actions.len()).all(|index| is_open(&index)) {
            let scene = (0..first_last).find(is_open).map(Move::Act);
            if let Some(only) = moves.first().copied().or(ack).or(scene) {
                return vec![only];
            }
        }
        let is_possible = |index: &usize| match &actions[*index].1 {
            Action::Cancel(path) => state.recorder.may_cancel(path),
            _ => true,
        };
        moves
            .extend((first_last..actions.len()).filter(is_open).filter(is_possible).map(Move::Act));
        if moves.is_empty() {
            moves.extend(ack.or_else(|| idle(HORIZON).next()));
        }
        moves
    }

    fn make(&mut self, mut state: State, next: Move) -> Result<State, Violation> {
        let (now, mut time) = (self.now(), START);
        let (index, input) = match next {
            Move::Idle(index, due) => {
                time = Time(due);
                (index, None)
            }
            Move::Deliver(link, ..) => {
                let queued = state.links.get_mut(&link).and_then(VecDeque::pop_front);
                let (ran, place) =
                    queued.or_else(|| state.acks.remove(&link)).expect("it was in flight");
                (
                    link.1 as usize,
                    Some((Purpose::Other, Input::Packet(ran.outputs.packets[place].clone()))),
                )
            }
            Move::Act(action) => {
                let mut knowledge =
                    Vec::from_iter(state.kernels.iter().map(|it| it.news + it.dead_letters.len()));
                knowledge.push(state.recorder.open().count());
                let (index, input) = match &self.story.actions[action].1 {
                    Action::Request(it) => {
                        (home(&it.actor_id(), self.story.kernels), state.recorder.send(it, now))
                    }
                    Action::Cancel(path) => {
                        let (index, purpose, input) =
                            state.recorder.cancel(path).expect("it was saved");
                        (index, Some((purpose, input)))
                    }
                    other => panic!("`{other}` cannot be explored"),
                };
                if input.is_none() {
                    let answers =
                        state.recorder.try_reads(&Vec::from_iter(&self.restore(&state)), now);
                    knowledge.extend(format!("{answers:?}").bytes().map(usize::from));
                    state.begun[action] = Some(knowledge);
                    self.trail.push(Made::Read(action));
                    return Ok(state);
                }
                state.begun[action] = Some(knowledge);
                (index, input)
            }
        };

        let (purposes, inputs): (Vec<_>, Vec<_>) = input.into_iter().unzip();
        let batch = Batch { time, fuel: AMPLE_FUEL, inputs, ..Batch::default() };
        self.trail.push(Made::Batch(index, Box::new(batch.clone())));
        let ran = self.run(index, &state.kernels[index], next, &batch)?;
        let news = &ran.dead_letters[state.kernels[index].dead_letters.len()..];
        state.recorder.hear(index, purposes, &ran.outputs, news, now + 1);
        for (place, Packet { from, to, count, probe, .. }) in ran.outputs.packets.iter().enumerate()
        {
            if *count > 0 || *probe {
                state.links.entry((from.0, to.0)).or_default().push_back((ran.clone(), place));
            } else {
                state.acks.insert((from.0, to.0), (ran.clone(), place));
            }
        }
        state.kernels[index] = ran;
        Ok(state)
    }

    fn run(
        &mut self,
        index: usize,
        before: &Ran,
        next: Move,
        batch: &Batch,
    ) -> Result<Rc<Ran>, Violation> {
        if let Some(ran) = self.batches.get(&(before.number, next)) {
            return Ok(ran.clone());
        }
        let mut kernel = self.app.restore(before.records.clone(), index, self.story.kernels);
        let outputs = kernel.run(batch).map_err(|fault| Violation {
            rule: "a kernel has faulted",
            detail: fault.to_string(),
        })?;
        let ran = Rc::new(Ran::new(
            self.story.kernels + self.batches.len(),
            &kernel,
            outputs,
            before.news,
        ));
        self.batches.insert((before.number, next), ran.clone());
        Ok(ran)
    }

    fn restore(&self, state: &State) -> Vec<Kernel> {
        let restore = |(index, ran): (usize, &Rc<Ran>)| {
            self.app.restore(ran.records.clone(), index, self.story.kernels)
        };
        state.kernels.iter().enumerate().map(restore).collect()
    }

    /// Clients act at even times, and batches run at the odd ones between.
    fn now(&self) -> u64 {
        2 * self.trail.len() as u64
    }

    fn print_trail(&self) {
        let mut kernels = populate(self.app, self.story.kernels, &self.story.population);
        for (step, made) in self.trail.iter().enumerate() {
            match made {
                Made::Batch(index, batch) => {
                    _ = run_traced(
                        &mut kernels[*index],
                        batch,
                        &format!("{step:>5} k{index}"),
                        |_| {},
                    )
                }
                Made::Read(action) => println!("{step:>5} {}", self.story.actions[*action].1),
            }
        }
    }
}

impl Ran {
    fn new(number: usize, kernel: &Kernel, outputs: Outputs, news_before: usize) -> Self {
        let answers = outputs.notices.iter().filter(|it| matches!(it, Notice::Finished(_))).count();
        let news = news_before + answers + outputs.events.len();
        let outputs = Outputs { transcript: Default::default(), ..outputs };
        Self {
            number,
            records: kernel.records(),
            outputs,
            dead_letters: dead_letters(kernel, 0),
            news,
        }
    }
}
