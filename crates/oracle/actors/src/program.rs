//! The language of programs, and its text: `set try call c1 { get fail } near p0 { add -3 }`.

use std::fmt;
use std::iter::Peekable;
use std::str::{FromStr, SplitWhitespace};

use crate::Job;

/// Steps that run in order.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Program(pub Vec<Step>);

/// One step.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Step {
    /// `maybe`: it runs only if the notes so far are [odd](crate::Notes::is_odd).
    pub is_conditional: bool,
    /// `try`: the program goes on if its callee fails, or its change to an escrow is refused.
    pub is_caught: bool,
    /// What it does.
    pub op: Op,
    /// The program that it gives to a callee, or the calls that it joins.
    pub body: Program,
}

/// What a step does.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Op {
    /// Reads the field.
    Get,
    /// Reads the field, and writes it.
    Set,
    /// The same, and reads the time.
    Now,
    /// Reads whether the actor exists.
    Exists,
    /// Reads a row.
    Row(u8),
    /// Reads a row, and writes it.
    Swap(u8),
    /// Writes a row without reading it.
    Insert(u8),
    /// Removes a row without reading it.
    Remove(u8),
    /// Reads the first rows from this key on.
    Scan(u8),
    /// Publishes an event.
    Emit,
    /// Makes later writes and calls depend on what was read.
    Carry,
    /// Returns an error.
    Fail,
    /// Panics.
    Panic,
    /// Drops the method's changes, and returns its notes.
    RollBack,
    /// Destroys the cell.
    Destroy,
    /// Calls a cell's constructor.
    Open(String),
    /// Has an actor run the body.
    Call(Method, String),
    /// Has a cell run the body, and answer in this one's stead.
    Forward(String),
    /// Sends a cell the body, one way.
    Send(String),
    /// Sets the cell's timer to run the body after so many milliseconds.
    Timer(u64),
    /// Cancels the timer that the cell set last.
    Cancel,
    /// Joins the bare calls of the body.
    Join,
    /// Joins a future for each of them.
    Arms,
    /// Changes the purse's amount, and may wait so many milliseconds for funds.
    Add(i64, Option<u64>),
    /// In a workflow: holds such a change, and commits that.
    Hold(i64, Option<u64>),
    /// Moves amounts among purses, and may wait likewise.
    Transfer(Vec<Leg>, Option<u64>),
    /// In a workflow: calls a transaction of a cell, perhaps with a timeout in milliseconds.
    Stage(String, Option<u64>),
    /// In a relay: sleeps for so many milliseconds.
    Sleep(u64),
    /// In a relay: draws a random number.
    Draw,
    /// Forwards the body to a cell's relay, which is a workflow.
    Relay(String),
    /// Forwards it to a cell's method that never waits, and may forward again.
    Pass(String),
}

/// The ways to have an actor run a program.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Method {
    /// An `async` transaction at the actor's home.
    Transaction,
    /// The same at the nearest part of a purse.
    Nearest,
    /// A workflow at the nearest part of a purse.
    Workflow,
    /// A method of a cell that never waits.
    Plain,
    /// A view of a cell.
    View,
}

/// An amount that goes from one purse to another.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Leg {
    /// Who pays.
    pub from: String,
    /// Who is paid.
    pub to: String,
    /// How much.
    pub amount: u64,
}

type Words<'a> = Peekable<SplitWhitespace<'a>>;

impl Program {
    /// Each step with its path, in a run that has this one.
    pub fn steps<'a>(&'a self, path: &'a str) -> impl Iterator<Item = (String, &'a Step)> {
        self.0.iter().enumerate().map(move |(place, step)| (format!("{path}.{place}"), step))
    }

    /// The steps of a saga that move amounts, each as a job of its own. Those of one group run side by side.
    pub fn groups(&self, path: &str) -> Vec<Vec<Job>> {
        let job = |(path, step): (String, &Step)| Job {
            path,
            program: Self(vec![step.clone()]).to_string(),
            ..Job::default()
        };
        let group = |(path, step): (String, &Step)| match step.op {
            Op::Arms => step.body.steps(&path).map(job).collect(),
            _ => vec![job((path, step))],
        };
        self.steps(path).filter(|it| it.1.op != Op::Fail).map(group).collect()
    }

    /// Whether it ends with `fail`.
    pub fn fails(&self) -> bool {
        self.0.last().is_some_and(|step| step.op == Op::Fail)
    }

    fn parse(words: &mut Words<'_>) -> Result<Self, String> {
        let mut steps = Vec::new();
        while words.peek().is_some_and(|word| *word != "}") {
            steps.push(Step::parse(words)?);
        }
        Ok(Self(steps))
    }
}

impl Step {
    /// A step that always runs, and catches nothing.
    pub fn new(op: Op, body: Program) -> Self {
        Self { is_conditional: false, is_caught: false, op, body }
    }

    fn parse(words: &mut Words<'_>) -> Result<Self, String> {
        let is_conditional = words.next_if_eq(&"maybe").is_some();
        let is_caught = words.next_if_eq(&"try").is_some();
        let (op, mut body) = (Op::parse(words)?, Program::default());
        if words.next_if_eq(&"{").is_some() {
            body = Program::parse(words)?;
            words.next().ok_or("a `}` is missing")?;
        }
        Ok(Self { is_conditional, is_caught, op, body })
    }
}

