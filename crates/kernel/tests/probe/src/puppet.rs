//! An actor that does what its argument says, so that each test can be read in one place.

use std::hint::black_box;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use crankworks::{Answer, Call, Context, LogLevel, Map, Result, Timer, bail, join, join_all};

use crate::Gossip;

static LEFT_BEHIND: AtomicU64 = AtomicU64::new(0);

/// A count, some rows and the last timer that was set.
#[crankworks::state]
#[derive(Default)]
pub struct Puppet {
    count: i64,
    rows: Map<u64, String>,
    timer: Option<Timer>,
}

/// Steps to take, in order.
pub type Script = Vec<Step>;

/// One thing to do. Those that "tell" add a line to the answer.
#[crankworks::data]
#[derive(Debug, Clone)]
pub enum Step {
    /// Add to the count.
    Add(i64),
    /// Tell the count.
    Count,
    /// Write a row.
    Put(u64, String),
    /// Write the rows from one key up to another, each with so many bytes.
    Fill(u64, u64, usize),
    /// Remove a row.
    Remove(u64),
    /// Tell a row's value, or `none`.
    Get(u64),
    /// Tell the keys from one up to another.
    Scan(u64, u64),
    /// The same, last first.
    ScanBack(u64, u64),
    /// Remove the actor.
    Destroy,
    /// Do nothing with a float.
    Float(f64),

    /// Have a puppet follow a script, one way.
    Send(String, Script),
    /// Have a puppet follow a script. Tell what it tells, or fail if it does.
    Call(String, Script),
    /// Call several side by side, and tell what each tells or how it fails.
    Join(Vec<(String, Script)>),
    /// Call with a timeout in milliseconds, and tell what it tells or how it fails.
    Within(u64, String, Script),
    /// Call any type's method with a number, and tell how that goes.
    Blind(String, String),
    /// Leave the answer to another puppet.
    Forward(String, Script),
    /// Add to the count, with an undo that subtracts as much.
    Book(i64),
    /// Add to the count, with this script as the undo.
    Undoable(i64, Script),
    /// Take steps that do not wait, and whose effects may stay after a failure.
    Kept(Script),
    /// Register so many calls to be made on failure, each of about so many bytes.
    LargeUndos(usize, usize),
    /// Call several side by side, each with a timeout of a second. Fail if any does.
    Saga(Vec<(String, Script)>),
    /// Post to this URL, with a script of our own that undoes it.
    Post(String, Script),
    /// The same, with a timeout of so many milliseconds.
    PostWithin(String, u64, Vec<Step>),
    /// Pass the point of no return.
    NoReturn,

    /// Send a request with this method to this URL, for so many milliseconds, and tell what comes of it.
    Fetch(String, String, u64),
    /// Post to this URL, and panic in the same crank.
    Abort(String),

    /// Sleep for so many milliseconds.
    Sleep(u64),
    /// Follow a script after so many milliseconds.
    After(u64, Script),
    /// Set so many timers for next year, each of about so many bytes.
    LargeTimers(usize, usize),
    /// Send ourselves a message of about so many bytes, which fails.
    LargeLetter(usize),
    /// Cancel the last timer, and tell whether it was still to come.
    Cancel,

    /// Tell the time.
    Now,
    /// Tell a random number.
    Random,
    /// Tell who called.
    Caller,
    /// Emit an event with this topic, and log it.
    Emit(String),
    /// Emit an event of so many bytes.
    Shout(usize),
    /// Add one to a static, and tell what it was.
    Static,
    /// Allocate so many bytes, and keep them to the script's end.
    Hoard(usize),

