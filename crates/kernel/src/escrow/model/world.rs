//! The state of the model, its steps, and how much may happen in one history.

use super::memory::{ASSETS, BRANCHES, Lines, Rows};
use super::rules::Broken;
use crate::escrow::message::{Action, Changes, Message};
use crate::escrow::sums::Part;

/// A number for each asset.
pub type Amounts = [i64; 2];

/// How much may happen in one history.
#[derive(Debug, Clone, Copy)]
pub struct Size {
    pub opening: Amounts,
    /// Each change is any of these, and begins at any part, open or not.
    pub menu: &'static [Amounts],
    pub changes: u8,
    /// Splits and merges by hand.
    pub commands: u8,
    /// How often the clock may move.
    pub ticks: u64,
    pub has_holds: bool,
    pub has_read: bool,
    /// Whether a hold may wait for funds.
    pub has_deadlines: bool,
    pub split_above: u64,
    pub mistake: Option<Mistake>,
}

/// Something wrong that is done to the protocol's rows or messages, to show that the rules would notice.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Mistake {
    BranchStaysBorrower,
    HomeForgetsBorrower,
    WakeIsLost,
    ReturnOvertakes,
    ReturnIsNotCounted,
    AbsorbTwice,
    AbsorbDropsHolds,
    OpenIgnoresWithheld,
    HomeForgetsShares,
    ReadIgnoresMoving,
    ReadHomeFirst,
}

/// A rare path, which a size must reach to be worth exploring.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Reached {
    Short,
    Overflow,
    Page,
    Grant,
    RoomReturned,
    RecallEnded,
    ClosedBranch,
    HoldEndedAtHome,
    Resplit,
    CoolMerge,
    ReadAgain,
    WrongSum,
    Woken,
    /// A hot actor had to look at its acknowledgements again.
    AckAwaited,
    /// Only one branch was asked for its rights, or a split actor refused without ever asking one.
    RecallOfOne,
    RefusedAtOnce,
    /// A wide actor handed out an asset as it split.
    LentAhead,
    /// The home has had a closing branch's account and its share, but not its last page.
    ShareAbsorbed,
    PausedMerge,
    /// A change was made after it had slept in a line.
    Funded,
}

/// A change that is not over, and is not in a message.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub enum Task {
    /// It began at `part`, and waits at the home until it is woken. It is listed there under the change that it `lacks`.
    Waiting {
        part: usize,
        action: Action,
        amounts: Amounts,
        wants: [bool; 2],
        lacks: Option<(usize, i64)>,
    },
    Held {
        part: usize,
        amounts: Amounts,
    },
    /// The nth change is a hold with a deadline. It waits like the first kind, or `sleeps_for` an asset in its line.
    Patient {
        part: usize,
        amounts: Amounts,
        number: u8,
        lacks: Option<(usize, i64)>,
        sleeps_for: Option<usize>,
    },
}

#[derive(Debug, Clone, PartialEq, Eq, Hash)]
pub struct Read {
    /// One for each branch that the home had when the read began.
    pub parts: Vec<Option<Part>>,
    /// Only for [`Mistake::ReadHomeFirst`].
    pub home: Option<Rows>,
    /// All changes made before the read began, plus each set of those made since.
    pub sums: Vec<[i128; 2]>,
}

#[derive(Debug, Clone, Default, PartialEq, Eq, Hash)]
pub struct World {
    pub parts: [Rows; BRANCHES + 1],
    /// Sender, receiver and message. It is sorted by the pair, and each pair's are in the order sent.
    pub mail: Vec<(usize, usize, Message)>,
    pub tasks: Vec<Task>,
    pub lines: Lines,
    /// The opening amounts plus every change that was made.
    pub truth: [i128; 2],
    pub broken: Option<Broken>,
    pub now_ms: u64,
    pub ticks: u64,
    /// Noted only where the clock moves, since no grant can follow a recall otherwise.
    pub has_recalled: bool,
    pub timers: Vec<(u64, Message)>,
    pub read: Option<Read>,
    pub changes: u8,
    pub commands: u8,
    /// Whether each kernel has yet to acknowledge a ping.
    pub pings: [bool; BRANCHES],
}

#[derive(Debug, Clone, Copy, PartialEq)]
pub enum Step {
    Begin { part: usize, action: Action, amounts: Amounts },
    BeginPatient { part: usize, amounts: Amounts },
    Retry(usize),
    GiveUp(usize),
    EndHold { task: usize, commits: bool },
    Deliver(usize),
    SplitOrMerge,
    Acknowledge(usize),
    Tick,
    FireTimer,
    BeginRead,
    ReadBranch(usize),
    ReadHome,
}

pub fn changes_of(amounts: Amounts) -> Changes {
    let all = ASSETS.into_iter().zip(amounts);
    all.filter(|(_, change)| *change != 0).map(|(asset, change)| (asset.into(), change)).collect()
}

pub fn amounts_of(changes: &[(String, i64)]) -> Amounts {
    ASSETS.map(|asset| changes.iter().find(|(name, _)| name == asset).map_or(0, |it| it.1))
}

impl World {
    pub fn post(&mut self, from: usize, to: usize, message: Message) {
        let place = self.mail.partition_point(|it| (it.0, it.1) <= (from, to));
        self.mail.insert(place, (from, to, message));
    }

    /// Records that a change was made or held.
    pub fn accept(&mut self, part: usize, action: Action, amounts: Amounts) {
        if action == Action::Hold {
            return self.tasks.push(Task::Held { part, amounts });
        }
        let changed = |sum: &[i128; 2]| [0, 1].map(|it| sum[it] + i128::from(amounts[it]));
        if let Some(Read { sums, .. }) = &mut self.read {
            sums.extend(sums.iter().map(changed).collect::<Vec<_>>());
            sums.sort_unstable();
            sums.dedup();
        }
        self.truth = changed(&self.truth);
    }
}