impl Op {
    fn parse(words: &mut Words<'_>) -> Result<Self, String> {
        Ok(match &*value::<String>(words)? {
            "get" => Self::Get,
            "set" => Self::Set,
            "now" => Self::Now,
            "exists" => Self::Exists,
            "row" => Self::Row(value(words)?),
            "swap" => Self::Swap(value(words)?),
            "insert" => Self::Insert(value(words)?),
            "remove" => Self::Remove(value(words)?),
            "scan" => Self::Scan(value(words)?),
            "emit" => Self::Emit,
            "carry" => Self::Carry,
            "fail" => Self::Fail,
            "panic" => Self::Panic,
            "rollback" => Self::RollBack,
            "destroy" => Self::Destroy,
            "open" => Self::Open(value(words)?),
            "call" => Self::Call(Method::Transaction, value(words)?),
            "near" => Self::Call(Method::Nearest, value(words)?),
            "work" => Self::Call(Method::Workflow, value(words)?),
            "plain" => Self::Call(Method::Plain, value(words)?),
            "view" => Self::Call(Method::View, value(words)?),
            "forward" => Self::Forward(value(words)?),
            "send" => Self::Send(value(words)?),
            "timer" => Self::Timer(value(words)?),
            "cancel" => Self::Cancel,
            "join" => Self::Join,
            "arms" => Self::Arms,
            "add" => Self::Add(value(words)?, wait(words)?),
            "hold" => Self::Hold(value(words)?, wait(words)?),
            "transfer" => {
                let mut legs = Vec::new();
                while words.next_if_eq(&"leg").is_some() {
                    legs.push(Leg {
                        from: value(words)?,
                        to: value(words)?,
                        amount: value(words)?,
                    });
                }
                Self::Transfer(legs, wait(words)?)
            }
            "stage" => Self::Stage(value(words)?, wait(words)?),
            "sleep" => Self::Sleep(value(words)?),
            "draw" => Self::Draw,
            "relay" => Self::Relay(value(words)?),
            "pass" => Self::Pass(value(words)?),
            other => return Err(format!("`{other}` is no step")),
        })
    }
}

fn value<T: FromStr>(words: &mut Words<'_>) -> Result<T, String> {
    let word = words.next().ok_or("the program ends within a step")?;
    word.parse().map_err(|_| format!("`{word}` does not fit its step"))
}

fn wait(words: &mut Words<'_>) -> Result<Option<u64>, String> {
    words.next_if_eq(&"wait").map(|_| value(words)).transpose()
}

impl FromStr for Program {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let mut words = text.split_whitespace().peekable();
        let program = Self::parse(&mut words)?;
        words.next().map_or(Ok(program), |_| Err("a `}` has no `{`".into()))
    }
}

impl fmt::Display for Program {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        for (place, step) in self.0.iter().enumerate() {
            let marks =
                [(place > 0, " "), (step.is_conditional, "maybe "), (step.is_caught, "try ")];
            marks.iter().filter(|mark| mark.0).try_for_each(|mark| out.write_str(mark.1))?;
            step.op.fmt(out)?;
            if !step.body.0.is_empty() {
                write!(out, " {{ {} }}", step.body)?;
            }
        }
        Ok(())
    }
}

impl fmt::Display for Op {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Get => write!(out, "get"),
            Self::Set => write!(out, "set"),
            Self::Now => write!(out, "now"),
            Self::Exists => write!(out, "exists"),
            Self::Row(key) => write!(out, "row {key}"),
            Self::Swap(key) => write!(out, "swap {key}"),
            Self::Insert(key) => write!(out, "insert {key}"),
            Self::Remove(key) => write!(out, "remove {key}"),
            Self::Scan(key) => write!(out, "scan {key}"),
            Self::Emit => write!(out, "emit"),
            Self::Carry => write!(out, "carry"),
            Self::Fail => write!(out, "fail"),
            Self::Panic => write!(out, "panic"),
            Self::RollBack => write!(out, "rollback"),
            Self::Destroy => write!(out, "destroy"),
            Self::Open(id) => write!(out, "open {id}"),
            Self::Call(Method::Transaction, id) => write!(out, "call {id}"),
            Self::Call(Method::Nearest, id) => write!(out, "near {id}"),
            Self::Call(Method::Workflow, id) => write!(out, "work {id}"),
            Self::Call(Method::Plain, id) => write!(out, "plain {id}"),
            Self::Call(Method::View, id) => write!(out, "view {id}"),
            Self::Forward(id) => write!(out, "forward {id}"),
            Self::Send(id) => write!(out, "send {id}"),
            Self::Timer(delay_ms) => write!(out, "timer {delay_ms}"),
            Self::Cancel => write!(out, "cancel"),
            Self::Join => write!(out, "join"),
            Self::Arms => write!(out, "arms"),
            Self::Add(amount, _) => write!(out, "add {amount}"),
            Self::Hold(amount, _) => write!(out, "hold {amount}"),
            Self::Transfer(legs, _) => {
                write!(out, "transfer")?;
                legs.iter()
                    .try_for_each(|it| write!(out, " leg {} {} {}", it.from, it.to, it.amount))
            }
            Self::Stage(id, _) => write!(out, "stage {id}"),
            Self::Sleep(ms) => write!(out, "sleep {ms}"),
            Self::Draw => write!(out, "draw"),
            Self::Relay(id) => write!(out, "relay {id}"),
            Self::Pass(id) => write!(out, "pass {id}"),
        }?;
        match self {
            Self::Add(_, Some(ms))
            | Self::Hold(_, Some(ms))
            | Self::Transfer(_, Some(ms))
            | Self::Stage(_, Some(ms)) => {
                write!(out, " wait {ms}")
            }
            _ => Ok(()),
        }
    }
}