    /// Return an error.
    Refuse,
    /// Panic.
    Panic,
    /// Loop for ever.
    Spin,
    /// Recurse for ever.
    Recurse,
    /// Assign a new map to the field of the rows.
    ReplaceRows,
    /// Send a puppet a message of about so many bytes, which does nothing.
    LargeSend(String, usize),
    /// Send ourselves a message of about so many bytes that does the same, unless the count is above zero.
    Circle(usize),
    /// The same, but to and fro between it and another puppet.
    Volley(String, usize),
    /// Send a message of about so many bytes to the first of these puppets, which passes it on to the next.
    Relay(Vec<String>, usize),
    /// Set a timer for a method that only gossips may call.
    Remind,
    /// In one step whose undo adds 100: write or remove these rows, and note the attempt in row 99 if so asked.
    Edit(Vec<(u64, Option<String>)>, bool),
    /// Remove the actor, with undos that bring its count and its rows back.
    Retire,
    /// Follow these scripts side by side.
    Arms(Vec<Script>),
    /// Read the count, sleep for so many milliseconds, and store that count plus 100.
    AddSlowly(u64),
    /// Do nothing. Its members are not in the order that a door gives them.
    Remark {
        /// Anything.
        words: u64,
        /// Likewise.
        by: u64,
    },
}

/// Follows scripts.
#[crankworks::actor]
impl Puppet {
    /// Follows a script, and answers with what its steps told.
    #[public]
    #[overlapping]
    async fn perform(ctx: Context<Self>, script: Script) -> Result<Answer<Vec<String>>> {
        let ask = |id: &str, script| ctx.actor::<Puppet>(id).perform(script);
        let (mut told, mut hoard) = (Vec::new(), Vec::new());
        for step in script {
            match step {
                Step::Call(id, script) => told.extend(ask(&id, script).await?),
                Step::Join(calls) => {
                    let calls = calls.into_iter().map(|(id, script)| ask(&id, script));
                    told.extend(join_all(calls).await.into_iter().map(describe));
                }
                Step::Within(ms, id, script) => {
                    told.push(describe(ask(&id, script).timeout(Duration::from_millis(ms)).await));
                }
                Step::Blind(actor_type, method) => {
                    let call: Call<_> = ctx.call(actor_type.leak(), "anyone", method.leak(), &7);
                    told.push(describe(call.await));
                }
                Step::Forward(id, script) => return Ok(ask(&id, script).forward()),
                Step::Saga(steps) => {
                    let calls = steps
                        .into_iter()
                        .map(|(id, script)| ask(&id, script).timeout(Duration::from_secs(1)));
                    join_all(calls).await.into_iter().try_for_each(|reply| reply.map(drop))?;
                }
                Step::Post(url, undo) => {
                    ctx.fetch("POST", &url).undo_by(ctx.me().perform(undo)).await?;
                }
                Step::PostWithin(url, ms, undo) => {
                    let post = ctx.fetch("POST", &url).timeout(Duration::from_millis(ms));
                    post.undo_by(ctx.me().perform(undo)).await?;
                }
                Step::Fetch(method, url, ms) => {
                    let response =
                        ctx.fetch(&method, &url).timeout(Duration::from_millis(ms)).await;
                    let words = response.map(|it| vec![it.status().to_string(), it.text().into()]);
                    told.push(describe(words));
                }
                Step::Abort(url) => {
                    _ = join(ctx.fetch("POST", &url), async { panic!("it was aborted") }).await;
                }
                Step::Sleep(ms) => ctx.sleep(Duration::from_millis(ms)).await,
                Step::Arms(scripts) => {
                    let arms = scripts.into_iter().map(|it| Box::pin(Self::perform(ctx, it)));
                    join_all(arms).await.into_iter().try_for_each(|end| end.map(drop))?;
                }
                Step::AddSlowly(ms) => {
                    let count = ctx.read(|me| me.count)?;
                    ctx.sleep(Duration::from_millis(ms)).await;
                    ctx.with(|me| me.count = count + 100)?;
                }
                Step::Hoard(bytes) => hoard.push(black_box(vec![1_u8; bytes])),
                step => told.extend(Self::take(ctx, step)?),
            }
        }
        assert!(black_box(hoard).iter().all(|bytes| bytes.last() == Some(&1)), "the hoard is lost");
        Ok(Answer::Value(told))
    }

    /// The same, but fails rather than act on state that another delivery has written.
    #[public]
    #[isolated]
    async fn solo(ctx: Context<Self>, script: Script) -> Result<Answer<Vec<String>>> {
        Self::perform(ctx, script).await
    }

    /// Follows a script of steps that do not wait.
    #[view]
    fn peek(ctx: Context<Self>, script: Script) -> Result<Vec<String>> {
        script.into_iter().filter_map(|step| Self::take(ctx, step).transpose()).collect()
    }

    /// Only the app's actors may call this.
    #[internal]
    fn backstage(number: u64) -> Vec<String> {
        vec![number.to_string()]
    }

    /// Only gossips may call this.
    #[internal(Gossip)]
    fn confide(number: u64) -> Vec<String> {
        vec![number.to_string()]
    }

    /// Only gossips may call this. It takes one from a count that is not above zero.
    #[internal(Gossip)]
    fn lower(&mut self) {
        assert!(self.count <= 0, "the count is too high");
        self.count -= 1;
    }

    /// Takes a step that needs no other actor and no waiting.
    fn take(ctx: Context<Self>, step: Step) -> Result<Option<String>> {
        let told = match step {
            Step::Count => ctx.read(|me| me.count.to_string())?,
            Step::Get(key) => ctx.read(|me| me.rows.get(&key))?.unwrap_or("none".into()),
            Step::Scan(from, until) => ctx.read(|me| keys(me.rows.range(from..until)))?,
            Step::ScanBack(from, until) => ctx.read(|me| keys(me.rows.range(from..until).rev()))?,
            Step::Cancel => ctx.read(|me| me.timer)?.is_some_and(|set| ctx.cancel(set)).to_string(),
            Step::Now => ctx.now_ms().to_string(),
            Step::Random => ctx.random().to_string(),
            Step::Caller => match ctx.caller() {
                crankworks::Caller::Client { principal } => format!("client {principal}"),
                crankworks::Caller::Actor { actor_type, id } => format!("{actor_type}/{id}"),
            },
            Step::Static => LEFT_BEHIND.fetch_add(1, Ordering::Relaxed).to_string(),
            Step::Recurse => recurse(0).to_string(),
            step => return Self::act(ctx, step).map(|()| None),
        };
        Ok(Some(told))
    }

    /// Takes a step that tells nothing.
    fn act(ctx: Context<Self>, step: Step) -> Result<()> {
        match step {
            Step::Add(amount) => ctx.with(|me| me.count += amount)?,
            Step::Book(amount) => Self::act(ctx, Step::Undoable(amount, vec![Step::Add(-amount)]))?,
            Step::Undoable(amount, undo) => ctx.with(|me| {
                me.count += amount;
                if amount == 0 {
                    // A step keeps its undo only if it changes something. No script has this row.
                    if me.rows.take(&(u64::MAX - 7)).is_none() {
                        me.rows.insert(&(u64::MAX - 7), &String::new());
                    }
                }
                ctx.undo_by(ctx.me().perform(undo));
            })?,
            Step::Edit(rows, notes) => ctx.with(|me| {
                ctx.undo_by(ctx.me().perform(vec![Step::Add(100)]));
                if notes {
                    ctx.keep_on_failure(|| me.rows.insert(&99, &"tried".into()));
                }
                for (key, value) in rows {
                    match value {
                        Some(value) => me.rows.insert(&key, &value),
                        None => me.rows.remove(&key),
                    }
                }
            })?,
            Step::LargeUndos(count, bytes) => {
                let undo = || Step::Undoable(0, vec![Step::Put(0, "x".repeat(bytes))]);
                (0..count).try_for_each(|_| Self::act(ctx, undo()))?;
            }
            Step::Kept(script) => _ = ctx.keep_on_failure(|| Self::peek(ctx, script))?,
            Step::Send(id, script) => ctx.actor::<Puppet>(&id).perform(script).send(),
            Step::ReplaceRows => ctx.with(|me| me.rows = Map::new())?,
            Step::Float(_) => {}
            Step::Put(key, value) => ctx.with(|me| me.rows.insert(&key, &value))?,
            Step::Fill(from, until, bytes) => {
                let value = "x".repeat(bytes);
                ctx.with(|me| (from..until).for_each(|key| me.rows.insert(&key, &value)))?;
            }
            Step::Remove(key) => ctx.with(|me| me.rows.remove(&key))?,
            Step::Retire => ctx.with(|me| {
                for (key, value) in me.rows.iter() {
                    ctx.undo_by(ctx.me().perform(vec![Step::Put(key, value)]));
                }
                ctx.undo_by(ctx.me().perform(vec![Step::Add(me.count)]));
                ctx.destroy();
            })?,
            Step::Destroy => ctx.destroy(),
            Step::NoReturn => ctx.point_of_no_return(),
            Step::After(ms, script) => {
                let timer = ctx.after(Duration::from_millis(ms), |me| me.perform(script));
                ctx.with(|me| me.timer = Some(timer))?;
            }
            Step::LargeTimers(count, bytes) => {
                let (year, script) =
                    (Duration::from_hours(8760), || vec![Step::Emit("x".repeat(bytes))]);
                (0..count).for_each(|_| _ = ctx.after(year, |me| me.perform(script())));
            }
            Step::LargeLetter(bytes) => {
                ctx.me().perform(vec![Step::Refuse, Step::Emit("x".repeat(bytes))]).send();
            }
            Step::LargeSend(id, bytes) => {
                ctx.actor::<Puppet>(&id)
                    .perform(vec![Step::Put(0, "x".repeat(bytes)), Step::Remove(0)])
                    .send();
            }
            Step::Circle(bytes) => {
                if ctx.read(|me| me.count)? <= 0 {
                    let load = Step::Put(0, "x".repeat(bytes));
                    ctx.me().perform(vec![Step::Circle(bytes), load, Step::Remove(0)]).send();
                }
            }
            Step::Volley(id, bytes) => {
                if ctx.read(|me| me.count)? <= 0 {
                    let back = Step::Volley(ctx.id().to_string(), bytes);
                    let load = Step::Put(0, "x".repeat(bytes));
                    ctx.actor::<Puppet>(&id).perform(vec![back, load, Step::Remove(0)]).send();
                }
            }
            Step::Relay(way, bytes) => {
                if let [next, rest @ ..] = &way[..] {
                    let (on, load) =
                        (Step::Relay(rest.into(), bytes), Step::Put(0, "x".repeat(bytes)));
                    ctx.actor::<Puppet>(next).perform(vec![on, load, Step::Remove(0)]).send();
                }
            }
            Step::Remind => _ = ctx.after(Duration::from_millis(1), |me| me.lower()),
            Step::Remark { .. } => {}
            Step::Emit(topic) => {
                ctx.emit(&topic, &ctx.now_ms());
                ctx.log(LogLevel::Info, topic);
            }
            Step::Shout(bytes) => ctx.emit("shout", &"!".repeat(bytes)),
            Step::Refuse => bail!("the puppet refuses"),
            Step::Panic => panic!("the puppet's strings snapped"),
            Step::Spin => loop {
                black_box(());
            },
            step => bail!("{step:?} cannot be taken here"),
        }
        Ok(())
    }
}

fn describe(reply: Result<Vec<String>>) -> String {
    reply.map_or_else(|error| format!("{:?}: {error}", error.kind()), |told| told.join(" "))
}

fn keys(rows: impl Iterator<Item = (u64, String)>) -> String {
    rows.map(|(key, _)| key.to_string()).collect::<Vec<_>>().join(" ")
}

fn recurse(depth: u64) -> u64 {
    if black_box(true) { black_box(recurse(depth + 1)) } else { depth }
}
